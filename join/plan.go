package join

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/parquet"
	"lockstep/join/internal/index"
	"lockstep/join/internal/key"
	"lockstep/join/internal/route"
	"lockstep/join/internal/split"
	"lockstep/join/internal/table"
)

// planner is all that the coordinator knows of a join between two rounds. It
// travels in each round's plan, so any coordinator can carry on from the log.
type planner struct {
	Orders    orders // of the round last planned
	Reason    string // for Orders.Plan
	Tables    [2]tableState
	Estimates estimates
	Pace      pace
	Balance   balance
	// NeedsSampling is set while a sampling round could still change the plan.
	NeedsSampling bool
	// Overflowed is set once a round has been given up for a lookup's keys, and
	// FailedBuilds counts those given up for a partition.
	Overflowed   bool
	FailedBuilds int
	Spread       route.Spread
	Written      int64

	notes map[string]any // for the next plan alone
}

// tableState is an input and how far the job has got with it.
type tableState struct {
	Catalog     catalog
	StoredBytes float64 // of a row in its file
	Pilot       pilotSample
	// Splits holds what is left of each rank's part of the table, and Rest what
	// will be after the round last planned. Every round takes a slice of every
	// split, so that each round is like the whole table even if that is sorted.
	Splits, Rest []split.Span
	Covered      []split.Span // what ranks have reported reading
	Outcomes     outcomes
	Rounds       int
}

// restart makes all of the table unread.
func (t *tableState) restart(ranks int) {
	t.Splits, t.Covered, t.Rounds = cutSplits(split.NewOffsets(t.Catalog.Groups), ranks), nil, 0
	t.Outcomes = outcomes{}
}

func (t *tableState) unread() bool { return hasRows(t.Splits) }

func hasRows(spans []split.Span) bool {
	return slices.ContainsFunc(spans, func(s split.Span) bool { return s.Rows() > 0 })
}

// unreadPart returns the part of the table that is unread.
func (t *tableState) unreadPart() float64 {
	offsets := split.NewOffsets(t.Catalog.Groups)
	return offsets.Bytes(t.Splits...) / max(offsets.Bytes(offsets.All()), 1)
}

func plan(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	p := new(planner)
	if s.Plan == nil {
		if err := p.begin(ctx, s, sampleFor(s.Ranks)); err != nil {
			return nil, lockstep.Refuse(err)
		}
	} else {
		if err := unpack(s.Plan.State, p); err != nil {
			return nil, fmt.Errorf("reading the last round's plan: %w", err)
		}
		if err := p.takeReceipts(s); err != nil {
			return nil, lockstep.Fatal(err)
		}
	}
	return p.next(s)
}

// replan plans a round again that was too long. The planner's state moves on only
// when a round is saved, so the same rows are still to be read.
func replan(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
	p := new(planner)
	if err := unpack(s.Plan.State, p); err != nil {
		return nil, fmt.Errorf("reading the round's plan: %w", err)
	}
	switch {
	case p.Orders.Phase == finishing:
		return s.Plan, nil // It has only one size.
	case p.Orders.Phase != sampling:
		p.Pace.overran()
	case !p.Orders.SmallSample:
		p.Orders.SmallSample = true
	default:
		p.skipSample(s.Ranks)
	}
	return p.next(s)
}

// skipSample goes on without knowing the heavy keys, which costs only balance. The
// next round must be smaller than the sample that was too long.
func (p *planner) skipSample(ranks int) {
	sampled := min(float64(ranks)*windowRows/float64(p.Orders.Job.Rows[route.Probe]), 1)
	p.NeedsSampling, p.Pace.Work = false, sampled*p.load(joining, ranks).work()
	p.Pace.overran()
}

func (p *planner) next(s *lockstep.Saved) (*lockstep.Plan, error) {
	if p.mustRead() && p.Tables[route.Probe].unread() {
		if next := p.nextPhase(s); next != sampling {
			return p.planRound(s, next)
		}
		return p.planSampling(s)
	}
	if err := p.checkCovered(); err != nil {
		return nil, lockstep.Fatal(err)
	}
	if p.Written > 0 || p.Orders.Phase == finishing {
		notes := map[string]any{"unmatched_rows": p.unmatchedRows()}
		maps.Copy(notes, p.notes)
		return &lockstep.Plan{Commit: true, Notes: notes}, nil
	}
	p.Orders.Phase, p.Orders.Job.Sizes = finishing, chooseSizes(s, &p.Orders.Job, rankLoad{})
	return p.encodePlan(nil)
}

