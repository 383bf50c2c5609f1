package build_test

import (
	"os/exec"
	"strings"
	"testing"

	"lockstep/internal/build"
)

func TestAProgramIsKnownByItsSharedLibrariesAndByTheirs(t *testing.T) {
	directory := t.TempDir()
	run := func(input string, args ...string) {
		cmd := exec.Command(args[0], args[1:]...)
		cmd.Stdin = strings.NewReader(input)
		if printed, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, printed)
		}
	}
	link := func(score, base string) {
		run("int base(void) { return "+base+"; }", "cc", "-shared", "-fPIC", "-xc", "-", "-o", directory+"/libbase.so")
		run("int base(void); int score(void) { return base() + "+score+"; }", "cc", "-shared", "-fPIC", "-xc", "-", "-lbase", "-o", directory+"/libscore.so")
	}
	t.Setenv("LIBRARY_PATH", directory)
	t.Setenv("LD_LIBRARY_PATH", directory)
	t.Setenv("CGO_ENABLED", "1")
	link("1", "1")
	run("", "go", "build", "-buildvcs=false", "-o", directory+"/linked", "./testdata/linked")
	with := func(score, base string) build.ID {
		link(score, base)
		return build.ID{Executable: must(build.Behind(t.Context(), directory+"/linked"))}
	}
	first := with("1", "1")
	for _, other := range []build.ID{with("2", "1"), with("1", "2")} {
		if first.Version() == other.Version() || first.Accepts(other) {
			t.Errorf("with another library, %v is taken for %v", other, first)
		}
	}
	if again := with("1", "1"); first.Version() != again.Version() {
		t.Errorf("the same libraries give %v and %v", first, again)
	}
	if foreign := (build.ID{Executable: must(build.Of(directory + "/linked"))}); !foreign.Accepts(first) {
		t.Error("a run that names only the executable does not accept it")
	}
}
