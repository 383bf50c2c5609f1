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
	return wrap(inner, func(raw *Conn, lent net.Conn) (net.Conn, error) {
		conn := tls.Server(lent, config)
		return conn, raw.handshake(conn)
	})
}

// Anonymous is for a port that is open to anyone. Its connections are never
// authenticated, so each is good for one short request.
func Anonymous(inner net.Listener) net.Listener {
	return wrap(inner, func(_ *Conn, lent net.Conn) (net.Conn, error) { return lent, nil })
}

// admission returns the connection for Accept, which must run over lent.
type admission func(raw *Conn, lent net.Conn) (net.Conn, error)

// wrapper is an Acceptor in the shape of a net.Listener.
type wrapper struct {
	net.Listener
	admit    admission
	stop     context.CancelFunc
	accepted chan net.Conn
}

func wrap(inner net.Listener, admit admission) net.Listener {
	ctx, stop := context.WithCancel(context.Background())
	l := &wrapper{Listener: inner, admit: admit, stop: stop, accepted: make(chan net.Conn)}
	go func() {
		defer close(l.accepted)
		_ = NewAcceptor(maxUnauthenticated).Serve(ctx, []net.Listener{inner}, l.handle) // It fails only if inner is closed.
	}()
	return l
}

// handle returns only when the connection is done with, since the acceptor then closes it.
func (l *wrapper) handle(ctx context.Context, raw *Conn) {
	ctx, release := context.WithCancel(ctx)
	defer release()
	conn, err := l.admit(raw, lentConn{raw, release})
	if err != nil {
		return
	}
	select {
	case l.accepted <- conn:
		<-ctx.Done()
	case <-ctx.Done():
	}
}

func (l *wrapper) Accept() (net.Conn, error) {
	if conn, ok := <-l.accepted; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l *wrapper) Close() error {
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
