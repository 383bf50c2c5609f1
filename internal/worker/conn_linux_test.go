package worker

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	it "lockstep/internal/proto/identity/identitytest"
)

func TestALostHeartbeatIsResentWithoutBackingOff(t *testing.T) {
	t.Parallel()
	_, conn, coordinator := dialFakeCoordinator(t)
	defer conn.tcp.Close()
	it.Must(coordinator.NetConn().(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		// This drops every packet, and unlike a filter needs no privilege.
		if err := unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, 255); err != nil {
			t.Fatal(err)
		}
	})
	conn.tls.Write([]byte("a heartbeat"))

	info := &unix.TCPInfo{}
	for began := time.Now(); info.Retransmits < 3 && time.Since(began) < time.Minute; time.Sleep(50 * time.Millisecond) {
		it.Must(conn.tcp.SyscallConn()).Control(func(fd uintptr) {
			info = it.Must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
		})
	}
	if info.Backoff >= info.Retransmits {
		t.Errorf("in %d tries the wait has doubled %d times", info.Retransmits, info.Backoff)
	}
}
