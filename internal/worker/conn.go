package worker

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// controlConn is one connection to a coordinator. A large message is not silence: one
// may take any time, in either direction, as long as its bytes keep moving.
type controlConn struct {
	address string
	tcp     *net.TCPConn
	tls     *tls.Conn
	broken  chan struct{}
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
		control.Reset(conn.tcp)
	}).Stop()
	err = wire.ReadMessage(io.MultiReader(bytes.NewReader(first[:]), in), control.MaxMessage, &down)
	return down, err
}
