package sim

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/coordinator/machine"
	"lockstep/internal/exchange"
	"lockstep/internal/joblog"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// These count, among a world's events, what this file draws.
const (
	resized       event.Kind = "resumed with another number of ranks"
	backOverSizes event.Kind = "rolled back to a round of another size"
	fileDiscarded event.Kind = "file discarded"
)

const mostElasticRanks = 25

func TestSeedsWithAnyNumberOfWorkers(t *testing.T) {
	runSeeds(t, func(seed uint64) setup {
		s := setup{newChores, min(ranksOf(seed), mostElasticRanks), int(seed/27%2) * sparesOf(seed)}
		if seed%5 == 0 {
			s.program = newRingOnAQuota
		}
		return s
	}, event.Closed, event.Throttled, resized, backOverSizes, fileDiscarded)
}

// newRingOnAQuota is a program that needs all of its ranks, and may have to wait for them.
func newRingOnAQuota(w *world) program {
	w.drawQuota(func() int { return w.config.Ranks + w.config.Spares })
	return newRing(w)
}

// chores is an elastic program. Any rank can do a chore, and its file has a bit for each that it did.
// A plan's State has those that are left, and its Shares those of the round.
type chores struct {
	w     *world
	least int
}

const choresPerRound = 12

func newChores(w *world) program {
	p := chores{w, 1 + w.rng.IntN(w.config.Ranks)}
	w.config.Elastic, w.lostLaunches = true, pick(w, 0, 0, 0.2)
	if w.rng.IntN(3) > 0 {
		w.drawQuota(p.needed)
	}
	for range w.rng.IntN(4) {
		w.after(w.upTo(pick(w, faultsEndAt, faultsEndAt/4)), pick(w, w.resize, w.resize, w.runAgain, w.loseNewestEntry, w.forgetReplacement))
	}
	return p
}

// resize runs the command again with another number of workers. The earlier ones live on, without their rendezvous.
func (w *world) resize() {
	w.seen[resized]++
	for _, b := range w.leaders {
		b.dead = true
	}
	for _, v := range w.workers {
		if v.noRendezvous = true; v.conn != nil {
			v.conn.cut = true
		}
	}
	w.config.Ranks = 1 + w.rng.IntN(min(2*w.config.Ranks, mostElasticRanks))
	w.topology, w.registered = route.NewTopology(w.config.Ranks, pick(w, true, false)), make([]*worker, mostElasticRanks)
	w.newest = append(w.newest, make([]wire.Incarnation, mostElasticRanks-len(w.newest))...)
	if pick(w, true, false) {
		w.loseObjects()
	}
	w.startCoordinator(false)
}

func (p chores) needed() int { return min(p.least, p.w.config.Ranks) }

func (p chores) deal(left []byte, absent []wire.Rank) *joblog.Plan {
	w := p.w
	plan := &joblog.Plan{State: left, Shares: make([][]byte, w.config.Ranks), Least: p.needed(), Commit: len(left) == 0}
	var present []wire.Rank
	for r := range wire.Rank(w.config.Ranks) {
		if !slices.Contains(absent, r) {
			present = append(present, r)
		}
	}
	if len(present) == 0 {
		w.violate("a plan is told that all ranks are absent")
		return plan
	}
	for _, chore := range left[:min(choresPerRound, len(left))] {
		r := pick(w, present...)
		plan.Shares[r] = append(plan.Shares[r], chore)
	}
	return plan
}

func (p chores) replan(asked machine.Plan) *joblog.Plan {
	return p.deal(asked.Last.State, asked.Absent)
}

func (p chores) plan(last *joblog.Plan, save *joblog.Save) *joblog.Plan {
	w := p.w
	if last == nil {
		all := make([]byte, int(w.rounds)*choresPerRound)
		for i := range all {
			all[i] = byte(i)
		}
		return p.deal(all, nil)
	}
	var done uint64
	var discard []string
	for _, c := range save.Checkpoints {
		for _, f := range c.Files {
			if w.now < faultsEndAt && w.rng.IntN(10) == 0 {
				w.seen[fileDiscarded]++
				discard = append(discard, f.Key)
			} else {
				done |= w.durable[f.Handle]
			}
		}
	}
	plan := p.deal(slices.DeleteFunc(slices.Clone(last.State), func(chore byte) bool { return done&(1<<chore) != 0 }), w.absent)
	plan.Discard = discard
	return plan
}

func (p chores) checkSave(_, save *joblog.Save) {
	w, finished := p.w, 0
	for r, c := range save.Checkpoints {
		if !c.Closed {
			finished++
		} else if len(c.Objects()) > 0 {
			w.violate("promise 5: rank %d is closed in %v, though it has saved something", r, save.Attempt)
		}
	}
	if plan := w.log.Rounds[save.Round-1].Plan; finished < plan.Least || len(plan.Shares) != len(save.Checkpoints) {
		w.violate("promise 5: %v is saved by %d of %d ranks, and was planned for %d of %d", save.Attempt, finished, len(save.Checkpoints), plan.Least, len(plan.Shares))
	}
}

// checkClosed requires that the log bars all who have held a rank, as far as this coordinator is in charge.
func (b *leader) checkClosed(r wire.Rank) {
	w := b.w
	if b.holders[r] != 0 || b.log.Epoch == w.log.Epoch && w.newest[r] != 0 && w.log.Floor(r) <= w.newest[r] {
		w.violate("promise 5: rank %d is closed, and its worker is not barred", r)
	}
}

func (p chores) checkOutput(files []joblog.File) {
	var done uint64
	for _, f := range files {
		if done&p.w.durable[f.Handle] != 0 {
			p.w.violate("promise 1: %s has a chore that another file has", f.Key)
		}
		done |= p.w.durable[f.Handle]
	}
	if done != 1<<(p.w.rounds*choresPerRound)-1 {
		p.w.violate("promise 1: only the chores %b are published", done)
	}
}

// choreStep works for a while, or leaves its share if it has come late. It may then rest until all have.
type choreStep struct {
	v           *worker
	done        uint64
	until       time.Duration
	rests, over bool
}

func (p chores) begin(v *worker, _ string) step {
	w := p.w
	for r, known := range v.known {
		if known < v.startedBy.barred[r] && wire.Rank(r) != v.rank {
			w.violate("promise 4: %v begins %v, and does not fence a worker that rank %d had lost before the takeover", v.self, v.start.Attempt, r)
		}
	}
	s := &choreStep{v: v, rests: pick(w, true, false), over: v.start.Replay}
	if v.start.Age < time.Second {
		s.until = w.now + w.upTo(time.Second)
		for _, chore := range v.start.Share {
			s.done |= 1 << chore
		}
	}
	return s
}

func (s *choreStep) advance() bool {
	v := s.v
	if s.over || v.w.now < s.until {
		return false
	}
	if v.rested = s.rests; !s.rests || v.allRested == v.start.Attempt {
		s.over = true
		v.finish(s.done)
	}
	return false
}

func (*choreStep) use(exchange.Batch) {}
func (*choreStep) tick()              {}
