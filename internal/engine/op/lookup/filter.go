package lookup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/bucket"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/split"
)

// If few rows are expected to match, a rank first gets a Bloom filter of the set's keys from their owners. A row that
// this rules out is treated like one without a key: it is neither numbered nor asked for, and it has no flag to set.
// See journal/absent-keys.md.

// fetchFilter gets the filter, if the plan wants one and the rank has none yet.
func (l *Lookup) fetchFilter(ctx context.Context) error {
	if l.FilterBlocks == 0 || l.filter != nil {
		return nil
	}
	ranges := l.Buckets.Layout.Ranges
	filter, siblings := make(index.Filter, l.FilterBlocks*len(l.rangeOf)), l.siblings("filters", len(ranges))
	running, ctx := errgroup.WithContext(ctx)
	for _, r := range ranges {
		running.Go(func() error {
			return l.fetchPart(ctx, siblings, r, filter[int(r.From)*l.FilterBlocks:int(r.To)*l.FilterBlocks])
		})
	}
	if err := running.Wait(); err != nil {
		return err
	}
	for class := range l.Buckets.Set.Routes.Heavy { // Their rows are not in their own buckets.
		filter[index.BlockOf(uint64(class)<<32, len(filter)):][:1].Open()
	}
	l.filter = filter
	return nil
}

// fetchPart fills the blocks of one range. No second server is asked: if the owner is late, all of its keys pass.
func (l *Lookup) fetchPart(ctx context.Context, siblings *ask.Group, r bucket.Range, part index.Filter) error {
	data, err := (&request{header: header{Link: uint16(l.link), From: uint32(r.From), To: uint32(r.To), ForFilter: true}}).marshal()
	if err != nil {
		return err
	}
	fromOwner := func(ctx context.Context) (reply, error) {
		data, err := l.Asker.Call(ctx, r.Owner, data)
		if err != nil {
			return reply{}, err
		}
		return check(data, r.Owner)
	}
	without := func(context.Context) (reply, error) { return reply{}, nil }
	got, err := ask.First(ctx, siblings, slices.Values([]ask.Try[reply]{{Rank: r.Owner, Do: fromOwner}, {Rank: ask.Several, Do: without}}))
	switch {
	case err != nil:
	case got.frame == nil:
		part.Open()
	case len(got.frame) != len(mem.Bytes(part)):
		err = fmt.Errorf("reading rank %d's filter: %w", r.Owner, errMalformed)
	default:
		copy(mem.Bytes(part), got.frame)
	}
	return err
}

// ownParts are the parts of the filter that a rank serves.
type ownParts struct {
	mu   sync.Mutex
	made map[split.BucketSpan][]byte
}

// partOf returns that of a table. It has no room to be appended to, since many replies begin with it.
func (l *Lookup) partOf(t *bucket.Table, buckets split.BucketSpan) []byte {
	p, each := &l.parts, l.FilterBlocks
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.made[buckets] == nil {
		p.made[buckets] = slices.Clip(mem.Bytes(t.Keys.Part(int(buckets.From)*each, int(buckets.To)*each, len(l.rangeOf)*each)))
	}
	return p.made[buckets]
}

var errFiltered = errors.New("a lookup's filter rules out a key that has a partner: please report this bug")

// proveFilter tests the filter by the few keys that have been asked for in spite of it.
func (w *wave) proveFilter() error {
	if w.filter == nil {
		return nil
	}
	for number := range w.found.Each(len(w.keys.Hashes)) {
		if !w.filter.Has(w.keys.Hashes[number]) {
			return lockstep.Fatal(errFiltered)
		}
	}
	return nil
}
