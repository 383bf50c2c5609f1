package location

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// A ramfs keeps no times of birth.
func TestABackupIsToldFromARestoreWithoutBirths(t *testing.T) {
	inside := exec.CommandContext(t.Context(), "sh", "-ec", `mount -t ramfs none "$TMPDIR"; exec "$0" -test.run=^TestAnOverwriteTellsABackupFromARestore$`, os.Args[0])
	dir := t.TempDir()
	inside.Env = append(os.Environ(), "TMPDIR="+dir, "GOTMPDIR="+dir)
	inside.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	if said, err := inside.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}
