package planner

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
	"lockstep/store"
)

// columnNote is a line of a dry run's note "schema", which lists the output's columns.
type columnNote struct {
	Name string `json:"name"`
	Type string `json:"type"`
}

// stepNote is a line of a dry run's note "steps": so many Times in a row, a step gives so many Rows and Bytes in memory.
type stepNote struct {
	Label   string  `json:"label"`
	Times   int     `json:"times"`
	Reads   int64   `json:"rows_read"`
	Rows    int64   `json:"rows"`
	Bytes   int64   `json:"bytes"`
	Seconds float64 `json:"seconds"`
}

// Forecast is a lockstep.Program.Forecast. It is the planner, with a guess from the footers in place of each pilot sample that the Front has not drawn.
func (f Front) Forecast(ctx context.Context, s *lockstep.Saved) (lockstep.Forecast, error) {
	s = new(*s)
	j, root, err := f.begin(ctx, s)
	if !s.Thorough && (err != nil && !errors.Is(err, store.ErrUnavailable) || err == nil && j.isSketchy()) { // Only all footers can tell.
		s.Thorough = true
		j, root, err = f.begin(ctx, s)
	}
	if err != nil {
		return nil, refuseUnlessBug(err)
	}
	var columns []columnNote
	for _, field := range fieldsOf(root.Schema).Fields {
		columns = append(columns, columnNote{field.Name, field.Type})
	}
	if j.plan.Notes["schema"] = columns; j.Totals.Counted {
		j.plan.Notes["passing_rows"] = j.Totals.bySide(j.Totals.expected[skew.Build], j.Totals.expected[skew.Probe])
	}
	return func(ranks int) (*lockstep.Work, error) {
		s.Ranks = ranks
		return j.forecast(root)
	}, nil
}

// isSketchy reports whether a filter has left too little of a sketched table to go by.
func (j *job) isSketchy() bool {
	const prunedForEachKept = 16
	for _, t := range j.Tables {
		if t.in.Sketched && t.in.Pruned > prunedForEachKept*t.Rows {
			return true
		}
	}
	return false
}

func (j *job) forecast(root *flow.Node) (_ *lockstep.Work, err error) {
	if j.flow, err = flow.New(root, len(j.Tables), j.Setting.room()); err != nil {
		return nil, err
	}
	steps, err := j.foresee()
	for err == nil && steps[0].foreseenShortage() != nil {
		if err = j.flow.GiveUp(*steps[0].foreseenShortage(), j.Setting.room()); err == nil {
			steps, err = j.foresee()
		}
	}
	if err != nil {
		return nil, err
	}
	work, ordered := &lockstep.Work{Notes: maps.Clone(j.plan.Notes)}, true
	var lines []stepNote
	var spills spilled
	var sets float64
	for i, p := range steps {
		work.Rounds, work.Phases, work.Memory = work.Rounds+p.effort.rounds, append(work.Phases, p.effort.phases...), max(work.Memory, p.memoryNeeded())
		maps.Copy(work.Notes, p.choices())
		if ordered = ordered && (!p.writesOutput() || p.isOrdered(p.Plan)); p.spec.Spills {
			spills.add(int64(p.spec.Rows), int64(p.spec.Rows*p.outputRowBytes(p.Plan)))
		}
		if i == 0 || p.step != steps[i-1].step {
			lines = append(lines, stepNote{p.spec.Label, 0, p.allRows(), int64(p.size().Rows), int64(p.size().Bytes()), p.effort.seconds})
		}
		lines[len(lines)-1].Times++
		sets += p.budget().Estimated
	}
	if spills.Rows > 0 { // It is then the memory with which nothing would be.
		work.Memory = max(work.Memory, memoryFor(margin*sets))
	}
	work.Notes["steps"], work.Notes["spilled"], work.Notes["order_kept"] = lines, spills, ordered
	return work, nil
}

// size returns that of the rows that the step gives to its sink, or else to its set.
func (p *step) size() flow.Size {
	if p.hasSink() {
		return p.spec.Size
	}
	return p.spec.Build.Size
}

// An effort is some rounds, and their seconds by the cost function.
type effort struct {
	seconds float64
	rounds  int
	phases  []lockstep.Phase
}

// effort returns what remains of the step.
func (p *step) effort() effort {
	var e effort
	add := func(times int, phases ...lockstep.Phase) {
		e.rounds, e.seconds = e.rounds+times, e.seconds+float64(times)*p.saved.Takes(phases...).Seconds()
		if p.mustRead() {
			e.phases = append(e.phases, slices.Repeat(phases, times)...)
		}
	}
	after := *p
	after.Uncut = nil
	isSampling := after.nextPhase() == sampling
	if after.NeedsSampling = false; isSampling {
		add(1, p.sampling())
	}
	phases := []phase{after.nextPhase()}
	if phases[0] == building && p.hasSink() {
		phases = append(phases, probing)
	}
	for _, phase := range phases {
		all := p.rest(phase)
		rounds := p.rounds(all)
		add(rounds, p.cost(p.inWaves(all.part(rounds)))...)
	}
	return e
}

// A foreseen step is planned from estimates alone.
type foreseen struct {
	*step
	effort effort
	rows   int64 // that it reads: its step may be that of another which is alike
}

