package expr

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"lockstep/internal/data/columnar/mem"
)

// collectingAggregates returns those whose result has all of a group's values.
func collectingAggregates() []aggregate {
	return []aggregate{
		{
			Entry:  Entry{Name: "list", Aliases: []Op{"array_agg"}, Usage: "list(x [ORDER BY ...])", About: "With its NULLs", Meaning: Collects},
			values: 1, sorts: true, states: "list", size: AllRowsState,
			bind: func(a *Aggregate) error {
				a.Type = ListOf(a.Args[0].Type)
				return nil
			},
			start: func(a *Aggregate) (accumulator, Type) {
				return newCollector(a, false, func(out *vector, records [][]byte) {
					out.starts = append(out.starts, out.children[0].n)
					for _, record := range records {
						out.children[0].appendFrom(valueOf(record))
					}
					out.ends = append(out.ends, out.children[0].n)
				}), Type{Kind: Blob}
			},
		},
		{
			Entry: Entry{
				Name: "string_agg", Aliases: []Op{"group_concat", "listagg"}, Usage: "string_agg(x[, separator] [ORDER BY ...])",
				About: "The separator is a comma unless it is given", Meaning: Computes,
			},
			values: 1, parameter: true, bind: bindStringAgg, sorts: true, states: "string_agg", size: AllRowsState,
			start: func(a *Aggregate) (accumulator, Type) {
				separator, _ := a.Parameter.constantText()
				return newCollector(a, true, func(out *vector, records [][]byte) {
					out.starts = append(out.starts, len(out.data))
					checkGroup(a, (len(records)-1)*len(separator))
					for i, record := range records {
						if i > 0 {
							out.data = append(out.data, separator...)
						}
						out.data, _ = appendUnescaped(out.data, valueOf(record)[1:])
					}
					out.ends = append(out.ends, len(out.data))
				}), Type{Kind: Blob}
			},
		},
	}
}

func bindStringAgg(a *Aggregate) (err error) {
	if a.Type.Kind = Varchar; a.Parameter == nil {
		a.Parameter = String(",")
	}
	if _, ok := a.Parameter.constantText(); !ok {
		return errors.New("the separator must be a constant string")
	}
	a.Args[0], err = Cast(a.Args[0], a.Type)
	return err
}

// checkGroup fails if one group needs more than an eighth of a worker's memory, as one computed row may.
func checkGroup(a *Aggregate, bytes int) {
	if room := int(a.Args[0].roomKiB) << 10 / 4; bytes > room && room > 0 {
		fail("the values of one group take over %d KiB in %s, and there is room for %d: give the workers more memory", bytes>>10, a.Op, room>>10)
	}
}

// A heap has bytes for each group, in pieces whose order means nothing. It grows without copying.
type heap struct {
	byGroup[pile]
	pieces  []piled
	block   []byte
	bytes   int
	largest int // of the piles
}

type pile struct {
	last  int32 // one more than a place in pieces
	bytes int
}

type piled struct {
	data   []byte
	before int32
}

func (h *heap) resize(groups int) {
	if h.byGroup.resize(groups); groups == 0 {
		clear(h.pieces)
		h.pieces, h.block, h.bytes, h.largest = h.pieces[:0], h.block[:0], 0, 0
	}
}

func (h *heap) size() int {
	return h.byGroup.size() + h.bytes + len(h.pieces)*int(unsafe.Sizeof(piled{}))
}

// add returns room for more bytes of a group. If all sizes are multiples of 8, it is aligned for words.
func (h *heap) add(group int32, bytes int) []byte {
	const leastBlock, largestBlock = 1 << 10, 1 << 18
	var data []byte
	switch {
	case bytes > largestBlock/8:
		data = make([]byte, bytes)
	case bytes > cap(h.block)-len(h.block):
		h.block = make([]byte, 0, max(min(2*cap(h.block), largestBlock), leastBlock, bytes))
		fallthrough
	default:
		h.block = h.block[:len(h.block)+bytes]
		data = h.block[len(h.block)-bytes:]
	}
	p := &h.states[group]
	h.pieces = append(h.pieces, piled{data, p.last})
	p.last, p.bytes = int32(len(h.pieces)), p.bytes+bytes
	h.bytes, h.largest = h.bytes+bytes, max(h.largest, p.bytes)
	return data
}