// nextPhase returns what the next round does. It builds and probes in one round if that is
// short enough. A lookup also leaves out the sampling round, unless the pilot sample has a
// build key twice: only keys that are heavy in the build table slow a lookup down.
func (p *planner) nextPhase(s *lockstep.Saved) phase {
	build := &p.Tables[route.Build]
	single := build.Rounds == 0 && !p.Overflowed && p.rounds(s, joining) == 1
	switch {
	case p.NeedsSampling && (!single || p.Orders.Plan != PlanLookup || build.Pilot.repeats() || p.FailedBuilds > 0):
		return sampling
	case single:
		return joining
	case build.unread():
		return building
	}
	return probing
}

// canMatch is false if a table is empty. The build table then is, being the smaller.
func (p *planner) canMatch() bool { return p.Orders.Job.Rows[route.Build] > 0 }

// mustRead is false if the footers show that the output is empty.
func (p *planner) mustRead() bool { return p.canMatch() || p.Orders.Job.singles(route.Probe).unmatched }

// unmatchedRows returns how many rows of each table have no partner, once the job is done.
func (p *planner) unmatchedRows() map[string]int64 {
	j, rows := &p.Orders.Job, map[string]int64{}
	for side, t := range p.Tables {
		rows[tableNames[j.which(route.Side(side))]] = j.Rows[side] - t.Outcomes.Matched
	}
	return rows
}

// begin checks the arguments and the inputs, and chooses the build side.
func (p *planner) begin(ctx context.Context, s *lockstep.Saved, sample sampler) error {
	j := &p.Orders.Job
	if err := json.Unmarshal(s.Args, &j.Args); err != nil {
		return fmt.Errorf("reading the join's arguments: %w", err)
	}
	if !slices.Contains([]Compression{"", CompressAuto, CompressOn, CompressOff}, j.Compress) {
		return fmt.Errorf("%q is no choice of shuffle compression: use auto, on or off", j.Compress)
	}
	if !slices.Contains([]PlanKind{"", PlanAuto, PlanShuffle, PlanLookup}, j.Plan) {
		return fmt.Errorf("there is no plan %q: use auto, shuffle or lookup", j.Plan)
	}
	if !slices.Contains([]Kind{"", Inner, Left, Right, Full, Semi, Anti}, j.How) {
		return fmt.Errorf("there is no %q join: use inner, left, right, full, semi or anti", j.How)
	}
	if s.Ranks > route.MaxRanks {
		return fmt.Errorf("a join can use at most %d workers", route.MaxRanks)
	}
	inputs, err := inspect(ctx, j.sources(), s)
	if err != nil {
		return err
	}
	p.notes = inputNotes(inputs)
	// Every rank gets the job in every round, and none needs the lists.
	j.Left, j.Right, j.LeftList, j.RightList = j.sources()[0].String(), j.sources()[1].String(), nil, nil
	j.Layout, err = newLayout(ctx, &j.Args, inputs)
	if err != nil {
		return err
	}
	if _, err := parquet.NewWriter(io.Discard, inputs[0].Schema, parquet.WriteOptions{Codec: parquet.Codec(j.Codec)}); err != nil {
		return err
	}

	j.Seed = rand.Uint64()
	p.Tables, err = peekAtTables(ctx, inputs, j, s.Ranks, sample)
	if err != nil {
		return err
	}

	size := func(in *table.Table) float64 { return footprint(float64(in.Rows), in.Bytes) }
	j.BuildIsLeft = size(inputs[0]) < size(inputs[1])
	inputs, p.Tables = leftRight(j, inputs), leftRight(j, p.Tables)
	p.Pace = newPace(s.LinkRate)
	for side, in := range inputs {
		j.Rows[side] = in.Rows
		j.RowBytes[side] = in.Bytes / float64(max(in.Rows, 1))
	}
	if j.writes(route.Probe) {
		j.SortedBy = inputs[route.Probe].SortedBy
	}
	p.Estimates, p.NeedsSampling = estimates{Output: float64(j.Rows[route.Probe])}, s.Ranks > 1 && p.canMatch()
	p.choose(s.Ranks)
	build := inputs[route.Build]
	return checkFit(j.url(route.Build), float64(build.Rows), build.Bytes, s.Ranks, s.Memory)
}

