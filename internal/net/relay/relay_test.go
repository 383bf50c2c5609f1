package relay

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

type tunnelEnd struct {
	*tls.Conn
	identity.Name
}

func start(t *testing.T) (attach func(wire.Job, wire.Rank, wire.Incarnation) tunnelEnd) {
	deployment := it.New()
	address, _ := it.Serve(t, it.Must(New(deployment.Authority)).Serve, it.AnyPort)
	return func(job wire.Job, rank wire.Rank, incarnation wire.Incarnation) tunnelEnd {
		credential := deployment.Worker(job, rank, incarnation)
		e := tunnelEnd{it.Dial(t, address, credential), credential.Name}
		e.carry(e.Peer, "")
		e.next() // a relay that answers has attached it
		return e
	}
}

func (e tunnelEnd) frame(to wire.Peer, text string) wire.Frame {
	return wire.Frame{Kind: wire.Carry, Job: e.Job, From: e.Peer, To: to, Payload: []byte(text)}
}

func encode(f wire.Frame) []byte { return append(f.AppendEnvelope(nil, 0), f.Payload...) }

func (e tunnelEnd) carry(to wire.Peer, text string) { e.Write(encode(e.frame(to, text))) }

func (e tunnelEnd) next() (wire.Frame, error) {
	for {
		var envelope [wire.EnvelopeSize]byte
		if _, err := io.ReadFull(e, envelope[:]); err != nil {
			return wire.Frame{}, err
		}
		if f, _, size, _ := wire.ParseEnvelope(&envelope); f.Kind != wire.Ping {
			f.Payload = make([]byte, size)
			_, err := io.ReadFull(e, f.Payload)
			return f, err
		}
	}
}

func (e tunnelEnd) expectGone(t *testing.T, who wire.Peer) {
	t.Helper()
	if f := it.Must(e.next()); f.Kind != wire.Hangup || f.From != who {
		t.Fatalf("%v got %+v, and not word that %v is gone", e.Peer, f, who)
	}
}

func (e tunnelEnd) expectClosed(t *testing.T) {
	t.Helper()
	if _, err := e.next(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("%v is still connected", e.Peer)
	}
}

func TestBytesReachOnlyTheirJobAndIncarnation(t *testing.T) {
	attach := start(t)
	a, b, outsider := attach(1, 0, 1), attach(1, 1, 2), attach(2, 0, 1)
	outsider.carry(b.Peer, "from another job")
	outsider.expectGone(t, b.Peer)
	a.carry(wire.Peer{Rank: 1, Incarnation: 1}, "for the one before")
	a.expectGone(t, wire.Peer{Rank: 1, Incarnation: 1})
	a.carry(b.Peer, "hello")
	if f := it.Must(b.next()); string(f.Payload) != "hello" || f.From != a.Peer {
		t.Fatalf("got %+v", f)
	}

	attach(1, 1, 1).expectClosed(t)
	attach(1, 1, 3)
	b.expectClosed(t)
	a.expectGone(t, b.Peer)
}

func TestAWorkerThatBreaksTheRulesIsDropped(t *testing.T) {
	attach := start(t)
	for _, spoil := range []func(*wire.Frame){
		func(f *wire.Frame) { f.From.Rank++ },
		func(f *wire.Frame) { f.Job++ },
		func(f *wire.Frame) { f.Kind = wire.Data },
		func(f *wire.Frame) { f.Payload = make([]byte, wire.MaxCarry+1) },
	} {
		e := attach(1, 0, 1)
		f := e.frame(e.Peer, "x")
		spoil(&f)
		e.Write(encode(f))
		e.expectClosed(t)
	}
}

func TestASlowReceiverLosesNothing(t *testing.T) {
	const frames = 200
	attach := start(t)
	a, b := attach(1, 0, 1), attach(1, 1, 1)
	go func() {
		for i := range frames {
			f := wire.CarryFrame{Tunnel: uint32(i), TLS: make([]byte, maxQueue/8)}.Frame()
			a.Write(encode(f.Addressed(a.Job, a.Peer, b.Peer)))
		}
	}()
	for i := range uint32(frames) {
		if f := it.Must(b.next()); f.Tunnel() != i {
			t.Fatalf("frame %d came in place %d", f.Tunnel(), i)
		}
	}
}

func TestAReceiverIsKeptForAsLongAsItReads(t *testing.T) {
	t.Parallel()
	const frames = 256 // far more than the kernel holds
	attach := start(t)
	a, b := attach(1, 0, 1), attach(1, 1, 1)
	b.NetConn().(*net.TCPConn).SetReadBuffer(128 << 10)
	go func() {
		for range frames {
			a.carry(b.Peer, string(make([]byte, wire.MaxCarry)))
		}
	}()
	began := time.Now()
	for i := range frames {
		if time.Since(began) < writeTimeout+2*time.Second {
			time.Sleep(time.Second)
		}
		if _, err := b.next(); err != nil {
			t.Fatalf("after %d frames: %v", i, err)
		}
	}
}

func FuzzReadFrame(f *testing.F) {
	sender := tunnelEnd{Name: identity.Name{Job: 1, Peer: wire.Peer{Rank: 2, Incarnation: 3}}}
	f.Add(encode(sender.frame(wire.Peer{}, "hello")))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := readFrame(bytes.NewReader(data), sender.Name)
		if err == nil && (frame.From != sender.Peer || !bytes.HasPrefix(data[1:], encode(frame)[1:])) {
			t.Fatalf("read %+v", frame)
		}
	})
}

func TestARelayWhoseClockIsAheadSaysSo(t *testing.T) {
	deployment := it.New()
	server := it.Must(New(deployment.Authority))
	log, w := io.Pipe()
	server.Log = w
	defer time.AfterFunc(time.Minute, func() { w.Close() }).Stop()
	address, _ := it.Serve(t, server.Serve, it.AnyPort)
	name := deployment.Worker(1, 0, 1).Name
	name.Expires = time.Now().Add(-time.Hour)
	_ = it.Dial(t, address, it.Must(deployment.Issue(name))).Handshake()
	if line, _ := bufio.NewReader(log).ReadString('\n'); !strings.Contains(line, "check this machine's clock") {
		t.Errorf("it said %q", line)
	}
}
