package planner

import (
	"context"
	"maps"
	"math"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
)

// columnNote is a line of a dry run's note "schema", which lists the output's columns.
type columnNote struct {
	Name string `json:"name"`
	Type string `json:"type"`
}

// Forecast is the join's lockstep.Program.Forecast. It is the planner, with a guess from the footers in place of the
// pilot sample, unless it is to be thorough. It must find the same size for the build table as the planner will, and
// only a sample can show what is left of that by a filter, or by the combining of a semi or anti join.
func Forecast(ctx context.Context, s *lockstep.Saved) (lockstep.Forecast, error) {
	p, err := begin(ctx, s, func(ctx context.Context, j *job, in *table.Table, format *key.Format, t *tableState, ranks int) error {
		if s.Thorough || format.Filters() || !j.How.Pairs() {
			return readSample(ctx, j, in, format, t, ranks)
		}
		return in.Peek(ctx)
	})
	if err != nil {
		return nil, lockstep.Refuse(err)
	}
	schema, err := columnar.ParseSchema(p.Job.Layout.Output)
	if err != nil {
		return nil, err
	}
	var columns []columnNote
	for _, field := range schema.Fields {
		columns = append(columns, columnNote{field.Name, field.Type})
	}
	p.notes["schema"] = columns
	p.noteRows("passing_rows", func(side skew.Side) int64 { return int64(p.Job.Passed(side)) })
	guesses := p.Tables[skew.Probe].Pilot.Rows == 0
	return func(ranks int) (*lockstep.Work, error) { return p.forecast(ranks, guesses) }, nil
}

func (p *planner) forecast(ranks int, guesses bool) (*lockstep.Work, error) {
	p.saved.Ranks, p.Progress, p.Tables[skew.Build].WholeFiles = ranks, schedule.Progress{}, false
	p.attend()
	p.NeedsSampling = p.canSample()
	if err := p.checkFit(); err != nil {
		return nil, err
	}
	if guesses {
		p.guessPilot()
	}
	p.choose()
	work := &lockstep.Work{Memory: p.memoryNeeded(), Notes: p.choices()}
	maps.Copy(work.Notes, p.notes)
	phases := []phase{joining}
	if p.rounds(p.rest(joining)) > 1 {
		phases = []phase{building, probing}
	}
	if p.nextPhase() == sampling {
		work.Rounds, work.Phases = 1, append(work.Phases, p.sampling())
	}
	for _, phase := range phases {
		all := p.rest(phase)
		rounds := p.rounds(all)
		work.Rounds += rounds
		for i := 0; i < rounds && p.mustRead(); i++ {
			work.Phases = append(work.Phases, p.cost(p.inWaves(all.part(rounds)))...)
		}
	}
	return work, nil
}

// memoryNeeded returns the memory in which the partition fits, and a worker's buffers have
// their full size. With less of the second it runs too, but in more and smaller steps.
func (p *planner) memoryNeeded() int64 {
	// headroom allows for rows that turn out larger than the footers suggest, so that
	// a run does not refuse the number of workers that was chosen for it.
	const headroom, least, most = 1.5, 128 * plan.MiB, plan.GiB
	ranks := float64(p.ranks())
	buffers := min(least+float64(p.Job.Rows[skew.Probe])/ranks*(p.Job.RowBytes[skew.Probe]+index.KeyBytes), most)
	return max(2*int64(headroom*p.buildMemory()/ranks+plan.FixedBytes), min(int64(buffers), p.saved.Memory))
}

// guessPilot makes up the pilot sample of the probe table that a rank's share would give.
func (p *planner) guessPilot() {
	pilot, share := &p.Tables[skew.Probe].Pilot, max(float64(p.Job.Rows[skew.Probe])/float64(p.ranks()), 1)
	rows := min(share, groupRows)
	*pilot = pilotSample{Rows: rows, Distinct: p.guessDistinct(rows), KeyBytes: max(pilot.KeyBytes, 8)}
	more := max(share, 2*rows)
	pilot.Singles = pilot.Distinct * math.Log(p.guessDistinct(more)/pilot.Distinct) / math.Log(more/rows)
}

// guessDistinct estimates the keys among so many consecutive probe rows, as if they
// were drawn evenly from the build table's. If the probe table is in the order of
// its key, they come from only as large a part of the build table.
//
// The build table's keys are taken to be unique. So if the probe table stores its own
// in fewer bytes, that is because they repeat.
func (p *planner) guessDistinct(rows float64) float64 {
	// A repeat is stored as an index or a reference back, of about repeatBytes. Where
	// that is nearly all of a key's size, the sizes say only that new keys are few.
	const repeatBytes, few = 2.5, 0.1
	build, probe := &p.Tables[skew.Build], &p.Tables[skew.Probe]
	candidates, newKeys := max(float64(p.Job.Rows[skew.Build]), 1), 1.0
	if probe.Clustered {
		candidates = max(candidates*rows/float64(max(p.Job.Rows[skew.Probe], 1)), 1)
	} else if probe.KeyBytes < build.KeyBytes && build.KeyBytes > repeatBytes {
		newKeys = max((probe.KeyBytes-repeatBytes)/(build.KeyBytes-repeatBytes), few)
	}
	return min(-candidates*math.Expm1(-rows/candidates), rows*newKeys)
}