// peekAtTables returns the left and the right table, unread but for what sample learns of them.
func peekAtTables(ctx context.Context, inputs [2]*table.Table, j *job, ranks int, sample sampler) (tables [2]tableState, err error) {
	formats, err := key.Pair(inputs[0].Schema, inputs[1].Schema, j.On, j.Seed)
	if err != nil {
		return tables, err
	}
	for i, in := range inputs {
		t := &tables[i]
		t.Catalog = newCatalog(in)
		t.restart(ranks)
		for _, part := range in.Files {
			for _, g := range part.Groups {
				t.StoredBytes += float64(g.Bytes) / float64(in.Rows)
			}
		}
	}
	err = sample(ctx, inputs, formats, &tables)
	return tables, err
}

// A sampler learns what the sizes in the footers do not show of the left and the right table.
type sampler func(ctx context.Context, inputs [2]*table.Table, formats [2]*key.Format, tables *[2]tableState) error

// sampleFor returns the sampler that reads a few rows of both tables, all in one step.
func sampleFor(ranks int) sampler {
	return func(ctx context.Context, inputs [2]*table.Table, formats [2]*key.Format, tables *[2]tableState) error {
		looks, ctx := errgroup.WithContext(ctx)
		for i, in := range inputs {
			looks.Go(func() error { return in.Peek(ctx) })
			looks.Go(func() (err error) {
				tables[i].Pilot, err = drawPilot(ctx, &tableReader{Opener: in.Opener, format: formats[i]}, &tables[i].Catalog, ranks)
				return err
			})
		}
		return looks.Wait()
	}
}

func cutSplits(offsets *split.Offsets, ranks int) []split.Span {
	splits := make([]split.Span, ranks)
	for rank, spans := range offsets.Divide([]split.Span{offsets.All()}, slices.Repeat([]float64{1}, ranks)) {
		if len(spans) > 0 {
			splits[rank] = spans[0]
		}
	}
	return splits
}

func (p *planner) planSampling(s *lockstep.Saved) (*lockstep.Plan, error) {
	p.Orders.Phase, p.Orders.Job.Sizes = sampling, chooseSizes(s, &p.Orders.Job, p.load(joining, s.Ranks))
	shares := make([]share, s.Ranks)
	for side, t := range p.Tables {
		for rank := range shares {
			shares[rank][side] = t.Catalog.pieces(t.Splits[rank : rank+1])
		}
	}
	return p.encodePlan(shares)
}

// rowWeight returns what a row costs, in bytes on a link: those in its file, and
// a part of those in memory, which a core gets through faster than a link would.
func (p *planner) rowWeight(side route.Side) float64 {
	const coreToLink = 8
	return p.Tables[side].StoredBytes + p.Orders.Job.RowBytes[side]/coreToLink
}

// outputRows estimates the rows of the output. That is the pairs, or all the rows of a table
// if those are more and the join gives that table's rows by themselves too.
func (p *planner) outputRows() (rows float64) {
	j := &p.Orders.Job
	if j.How.pairs() {
		rows = p.Estimates.Output
	}
	for side, inTable := range j.Rows {
		if j.singles(route.Side(side)).any() {
			rows = max(rows, float64(inTable))
		}
	}
	return rows
}

