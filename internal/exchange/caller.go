package exchange

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// CallID names a call of the open attempt at its caller.
type CallID struct {
	To     wire.Rank
	Number uint32
}

// Reply ends a call.
type Reply struct {
	CallID
	Data []byte
	// Stateful is the frame's flag.
	Stateful bool
}

// caller is the asking half of a Machine's calls, in one attempt. It alone repairs losses, since a server
// forgets a call as soon as it has sent the reply.
//
// As with streams, no timer causes a retransmission. A caller that waits only asks which of its calls the server
// does not know. The Query follows the requests and its answer follows the replies, so a call that is still
// open when it is listed as unknown has lost one of the two.
//
// Or one of them is only late, after a change of route. So a request that is sent again has a new number, and only the
// reply to that ends the call. The server takes no number twice, and none that a Query has passed. So no request is handled after its reply has been taken.
type caller struct {
	*endpoint
	lanes       *lanes
	servers     []callsTo     // by rank
	awaited     int           // how many of them have open calls
	lastQueried int           // the rank at which tick stopped
	quietUntil  time.Duration // before which it asks no other
}

// callsTo is the calls to one rank.
type callsTo struct {
	open      map[uint32]*parcel // their requests, by the number in their CallID
	calls     uint32             // the latest of those numbers
	sent      map[uint32]uint32  // those numbers, by the one under which each request was last sent
	last      uint32             // the latest under which any was
	cancelled bool               // a Cancel has been sent, and may have been lost
	queryAt   time.Duration
}

func newCaller(e *endpoint, ls *lanes) caller {
	return caller{endpoint: e, lanes: ls, servers: make([]callsTo, e.Ranks), lastQueried: int(e.Self.Rank)}
}

func (c *caller) call(to wire.Rank, request []byte, sum uint64) CallID {
	s := &c.servers[to]
	if s.open == nil {
		s.open, s.sent, s.queryAt = map[uint32]*parcel{}, map[uint32]uint32{}, c.now+c.queryGap()
		c.awaited++
	}
	s.calls++
	id, p := CallID{to, s.calls}, &parcel{CallFrame: wire.CallFrame{Kind: wire.Request, Sum: c.callSum(sum), Payload: request}, to: to}
	p.onSend = func() {
		delete(s.sent, p.Call)
		s.last++
		p.Call, s.sent[s.last] = s.last, id.Number
	}
	s.open[id.Number] = p
	c.lanes.add(p)
	return id
}

// end forgets a call, and returns its request, or nil if it had ended before.
func (c *caller) end(id CallID) *parcel {
	s := &c.servers[id.To]
	request := s.open[id.Number]
	if request == nil {
		return nil
	}
	c.lanes.withdraw(request)
	delete(s.sent, request.Call)
	if delete(s.open, id.Number); len(s.open) == 0 {
		s.open, s.sent = nil, nil
		c.awaited--
	}
	return request
}

func (c *caller) cancel(id CallID) {
	if request := c.end(id); request != nil && request.Call != 0 {
		c.servers[id.To].cancelled = true
		c.emitCall(id.To, wire.CallFrame{Kind: wire.Cancel, Flags: wire.Merge, Call: request.Call})
	}
}

func (c *caller) onReply(f *wire.Frame, sum uint64) {
	reply := f.Call()
	switch id := (CallID{f.From.Rank, c.servers[f.From.Rank].sent[reply.Call]}); {
	case f.Attempt != c.here.attempt || c.end(id) == nil:
	case reply.Sum != c.callSum(sum):
		c.fail(&Failure{Diverged: true, Reason: fmt.Sprintf("%v changed a reply to rank %d after its handler had returned it", f.From, c.Self.Rank)})
	default:
		c.Replies = append(c.Replies, Reply{id, reply.Payload, reply.Flags.Has(wire.Stateful)})
		c.recordOnce(event.Used, f, "")
	}
}

// query tells a rank which calls are still wanted, and so asks which of them it lacks.
func (c *caller) query(to wire.Rank) {
	s := &c.servers[to]
	if s.open == nil && !s.cancelled {
		return
	}
	q := wire.CallFrame{Kind: wire.Query, Flags: wire.Merge, Call: s.last}
	for _, number := range slices.Sorted(maps.Keys(s.sent)) {
		q.Payload = wire.AppendCall(q.Payload, number)
	}
	s.queryAt = c.now + c.queryGap()
	c.emitCall(to, q)
}

func (c *caller) onUnknown(f *wire.Frame) {
	unknown := f.Call()
	if f.Attempt != c.here.attempt {
		return
	}
	if unknown.Flags.Has(wire.Retransmit) {
		c.query(f.From.Rank)
	}
	for _, number := range unknown.Listed() {
		if s := &c.servers[f.From.Rank]; s.sent[number] != 0 {
			c.lanes.add(s.open[s.sent[number]])
		}
	}
}

// restart queues every open call's request for a rank's new holder.
func (c *caller) restart(to wire.Rank) {
	s := &c.servers[to]
	s.last = 0
	clear(s.sent)
	for _, number := range slices.Sorted(maps.Keys(s.open)) {
		s.open[number].Call = 0
		c.lanes.queue(s.open[number])
	}
}

// tick queries one of the ranks that have been awaited for long, to find a loss that no link has reported. Such
// a loss is rare, whereas a handler may rightly block for long, so more would only add load.
func (c *caller) tick() {
	for tried := 0; c.awaited > 0 && c.now >= c.quietUntil && tried < c.Ranks; tried++ {
		c.lastQueried = (c.lastQueried + 1) % c.Ranks
		if s := &c.servers[c.lastQueried]; s.open != nil && c.now >= s.queryAt+c.patience(wire.Rank(c.lastQueried)) {
			c.query(wire.Rank(c.lastQueried))
			c.quietUntil = c.now + c.queryGap()/queriesPerGap
			return
		}
	}
}
