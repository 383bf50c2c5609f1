package listener

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lockstep/internal/net/descriptors"
	"lockstep/internal/net/socket"
)

const (
	acceptRate  = 10_000 // connections a second; the rest wait in the kernel
	acceptPause = 50 * time.Millisecond
)

// Acceptor accepts connections at a bounded rate, and holds them in a bounded
// pre-authentication queue until they have shown who they are.
type Acceptor struct {
	pace  *rate.Limiter
	queue *queue
}

// NewAcceptor returns an acceptor whose queue has that capacity, or a smaller
// one if descriptors are short.
func NewAcceptor(capacity int) *Acceptor {
	affordable := descriptors.ForUnauthenticated(socket.Limit())
	return &Acceptor{pace: rate.NewLimiter(acceptRate, capacity), queue: newQueue(min(capacity, affordable))}
}

// ConnHandler serves one connection. Its context ends, and conn is closed, when it
// returns or the service stops.
type ConnHandler func(ctx context.Context, conn *Conn)

// Serve runs handle for each connection. When ctx ends it closes the listeners,
// waits for the handlers and returns nil.
func (a *Acceptor) Serve(ctx context.Context, listeners []net.Listener, handle ConnHandler) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, listener := range listeners {
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		group.Go(func() error {
			defer listener.Close()
			for a.pace.Wait(ctx) == nil {
				conn, err := listener.Accept()
				switch {
				case err == nil:
					dequeue := a.queue.add(conn)
					group.Go(func() error {
						ctx, cancel := context.WithCancel(ctx)
						defer cancel()
						defer dequeue()
						context.AfterFunc(ctx, func() { _ = conn.Close() })
						handle(ctx, &Conn{Conn: conn, dequeue: dequeue, allowance: MaxUnauthenticatedBytes})
						return nil
					})
				case !errors.Is(err, net.ErrClosed):
					time.Sleep(acceptPause) // out of descriptors, most likely
				case ctx.Err() == nil:
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
