package machine

import (
	"fmt"
	"slices"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
)

// How much may go wrong in one round before the job is failed.
const (
	maxDiverged = 3
	maxTouched  = 3
	// maxExchangeLosses attempts at a round may find an exchanged object gone or damaged.
	maxExchangeLosses = 5
)

// open tells the ranks to start the log's current attempt, unless that was planned for other workers.
func (m *Machine) open() {
	if reason := m.whyPlanIsUnfit(); reason != "" {
		if m.phase == gathering {
			m.sendRoster()
		}
		m.replan(m.log.Plan, reason)
		return
	}
	var roster []wire.Incarnation
	if m.phase == gathering {
		roster, m.changes = m.roster(), nil
	}
	fresh := m.phase != gathering || !m.config.Takeover
	m.phase, m.opened = running, m.now
	m.callRoll()
	m.record(event.Event{Kind: event.Opened, Rank: event.NoRank})
	for r := range m.ranks {
		m.ranks[r].lostWorker, m.ranks[r].sitsOut, m.ranks[r].faults.cost = false, fresh && m.ranks[r].leaving, 0
		if !m.ranks[r].leaving {
			m.send(wire.Rank(r), control.Down{Roster: roster, Changes: m.changes, Missing: m.missingNews(&m.ranks[r].holder), Start: m.start(wire.Rank(r))})
		}
	}
	m.changes = nil
	again := m.log.Attempt.Round <= m.openedRound || m.openedRound == 0 && m.log.Epoch > 1
	if m.openedRound = m.log.Attempt.Round; m.config.NewDealer != nil {
		m.attempt.dealer = m.config.NewDealer(m.log.Plan, again)
		m.deal()
	}
}

func (m *Machine) whyPlanIsUnfit() string {
	switch {
	case m.log.PlannedFor != len(m.ranks):
		return joblog.OtherSize
	case m.log.Plan.Memory > m.config.Memory:
		return joblog.LessMemory
	case m.crashed && m.log.Plan.Memory > 0:
		return joblog.Crashed
	case m.log.Plan.Memory > 0 && m.log.Plan.Exchange != "" && m.log.Plan.Exchange != string(m.Exchange()):
		return joblog.OtherExchange
	}
	return ""
}

// replan asks for a plan in the place of last or, if that is nil, for the job's first.
func (m *Machine) replan(last *joblog.Plan, reason string) {
	m.phase, m.replanning, m.crashed = writing, reason, false
	m.do(Plan{Last: last, Absent: m.absentRanks(), Crashed: reason == joblog.Crashed, Disturbed: reason == joblog.Disturbed})
}

func (m *Machine) start(r wire.Rank) *control.Start {
	start := &control.Start{
		Attempt: m.log.Attempt, Opener: m.log.OpenerOf(m.log.Attempt), Common: m.log.Plan.Common, Share: m.shareOf(r), MayClose: m.mayClose(), FirstFile: m.attempt.nextFiles[r],
		Replay: m.attempt.checkpoints[r] != nil, Replaced: m.ranks[r].lostWorker, AfterLoss: m.attempt.loss.reason != "", Milestone: m.commonMilestone(r),
		ViaStore: m.log.Plan.Exchange == string(control.ViaStore),
	}
	if m.gathered {
		start.Age = m.headStart()
	}
	if m.log.Saved != nil && !m.config.Elastic {
		start.State = m.log.Saved.Checkpoints[r].State
	}
	return start
}

func (m *Machine) onMilestone(r wire.Rank, passed *control.Milestone) {
	s := &m.ranks[r]
	if passed != nil && (s.milestone == nil || s.milestone.State != passed.State) {
		m.record(event.Event{Kind: event.Passed, Rank: r, Incarnation: s.incarnation, Checkpoint: []event.Object{event.Object(passed.State)}})
	}
	s.milestone = passed
}

// commonMilestone returns a rank's milestone if all ranks are at one of that name. Should
// that prove untrue, the exchange finds a stream missing, and the round is redone.
func (m *Machine) commonMilestone(r wire.Rank) *control.Milestone {
	own := m.ranks[r].milestone
	for i := 0; own != nil && i < len(m.ranks); i++ {
		if other := m.ranks[i].milestone; other == nil || other.Name != own.Name {
			return nil
		}
	}
	return own
}

// onDone accepts a checkpoint. The rank then stays finished whatever becomes
// of its holder: with workers dying all the time, a round that waited for a
// moment at which all of them were finished and alive would never be saved.
func (m *Machine) onDone(r wire.Rank, attempt wire.Attempt, done *joblog.Checkpoint) {
	// A survivor may have finished before this coordinator opens the round.
	if m.phase == writing || attempt != m.log.Attempt || m.attempt.checkpoints[r] != nil {
		return
	}
	c := *done
	c.Incarnation, c.At, c.Seals = m.ranks[r].incarnation, m.now, nil
	m.attempt.accept(r, &c)
	m.record(event.Event{Kind: event.Accepted, Rank: r, Incarnation: c.Incarnation, Checkpoint: c.Objects()})
	if m.attempt.finished == len(m.ranks) {
		m.saveRound()
	} else {
		m.closeAbsent()
	}
}

