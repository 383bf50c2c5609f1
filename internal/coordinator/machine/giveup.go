package machine

import (
	"fmt"

	"lockstep/internal/joblog"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// Two rules give a job up: see journal/giving-up.md.
//
// What is done to it, such as outages and deaths, ends it only once it has made no progress for its RoundTimeout.
// What its own steps do, errors and crashes, is counted, since a thousand workers are dear to keep waiting.
//
// A saved round is progress, unless it has left the work of a lost worker and done no other, or its program says that it is none.

// maxStrikes is how often in a row the same work may fail, or end its worker's process.
const maxStrikes = 3

// setbacks counts what has gone wrong in a round.
type setbacks struct {
	diverged int // attempts that did not add up
	losses   int // attempts in which the store lost an exchanged object
	touched  int // attempts in which an input was touched
	// errors and crashes are those of steps.
	errors, crashes strikes
	hadDeath        bool
}

// next returns the counts with which the next round begins.
func (s *setbacks) next(triesAgain bool) setbacks {
	return setbacks{errors: s.errors.next(triesAgain), crashes: s.crashes.next(triesAgain)}
}

// strikes counts one kind of failure. Its zero value has counted none.
type strikes struct {
	byRank map[wire.Rank]int // in this round
	// carried is what the work had before this round, and most the highest count that any rank has reached.
	carried, most int
	all           int // in this round
	losses        int // those of them that came of a lost upload
}

// add returns how often in a row a rank's work has now failed.
func (s *strikes) add(r wire.Rank) int {
	if s.byRank == nil {
		s.byRank = map[wire.Rank]int{}
	}
	s.byRank[r]++
	s.all, s.most = s.all+1, max(s.most, s.carried+s.byRank[r])
	return s.carried + s.byRank[r]
}

// next returns the counts with which the next round begins. Work that is tried again may go to any rank.
func (s *strikes) next(triesAgain bool) strikes {
	if !triesAgain {
		return strikes{}
	}
	return strikes{carried: s.most, most: s.most}
}

// hasStalled reports whether the round that is being saved, and that next follows, has got the job nowhere.
func (m *Machine) hasStalled(next *joblog.Plan) bool {
	if next.Stalled != nil {
		return *next.Stalled && !next.Commit
	}
	return m.log.Plan.Least > 0 && m.setbacks.hadDeath && !next.Commit && next.Done == m.log.Plan.Done
}

// enforceDeadline fails a job that has made no progress for too long, and reports whether it did.
func (m *Machine) enforceDeadline() (failed bool) {
	if m.now-m.log.Advanced-m.pauses.since(m.log.Advanced) <= m.config.RoundTimeout {
		return false
	}
	reason := fmt.Sprintf("round %d was not saved within %v", m.log.Attempt.Round, m.config.RoundTimeout)
	if m.log.Saved != nil && m.log.Saved.Stalled {
		reason += " of the last that got any work done"
	}
	m.fail(reason + ": " + m.waitingFor() + m.lostWorkers())
	return true
}

// lostWorkers names the rank that has lost most since the job's last progress.
func (m *Machine) lostWorkers() string {
	worst := 0
	for r := range m.ranks {
		if m.ranks[r].deaths > m.ranks[worst].deaths {
			worst = r
		}
	}
	if s := &m.ranks[worst]; s.deaths > 1 {
		return fmt.Sprintf("; rank %d lost %d workers, the last because %s", worst, s.deaths, s.lastDeath)
	}
	return ""
}

// onError replaces a worker that has failed. If most ranks fail, once is enough, but the store may well lose all their uploads together.
func (m *Machine) onError(r wire.Rank, f *control.Failure) {
	if f.Lost != "" {
		m.setbacks.errors.losses++
	}
	if m.setbacks.errors.add(r) >= maxStrikes || m.setbacks.errors.all-m.setbacks.errors.losses >= max(maxStrikes, len(m.ranks)/2+1) {
		m.fail(fmt.Sprintf("workers failed %d times %s: %s", m.setbacks.errors.carried+m.setbacks.errors.all, m.roundsOf(&m.setbacks.errors), f.Reason))
	}
	m.evict(r, "it failed: "+f.Reason)
}

// Crashed handles the answer to an AskCrash, which is empty unless the worker was at fault or never came.
func (m *Machine) Crashed(r wire.Rank, how string) {
	if how == launch.KilledAtStart {
		m.killedAt = m.now
		return
	}
	if how == "" || m.phase == over {
		return
	}
	if before := m.setbacks.crashes.most; m.setbacks.crashes.add(r) >= maxStrikes {
		m.fail(fmt.Sprintf("a step ended %d workers in a row %s: the last, of rank %d, %s", maxStrikes, m.roundsOf(&m.setbacks.crashes), r, how))
	} else if m.setbacks.crashes.most > before { // Ranks that die of the same plan count once.
		m.replanAfterCrash()
	}
}

func (m *Machine) roundsOf(s *strikes) string {
	if s.carried > 0 {
		return fmt.Sprint("up to round ", m.log.Attempt.Round)
	}
	return fmt.Sprint("in round ", m.log.Attempt.Round)
}

// resetCounts is for when the job leaves a round. It has been rolled back if save is nil.
func (m *Machine) resetCounts(save *joblog.Save) {
	stalled := save != nil && save.Stalled
	triesAgain := stalled || save != nil && m.log.Plan.Retry
	m.setbacks = m.setbacks.next(triesAgain)
	for r := 0; r < len(m.ranks) && !stalled; r++ {
		m.ranks[r].deaths = 0
	}
}
