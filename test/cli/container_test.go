package cli_test

import (
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"lockstep/test/command"
)

// forbidNamespaces does to the calling goroutine's children what Docker's default
// seccomp profile does. The filter belongs to one thread, which ends with the goroutine.
func forbidNamespaces(t *testing.T) {
	const callAt, firstArgumentAt = 0, 16 // in struct seccomp_data
	restrict(t, []bpf.Instruction{
		bpf.LoadAbsolute{Off: callAt, Size: 4},
		bpf.JumpIf{Val: unix.SYS_CLONE3, SkipFalse: 1},
		bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)},
		bpf.JumpIf{Val: unix.SYS_UNSHARE, SkipTrue: 1},
		bpf.JumpIf{Val: unix.SYS_CLONE, SkipFalse: 3},
		bpf.LoadAbsolute{Off: firstArgumentAt, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: unix.CLONE_NEWUSER | unix.CLONE_NEWNET, SkipFalse: 1},
		bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW},
	})
}

func denyTCPInfo(t *testing.T) {
	const callAt, secondArgumentAt, thirdArgumentAt = 0, 24, 32
	restrict(t, []bpf.Instruction{
		bpf.LoadAbsolute{Off: callAt, Size: 4},
		bpf.JumpIf{Val: unix.SYS_GETSOCKOPT, SkipFalse: 5},
		bpf.LoadAbsolute{Off: secondArgumentAt, Size: 4},
		bpf.JumpIf{Val: unix.IPPROTO_TCP, SkipFalse: 3},
		bpf.LoadAbsolute{Off: thirdArgumentAt, Size: 4},
		bpf.JumpIf{Val: unix.TCP_INFO, SkipFalse: 1},
		bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW},
	})
}

func restrict(t *testing.T, instructions []bpf.Instruction) {
	program, err := bpf.Assemble(instructions)
	if err != nil {
		t.Fatal(err)
	}
	filter := unix.SockFprog{Len: uint16(len(program)), Filter: (*unix.SockFilter)(unsafe.Pointer(&program[0]))}
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		t.Fatal(err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&filter))); errno != 0 {
		t.Fatal(errno)
	}
}

func TestAJoinRunsWhereNamespacesAreForbidden(t *testing.T) {
	t.Parallel()
	for name, dropped := range map[string][]uintptr{"as it is": nil, "as root in Docker": {unix.CAP_SYS_ADMIN, unix.CAP_NET_ADMIN}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			command.Binary(t)
			forbidNamespaces(t)
			for _, capability := range dropped {
				_ = unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0) // Only root has any to drop.
			}
			flags, _ := tables(t)
			faults := t.TempDir() + "/faults"
			os.WriteFile(faults, []byte(`{"faults": [{"on": {"event": "saved"}, "do": "flush"}]}`), 0o666)
			for _, shaping := range []string{"--nat=cone", "--workers-per-nat=2", "--nat-timeout=300s", "--link-rate=625mbit", "--faults=" + faults} {
				expect(t, command.Run(t, nil, line("join", flags, shaping)...), 2, "need namespaces")
			}
			r := command.Run(t, nil, line("join", flags)...)
			expect(t, r, 0, "Committed", "plain processes")
			if strings.Count(strings.ToLower(r.Stderr), "namespaces") != 1 {
				t.Errorf("want one line about namespaces from %s", r)
			}
			expect(t, command.Run(t, nil, line("verify", flags)...), 0)
		})
	}
}

func TestWorkersKeepTheirSpareAndMendTheirLinksWhereTCPInfoIsDenied(t *testing.T) {
	t.Parallel()
	flags, _ := tables(t)
	denyTCPInfo(t)
	expect(t, command.Run(t, nil, "doctor", "--workers=2"), 0, "lacks TCP_INFO")

	faults, events := t.TempDir()+"/faults", t.TempDir()+"/events"
	os.WriteFile(faults, []byte(`{"faults": [{"on": {"event": "saved"}, "do": "flush"}]}`), 0o666)
	shape := []string{"--workers=5", "--spares=1", "--memory=1GiB", "--rounds=3", "--link-rate=10mbit", "--faults", faults, "--events", events}
	expect(t, command.Run(t, nil, line("join", flags, shape...)...), 0, "Committed")
	command.Succeed(t, nil, line("verify", flags)...)

	// A flush costs a spare its one connection anywhere, so this job has none.
	os.Remove(events)
	expect(t, command.Run(t, nil, line("join", flags, append(shape[:5], "--events", events, "--overwrite")...)...), 0, "Committed")
	if text, _ := os.ReadFile(events); !strings.Contains(string(text), `"waiting"`) || strings.Contains(string(text), "has lost its coordinator") {
		t.Errorf("the spare did not wait until the end:\n%s", text)
	}
}