// load returns what is left for a rank to do in rounds of some phase.
func (p *planner) load(next phase, ranks int) (l rankLoad) {
	j, build := &p.Orders.Job, &p.Tables[route.Build]
	l.held = float64(j.Rows[route.Build]) * build.StoredBytes / float64(ranks)
	if next.reads(route.Build) {
		l.held *= 1 - build.unreadPart()
	}
	for side, t := range p.Tables {
		if !next.reads(route.Side(side)) {
			continue
		}
		unread := t.unreadPart() / float64(ranks)
		rows := unread * float64(j.Rows[side])
		sent := rows * j.RowBytes[side]
		l.in += rows * p.rowWeight(route.Side(side))
		if route.Side(side) == route.Build {
			l.again = l.in
		} else {
			matches := unread * p.outputRows()
			l.out = matches * (p.rowWeight(route.Build) + p.rowWeight(route.Probe))
			l.decoded = sent + matches*(j.RowBytes[route.Build]+j.RowBytes[route.Probe])
			if p.Orders.Plan == PlanLookup {
				l.lookups = rows
				// Heavy keys' rows are left out: every round may send them again, so more rounds would not help.
				sent = t.Pilot.distinct(rows)*t.Pilot.KeyBytes + min(max(p.answers(rows)-p.Estimates.HeavyRows[route.Build], 0), rows)*j.RowBytes[route.Build]
			}
		}
		l.sent += sent
	}
	if next == building {
		l.again *= 2
	}
	return l
}

// rounds returns how many more rounds of some phase it should take.
func (p *planner) rounds(s *lockstep.Saved, next phase) int {
	j, probe, l := &p.Orders.Job, &p.Tables[route.Probe], p.load(next, s.Ranks)
	if !next.reads(route.Probe) {
		return p.Pace.rounds(s, l, false)
	}
	// All of a round's keys may be distinct, whatever the sample says.
	keys := l.lookups * (index.KeyBytes + probe.Pilot.KeyBytes) / float64(lookupRoom(s, j)/2)
	return max(p.Pace.rounds(s, l, j.MinRounds > 0), j.MinRounds-probe.Rounds, int(math.Ceil(keys)))
}

// planRound plans a round that takes the next slice of every split.
func (p *planner) planRound(s *lockstep.Saved, next phase) (*lockstep.Plan, error) {
	o := &p.Orders
	rounds, all := p.rounds(s, next), p.load(next, s.Ranks)
	if err := p.Pace.begin(s.Lifetime, all, rounds); err != nil {
		return nil, lockstep.Fatal(err)
	}
	l := all.part(rounds)
	o.Phase, o.Distinct = next, int(p.Tables[route.Probe].Pilot.distinct(l.lookups))
	o.Job.Sizes = chooseSizes(s, &o.Job, l)
	o.Job.Sizes.Cache = p.cacheBytes(s.Ranks, s.LinkRate, l.lookups)
	o.Job.Sizes.Lookup -= o.Job.Sizes.Cache
	if next.reads(route.Build) {
		o.Partitions = p.Tables[route.Build].Rounds + 1
	}
	if p.Tables[route.Build].Rounds == 0 {
		o.Grids = route.Marshal(p.Spread.Apply(p.Estimates.Grids, s.Ranks))
	}

	shares := make([]share, s.Ranks)
	p.Balance.Given = make([]float64, s.Ranks)
	for side := range p.Tables {
		if !next.reads(route.Side(side)) {
			continue
		}
		t := &p.Tables[side]
		offsets, heads := split.NewOffsets(t.Catalog.Groups), make([]split.Span, s.Ranks)
		t.Rest = make([]split.Span, s.Ranks)
		for rank, span := range t.Splits {
			heads[rank], t.Rest[rank] = offsets.Head(span, rounds)
		}
		for rank, spans := range p.Balance.assign(offsets, heads) {
			shares[rank][side] = t.Catalog.pieces(spans)
		}
	}
	probe := &p.Tables[route.Probe]
	o.Probed, o.Last = probe.Rounds, next.reads(route.Probe) && !hasRows(probe.Rest)
	plan, err := p.encodePlan(shares)
	if err != nil {
		return nil, err
	}
	plan.Takes = duration(p.Pace.seconds(l))
	// A build round's speed says too little about a probe round's to show a time left.
	if next == probing && p.Pace.Timed == probing {
		plan.Left = duration(p.Pace.total(s.Lifetime, all, rounds))
	}
	return plan, nil
}

