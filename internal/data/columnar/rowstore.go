package columnar

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"unsafe"

	"lockstep/internal/data/columnar/mem"
)

// RowStore holds rows to be fetched at random. Fetching a row of a large Batch
// misses the processor's caches once or twice for each column; here its cells
// lie together.
//
//	row:  a cell for each column that is not repeated, then the values that vary
//	cell: a definition level if there can be nulls, then the value,
//	      or if that varies 4 bytes of where in the row it ends
//
// Repeated columns stay columns. Goroutines may share a RowStore that none of
// them appends to.
type RowStore struct {
	cells    []cell
	fixed    int // bytes in a row's cells
	data     []byte
	limit    int
	starts   []int // of each row, and the end of the last; nil if no value varies, so that all rows have one size
	rows     int
	repeated Batch
	flat     Column // scratch space for Append
}

type cell struct {
	leaf   *Leaf
	source int // the column in the batches that are appended
	at     int // of the value in a row; for a repeated column, its place in repeated
	before int // where the cell is of the varying value before this one, or -1
}

const (
	endSize = 4
	// So few rows stay in the nearest cache while each column is put in them or taken from them.
	stretchRows = 128
)

// NewRowStore returns a store for some columns of a schema's batches. It puts
// them in room for as long as they fit.
func NewRowStore(s *Schema, columns []int, room []byte) *RowStore {
	r := &RowStore{data: room[:0]}
	before := -1
	for _, source := range columns {
		c := cell{leaf: &s.Leaves[source], source: source, before: before}
		if c.leaf.MaxRep > 0 {
			c.at = len(r.repeated.Columns)
			mem.Extend(&r.repeated.Columns, 1)[0].Reset(c.leaf)
		} else {
			c.at = r.fixed + int(min(c.leaf.MaxDef, 1))
			r.fixed = c.at + c.leaf.Width
			if c.leaf.Width == 0 {
				r.fixed, before, r.starts = c.at+endSize, c.at, []int{0}
			}
		}
		r.cells = append(r.cells, c)
	}
	return r
}

// Limit says how many bytes the rows are expected to take at most. A store that
// outgrows its room then moves in few steps, which end there: each step holds the rows twice.
func (r *RowStore) Limit(bytes int) { r.limit = bytes }

// Expect makes room for the places of so many more rows.
func (r *RowStore) Expect(rows int) {
	if r.starts != nil && cap(r.starts)-len(r.starts) < rows {
		r.starts = append(make([]int, 0, len(r.starts)+rows), r.starts...)
	}
}

// Select returns the rows so far as a store that holds only some of r's columns, in r's memory. It cannot be appended to.
func (r *RowStore) Select(columns []int) *RowStore {
	some := *r
	some.cells = make([]cell, len(columns))
	for i, column := range columns {
		some.cells[i] = r.cells[column]
	}
	return &some
}

// Reset removes all rows, and keeps their memory.
func (r *RowStore) Reset() {
	r.data, r.starts, r.rows = r.data[:0], r.starts[:min(len(r.starts), 1)], 0
	r.repeated.Reset()
}

// Rows returns the number of rows.
func (r *RowStore) Rows() int { return r.rows }

// Size returns the bytes that the rows take.
func (r *RowStore) Size() int { return len(r.data) + OffsetSize*r.Rows() + r.repeated.Size() }

// RowSize returns about what a row takes in a batch.
func (r *RowStore) RowSize(row int) int {
	size := r.fixed
	if r.starts != nil {
		size = r.starts[row+1] - r.starts[row]
	}
	return size + endSize*len(r.cells) + r.repeated.RowSize(row)
}

// SizeOf returns the sum of the RowSizes of some rows, which may repeat.
func (r *RowStore) SizeOf(rows []int32) int {
	size := r.fixed * len(rows)
	if r.starts != nil {
		size = spans(r.starts, rows)
	}
	return size + endSize*len(r.cells)*len(rows) + r.repeated.SizeOf(rows)
}

