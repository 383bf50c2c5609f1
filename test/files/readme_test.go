package files

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lockstep/test/command"
)

func TestTheReadmesFirstExamplePrintsWhatItSays(t *testing.T) {
	p := newPlace(t, false)
	readme, err := os.ReadFile("../../README.md")
	p.must(err)
	example := regexp.MustCompile(`(?s)\n    (cd examples/.*?)\n\nIt prints:\n(.*?\n)\n`).FindStringSubmatch(string(readme))
	if example == nil {
		t.Fatal("the README has no such example")
	}
	p.must(os.Symlink(command.Binary(t), p.path("lockstep")))
	shell := exec.CommandContext(t.Context(), "sh", "-ec", example[1])
	shell.Dir, shell.Env = "../..", append(os.Environ(), "PATH="+p.dir+string(filepath.ListSeparator)+os.Getenv("PATH"))
	result, err := command.Wait(shell)
	if p.must(err); result.Status != 0 || "\n"+result.Stdout != strings.ReplaceAll(example[2], "\n    ", "\n") {
		t.Error(result)
	}
}
