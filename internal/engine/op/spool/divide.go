package spool

import (
	"math/bits"
	"slices"
	"sync"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
)

// A divider collects the rows of all parts in one batch. When its room is full it sorts them, and makes a row group
// for each slot with one encoder. So its memory does not grow with the parts. Goroutines may share it.
//
// A slot is the rows of one part that have one owner. Those of a part are adjacent.
type divider struct {
	*plan.Spool
	slots  int
	format *key.Format
	room   int

	mu        sync.Mutex
	to        *encoder
	held      *columnar.Batch
	slotOfRow []int32 // by row of held
	keyless   int     // counts the rows that may be in any slot

	keys          key.Keys
	coming, order []int32
	chunk         columnar.Batch
}

const (
	// sortBytes is what a row takes in slotOfRow and in order.
	sortBytes = 8
	// chunkBytes of rows are added or gathered at a time.
	chunkBytes = 256 * plan.KiB
)

func newDivider(p *plan.Spool, seed uint64, schema *columnar.Schema, room int, to *encoder) (*divider, error) {
	d := &divider{Spool: p, slots: slotsOf(p), room: room, to: to, held: columnar.NewBatch(schema)}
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
	d.format = key.Of(schema, p.Key, against, fields, seed)
	return d, nil
}

func slotsOf(p *plan.Spool) int { return max(p.Parts, 1) * max(p.Owners, 1) }

// slotOf takes the hash that a row has in a set.
func (d *divider) slotOf(hash uint64) int {
	if d.Scale != 0 { // The bits that follow those of the part say where a place is within it.
		return place.BucketOf(hash, d.slots)
	}
	// By the hash itself, or the seed of an earlier division, a part's rows would all fall in a few buckets or parts.
	high, low := bits.Mul64(hash^d.Seed, 0x9e3779b97f4a7c15)
	owners := max(d.Owners, 1)
	return place.BucketOf((high^low)*0xd6e8feb86659fd93, d.Parts)*owners + place.BucketOf(hash, owners)
}

func (d *divider) add(b *columnar.Batch) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	slots := d.slotsOfRows(b)
	for from, step := 0, chunkRows(b); from < len(slots); from += step {
		to := min(from+step, len(slots))
		d.held.Append(b, from, to)
		d.held.Flatten() // A dictionary may not outlast its batch.
		d.slotOfRow = append(d.slotOfRow, slots[from:to]...)
		if d.held.Size()+sortBytes*len(d.slotOfRow) < d.room/2 && capacity(d.held) <= d.room { // Columns grow by doubling.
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

func (d *divider) slotsOfRows(b *columnar.Batch) []int32 {
	slots := mem.Resize(&d.coming, b.Rows())
	d.format.Read(b, &d.keys)
	for row, hash := range d.keys.Hashes {
		if slots[row] = int32(d.slotOf(hash)); d.keys.Null[row] {
			slots[row] = int32(d.keyless % d.slots)
			d.keyless++
		}
	}
	return slots
}

// flush encodes all that it holds. Each slot's rows keep their order. No other goroutine may be adding.
func (d *divider) flush() error {
	next, order := make([]int32, d.slots+1), mem.Resize(&d.order, len(d.slotOfRow))
	for _, slot := range d.slotOfRow {
		next[slot+1]++
	}
	for slot := range d.slots {
		next[slot+1] += next[slot]
	}
	for row, slot := range d.slotOfRow {
		order[next[slot]] = int32(row)
		next[slot]++
	}
	first, step := int32(0), chunkRows(d.held)
	for slot, end := range next[:d.slots] {
		d.to.slot = slot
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
	d.slotOfRow = d.slotOfRow[:0]
	return nil
}
