package columnar

import (
	"errors"
	"slices"

	"lockstep/internal/data/columnar/huge"
	"lockstep/internal/data/columnar/mem"
)

// RowStore holds rows to be fetched at random, packed by a Layout. Goroutines may share one that none of them appends to.
type RowStore struct {
	*Layout
	packed *Batch
	rows   int
	// given has, for each cell up to the last that is wanted, its place among the columns that Gather gives, or unwanted.
	given []int
	// The values of all columns are expected to take room bytes, and at most limit. shares has each one's part, once rows have come.
	room, limit, expected int
	shares                []float64
	sizes                 []int
	packer                RowPacker
}

const unwanted = -1

// NewRowStore returns an empty store.
func NewRowStore(l *Layout) *RowStore {
	r := &RowStore{Layout: l, packed: l.NewBatch(), given: make([]int, len(l.cells))}
	for i := range r.given {
		r.given[i] = i
	}
	return r
}

// Expect says how many rows and bytes are likely to come, and how many bytes at most. Room is made for the first when rows come.
// A store that outgrows that moves in few steps, which end at the most: each step holds the rows twice.
func (r *RowStore) Expect(rows, bytes, most int) {
	r.expected, r.room, r.limit, r.shares = rows, bytes, most, nil
}

// Select returns the rows so far as a store that gives only some of r's columns, which are distinct, in r's memory. It cannot be appended to.
func (r *RowStore) Select(columns []int) *RowStore {
	some := &RowStore{Layout: r.Layout, packed: r.packed, rows: r.rows}
	for i, column := range columns {
		for len(some.given) <= column {
			some.given = append(some.given, unwanted)
		}
		some.given[column] = i
	}
	return some
}

// Reset removes all rows, and keeps their memory.
func (r *RowStore) Reset() {
	r.rows = 0
	r.packed.Reset()
}

// Rows returns the number of rows.
func (r *RowStore) Rows() int { return r.rows }

// Packed returns the rows as they are held, which the caller must not change. It has no rows if it has no columns.
func (r *RowStore) Packed() *Batch { return r.packed }

// Size returns the bytes that the rows take here.
func (r *RowStore) Size() int { return r.packed.Size() }

// RowSize returns the most that a row takes in a batch.
func (r *RowStore) RowSize(row int) int { return r.packed.RowSize(row) + r.growth }

// SizeOf returns the sum of the RowSizes of some rows, which may repeat.
func (r *RowStore) SizeOf(rows []int32) int { return r.packed.SizeOf(rows) + r.growth*len(rows) }

// WidestFrom returns a size that the RowSize of no row from some row on exceeds.
func (r *RowStore) WidestFrom(first int) int {
	size := r.growth
	for i := range r.packed.Columns {
		c := r.packed.Columns[i]
		if c.Leaf.MaxRep > 0 {
			c.Starts = c.Starts[first:]
		} else if c.Leaf.Width == 0 {
			c.Offsets = c.Offsets[first:]
		}
		size += c.widest()
	}
	return size
}

// Append packs all of b's rows. After an error r is of no use.
func (r *RowStore) Append(b *Batch) error {
	rows := b.Rows()
	sizes := mem.Resize(&r.sizes, len(r.leaves))
	clear(sizes)
	for i := 0; i < len(r.cells) && r.limit > 0; i++ {
		c, column := &r.cells[i], len(sizes)-1
		if c.kind == apartCell {
			column = c.at
		}
		src := &b.Columns[c.source]
		sizes[column] += src.VariableBytes() + src.Slots()*(c.leaf.Width+(int(c.bits)+7)/8)
	}
	r.makeRoom(rows, sizes)
	err := r.packer.Pack(r.Layout, r.packed.Columns, b)
	r.rows += rows
	r.addSlack()
	return err
}

var errRecord = errors.New("a packed row is malformed")

// AppendPacked checks the rows of a packed batch, which may come from anywhere and have more columns, and appends them. After an error r is of no use.
func (r *RowStore) AppendPacked(b *Batch) error {
	for i := range mem.Resize(&r.sizes, len(r.leaves)) {
		r.sizes[i] = len(b.Columns[i].Data)
	}
	r.makeRoom(b.Rows(), r.sizes)
	for i := range r.packed.Columns {
		r.packed.Columns[i].AppendSlots(&b.Columns[i], 0, b.Columns[i].Slots())
	}
	first := r.rows
	r.rows += b.Rows()
	if r.addSlack(); r.record != nil && !r.check(first) {
		r.Reset()
		return errRecord
	}
	return nil
}

// makeRoom is called before some rows come, with about so many bytes of values for each column.
func (r *RowStore) makeRoom(rows int, sizes []int) {
	columns, all := r.packed.Columns, 0
	for _, size := range sizes {
		all += size
	}
	if r.shares == nil && all > 0 && r.limit > 0 {
		// Packed rows may be far smaller than was expected, and room that is never touched still puts off the collector.
		const fairRows, margin, ample = 64, 1.125, 4
		if rows >= fairRows && r.room < r.limit/ample {
			r.room = min(r.room, int(margin*float64(all)/float64(rows)*float64(r.expected)))
		}
		for i, size := range sizes {
			c, share := &columns[i], float64(size)/float64(all)
			r.shares = append(r.shares, share)
			if move(&c.Data, int(share*float64(r.room))+recordSlack); c.Leaf.Width == 0 && c.Leaf.MaxRep == 0 {
				move(&c.Offsets, r.expected+1)
			}
		}
	}
	for i, share := range r.shares {
		need, limit := len(columns[i].Data)+sizes[i]+recordSlack, int(share*float64(r.limit))+recordSlack
		if need > cap(columns[i].Data) && need <= limit {
			for limit/2 >= need {
				limit /= 2
			}
			move(&columns[i].Data, limit)
		}
	}
}

