package exchange

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"lockstep/internal/proto/wire"
)

// A Handler answers a request. If it returns an error the call stays open, so the error must end the attempt or the worker.
type Handler func(ctx context.Context, from wire.Rank, request []byte) (reply []byte, err error)

// Calls is one attempt's requests and replies, for the goroutines of one worker.
type Calls struct {
	x        *Exchange
	ctx      context.Context
	received func(bytes int)
	serving  chan struct{} // closed once handler is set
	handlers sync.WaitGroup
	stateful atomic.Bool
	// So many of those are idle, and wait for next.
	idle atomic.Int32
	next chan func()

	// The rest is under the Exchange's lock.
	handler Handler
	running map[*Request]context.CancelFunc
	open    map[CallID]chan []byte
}

// Calls returns the calls of the attempt that has just begun. They last as long as ctx, which must end
// before the next Begin. received is told the size of each request and reply that the rank takes.
func (x *Exchange) Calls(ctx context.Context, received func(bytes int)) *Calls {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.calls = &Calls{
		x: x, ctx: ctx, received: received, serving: make(chan struct{}), next: make(chan func()),
		running: map[*Request]context.CancelFunc{}, open: map[CallID]chan []byte{},
	}
	return x.calls
}

// Serve has h answer each request, in a goroutine of its own.
func (c *Calls) Serve(h Handler) {
	c.do(func(m *Machine) {
		if c.handler != nil {
			m.fail(&Failure{Misuse: true, Reason: fmt.Sprintf("rank %d called Serve twice in one round: use one handler for all requests", c.x.self)})
			return
		}
		c.handler = h
		close(c.serving)
		m.Serve()
	})
}

// MarkStateful says, before Serve, that the handler may keep something of its requests. Its replies tell the callers.
func (c *Calls) MarkStateful() {
	c.stateful.Store(true)
	c.do(func(m *Machine) { m.server.replyFlags = wire.Stateful })
}

// Stateful reports whether this rank has such a handler, or has had a reply from one.
func (c *Calls) Stateful() bool { return c.stateful.Load() }

// Wait returns once the attempt is over and all handlers have returned.
func (c *Calls) Wait() {
	<-c.ctx.Done()
	c.x.do(func() {}) // No handler starts after this.
	c.handlers.Wait()
}

// do runs f under the lock, unless the attempt is over, in which case the machine may be in the next.
func (c *Calls) do(f func(*Machine)) {
	c.x.do(func() {
		if c.ctx.Err() == nil {
			f(c.x.m)
		}
	})
}

// Call returns a rank's reply to a request.
func (c *Calls) Call(ctx context.Context, to wire.Rank, request []byte) ([]byte, error) {
	if err := c.x.checkRank(to); err != nil {
		return nil, err
	}
	if err := CheckSize("request", request); err != nil {
		return nil, err
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	start := c.callOther
	if to == c.x.self {
		start = c.callSelf
	}
	replied := make(chan []byte, 1)
	cancel := start(to, request, replied)
	select {
	case reply := <-replied:
		return c.take(to, reply), nil
	case <-c.ctx.Done():
		return nil, context.Cause(c.ctx)
	case <-ctx.Done():
		cancel()
		return nil, context.Cause(ctx)
	}
}

func (c *Calls) callOther(to wire.Rank, request []byte, replied chan []byte) (cancel func()) {
	var id CallID
	sum := Sum(request)
	c.do(func(m *Machine) {
		id = m.Call(to, request, sum)
		c.open[id] = replied
	})
	return func() {
		c.do(func(m *Machine) {
			delete(c.open, id)
			m.Cancel(id)
		})
	}
}

func (c *Calls) callSelf(self wire.Rank, request []byte, replied chan []byte) (cancel func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	c.do(func(*Machine) {
		c.handlers.Go(func() {
			defer cancel()
			select {
			case <-ctx.Done():
			case <-c.serving:
				if reply, err := c.handler(ctx, self, c.take(self, request)); err == nil {
					replied <- reply
				}
			}
		})
	})
	return cancel
}

// take returns a payload that the program may keep. That is a copy if a frame's buffer is much larger, or if it is the sender's own.
func (c *Calls) take(from wire.Rank, payload []byte) []byte {
	c.received(len(payload))
	if from != c.x.self {
		if cap(payload)-len(payload) <= len(payload)/8 {
			return slices.Clip(payload)
		}
		defer wire.Recycle(payload)
	}
	return bytes.Clone(payload)
}

// carryOut does the calls' part of the machine's effects, under the lock.
func (c *Calls) carryOut(e *Effects) {
	if c == nil || c.ctx.Err() != nil {
		return
	}
	for _, r := range e.Requests {
		c.start(r)
	}
	for _, r := range e.Cancelled {
		if cancel := c.running[r]; cancel != nil {
			cancel()
		}
	}
	for _, r := range e.Replies {
		if r.Stateful {
			c.stateful.Store(true)
		}
		c.open[r.CallID] <- r.Data
		delete(c.open, r.CallID)
	}
}

func (c *Calls) start(r *Request) {
	ctx, cancel := context.WithCancel(c.ctx)
	c.running[r] = cancel
	c.handle(func() {
		defer cancel()
		request := c.take(r.From, r.Data)
		r.Data = nil
		reply, err := c.handler(ctx, r.From, request)
		sum := Sum(reply)
		c.do(func(m *Machine) {
			delete(c.running, r)
			if err == nil {
				m.Answer(r, reply, sum)
			}
		})
	})
}

// mostIdle goroutines are enough for the requests of a few writes.
const mostIdle = 64

// handle runs work in a goroutine that has no other. It prefers one that has handled a request before, since growing
// a new one's stack takes about as long as a small request does.
func (c *Calls) handle(work func()) {
	select {
	case c.next <- work:
		return
	default:
	}
	c.handlers.Go(func() {
		for ; work != nil; work = c.awaitWork() {
			work()
		}
	})
}

// awaitWork returns nil if enough others are waiting, or once the attempt is over.
func (c *Calls) awaitWork() (work func()) {
	defer c.idle.Add(-1)
	if c.idle.Add(1) <= mostIdle {
		select {
		case work = <-c.next:
		case <-c.ctx.Done():
		}
	}
	return work
}
