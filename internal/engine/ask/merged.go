package ask

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"lockstep"
)

// When every rank has a small request for every other, a call for each pair costs far more than it carries. So on the grid an asker
// gives all of its requests for one column to a corner there, as one bundle. The corner merges its row's bundles into one call
// for each server, and divides the replies again. A rank's calls then grow with the square root of the ranks.
//
// That is only a first try. A corner gives up on a server that is overdue, and an asker on a corner. Those requests are then made
// one by one, as any others. Only they show who is late. See journal/merged-requests.md.
const (
	// Requests are worth merging if replies should have SmallReply bytes at most. With a few kilobytes the
	// links matter more than the calls, and they stand idle while a corner waits for a whole column.
	SmallReply = 512
	// LargestMerged is the most that such a request may have, and should ask for. A reply of twice that is not passed on.
	LargestMerged = 32 << 10
)

// A Parcel is a request or a reply, with its server or, on the way from a corner, its asker.
type Parcel struct {
	Rank int
	Data []byte
	// author is the incarnation of the worker that made it.
	author uint64
}

// current returns the data of a parcel that has come by a corner, or nil if its author has been replaced. The corner may not have known.
func (a *Asker) current(p Parcel) []byte {
	if uint(p.Rank) >= uint(a.Ranks()) || p.author < a.round.Incarnation(lockstep.Rank(p.Rank)) {
		return nil
	}
	return p.Data
}

func (a *Asker) incarnation() uint64 { return a.round.Incarnation(a.round.Rank()) }

// A Topic is the same for the requests that ranks make at one point of their work. A server answers those one after
// another, so the answer to none may depend on another's being received.
type Topic struct {
	Kind   Kind
	Number uint64
}

// Merges reports whether small requests are worth merging. Through the store that would double their wait.
func (a *Asker) Merges() bool { return a.Columns > 1 && a.Latency() == 0 }

// Merged tries to get the first page of some of the group's requests, in bundles. It calls each once for every one, from the caller's
// goroutine, with the Request to go on with. If reply is nil, that page must still be asked for.
func (g *Group) Merged(ctx context.Context, topic Topic, requests []Parcel, each func(i int, q *Request, reply []byte) error) error {
	a, author := g.asker, g.asker.incarnation()
	byColumn := make([]*bundle, a.Columns) // beginning with the next
	for i, r := range requests {
		if r.Rank == a.Rank() || len(r.Data) > LargestMerged || a.Late(r.Rank) {
			if err := each(i, g.Request(), nil); err != nil {
				return err
			}
			continue
		}
		b := &byColumn[(r.Rank+a.Columns-1-a.Rank()%a.Columns)%a.Columns]
		if *b == nil {
			*b = &bundle{}
		}
		(*b).add(i, Parcel{r.Rank, r.Data, author})
	}
	bundles := slices.DeleteFunc(byColumn, func(b *bundle) bool { return b == nil })
	for _, b := range bundles {
		b.to = a.cornerFor(b.parcels)
	}
	head := binary.LittleEndian.AppendUint64([]byte{toCorner, topic.Kind}, topic.Number)
	return a.callAll(ctx, head, bundles, 1, func(i int, p Parcel, took time.Duration) error {
		reply := a.current(p)
		return each(i, &Request{group: g, waited: took, byPeer: reply != nil}, reply)
	})
}

// cornerFor returns the corner for some requests of one column. It is this rank or one of the servers, so that
// the asker depends on nobody else: the one in its own row, or else in the next that has one.
func (a *Asker) cornerFor(requests []Parcel) int {
	column := a.Rank() % a.Columns
	if requests[0].Rank%a.Columns == column {
		return a.Rank()
	}
	distance := func(p Parcel) int { return (p.Rank - (a.Rank() - column) + a.Ranks()) % a.Ranks() }
	return slices.MinFunc(requests, func(p, q Parcel) int { return distance(p) - distance(q) }).Rank
}
