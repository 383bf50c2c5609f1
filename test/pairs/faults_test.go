package pairs_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"lockstep"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/op/scan/scantest"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/exactjson"
	"lockstep/internal/proto/control"
)

const byTheTest = "the test wants it"

var errStopped = errors.New("the job is stopped, since " + byTheTest)

// A mishap befalls one rank's first worker in a round.
type mishap string

const (
	comesLate     mishap = "comes late"
	diesOnTheWay  mishap = "dies on the way"
	diesAtTheEnd  mishap = "dies at the end"
	losesAnObject mishap = "dies, and an object is lost"
	stopsTheJob   mishap = "stops the job"
)

// faults are those of one job. They are drawn round by round, and know nothing of its aim. Only force does.
type faults struct {
	job    *job
	aim    route
	probes *probes
	out    string

	mu       sync.Mutex
	random   *rand.Rand
	platform *lockstep.InProcess
	due      map[lockstep.Rank]mishap // in the round last planned
	// So many are left, so that the job ends, and stays within the coordinator's own limits.
	rounds, stops, losses, newPlans, shortages int
	epoch                                      int // the last that was given some more
}

// afflictedSteps is enough to reach the parts of a spilled join.
const afflictedSteps = 6

// afflict returns a program whose runs on some platform have the faults.
func (f *faults) afflict(program lockstep.Program, platform *lockstep.InProcess) lockstep.Program {
	f.platform, f.newPlans = platform, 2
	afflicted := program
	afflicted.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		places, void, err := f.afterRound(s)
		if err != nil {
			return nil, err
		}
		if f.job.smallRounds {
			s.ReplayBuffer = 16 * plan.KiB
		}
		next, err := program.Plan(ctx, s)
		if err == nil {
			next.Discard = slices.Compact(slices.Sorted(slices.Values(append(void, next.Discard...))))
			for i, kept := range next.Keep {
				next.Keep[i] = places[kept]
			}
			f.beforeRound(next)
		}
		return next, err
	}
	afflicted.Replan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		f.mu.Lock()
		s.Crashed = oneIn(f.random, 4)
		f.mu.Unlock()
		next, err := program.Replan(ctx, s)
		if err == nil {
			f.beforeRound(next)
		}
		return next, err
	}
	afflicted.Deal = func(s *lockstep.Saved) (lockstep.Dealer, error) { return f.dealer(s, program.Deal) }
	afflicted.Step = func(ctx context.Context, r *lockstep.Round) error { return f.step(ctx, r, program.Step) }
	return afflicted
}

// afterRound changes what the planner learns of a round, as the coordinator or a rank could have. It returns the places that the remaining seals had, and the committed files that do not count then.
func (f *faults) afterRound(s *lockstep.Saved) (places []int, void []string, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if s.Plan == nil {
		return nil, nil, nil
	}
	rank := f.random.IntN(s.Ranks)
	lostFrom := len(s.Seals)
	report := func(what string, instead []byte) {
		if s.Reports[rank], lostFrom = instead, 0; instead == nil && oneIn(f.random, 2) {
			lostFrom = f.random.IntN(len(s.Seals) + 1)
		}
		its := regexp.MustCompile(fmt.Sprintf(`^part-(at\d+-)?%05d-`, rank))
		void = slices.DeleteFunc(slices.Clone(s.Files), func(name string) bool { return !its.MatchString(name) })
		f.probes.note("  rank %d %s, without its seals from %d of %d on", rank, what, lostFrom, len(s.Seals))
	}
	switch word, draw := f.force(s), f.random.IntN(12); {
	case word != nil:
		report("has no room", lockstep.Encode(*word))
	case f.rounds <= 0:
	case draw < 2 && f.newPlans > 0:
		f.newPlans--
		return nil, nil, &control.Failure{Recovery: control.Redo, Reason: byTheTest}
	case draw == 2 && has(taskOf(s.Plan.Common), plan.Filling) && !s.Plan.Retry && s.Reports[rank] != nil:
		result := must(lockstep.Decode[plan.Result](s.Reports[rank]))
		result.Lasting = time.Second
		s.Reports[rank] = lockstep.Encode(result)
		f.probes.note("  the pass is given up")
	case draw >= 8 && s.Plan.Least > 0 && s.Plan.Least < len(slices.DeleteFunc(slices.Clone(s.Reports), func(r []byte) bool { return r == nil })):
		if report("is closed", nil); draw >= 10 && len(s.Absent) == 0 {
			s.Absent = []lockstep.Rank{lockstep.Rank(rank)}
		}
	}
	all := s.Seals
	s.Seals = nil
	for i, seal := range all {
		if i < lostFrom || int(seal.Rank) != rank {
			s.Seals, places = append(s.Seals, seal), append(places, i)
		}
	}
	return places, void, nil
}

// force returns a report of too little room, if the job's aim needs one, and now and then if not. Tables can cause that only by
// deceiving the planner, and then in their first round. This way it comes in any.
func (f *faults) force(s *lockstep.Saved) *plan.Result {
	task := taskOf(s.Plan.Common)
	mayBeLast := has(task, plan.Deciding) || f.job.isSQL
	if f.shortages == 0 || task.Query.Sets[flow.Own].Buckets == 0 || len(task.Work) == 0 || has(task, plan.Sampling) {
		return nil
	}
	aim := f.aim.path
	if f.probes.took(f.aim) {
		if aim = oneOf(f.random, spill, fallBack); !oneIn(f.random, 16) {
			return nil
		}
	} else if !mayBeLast && oneIn(f.random, 2) {
		return nil
	}
	switch {
	case task.Query.Tables[skew.Build].Rows == 1: // A job must fail if one row has no room. No table of these jobs has such a row.
	case aim == fallBack && has(task, plan.Scanning):
		f.shortages--
		return &plan.Result{Left: plan.Unanswered, Refused: true}
	case aim == mirroring, aim == spill:
		f.shortages--
		return &plan.Result{Overflow: plan.Overflow{Footprint: 1.1 * plan.PartitionRoom(s.Memory), Memory: s.Memory}}
	}
	return nil
}

