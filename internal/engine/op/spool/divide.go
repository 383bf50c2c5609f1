package spool

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
)

// A divider collects the rows of all parts in one batch. When its room is full it sorts them, and makes a row group
// for each part with one encoder. So its memory does not grow with the parts. Goroutines may share it.
type divider struct {
	parts  int
	format *key.Format
	room   int

	mu      sync.Mutex
	to      *encoder
	held    *columnar.Batch
	partOf  []int32 // by row of held
	keyless int     // counts the rows that may be in any part

	keys          key.Keys
	coming, order []int32
	chunk         columnar.Batch
}

const (
	// sortBytes is what a row takes in partOf and in order.
	sortBytes = 8
	// chunkBytes of rows are added or gathered at a time.
	chunkBytes = 256 * plan.KiB
)

func newDivider(p *plan.Spool, seed uint64, schema *columnar.Schema, room int, to *encoder) (*divider, error) {
	d := &divider{parts: p.Parts, room: room, to: to, held: columnar.NewBatch(schema)}
	if p.Scale != 0 {
		d.format = key.Places(schema, p.Scale)
		return d, nil
	}
	against, fields := schema, p.Key
	if p.Against != nil {
		var err error
		if against, err = columnar.ParseSchema(p.Against); err != nil {
			return nil, err
		}
		fields = new(op.Want).FieldsOf(against)
	}
	// With the seed of a set, or of an earlier division, a part's rows would all fall in a few buckets or parts.
	d.format = key.Of(schema, p.Key, against, fields, xxh3.Hash(mem.AppendNumbers(nil, int64(seed), int64(p.Seed))))
	return d, nil
}

func (d *divider) add(b *columnar.Batch) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	parts := d.partsOf(b)
	for from, step := 0, chunkRows(b); from < len(parts); from += step {
		to := min(from+step, len(parts))
		d.held.Append(b, from, to)
		d.held.Flatten() // A dictionary may not outlast its batch.
		d.partOf = append(d.partOf, parts[from:to]...)
		if d.held.Size()+sortBytes*len(d.partOf) < d.room/2 && capacity(d.held) <= d.room { // Columns grow by doubling.
			continue
		}
		if err := d.flush(); err != nil {
			return err
		}
	}
	return nil
}

func capacity(b *columnar.Batch) (bytes int) {
	for i := range b.Columns {
		c := &b.Columns[i]
		bytes += cap(c.Data) + cap(c.Def) + cap(c.Rep) + columnar.OffsetSize*(cap(c.Offsets)+cap(c.Starts))
	}
	return bytes
}

func chunkRows(b *columnar.Batch) int { return max(chunkBytes*b.Rows()/max(b.Size(), 1), 1) }

func (d *divider) partsOf(b *columnar.Batch) []int32 {
	parts := mem.Resize(&d.coming, b.Rows())
	d.format.Read(b, &d.keys)
	for row, hash := range d.keys.Hashes {
		if parts[row] = int32(place.BucketOf(hash, d.parts)); d.keys.Null[row] {
			parts[row] = int32(d.keyless % d.parts)
			d.keyless++
		}
	}
	return parts
}

// flush encodes all that it holds. Each part's rows keep their order. No other goroutine may be adding.
func (d *divider) flush() error {
	next, order := make([]int32, d.parts+1), mem.Resize(&d.order, len(d.partOf))
	for _, part := range d.partOf {
		next[part+1]++
	}
	for part := range d.parts {
		next[part+1] += next[part]
	}
	for row, part := range d.partOf {
		order[next[part]] = int32(row)
		next[part]++
	}
	first, step := int32(0), chunkRows(d.held)
	for part, end := range next[:d.parts] {
		d.to.part = part
		for rows := range slices.Chunk(order[first:end], step) {
			if err := d.to.Write(op.Keep(&d.chunk, d.held, rows)); err != nil {
				return err
			}
		}
		if err := d.to.Flush(); err != nil {
			return err
		}
		first = end
	}
	if d.held.Reset(); capacity(d.held) > d.room { // Other columns were the large ones before.
		d.held, d.chunk = d.held.Take(nil), columnar.Batch{}
	}
	d.partOf = d.partOf[:0]
	return nil
}
