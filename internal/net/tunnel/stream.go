package tunnel

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// ErrLost ends the streams of a tunnel that has failed. Their callers may well be alive.
var ErrLost = errors.New("the connection to the relay was lost")

var errReset = errors.New("the connection through the relay was reset")

// Stream is one caller's connection, inside a tunnel. Read returns io.EOF only if the caller has closed
// that in good order. Close does not wait, and what was written before it is still sent.
type Stream struct {
	session *session
	id      uint32
	caller  net.Addr

	changed  sync.Cond
	unread   bytes.Buffer
	consumed int // bytes read, and not yet credited
	credit   int // bytes that may yet be sent
	inQueue  bool
	silence  silence
	err      error // why it is over

	readBy, writeBy deadline
}

// silence is the relay's last report since data came.
type silence struct{ data, unanswered time.Duration }

// Silence is socket.Silence for the caller's connection, as the relay has last reported it. It does not grow
// while the relay reports nothing, so a caller is never blamed for the tunnel.
func (s *Stream) Silence() (data, unanswered time.Duration, err error) {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	return s.silence.data, s.silence.unanswered, nil
}

// report sends the other end what its Silence is to return.
func (s *Stream) report(data, unanswered time.Duration) {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	if s.err == nil {
		s.session.send(s.id, silent, le.AppendUint64(le.AppendUint64(nil, uint64(data)), uint64(unanswered)))
	}
}

func (s *Stream) Read(b []byte) (int, error) {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	for s.unread.Len() == 0 {
		if s.err != nil {
			return 0, s.err
		}
		if s.readBy.hasPassed() {
			return 0, os.ErrDeadlineExceeded
		}
		s.changed.Wait()
	}
	n, _ := s.unread.Read(b) // It is not empty.
	if s.consumed += n; s.consumed >= window/4 && s.err == nil {
		s.session.send(s.id, credit, le.AppendUint32(nil, uint32(s.consumed)))
		s.consumed = 0
	}
	return n, nil
}

func (s *Stream) Write(b []byte) (written int, err error) {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	for written < len(b) {
		switch {
		case s.err != nil:
			return written, s.err
		case s.writeBy.hasPassed():
			return written, os.ErrDeadlineExceeded
		case s.credit == 0 || s.inQueue:
			s.changed.Wait()
			continue
		}
		n := min(len(b)-written, s.credit, maxData)
		s.session.send(s.id, data, b[written:][:n])
		s.session.queuers = append(s.session.queuers, s)
		written, s.credit, s.inQueue = written+n, s.credit-n, true
	}
	return written, nil
}

func (s *Stream) Close() error {
	s.closeAs(reset)
	return nil
}

func (s *Stream) closeAs(k kind) {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	if s.err == nil {
		s.session.send(s.id, k, nil)
		s.end(net.ErrClosed)
	}
	s.readBy.set(time.Time{}, &s.changed)
	s.writeBy.set(time.Time{}, &s.changed)
}

// end is called with the lock held.
func (s *Stream) end(err error) {
	s.err = err
	delete(s.session.streams, s.id)
	s.changed.Broadcast()
}

func (s *Stream) LocalAddr() net.Addr { return s.session.conn.LocalAddr() }

// RemoteAddr is the caller's, as the relay sees it.
func (s *Stream) RemoteAddr() net.Addr { return s.caller }

func (s *Stream) SetDeadline(t time.Time) error      { return s.limit(t, &s.readBy, &s.writeBy) }
func (s *Stream) SetReadDeadline(t time.Time) error  { return s.limit(t, &s.readBy) }
func (s *Stream) SetWriteDeadline(t time.Time) error { return s.limit(t, &s.writeBy) }

func (s *Stream) limit(t time.Time, deadlines ...*deadline) error {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	for _, d := range deadlines {
		d.set(t, &s.changed)
	}
	return nil
}

// deadline wakes those who wait on a condition when its time comes. The zero value is none.
type deadline struct {
	at    time.Time
	timer *time.Timer
}

func (d *deadline) hasPassed() bool { return !d.at.IsZero() && !time.Now().Before(d.at) }

func (d *deadline) set(at time.Time, waiters *sync.Cond) {
	if d.timer != nil {
		d.timer.Stop()
	}
	if d.at = at; !at.IsZero() {
		d.timer = time.AfterFunc(time.Until(at), func() {
			waiters.L.Lock()
			defer waiters.L.Unlock()
			waiters.Broadcast()
		})
	}
}
