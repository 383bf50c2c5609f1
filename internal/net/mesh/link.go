package mesh

import (
	"errors"
	"syscall"
	"time"

	"lockstep/internal/net/heal"
	"lockstep/internal/net/socket"
	"lockstep/internal/proto/wire"
)

type linkState uint8

const (
	connecting linkState = iota
	connected            // and waiting to begin the handshake
	handshaking
	established
	closed
)

// link is one TLS session: with a peer over a socket, with a relay over a
// socket, or with a peer through a relay, which is a tunnel.
type link struct {
	// What the link connects.
	socket  socket.Socket // None for a tunnel
	peer    *peer         // nil for a relay, and for an accepted socket until it is authenticated
	claimed wire.Peer     // the name in the other end's certificate
	relay   *relayConn    // the relay that it goes to or through
	number  uint32        // of a tunnel
	client  bool          // this end begins the handshake

	// These belong to the transport.
	state linkState
	dirty bool // in transport.dirty
	full  bool // waiting for room in its socket or its relay
	// onlyProbed says that all it has been given since it was last idle is a probe, for which nobody waits.
	onlyProbed bool
	since      moment // when it entered its state, or the last one before closed
	session    *session
	file       socket.File
	relayed    *tunnelInput // instead of file, for a tunnel
	out        sendQueue
	tally      socket.Tally

	// What other parts keep for each link. Each is touched by that part alone.
	health     linkHealth // the monitor
	forwarding linkFlows  // the forwarder
	hasOffers  bool       // the path finder: some peer's offer came over it
}

func (l *link) isTunnel() bool { return l.socket == socket.None }

func (l *link) isToRelay() bool { return l.relay != nil && !l.isTunnel() }

// info returns what the kernel knows of l's socket, or else an estimate of that.
func (l *link) info(now moment) socket.TCPInfo {
	info, answered := l.socket.TCPInfo()
	if answered || l.isTunnel() {
		return info
	}
	l.tally.ReadAt = max(l.tally.ReadAt, l.since)
	if info = l.tally.Estimate(l.socket, now); l.state == connecting && now-l.since >= time.Second {
		info.Resent = 1 // That is when the kernel repeats a SYN.
	}
	return info
}

// isPending reports whether l has a connected socket and an unfinished handshake.
func (l *link) isPending() bool {
	return (l.state == connected || l.state == handshaking) && !l.isTunnel()
}

// Why this end closes a link.
var (
	errReplaced = errors.New("the peer has been replaced")
	errUnneeded = errors.New("the link is not needed")
	errStalled  = errors.New("the link makes no progress")
)

func causeOf(err error) heal.Cause {
	switch {
	case errors.Is(err, errStalled):
		return heal.Stall
	case errors.Is(err, syscall.ETIMEDOUT):
		return heal.KeepAliveTimeout
	}
	return heal.Closed
}

// routedFrame is a frame on its way through this rank.
type routedFrame struct {
	wire.Frame
	trail wire.Trail
	// source is the link that it came in on, if it is being forwarded. The other
	// end of that is owed credit when the frame leaves, or is parked.
	source *link
	parked bool
}

func (f *routedFrame) size() int { return wire.EnvelopeSize + len(f.Payload) }
