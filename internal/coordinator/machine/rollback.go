package machine

import (
	"fmt"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
)

// maxRollbacks is how often one round is run again while the job gets no further.
// The log keeps the count, so a takeover does not reset it.
const maxRollbacks = 3

// rollBack takes the job back to the round that made a lost object. If that
// round needs something that is lost too, the job then goes back further.
func (m *Machine) rollBack(loss *control.Failure) {
	from := m.log.MadeIn(loss.Lost)
	switch {
	case from == 0:
		m.fail(loss.Reason + ", and no saved round made it")
	case m.log.Rollbacks(from) >= maxRollbacks:
		m.fail(fmt.Sprintf("round %d was run %d times, and each time the store lost or damaged what it made: %s; "+
			"check the store and whatever cleans it up, and run the same command again", from, maxRollbacks+1, loss.Reason))
	default:
		m.noteIncident(report.Redo, event.NoRank, fmt.Sprintf("back to round %d, because %s", from, loss.Reason))
		m.append(joblog.Entry{Redo: &joblog.Redo{Attempt: m.log.Attempt, From: from, Lost: loss.Lost, Reason: loss.Reason}})
	}
}

// repeatRollback gives an earlier coordinator's event for it, if a rollback was the last thing
// that it logged. It may have died in between, and nothing else says why saved rounds are run again.
func (m *Machine) repeatRollback() {
	var last event.Event
	var epoch wire.Epoch
	for _, e := range m.log.Entries {
		switch {
		case e.Takeover != nil:
			epoch = wire.Epoch(e.Number)
		case e.Redo != nil && e.Redo.Lost != "":
			last = event.Event{Kind: event.RolledBack, Rank: event.NoRank, Epoch: epoch, Entry: e.Number, Reason: e.Redo.Reason}
		default:
			last = event.Event{}
		}
	}
	if last.Entry != 0 {
		last.Job, last.Round, last.Attempt = m.log.Job, m.log.Attempt.Round, m.log.Attempt.Number
		m.do(last)
	}
}

// FileLost handles a Publish that has found a file gone or damaged.
func (m *Machine) FileLost(loss *control.Failure) {
	m.phase = writing
	if m.lateFailure != nil {
		m.Fail(m.lateFailure)
		return
	}
	m.rollBack(loss)
	if m.phase == over {
		return
	}
	m.arrivedAt = m.now
	for r := range wire.Rank(len(m.ranks)) {
		m.vacate(r, "it was dismissed at the commit")
		m.launch(r)
	}
	m.launchSpares()
}
