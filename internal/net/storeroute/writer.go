package storeroute

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

const (
	// uploads at once keep a link full while each waits for its answer. More would only make each take longer.
	uploads = 4
	// An object has what the link carries in objectTime, since nobody can read any of it until all is written.
	objectTime = 100 * time.Millisecond
	// unknownRate stands in for a link whose rate is not known.
	unknownRate = 80e6
	// leastPause gathers the frames of one burst, even in a job so small that requests are no limit.
	leastPause = 2 * time.Millisecond
	// mostInline bytes of frames travel in a pointer.
	mostInline = 16 * wire.EnvelopeSize
)

// writer makes objects of the lanes' frames, at the pace that a prefix's limits allow. The longer it pauses,
// the more frames share a request, so the pace costs time but hardly any throughput.
type writer struct {
	*Route
	woken      chan struct{}
	objectSize int64
	made       int64
	// unserved counts the lanes that still wait for their turn in this sweep over all of them, which may take several objects.
	unserved int
}

// object is some lanes' frames. If they all travel in their pointers, it has no data.
type object struct {
	data     []byte
	pointers []route.Pointer
	reads    int
	written  chan struct{}
}

// part is the frames that one lane has in an object.
type part struct {
	lane    *lane
	pointer route.Pointer
	frames  []queued
	size    int64
}

func (p *part) fitsInPointer() bool {
	return p.size <= mostInline && !slices.ContainsFunc(p.frames, func(q queued) bool { return q.Kind.HasData() && len(q.Payload) > 0 })
}

// stored returns the bytes of the parts that go in the object.
func stored(parts []part) (size int64) {
	for i := range parts {
		if !parts[i].fitsInPointer() {
			size += parts[i].size
		}
	}
	return size
}

func newWriter(r *Route) *writer {
	size := cmp.Or(float64(r.config.LinkRate), unknownRate) * max(objectTime, r.graph.pause(1, 0, 0)).Seconds()
	return &writer{Route: r, woken: make(chan struct{}, 1), objectSize: max(min(int64(size), r.config.Memory/uploads), 1)}
}

func (w *writer) run(ctx context.Context, g *errgroup.Group, s store.Store) error {
	places, inOrder := make(chan struct{}, uploads), make(chan *object, uploads)
	memory := semaphore.NewWeighted(w.config.Memory)
	g.Go(func() error { return w.announce(ctx, inOrder, places) })
	for last := (*object)(nil); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-w.woken:
		}
		time.Sleep(leastPause)
		if !w.awaitFullOrIdle(ctx, last) {
			return context.Cause(ctx)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case places <- struct{}{}:
		}
		parts := w.cut()
		room := min(stored(parts), w.config.Memory/2) // Two frames always fit, however large.
		if memory.Acquire(ctx, room) != nil {
			return context.Cause(ctx)
		}
		o := w.pack(parts)
		last = o
		inOrder <- o
		g.Go(func() error {
			defer memory.Release(room)
			return w.upload(ctx, s, o)
		})
		select {
		case <-ctx.Done():
		case <-time.After(w.graph.pause(min(o.reads, 1), o.reads, len(o.pointers))):
		}
	}
}

// awaitFullOrIdle is Nagle's rule: a sweep that would not fill an object waits until the last has been written. So a slow store gets fewer requests.
func (w *writer) awaitFullOrIdle(ctx context.Context, last *object) bool {
	for last != nil && w.unserved == 0 && !w.isFull() {
		select {
		case <-ctx.Done():
			return false
		case <-last.written:
			return true
		case <-w.woken:
		}
	}
	return true
}

func (w *writer) isFull() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.waiting >= w.objectSize
}

// cut takes the next object's frames out of the lanes, a lane at a time, since each that it touches costs a read.
func (w *writer) cut() (parts []part) {
	attempt := w.config.Attempt()
	w.do(func() {
		w.unserved = cmp.Or(w.unserved, len(w.turns))
		for size, reads := int64(0), 0; size < w.objectSize && reads < w.graph.readsPerObject() && len(w.turns) > 0; {
			l := w.turns[0]
			w.turns, w.unserved = w.turns[1:], max(w.unserved-1, 0)
			if p := w.take(l, attempt); len(p.frames) > 0 {
				if parts, size = append(parts, p), size+p.size; !p.fitsInPointer() {
					reads++
				}
			}
			if len(l.queue) > 0 {
				w.turns = append(w.turns, l)
			}
		}
		if len(w.turns) > 0 {
			wake(w.woken)
		}
	})
	return parts
}

// take returns a lane's next frames, and drops those whose receiver has been replaced or whose attempt is over.
func (w *writer) take(l *lane, attempt wire.Attempt) (p part) {
	n := 0
	for ; n < len(l.queue) && p.size < w.objectSize; n++ {
		q := l.queue[n]
		switch w.waiting -= q.size(); {
		case q.To.Incarnation >= w.holders[q.To.Rank] && (q.Kind == wire.Loss || !q.Attempt.Before(attempt)):
			p.frames, p.size = append(p.frames, q), p.size+q.size()
			f := flow{q.From.Rank, q.To.Rank}
			l.carried[f] = l.carried[f] || q.Kind == wire.Offer || q.Kind == wire.Grant || q.Kind == wire.Data
		case q.left != nil:
			w.left = append(w.left, q.left)
		}
	}
	clear(l.queue[:n])
	if l.queue = l.queue[n:]; len(p.frames) > 0 {
		l.pointers++
		p.lane, p.pointer = l, route.Pointer{Peer: l.to, Number: l.pointers}
	}
	return p
}

// pack copies the frames, so that the hashes are of what is written whatever a program does to its buffers.
func (w *writer) pack(parts []part) *object {
	o, key := &object{data: make([]byte, 0, stored(parts)), written: make(chan struct{})}, ""
	for _, p := range parts {
		if p.fitsInPointer() {
			p.pointer.Frames = appendFrames(nil, p.frames)
		} else {
			if o.reads++; key == "" {
				w.made++
				key = w.config.Key(w.made)
			}
			offset := len(o.data)
			o.data = appendFrames(o.data, p.frames)
			p.pointer.Key, p.pointer.Offset, p.pointer.Size, p.pointer.Sum = key, int64(offset), p.size, xxh3.Hash(o.data[offset:])
			w.noteDeposit(&p, o.written)
		}
		o.pointers = append(o.pointers, p.pointer)
	}
	return o
}

func appendFrames(b []byte, frames []queued) []byte {
	for _, q := range frames {
		b = append(q.AppendEnvelope(b, 0), q.Payload...)
		if q.left != nil {
			q.left()
		}
	}
	return b
}

func (w *writer) upload(ctx context.Context, s store.Store, o *object) error {
	if i := slices.IndexFunc(o.pointers, func(p route.Pointer) bool { return p.Key != "" }); i >= 0 {
		if err := s.Put(ctx, o.pointers[i].Key, o.data); err != nil {
			return fmt.Errorf("exchanging through the store: %w", err)
		}
	}
	o.data = nil
	close(o.written)
	return nil
}

// announce sends each object's pointers once it is written, in order.
func (w *writer) announce(ctx context.Context, inOrder <-chan *object, places <-chan struct{}) error {
	for {
		var o *object
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case o = <-inOrder:
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-o.written:
		}
		if <-places; len(o.pointers) > 0 {
			w.config.Tell(o.pointers)
		}
	}
}
