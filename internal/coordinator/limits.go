package coordinator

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
	if m.phase == over || m.saving != nil && m.appending && m.now-m.entry.since <= slowEntry {
		return false
	}
	if most := cmp.Or(m.config.MaxRows, m.log.Plan.MaxRows); most > 0 && m.phase == running && m.rowsOut() > most {
		m.fail(fmt.Sprintf("the job was stopped, since its output has passed %s rows: if that is meant, raise --max-rows, and it resumes", humanize.Comma(most)))
	} else if err := m.config.checkCost(m.usage); err != nil {
		m.fail(err.Error())
	}
	return m.phase == over
}

// checkCost returns an error if the job has used more than its limit pays for. Without a limit it does not add that up.
func (c Config) checkCost(used func() report.Usage) error {
	if c.MaxCost > 0 && used().Cost(c.TransferPrice).Dollars() > c.MaxCost {
		return fmt.Errorf("the job was stopped, since it has cost over $%g: raise --max-cost, and it resumes", c.MaxCost)
	}
	return nil
}

// rowsOut returns a number of rows that the output is sure to reach.
func (m *Machine) rowsOut() (rows int64) {
	add := func(files []joblog.File) {
		for _, f := range files {
			rows += f.Rows
		}
	}
	for _, round := range m.log.Rounds {
		for rank := range round.Checkpoints {
			add(round.FilesOf(rank))
		}
	}
	for r, c := range m.checkpoints {
		if c != nil {
			add(c.Files)
		} else if s := &m.ranks[r]; s.heartbeatAttempt == m.log.Attempt {
			rows += s.heartbeat.RowsOut
		}
	}
	return rows
}
