package tunnel_test

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	it "lockstep/internal/proto/identity/identitytest"
)

// The relay's kernel acknowledges all that the coordinator sends, so only this report tells a vanished worker from a frozen one.
func TestTheRelayReportsThatACallersKernelDoesNotAnswer(t *testing.T) {
	s := newScene(t)
	_, l := s.coordinator(1, "a")
	call, stream := s.connect(l)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	var refused error
	if err := it.Must(call.TCP.SyscallConn()).Control(func(fd uintptr) {
		refused = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}); err != nil || refused != nil {
		t.Fatal(err, refused)
	}
	it.Must(stream.Write([]byte("x")))
	for deadline := time.Now().Add(it.Timeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if _, unanswered, _ := stream.Silence(); unanswered > time.Second {
			return
		}
	}
	t.Error("it was not reported")
}
