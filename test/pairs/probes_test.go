package pairs_test

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"lockstep"
	"lockstep/internal/data/rare"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/planner"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
	"lockstep/internal/exactjson"
	"lockstep/internal/report/event"
)

// probes see what a job really does, whatever it was aimed at: in the plans that workers run, their reports, the job's events and package rare.
type probes struct {
	job *job

	mu     sync.Mutex
	steps  map[string]*step
	rounds map[int]*step // of the last attempt at each
	// first is the build table of the first join, and grouped says that some step has grouped rows early.
	first   string
	grouped bool
	// inOrder is the input that the last step has only looked up, if any.
	inOrder string
	diary   []string
	// alarms are the errors that no fault explains. Recovering from a bug must not hide it.
	alarms []string
}

// A step is one try at a flow.Step, with all that has run in it.
type step struct {
	kinds      map[kind]bool
	paths      map[path]bool
	recoveries map[recovery]bool
	// ranks and memory are those of the workers that began it.
	ranks  int
	memory int64
	// scans says that it has been a lookup, and shuffles that it has been a shuffle.
	scans, shuffles bool
}

func taskOf(common []byte) *plan.Task {
	var task plan.Task
	must(0, exactjson.Unmarshal(common, &task))
	return &task
}

func has(task *plan.Task, action plan.Action) bool {
	return slices.ContainsFunc(task.Work, func(w plan.Work) bool { return w.Action == action })
}

func (p *probes) locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

func (p *probes) note(format string, args ...any) {
	p.locked(func() { p.diary = append(p.diary, fmt.Sprintf(format, args...)) })
}

// watch returns a program that does the same.
func (p *probes) watch(program lockstep.Program) lockstep.Program {
	watched := program
	watched.Step = func(ctx context.Context, r *lockstep.Round) error {
		s := p.begin(r)
		return program.Step(rare.Listen(ctx, func(taken rare.Path) {
			p.locked(func() {
				if taken == rare.RemadeMorsel {
					s.recoveries[remadeMorsel] = true
				} else {
					s.paths[path(taken)] = true
				}
			})
		}), r)
	}
	watched.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		for _, result := range must(lockstep.DecodeAll[plan.Result](s.Reports)) {
			if slices.ContainsFunc(result.SecondCopies, func(c plan.SecondCopy) bool { return c.Won > 0 }) {
				p.locked(func() { p.stepOf(taskOf(s.Plan.Common)).recoveries[secondCopy] = true })
			}
		}
		next, err := program.Plan(ctx, s)
		if err == nil && s.Plan != nil {
			p.locked(func() { p.readCover(s, next.Keep) })
		}
		return next, err
	}
	watched.Replan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		if len(s.Plan.Shares) == s.Ranks && s.Plan.Memory <= s.Memory { // Any other is a part of a resume.
			p.locked(func() { p.stepOf(taskOf(s.Plan.Common)).recoveries[newPlan] = true })
		}
		return program.Replan(ctx, s)
	}
	return watched
}

// readCover notes how the work that counts has come to be done.
func (p *probes) readCover(saved *lockstep.Saved, kept []int) {
	task, seals := taskOf(saved.Plan.Common), must(planner.DecodeSeals(saved.Seals))
	s := p.stepOf(task)
	mark(s.recoveries, leftover, saved.Plan.Retry)
	for _, i := range kept {
		seal := &seals[i]
		isScan := task.Work[seal.Work].Action == plan.Scanning
		mark(s.recoveries, dealtMorsel, seal.Share != seal.Rank && isScan)
		mark(s.recoveries, dealtBuckets, seal.Share != seal.Rank && !isScan)
		mark(s.recoveries, deadSeal, saved.Reports[seal.Rank] == nil || slices.ContainsFunc(seals, func(later schedule.Seal) bool {
			return later.Rank == seal.Rank && later.Worker > seal.Worker
		}))
	}
}

func (p *probes) stepOf(task *plan.Task) *step {
	name := fmt.Sprint(task.Epoch) // After a rollback, it may be another step's.
	for _, t := range task.Query.Tables {
		name += fmt.Sprint(" ", t.URL, t.Rows)
	}
	if p.steps[name] == nil {
		p.steps[name] = &step{kinds: map[kind]bool{}, paths: map[path]bool{}, recoveries: map[recovery]bool{}}
	}
	return p.steps[name]
}

func mark[K comparable](set map[K]bool, key K, is bool) {
	if is {
		set[key] = true
	}
}

