package mesh

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"lockstep/internal/net/socket"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// transport owns the links: their sockets, TLS sessions and queues. It turns bytes
// into frames and back, and decides nothing about which links there should be.
type transport struct {
	*clock
	roster *roster
	inbox  *inbox
	events linkEvents

	sockets    map[socket.Socket]*link
	capacity   int     // of sockets
	pending    int     // links for which isPending holds
	dirty      []*link // with something to write
	writes     atomic.Int64
	arrivals   arrivals
	goroutines sync.WaitGroup // that wait for a socket or read from it
}

// linkEvents is how the transport tells the rest of the mesh what happens to links.
// Any of these may call the transport, even to close the link.
type linkEvents interface {
	onDialEnded(l *link)
	onConnected(l *link)
	// onClientHello says that bytes have come on a link whose handshake has not begun.
	onClientHello(l *link)
	// onHandshake must establish l or close it.
	onHandshake(l *link)
	onRead(l *link)
	onWrite(l *link)
	// onFrame ends the link if it returns an error.
	onFrame(l *link, f routedFrame) error
	// onSent says that f's payload is no longer needed.
	onSent(l *link, f routedFrame)
	// onClosed may still read the frames that l has not sent.
	onClosed(l *link, wasEstablished bool, why error)
}

// buffers are borrowed for one write, so that the ranks in one process share theirs.
type buffers struct {
	cipher [transferSize]byte
	plain  [transferSize - maxOverhead]byte
}

// maxOverhead is more than TLS adds to one write.
const maxOverhead = 1 << 10

// spareBuffers has as many as were ever in use at once, which in a worker is one. A sync.Pool would make one for each core, and again after collections.
var spareBuffers = make(chan *buffers, 64)

func borrowBuffers() *buffers {
	select {
	case b := <-spareBuffers:
		return b
	default:
		return new(buffers)
	}
}

func (b *buffers) giveBack() {
	select {
	case spareBuffers <- b:
	default:
	}
}

// spareSockets is negative after an accept that went over the capacity.
func (t *transport) spareSockets() int { return t.capacity - len(t.sockets) }

// dial returns a link that is connecting. The arguments are socket.Dial's.
func (t *transport) dial(port uint16, to netip.AddrPort, ttl int) (*link, error) {
	s, err := socket.Dial(port, to, ttl)
	if err != nil {
		return nil, err
	}
	return t.adopt(s, connecting), nil
}

// adopt makes a link of a socket that is connecting or connected.
func (t *transport) adopt(s socket.Socket, state linkState) *link {
	l := &link{socket: s, file: s.File()}
	t.sockets[s] = l
	t.setState(l, state)
	if state == connected {
		t.connected(l)
	} else {
		t.await(l.file.AwaitWritable, func() {
			if l.state == connecting {
				t.events.onDialEnded(l)
			}
		})
	}
	return l
}

// finishDial takes a link whose dial has succeeded to the state connected.
func (t *transport) finishDial(l *link) {
	l.socket.ResendSoon()
	t.setState(l, connected)
	t.connected(l)
}

func (t *transport) connected(l *link) {
	t.events.onConnected(l)
	if !l.client {
		t.await(l.file.AwaitReadable, func() { t.events.onClientHello(l) })
	}
}

// await has the loop call then, once wait has returned without an error. wait must
// return when its socket is closed.
func (t *transport) await(wait func() error, then func()) {
	t.goroutines.Go(func() {
		if wait() == nil {
			t.inbox.postItem(inboxItem{call: then})
		}
	})
}

func (t *transport) setState(l *link, state linkState) {
	if l.isPending() {
		t.pending--
	}
	l.state = state
	if l.isPending() {
		t.pending++
	}
	if state != closed {
		l.since = t.now
	}
}

// beginHandshake starts l's goroutine, which ends when l is closed.
func (t *transport) beginHandshake(l *link) {
	t.setState(l, handshaking)
	var in io.Reader = l.file
	if l.isTunnel() {
		in = l.relayed
	}
	s := newSession(t.tlsConfig(l), l.client, in, func() { t.postIfOpen(l, t.queueHandshake) })
	l.session = s
	t.goroutines.Go(func() {
		err := t.readFrames(l, s)
		t.inbox.postItem(inboxItem{call: func() { t.close(l, err) }})
	})
}

// tlsConfig returns a configuration whose checks run on the loop, which owns the roster.
func (t *transport) tlsConfig(l *link) *tls.Config {
	known := func(name identity.Name, certificate identity.Fingerprint) bool {
		return askLoop(t.inbox, func() bool { return t.roster.vouchesFor(name, certificate) }, false)
	}
	accept := func(name identity.Name) error {
		return askLoop(t.inbox, func() error { return t.roster.check(l, name) }, net.ErrClosed)
	}
	return t.roster.credential.TLSKnowing(known, accept)
}

