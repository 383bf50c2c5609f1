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
// Or one of them is only late, after a change of route. So each sending of a request has its own number, which the server takes
// only once. Any sending may bring the reply, but the call ends only once the server is through with all of them: it has answered
// each, or said that it will never take it. So no request is handled after its call has returned a reply.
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
	open      map[uint32]*openCall // by the number in their CallID
	calls     uint32               // the latest of those numbers
	sent      map[uint32]uint32    // those numbers, by those of their sendings
	last      uint32               // the latest under which any was
	cancelled bool                 // a Cancel has been sent, and may have been lost
	queryAt   time.Duration
}

// An openCall has its request, whose Call is the number of the last sending.
type openCall struct {
	parcel
	// sendings has the numbers of those that the server may not be through with.
	sendings []uint32
	reply    *Reply // nil until one has come
}

func newCaller(e *endpoint, ls *lanes) caller {
	return caller{endpoint: e, lanes: ls, servers: make([]callsTo, e.Ranks), lastQueried: int(e.Self.Rank)}
}

func (c *caller) call(to wire.Rank, request []byte, sum uint64) CallID {
	s := &c.servers[to]
	if s.open == nil {
		s.open, s.sent, s.queryAt = map[uint32]*openCall{}, map[uint32]uint32{}, c.now+c.queryGap()
		c.awaited++
	}
	s.calls++
	id, p := CallID{to, s.calls}, &openCall{parcel: parcel{CallFrame: wire.CallFrame{Kind: wire.Request, Sum: c.callSum(sum), Payload: request}, to: to}}
	p.onSend = func() {
		s.last++
		p.Call, p.sendings, s.sent[s.last] = s.last, append(p.sendings, s.last), id.Number
	}
	s.open[id.Number] = p
	c.lanes.add(&p.parcel)
	return id
}

// end forgets a call, and returns its request, or nil if it had ended before.
func (c *caller) end(id CallID) *openCall {
	s := &c.servers[id.To]
	request := s.open[id.Number]
	if request == nil {
		return nil
	}
	c.lanes.withdraw(&request.parcel)
	for _, number := range request.sendings {
		delete(s.sent, number)
	}
	if delete(s.open, id.Number); len(s.open) == 0 {
		s.open, s.sent = nil, nil
		c.awaited--
	}
	return request
}

func (c *caller) cancel(id CallID) {
	if request := c.end(id); request != nil {
		for _, number := range request.sendings {
			c.servers[id.To].cancelled = true
			c.emitCall(id.To, wire.CallFrame{Kind: wire.Cancel, Flags: wire.Merge, Call: number})
		}
	}
}

func (c *caller) onReply(f *wire.Frame, sum uint64) {
	s, frame := &c.servers[f.From.Rank], f.Call()
	id := CallID{f.From.Rank, s.sent[frame.Call]}
	call := s.open[id.Number]
	switch {
	case f.Attempt != c.here.attempt || call == nil:
	case frame.Sum != c.callSum(sum):
		c.end(id)
		c.fail(&Failure{Diverged: true, Reason: fmt.Sprintf("%v changed a reply to rank %d after its handler had returned it", f.From, c.Self.Rank)})
	case call.reply != nil:
		c.settle(call, frame.Call)
	default:
		c.recordOnce(event.Used, f, "")
		c.lanes.withdraw(&call.parcel)
		call.reply = &Reply{id, frame.Payload, frame.Flags.Has(wire.Stateful)}
		c.settle(call, frame.Call)
		c.askToClose(id.To, call.sendings)
	}
}

// settle notes that the server is through with a sending of a call that has its reply, and ends the call if that was the last.
func (c *caller) settle(call *openCall, number uint32) {
	delete(c.servers[call.to].sent, number)
	if call.sendings = slices.DeleteFunc(call.sendings, func(n uint32) bool { return n == number }); len(call.sendings) == 0 {
		c.end(call.reply.CallID)
		c.Replies = append(c.Replies, *call.reply)
	}
}

// query tells a rank which calls are still wanted, and so asks which of them it lacks.
func (c *caller) query(to wire.Rank) {
	s := &c.servers[to]
	if s.open == nil && !s.cancelled {
		return
	}
	q := wire.CallFrame{Kind: wire.Query, Flags: wire.Merge, Call: s.last}
	var answered []uint32
	for _, number := range slices.Sorted(maps.Keys(s.sent)) {
		q.Payload = wire.AppendCall(q.Payload, number)
		if s.open[s.sent[number]].reply != nil {
			answered = append(answered, number)
		}
	}
	s.queryAt = c.now + c.queryGap()
	c.emitCall(to, q)
	c.askToClose(to, answered)
}

// askToClose tells a rank not to begin some sendings, whose calls have their replies.
func (c *caller) askToClose(to wire.Rank, sendings []uint32) {
	q := wire.CallFrame{Kind: wire.Query, Flags: wire.Merge | wire.Fin}
	for _, number := range sendings {
		q.Payload = wire.AppendCall(q.Payload, number)
	}
	if q.Payload != nil {
		c.emitCall(to, q)
	}
}

func (c *caller) onUnknown(f *wire.Frame) {
	s, unknown := &c.servers[f.From.Rank], f.Call()
	if f.Attempt != c.here.attempt {
		return
	}
	if unknown.Flags.Has(wire.Retransmit) {
		c.query(f.From.Rank)
	}
	listed := unknown.Listed()
	mayBeHeld := func(number uint32) bool {
		_, isListed := slices.BinarySearch(listed, number)
		return !isListed
	}
	for _, number := range listed {
		switch call := s.open[s.sent[number]]; {
		case call == nil:
		case call.reply != nil && unknown.Flags.Has(wire.Fin):
			c.settle(call, number)
		// The answer says nothing of a sending that left after the Query. One that the server has needs no other.
		case call.reply == nil && call.Call == number && !slices.ContainsFunc(call.sendings, mayBeHeld):
			c.lanes.add(&call.parcel)
		}
	}
}

// restart queues every open call's request for a rank's new holder.
func (c *caller) restart(to wire.Rank) {
	s := &c.servers[to]
	s.last = 0
	clear(s.sent)
	for _, number := range slices.Sorted(maps.Keys(s.open)) {
		call := s.open[number]
		call.sendings, call.reply = nil, nil
		c.lanes.queue(&call.parcel)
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
