package cli_test

import (
	"errors"
	"os"
	"testing"

	"lockstep/test/command"
)

func TestAJobOnLinkedTablesStaysTheSameAfterADeployment(t *testing.T) {
	t.Parallel()
	for verb, words := range map[string][]string{
		"join": {"--left", "data/variants/*.parquet", "--right", "data/samples", "--on", "sample_id"},
		"sql":  {"--table", "t=data/variants", "SELECT * FROM t"},
	} {
		app := t.TempDir()
		for _, name := range []string{"/shared", "/other"} {
			command.Succeed(t, nil, "gen", "--out", app+name, "--variants", "2000", "--samples", "300", "--seed", "1")
		}
		deployAndRun := func(release, data string, more ...string) command.Result {
			_ = os.Remove(app + "/current")
			err := errors.Join(os.Mkdir(app+release, 0o777), os.Symlink(app+data, app+release+"/data"), os.Symlink(app+release, app+"/current"))
			cmd := command.New(t.Context(), command.Binary(t), nil, append(append([]string{verb, "--out", app + "/out", "--workers", "1"}, words...), more...)...)
			cmd.Dir = app + "/current"
			result, waited := command.Wait(cmd)
			if err := errors.Join(err, waited); err != nil {
				t.Fatal(err)
			}
			return result
		}
		expect(t, deployAndRun("/1", "/shared"), 0, "Committed")
		expect(t, deployAndRun("/2", "/shared"), 0, "finished already")
		expect(t, deployAndRun("/3", "/other"), 2, "another job")
		if err := os.Remove(app + "/out/_SUCCESS"); err != nil { // It is then unfinished, and a retry must keep its rounds.
			t.Fatal(err)
		}
		before, _ := os.ReadDir(app + "/out/_lockstep/claims")
		expect(t, deployAndRun("/4", "/shared", "--overwrite"), 0, "carrying on from the log")
		if after, _ := os.ReadDir(app + "/out/_lockstep/claims"); len(after) != len(before) {
			t.Errorf("%s has begun another job", verb)
		}
	}
}
