package exchange

import (
	"math/bits"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

// rotation is a set of ranks that is served in a circle. Each rank starts the
// circle at itself, so at any moment the ranks are serving different peers.
//
// On the grid the circle goes column by column. A sender's batches for one column
// leave by one link, and so can share a write. A receiver's senders in one column
// all have different corners, and so no corner must hold all that it has granted.
type rotation struct {
	row, rows, columns int
	places             []uint64 // a bit for each
	size               int      // how many are set
	cursor             int      // the place from which take looks for the next
}

func newRotation(self wire.Rank, t route.Topology) rotation {
	rows := (t.Ranks + t.Columns - 1) / t.Columns
	r := rotation{row: int(self / t.Columns), rows: int(rows), columns: int(t.Columns), places: make([]uint64, (rows*t.Columns+63)/64)}
	r.cursor = r.place(self) + r.rows
	return r
}

// place numbers the ranks by column, and in each from this rank's row on.
func (r *rotation) place(rank wire.Rank) int {
	return int(rank)%r.columns*r.rows + (int(rank)/r.columns-r.row+r.rows)%r.rows
}

func (r *rotation) rankAt(place int) wire.Rank {
	return wire.Rank((place+r.row)%r.rows*r.columns + place/r.rows)
}

func (r *rotation) add(rank wire.Rank) {
	place := r.place(rank)
	word, bit := &r.places[place/64], uint64(1)<<(place%64)
	if *word&bit == 0 {
		*word |= bit
		r.size++
	}
}

// take removes the next rank from a rotation that is not empty.
func (r *rotation) take() wire.Rank {
	for {
		i := r.cursor / 64 % len(r.places)
		rest := r.places[i] >> (r.cursor % 64) << (r.cursor % 64)
		if rest == 0 {
			r.cursor = (i + 1) * 64
			continue
		}
		bit := bits.TrailingZeros64(rest)
		r.places[i] &^= 1 << bit
		r.size--
		r.cursor = i*64 + bit + 1
		return r.rankAt(i*64 + bit)
	}
}

// turns is a rotation for requests and one for replies, which alternate. Replies leave
// along the column, so it is those for one row that can share a write.
type turns struct {
	requests, replies rotation
	replied           bool // at the last turn
}

func newTurns(self wire.Rank, t route.Topology) turns {
	return turns{requests: newRotation(self, t), replies: newRotation(self, route.NewTopology(int(t.Ranks), false))}
}

func (t *turns) size() int { return t.requests.size + t.replies.size }

func (t *turns) add(rank wire.Rank, kind wire.Kind) {
	if kind == wire.Reply {
		t.replies.add(rank)
	} else {
		t.requests.add(rank)
	}
}

func (t *turns) take() wire.Rank {
	if t.replied = t.requests.size == 0 || t.replies.size > 0 && !t.replied; t.replied {
		return t.replies.take()
	}
	return t.requests.take()
}