// beforeRound draws a round's mishaps, and shrinks its buffers if the job asks for that.
func (f *faults) beforeRound(next *lockstep.Plan) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.due = map[lockstep.Rank]mishap{}; next.Commit {
		return
	}
	task := taskOf(next.Common)
	var actions []plan.Action
	for _, w := range task.Work {
		if actions = append(actions, w.Action); f.job.tinyBuffers && w.Again != nil {
			shrink(w.Again)
		}
	}
	if f.job.tinyBuffers {
		shrink(&task.Sizes)
	}
	if len(task.Work) == 1 && task.Query.Stages[max(task.Work[0].Stage, 0)].Sink.Spool != nil && has(task, plan.Scanning) && task.Query.Sets[flow.Own].Buckets == 0 {
		if inFourWaves(next.Shares); f.job.tinyBuffers { // as on slow links
			task.Query.Stages[0].Sink.Spool.Codec = parquet.Zstd
		}
	}
	if len(next.Shares) > 1 && oneIn(f.random, 2) { // as in a long round
		task.LateStart = 200 * time.Millisecond
	}
	next.Common = must(exactjson.Marshal(task))
	if f.rounds--; task.Epoch > f.epoch && task.Epoch <= afflictedSteps {
		f.epoch, f.rounds, f.stops, f.losses = task.Epoch, max(f.rounds, 4), max(f.stops, 1), max(f.losses, 1)
	}
	if next.Retry && f.rounds > 0 && oneIn(f.random, 3) { // One recovery meets another.
		f.due[0] = stopsTheJob
	}
	for n := oneOf(f.random, 0, 0, 1, 1, 1, 2); n > 0 && f.rounds > 0; n-- {
		m := oneOf(f.random, comesLate, comesLate, comesLate, diesOnTheWay, diesAtTheEnd, losesAnObject, losesAnObject, stopsTheJob, stopsTheJob)
		f.due[lockstep.Rank(f.random.IntN(len(next.Shares)))] = m
	}
	f.probes.note("epoch %d, %s: %v, without %v; %v", task.Epoch, next.Label, actions, task.Away, f.due)
}

// inFourWaves gives a spool several seals, as one of a large table has.
func inFourWaves(shares [][]byte) {
	for rank := range shares {
		var share plan.Share
		must(0, share.Decode(shares[rank]))
		share.Morsels[0] = scantest.Halves(scantest.Halves(share.Morsels[0]))
		shares[rank] = must(share.Encode())
	}
}

func shrink(z *plan.Sizes) {
	z.Matchers, z.Window, z.BatchRows, z.BatchBytes, z.MatchRows = 2, 64*plan.KiB, 500, 16*plan.KiB, 700
	z.Pending, z.Message, z.GroupBytes = 32*plan.KiB, 4*plan.KiB, 128*plan.KiB
}

// take returns a rank's mishap, once, and a number from 0 to 1 for its timing.
func (f *faults) take(r *lockstep.Round) (mishap, float64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	m := f.due[r.Rank()]
	delete(f.due, r.Rank())
	switch {
	case m == stopsTheJob && f.stops > 0 && r.Number() > 1:
		f.stops--
	case m == losesAnObject && f.losses > 0 && f.loseObject(r):
		f.losses--
	case m == stopsTheJob, m == losesAnObject:
		m = ""
	}
	return m, f.random.Float64()
}

// loseObject removes one that a rank's share names: its buckets, their flags or a spool.
func (f *faults) loseObject(r *lockstep.Round) bool {
	var share plan.Share
	must(0, share.Decode(r.Share()))
	var keys []string
	for _, stored := range slices.Concat(share.Saved, share.Flags) {
		keys = append(keys, must(lockstep.Decode[struct{ Object lockstep.Object }](stored.Where)).Object.Key)
	}
	for _, m := range slices.Concat(share.Morsels...) {
		for _, piece := range m.Pieces {
			if piece.Section != nil {
				keys = append(keys, piece.Section.Object.Key)
			}
		}
	}
	return len(keys) > 0 && os.Remove(filepath.Join(f.out, oneOf(f.random, keys...))) == nil
}

func (f *faults) step(ctx context.Context, r *lockstep.Round, step lockstep.Step) error {
	m, part := f.take(r)
	switch platform := f.platform; m {
	case stopsTheJob:
		return lockstep.Fatal(errStopped)
	case comesLate:
		select {
		case <-time.After(time.Duration((0.6 + part) * float64(time.Second))):
		case <-ctx.Done():
			return ctx.Err()
		}
	case diesOnTheWay:
		time.AfterFunc(time.Duration(part*float64(40*time.Millisecond)), func() { platform.Kill(r.Rank()) })
	case diesAtTheEnd, losesAnObject:
		if m == diesAtTheEnd {
			if err := step(ctx, r); err != nil {
				return err
			}
		}
		platform.Kill(r.Rank())
		<-ctx.Done()
		return ctx.Err()
	}
	return step(ctx, r)
}