// of yields a group's pieces.
func (h *heap) of(group int32) func(yield func([]byte) bool) {
	return func(yield func([]byte) bool) {
		for at := h.states[group].last; at != 0 && yield(h.pieces[at-1].data); {
			at = h.pieces[at-1].before
		}
	}
}

func (h *heap) merge(v *vector, groups []int32) {
	for i := range v.present {
		copy(h.add(groups[i], len(v.bytes(i))), v.bytes(i))
	}
}

func (h *heap) partial(out *vector, groups []int32) {
	out.data = out.data[:0]
	for i, g := range groups {
		out.starts[i] = len(out.data)
		for data := range h.of(g) {
			out.data = append(out.data, data...)
		}
		if out.ends[i] = len(out.data); h.states[g].last == 0 {
			out.nulls()[i] = 1
		}
	}
}

// A filler adds the rows of a chunk to a heap, in one piece for each group.
type filler struct {
	*heap
	// While a chunk is added, wanted has the bytes of each group and then one more than its place in rooms. Otherwise it is zero.
	wanted  []int
	touched []int32
	rooms   [][]byte
}

func (f *filler) shared() **heap { return &f.heap }

func (f *filler) begin() {
	clear(mem.Extend(&f.wanted, max(len(f.states)-len(f.wanted), 0)))
	f.touched, f.rooms = f.touched[:0], f.rooms[:0]
}

// want announces some bytes. After all of a chunk comes allot, then next for each, and then end.
func (f *filler) want(group int32, bytes int) {
	if f.wanted[group] == 0 {
		f.touched = append(f.touched, group)
	}
	f.wanted[group] += bytes
}

func (f *filler) allot() {
	for _, g := range f.touched {
		f.rooms = append(f.rooms, f.add(g, f.wanted[g]))
		f.wanted[g] = len(f.rooms)
	}
}

func (f *filler) next(group int32, bytes int) []byte {
	room := &f.rooms[f.wanted[group]-1]
	end := len(*room)
	*room = (*room)[:end-bytes]
	return (*room)[end-bytes : end]
}

func (f *filler) end() {
	for _, g := range f.touched {
		f.wanted[g] = 0
	}
}

// A collector keeps all records, each after its length.
type collector struct {
	filler
	recorder
	call *Aggregate
	// reduce appends the range or the members of a group's result. It gets at least one record, in order.
	reduce  func(out *vector, records [][]byte)
	results *vector

	data, record []byte
	ends         []int
	records      [][]byte
}

func newCollector(a *Aggregate, skipsNull bool, reduce func(*vector, [][]byte)) *collector {
	return &collector{filler: filler{heap: new(heap)}, recorder: recorder{a.Order, a.Args[0].Type, skipsNull}, call: a, reduce: reduce, results: newVector(a.Type)}
}

func (c *collector) update(tuple *vector, groups []int32) {
	values, keys := c.parts(tuple)
	c.begin()
	c.data, c.ends = c.data[:0], append(c.ends[:0], 0)
	for i, g := range groups {
		if !c.skipsNull || !values.isNull(i) {
			c.record = c.append(c.record[:0], values, keys, i)
			c.data = append(binary.AppendUvarint(c.data, uint64(len(c.record))), c.record...)
			c.want(g, len(c.data)-c.ends[i])
		}
		c.ends = append(c.ends, len(c.data))
	}
	c.allot()
	for i, g := range groups {
		if record := c.data[c.ends[i]:c.ends[i+1]]; len(record) > 0 {
			copy(c.next(g, len(record)), record)
		}
	}
	c.end()
}

// sorted returns the records of a group.
func (c *collector) sorted(group int32) [][]byte {
	c.records = c.records[:0]
	for data := range c.of(group) {
		for len(data) > 0 {
			length, n := binary.Uvarint(data)
			c.records, data = append(c.records, data[n:][:length]), data[n+int(length):]
		}
		checkGroup(c.call, c.states[group].bytes+len(c.records)*int(unsafe.Sizeof(data)))
	}
	slices.SortFunc(c.records, bytes.Compare)
	return c.records
}

func (c *collector) finish(out *vector, groups []int32) {
	c.results.clear()
	for _, g := range groups {
		if records := c.sorted(g); len(records) == 0 {
			c.results.appendNull()
		} else {
			c.reduce(c.results, records)
			c.results.extend(int128{}, 0)
		}
	}
	out.pick(c.results, All(len(groups)))
}