func (p *planner) encodePlan(shares []share) (*lockstep.Plan, error) {
	j := &p.Orders.Job
	plan := &lockstep.Plan{
		Label: p.Orders.Phase.String(),
		Total: j.Rows[route.Build] + j.Rows[route.Probe],
		Notes: map[string]any{
			"plan":               p.Orders.Plan,
			"plan_reason":        p.Reason,
			"heavy_keys":         append([]heavyKey{}, p.Estimates.Heaviest...),
			"heavy_key_count":    p.Estimates.Heavy,
			"builds_given_up":    p.FailedBuilds,
			"build_side":         tableNames[j.which(route.Build)],
			"shuffle_compressed": j.Sizes.Compress,
		},
	}
	maps.Copy(plan.Notes, p.notes)
	for _, t := range p.Tables {
		for _, s := range t.Covered {
			plan.Done += s.Rows()
		}
	}
	var err error
	plan.Common, err = json.Marshal(p.Orders)
	if err != nil {
		return nil, err
	}
	for _, s := range shares {
		data, err := json.Marshal(s)
		if err != nil {
			return nil, err
		}
		plan.Shares = append(plan.Shares, data)
	}
	p.Orders.Grids = nil
	plan.State, err = pack(p)
	return plan, err
}

// takeReceipts takes in the receipts of the round just saved.
func (p *planner) takeReceipts(s *lockstep.Saved) error {
	receipts := make([]receipt, s.Ranks)
	var total receipt
	for rank, report := range s.Reports {
		if err := json.Unmarshal(report, &receipts[rank]); err != nil {
			return fmt.Errorf("rank %d's report: %w", rank, err)
		}
		total.add(&receipts[rank])
	}
	switch {
	case p.Orders.Phase == sampling:
		p.Estimates, p.NeedsSampling = *receipts[samplingRoot].Estimates, false
		p.Pace.observeSampling(s.Took)
		p.choose(s.Ranks)
		return nil
	case p.Orders.Phase == finishing:
		return nil
	case total.Overflow.any() && total.Written == 0:
		return p.handleOverflow(s, total.Overflow)
	}
	if err := p.accept(&total); err != nil {
		return fmt.Errorf("round %d of the join does not add up: %w", s.Round, err)
	}
	p.Pace.observe(p.Orders.Phase, s.Took, receipts)
	p.Balance.observe(receipts)
	p.notes = map[string]any{"stages": stageTimes(receipts)}
	if !p.Tables[route.Build].unread() {
		p.Estimates.Grids, p.Spread = nil, route.Spread{} // The ranks have saved them.
	}
	return nil
}

// accept checks the sum of a round's receipts, and counts its rows as done.
func (p *planner) accept(total *receipt) error {
	if err := total.check(); err != nil {
		return err
	}
	p.Written += total.Written
	for side := range p.Tables {
		t := &p.Tables[side]
		t.Outcomes.add(total.Tables[side].Outcomes)
		if !p.Orders.Phase.reads(route.Side(side)) {
			continue
		}
		t.Splits, t.Rest, t.Rounds = t.Rest, nil, t.Rounds+1
		var err error
		t.Covered, err = split.Union(append(t.Covered, total.Tables[side].Read...))
		if err != nil {
			return err
		}
	}
	return nil
}

// checkCovered is the last check before the commit. What the ranks say that they read, which
// accept found free of overlaps, must be all of both tables, and they must have decided for
// as many rows whether each has a partner.
func (p *planner) checkCovered() error {
	j := &p.Orders.Job
	for side, t := range p.Tables {
		rows, url := j.Rows[side], j.url(route.Side(side))
		switch decided := t.Outcomes.Matched + t.Outcomes.Unmatched; {
		case rows == 0 || !p.mustRead():
		case !slices.Equal(t.Covered, []split.Span{{To: rows}}):
			return fmt.Errorf("the saved rounds do not cover all %d rows of %s", rows, url)
		case decided != rows:
			return fmt.Errorf("%d rows were found to have a partner or none, but %s has %d", decided, url, rows)
		}
	}
	return nil
}
