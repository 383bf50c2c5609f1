package machine

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"

	"lockstep/internal/joblog"
	"lockstep/internal/report"
)

// enforceLimits fails a job that has made too many rows or cost too much, and reports whether it did.
// The limits are no part of what the job is, so the same command with higher ones resumes it.
func (m *Machine) enforceLimits() (failed bool) {
	// Workers are paid for in every phase. But a round that is being saved may be the last, so its entry gets a moment.
	if m.phase == over || m.saving != nil && m.entry != nil && m.now-m.entry.since <= slowEntry {
		return false
	}
	if m.phase == running && m.enforceMaxRows(m.rowsOut) {
		return true
	}
	if err := m.config.CheckCost(m.Usage); err != nil {
		m.fail(err.Error())
	}
	return m.phase == over
}

// CheckCost returns an error if the job has used more than its limit pays for. Without a limit it does not add that up.
func (c Config) CheckCost(used func() report.Usage) error {
	if c.MaxCost > 0 && used().Cost(c.TransferPrice).Dollars() > c.MaxCost {
		return fmt.Errorf("the job was stopped, since it has cost over $%g: raise --max-cost, and it resumes", c.MaxCost)
	}
	return nil
}

// enforceMaxRows is enforceLimits for a count of rows, which is not made if there is no limit.
func (m *Machine) enforceMaxRows(rows func() int64) (failed bool) {
	most := cmp.Or(m.config.MaxRows, m.log.Plan.MaxRows)
	if failed = most > 0 && rows() > most; failed {
		m.fail(fmt.Sprintf("the job was stopped, since its output has passed %s rows: if that is meant, raise --max-rows, and it resumes", humanize.Comma(most)))
	}
	return failed
}

// rowsOut returns the rows of the saved rounds, and those that the steps say are on their way to the output.
// The files of this round do not count yet, since the next plan may discard them.
func (m *Machine) rowsOut() int64 {
	rows := m.log.RowsAfter(&joblog.Save{}, &joblog.Plan{})
	for r, c := range m.attempt.checkpoints {
		switch s := &m.ranks[r]; {
		case s.heartbeatAttempt != m.log.Attempt:
		case c == nil:
			rows += s.heartbeat.RowsOut
		default: // It may have given some up.
			rows += min(s.heartbeat.RowsOut, joblog.RowsOf(c.Files))
		}
	}
	return rows
}
