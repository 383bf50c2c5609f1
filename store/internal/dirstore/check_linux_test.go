package dirstore

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// rootsDirectory returns a directory that has the file p=1/a, for a test that needs root.
func rootsDirectory(t *testing.T) string {
	if os.Geteuid() != 0 && os.Getenv("CI") == "" {
		t.Skip("only root can protect a file in this way")
	}
	dir := t.TempDir()
	if err := createEmpty(dir + "/p=1/a"); err != nil {
		t.Fatal(err)
	}
	return dir
}

func requireProtected(t *testing.T, dir string) {
	t.Helper()
	s, err := Open(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	if err := CheckRemovable(t.Context(), s, []string{"p=1/a"}); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("the check ends with %v, and the removal with %v", err, os.Remove(s.URL("p=1/a")))
	}
}

func TestTheStickyBitHoldsForTheRootOfAUserNamespace(t *testing.T) {
	if dir := os.Getenv("STICKY"); dir != "" {
		requireProtected(t, dir)
		return
	}
	dir := rootsDirectory(t)
	if err := errors.Join(os.Chown(dir+"/p=1", 1, 1), os.Chown(dir+"/p=1/a", 1, 1), os.Chmod(dir+"/p=1", fs.ModeSticky|0o777)); err != nil {
		t.Fatal(err)
	}
	inside := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	inside.Env = []string{"STICKY=" + dir}
	onlyRoot := []syscall.SysProcIDMap{{Size: 1}}
	inside.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: onlyRoot, GidMappings: onlyRoot}
	if said, err := inside.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}

func TestAnImmutableOrAppendOnlyFileIsNotRemovable(t *testing.T) {
	dir := rootsDirectory(t)
	file, err := os.Open(dir + "/p=1/a")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	chattr := func(flags int) {
		if err := unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, flags); err != nil {
			t.Fatal(err)
		}
	}
	usual, err := unix.IoctlGetInt(int(file.Fd()), unix.FS_IOC_GETFLAGS)
	const immutable, appendOnly = 0x10, 0x20
	if err != nil || unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, usual|immutable) != nil {
		t.Skip("this file system, or this container's root, cannot protect a file in this way")
	}
	defer chattr(usual)
	for _, flag := range []int{immutable, appendOnly} {
		chattr(usual | flag)
		requireProtected(t, dir)
	}
}
