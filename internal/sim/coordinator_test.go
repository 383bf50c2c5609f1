package sim

import (
	"slices"
	"strings"
	"time"

	"lockstep/internal/coordinator/detector"
	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// leader is a coordinator: the real machine, and a driver for this world.
type leader struct {
	process
	w      *world
	m      *machine.Machine
	log    joblog.History
	origin time.Duration
	conns  []*controlConn // by Conn, from 1
	// holders is who holds each rank, by this coordinator's own events.
	holders []wire.Incarnation
	// barred is, by rank, the newest worker that any coordinator had admitted when this one took over.
	barred []wire.Incarnation
}

func (w *world) startCoordinator(takeover bool) {
	e := joblog.Entry{Number: w.log.Next(), Job: job, At: w.log.Clock(), Takeover: &joblog.Takeover{
		Spec: joblog.Spec{Ranks: w.config.Ranks, Elastic: w.config.Elastic}, Resumed: !takeover,
	}}
	if e.Number == 1 {
		e.Next = w.plan(nil, nil)
	}
	w.write(e)
	b := &leader{w: w, origin: w.now - e.At, holders: make([]wire.Incarnation, w.config.Ranks), barred: slices.Clone(w.newest)}
	for _, e := range w.log.Entries {
		_ = b.log.Apply(e)
	}
	config := w.config
	config.Takeover = takeover
	b.m = machine.New(config.ForMachine(), &b.log)
	w.leaders = append(w.leaders, b)
	b.do(func() {})
	w.every(&b.process, 2*machine.TickInterval, func() { b.do(b.tick) })
	// A coordinator is slow to notice that it has been replaced.
	w.every(&b.process, 2*time.Second, func() { b.dead = b.log.Epoch != w.log.Epoch })
}

// endless is the Common of a plan that no worker lives to finish.
const endless = "endless"

// plan returns the first plan for the round after a save.
func (w *world) plan(last *joblog.Plan, save *joblog.Save) *joblog.Plan {
	plan, next := w.program.plan(last, save), wire.Round(1)
	if save != nil {
		next += save.Round
	}
	if next == w.tooLong {
		plan.Common = []byte(endless)
	}
	return plan
}

// write is the store's create-once.
func (w *world) write(e joblog.Entry) bool {
	if e.Number != w.log.Next() {
		return false
	}
	if err := w.log.Apply(e); err != nil {
		w.violate("entry %d: %v", e.Number, err)
	}
	if e.Redo != nil && e.Redo.From != e.Redo.Round && !w.lost[e.Redo.Lost] {
		w.violate("promise 2: entry %d withdraws a saved round, and %q is not lost", e.Number, e.Redo.Lost)
	}
	w.opened[w.log.Attempt] = true
	return true
}

func (b *leader) tick() {
	for _, c := range b.m.Late() {
		if l := b.conns[c-1]; !l.cut && !l.worker.dead {
			b.m.Probed(c, time.Hour, 0)
		} else if l.worker.spare {
			b.m.Probed(c, time.Hour, b.w.now-l.worker.heardAt)
		}
	}
	b.m.Tick()
}

// do gives the machine an input, and performs the resulting actions.
func (b *leader) do(input func()) {
	b.m.SetClock(b.w.now - b.origin)
	input()
	actions := b.m.Actions
	b.m.Actions = nil
	for _, a := range actions {
		b.perform(a)
	}
}

func (b *leader) later(input func()) {
	b.w.after(b.w.delay(), func() { b.run(func() { b.do(input) }) })
}

func (b *leader) perform(action machine.Action) {
	w := b.w
	switch a := action.(type) {
	case event.Event:
		w.record(a)
		b.audit(a)
	case machine.Send:
		l := b.conns[a.To-1]
		w.transmit(l, &l.down, &l.worker.process, func() { l.worker.handle(l, a.Message) })
	case machine.Launch:
		var err error
		if w.lostLaunches > 0 && w.now < faultsEndAt && w.rng.Float64() < w.lostLaunches {
			w.seen[launchLost]++
		} else {
			err = w.invoke(wire.Peer(a))
		}
		b.later(func() { b.m.Launched(a.Rank, err) })
	case machine.CheckQuota:
		b.later(func() { b.m.QuotaChecked(a.Rank, w.atQuota()) })
	case machine.Plan:
		next := &joblog.Plan{Common: a.Last.State, State: a.Last.State, ReplaceSlow: true} // which is short enough
		if a.Save != nil {
			w.absent = a.Absent
			next = w.plan(a.Last, a.Save)
		} else if p, ok := w.program.(chores); ok {
			next = p.replan(a)
		}
		b.later(func() { b.m.Planned(next) })
	case machine.Append:
		w.appending++
		w.after(w.delay(), func() { b.append(a.Entry) })
	case machine.Publish:
		if int(b.log.Next()) > len(w.log.Entries)+1 || !b.log.Committed() || b.log.Saved.Round < w.rounds {
			w.violate("promise 1: the output was published before the commit was logged")
		}
		w.after(w.upTo(time.Second), func() { b.run(func() { b.do(b.publish) }) })
	case machine.End:
		excused := w.unrepeatable && strings.Contains(a.Failure.Reason, "not deterministic")
		if b.log.Epoch == w.log.Epoch && !excused {
			w.violate("the job failed: %s", a.Failure.Reason)
		}
		b.leave()
	case machine.Resign:
		b.leave()
	}
}

// publish is a model of package location, which has a simulator of its own.
func (b *leader) publish() {
	w, files := b.w, b.log.Files()
	switch i := slices.IndexFunc(files, func(f joblog.File) bool { return w.lost[f.Key] }); {
	case i >= 0:
		b.m.FileLost(&control.Failure{Recovery: control.RollBack, Lost: files[i].Key})
	case b.log.Next() == w.log.Next():
		w.program.checkOutput(files)
		w.published = true
	}
}

func (b *leader) leave() {
	b.dead = true
	if b.log.Epoch == b.w.log.Epoch {
		b.w.startCoordinator(true)
	}
}

// append is a write that reaches the store, even if its writer has died since.
func (b *leader) append(e joblog.Entry) {
	w, before := b.w, b.w.log.Saved
	w.appending--
	if !w.write(e) {
		b.dead = true
		return
	}
	if b.log.Epoch != w.log.Epoch {
		w.violate("promise 2: the coordinator of epoch %d wrote entry %d after it was replaced", b.log.Epoch, e.Number)
	}
	if e.Save != nil {
		w.program.checkSave(before, e.Save)
	}
	b.later(func() { b.m.Appended(e) })
}

func (b *leader) audit(e event.Event) {
	switch e.Kind {
	case event.Admitted, event.Adopted:
		if b.holders[e.Rank] != 0 {
			b.w.violate("rank %d has two holders", e.Rank)
		}
		if e.Kind == event.Admitted && b.w.byPeer[wire.Peer{Rank: e.Rank, Incarnation: e.Incarnation}] != nil {
			b.w.violate("incarnation %d was issued twice", e.Incarnation)
		}
		if e.Incarnation < b.barred[e.Rank] {
			b.w.violate("promise 4: rank %d goes back to a worker that had been replaced before the takeover", e.Rank)
		}
		b.holders[e.Rank], b.w.newest[e.Rank] = e.Incarnation, max(b.w.newest[e.Rank], e.Incarnation)
	case event.Evicted:
		if strings.HasPrefix(e.Reason, detector.CutOff) {
			b.checkCutOff(wire.Peer{Rank: e.Rank, Incarnation: e.Incarnation})
		}
		if strings.HasPrefix(e.Reason, machine.TooSlow) {
			b.checkStraggler(wire.Peer{Rank: e.Rank, Incarnation: e.Incarnation})
		}
		b.holders[e.Rank] = 0
	case event.Closed:
		b.checkClosed(e.Rank)
	case event.RolledBack:
		if b.log.PlannedFor != len(b.holders) {
			b.w.seen[backOverSizes]++
		}
	case event.Accepted:
		v := b.w.byPeer[wire.Peer{Rank: e.Rank, Incarnation: e.Incarnation}]
		if b.holders[e.Rank] != e.Incarnation || v == nil || !v.finished[wire.Attempt{Round: e.Round, Number: e.Attempt}] {
			b.w.violate("promise 4: rank %d's checkpoint is not its holder's for this attempt", e.Rank)
		}
	}
}
