package worker

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/net/socket"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// controlConn is one connection to a coordinator. A large message is not silence: one
// may take any time, in either direction, as long as its bytes keep moving.
type controlConn struct {
	way way
	// coordinator is the address of the one that the way has led to.
	coordinator string
	tcp         *net.TCPConn
	tls         *tls.Conn
	broken      chan struct{}
	readAt      atomic.Pointer[time.Time]

	// sealing is held while seals are sent. sealed is the attempt of the last that was, and seals how many of that attempt's were.
	sealing sync.Mutex
	sealed  wire.Attempt
	seals   int
}

// timedReader notes when a connection last gave data.
type timedReader struct {
	net.Conn
	readAt *atomic.Pointer[time.Time]
}

func (r timedReader) Read(b []byte) (int, error) {
	n, err := r.Conn.Read(b)
	if n > 0 {
		r.readAt.Store(new(time.Now()))
	}
	return n, err
}

// silence is socket.Silence. Where TCP_INFO is denied, it goes by the last read, and by whether anything sent is unacknowledged.
func (conn *controlConn) silence() (data, unanswered time.Duration, err error) {
	if data, unanswered, err = socket.Silence(conn.tcp); data != socket.NoEvidence {
		return data, unanswered, err
	}
	raw, err := conn.tcp.SyscallConn()
	if err != nil {
		return 0, 0, err
	}
	err = raw.Control(func(fd uintptr) {
		info := new(socket.Tally).Estimate(socket.Socket(fd), time.Since(*conn.readAt.Load()))
		if data = info.SinceData; info.Owed {
			unanswered = data
		}
	})
	return data, unanswered, err
}

// state reports whether messages are arriving from the coordinator, and whether its
// kernel acknowledges ours. It asks our kernel, so that a worker that is short of
// CPU does not think itself cut off.
func (conn *controlConn) state() (heard, pathWorks bool) {
	if conn == nil {
		return false, false
	}
	select {
	case <-conn.broken:
		return false, false
	default:
		data, unanswered, err := conn.silence()
		return err == nil && data < redialAfter, err == nil && unanswered < redialAfter
	}
}

// isWorthWaitingFor reports whether the other end's kernel answers, and its process has sent something within patience.
func (conn *controlConn) isWorthWaitingFor(patience time.Duration) bool {
	if _, pathWorks := conn.state(); !pathWorks {
		return false
	}
	data, _, _ := conn.silence()
	return data < patience
}

// receive reads the next message.
func (conn *controlConn) receive() (down control.Down, err error) {
	var first [1]byte
	if _, err := io.ReadFull(conn.tls, first[:]); err != nil {
		return down, err
	}
	defer conn.showLife()()
	err = wire.ReadMessage(io.MultiReader(bytes.NewReader(first[:]), conn.tls), control.MaxMessage, &down)
	return down, err
}

// showLife tells the coordinator that a message is awaited, until stop is called. A worker sends no heartbeat before it has its Welcome.
func (conn *controlConn) showLife() (stop func()) {
	received := make(chan struct{})
	timer := time.AfterFunc(control.HeartbeatInterval, func() {
		for control.Write(conn.tls, control.Up{Receiving: true}) == nil {
			select {
			case <-received:
				return
			case <-time.After(control.HeartbeatInterval):
			}
		}
		socket.Reset(conn.tcp)
	})
	return func() {
		timer.Stop()
		close(received)
	}
}