// saveRound has the next round planned, now that every rank has a checkpoint, if those add up.
func (m *Machine) saveRound() {
	if m.enforceLimits() {
		return
	}
	save := &joblog.Save{Attempt: m.log.Attempt, Opened: m.opened}
	var sent, received wire.Totals
	for _, c := range m.attempt.checkpoints {
		sent.Add(c.Sent)
		received.Add(c.Received)
		save.Checkpoints = append(save.Checkpoints, *c)
	}
	if sent != received {
		m.onDivergence(fmt.Sprintf("what the ranks sent (%+v) is not what they received (%+v)", sent, received))
		return
	}
	m.phase, m.saving, m.ranOnce = writing, save, nil
	if !m.mayHaveRunTwice() {
		m.ranOnce = &save.Attempt
	}
	m.do(Plan{Last: m.log.Plan, Save: save, Seals: m.attempt.seals, Absent: m.absentRanks(), Disturbed: m.wasDisturbed()})
}

func (m *Machine) onFailure(r wire.Rank, attempt wire.Attempt, f *control.Failure) {
	switch f.Recovery {
	case control.Fail, control.Refuse:
		// Two cases cost only the worker: a failure while replaying a round that
		// is complete already, and a replacement that cannot join the mesh of a job
		// that is under way, since the next may be behind a better NAT.
		underWay := m.log.Advanced > m.began || m.log.SavedSinceResume()
		if attempt.Round == 0 && !underWay || attempt.Round == m.log.Attempt.Round && m.saving == nil {
			m.Fail(f)
		} else {
			m.evict(r, f.Reason)
		}
	case control.Redo, control.Diverged, control.Late:
		switch late := f.Recovery == control.Late; {
		case late && m.ranOnce != nil && attempt == *m.ranOnce: // No replay explains it, so the save lacks a result.
			m.fail(f.Reason)
		case late && attempt == m.log.Attempt && m.saving != nil:
			m.attempt.deferredRedo = f
		case attempt != m.log.Attempt || m.phase == writing: // The attempt is over anyway.
		case m.phase == gathering:
			m.attempt.deferredRedo = f // The worker will not say it again.
		default:
			m.onRedo(f)
		}
	case control.RollBack:
		switch {
		case attempt != m.log.Attempt || m.phase == writing: // The worker is about to be sent another attempt.
		case m.phase == gathering:
			m.evict(r, f.Reason) // Its replacement will find the same.
		default:
			m.rollBack(f)
		}
	case control.Dropped:
		m.fail(f.Reason)
	case control.Move:
		m.onUnmounted(r, f.Reason)
	default:
		// The coordinator itself removes the uploads of an attempt that is over.
		if f.Lost != "" && (attempt != m.log.Attempt || m.phase == writing) {
			return
		}
		if f.Recovery == control.Outage {
			m.onOutage(r, attempt, f)
		} else {
			m.onError(r, f)
		}
	}
}

func (m *Machine) onRedo(f *control.Failure) {
	switch late := f.Recovery == control.Late; {
	case late && !m.mayHaveRunTwice():
		m.fail(f.Reason)
		return
	case late && m.replaced:
		m.redo("a handler made a result after its step had returned, perhaps for a replacement", nil)
		return
	case late, f.Recovery == control.Diverged:
		m.onDivergence(f.Reason)
		return
	}
	if f.Lost != "" {
		m.setbacks.losses++
	}
	if m.setbacks.losses >= maxExchangeLosses {
		m.fail(fmt.Sprintf("in %d attempts at round %d, the store lost what the workers exchanged: %s", m.setbacks.losses, m.log.Attempt.Round, f.Reason))
		return
	}
	m.redo(f.Reason, nil)
}

func (m *Machine) onDivergence(reason string) {
	m.setbacks.diverged++
	if m.setbacks.diverged >= maxDiverged {
		m.fail(fmt.Sprintf("round %d did not add up in %d attempts, so its step is not deterministic: %s",
			m.log.Attempt.Round, m.setbacks.diverged, reason))
		return
	}
	m.redo(reason, nil)
}

// redo starts the round again, with another plan if that is not nil.
func (m *Machine) redo(reason string, plan *joblog.Plan) {
	m.noteIncident(report.Redo, event.NoRank, reason)
	m.append(joblog.Entry{Redo: &joblog.Redo{Attempt: m.log.Attempt, From: m.log.Attempt.Round, Reason: reason}, Next: plan})
}

