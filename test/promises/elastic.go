package promises

import (
	"slices"
	"strings"
)

// checkClosed judges a save that does without some ranks.
func (j *judge) checkClosed(e *entry) {
	h, save, open := &j.log, e.Save, 0
	for rank, c := range save.Checkpoints {
		if !c.Closed {
			open++
			continue
		}
		empty := len(c.unsealed().objects()) == 0 && c.Report == nil && c.Sent == totals{} && c.Received == totals{}
		j.require(EveryRankHere, empty, "%v closes rank %d, and saves some of its work", save.Attempt, rank)
		j.require(SingleHolder, c.Incarnation <= h.floor(rank), "%v closes rank %d below %x, which the log has not barred", save.Attempt, rank, c.Incarnation)
	}
	if least := h.plans[save.Round].Least; open < h.ranks {
		j.require(EveryRankHere, h.elastic && least > 0 && open >= least, "%v is saved by %d of %d ranks, and its plan does not allow that", save.Attempt, open, h.ranks)
	}
}

// floor returns the lowest incarnation that the entries so far let hold a rank.
func (h *history) floor(rank int) uint64 {
	return max(h.floors[rank], h.holders[rank], uint64(h.resumed)<<32)
}

// checkClosing judges the event with which a coordinator closes a rank. Whoever has held that must be barred.
func (j *judge) checkClosing(c *coordinatorState, e Event) {
	_, finished := c.accepted[e.Rank]
	// A checkpoint is dropped if its worker proves to have been replaced before the takeover.
	finished = finished && Holder{e.Rank, c.accepted[e.Rank]}.epoch() == e.Epoch
	j.require(EveryRankHere, e.Attempt == c.due && !finished, "coordinator %d closes rank %d in %v, which is not due, or which it has finished", e.Epoch, e.Rank, e.Attempt)
	j.require(SingleHolder, c.holders[e.Rank] == 0, "coordinator %d closes rank %d, which has a holder", e.Epoch, e.Rank)
	j.require(SingleHolder, c.highest[e.Rank] == 0 || c.highest[e.Rank] < e.Incarnation, "coordinator %d closes rank %d, and does not bar its last holder", e.Epoch, e.Rank)
	for earlier := range j.seen.admitted {
		if earlier.Rank == e.Rank && earlier.epoch() < e.Epoch {
			j.require(SingleHolder, earlier.Incarnation < e.Incarnation, "coordinator %d closes rank %d, and does not bar %v", e.Epoch, e.Rank, earlier)
		}
	}
	c.accepted[e.Rank] = e.Incarnation
}

// takeDiscards takes the files that a plan discards out of the output.
func (j *judge) takeDiscards(e *entry) {
	for round := e.Next.Spared + 1; e.Next.DiscardAll && round <= j.Saved; round++ {
		for _, c := range j.log.saves[round].Save.Checkpoints {
			for _, f := range c.Files {
				delete(j.log.files, f.Key)
			}
		}
	}
	for _, key := range e.Next.Discard {
		j.require(Manifest, e.Save != nil && j.log.made(e.Save.Round, key), "entry %d discards %s, which it does not save", e.Number, key)
		delete(j.log.files, key)
	}
}

// putIn reports whether an object was put in the attempt that e saves, and is no rank's state.
// No checkpoint need list it, since its worker may have died after telling the others of it.
func (j *judge) putIn(e *entry, key string) bool {
	return e != nil && strings.HasPrefix(key, j.statePrefix) && strings.HasSuffix(key, "-put") && j.attemptOf(key) == e.Save.Attempt
}

// mayRestore reports whether an object is the rank's state, or was put in a saved round that an attempt builds on.
func (j *judge) mayRestore(e Event, o Object) bool {
	last := j.log.base[e.Attempt]
	if last != nil && e.Rank < len(last.Save.Checkpoints) && slices.Contains(last.Save.Checkpoints[e.Rank].objects(), o) {
		return true
	}
	for ; last != nil; last = j.log.base[last.Save.Attempt] {
		if j.putIn(last, o.Key) {
			return true
		}
	}
	return false
}
