package table

import (
	"context"
	"slices"
	"sync/atomic"

	"lockstep/internal/data/columnar/huge"
	"lockstep/internal/data/listing"
	"lockstep/store"
)

// Held is a range of a text file in memory. It stands before the store, and can be read while it arrives.
type Held struct {
	store.Store
	from int64
	data []byte
	// arrived has a channel for each heldPart of data, which is closed once that is in or there is a failure.
	arrived []chan struct{}
	failure atomic.Pointer[error]
}

const heldPart = 512 << 10

// HoldText fetches the ranges between some edges of a text file in one request. It gives each range to begun at once, and calls ended when its bytes are in.
func (o *Opener) HoldText(ctx context.Context, f listing.File, edges []int64, begun func(*Held), ended func()) error {
	holder, object, err := o.stores.Object(ctx, f)
	if err != nil {
		return err
	}
	var parts [][]byte
	var all []*Held
	for i, from := range edges[:len(edges)-1] {
		size := int(edges[i+1] - from)
		h := &Held{Store: holder, from: from, data: huge.Make[byte](size, size)}
		for part := range slices.Chunk(h.data, heldPart) {
			parts, h.arrived = append(parts, part), append(h.arrived, make(chan struct{}))
		}
		all = append(all, h)
		begun(h)
	}
	next := 0
	arrive := func([]byte) {
		close(all[0].arrived[next])
		if next++; next == len(all[0].arrived) {
			all, next = all[1:], 0
			ended()
		}
	}
	err = store.ReadParts(ctx, holder, object, parts, edges[0], arrive)
	for len(all) > 0 {
		all[0].failure.Store(&err)
		arrive(nil)
	}
	return nil
}

func (h *Held) orNil() store.Store {
	if h == nil {
		return nil
	}
	return h
}

// ReadAt takes from the store only what lies beyond the range.
func (h *Held) ReadAt(ctx context.Context, o store.Object, p []byte, offset int64) error {
	from, to := int(offset-h.from), min(int(offset-h.from)+len(p), len(h.data))
	if from < 0 || from >= to {
		return h.Store.ReadAt(ctx, o, p, offset)
	}
	select {
	case <-h.arrived[(to-1)/heldPart]:
	case <-ctx.Done():
		return ctx.Err()
	}
	if err := h.failure.Load(); err != nil {
		return *err
	}
	if n := copy(p, h.data[from:to]); n < len(p) {
		return h.Store.ReadAt(ctx, o, p[n:], offset+int64(n))
	}
	return nil
}
