package exchange

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// Exchange drives a Machine for the goroutines of one worker.
type Exchange struct {
	self  wire.Rank
	ranks int
	send  func([]wire.Frame)
	// record is called under the lock, so that events keep the machine's order.
	record func(event.Event)

	mu      sync.Mutex
	arrived sync.Cond // receivers wait here
	freed   sync.Cond // senders wait here
	m       *Machine
	inbox   []Batch
	local   loopback
	calls   *Calls // nil before the first attempt
	// cutShort is the error with which the open operation has stopped, or may have.
	cutShort error
}

// loopback is a rank's stream to itself. Its batches go straight to the inbox, and
// need no replay buffer, since sender and receiver die together.
type loopback struct {
	open  bool
	held  int64 // the cost of the batches that are not released yet
	total int64 // bytes in this attempt
}

// New returns an Exchange that gives its frames to send, which must not block.
func New(c Config, send func([]wire.Frame), record func(event.Event)) *Exchange {
	x := &Exchange{self: c.Self.Rank, ranks: c.Ranks, send: send, record: record, m: NewMachine(c)}
	x.arrived.L, x.freed.L = &x.mu, &x.mu
	return x
}

// Run calls the machine's Tick until ctx ends.
func (x *Exchange) Run(ctx context.Context) {
	ticker := time.NewTicker(TickEvery)
	defer ticker.Stop()
	// Counting ticks, not reading a clock, makes time pass more slowly for a
	// worker that is frozen or short of CPU, which is when its timeouts should be longer.
	for now := TickEvery; ; now += TickEvery {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			x.do(func() { x.m.Tick(now) })
		}
	}
}

// do runs f under the lock, and then carries out what the machine wants.
func (x *Exchange) do(f func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	f()
	x.flush()
}

func (x *Exchange) flush() {
	m := x.m
	m.Flush()
	if len(m.Frames) > 0 {
		x.send(m.Frames)
	}
	for _, e := range m.Events {
		x.record(e)
	}
	x.inbox = append(x.inbox, m.Batches...)
	for range m.Batches {
		x.arrived.Signal()
	}
	if !m.Expecting() || m.Failed() != nil {
		x.arrived.Broadcast()
	}
	x.freed.Broadcast()
	x.calls.carryOut(&m.Effects)
	m.Requests, m.Cancelled, m.Replies = nil, nil, nil
	clear(m.Frames)
	clear(m.Batches)
	m.Frames, m.Batches, m.Events = m.Frames[:0], m.Batches[:0], nil
}

// wait blocks, under the lock, until ready or until the attempt is over.
func (x *Exchange) wait(ctx context.Context, c *sync.Cond, ready func() bool) error {
	watching := false
	for {
		if cause := context.Cause(ctx); errors.Is(cause, io.EOF) {
			x.cutShort = errors.New(cause.Error()) // From here, io.EOF says that all batches have come.
			return x.cutShort
		} else if cause != nil {
			x.cutShort = cause
			return cause
		}
		if f := x.m.Failed(); f != nil {
			return f
		}
		if ready() {
			return nil
		}
		if !watching {
			watching = true
			stop := context.AfterFunc(ctx, func() { x.do(c.Broadcast) })
			defer stop()
		}
		c.Wait()
	}
}

// Deliver takes a frame from a link.
func (x *Exchange) Deliver(f wire.Frame) {
	var sum uint64
	if f.Kind.HasData() {
		sum = Sum(f.Payload)
	}
	x.do(func() { x.m.Receive(f, sum) })
}

// Lost is Machine.Lost.
func (x *Exchange) Lost(r wire.Rank) { x.do(func() { x.m.Lost(r) }) }

// SetFar is Machine.SetFar.
func (x *Exchange) SetFar(far []bool) { x.do(func() { x.m.SetFar(far) }) }

// Far returns for how many other ranks frames go through the store, apart from some that are in order.
func (x *Exchange) Far(except []wire.Rank) (ranks int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for r, far := range x.m.far {
		if _, excepted := slices.BinarySearch(except, wire.Rank(r)); far && !excepted && wire.Rank(r) != x.self {
			ranks++
		}
	}
	return ranks
}

// Meet is Machine.Meet.
func (x *Exchange) Meet(p wire.Peer) { x.do(func() { x.m.Meet(p) }) }

// Holder returns the newest incarnation of a rank that it has met.
func (x *Exchange) Holder(r wire.Rank) wire.Incarnation {
	x.mu.Lock()
	defer x.mu.Unlock()
	if r == x.self {
		return x.m.Self.Incarnation
	}
	return x.m.roster[r]
}

// Begin starts an attempt. Nothing may still be using the attempt before.
func (x *Exchange) Begin(attempt wire.Attempt) {
	x.do(func() {
		x.m.Begin(attempt)
		x.inbox, x.local, x.cutShort = nil, loopback{}, nil
	})
}

// SetOpener is Machine.SetOpener.
func (x *Exchange) SetOpener(name string) { x.do(func() { x.m.SetOpener(name) }) }

// Repeat is Machine.Repeat.
func (x *Exchange) Repeat() { x.do(x.m.Repeat) }

// Skip is Machine.Skip.
func (x *Exchange) Skip(done wire.Streams) { x.do(func() { x.m.Skip(done) }) }

// SetTag names the collective that the attempt's next operations belong to. They
// accept no stream with another tag, and so wait until the attempt is given up.
func (x *Exchange) SetTag(tag uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.m.tag = tag
}

