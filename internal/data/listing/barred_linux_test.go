package listing

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"lockstep/store"
)

// asNobody returns a directory in which the test's goroutine has only an ordinary user's rights, with some folders of one mode.
func asNobody(t *testing.T, mode fs.FileMode, folders ...string) string {
	dir := t.TempDir()
	err := errors.Join(os.Chmod(filepath.Dir(dir), 0o755), os.Chmod(dir, 0o755), os.WriteFile(dir+"/a.parquet", nil, 0o644))
	for _, name := range folders {
		err = errors.Join(err, os.MkdirAll(dir+"/"+name, 0o755), os.Chmod(dir+"/"+name, mode))
		t.Cleanup(func() { _ = os.Chmod(dir+"/"+name, 0o755) })
	}
	if err != nil {
		t.Fatal(err)
	}
	runtime.LockOSThread()
	_ = syscall.Setfsuid(65534) // Only root can, and only root needs to.
	t.Cleanup(func() { _ = syscall.Setfsuid(os.Getuid()) })
	return dir
}

func TestAFolderThatMayNotBeOpenedRefusesOnlyATableThatMayNeedIt(t *testing.T) {
	for _, test := range []struct {
		folder, glob string
		isRefused    bool
	}{
		{".hive-staging", "", false}, {"_staging/0", "", false}, {"lost+found", "*.parquet", false}, {"x/y", "{a,b}*", false},
		{"lost+found", "", true}, {"x", "*", true}, {"x", "**/a.parquet", true}, {"x/y", "*/*/a.parquet", true}, {"x", "{a.parquet,x/b}", true},
		{".hoodie", "", true}, {"_delta_log", "*.parquet", true},
	} {
		t.Run(test.folder, func(t *testing.T) {
			_, err := List(t.Context(), Source{URL: asNobody(t, 0, test.folder) + "/" + test.glob})
			if errors.Is(err, fs.ErrPermission) != test.isRefused || !test.isRefused && err != nil {
				t.Errorf("the glob %q gives %v", test.glob, err)
			}
		})
	}
}

func TestALocationMayHaveABarredHiddenFolderOrLieInADropBox(t *testing.T) {
	dir := asNobody(t, 0o333, "out/.Trash-0", "drop")
	for _, out := range []string{"out", "drop/new"} {
		s, err := store.Open(t.Context(), dir+"/"+out)
		if err == nil {
			_, err = s.List(t.Context(), "")
		}
		if err == nil && out != "out" {
			err = s.Put(t.Context(), "a", []byte("a"))
		}
		if err != nil {
			t.Errorf("%s: %v", out, err)
		}
	}
}
