package listener

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// Lend returns a listener that only seems to close, so the connections in its queue stay there. After takeBack, l accepts them.
func Lend(l *net.TCPListener) (lent net.Listener, takeBack func()) {
	lent = &lentListener{TCPListener: l}
	return lent, func() {
		_ = lent.Close() // so that no later call has any effect
		_ = l.SetDeadline(time.Time{})
	}
}

type lentListener struct {
	*net.TCPListener
	closing sync.Once
}

func (l *lentListener) Accept() (net.Conn, error) {
	conn, err := l.TCPListener.Accept()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = net.ErrClosed
	}
	return conn, err
}

func (l *lentListener) Close() (err error) {
	l.closing.Do(func() { err = l.SetDeadline(time.Now()) })
	return err
}
