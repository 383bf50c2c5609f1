package ask

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"lockstep"
)

// A corner gathers the bundles of one topic into a batch, which leaves as soon as its whole row has come. Askers may be seconds apart, so
// it also leaves after gatherWait. While an earlier batch is unanswered, the servers are busy or not ready, and it waits up to busyWait.
const gatherWait, busyWait = 100 * time.Millisecond, 2 * time.Second

// corner is a rank's part in other ranks' merged requests.
type corner struct {
	mu     sync.Mutex
	topics map[Topic]*topic
}

type topic struct {
	came      int    // bundles
	gathering *batch // or nil
	underWay  int    // batches that have left, and that most of their servers have yet to answer
}

type batch struct {
	*topic
	visits  []*visit
	full    chan struct{} // closed when the whole row has come
	waiting int           // visits
	end     func()        // returns once its goroutine has
}

// A visit is a bundle at its corner.
type visit struct {
	asker    int
	parcels  []Parcel // each has its request, and then its reply
	lacking  int
	answered chan struct{}
}

// serveBundle is the Handler for toCorner.
func (a *Asker) serveBundle(ctx context.Context, from int, data []byte) ([]byte, error) {
	const headSize = 9
	requests, err := parseParcels(data[min(headSize, len(data)):])
	if err != nil || len(requests) == 0 {
		return nil, errMalformed
	}
	v := &visit{asker: from, parcels: requests, lacking: len(requests), answered: make(chan struct{})}
	b := a.join(ctx, Topic{data[0], binary.LittleEndian.Uint64(data[1:])}, v)
	defer a.leave(b, v)
	select {
	case <-v.answered:
		return appendParcels(nil, v.parcels), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// join adds a bundle to its topic's next batch.
func (a *Asker) join(ctx context.Context, about Topic, v *visit) *batch {
	c := &a.corner
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.topics[about] == nil {
		c.topics[about] = &topic{}
	}
	t := c.topics[about]
	b := t.gathering
	if b == nil {
		var running sync.WaitGroup
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		b = &batch{topic: t, full: make(chan struct{}), end: func() { cancel(); running.Wait() }}
		running.Go(func() { a.pass(ctx, t, a.gather(ctx, b)) })
	}
	t.gathering, b.visits, b.waiting = b, append(b.visits, v), b.waiting+1
	if t.came++; t.came == min(a.Columns, a.Ranks()-a.Rank()/a.Columns*a.Columns) {
		close(b.full)
	}
	return b
}

// leave follows join. The asker may have been replaced, so its requests go no further. The last to leave ends the batch.
func (a *Asker) leave(b *batch, v *visit) {
	a.corner.mu.Lock()
	b.waiting--
	last := b.waiting == 0
	if b.visits = slices.DeleteFunc(b.visits, func(other *visit) bool { return other == v }); last && b.gathering == b {
		b.gathering = nil
	}
	if a.corner.mu.Unlock(); last {
		b.end()
	}
}

// gather returns a batch's bundles when it should leave.
func (a *Asker) gather(ctx context.Context, b *batch) (visits []*visit) {
	for waited, leaves := gatherWait, false; !leaves; waited += gatherWait {
		select {
		case <-ctx.Done():
			return nil
		case <-b.full:
			waited = busyWait
		case <-time.After(gatherWait):
		}
		a.corner.mu.Lock()
		if leaves = b.underWay == 0 || waited >= busyWait; leaves && b.gathering == b {
			visits, b.visits, b.gathering = b.visits, nil, nil
			b.underWay++
		}
		a.corner.mu.Unlock()
	}
	return visits
}

// pass makes one call for each server of some bundles, and divides the replies among them.
// It gives up on a server well before their askers would on this rank.
func (a *Asker) pass(ctx context.Context, t *topic, visits []*visit) {
	type slot struct {
		*visit
		reply *Parcel
	}
	var calls []*bundle
	var slots []slot
	byServer := map[int]*bundle{}
	for _, v := range visits {
		for i := range v.parcels {
			p := &v.parcels[i]
			if byServer[p.Rank] == nil {
				byServer[p.Rank] = &bundle{to: p.Rank}
				calls = append(calls, byServer[p.Rank])
			}
			byServer[p.Rank].add(len(slots), Parcel{v.asker, p.Data, p.author})
			slots, p.Data = append(slots, slot{v, p}), nil
		}
	}
	mostAnswered, lacking := sync.OnceFunc(func() {
		a.corner.mu.Lock()
		defer a.corner.mu.Unlock()
		t.underWay--
	}), most(len(slots))
	defer mostAnswered()
	_ = a.callAll(ctx, []byte{fromCorner}, calls, 2, func(place int, reply Parcel, _ time.Duration) error { // It fails only when nobody waits.
		s := slots[place]
		if s.reply.Data, s.reply.author, s.lacking = reply.Data, reply.author, s.lacking-1; s.lacking == 0 {
			close(s.answered)
		}
		if lacking--; lacking == 0 {
			mostAnswered()
		}
		return nil
	})
}

// serveBatch is the Handler for fromCorner.
func (a *Asker) serveBatch(ctx context.Context, _ int, data []byte) ([]byte, error) {
	parcels, err := parseParcels(data)
	for i, author := 0, a.incarnation(); i < len(parcels) && err == nil; i++ {
		p := &parcels[i]
		if *p = (Parcel{p.Rank, a.current(*p), author}); p.Data == nil {
			continue
		}
		if p.Data, err = a.Serve(ctx, lockstep.Rank(p.Rank), p.Data); len(p.Data) > 2*LargestMerged {
			p.Data = nil
		}
	}
	return appendParcels(nil, parcels), err
}