// begin notes what a rank is about to run.
func (p *probes) begin(r *lockstep.Round) *step {
	task := taskOf(r.Common())
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.stepOf(task)
	if p.rounds[r.Number()] = s; len(task.Work) == 0 || has(task, plan.Sampling) || has(task, plan.Finishing) {
		return s
	}
	if s.ranks == 0 {
		s.ranks, s.memory = r.Ranks(), r.Memory()
	}
	mark(s.recoveries, resized, s.ranks != r.Ranks() || s.memory != r.Memory())
	mark(s.recoveries, reflagging, has(task, plan.Reflagging))
	s.scans, s.shuffles = s.scans || has(task, plan.Scanning), s.shuffles || has(task, plan.Loading)
	mark(s.paths, fallBack, s.scans && s.shuffles)
	p.readQuery(s, &task.Query)
	return s
}

// readQuery notes what a step's operators and sets show.
func (p *probes) readQuery(s *step, q *plan.Query) {
	own, build, probe := &q.Sets[flow.Own], q.Tables[skew.Build].URL, q.Tables[skew.Probe].URL
	for _, stage := range q.Stages {
		var lookups []*plan.Set
		for _, o := range stage.Operators {
			mark(s.kinds, groups, o.Merge != nil)
			p.grouped = p.grouped || o.Merge != nil && stage.Sink.Spool != nil && p.job.then != windows // The text groups only at its end.
			mark(s.kinds, sorts, o.Sort != nil && !slices.ContainsFunc(stage.Operators, func(o plan.Operator) bool { return o.Window != nil }))
			mark(s.kinds, windows, o.Window != nil)
			mark(s.paths, segments, o.Window != nil && o.Window.Segmented)
			mark(s.paths, unnesting, o.Unnest != nil)
			if o.Lookup != nil {
				lookups = append(lookups, &q.Sets[o.Lookup.Set])
			}
		}
		if len(lookups) == 0 {
			continue
		}
		isBroadcast := slices.ContainsFunc(lookups, func(set *plan.Set) bool { return set.Broadcast != nil })
		mark(s.kinds, p.job.how, isBroadcast || !p.job.twice)
		mark(s.paths, broadcast, isBroadcast)
		mark(s.paths, sifting, isBroadcast && len(lookups) > 1 && !p.job.twice) // The text has one join.
	}
	isJoin := s.kinds[p.job.how]
	if isJoin && p.first == "" {
		p.first = "of " + build
	}
	mark(s.paths, earlyGrouping, p.grouped)
	mark(s.paths, heavyKeys, len(own.Grids) > 0)
	mark(s.paths, mirroring, !p.job.isSQL && isJoin && filepath.IsAbs(build) && p.first != "of "+build)
	// Nothing but a spill has these jobs join two spools, or gather a part of the places.
	mark(s.paths, spill, own.Scale > 1 || own.Key != nil && probe != "" && !filepath.IsAbs(build) && !filepath.IsAbs(probe) && !p.job.twice)
	if p.inOrder = ""; filepath.IsAbs(probe) && filepath.IsAbs(build) && !s.shuffles {
		p.inOrder = filepath.Base(probe)
	}
}

// Write takes one of the job's events.
func (p *probes) Write(line []byte) (int, error) {
	var e event.Event
	must(0, json.Unmarshal(line, &e))
	switch e.Kind {
	case event.RolledBack:
		p.locked(func() { p.rounds[int(e.Round)].recoveries[rollback] = true })
	case event.Evicted, event.Redone:
		if unexplained.MatchString(e.Reason) {
			p.locked(func() { p.alarms = append(p.alarms, e.Reason) })
		}
	default:
		return len(line), nil
	}
	p.note("  %s in round %d, rank %d: %s", e.Kind, e.Round, e.Rank, e.Reason)
	return len(line), nil
}

// unexplained matches why a worker or an attempt is given up if a step has failed, or was not deterministic.
var unexplained = regexp.MustCompile(`^it failed: |the same batches|is not what they received|changed a (reply|batch)`)

// took reports whether a step has taken a route.
func (p *probes) took(r route) (taken bool) {
	p.locked(func() {
		for _, s := range p.steps {
			taken = taken || s.kinds[r.kind] && s.paths[r.path]
		}
	})
	return taken
}

// pairs returns those that have met in one step.
func (p *probes) pairs() map[pair]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	met := map[pair]bool{}
	for _, s := range p.steps {
		for k := range s.kinds {
			for taken := range s.paths {
				for how := range s.recoveries {
					met[pair{route{k, taken}, how}] = true
				}
			}
		}
	}
	return met
}
