package exec

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"

	"lockstep"
	"lockstep/join/internal/scan"
	"lockstep/join/internal/skew"
)

// stealing is a prototype: it does not survive the death of a worker.
//
// After its last wave every rank enters one more all-to-all, in which it sends its offer as soon
// as it knows that. All ranks then deal out the rows on offer alike, and look those up as one
// more wave, while the late ranks end their files and the others finish theirs.
type stealing struct {
	offered  sync.Once
	offer    chan offer
	finished atomic.Int64 // ranks
	thief    *step
}

// An offer is the rows that a late rank gives away, from the end of its share.
type offer struct {
	Finished bool
	Pieces   []scan.Piece
}

// makeOffer gives away the rows from one on. Only the first call counts.
func (l *lookup) makeOffer(finished bool, from int64) {
	l.offered.Do(func() {
		pieces := slices.Concat(l.share.Probe...)
		pieces = slices.DeleteFunc(pieces, func(p scan.Piece) bool { return p.To <= from })
		if len(pieces) > 0 {
			pieces[0].From = max(pieces[0].From, from)
			l.result.GivenAway = scan.Rows(pieces)
		}
		l.offer <- offer{finished, pieces}
	})
}

// unfinished is Round.Unfinished, which cannot count the ranks that stay in the step.
func (l *lookup) unfinished() int {
	n := l.round.Ranks() - int(l.finished.Load())
	if told := l.round.Unfinished(); told > 0 || n > (l.round.Ranks()+2)/3 || n == l.round.Ranks() {
		return told
	}
	return n
}

func (l *lookup) steal(ctx context.Context) error {
	offers := make([]offer, l.round.Ranks())
	err := l.round.AllToAll(ctx, func(ctx context.Context, out *lockstep.Sender) (err error) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case o := <-l.offer:
			data, _ := json.Marshal(o)
			for i := 0; i < len(offers) && err == nil; i++ {
				err = out.SendLast(ctx, rotation(l.round, i), data)
			}
			return err
		}
	}, lockstep.EachBatch(func(from lockstep.Rank, data []byte) error {
		err := json.Unmarshal(data, &offers[from])
		if offers[from].Finished {
			l.finished.Add(1)
		}
		return err
	}))
	var thieves []lockstep.Rank
	var victims []offer
	for rank, o := range offers {
		if len(o.Pieces) == 0 {
			thieves = append(thieves, lockstep.Rank(rank))
		} else {
			victims = append(victims, o)
		}
	}
	if err != nil || len(victims) == 0 {
		return err
	}
	l.thief = &step{worker: l.worker, Task: l.Task, round: l.round, began: l.began}
	l.thief.Askers, l.thief.LeftoverCost, l.thief.LostLimit = thieves, 0, 0
	l.thief.share.Probe = [][]scan.Piece{loot(victims, slices.Index(thieves, l.round.Rank()), len(thieves))}
	return l.thief.newLookup(ctx, new(scan.Fetcher)).probe(ctx, func(context.Context) error { return nil })
}

// loot returns the rows of the ith of n thieves. They are one range, so that the table stays sorted.
func loot(victims []offer, i, n int) (pieces []scan.Piece) {
	each := int64(n / len(victims))
	if i < 0 || i >= int(each)*len(victims) {
		return nil
	}
	all, nth := victims[i%len(victims)].Pieces, int64(i/len(victims))
	first, rows := all[0].From, scan.Rows(all)
	for _, p := range all {
		p.From, p.To, p.Offset, p.Bytes = max(p.From, first+rows*nth/each), min(p.To, first+rows*(nth+1)/each), 0, 0
		if p.Rows() > 0 {
			pieces = append(pieces, p)
		}
	}
	return pieces
}

// countLoot adds the stolen rows to the rank's result.
func (l *lookup) countLoot() {
	if l.thief != nil {
		r := &l.thief.result
		l.result.Tables[skew.Probe].Add(&r.Tables[skew.Probe])
		l.result.Joined, l.result.Written = l.result.Joined+r.Joined, l.result.Written+r.Written
	}
}
