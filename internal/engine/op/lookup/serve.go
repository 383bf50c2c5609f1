package lookup

import (
	"context"
	"errors"
	"fmt"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/ask"
	"lockstep/internal/engine/bucket"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
)

// Serve answers one request.
func (l *Lookup) Serve(ctx context.Context, from int, data []byte) ([]byte, error) {
	var q request
	if err := q.unmarshal(data); err != nil {
		return nil, fmt.Errorf("reading rank %d's request: %w", from, err)
	}
	r, err := reply{trailer: trailer{Status: declined}}, error(nil)
	if !l.leavesToOthers(&q) {
		err = l.answer(ctx, from, &q, func(page reply) bool {
			r = page
			return false
		})
	}
	if err != nil {
		return nil, err
	}
	return r.marshal()
}

// leavesToOthers reports whether second servers would be sooner. Where trips are long they never are: it would take one to decline,
// one to ask them, and one more to tell this rank the keys afterwards.
func (l *Lookup) leavesToOthers(q *request) bool {
	return l.Newcomer && !q.Insists && l.Asker.Latency() < ask.Patience && l.Buckets.Awaits(q.buckets())
}

// answer sets the flags of a request's keys, and yields the pages of its answer. They depend on the request
// and the buckets alone, so that any server gives the same.
func (l *Lookup) answer(ctx context.Context, from int, q *request, yield func(reply) bool) error {
	t, err := l.Buckets.Hold(ctx, q.buckets())
	switch {
	case errors.Is(err, ask.ErrDeclined):
		yield(reply{trailer: trailer{Status: declined}})
		return nil
	case errors.Is(err, bucket.ErrOverflow):
		yield(reply{trailer: trailer{Status: overflowed}})
		return nil
	case err != nil:
		return err
	case q.ForFilter:
		yield(reply{frame: l.partOf(t, q.buckets())})
		return nil
	}
	var a *answerer
	select {
	case a = <-l.answerers:
		defer func() { l.answerers <- a }()
	case <-ctx.Done():
		return ctx.Err()
	}
	unmarshal := l.Buckets.Set.Format.Unmarshal
	if l.Sizes.Compress {
		unmarshal = l.Buckets.Set.Format.Unpack
	}
	if err := unmarshal(q.keys, &a.keys); err != nil || int(max(q.Asked, q.End-q.Offset)) > len(a.keys.Hashes) {
		return fmt.Errorf("reading rank %d's keys: %w", from, errMalformed)
	}
	a.numbers = t.Keys.Find(a.numbers[:0], &a.keys)
	if l.flags {
		t.Matched.Set(a.numbers...)
		if !l.hearing.note(from, &q.header, a.keys.Hashes) { // This worker's flags may be wrong now, and are lost with it.
			return fmt.Errorf("the keys that were heard from rank %d are not those that it has asked for", from)
		}
	}
	if a.numbers = a.numbers[:q.Asked]; l.needsRows() && t.AnyExceeds(a.numbers, int(l.Sizes.LargestWave())) {
		yield(reply{trailer: trailer{Status: refused}}) // The rank could not hold the answer, however small its wave.
		return nil
	}
	a.table, a.request, a.pairs, a.compress = t, q, l.needsRows(), l.Sizes.Compress && from != l.Asker.Rank()
	defer func() { a.table, a.request = nil, nil }()
	for page := a.page(trailer{}); yield(page) && page.Done < int32(q.Asked); {
		page = a.page(page.trailer)
	}
	return nil
}

// An answerer is the memory of one goroutine that answers.
type answerer struct {
	table           *bucket.Table
	request         *request
	pairs, compress bool

	keys    key.Keys
	numbers []int32 // of those in the table
	found   index.Pairs
	batch   *columnar.Batch
	packer  columnar.Packer
}

