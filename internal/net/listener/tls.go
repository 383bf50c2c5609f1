package listener

import (
	"context"
	"crypto/tls"
	"net"
)

// TLS is like tls.NewListener, but its Accept returns only connections whose
// handshake has succeeded, and an Acceptor bounds the others. Closing it also
// closes every connection.
func TLS(inner net.Listener, config *tls.Config) net.Listener {
	ctx, stop := context.WithCancel(context.Background())
	l := &tlsListener{Listener: inner, config: config, stop: stop, accepted: make(chan net.Conn)}
	go func() {
		defer close(l.accepted)
		_ = NewAcceptor(maxUnauthenticated).Serve(ctx, []net.Listener{inner}, l.handle) // It fails only if inner is closed.
	}()
	return l
}

type tlsListener struct {
	net.Listener
	config   *tls.Config
	stop     context.CancelFunc
	accepted chan net.Conn
}

// handle returns only when the connection is done with, since the acceptor then closes it.
func (l *tlsListener) handle(ctx context.Context, raw *Conn) {
	ctx, release := context.WithCancel(ctx)
	defer release()
	conn := tls.Server(lentConn{raw, release}, l.config)
	if raw.handshake(conn) != nil {
		return
	}
	select {
	case l.accepted <- conn:
		<-ctx.Done()
	case <-ctx.Done():
	}
}

func (l *tlsListener) Accept() (net.Conn, error) {
	if conn, ok := <-l.accepted; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *tlsListener) Close() error {
	l.stop()
	return nil
}

// lentConn tells its handler when it is closed.
type lentConn struct {
	net.Conn
	release context.CancelFunc
}

func (c lentConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}