// foresee plans the steps from the flow's on, as they would be if every estimate held. It reads nothing, and changes only the job's Pilots.
func (j *job) foresee() (steps []foreseen, _ error) {
	specs, err := j.flow.Forecast(j.Setting.room())
	setting, made := j.Setting, map[[2]int]flow.Size{} // by spool and part
	for i, spool := range j.flow.Spools {
		for part, size := range spool.Made {
			made[[2]int{j.flow.Tables + i, part}] = size
		}
	}
	packing := map[int]float64{}
	j.Pilots = maps.Collect(maps.All(j.Pilots)) // gob makes an empty map nil
	for i, spec := range specs {
		switch {
		case i == 0 && j.Step != nil:
			steps = append(steps, foreseen{step: j.Step, effort: j.Step.effort()})
		case i > 0 && alike(spec, steps[i-1].spec):
			steps = append(steps, foreseen{step: steps[i-1].step, effort: steps[i-1].effort})
		default:
			p := &step{Spools: map[int]*Table{}, Kept: map[int]keptSet{}, Pace: pace{Slowdown: firstSlowdown}}
			for at, pipe := range pipesOf(spec) {
				if scan := &pipe.Scan; j.Tables[scan.Table] == nil {
					p.Spools[at] = j.Setting.imagine(scan, made[[2]int{scan.Table, scan.Part}], cmp.Or(packing[scan.Table], 1))
					p.Spools[at].sampled = j.Pilots[scan.Table]
				}
			}
			for _, set := range spec.Sets[flow.Passing+1:] {
				if set.BroadcastPipe == nil {
					p.Kept[set.Name] = keptSet{Set: set.Set, Footprint: plan.Footprint(set.Rows, set.Rows*set.RowBytes)}
				}
			}
			j.link(p, spec)
			p.job = &setting
			p.begin(j.expected)
			steps = append(steps, foreseen{step: p, effort: p.effort()})
		}
		for side, pipe := range [2]*flow.Pipe{spec.Build, spec.Probe} {
			if like, _, _ := steps[i].keyed(skew.Side(side)); pipe != nil {
				steps[i].rows += int64(math.Round(float64(steps[i].Sides[side].Rows) * max(pipe.Rows, 1) / max(like.Rows, 1)))
			}
		}
		if spec.Spool == nil {
			continue
		}
		packing[spec.Into] = min(steps[i].outputRowBytes(steps[i].Plan)/max(spec.RowBytes, 1), 1)
		if sample := steps[i].tables[skew.Probe].sampled; isBare(spec.Probe) && spec.Build == nil && sample.Rows > 0 {
			j.Pilots[spec.Into] = sample.ofPart(max(spec.Spool.Parts, 1))
		}
		for part := range max(spec.Spool.Parts, 1) {
			made[[2]int{spec.Into, part}] = flow.Size{Rows: made[[2]int{spec.Into, part}].Rows + spec.Rows/float64(max(spec.Spool.Parts, 1)), RowBytes: spec.RowBytes}
		}
	}
	return steps, err
}

// alike reports whether two steps do the same to about equal parts of the same spools.
func alike(a, b *flow.Step) bool {
	same := func(a, b *flow.Pipe) bool {
		return a == b || a != nil && b != nil && a.Scan.Table == b.Scan.Table && math.Abs(a.Rows-b.Rows) <= a.Rows/2
	}
	return a.Label == b.Label && a.Into == b.Into && same(a.Build, b.Build) && same(a.Probe, b.Probe)
}

// imagine returns what a scan would read of a part of a spool.
func (s *setting) imagine(scan *flow.Scan, size flow.Size, packing float64) *Table {
	rows := int64(min(size.Rows, 1<<50))
	if span := scan.Span; span != nil {
		rows = max(min(rows, span.To)-span.From, 0)
	}
	t := &Table{Table: plan.Table{Rows: rows, RowBytes: size.RowBytes}, Stored: size.RowBytes * packing, Columns: float64(len(scan.Fields)), Spooled: true}
	groups := min(rows, int64(s.saved.Ranks)*mostWavesToPrefetch)
	for i := range groups {
		n := rows/groups + min(max(rows%groups-i, 0), 1)
		t.Catalog.Groups = append(t.Catalog.Groups, split.Group{Rows: n, Bytes: n})
	}
	t.Catalog.Files = []plan.Piece{{File: listing.File{URL: s.saved.Out}, Span: split.Span{To: rows}}}
	return t
}

// memoryNeeded returns the memory in which the sets fit, and a worker's buffers have
// their full size. With less of the second it runs too, but in more and smaller steps.
func (p *step) memoryNeeded() int64 {
	const least, most = 128 * plan.MiB, plan.GiB
	ranks := float64(p.ranks())
	buffers := min(least+float64(p.Sides[skew.Probe].Rows)/ranks*(p.Sides[skew.Probe].RowBytes+index.KeyBytes), most)
	return max(memoryFor(p.buildMemory()/ranks+p.broadcastMemory()), min(int64(buffers), p.saved.Memory))
}

// memoryFor returns what a worker should have for sets of some footprint. It allows for rows that turn
// out larger than the footers suggest, so that a run does not spill on the number of workers that was chosen for it.
func memoryFor(footprint float64) int64 {
	const headroom = 1.5
	return 2 * int64(headroom*footprint+plan.FixedBytes)
}
