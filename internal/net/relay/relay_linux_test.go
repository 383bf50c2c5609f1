package relay

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	it "lockstep/internal/proto/identity/identitytest"
)

func TestPartnersAreToldOfAWorkerThatHasLostItsWayToTheRelay(t *testing.T) {
	t.Parallel()
	attach := start(t)
	lost, partner := attach(1, 0, 1), attach(1, 1, 1)
	lost.carry(partner.Peer, "hello")
	it.Must(partner.next())
	it.Must(lost.NetConn().(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		// This drops every packet, and unlike a filter needs no privilege.
		if err := unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, 255); err != nil {
			t.Fatal(err)
		}
	})
	partner.expectGone(t, lost.Peer)
}
