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

// receive reads the next message from in, which reads from conn. While a long one arrives
// it tells the coordinator so, since a worker sends no heartbeat until it has its Welcome.
func (conn *controlConn) receive(in io.Reader) (down control.Down, err error) {
	var first [1]byte
	if _, err := io.ReadFull(in, first[:]); err != nil {
		return down, err
	}
	received := make(chan struct{})
	defer close(received)
	defer time.AfterFunc(control.HeartbeatInterval, func() {
		for control.Write(conn.tls, control.Up{Receiving: true}) == nil {
			select {
			case <-received:
				return
			case <-time.After(control.HeartbeatInterval):
			}
		}
		socket.Reset(conn.tcp)
	}).Stop()
	err = wire.ReadMessage(io.MultiReader(bytes.NewReader(first[:]), in), control.MaxMessage, &down)
	return down, err
}
