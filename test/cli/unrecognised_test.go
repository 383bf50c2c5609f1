package cli_test

import (
	"os"
	"strings"
	"testing"

	"lockstep/test/command"
)

func TestACommandThatIsNotRecognisedReplacesOnlyAReport(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/run.json"
	for _, words := range [][]string{{"jion"}, {"--overwrite", "join"}} {
		for before, want := range map[string]string{`{"status":"succeeded"}`: `"status":"refused"`, `{"mine":1}`: `{"mine":1}`} {
			if err := os.WriteFile(path, []byte(before), 0o666); err != nil {
				t.Fatal(err)
			}
			result := command.Run(t, nil, append(words, "--report", path)...)
			if after, _ := os.ReadFile(path); result.Status != 2 || !strings.Contains(string(after), want) {
				t.Errorf("%s became %s: %s", before, after, result)
			}
		}
	}
}
