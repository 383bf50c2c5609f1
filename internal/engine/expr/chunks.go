package expr

import (
	"cmp"

	"lockstep/internal/data/columnar/mem"
)

// Each node keeps its own result, so the memory of a tree grows with its nodes, its rows and their strings. See journal/bugs/long-computed-strings-kill-small-workers.md.
const (
	// Kernels take at most so many rows at once, so that their vectors stay in a core's first cache.
	chunkRows = 1024
	// All nodes together hold about so many values, and so many bytes of strings unless one row has more.
	chunkValues, chunkBytes = 1 << 20, 1 << 20
	// unplannedBytes bounds a string that is computed without a Limit: a constant, or a value of the planner's sample.
	unplannedBytes = 256 << 20
)

// Limit changes e, so that it fails for a row whose strings would take more than so many bytes while it is computed.
func (e *Expr) Limit(bytes int64) {
	e.Walk(func(n *Expr) bool {
		n.roomKiB = uint32(bytes >> 10)
		return true
	})
}

// A chunker says how many rows the kernels of some trees take at once. They reserve a string's bytes from it before they copy them.
type chunker struct {
	mostRows int
	room     int // bytes for one row, or 0 for no limit
	caches   int // that nodes have been allowed

	// These are of the chunk under way. It has no rows if there is none.
	rows, bytes int
	holders     []*vector
}

// tooManyRows is what reserve panics with, to have a chunk cut short.
type tooManyRows struct{}

func newChunker(trees ...*Expr) *chunker {
	nodes, room := 1, 0
	for _, e := range trees {
		e.Walk(func(n *Expr) bool {
			nodes, room = nodes+1, max(room, int(n.roomKiB)<<10)
			return true
		})
	}
	const roomPerValue = 256 // One takes up to 17 bytes, and the nodes themselves may fill most of the room.
	values := min(cmp.Or(room/roomPerValue, chunkValues), chunkValues)
	return &chunker{mostRows: min(max(values/nodes, 1), chunkRows), room: room}
}

// spareSlots returns how large a node's hash table may be however few values it has. Those of thousands of nodes add up.
func (c *chunker) spareSlots() int {
	if c == nil || c.mostRows < chunkRows {
		return 0
	}
	return chunkRows
}

// takeCache reports whether one more node may keep its results for a dictionary's entries. Each such table grows with the dictionary.
func (c *chunker) takeCache() bool {
	const mostCaches = 64
	c.caches++
	return c.caches <= mostCaches
}

// inChunks is for work that calls no kernel.
func inChunks(n int, f func(from, to int)) error { return (&chunker{mostRows: chunkRows}).each(n, f) }

// each is try for each chunk of n rows. A chunk may be begun again with fewer, so f must call all its kernels before it changes anything.
func (c *chunker) each(n int, f func(from, to int)) error {
	return try(func() {
		for from, rows := 0, c.mostRows; from < n; {
			to := min(from+rows, n)
			if !c.attempt(from, to, f) {
				rows = max((to-from)*(chunkBytes/2)/c.bytes, 1)
			} else if from = to; c.bytes < chunkBytes/4 {
				rows = min(2*rows, c.mostRows)
			}
		}
	})
}

func (c *chunker) attempt(from, to int, f func(from, to int)) (fits bool) {
	c.rows, c.bytes, c.holders = to-from, 0, c.holders[:0]
	defer func() {
		c.rows = 0
		if r := recover(); r != nil && r != (tooManyRows{}) {
			panic(r)
		}
	}()
	f(from, to)
	for i := 0; c.bytes > chunkBytes && i < len(c.holders); i++ { // Other trees may need as much for the same row.
		c.holders[i].data = nil
	}
	return true
}

// reserve counts bytes that some vectors are about to hold. Nothing is counted outside a chunk, as for a constant.
func (c *chunker) reserve(bytes int, holders ...*vector) {
	if c == nil || c.rows == 0 {
		return
	}
	switch c.bytes, c.holders = c.bytes+bytes, append(c.holders, holders...); {
	case c.bytes > chunkBytes && c.rows > 1:
		panic(tooManyRows{})
	case c.bytes > c.room && c.room > 0:
		fail("the strings and lists that an expression computes for one row take over %d KiB, and there is room for %d: give the workers more memory", c.bytes>>10, c.room>>10)
	}
}

// reserveFor is reserve for the elements of lists. Unlike strings, it bounds those of a constant too.
func (c *chunker) reserveFor(bytes int) {
	if c.reserve(bytes); bytes > unplannedBytes && (c == nil || c.room == 0) {
		fail("an expression computes a list of %d MiB, and the limit for a constant is %d", bytes>>20, unplannedBytes>>20)
	}
}

// mark returns what is reserved, to which release goes back.
func (c *chunker) mark() (m [2]int) {
	if c != nil {
		m = [2]int{c.bytes, len(c.holders)}
	}
	return m
}

func (c *chunker) release(to [2]int) {
	if c != nil {
		c.bytes, c.holders = to[0], c.holders[:to[1]]
	}
}

func (c *chunker) rowsAtOnce() int {
	if c == nil {
		return chunkRows
	}
	return c.mostRows
}

// reserving returns an operation that first reserves the strings that it will make.
func (c *chunker) reserving(op operation, size func(out *vector, args []*vector) int) operation {
	return func(out *vector, args []*vector) {
		bytes := size(out, args)
		if c.reserve(bytes, out); bytes > unplannedBytes && (c == nil || c.room == 0) {
			fail("an expression computes a string of %d MiB, and the limit for a constant is %d", bytes>>20, unplannedBytes>>20)
		}
		if bytes > chunkBytes && out.kind.isBytes() { // Growing by steps would take several times as much.
			out.data = mem.Fresh(bytes)[:0]
		}
		op(out, args)
	}
}

// copiesBytes is the size of strings that are about as long as their operands together.
func copiesBytes(_ *vector, args []*vector) (bytes int) {
	for _, arg := range args {
		bytes += arg.textBytes()
	}
	return bytes
}

// sharesBytes is that of strings which are parts of an operand.
func sharesBytes(*vector, []*vector) int { return 0 }

// textBytes returns the sum of the lengths of v's strings, if it has those.
func (v *vector) textBytes() (n int) {
	if !v.kind.isBytes() {
		return 0
	}
	for i, start := range v.starts {
		n += v.ends[i] - start
	}
	return n
}
