package location_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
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
