package coordinator

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"lockstep/internal/net/listener"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// tellAhead tells the workers that come while a job is planned what they may download meanwhile. It spends no ticket and
// gives no rank. stop hangs up on them, and they dial again, to wait in the listener's queue as any early worker does.
func (c *Coordinator) tellAhead(ctx context.Context, job wire.Job) (stop func()) {
	tcp, ok := c.Listener.(*net.TCPListener)
	if !ok || c.Ahead == nil || c.Config.RequireDirect { // A job that may be refused for its links must not begin.
		return func() {}
	}
	objects := c.Ahead(c.Config)
	if len(objects) == 0 {
		return func() {}
	}
	s := &server{job: job, ranks: c.Config.Ranks, authority: c.Authority}
	ctx, cancel := context.WithCancel(ctx)
	lent := &lentListener{TCPListener: tcp}
	var serving sync.WaitGroup
	serving.Go(func() {
		// Whatever goes wrong here goes wrong again when the job is served.
		_ = s.serve(ctx, lent, func(ctx context.Context, _ Conn, raw *listener.Conn, config *tls.Config) {
			conn := tls.Server(raw, config)
			_ = raw.SetDeadline(time.Now().Add(helloTimeout))
			if conn.Handshake() != nil {
				return
			}
			hello, _, err := s.readHello(raw, conn)
			if err != nil {
				return
			}
			raw.Authenticated()
			ahead := &control.Ahead{Settings: c.Config.forWorkers()}
			if int(hello.Rank) < len(objects) {
				ahead.Object = objects[hello.Rank]
			}
			if control.Write(conn, control.Down{Ahead: ahead}) == nil {
				<-ctx.Done()
			}
		})
	})
	return func() {
		cancel()
		serving.Wait()
		_ = tcp.SetDeadline(time.Time{})
	}
}

// A lentListener only seems to close, so the connections in its queue stay there.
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
