package joblog

import (
	"maps"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
)

// Report returns as much of a job's report as its log knows.
func (h *History) Report() *report.Report {
	r := &report.Report{
		Job: h.Job, Epoch: h.Epoch, WallSeconds: h.Wall(h.Clock()).Seconds(),
		Ranks: []report.Rank{}, Notes: map[string]any{},
	}
	if h.Leader == nil {
		return r
	}
	r.Program, r.Workers, r.RunID = h.Leader.Program, h.Leader.Ranks, h.RunID()
	r.Ranks = make([]report.Rank, r.Workers)
	redone := map[wire.Round]int{}
	r.EarlierSeconds = h.Earlier.Seconds()
	for _, e := range h.Entries {
		AddIncidents(r, e.Incidents)
		if e.Usage != nil {
			r.Usage = *e.Usage
		}
		if e.Redo != nil {
			for round := e.Redo.From; round <= e.Redo.Round; round++ {
				redone[round]++
			}
		}
		if e.Next != nil {
			maps.Copy(r.Notes, e.Next.Notes)
		}
	}
	for _, saved := range h.Rounds {
		addRound(r, saved, redone[saved.Round]+1)
	}
	return r
}

// RunID returns that of the job's first entry.
func (h *History) RunID() string {
	if len(h.Entries) == 0 || h.Entries[0].Takeover == nil {
		return ""
	}
	return h.Entries[0].Takeover.RunID
}

// Usage returns what the job is last known to have used, apart for the workers that had ended and those that had not.
func (h *History) Usage() (ended, living report.Usage) {
	for _, e := range h.Entries {
		if e.Usage != nil {
			ended, living = e.Usage.Beyond(e.Living), e.Living
		}
	}
	return ended, living
}

// Count returns how many incidents of a kind the log has for each rank in this run.
func (h *History) Count(kind report.IncidentKind) map[wire.Rank]int {
	counts := map[wire.Rank]int{}
	for _, e := range h.Entries {
		for _, i := range e.Incidents {
			if i.Kind == kind {
				counts[i.Rank]++
			}
		}
		if e.Takeover != nil && e.Takeover.Resumed {
			clear(counts)
		}
	}
	return counts
}

// Unreplaced returns the ranks that have lost a worker in this run, and have no replacement in the log since.
func (h *History) Unreplaced() map[wire.Rank]bool {
	ranks, floors, worked := map[wire.Rank]bool{}, map[wire.Rank]wire.Incarnation{}, map[wire.Rank]bool{}
	for _, e := range h.Entries {
		for _, i := range e.Incidents {
			if i.Kind == report.Replacement {
				delete(ranks, i.Rank)
			}
		}
		for _, floor := range e.Floors {
			// A takeover bars all earlier epochs from a rank, also if that has never had a worker.
			evicted := floor.Incarnation != wire.NewIncarnation(floor.Incarnation.Epoch(), 0)
			if floor.Incarnation > floors[floor.Rank] && (evicted || worked[floor.Rank]) {
				ranks[floor.Rank] = true
			}
			floors[floor.Rank] = max(floors[floor.Rank], floor.Incarnation)
		}
		if e.Save != nil {
			for r, c := range e.Save.Checkpoints {
				if !c.Closed {
					worked[wire.Rank(r)] = true
				}
			}
		}
		if e.Takeover != nil && e.Takeover.Resumed {
			clear(ranks)
			clear(worked)
		}
	}
	return ranks
}

func addRound(r *report.Report, saved SavedRound, attempts int) {
	round := report.Round{
		Round: saved.Round, Label: saved.Plan.Label, Attempts: attempts,
		Opened: (saved.Opened + saved.uncounted).Seconds(), Saved: (saved.At + saved.uncounted).Seconds(),
	}
	for len(r.Ranks) < len(saved.Checkpoints) { // The job has been resumed with fewer.
		r.Ranks = append(r.Ranks, report.Rank{})
	}
	for rank, c := range saved.Checkpoints {
		if c.Closed {
			round.Closed = append(round.Closed, wire.Rank(rank))
		}
		round.Finished = append(round.Finished, float64((c.At+saved.uncounted).Milliseconds())/1000)
		r.Ranks[rank].ReceivedBytes += c.Received.Bytes + c.Local
		for _, f := range saved.FilesOf(rank) {
			r.Ranks[rank].RowsOut += f.Rows
			r.RowsOut += f.Rows
			r.BytesOut += f.Size
			r.Files++
		}
	}
	r.Rounds = append(r.Rounds, round)
	r.RoundsSaved++
}

// AddIncidents lists incidents in r and counts them.
func AddIncidents(r *report.Report, incidents []report.Incident) {
	r.Incidents = append(r.Incidents, incidents...)
	for _, i := range incidents {
		switch i.Kind {
		case report.Replacement:
			r.Replacements++
		case report.Handover:
			r.Handovers++
		case report.Redo:
			r.RoundsRedone++
		case report.Takeover:
			r.Takeovers++
		}
	}
}
