package tunnel

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"
)

// A frame is a stream's number (4 bytes), a kind (1), a length (2) and that many bytes. Little-endian.
const headerSize = 7

type kind byte

const (
	ping    kind = iota // from the relay, for no stream
	open                // from the relay: the caller's address, as text
	data                // at most maxData bytes, and no more than were credited
	credit              // 4 bytes: how many more may be sent
	silent              // from the relay: the two results of socket.Silence, 8 bytes each
	ended               // from the relay: the caller has closed its connection in good order
	dropped             // from the relay: it is shutting down, or the caller's certificate has expired
	reset               // the stream is over for any other reason
)

const (
	// A stream has one frame of data in the queue at most. So a heartbeat waits for maxData of each long message, and not for all of it.
	maxData = 4 << 10
	// window is how far a stream's writer may be ahead of its reader, so that one which is not read holds up no other.
	window = 256 << 10
)

var le = binary.LittleEndian

// session is either end of a tunnel. Its lock guards its streams too.
type session struct {
	conn net.Conn
	// accept is given each stream that the other end opens. It is nil at the relay.
	accept func(*Stream)

	mu      sync.Mutex
	streams map[uint32]*Stream
	opened  uint32
	queue   []byte
	queuers []*Stream // whose data is in the queue
	queued  sync.Cond
	writing bool
	lost    bool
}

func newSession(conn net.Conn, accept func(*Stream)) *session {
	s := &session{conn: conn, accept: accept, streams: map[uint32]*Stream{}}
	s.queued.L = &s.mu
	return s
}

// run carries the streams until the connection fails, and then fails them. in reads from the
// connection, and hangUp closes it without waiting.
func (s *session) run(in io.Reader, hangUp func()) {
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { defer hangUp(); s.write() })
	_ = s.read(bufio.NewReaderSize(in, 16*maxData)) // Whatever the error, the coordinator dials again.
	hangUp()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lost = true
	s.queued.Signal()
	for _, stream := range s.streams {
		stream.end(ErrLost)
	}
}

// send queues a frame. The caller holds the lock.
func (s *session) send(id uint32, k kind, payload []byte) {
	if !s.lost {
		s.queue = append(le.AppendUint16(append(le.AppendUint32(s.queue, id), byte(k)), uint16(len(payload))), payload...)
		s.queued.Signal()
	}
}

func (s *session) ping() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		s.send(0, ping, nil)
	}
}

// flush gives what is queued, such as a last word to a standby, a moment to be written.
func (s *session) flush() {
	const most, poll = 200 * time.Millisecond, 5 * time.Millisecond
	for range most / poll {
		s.mu.Lock()
		busy := (len(s.queue) > 0 || s.writing) && !s.lost
		s.mu.Unlock()
		if !busy {
			return
		}
		time.Sleep(poll)
	}
}

func (s *session) write() {
	var batch []byte
	for {
		s.mu.Lock()
		for s.writing = false; len(s.queue) == 0 && !s.lost; {
			s.queued.Wait()
		}
		batch, s.queue, s.writing = s.queue, batch[:0], true
		for _, stream := range s.queuers {
			stream.inQueue = false
			stream.changed.Broadcast()
		}
		s.queuers = s.queuers[:0]
		s.mu.Unlock()
		if _, err := s.conn.Write(batch); err != nil || len(batch) == 0 {
			return
		}
	}
}

// open begins a stream for a caller, unless the tunnel is lost.
func (s *session) open(caller net.Addr) *Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lost {
		return nil
	}
	s.opened++
	s.send(s.opened, open, []byte(caller.String()))
	return s.add(s.opened, caller)
}

func (s *session) add(id uint32, caller net.Addr) *Stream {
	stream := &Stream{session: s, id: id, caller: caller, credit: window}
	stream.changed.L, s.streams[id] = &s.mu, stream
	return stream
}

func (s *session) read(in io.Reader) error {
	var header [headerSize]byte
	payload := make([]byte, maxData)
	for {
		if _, err := io.ReadFull(in, header[:]); err != nil {
			return err
		}
		size := int(le.Uint16(header[5:]))
		if size > maxData {
			return fmt.Errorf("a frame has %d bytes", size)
		}
		if _, err := io.ReadFull(in, payload[:size]); err != nil {
			return err
		}
		if err := s.take(le.Uint32(header[:]), kind(header[4]), payload[:size]); err != nil {
			return err
		}
	}
}

var errBadFrame = errors.New("a frame breaks the tunnel's rules")

func (s *session) take(id uint32, k kind, payload []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch stream := s.streams[id]; {
	case k == open && stream == nil && s.accept != nil:
		caller, _ := netip.ParseAddrPort(string(payload)) // It is only a hint.
		s.accept(s.add(id, net.TCPAddrFromAddrPort(caller)))
	case k == ping || stream == nil: // This end has closed it.
	case k == data && stream.unread.Len()+len(payload) <= window:
		stream.unread.Write(payload)
		stream.silence = silence{}
		stream.changed.Broadcast()
	case k == credit && len(payload) == 4:
		stream.credit += int(le.Uint32(payload))
		stream.changed.Broadcast()
	case k == silent && len(payload) == 16:
		stream.silence = silence{time.Duration(le.Uint64(payload)), time.Duration(le.Uint64(payload[8:]))}
	case k == ended:
		stream.end(io.EOF)
	case k == dropped:
		stream.end(ErrLost)
	case k == reset:
		stream.end(errReset)
	default:
		return errBadFrame
	}
	return nil
}