// Append appends all of b's rows. After an error r is of no use.
func (r *RowStore) Append(b *Batch) error {
	n, first := b.Rows(), r.rows
	r.rows += n
	need := r.fixed * r.rows
	if r.starts != nil {
		if err := r.addStarts(b); err != nil {
			return err
		}
		need = r.starts[r.rows]
	}
	if need > cap(r.data) && need <= r.limit {
		r.data = append(make([]byte, 0, nextRoom(need, r.limit)), r.data...)
	}
	mem.Extend(&r.data, need-len(r.data))
	for _, c := range r.cells {
		if src := &b.Columns[c.source]; c.leaf.MaxRep > 0 {
			r.repeated.Columns[c.at].AppendSlots(src, 0, src.Slots())
		}
	}
	var buffer [stretchRows]int
	for from := 0; from < n && r.fixed > 0; from += stretchRows {
		starts := buffer[:min(stretchRows, n-from)]
		if r.starts != nil {
			starts = r.starts[first+from:][:len(starts)]
		} else {
			for i := range starts {
				starts[i] = (first + from + i) * r.fixed
			}
		}
		for i := range r.cells {
			if c := &r.cells[i]; c.leaf.MaxRep == 0 {
				r.put(c, &b.Columns[c.source], from, starts)
			}
		}
	}
	return nil
}

func (r *RowStore) addStarts(b *Batch) error {
	end, sizes := len(r.data), mem.Extend(&r.starts, b.Rows())
	for i := range sizes {
		sizes[i] = r.fixed
	}
	for _, c := range r.cells {
		if c.leaf.MaxRep == 0 && c.leaf.Width == 0 {
			addLengths(sizes, &b.Columns[c.source])
		}
	}
	for i, size := range sizes {
		if size > math.MaxUint32 {
			return errors.New("a row is too large to hold")
		}
		end += size
		sizes[i] = end
	}
	return nil
}

// nextRoom returns the least of limit, half of it, a quarter and so on that holds need bytes.
func nextRoom(need, limit int) int {
	for limit/2 >= need {
		limit /= 2
	}
	return limit
}

func addLengths(sizes []int, src *Column) {
	if src.Dictionary != nil {
		for i := range sizes {
			sizes[i] += len(src.Bytes(i))
		}
		return
	}
	for i, end := range src.Offsets[1:] {
		sizes[i] += end - src.Offsets[i]
	}
}

// put fills one cell of the rows that begin at starts, from src's rows from first on.
func (r *RowStore) put(c *cell, src *Column, first int, starts []int) {
	src, first, end := src.Flat(first, first+len(starts), &r.flat)
	if len(src.Def) > 0 {
		putFixed(r.data[c.at-1:], src.Def[first:end], starts)
	} else if top := c.leaf.MaxDef; top > 0 {
		levels := r.data[c.at-1:]
		for _, start := range starts {
			levels[start] = top
		}
	}
	cells, values := r.data[c.at:], src.SlotData(first, end)
	switch c.leaf.Width {
	case 0:
		for i, start := range starts {
			row := r.data[start:]
			from := r.begin(c, row)
			binary.LittleEndian.PutUint32(row[c.at:], uint32(from+copy(row[from:], src.SlotData(first+i, first+i+1))))
		}
	case 4:
		putFixed(cells, mem.View[uint32](values), starts)
	case 8:
		putFixed(cells, mem.View[uint64](values), starts)
	default:
		for i, start := range starts {
			copy(cells[start:], src.Bytes(first+i))
		}
	}
}

func putFixed[T uint8 | uint32 | uint64](data []byte, values []T, starts []int) {
	values = values[:len(starts)]
	for i, start := range starts {
		*(*T)(unsafe.Pointer(&data[start])) = values[i]
	}
}

