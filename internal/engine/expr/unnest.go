package expr

import (
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// An Unnester gives a row for each position that any of some lists has. One goroutine owns it.
type Unnester struct {
	kernels []kernel
	chunks  *chunker
	least   int // rows for each of the input

	lists []*vector
	// For each row that is being given: that of the input, which value of the lists that has, and the position from 0.
	from, owners, positions []int32
	places, sources         []int32
}

// NewUnnester prepares some lists for batches of a schema. With outer, a row that has no elements gives a row of NULLs.
// The values are columns and their members. Those columns are the element of each list, and then the first one's position.
func NewUnnester(lists, values []*Expr, outer bool, input *columnar.Schema) (*Unnester, error) {
	c, err := newBlindCompiler(input, lists...)
	if err != nil {
		return nil, err
	}
	c.reads(UnnestedPaths(lists, values))
	return &Unnester{kernels: c.compileAll(lists), chunks: c.chunks, least: mem.Bit(outer), lists: make([]*vector, len(lists))}, nil
}

// UnnestedPaths returns the Paths that an Unnester reads.
func UnnestedPaths(lists, values []*Expr) (paths [][]int) {
	parts := make([][][]int, len(lists)+1)
	for _, value := range values {
		path := value.Path()
		parts[path[0]] = append(parts[path[0]], path[1:])
	}
	for i, list := range lists {
		paths = append(paths, pathsOf(list, partsOfList(parts[i]))...)
	}
	return paths
}

// Each calls give with the row of b that each result is of, for about so many rows or bytes at a time. Give can then use the Writers.
// kept returns the size of what give will repeat of a row. Each returns an error of give, or else one that is the data's.
func (u *Unnester) Each(b *columnar.Batch, rows []int32, mostRows, mostBytes int, kept func(row int) int, give func(from []int32) error) (ofGive, ofData error) {
	flush := func() {
		if len(u.from) > 0 && ofGive == nil {
			ofGive = give(u.from)
		}
		u.from, u.owners, u.positions = u.from[:0], u.owners[:0], u.positions[:0]
	}
	ofData = u.chunks.each(len(rows), func(first, end int) {
		for j := 0; j < len(u.kernels) && ofGive == nil; j++ {
			u.lists[j] = u.kernels[j](b.Columns, rows[first:end])
		}
		bytes := 0
		for i := 0; i < end-first && ofGive == nil; i++ {
			n, each := u.measure(i)
			each += kept(int(rows[first+i]))
			for at := 0; at < n; {
				some := min(n-at, mostRows-len(u.from), max((mostBytes-bytes)/each, 1))
				from, owners, positions := mem.Extend(&u.from, some), mem.Extend(&u.owners, some), mem.Extend(&u.positions, some)
				for k := range from {
					from[k], owners[k], positions[k] = rows[first+i], int32(i), int32(at+k)
				}
				if at, bytes = at+some, bytes+some*each; len(u.from) >= mostRows || bytes >= mostBytes {
					flush()
					bytes = 0
				}
			}
		}
		flush()
	})
	return ofGive, ofData
}

// measure returns how many rows the ith lists give, and the mean size of their elements.
func (u *Unnester) measure(i int) (rows, bytes int) {
	rows = u.least
	for _, lists := range u.lists {
		if n := lists.length(i); n > 0 {
			rows, bytes = max(rows, n), bytes+lists.copiedBytes(i, i+1)/n
		}
	}
	return rows, bytes + 1
}

// length returns that of the ith list, which is 0 for a NULL.
func (v *vector) length(i int) int {
	if v.isNull(i) {
		return 0
	}
	return v.ends[i] - v.starts[i]
}

// Writer returns what appends one of the values for each row that is being given to the leaves of the Field of its type.
func (u *Unnester) Writer(value *Expr) func(dst []columnar.Column) {
	path, w := value.Path(), newWriter(value.Type)
	picked, padded, null := new(vector), newVector(value.Type), oneNull(value.Type)
	if path[0] == len(u.lists) {
		return func(dst []columnar.Column) {
			padded.reset(BigInt, len(u.positions))
			for k, position := range u.positions {
				if padded.ints[k] = int64(position) + 1; u.least > 0 && u.lists[0].length(int(u.owners[k])) == 0 {
					padded.nulls()[k] = 1
				}
			}
			w.write(dst, padded)
		}
	}
	return func(dst []columnar.Column) {
		lists := u.lists[path[0]]
		elements, places := lists.children[0].part(path[1:]), mem.Resize(&u.places, len(u.owners))
		if len(u.lists) == 1 && u.least == 0 {
			for k, i := range u.owners {
				places[k] = int32(lists.starts[i]) + u.positions[k]
			}
			w.write(dst, picked.pick(elements, places))
			return
		}
		places, sources := places[:0], mem.Resize(&u.sources, len(places))
		clear(sources)
		for k, i := range u.owners {
			if int(u.positions[k]) < lists.length(int(i)) {
				places = append(places, int32(lists.starts[i])+u.positions[k])
				sources[k] = int32(len(places))
			}
		}
		padded.clear()
		padded.append(null)
		padded.append(picked.pick(elements, places))
		w.write(dst, picked.pick(padded, sources))
	}
}