// page returns the one that follows another.
func (a *answerer) page(last trailer) (r reply) {
	found := a.match(last)
	n, size := a.fit(found.Rows)
	r.Done, r.Size = int32(len(a.numbers)), uint32(size)
	if n < found.Len() {
		r.Done = found.Places[n]
		r.Rows = a.skipped(last, r.Done)
		for i := n - 1; i >= 0 && found.Places[i] == r.Done; i-- {
			r.Rows++
		}
	}
	if r.Receipt = a.receipt(last, r.trailer); n == 0 {
		return r
	}
	if a.batch.Reset(); a.pairs {
		a.table.Rows.GatherPacked(a.batch.Columns, found.Rows[:n])
	}
	steps, before := mem.View[int32](mem.Extend(&a.batch.Columns[len(a.batch.Columns)-1].Data, n*stepBytes)), int32(0)
	for i, place := range found.Places[:n] {
		steps[i], before = place-before, place
	}
	r.frame = a.packer.Frame(a.batch, a.compress)
	return r
}

// receipt returns that of a page which follows another. It asks the table what each key has, and does not look at the rows that are sent.
func (a *answerer) receipt(last, page trailer) (r receipt) {
	rows, partition, hashes := 0, a.table.Partition(), a.keys.Hashes
	begun := last.Rows > 0 || len(a.request.skips) > 0
	for place := last.Done; place <= page.Done && int(place) < len(a.numbers); place++ {
		hash, from, to := hashes[place], int32(0), page.Rows
		if begun {
			from = a.skipped(last, place)
			r.resume(hash, from)
		}
		if place == page.Done {
			r.pause(hash, to)
		} else if to = a.partners(a.numbers[place]); a.table.Covers(hash) {
			r.finish(hash, partition)
		}
		r.addRows(hash, rows, int(to-from))
		rows += int(to - from)
	}
	return r
}

// partners returns how many rows answer the key with some number in the table.
func (a *answerer) partners(number int32) int32 {
	if a.pairs {
		return a.table.Groups.Count(number)
	}
	return int32(mem.Bit(number != index.None))
}

// skipped returns how many rows of the key at some place the asker has, after a page.
func (a *answerer) skipped(last trailer, place int32) (rows int32) {
	if place == last.Done {
		rows = last.Rows
	}
	for _, s := range a.request.skips {
		if s.Place == place {
			rows = max(rows, s.Rows)
		}
	}
	return rows
}

// rowBytes returns the size of a row in an answer, and whether all are close enough to that. Measuring each waits for memory.
func (a *answerer) rowBytes() (mean int, alike bool) {
	if !a.pairs {
		return stepBytes, true
	}
	mean = a.table.Rows.Size()/max(a.table.Rows.Rows(), 1) + stepBytes
	return mean, a.table.AreAlike()
}

// most returns how many rows a page may have.
func (a *answerer) most() int {
	mean, _ := a.rowBytes()
	return int(a.request.Limit)/mean + 1
}

// match returns the rows that follow a page: all of them, or more than the next can have.
func (a *answerer) match(last trailer) (found index.Pairs) {
	groups, numbers, most := a.table.Groups, a.numbers[last.Done:], a.most()
	if a.pairs && groups.AreSingle() && last.Done == 0 { // Its cache misses overlap.
		_ = groups.Match(numbers, 0, &a.found, func(all index.Pairs) error { // It is called once.
			found = all
			return nil
		})
		return found
	}
	found = a.found.Slice(0, 0)
	for i := 0; i < len(numbers) && found.Len() <= most; i++ {
		if numbers[i] == index.None {
			continue
		}
		place, rows := last.Done+int32(i), numbers[i:i+1]
		if a.pairs {
			rows = groups.Rows(numbers[i])[a.skipped(last, place):]
		}
		for _, row := range rows[:min(len(rows), most+1)] {
			found.Places, found.Rows = append(found.Places, place), append(found.Rows, row)
		}
	}
	a.found = found
	return found
}

// fit returns how many of some rows make a page, and their size.
func (a *answerer) fit(rows []int32) (n, size int) {
	rows = rows[:min(len(rows), a.most())]
	mean, alike := a.rowBytes()
	if alike {
		return len(rows), len(rows) * mean
	}
	for ; n < len(rows) && size < int(a.request.Limit); n++ {
		size += a.table.Rows.Packed().RowSize(int(rows[n]))
	}
	return n, max(size, n*mean)
}