// begin returns where in a row a value that varies begins.
func (r *RowStore) begin(c *cell, row []byte) int {
	if c.before < 0 {
		return r.fixed
	}
	return int(binary.LittleEndian.Uint32(row[c.before:]))
}

// Gather appends the given rows, which may repeat, to the first columns of dst:
// one for each that the store holds.
func (r *RowStore) Gather(dst []Column, rows []int32) {
	r.gatherCells(func(cell int) *Column { return &dst[cell] }, rows)
	r.gatherRepeated(dst, rows)
}

// gatherCells is Gather for the columns that are not repeated.
func (r *RowStore) gatherCells(dst func(cell int) *Column, rows []int32) {
	var buffer [stretchRows]int
	for stretch := range slices.Chunk(rows, len(buffer)) {
		starts := buffer[:len(stretch)]
		r.fetch(starts, stretch)
		for i := range r.cells {
			if c := &r.cells[i]; c.leaf.MaxRep == 0 {
				r.take(dst(i), c, starts)
			}
		}
	}
}

func (r *RowStore) gatherRepeated(dst []Column, rows []int32) {
	for i, c := range r.cells {
		if c.leaf.MaxRep > 0 && len(rows) > 0 {
			dst[i].Gather(&r.repeated.Columns[c.at], rows)
		}
	}
}

// fetch finds rows and reads both ends and the middle of each. The end is a little past the row's,
// as far as mem.CopyValue tends to read. No branch waits on what it reads, so the processor has many
// misses under way at once. The result is only there so that the reads are not optimised away.
//
//go:noinline
func (r *RowStore) fetch(starts []int, rows []int32) (sum byte) {
	all, data, starts := r.starts, r.data, starts[:len(rows)]
	if size := r.fixed; all == nil {
		for i := 0; i < len(rows) && size > 0; i++ {
			start := int(rows[i]) * size
			starts[i], sum = start, sum+data[start]+data[start+size>>1]+data[start+size-1]
		}
		return sum
	}
	for i, row := range rows {
		starts[i] = all[row]
	}
	for i, row := range rows {
		start, last := starts[i], min(all[row+1]+mem.ShortValue/2, len(data))-1
		sum += data[start] + data[(start+last)>>1] + data[last]
	}
	return sum
}

func (r *RowStore) take(dst *Column, c *cell, starts []int) {
	dst.Flatten()
	if c.leaf.MaxDef > 0 {
		takeFixed(dst.extendDef(len(starts)), r.data[c.at-1:], starts)
	}
	width := c.leaf.Width
	values := mem.Extend(&dst.Data, width*len(starts))
	from := r.data[c.at:]
	switch width {
	case 0:
		r.takeVariable(dst, c, starts)
	case 1:
		takeFixed(values, from, starts)
	case 4:
		takeFixed(mem.View[uint32](values), from, starts)
	case 8:
		takeFixed(mem.View[uint64](values), from, starts)
	default:
		for i, start := range starts {
			copy(values[i*width:], from[start:start+width])
		}
	}
}

func takeFixed[T uint8 | uint32 | uint64](dst []T, data []byte, starts []int) {
	dst = dst[:len(starts)]
	for i, start := range starts {
		dst[i] = *(*T)(unsafe.Pointer(&data[start]))
	}
}

func (r *RowStore) takeVariable(dst *Column, c *cell, starts []int) {
	at := len(dst.Data)
	ends, end := mem.Extend(&dst.Offsets, len(starts)), at
	for i, start := range starts {
		row := r.data[start:]
		end += int(binary.LittleEndian.Uint32(row[c.at:])) - r.begin(c, row)
		ends[i] = end
	}
	dst.Data = mem.Grow(dst.Data, end-at+mem.ShortValue)[:end]
	to := dst.Data[:cap(dst.Data)]
	for i, start := range starts {
		row := r.data[start:]
		mem.CopyValue(to[at:], row[r.begin(c, row):], ends[i]-at)
		at = ends[i]
	}
}
