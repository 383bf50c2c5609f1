package sim

import (
	"math/rand/v2"
	"slices"

	"lockstep/internal/exchange"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
)

// ring is a program of two operations a round. What a rank sends in the second
// depends on what it got in the first, so a replay has to receive those batches again.
// Every batch that it gets ends up in its state.
type ring struct{ w *world }

const operations = 2

func newRing(w *world) program { return ring{w} }

func (p ring) plan(_ *joblog.Plan, save *joblog.Save) *joblog.Plan {
	return &joblog.Plan{Commit: save != nil && save.Round == p.w.rounds, ReplaceSlow: true}
}

func (p ring) begin(v *worker, key string) step { return &ringStep{v: v, state: p.w.durable[key]} }

type ringStep struct {
	v          *worker
	state, got uint64
	op         int
	outbox     outbox
	over       bool
}

// neighbours returns whom a rank sends to, or with direction -1 hears from.
func neighbours(r wire.Rank, ranks, direction int) (some []wire.Rank) {
	for _, d := range []int{1, 2, 3, 37} {
		if d < ranks {
			some = append(some, wire.Rank((int(r)+direction*d+ranks)%ranks))
		}
	}
	return some
}

// messages returns what a rank sends in one operation.
func messages(r wire.Rank, ranks int, round wire.Round, state uint64, salt byte) (all []outgoing) {
	rng := rand.New(rand.NewPCG(state, uint64(r)<<32|uint64(round)))
	for _, to := range neighbours(r, ranks, 1) {
		n := rng.IntN(4)
		for i := range n {
			data := noise[rng.IntN(len(noise)/2)+int(salt):][:batchSizes[rng.IntN(len(batchSizes))]]
			all = append(all, outgoing{to: to, data: data, last: i == n-1 && rng.IntN(2) == 0})
		}
		all = append(all, outgoing{to: to})
	}
	return all
}

// An operation sends at once, or holds its batches back as an all-to-all does:
// until it has made them all, or for as long as the machine's own rules allow.
const (
	uncorked = iota
	corkedWhileSending
	corkedThroughout
	corkings
)

func (s *ringStep) corking() uint64 { return s.state % corkings }

func (s *ringStep) use(b exchange.Batch) { s.got += exchange.Sum(b.Data) }

// tick notes that a step which stays corked is waiting all the same. A real one is corked only while it works.
func (s *ringStep) tick() {
	s.v.waitsCorked = s.corking() == corkedThroughout && len(s.outbox) == 0 && s.v.m.Expecting()
}

func (s *ringStep) advance() bool {
	v, ranks := s.v, s.v.w.config.Ranks
	switch {
	case s.over:
		return false
	case len(s.outbox) > 0:
		if !s.outbox.sendOne(v.m) {
			return false
		}
		if len(s.outbox) == 0 && s.corking() != corkedThroughout {
			v.m.Uncork()
		}
	case v.m.Expecting():
		return false
	case s.op == operations:
		s.over = true
		if !v.start.Replay {
			v.finish(s.state + s.got)
		}
	default:
		s.state, s.got = s.state+s.got, 0
		s.op++
		s.outbox = messages(v.rank, ranks, v.start.Attempt.Round, s.state, v.salt)
		if v.start.Replay && s.op == operations {
			v.m.Open(nil)
		} else {
			v.m.Open(neighbours(v.rank, ranks, -1))
		}
		v.m.Uncork()
		if s.corking() != uncorked {
			v.m.Cork()
		}
	}
	return true
}

// checkSave compares a saved round with the same round computed sequentially.
func (p ring) checkSave(before, save *joblog.Save) {
	w := p.w
	states := make([]uint64, w.config.Ranks)
	if before != nil {
		for r, c := range before.Checkpoints {
			states[r] = w.durable[c.State["state"].Key]
		}
	}
	for r, c := range save.Checkpoints {
		if len(c.Report) == 0 {
			w.violate("promise 2: round %d was saved without rank %d", save.Round, r)
			return
		}
	}
	for range operations {
		next := slices.Clone(states)
		for r, c := range save.Checkpoints {
			for _, l := range messages(wire.Rank(r), len(states), save.Round, states[r], c.Report[0]) {
				if l.data != nil {
					next[l.to] += exchange.Sum(l.data)
				}
			}
		}
		states = next
	}
	for r, c := range save.Checkpoints {
		switch state, ok := w.durable[c.State["state"].Key]; {
		case !ok:
			w.violate("promise 2: round %d was saved before rank %d's checkpoint was durable", save.Round, r)
		case state != states[r]:
			w.violate("promise 1: round %d was saved with a wrong state at rank %d", save.Round, r)
		}
	}
}

// checkOutput requires one file of every rank and round, each made from the
// states in the files of the round before.
func (p ring) checkOutput(files []joblog.File) {
	w := p.w
	if len(files) != int(w.rounds)*w.config.Ranks {
		w.violate("promise 1: %d files are published for %d rounds", len(files), w.rounds)
		return
	}
	var before *joblog.Save
	for i, round := range w.log.Rounds {
		p.checkSave(before, round.Save)
		before = round.Save
		for r, c := range round.Checkpoints {
			if f := files[i*w.config.Ranks+r]; f.Handle != c.State["state"].Key {
				w.violate("promise 1: %s is published, and is of an attempt that was given up", f.Key)
			}
		}
	}
}
