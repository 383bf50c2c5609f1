package worker

import (
	"cmp"
	"context"
	"sync/atomic"

	"lockstep/internal/exchange"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
	"lockstep/internal/spent"
	"lockstep/internal/watchdog"
)

// requests is a round's calls to and from other ranks.
type requests struct {
	*exchange.Calls
	received atomic.Int64          // bytes of requests and replies
	failed   atomic.Pointer[error] // the first error of a handler
	// begun and ended count the requests that have been given to the handler, and those that it is through with.
	begun, ended atomic.Int64
	// handler is dropped when the round ends. It reaches all that the step held, and the
	// Round outlives that by far: its checkpoint is kept until the next one is made.
	handler atomic.Pointer[exchange.Handler]
}

// Serve is ServeConfined for a round that a death is to cost. If there has been one, the step is cancelled
// here, since it would lack what earlier requests have left, and so would the replies of h.
func (r *Round) Serve(h exchange.Handler) {
	r.requests.MarkStateful()
	if r.AfterLoss {
		r.cancel()
		r.w.reportFailure(r.Attempt, &control.Failure{Recovery: control.Redo, Reason: "a round with calls lost a worker"})
		return
	}
	r.ServeConfined(h)
}

// ServeConfined has h answer requests until the round is cancelled, which an error of h also does.
func (r *Round) ServeConfined(h exchange.Handler) {
	r.requests.handler.CompareAndSwap(nil, &h) // A second call fails the round.
	r.requests.Serve(func(ctx context.Context, from wire.Rank, request []byte) (reply []byte, err error) {
		if err := r.awaitMesh(ctx); err != nil {
			return nil, err
		}
		r.requests.begun.Add(1)
		defer r.requests.ended.Add(1)
		watchdog.Guard(func() (err error) {
			if reply, err = (*r.requests.handler.Load())(ctx, from, request); err != nil {
				return err
			}
			return exchange.CheckSize("reply", reply)
		}, func(result error) {
			if err = result; err != nil && ctx.Err() == nil {
				r.failOutsideStep(err)
			}
		})
		return reply, cmp.Or(err, r.ctx.Err()) // A reply could let a round be saved that has failed here.
	})
}

// failOutsideStep ends the round with an error of a handler or a goroutine, unless it has ended already.
func (r *Round) failOutsideStep(err error) {
	if r.ctx.Err() == nil { // The round's context ends a moment before a handler's.
		r.requests.failed.CompareAndSwap(nil, &err)
		r.cancel()
	}
}

// Call returns a rank's reply to a request.
func (r *Round) Call(ctx context.Context, to wire.Rank, request []byte) ([]byte, error) {
	defer spent.On(ctx, spent.Peers)()
	if err := r.awaitMesh(ctx); err != nil {
		return nil, err
	}
	return r.requests.Call(ctx, to, request)
}

// awaitMesh waits until frames can be sent.
func (r *Round) awaitMesh(ctx context.Context) error {
	select {
	case <-r.w.registered:
		return nil
	case <-r.ctx.Done():
		return r.ctx.Err()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// serveToTheEnd follows the step. It returns once the round is cancelled and its handlers have returned.
func (r *Round) serveToTheEnd() {
	<-r.ctx.Done()
	if err := r.requests.failed.Load(); err != nil {
		r.w.reportFailure(r.Attempt, r.causeOf(*err))
	}
	r.requests.Wait()
	r.requests.handler.Store(nil)
}

// noteReceived counts a request or a reply.
func (r *Round) noteReceived(bytes int) {
	r.requests.received.Add(int64(bytes))
	r.noteShuffled()
}

// noteShuffled records the first time that anything reaches the step.
func (r *Round) noteShuffled() {
	if !r.shuffled.Load() && !r.shuffled.Swap(true) {
		r.record(event.Event{Kind: event.Shuffled})
	}
}