// Planned handles the result of a Plan.
func (m *Machine) Planned(next *joblog.Plan) {
	switch {
	case m.phase != writing:
	case m.saving != nil && m.attempt.deferredRedo != nil:
		m.saving = nil
		m.onRedo(m.attempt.deferredRedo)
	case m.saving != nil:
		if err := m.attempt.keep(next.Keep, m.saving); err != nil {
			m.fail(err.Error())
			return
		}
		if m.enforceMaxRows(func() int64 { return m.log.RowsAfter(m.saving, next) }) {
			return
		}
		m.saving.Stalled = m.hasStalled(next)
		m.append(joblog.Entry{Save: m.saving, Next: next})
	default:
		m.redo(m.replanning, next)
	}
}

// NotPlanned handles a Plan that has failed. One that asks for a Redo has found that the round may have read the wrong input.
// One that asks for a RollBack has found an object lost, which the round that is being saved may have made.
func (m *Machine) NotPlanned(f *control.Failure) {
	if f.Recovery == control.RollBack && m.phase == writing {
		if m.saving = nil; joblog.PutIn(m.log.Job, f.Lost).Round == m.log.Attempt.Round {
			m.onRedo(f)
		} else {
			m.rollBack(f)
		}
		return
	}
	if f.Recovery != control.Redo || m.phase != writing || m.saving == nil {
		m.Fail(f)
		return
	}
	m.saving = nil
	if m.setbacks.touched++; m.setbacks.touched >= maxTouched {
		m.fail(fmt.Sprintf("in %d attempts at round %d, %s: leave the inputs alone, and run the same command again", m.setbacks.touched, m.log.Attempt.Round, f.Reason))
		return
	}
	m.replan(m.log.Plan, f.Reason)
}

// append logs a Save or a Redo, which ends the attempt.
func (m *Machine) append(e joblog.Entry) {
	m.phase = writing
	if m.entry != nil {
		m.entry.next = &e
		return
	}
	m.replaced = false
	m.write(e)
}

func (m *Machine) write(e joblog.Entry) {
	e = m.log.AsNext(e)
	e.At = m.now
	e.Usage, e.Living, e.Floors = new(m.Usage()), m.livingUsage(), m.unloggedFloors()
	m.entry, e.Incidents = &pendingEntry{since: m.now}, slices.Clone(m.incidents)
	m.do(Append{e})
}

// Appended handles an Append whose entry is now in the log.
func (m *Machine) Appended(e joblog.Entry) {
	attempt := m.log.Attempt
	if err := m.log.Apply(e); err != nil {
		m.fail(fmt.Sprintf("the coordinator wrote a bad log entry %d: %v", e.Number, err))
		return
	}
	queued := m.entry.next
	m.entry, m.incidents = nil, m.incidents[len(e.Incidents):]
	if !e.OnlyBars() {
		m.leaveAttempt(attempt, e)
	} else if queued != nil && m.phase != over {
		m.append(*queued)
	}
	m.fillFreedRanks(e.Floors)
}

// leaveAttempt goes on from the attempt that a Save or a Redo has ended.
func (m *Machine) leaveAttempt(attempt wire.Attempt, e joblog.Entry) {
	if unkept := m.attempt.unkept(e); len(unkept.Uploads) > 0 {
		m.do(unkept)
	}
	m.attempt = newAttempt(len(m.ranks))
	for r := range m.ranks {
		m.ranks[r].milestone, m.ranks[r].post = nil, nil
	}
	switch {
	case e.Save != nil:
		m.recordAt(attempt, event.Event{Kind: event.Saved, Rank: event.NoRank, Entry: e.Number})
		m.leaveRound(e.Save)
	case e.Redo.Lost != "":
		m.record(event.Event{Kind: event.RolledBack, Rank: event.NoRank, Entry: e.Number, Reason: e.Redo.Reason})
		m.leaveRound(nil)
	default:
		m.recordAt(attempt, event.Event{Kind: event.Redone, Rank: event.NoRank, Entry: e.Number, Reason: e.Redo.Reason})
	}
	switch {
	case m.phase == over:
	case m.log.Committed():
		m.recordAt(attempt, event.Event{Kind: event.Committed, Rank: event.NoRank, Entry: e.Number})
		m.commit()
	case !m.gathered: // The round opens when the missing workers arrive.
		m.phase = gathering
	default:
		m.retire()
		m.open()
	}
}

// leaveRound resets the failure counts.
func (m *Machine) leaveRound(save *joblog.Save) {
	m.saving = nil
	m.detector.Progress()
	m.resetCounts(save)
}

func (m *Machine) commit() {
	m.dismissAll("the job is committed")
	for r := range m.ranks {
		if m.ranks[r].choked { // Its last usage is not worth the wait.
			m.hangUp(&m.ranks[r])
		}
	}
	m.do(Publish{})
}