// readFrames is l's goroutine. It touches nothing but s, the inbox and the arrivals.
func (t *transport) readFrames(l *link, s *session) error {
	if err := s.handshake(); err != nil {
		return err
	}
	t.postIfOpen(l, t.events.onHandshake)
	for {
		f, err := s.readFrame(&t.arrivals)
		if err != nil {
			return err
		}
		t.inbox.postItem(inboxItem{link: l, frame: f})
	}
}

// postIfOpen has the loop call f, unless it has closed l by then.
func (t *transport) postIfOpen(l *link, f func(*link)) {
	t.inbox.postItem(inboxItem{call: func() {
		if l.state != closed {
			f(l)
		}
	}})
}

func (t *transport) queueHandshake(l *link) {
	l.out.unsent = append(l.out.unsent, l.session.takeOutput()...)
	t.markDirty(l)
}

func (t *transport) establish(l *link) { t.setState(l, established) }

// close ends a link in any state, and tells the rest of the mesh.
func (t *transport) close(l *link, why error) {
	if l.state == closed {
		return
	}
	wasEstablished := l.state == established
	t.discard(l)
	t.events.onClosed(l, wasEstablished, why)
	l.session, l.out = nil, sendQueue{}
}

// discard ends a link and tells nobody.
func (t *transport) discard(l *link) {
	t.setState(l, closed)
	if l.isTunnel() {
		l.relayed.close()
	} else {
		delete(t.sockets, l.socket)
		_ = l.file.Close()
	}
}

func (t *transport) shutDown() {
	for _, l := range t.sockets {
		t.discard(l)
	}
	close(t.inbox.closed)
	t.goroutines.Wait()
}

// receive takes a frame that l's goroutine has read.
func (t *transport) receive(l *link, f routedFrame) {
	if l.state != established {
		return
	}
	l.tally.ReadAt = t.now
	t.events.onRead(l)
	if err := t.events.onFrame(l, f); err != nil {
		t.close(l, err)
	}
}

// send queues f for the next flush.
func (t *transport) send(l *link, f routedFrame) {
	l.out.push(f)
	l.onlyProbed = false
	if !l.full {
		t.markDirty(l)
	}
}

// sendControl sends one of the links' own frames to the peer at the other end of l.
func (t *transport) sendControl(l *link, f wire.Frame) {
	if l.state == established {
		t.send(l, routedFrame{Frame: f.Addressed(t.roster.job, t.roster.self.Peer, l.peer.Peer)})
	}
}

func (t *transport) markDirty(l *link) {
	if !l.dirty {
		l.dirty = true
		t.dirty = append(t.dirty, l)
	}
}

// flushAll gives each dirty link one write. It runs once in each iteration of the
// loop, so the busier the loop, the more frames share a write.
func (t *transport) flushAll() {
	n := len(t.dirty)
	if n == 0 {
		return
	}
	b := borrowBuffers()
	defer b.giveBack()
	for i := range n {
		l := t.dirty[i]
		l.dirty, l.out.merger.held = false, 0
		if l.state == closed {
			continue
		}
		if err := t.flush(l, b); err != nil {
			t.close(l, err)
		}
	}
	left := copy(t.dirty, t.dirty[n:])
	clear(t.dirty[left:])
	t.dirty = t.dirty[:left]
}

func (t *transport) flush(l *link, b *buffers) (err error) {
	plain := b.plain[:]
	if l.isTunnel() {
		if !l.relay.hasRoom() {
			l.relay.wakeWhenRoom(l)
			return nil
		}
		plain = plain[:wire.MaxCarry-maxOverhead]
	}
	w := &l.out
	out, borrowed := w.unsent, len(w.unsent) == 0
	if borrowed && l.state == established {
		sent := func(f routedFrame) { t.events.onSent(l, f) }
		out, err = l.session.encrypt(b.cipher[:0], plain[:w.fill(plain, !l.isToRelay(), sent)])
		if err != nil {
			return err
		}
	}
	out, err = t.transmit(l, out)
	if err != nil {
		return err
	}
	switch {
	case len(out) == 0:
		w.unsent = nil
	case borrowed:
		w.unsent = bytes.Clone(out)
	default:
		w.unsent = out
	}

	if len(out) > 0 {
		t.awaitRoom(l)
	} else if len(w.pending()) > 0 {
		t.markDirty(l)
	}
	return nil
}

func (t *transport) awaitRoom(l *link) {
	if !l.full {
		l.full = true
		t.await(l.file.AwaitWritable, func() { t.resume(l) })
	}
}

// resume flushes a link that has room again.
func (t *transport) resume(l *link) {
	l.full = false
	t.markDirty(l)
}

// transmit sends as much of out as there is room for, and returns the rest.
func (t *transport) transmit(l *link, out []byte) ([]byte, error) {
	if len(out) == 0 {
		return nil, nil
	}
	if l.isTunnel() {
		l.relay.carry(l, out)
		return nil, nil
	}
	t.events.onWrite(l)
	t.writes.Add(1)
	n, err := l.socket.Write(out)
	l.tally.Written += uint64(n)
	t.arrivals.left.Add(int64(n))
	return out[n:], err
}