// AwaitRoom waits, between two collectives, while the streams of earlier ones fill the replay buffer.
func (x *Exchange) AwaitRoom(ctx context.Context) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.wait(ctx, &x.freed, x.m.MakeRoomForStreams)
}

// Status is where a rank's streams stand.
type Status struct {
	Attempt wire.Attempt
	wire.Streams
	Local   int64
	Failed  *Failure
	Waiting bool
}

// Status returns where the attempt's streams stand.
func (x *Exchange) Status() Status {
	x.mu.Lock()
	defer x.mu.Unlock()
	return Status{x.m.here.attempt, x.m.Streams(), x.local.total, x.m.Failed(), x.m.IsWaiting()}
}

// open starts an operation that takes a stream from each of from.
func (x *Exchange) open(from []wire.Rank) {
	x.do(func() {
		x.closeLast()
		others := make([]wire.Rank, 0, len(from))
		for _, r := range from {
			if r == x.self {
				x.local.open = true
			} else {
				others = append(others, r)
			}
		}
		x.m.Open(others)
	})
}

// closeLast sees to it that no operation takes the streams or the batches of the one before it.
func (x *Exchange) closeLast() {
	switch unfinished := x.m.Expecting() || x.local.open; {
	case x.cutShort == nil && (unfinished || len(x.inbox) > 0):
		x.m.fail(&Failure{Misuse: true, Reason: fmt.Sprintf("rank %d began a collective before its last one had ended: call them one at a time", x.self)})
	case unfinished:
		x.m.fail(&Failure{Ignored: x.cutShort, Reason: "an earlier collective failed: " + x.cutShort.Error()})
	}
	for _, unread := range x.inbox {
		x.returnCredit(unread)
	}
	x.inbox, x.cutShort = nil, nil
}

// returns notes the error, if any, with which an all-to-all returns.
func (x *Exchange) returns(err error) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.cutShort = err
	return err
}

func (x *Exchange) checkRank(r wire.Rank) error {
	if uint(r) >= uint(x.ranks) {
		return fmt.Errorf("there is no rank %d in a job of %d", r, x.ranks)
	}
	return nil
}

// CheckSize returns an error if data is too long for a frame. The error calls it what.
func CheckSize(what string, data []byte) error {
	if len(data) > wire.MaxPayload {
		return fmt.Errorf("a %s of %d bytes is over the limit of %d: split it", what, len(data), wire.MaxPayload)
	}
	return nil
}

func errAfterLast(to wire.Rank) error {
	return fmt.Errorf("a batch for rank %d follows the one that was to be its last", to)
}

// put adds a batch to the open operation's stream to a rank, and with fin ends it.
func (x *Exchange) put(ctx context.Context, to wire.Rank, data []byte, fin bool) error {
	if err := x.checkRank(to); err != nil {
		return err
	}
	if err := CheckSize("batch", data); err != nil {
		return err
	}
	if to == x.self {
		return x.putLocal(ctx, slices.Clone(data)) // No digest would show that the caller has changed it.
	}
	sum := Sum(data)
	x.mu.Lock()
	defer x.mu.Unlock()
	if err := x.wait(ctx, &x.freed, func() bool { return x.m.MakeRoom(len(data)) }); err != nil {
		return err
	}
	if x.m.Ended(to) {
		return errAfterLast(to)
	}
	x.m.Send(to, data, sum, fin)
	x.flush()
	return nil
}

func (x *Exchange) putLocal(ctx context.Context, data []byte) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	err := x.wait(ctx, &x.freed, func() bool { return x.local.held < x.m.ReceiveBuffer/2 })
	if err == nil && x.local.open {
		x.local.held += cost(len(data))
		x.local.total += int64(len(data))
		x.inbox = append(x.inbox, Batch{From: x.self, Data: data})
		x.arrived.Signal()
	}
	return err
}

// end ends the open operation's streams to some ranks.
func (x *Exchange) end(to []wire.Rank) {
	x.do(func() {
		for _, r := range to {
			if r == x.self {
				x.local.open = false
			} else {
				x.m.End(r)
			}
		}
		x.m.Uncork()
		x.m.EndSends()
	})
}

// next returns a batch of the open operation, or io.EOF after the last.
func (x *Exchange) next(ctx context.Context) (Batch, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	err := x.wait(ctx, &x.arrived, func() bool { return len(x.inbox) > 0 || !x.m.Expecting() && !x.local.open })
	if err != nil {
		return Batch{}, err
	}
	if len(x.inbox) == 0 {
		return Batch{}, io.EOF
	}
	b := x.inbox[0]
	x.inbox[0], x.inbox = Batch{}, x.inbox[1:]
	return b, nil
}

// release returns a batch's credit.
func (x *Exchange) release(b Batch) { x.do(func() { x.returnCredit(b) }) }

func (x *Exchange) returnCredit(b Batch) {
	if b.From == x.self {
		x.local.held -= cost(len(b.Data))
	} else {
		x.m.Release(len(b.Data))
	}
}

// drain returns the open operation's batches, of which each sender has one. Their
// buffers are the caller's, and are not recycled.
func (x *Exchange) drain(ctx context.Context) (map[wire.Rank][]byte, error) {
	got := map[wire.Rank][]byte{}
	for {
		b, err := x.next(ctx)
		if errors.Is(err, io.EOF) {
			return got, nil
		}
		if err != nil {
			return nil, err
		}
		got[b.From] = b.Data
		x.release(b)
	}
}