// move gives a slice room for so many in all.
func move[T byte | int](s *[]T, room int) {
	if room > cap(*s) {
		*s = append(huge.Make[T](0, room), *s...)
	}
}

func (r *RowStore) records() *Column { return &r.packed.Columns[len(r.leaves)-1] }

func (r *RowStore) addSlack() {
	if r.record != nil {
		r.records().Data = mem.Grow(r.records().Data, recordSlack)
	}
}

// check reports whether the records from some row on can be read.
func (r *RowStore) check(first int) bool {
	records := r.records()
	s := recordRun{data: records.Data}
	var ends [runRows]int
	for ; first < r.rows; first += s.n {
		s.n = min(runRows, r.rows-first)
		for i := range s.n {
			if s.starts[i], ends[i] = (first+i)*r.head, (first+i+1)*r.head; r.record.Width == 0 {
				s.starts[i], ends[i] = records.Offsets[first+i], records.Offsets[first+i+1]
			}
			if s.cursors[i] = s.starts[i] + r.head; s.cursors[i] > ends[i] {
				return false
			}
		}
		for i := range r.cells {
			if c := &r.cells[i]; c.kind != apartCell && !s.skip(c) {
				return false
			}
		}
		if !slices.Equal(s.cursors[:s.n], ends[:s.n]) {
			return false
		}
	}
	return true
}

// GatherPacked appends the given rows, which may repeat, to the first columns of dst, which are those of a packed batch.
func (r *RowStore) GatherPacked(dst []Column, rows []int32) {
	for i := range r.packed.Columns {
		src := &r.packed.Columns[i]
		if src.Leaf != r.record || src.Leaf.Width == 0 {
			dst[i].Gather(src, rows)
			continue
		}
		const step = 32
		starts := r.startsOf(rows)
		for first := 0; first < len(rows); first += step {
			r.prefetch(starts, first+step, first+2*step)
			dst[i].GatherValues(src, rows[first:min(first+step, len(rows))])
		}
		mem.Put(mem.Bytes(starts[:cap(starts)]))
	}
}

// Gather appends the given rows, which may repeat, to the first columns of dst: one for each that the store gives.
func (r *RowStore) Gather(dst []Column, rows []int32) {
	for _, column := range r.given {
		if column != unwanted {
			dst[column].Flatten()
		}
	}
	r.gatherFlat(func(column int) *Column { return &dst[column] }, rows)
	r.gatherRepeated(dst, rows)
}

// gatherFlat is Gather for the columns that are not repeated. Each is flat, or a vector over a copy of its cell's list.
func (r *RowStore) gatherFlat(dst func(column int) *Column, rows []int32) {
	cells := 0 // up to the last that is taken from the records
	for i, column := range r.given {
		switch c := &r.cells[i]; {
		case column == unwanted || c.leaf.MaxRep > 0:
		case c.kind == apartCell:
			dst(column).Gather(&r.packed.Columns[c.at], rows)
		default:
			cells = i + 1
		}
	}
	if cells == 0 || len(rows) == 0 {
		return
	}
	s, starts := recordRun{data: r.records().Data}, r.startsOf(rows)
	defer mem.Put(mem.Bytes(starts[:cap(starts)]))
	r.prefetch(starts, 0, runRows)
	for first := 0; first < len(rows); first += runRows {
		s.n = copy(s.starts[:], starts[first:])
		for i, start := range s.starts[:s.n] {
			s.cursors[i] = start + r.head
		}
		for i, column := range r.given[:cells] {
			// The next run comes a few records at a time, since the processor would drop most of a burst of prefetches.
			r.prefetch(starts, first+runRows+i*runRows/cells, first+runRows+(i+1)*runRows/cells)
			switch c := &r.cells[i]; {
			case c.kind == apartCell:
			case column == unwanted:
				s.skip(c)
			default:
				s.take(dst(column), c)
			}
		}
	}
}

func (r *RowStore) gatherRepeated(dst []Column, rows []int32) {
	for i, column := range r.given {
		if c := &r.cells[i]; c.leaf.MaxRep > 0 && column != unwanted && len(rows) > 0 {
			dst[column].Gather(&r.packed.Columns[c.at], rows)
		}
	}
}

// startsOf returns where the records of some rows begin, in memory from mem.Get.
func (r *RowStore) startsOf(rows []int32) []int {
	room := mem.Get(OffsetSize * len(rows))
	starts := mem.View[int](room[:cap(room)])[:len(rows)]
	if r.record.Width == 0 {
		gatherFixed(starts, r.records().Offsets, rows)
		return starts
	}
	for i, row := range rows {
		starts[i] = int(row) * r.head
	}
	return starts
}

// prefetch has a range of some records brought to the cache, as far as there are so many.
func (r *RowStore) prefetch(starts []int, from, to int) {
	// Tails are read in whole vectors, which reach beyond a record's end.
	const cacheLine, mostAhead, beyond = 64, 256, 24
	if from >= min(to, len(starts)) {
		return
	}
	data := r.records().Data
	size := min(len(data)/r.rows+beyond*mem.Bit(r.record.Width == 0), mostAhead, len(data))
	for at := 0; at < size+cacheLine-1; at += cacheLine {
		mem.PrefetchBytes(data[min(at, size-1):], starts[from:min(to, len(starts))])
	}
}
