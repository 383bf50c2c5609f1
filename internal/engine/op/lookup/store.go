package lookup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"lockstep"
	"lockstep/internal/engine/bucket"
)

// An exchange is one wave of all ranks, through the store: requests in one all-to-all, and replies in another.
// What a rank sends depends only on the plan, also if it has given up its rows, so that a replacement sends the same.
type exchange struct {
	*Lookup
	streams []*stream
	// open has, by server, the rank's questions that are not yet answered in full.
	open [][]pending
	// failures has, by server, why it has not answered. noRoom is the rank's own reason to give up.
	failures []error
	noRoom   error
	// requests has, by asker, what the rank is asked.
	requests [][][]byte
	swamps   bool
}

type pending struct {
	*stream
	numbers []int32
}

// exchange takes part in the next wave's all-to-alls. They go on if ctx ends, since others wait for them.
func (l *Lookup) exchange(ctx context.Context, streams []*stream) error {
	r, ranks := l.Buckets.Round, l.Asker.Ranks()
	x := &exchange{Lookup: l, streams: streams, open: make([][]pending, ranks), failures: make([]error, ranks), requests: make([][][]byte, ranks)}
	askers := []lockstep.Rank{}
	for asker := range l.Work.Makers[l.waves].All {
		askers = append(askers, lockstep.Rank(asker))
	}
	l.waves++
	if err := l.Filled(l.ctx); err != nil {
		return err
	}
	// No server answers before it has everybody's requests, so a replacement sends its own first, and loads its buckets meanwhile.
	if err := r.ManyToMany(l.ctx, askers, nil, x.request, x.receive); err != nil {
		return err
	}
	if err := r.ManyToMany(l.ctx, nil, askers, x.reply, lockstep.EachBatch(func(from lockstep.Rank, data []byte) error { return x.collect(ctx, int(from), data) })); err != nil {
		return err
	}
	if err := cmp.Or(cmp.Or(x.failures...), x.noRoom); err != nil {
		return err
	}
	for server, open := range x.open {
		if len(open) > 0 {
			return lockstep.Fatal(fmt.Errorf("rank %d has not answered all keys that it was asked for", server))
		}
	}
	l.exchanged.Store(l.waves >= len(l.Morsels))
	return nil
}

func (x *exchange) request(ctx context.Context, out *lockstep.Sender) error {
	for _, s := range x.streams {
		for first := true; first || s.sent < len(s.numbers); first = false {
			q, err := s.next(len(s.numbers), s.page, true)
			if err != nil {
				return err
			}
			s.sent, x.open[s.Owner] = s.sent+q.fresh, append(x.open[s.Owner], pending{s, q.numbers})
			if err := out.Send(ctx, lockstep.Rank(s.Owner), q.data[1:]); err != nil {
				return err
			}
		}
	}
	return nil
}

// receive takes a wave's requests. A server is asked for as many keys as a rank has, unless a key
// of megabytes is in the shares of many ranks. If they do not fit, it answers none.
func (x *exchange) receive(ctx context.Context, in *lockstep.Receiver) error {
	var held int64
	return lockstep.EachBatch(func(from lockstep.Rank, data []byte) error {
		if held += int64(len(data)); held > lockstep.ProgramMemory(x.Buckets.Round.Memory())/2 {
			x.swamps, x.swamped, data = true, true, nil
		}
		x.requests[from] = append(x.requests[from], bytes.Clone(data))
		return nil
	})(ctx, in)
}

func (x *exchange) reply(ctx context.Context, out *lockstep.Sender) error {
	refusal := answered
	switch err := x.Held(ctx); {
	case errors.Is(err, bucket.ErrOverflow):
		refusal = overflowed
	case err != nil:
		return err
	case x.swamps:
		refusal = swamped
	}
	for i := range x.requests {
		asker := (x.Asker.Rank() + 1 + i) % len(x.requests)
		for _, data := range x.requests[asker] {
			if err := x.replyTo(ctx, out, asker, data, refusal); err != nil {
				return err
			}
		}
		x.requests[asker] = nil
	}
	return nil
}

func (x *exchange) replyTo(ctx context.Context, out *lockstep.Sender, asker int, data []byte, refusal status) (failed error) {
	send := func(page reply) bool {
		var batch []byte
		if batch, failed = page.marshal(); failed == nil {
			failed = out.Send(ctx, lockstep.Rank(asker), batch)
		}
		return failed == nil
	}
	if refusal != answered {
		send(reply{trailer: trailer{Status: refusal}})
		return failed
	}
	var q request
	err := q.unmarshal(data)
	if err == nil {
		err = x.answer(ctx, asker, &q, send)
	}
	return cmp.Or(err, failed)
}

// collect takes a server's next page. It fails nothing, since all pages must be read whatever becomes of the rank's rows.
func (x *exchange) collect(ctx context.Context, server int, data []byte) error {
	if x.failures[server] != nil {
		return nil
	}
	if len(x.open[server]) == 0 {
		return lockstep.Fatal(fmt.Errorf("rank %d has answered more than it was asked", server))
	}
	p := x.open[server][0]
	r, err := check(data, server)
	if x.failures[server] = err; err == nil && x.noRoom == nil {
		x.noRoom = p.collect(ctx, p.numbers, r)
	}
	if int(r.Done) == len(p.numbers) {
		x.open[server] = x.open[server][1:]
	}
	return nil
}
