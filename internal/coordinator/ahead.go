package coordinator

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/net/listener"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// throttlePoll is less than one read takes.
const throttlePoll = 10 * time.Millisecond

// planningInterval is how often a worker hears that its job is still being planned. It gives up after six times as long without a word.
const planningInterval = 5 * time.Second

// objectsAhead returns what each rank may download while the job is planned.
func (c *Coordinator) objectsAhead() []store.Object {
	if c.Ahead == nil || c.Config.RequireDirect { // A job that may be refused for its links must not begin.
		return nil
	}
	return c.Ahead(c.Config)
}

// tellAhead keeps the workers that come while a job is planned, and tells them which of some objects they may download meanwhile. It spends
// no ticket and gives no rank. stop hangs up on them, and they dial again, to wait in the listener's queue as any early worker does.
func (c *Coordinator) tellAhead(ctx context.Context, job wire.Job, objects []store.Object) (stop func()) {
	tcp, ok := c.Listener.(*net.TCPListener)
	if !ok {
		return func() {}
	}
	s := &server{job: job, run: c.Config.run(), ranks: c.Config.Ranks, authority: c.Authority}
	ctx, cancel := context.WithCancel(ctx)
	lent, takeBack := listener.Lend(tcp)
	listeners := c.listenFor(job, 0, lent)
	var polling sync.Mutex
	var serving sync.WaitGroup
	serving.Go(func() {
		if len(objects) == 0 && !outlastsInterval(ctx) { // A short plan is spared their second handshake.
			return
		}
		// Whatever goes wrong here goes wrong again when the job is served.
		_ = s.serve(ctx, listeners, func(ctx context.Context, _ machine.Conn, raw *listener.Conn, config *tls.Config) {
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
			came := time.Now()
			polling.Lock()
			for ctx.Err() == nil && time.Since(came) < planningInterval && store.ClientOf(ctx).IsThrottled() { // The worker would only be refused too.
				time.Sleep(throttlePoll)
			}
			polling.Unlock()
			ahead := &control.Ahead{Settings: c.Config.forWorkers()}
			ahead.Settings.Access = store.ClientOf(ctx).Access()
			if int(hello.Rank) < len(objects) {
				ahead.Object = objects[hello.Rank]
			}
			for control.Write(conn, control.Down{Ahead: ahead}) == nil && outlastsInterval(ctx) {
				_ = raw.SetDeadline(time.Now().Add(helloTimeout))
			}
		})
	})
	return func() {
		cancel()
		serving.Wait()
		takeBack()
	}
}

func outlastsInterval(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(planningInterval):
		return true
	}
}
