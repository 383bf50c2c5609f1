package store

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A write that still succeeds when every fsync fails has not waited for one.
func TestNoWriteToADirectorySucceedsWithoutASync(t *testing.T) {
	const inChild = "STORE_TEST_BREAK_SYNC"
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, data := t.Context(), []byte("data")
	s, err := Open(ctx, t.TempDir())
	must(err)
	stage := func(key string) Upload {
		u, err := s.Stage(ctx, key)
		must(err)
		_, err = u.Write(data)
		must(err)
		return u
	}
	unfinished := stage("unfinished")
	staged, err := stage("staged").Finish()
	must(err)

	must(breakSync())
	_, finishErr := unfinished.Finish()
	for name, err := range map[string]error{
		"Put": s.Put(ctx, "put", data), "Create": s.Create(ctx, "created", data),
		"Finish": finishErr, "Publish": s.Publish(ctx, staged), "Sync": s.Sync(ctx, "staged"),
	} {
		if !errors.Is(err, unix.EIO) {
			t.Errorf("%s returned %v", name, err)
		}
	}
	for _, key := range []string{"put", "created"} {
		if _, err := s.Get(ctx, key); !errors.Is(err, ErrNotFound) {
			t.Errorf("%s got its name before its bytes were synced", key)
		}
	}
}

// breakSync makes fsync fail in this process, for good.
func breakSync() error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		return errno
	}
	return nil
}
