package mesh

import (
	"bytes"
	"crypto/tls"
	"errors"
	"testing"

	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

func workerTLS() *tls.Config {
	return it.New().Worker(testJob, 0, 1).TLS(identity.Only(identity.Worker))
}

func TestAnUnauthenticatedPeerCannotSendALongHandshake(t *testing.T) {
	// Records of 1 kB, which begin a ClientHello of 60 kB.
	record := append([]byte{22, 3, 1, 4, 0, 1, 0, 0xf0, 0}, make([]byte, 1020)...)
	in := bytes.NewReader(bytes.Repeat(record, 50))
	if newSession(workerTLS(), false, in, func() {}).handshake() == nil || in.Size()-int64(in.Len()) > 4<<10 {
		t.Errorf("the session read %d bytes", in.Size()-int64(in.Len()))
	}
}

func TestTheKeyLimitEndsTheSession(t *testing.T) {
	s := newSession(workerTLS(), true, new(bytes.Buffer), func() {})
	s.encrypted = keyLimit
	if _, err := s.encrypt(nil, []byte{1}); !errors.Is(err, errKeyLimit) {
		t.Errorf("a key at its limit gave %v", err)
	}
}

func TestDataCountsAsArrivedBeforeItsFrameIsWhole(t *testing.T) {
	var count arrivals
	in := bytes.NewReader(append(encode(wire.Frame{Kind: wire.Ping}, 0), encode(data(wire.Peer{}, wire.Peer{}, 0, 1000), 0)[:500]...))
	for range 2 {
		readFrame(in, new([wire.EnvelopeSize]byte), &count)
	}
	if count.arrived.Load() != 500 || count.wasted.Load() != 500 {
		t.Errorf("of a frame that broke off, %d bytes have arrived and %d are wasted", count.arrived.Load(), count.wasted.Load())
	}
}
