package mesh

import (
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"

	"lockstep/internal/net/listener"
	"lockstep/internal/proto/wire"
)

// keyLimit is the plaintext that one key may protect: 2^24 full records, within
// the limit of RFC 8446, section 5.5. crypto/tls does not update keys by itself, so
// the link ends there and the next one has new keys.
const keyLimit = 1 << 38

var errKeyLimit = errors.New("the link's keys have encrypted as much as TLS allows")

// session is a link's TLS connection. The link's own goroutine shakes hands and
// reads. The loop encrypts, and sends the records itself, so that it never blocks and
// many records share one system call.
type session struct {
	conn *tls.Conn
	raw  rawConn

	envelope  [wire.EnvelopeSize]byte // the last that came; the reading goroutine's
	encrypted int64                   // bytes; the loop's
}

// newSession returns a session that reads from in. It calls wrote, which must not
// block, when takeOutput has something to return.
func newSession(config *tls.Config, client bool, in io.Reader, wrote func()) *session {
	s := &session{raw: rawConn{in: io.LimitedReader{R: in, N: listener.MaxUnauthenticatedBytes}, wrote: wrote}}
	config.DynamicRecordSizingDisabled = true
	if client {
		s.conn = tls.Client(&s.raw, config)
	} else {
		s.conn = tls.Server(&s.raw, config)
	}
	return s
}

func (s *session) handshake() error {
	if err := s.conn.Handshake(); err != nil {
		return err
	}
	s.raw.in.N = math.MaxInt64
	return nil
}

func (s *session) readFrame(count *arrivals) (routedFrame, error) {
	return readFrame(s.conn, &s.envelope, count)
}

// arrivals has Report.Arrived and Report.Wasted, and the bytes that have left.
type arrivals struct{ arrived, wasted, left atomic.Int64 }

// readFrame counts the bytes of a frame with data as they come, since a large one may take long.
func readFrame(r io.Reader, envelope *[wire.EnvelopeSize]byte, count *arrivals) (routedFrame, error) {
	if err := wire.ReadEnvelope(r, envelope); err != nil {
		return routedFrame{}, err
	}
	f, trail, size, err := wire.ParseEnvelope(envelope)
	if err == nil && f.Kind.HasData() {
		count.arrived.Add(wire.EnvelopeSize)
		r = countingReader{r, &count.arrived}
	}
	if err == nil && size > 0 {
		f.Payload = wire.Buffer(size)
		if size, err = io.ReadFull(r, f.Payload); err != nil && f.Kind.HasData() {
			count.wasted.Add(int64(wire.EnvelopeSize + size))
		}
	}
	return routedFrame{Frame: f, trail: trail}, err
}

type countingReader struct {
	io.Reader
	count *atomic.Int64
}

func (r countingReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	r.count.Add(int64(n))
	return n, err
}

// takeOutput returns what TLS has written of its own accord, such as the handshake.
func (s *session) takeOutput() []byte { return s.raw.take() }

// encrypt appends any such output to dst, and then the records for plain.
func (s *session) encrypt(dst, plain []byte) ([]byte, error) {
	if s.encrypted >= keyLimit {
		return dst, errKeyLimit
	}
	s.encrypted += int64(len(plain))
	s.raw.lend(dst)
	_, err := s.conn.Write(plain)
	return s.raw.take(), err
}

// rawConn is the net.Conn beneath a session. What is written to it stays in memory.
type rawConn struct {
	net.Conn // nil: crypto/tls calls only Read and Write
	in       io.LimitedReader
	wrote    func()

	mu   sync.Mutex
	out  []byte
	lent bool // out is the loop's buffer, and the loop is about to take it back
}

func (c *rawConn) Read(b []byte) (int, error) { return c.in.Read(b) }

func (c *rawConn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.out = append(c.out, b...)
	if !c.lent {
		c.wrote()
	}
	return len(b), nil
}

// lend has the output appended to buffer until the next take.
func (c *rawConn) lend(buffer []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.out, c.lent = append(buffer, c.out...), true
}

func (c *rawConn) take() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	out := c.out
	c.out, c.lent = nil, false
	return out
}
