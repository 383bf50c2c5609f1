package lockstep

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/fstest"

	"lockstep/internal/build"
)

// IsOurs is for a test that needs the programs, which import this package.
var IsOurs = Program.isOurs

func TestTheLibrarysHashCoversEveryFileOfTheCommand(t *testing.T) {
	const files = `{{$p := .ImportPath}}{{range .GoFiles}}{{$p}}/{{.}} {{end}}{{range .SFiles}}{{$p}}/{{.}} {{end}}{{range .EmbedFiles}}{{$p}}/{{.}} {{end}}`
	listing, err := exec.Command("go", "list", "-deps", "-f", files, "./cmd/lockstep").Output()
	if err != nil {
		t.Fatal(err)
	}
	for file := range strings.FieldsSeq(string(listing)) {
		if name, ours := strings.CutPrefix(file, "lockstep/"); ours {
			if _, err := fs.Stat(source, name); err != nil {
				t.Errorf("an edit of %s would go unnoticed: add a pattern to build.go", name)
			}
		}
	}
}

func TestAProgramOfOnesOwnIsNotKnownByTheLibraryAlone(t *testing.T) {
	mine := Program{Name: "mine", Version: "1", Step: func(context.Context, *Round) error { return nil }}
	id, err := Job{Program: mine}.build(t.Context())
	own := ownBuild([]Program{mine}).Showing(true)
	if err != nil || !id.Accepts(own) {
		t.Fatalf("%+v does not accept %+v: %v", id, own, err)
	}
	if own.Executable = "another"; id.Accepts(own) {
		t.Errorf("%+v accepts %+v", id, own)
	}
}

func TestNoTestIsAPartOfTheLibrarysHash(t *testing.T) {
	bare := fstest.MapFS{}
	err := fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.HasSuffix(name, "_test.go") {
			bare[name] = &fstest.MapFile{}
			bare[name].Data, err = source.ReadFile(name)
		}
		return err
	})
	if hash, _ := build.OfLibrary(bare); err != nil || hash != library() {
		t.Errorf("the hash is %s, and without the tests %s: %v", library(), hash, err)
	}
}

func TestAJobNamesItsWorkersExecutableAndChangesWithIt(t *testing.T) {
	job := Job{Program: Program{Name: "mine"}, WorkerExecutable: t.TempDir() + "/bootstrap"}
	versions := map[string]bool{}
	for _, code := range []string{"old", "new"} {
		if err := os.WriteFile(job.WorkerExecutable, []byte(code), 0o666); err != nil {
			t.Fatal(err)
		}
		theirs, _ := build.Of(job.WorkerExecutable)
		id, err := job.build(t.Context())
		if own := ownBuild(nil).Showing(true); err != nil || !id.Accepts(build.ID{Executable: theirs}) || id.Accepts(own) || !id.AcceptsCoordinator(own) {
			t.Errorf("the job names %+v: %v", id, err)
		}
		inputs, err := job.inputs(t.Context(), job.config())
		if err != nil {
			t.Fatal(err)
		}
		versions[inputs[0].Version] = true
	}
	if len(versions) != 2 {
		t.Errorf("the job's versions are %v", versions)
	}
}
