// Package skew decides which partitions a row goes to.
//
// An ordinary key belongs to the partition that its hash names. A heavy key has a
// Grid of partitions: each of its build rows goes to one line of the grid and each
// probe row to one column, so every pair of them meets in exactly one partition.
// That holds for any grid, and for any set of keys that share it. Samples and
// estimates therefore decide only how even the work is, never the result.
//
// A set begins with a partition for each rank. Any rank may serve any of them later, and keeps them apart.
package skew

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
)

// Side is a table's part in the join.
type Side int

// The build table is held in memory, and the probe table streams past it.
const (
	Build Side = iota
	Probe
)

// Other returns the opposite side.
func (s Side) Other() Side { return Probe - s }

// KeyClass is as much of a key's hash as routing looks at.
type KeyClass uint32

// ClassOf returns the class of a key with that hash.
func ClassOf(hash uint64) KeyClass { return KeyClass(hash >> 32) }

// Grid is Lines x Columns consecutive partitions from First, wrapping around.
type Grid struct {
	_                     struct{} `cbor:",toarray"` // A result may have thousands.
	Class                 KeyClass
	First, Lines, Columns uint16
	// Stay leaves probe rows in their morsel's own partition. It needs one line
	// with a column for every partition.
	Stay bool
}

// MaxRanks is the most partitions that a Grid can name.
const MaxRanks = 1<<16 - 1

// Marshal returns grids as bytes, for a plan.
func Marshal(grids []Grid) []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, grids) // a Grid has a fixed size
	return data
}

// Router routes rows. Goroutines may share it.
type Router struct {
	partitions int
	slots      []Grid // open addressing by class; free if it has no lines
	// filter has a bit set for each grid, and is small enough to stay in a cache.
	filter [filterWords]uint32
	// copied says, by Side, whether any grid sends a row to several partitions.
	copied [2]bool
}

const filterWords = 1 << 13

// NewRouter returns the router for the grids that Marshal wrote.
func NewRouter(partitions int, data []byte) (*Router, error) {
	grids := make([]Grid, len(data)/binary.Size(Grid{}))
	n, err := binary.Decode(data, binary.LittleEndian, grids)
	unfit := func(g Grid) bool {
		return int(g.First) >= partitions || g.Ranks() < 1 || g.Ranks() > partitions || g.Stay && int(g.Columns) < partitions
	}
	if err != nil || n != len(data) || slices.ContainsFunc(grids, unfit) {
		return nil, errors.New("the list of heavy keys is damaged")
	}
	r := &Router{partitions: partitions, slots: make([]Grid, 1<<bits.Len(uint(4*len(grids))))}
	for _, g := range grids {
		*r.find(g.Class) = g
		r.filter[int(g.Class>>5)%len(r.filter)] |= 1 << (g.Class % 32)
		r.copied = [2]bool{Build: r.copied[Build] || g.Columns > 1, Probe: r.copied[Probe] || g.Lines > 1}
	}
	return r, nil
}

// Heavy yields the classes that have a grid.
func (r *Router) Heavy(yield func(KeyClass) bool) {
	for _, g := range r.slots {
		if g.Lines > 0 && !yield(g.Class) {
			return
		}
	}
}

func (r *Router) find(c KeyClass) *Grid {
	mask := len(r.slots) - 1
	for i := int(c); ; i++ {
		if g := &r.slots[i&mask]; g.Lines == 0 || g.Class == c {
			return g
		}
	}
}

// Owners sets the partition that each hash belongs to. It returns the rows whose key may have a
// grid instead, which the caller must route with Of. room is the memory for that list. It
// has no branch on a row: with half of the rows heavy, that would be guessed wrong half of
// the time.
func (r *Router) Owners(hashes []uint64, owners, room []int32) (doubtful []int32) {
	n := uint32(0)
	for row, hash := range hashes {
		c := ClassOf(hash)
		owners[row], room[n] = int32(pick(hash, r.partitions)), int32(row)
		n += r.filter[int(c>>5)%len(r.filter)] >> (c % 32) & 1
	}
	return room[:n]
}

// Owner is Owners for one hash.
func (r *Router) Owner(hash uint64) (partition int, isSure bool) {
	c := hash >> 32
	return pick(hash, r.partitions), r.filter[c>>5%filterWords]>>(c%32)&1 == 0
}

// Targets are Count partitions: First, and each Step further, wrapping around.
type Targets struct{ First, Step, Count int }

// Of returns where a row goes. Its number in its table picks the line or
// column, so it goes the same way on every attempt.
func (r *Router) Of(side Side, hash uint64, row int64, stay int) Targets {
	g := r.find(ClassOf(hash))
	lines, columns := int(g.Lines), int(g.Columns)
	switch {
	case lines == 0:
		return Targets{pick(hash, r.partitions), 0, 1}
	case side == Build:
		return Targets{r.Wrap(int(g.First) + deal(row, lines)*columns), 1, columns}
	case g.Stay:
		return Targets{stay, 0, 1}
	}
	return Targets{r.Wrap(int(g.First) + deal(row, columns)), columns, lines}
}

// Nth returns the ith of some targets.
func (r *Router) Nth(targets Targets, i int) int { return r.Wrap(targets.First + i*targets.Step) }

// Anywhere returns a partition for a row that has no key, so that such rows are spread evenly.
func (r *Router) Anywhere(row int64) int { return deal(row, r.partitions) }

// Wrap brings a partition that has gone past the last, once, back into range.
func (r *Router) Wrap(partition int) int {
	if partition >= r.partitions {
		return partition - r.partitions
	}
	return partition
}

// pick maps the high half of x evenly to a number below n.
func pick(x uint64, n int) int { return int(x >> 32 * uint64(n) >> 32) }

// deal steps by the golden ratio, which spreads a run of rows almost perfectly
// and, unlike a remainder, every second or tenth row as well.
func deal(row int64, n int) int { return pick(uint64(row)*0x9e3779b97f4a7c15, n) }
