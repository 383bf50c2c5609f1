package planner

import (
	"fmt"
	"math"
	"time"

	"lockstep"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/sample"
	"lockstep/internal/engine/schedule"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// A work is what the busiest rank does in one round.
type work struct {
	plan  PlanKind
	phase phase
	rows  [2]float64 // by skew.Side
	waves int
}

func (w work) part(n int) work {
	w.rows = [2]float64{w.rows[0] / float64(n), w.rows[1] / float64(n)}
	return w
}

func (w work) waveRows() float64 { return w.rows[skew.Probe] / float64(max(w.waves, 1)) }

// rest returns all that is left for rounds of some phase, as if it were one round of one wave.
func (p *step) rest(phase phase) work {
	w := work{plan: p.Plan, phase: phase, waves: 1}
	for side := range p.Sides {
		if phase.reads(skew.Side(side)) {
			w.rows[side] = p.mostRows(skew.Side(side), p.Progress.Tables[side].Splits)
		}
	}
	if open := p.Progress.Tables[skew.Probe].Open; open != nil { // The next round has only the buckets that lack it.
		each := math.Ceil(float64(open.Lacking.Len()) / float64(p.ranks()))
		w.rows[skew.Probe] = float64(open.Rows()) * each / float64(p.Progress.Set.Buckets)
	}
	return w
}

// mostRows returns the size of the largest of the ranks' spans, and its part of those that belong to none, in rows of the table's mean size.
func (p *step) mostRows(side skew.Side, spans []split.Span) float64 {
	offsets, most, unowned := p.Sides[side].Offsets(), 0.0, 0.0
	for rank, s := range spans {
		if rank < p.Progress.Ranks {
			most = max(most, offsets.Bytes(s))
		} else {
			unowned += offsets.Bytes(s) / float64(p.ranks())
		}
	}
	return float64(p.Sides[side].Rows) / max(offsets.Bytes(offsets.All()), 1) * (most + unowned)
}

// Decoding a value, moving it to its place and encoding it again each take a core
// about secondsPerValue. Unpacking or compressing a stored byte takes secondsPerByte.
const secondsPerValue, secondsPerByte = 25e-9, 2e-9

// cost is the one cost function. It returns the phases of a round, which
// lockstep.Saved.Takes turns into time on the job's platform.
func (p *step) cost(w work) (phases []lockstep.Phase) {
	build, probe := &p.Sides[skew.Build], &p.Sides[skew.Probe]
	add := func(allToAlls int, read, exchanged, written, seconds float64) {
		exchanged *= 1 - 1/float64(p.ranks()) // The rest goes to the rank itself.
		phases = append(phases, lockstep.Phase{
			AllToAlls: allToAlls, Read: int64(read), Exchanged: int64(exchanged), Written: int64(written),
			CPU: duration(seconds + (read+2*exchanged+written)*secondsPerByte),
		})
	}
	if rows := w.rows[skew.Build]; w.phase.reads(skew.Build) && p.spec.Build != nil {
		const steps = 3 // decode, partition, append
		sent, checkpoint := rows*p.shuffledBytes(skew.Build), 0.0
		if w.phase == building { // In a joining round it is written while the link has nothing else to send.
			checkpoint = sent
		}
		add(1, rows*build.table.Stored, sent, checkpoint, steps*rows*build.Columns*secondsPerValue)
		phases[0].Requests = build.table.requests(rows)
	}
	if !w.phase.reads(skew.Probe) {
		return phases
	}
	rows, matches := w.rows[skew.Probe], p.outputRows(w)
	read := rows * probe.table.Stored
	written, compressing := p.written(w)
	// A probe row's values are decoded and encoded, and a partner's only encoded.
	joining := (rows*probe.Columns+matches*(probe.Columns+build.Columns))*secondsPerValue + compressing
	// A part is read before any of it is written. In a lookup that is a wave, and in a
	// shuffle about as much as one request to the store.
	lookups := len(p.asked())
	part, exchanges, sent := 1/float64(w.waves), [2]int{2 * lookups, 2 * lookups * (w.waves - 1)}, p.probeBytesSent(w)
	sending := 2*rows*float64(lookups) + 2*float64(w.waves)*p.answers(w.waveRows())*build.Columns
	if w.plan == PlanShuffle {
		part, exchanges, sending = 1.0/8, [2]int{1, 0}, 2*rows*probe.Columns
	} else if lookups == 0 {
		part = 1.0 / 8
	}
	add(exchanges[0], read*part, sent*part, 0, sending*secondsPerValue*part)
	add(exchanges[1], read*(1-part), sent*(1-part), written*(1-part), (sending*secondsPerValue+joining)*(1-part))
	phases[len(phases)-1].Requests = probe.table.requests(rows)
	add(0, 0, 0, written*part, joining*part)
	return phases
}

// takes returns how long a round takes on workers that have their partitions.
func (p *step) takes(w work) time.Duration { return p.saved.Takes(p.cost(w)...) }

// workSeconds returns the part of that which shrinks with the round.
func (p *step) workSeconds(w work) float64 {
	return max((p.takes(w) - p.takes(work{plan: w.plan, phase: w.phase, waves: w.waves})).Seconds(), 1e-6)
}

// weighs returns the seconds that a round takes, and those that cost as much as its transfer.
func (p *step) weighs(w work) float64 {
	phases := p.cost(w)
	return (p.saved.Takes(phases...) + p.saved.TransferTime(phases...)).Seconds()
}

// sampling is the sampling round, which reads some windows of keys from each table.
func (p *step) sampling() lockstep.Phase {
	phase := lockstep.Phase{AllToAlls: 1}
	for side, rows := range p.rest(joining).rows {
		t := &p.Sides[side]
		phase.Read += int64(min(rows, sample.SmallSplit) * t.KeyBytes)
		phase.Requests += 2 * min(len(t.table.Catalog.Groups)/p.ranks()+1, sample.Windows) // with their footers
	}
	return phase
}

func (p *step) storedBytes(w work) float64 {
	return w.rows[skew.Build]*p.tables[skew.Build].Stored + w.rows[skew.Probe]*p.tables[skew.Probe].Stored
}

// sentBytes returns the size of a row between workers.
func (p *step) sentBytes(side skew.Side) float64 {
	if p.compresses() {
		return p.Sides[side].Packed
	}
	return p.Sides[side].RowBytes
}

// shuffledBytes returns what a shuffle sends for each row that it reads.
func (p *step) shuffledBytes(side skew.Side) float64 {
	return p.Sides[side].Passing * p.sentBytes(side)
}

// probeBytesSent returns what a rank sends for probe rows: the rows, or keys and answers.
func (p *step) probeBytesSent(w work) float64 {
	probe := &p.Sides[skew.Probe]
	if w.plan == PlanShuffle {
		return w.rows[skew.Probe] * max(p.Sides[skew.Probe].Passing-probe.Pilot.Hot, 0) * p.sentBytes(skew.Probe)
	}
	// A key and its answer together are about as large as a build row.
	keys, rows := probe.Pilot.KeyBytes, w.waveRows()
	wave := probe.Pilot.distinct(rows)*keys + p.answers(rows)*max(p.sentBytes(skew.Build)-keys, 1)
	for _, kept := range p.Kept {
		wave += p.chained(rows, &kept) * kept.Set.RowBytes
	}
	return float64(w.waves) * wave
}

// chained estimates the rows that come back from a kept set for so many probe rows. No sample has shown its keys, so they are taken to be drawn evenly.
func (p *step) chained(rows float64, kept *keptSet) float64 {
	held := max(kept.Set.Rows, 1)
	return -held * math.Expm1(-rows*p.Sides[skew.Probe].Passing/held)
}

// answers estimates the build rows that come back for so many probe rows.
func (p *step) answers(rows float64) float64 {
	e := &p.Estimates
	if !p.pairs() || !p.canMatch() || rows == 0 {
		return 0
	}
	held := p.passed(skew.Build)
	fanOut := max(e.Output-e.HeavyOutput, 0) / max(p.passed(skew.Probe)-e.HeavyRows[skew.Probe], 1)
	// No spread of keys hits more build rows than an even one does.
	light := min(p.Sides[skew.Probe].Pilot.distinct(rows)*fanOut, -held*math.Expm1(-rows*p.Sides[skew.Probe].Passing*fanOut/held))
	// Some rank may ask for all heavy keys, and the round ends with the last rank.
	return min(light+e.HeavyRows[skew.Build], held)
}

// outputRows estimates the rows that a rank writes. Those of a plain join are the pairs, or all the rows
// of a table if those are more and the join gives that table's rows by themselves too.
func (p *step) outputRows(w work) (rows float64) {
	switch {
	case p.spec.Probe == nil && w.phase.reads(skew.Probe):
		return p.spec.Rows * p.Fullest
	case !p.isPlain():
		return p.spec.Rows * w.rows[skew.Probe] / float64(max(p.Sides[skew.Probe].Rows, 1))
	}
	if p.pairs() {
		rows = p.Estimates.Output
	}
	for side := range p.Sides {
		if p.unpaired(skew.Side(side)).Any() {
			rows = max(rows, p.passed(skew.Side(side)))
		}
	}
	rows *= w.rows[skew.Probe] / float64(max(p.Sides[skew.Probe].Rows, 1))
	// A shuffle spreads a heavy key's output, and a lookup leaves it to the rank that asked.
	if w.plan == PlanLookup && p.pairs() && rows > 0 {
		rows += p.Estimates.HeavyRows[skew.Build]
	}
	return rows
}

// outputRowBytes returns the stored size of a joined row, with Snappy. A row group holds each
// partner's values once, and for each row an index into them for each column.
func (p *step) outputRowBytes(plan PlanKind) float64 {
	build, probe := &p.Sides[skew.Build], &p.Sides[skew.Probe]
	switch {
	case !p.isPlain():
		return p.spec.RowBytes * max(build.table.packing(), probe.table.packing())
	case !p.pairs() && p.spec.Load != nil:
		return build.Packed
	case !p.pairs():
		return probe.Packed
	}
	partner, partners, indices := max(build.Packed-build.KeyBytes, 0), probe.Pilot.distinct(groupRows), 0.0
	if plan == PlanLookup && p.keepsOrder(plan) && !probe.Clustered { // otherwise a partner's rows lie together
		indices = build.Indexed * math.Log2(partners+1) / 8
	}
	if fanOut := p.Estimates.Output / max(p.passed(skew.Probe), 1); fanOut > 1 { // It is the probe row that repeats then.
		return min(probe.Packed/fanOut+probe.Indexed, probe.Packed) + min(partner*fanOut*partners/groupRows, partner)
	}
	return probe.Packed + min(partner*partners/groupRows+indices, partner)
}

// groupRows is the usual size of an output row group.
const groupRows = 1 << 17

// A lookup is chosen if it takes at most so many times a shuffle's time. A fault costs a lookup
// less, since no probe row is sent again. And shuffled, a sorted table's output is several times
// as large, and its statistics are of no use. It takes several times as long while workers keep dying.
const lookupWorth, orderWorth = 1.2, 3

// choosePlan takes the plan that should be faster.
func (p *step) choosePlan() {
	switch {
	case !p.spec.MayShuffle:
		p.Plan, p.Reason = PlanLookup, "the step's rows must stay where they are read"
		return
	case p.job.Plan == PlanLookup || p.job.Plan == PlanShuffle:
		p.Plan, p.Reason = p.job.Plan, "it was asked for"
		return
	case p.keepsRowsInPlace():
		p.Plan, p.Reason = PlanLookup, "memory is short, and a row may be too large to be sent"
		return
	case !p.canMatch():
		p.Plan, p.Reason = PlanLookup, "a table is empty, so no row has to move"
		return
	}
	seconds := func(plan PlanKind) float64 {
		w := p.rest(joining)
		w.plan = plan
		w = p.inWaves(w)
		extra := p.saved.TransferTime(p.cost(w)...)
		if p.NeedsSampling && p.samplesFor(plan) {
			extra += p.saved.Takes(p.sampling())
		}
		return p.workSeconds(w) + extra.Seconds()
	}
	lookup, shuffle := seconds(PlanLookup), seconds(PlanShuffle)
	p.Plan, p.Reason = PlanShuffle, fmt.Sprintf("a worker's rows would take about %.2g s by lookup and %.2g s by shuffle", lookup, shuffle)
	if p.saved.TransferPrice > 0 {
		p.Reason += ", counting their transfer as the time that costs as much"
	}
	if p.sortedBy() != "" && lookup <= orderWorth*shuffle {
		p.Plan, p.Reason = PlanLookup, fmt.Sprintf("it keeps the larger table's order by %s; %s", p.sortedBy(), p.Reason)
	} else if lookup <= lookupWorth*shuffle || p.job.Lasting > 0 && lookup <= orderWorth*shuffle {
		p.Plan = PlanLookup
	}
}

// inWaves returns w in as many waves as memory needs, and more as long as each saves 1.5% of the time.
// A key is asked for again in each wave, and each wave waits for the last rank. Only memory is
// a reason to cut a row group, which then cannot be read in one request.
func (p *step) inWaves(w work) work {
	if w.plan != PlanLookup || !w.phase.reads(skew.Probe) {
		return w
	}
	const worthwhile = 0.985
	share := w.rows[skew.Probe] / float64(max(p.Sides[skew.Probe].Rows, 1))
	files, groups := share*float64(len(p.tables[skew.Probe].Catalog.Files)), p.groups(w)
	if w.phase == probing { // What a worker has not sealed when its life ends is lost.
		wavesInALife := 4.0
		if p.spec.Spool != nil { // whose seals need no part of 5 MiB
			wavesInALife = 8
		}
		w.waves = max(w.waves, int(min(math.Round(wavesInALife*p.lives(w)), groups)))
	}
	// Where waves need not be small, as from a directory, a death or the clock should still find most work sealed.
	const longestUnsealed = 10 // seconds
	w.waves = max(w.waves, int(min(p.workSeconds(w)/longestUnsealed, groups)))
	if p.wantsSmallWaves() {
		w.waves = max(w.waves, int(min(math.Round(min(w.rows[skew.Probe]*p.tables[skew.Probe].Stored, p.roundInput(w))/p.waveBytes(w)), groups)))
		// A rank shows no progress until its first wave has come, and would be taken for late. So many files take two seconds.
		const waveFiles = 800
		w.waves = max(w.waves, int(files/waveFiles))
	}
	for more := w; ; w.waves++ {
		more.waves++
		if p.hasRoomFor(w) && (float64(more.waves) > groups || p.weighs(more) >= worthwhile*p.weighs(w)) {
			break
		}
	}
	// Cutting a file costs two requests, which a share of whole files is spared if each wave has as many.
	if each := math.Floor(files/float64(w.waves) + split.Slack); w.waves > 1 && each >= 1 && math.Abs(files-math.Round(files)) < split.Slack {
		w.waves = int(math.Round(files / each))
	}
	return w
}

// A round costs a barrier, a log entry, a file for each rank and a stream for each pair, so
// rounds are few. A job has more than one only because of a worker's lifetime and of these
// limits, which are in bytes for one rank.
const (
	// wholeInput bounds what a death can make others do again. Where seals do that, sealedInput only keeps the plan small.
	wholeInput, sealedInput = 512 * plan.MiB, 2 * plan.GiB
	// roundOutput bounds the size of an output file.
	roundOutput = 2 * plan.GiB
	// replayUsed is the part that a round is planned to fill of the replay buffer, or of the makers' cache that has its memory.
	// The rest is for shares above the mean.
	replayUsed = 0.7
	// While workers keep dying, a pass takes passPart of the time that one lasts, but leastPass seconds.
	passPart, leastPass = 0.15, 1
	// leastSent is what a round may send however small the replay buffer is.
	leastSent = 256 * plan.KiB
)

// endsByTheClock reports whether a round can end at any time, and lose nothing.
func (w work) endsByTheClock() bool { return w.plan == PlanLookup && w.phase == probing }

// roundInput returns the most that a rank should read in a round.
func (p *step) roundInput(w work) float64 {
	if p.sealsWaves(w) {
		return sealedInput
	}
	return wholeInput
}

// inputRounds returns how many it takes to read the input of some work. The lookups of a round that builds too are sealed as in any other.
func (p *step) inputRounds(w work) float64 {
	lookups := work{plan: w.plan, phase: probing, rows: [2]float64{skew.Probe: w.rows[skew.Probe]}}
	return (p.storedBytes(w)-p.storedBytes(lookups))/wholeInput + p.storedBytes(lookups)/p.roundInput(lookups)
}

// rounds returns how many it should take to do some work.
func (p *step) rounds(w work) int {
	n := max(p.outputRows(w)*p.outputRowBytes(w.plan)/roundOutput, 1)
	if p.job.Lasting > 0 && !w.endsByTheClock() {
		n = max(n, p.workSeconds(w)/max(passPart*p.job.Lasting.Seconds(), leastPass))
	}
	// Each round asks for its keys again, so a part of the rows costs more than its part of the time.
	lives := p.Pace.Slowdown * (1 + p.Pace.ForWaves) / p.aim(w.phase)
	if p.mayHaveSurplus(w) {
		lives /= surplus
	}
	parts := max(math.Ceil(lives*p.workSeconds(w)), 1)
	n = max(n, lives*parts*p.workSeconds(w.part(int(parts))))
	if p.job.MinRounds == 0 || p.tables[skew.Probe].Spooled || !w.phase.reads(skew.Probe) {
		n = max(n, p.inputRounds(w))
	} else if probe := &p.Progress.Tables[skew.Probe]; !p.Progress.Behind && probe.Open == nil {
		n = max(n, float64(p.job.MinRounds-probe.Rounds))
	}
	if p.saved.ReplayBuffer > 0 {
		// Heavy keys' rows are left out: every round may send them again, so more rounds would not help.
		light := *p
		light.Estimates.HeavyRows[skew.Build] = 0
		if p.isCrowded(w) { // which has no memory to spare if fewer rows stay where they are
			light.Sides[skew.Probe].Pilot.Hot = 0
		}
		sent := w.rows[skew.Build]*p.shuffledBytes(skew.Build) + light.probeBytesSent(w)
		n = max(n, sent/max(p.replayRoom(w), leastSent))
	}
	// A round takes a row at least. Even tables with none may be asked for a build round and a probe round.
	return int(math.Ceil(min(n, float64(max(p.Sides[skew.Build].Rows, p.Sides[skew.Probe].Rows, 2)))))
}

// replayRoom returns the bytes that a round is planned to send. A shuffle sends while it writes,
// so what each column takes beyond its share of the buffers must come out of those. In either plan so must
// what the exchange itself takes, as far as the partition leaves no room for it, as on a small worker.
func (p *step) replayRoom(w work) float64 {
	const bytesPerColumn, leastUsed = 8 * plan.KiB, 0.125
	buffer := float64(p.saved.ReplayBuffer)
	room := replayUsed * buffer
	if p.isCrowded(w) {
		room -= float64(p.columns() * bytesPerColumn)
	}
	// A job that fits one round is left so, unless it is a shuffle that is crowded or whose partition takes most of its room.
	spare := float64(p.budget().SpareRoom(p.saved.Memory))
	if w.phase == probing || w.phase == joining && w.plan == PlanShuffle && (p.isCrowded(w) || spare < p.budget().Room(p.saved.Memory)/2) {
		room = min(room, buffer+spare-plan.ExchangeBytes)
	}
	return max(room, leastUsed*buffer)
}

// remaking returns a Filling's plan.Work.Remaking. The rank's own work takes half of its link and its core.
func (p *step) remaking(side skew.Side, w *plan.Work) time.Duration {
	t, morsels := &p.Sides[side], 0
	for _, makers := range w.Makers {
		morsels += makers.Len()
	}
	rows := 2 * float64(w.Rows) / float64(max(morsels, 1))
	return p.saved.Takes(lockstep.Phase{Read: int64(rows * t.table.Stored), CPU: duration(rows * t.Columns * secondsPerValue)}) - p.saved.Takes()
}

// lateStart returns a plan.Task's LateStart: about what it takes others to do a share between them. In a short round nobody is late.
func (p *step) lateStart(w work) time.Duration {
	const least = 500 * time.Millisecond // The model is of a quiet machine.
	one := w.part(schedule.Helpers)
	if one.waves = 1; w.phase == joining {
		one.phase = probing
	}
	if others := max(p.takes(one), least); p.ranks() > 1 && p.takes(w)+duration(p.loadingPartition()) >= 2*others {
		return others
	}
	return 0
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
