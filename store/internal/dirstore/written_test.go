package dirstore

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestADirectoryThatCannotBeAskedAboutIsNotTakenForAbsent(t *testing.T) {
	out := t.TempDir() + "/out"
	absent := DirectoryID(out)
	if err := os.Symlink(out, out); err != nil {
		t.Fatal(err)
	}
	if id := DirectoryID(out); id != "" || absent == "" {
		t.Errorf("its id is %q, and that of an absent one %q", id, absent)
	}
	if same, err := IsSameDirectory(absent, out); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("it is the same: %t, %v", same, err)
	}
}
