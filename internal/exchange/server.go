package exchange

import (
	"cmp"
	"maps"
	"slices"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// Request is a call at its server, from when it comes until its reply is sent or no longer wanted.
type Request struct {
	From wire.Rank
	// Data is the driver's to take, once the request is in Effects.Requests.
	Data []byte

	key callKey
	// waiting is its frame, until it is given to the driver.
	waiting *wire.Frame
	sum     uint64  // of its payload
	reply   *parcel // nil until it is answered
}

// callKey tells one caller's calls apart. The caller may be an attempt ahead of the server.
type callKey struct {
	attempt wire.Attempt
	number  uint32
}

// server is the answering half of a Machine's calls. It outlives attempts, since requests may come before theirs begins.
type server struct {
	*endpoint
	lanes   *lanes
	serving bool
	// replyFlags are on all replies of the attempt.
	replyFlags wire.Flags
	callers    []callsFrom // by rank
	// waiting is the cost of the requests that wait for serving. Invariant: waiting <= ReceiveBuffer.
	waiting int64
}

// callsFrom is the calls of one rank's holder.
type callsFrom struct {
	known map[callKey]*Request
	spent spentNumbers
	// missed is the latest attempt in which the server has lacked a request before it was serving.
	missed wire.Attempt
}

// inOrder returns the known calls by number, so that the machine's effects do not depend on a map's order.
func (c *callsFrom) inOrder() []*Request {
	if len(c.known) == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Values(c.known), func(a, b *Request) int { return cmp.Compare(a.key.number, b.key.number) })
}

func (s *server) serves(attempt wire.Attempt) bool { return s.serving && attempt == s.here.attempt }

// begin forgets the calls of the attempts before the open one.
func (s *server) begin() {
	s.serving, s.replyFlags = false, 0
	for from := range s.callers {
		s.cancelIf(wire.Rank(from), func(k callKey) bool { return k.attempt.Before(s.here.attempt) })
	}
}

// serve starts on the requests that have waited, and asks for those that it lacks. Each
// rank begins with the caller after itself, so that the first replies do not all go to rank 0.
func (s *server) serve() {
	s.serving = true
	for i := range s.Ranks {
		from := (int(s.Self.Rank) + i) % s.Ranks
		for _, r := range s.callers[from].inOrder() {
			if s.serves(r.key.attempt) && r.waiting != nil {
				s.start(r)
			}
		}
		if !s.callers[from].missed.Before(s.here.attempt) {
			s.emitCall(wire.Rank(from), wire.CallFrame{Kind: wire.Unknown, Flags: wire.Retransmit})
		}
	}
}

func (s *server) miss(f *wire.Frame) {
	if c := &s.callers[f.From.Rank]; c.missed.Before(f.Attempt) {
		c.missed = f.Attempt
	}
}

func (s *server) onRequest(f *wire.Frame, sum uint64) {
	c, key := &s.callers[f.From.Rank], callKey{f.Attempt, f.Call().Call}
	switch {
	case c.spent.has(key):
	case !s.serves(f.Attempt) && s.waiting+cost(len(f.Payload)) > s.ReceiveBuffer:
		s.miss(f)
	default:
		if c.known == nil {
			c.known = map[callKey]*Request{}
		}
		c.spent.add(key)
		c.known[key] = &Request{From: f.From.Rank, key: key, waiting: new(*f), sum: sum}
		s.waiting += cost(len(f.Payload))
		if s.serves(f.Attempt) {
			s.start(c.known[key])
		}
	}
}

// start checks a request only now, since one that came before its attempt had no opener to go by.
func (s *server) start(r *Request) {
	if r.waiting.Call().Sum != s.callSum(r.sum) {
		s.drop(r.waiting, "changed after it was sent")
		s.cancel(r)
		return
	}
	s.recordOnce(event.Used, r.waiting, "")
	r.Data = r.waiting.Payload
	s.endWait(r)
	s.Requests = append(s.Requests, r)
}

func (s *server) endWait(r *Request) {
	s.waiting -= cost(len(r.waiting.Payload))
	r.waiting = nil
}

// answer queues a reply, unless it is no longer wanted.
func (s *server) answer(r *Request, reply []byte, sum uint64) {
	if s.callers[r.From].known[r.key] == r {
		frame := wire.CallFrame{Kind: wire.Reply, Flags: s.replyFlags, Call: r.key.number, Sum: s.callSum(sum), Payload: reply}
		r.reply = &parcel{CallFrame: frame, to: r.From, onSend: func() { s.forget(r) }}
		s.lanes.add(r.reply)
	}
}

func (s *server) forget(r *Request) {
	c := &s.callers[r.From]
	if delete(c.known, r.key); len(c.known) == 0 {
		c.known = nil
	}
}

func (s *server) cancel(r *Request) {
	s.forget(r)
	switch {
	case r.waiting != nil:
		s.endWait(r)
	case r.reply != nil:
		s.lanes.withdraw(r.reply)
	default:
		s.Cancelled = append(s.Cancelled, r)
	}
}

func (s *server) cancelIf(from wire.Rank, unwanted func(callKey) bool) {
	for _, r := range s.callers[from].inOrder() {
		if unwanted(r.key) {
			s.cancel(r)
		}
	}
}

func (s *server) onCancel(f *wire.Frame) {
	c, key := &s.callers[f.From.Rank], callKey{f.Attempt, f.Call().Call}
	c.spent.add(key)
	if r := c.known[key]; r != nil {
		s.cancel(r)
	}
}

// onQuery makes up for lost Cancels, and answers only if a call is unknown.
func (s *server) onQuery(f *wire.Frame) {
	from, query := f.From.Rank, f.Call()
	wanted := query.Listed()
	spent, closes := &s.callers[from].spent, query.Flags&wire.Fin
	spent.addAllBut(callKey{f.Attempt, query.Call}, wanted)
	s.cancelIf(from, func(k callKey) bool {
		_, listed := slices.BinarySearch(wanted, k.number)
		return k.attempt == f.Attempt && k.number <= query.Call && !listed
	})
	var unknown []byte
	for _, number := range wanted {
		if closes != 0 {
			spent.add(callKey{f.Attempt, number})
		}
		if s.callers[from].known[callKey{f.Attempt, number}] == nil {
			unknown = wire.AppendCall(unknown, number)
		}
	}
	switch {
	case unknown == nil:
	case s.serves(f.Attempt):
		s.emitCall(from, wire.CallFrame{Kind: wire.Unknown, Flags: closes, Payload: unknown})
	default:
		s.miss(f) // There may still be no room for them.
	}
}

// restart forgets the calls of a rank's last holder.
func (s *server) restart(from wire.Rank) {
	s.cancelIf(from, func(callKey) bool { return true })
	s.callers[from].spent = spentNumbers{}
}
