package location_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"lockstep/internal/location"
	"lockstep/store"
)

// asOrdinaryUser runs a test in a process to which modes apply.
func asOrdinaryUser(t *testing.T, test func()) {
	if os.Geteuid() != 0 {
		test()
		return
	}
	again := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	again.Dir, again.Env = "/", []string{}
	again.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	if said, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}

func TestAProtectedFolderFailsAnOverwriteBeforeAnythingHasGone(t *testing.T) {
	asOrdinaryUser(t, func() {
		for _, folder := range []string{"p=2", "p=3"} {
			s := openDirectory(t, t.TempDir())
			earlier, err := runInPartitions(t, s, "earlier", "p=1", "p=2")
			noError(t, err, os.MkdirAll(s.URL(folder), 0o755), os.Chmod(s.URL(folder), 0o555))
			_, err = runInPartitions(t, s, "next", "p=1", "p=3")
			noError(t, os.Chmod(s.URL(folder), 0o755))
			if !strings.Contains(fmt.Sprint(err), folder) {
				t.Errorf("with %s protected it ends with %v", folder, err)
			}
			requireWholeOutputOf(t, s, earlier)
			next, err := runInPartitions(t, s, "next", "p=1", "p=3")
			noError(t, err)
			requireWholeOutputOf(t, s, next)
		}
	})
}

// closingStore takes away the right to write among the staged files once every rank has one, as if the workers were another user's.
type closingStore struct{ store.Store }

func (s closingStore) Stage(ctx context.Context, key string) (store.Upload, error) {
	upload, err := s.Store.Stage(ctx, key)
	if staged, _ := s.ListStaged(ctx, "p="); err == nil && len(staged) == ranks {
		err = os.Chmod(s.URL("_lockstep/staged"), 0o555)
	}
	return upload, err
}

func TestAnotherUsersStagedFilesFailAnOverwriteBeforeAnythingHasGone(t *testing.T) {
	asOrdinaryUser(t, func() {
		s := openDirectory(t, t.TempDir())
		earlier, err := runInPartitions(t, s, "earlier", "p=1", "p=2")
		noError(t, err)
		found, err := location.Submit(t.Context(), s, submission("next", true))
		noError(t, err)
		noError(t, found.Begin(t.Context(), noPlan))
		err = (&process{Store: closingStore{s}, name: "next", partitions: [ranks]string{"p=1", "p=2"}}).lead(t.Context(), found)
		noError(t, os.Chmod(s.URL("_lockstep/staged"), 0o755))
		if !strings.Contains(fmt.Sprint(err), "same user") {
			t.Errorf("it ends with %v", err)
		}
		requireWholeOutputOf(t, s, earlier)
	})
}

func TestTheRootsOfTwoVolumesAreTwoDirectories(t *testing.T) {
	isSame := func(id, url string) bool {
		same, err := store.IsSameDirectory(id, url)
		if err != nil {
			t.Fatal(err)
		}
		return same
	}
	given := store.DirectoryID("/proc") // Both have inode 1.
	if !isSame(given, "/proc") || isSame(given, "/dev/pts") {
		t.Errorf("%q is misjudged beside %q", given, store.DirectoryID("/dev/pts"))
	}
	if !isSame("1 0 another-machine", "/proc") {
		t.Error("another machine's number for the device has counted")
	}
}

func TestADirectoryIsKnownToBeClosedWithoutAWrite(t *testing.T) {
	asOrdinaryUser(t, func() {
		dir := t.TempDir()
		for _, mode := range []os.FileMode{0o555, 0o755} {
			noError(t, os.Chmod(dir, mode))
			for _, out := range []string{dir, dir + "/new/out"} {
				if err := store.CheckWritable(openDirectory(t, out)); (err == nil) != (mode == 0o755) {
					t.Errorf("%s under mode %v: %v", out, mode, err)
				}
			}
		}
	})
}
