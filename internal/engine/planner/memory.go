package planner

import (
	"math"
	"slices"

	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

func (p *step) slowLink() bool { return plan.IsSlowLink(p.saved.LinkRate) }

func (p *step) compresses() bool {
	return p.job.Compress == CompressOn || p.job.Compress != CompressOff && (p.slowLink() || p.saved.TransferPrice > 0)
}

// regroupRows is how many rows are regrouped at a time. The more there are, the
// more of them share a partner, and the fewer are in the processor's cache.
const regroupRows = 1 << 19

// sizes goes by the memory, and by the bytes of rows that a rank will read or write.
// Touching fresh memory costs about as much as joining rows of the same size,
// so a small share gets small buffers however much memory there is.
func (p *step) sizes(w work) plan.Sizes {
	memory, written := p.saved.Memory, p.outputRows(w)*p.outputRowBytes(w.plan)
	share := max(p.storedBytes(w), written, w.rows[skew.Probe]*p.Sides[skew.Probe].RowBytes/2)
	scaled := func(divisor float64, least, most int64) int64 { return min(max(int64(share/divisor), least), most) }
	part := func(divisor, most int64) int { return int(max(min(plan.Divisible(memory)/divisor, most), 1)) }
	// Messages should be this large, since between machines even a small one costs several packets.
	const message = 256 * plan.KiB
	// Large batches and row groups make the output smaller, which is worth their memory if the link is slow.
	groupsToAShare := 16.0
	if p.slowLink() {
		groupsToAShare = 2
	}
	// A batch has a cost for each column, and a row group a dictionary and statistics.
	leastBatch, leastGroup := p.columns()*16*plan.KiB, p.columns()*parquet.RoomyColumn
	// Each matcher has its own, so a wide table has fewer matchers.
	perMatcher := max(32*leastGroup, 1)
	crowded := int64(1)
	if p.isCrowded(w) {
		crowded = 2
	}
	z := plan.Sizes{
		Budget:     p.budget(),
		Distinct:   int(p.Sides[skew.Probe].Pilot.distinct(w.waveRows())),
		Waste:      int64(max(wasteShare*p.storedBytes(w), wasteSeconds*float64(p.saved.LinkRate), leastWaste)),
		Window:     part(96*crowded, max(scaled(4, 2*plan.MiB, 8*plan.MiB), 2*leastBatch)),
		BatchRows:  max(4096, 16*p.partitions()),
		BatchBytes: part(256, max(scaled(64, 512*plan.KiB, 4*plan.MiB), leastBatch)),
		Pending:    int(min(mostPending(memory), int64(max(p.partitions(), p.ranks()))*message)),
		Message:    part(256, message),
		Matchers:   min(part(perMatcher, int64(plan.MostMatchers(memory))), p.matchers(w)),
		GroupBytes: part(32*crowded, max(scaled(groupsToAShare, 2*plan.MiB, 16*plan.MiB), leastGroup)),
		Compress:   p.compresses(),
		Crowded:    crowded > 1,
		PlannedFor: memory,
		Weighs:     p.Spreads > 0,
	}
	r := p.rooms()
	z.Prefetch, z.Lookup, z.Directories = r.prefetch, r.lookup, r.directories
	switch {
	case p.Combines && p.Outgrown > 0: // A smaller combiner would make the partitions larger still.
		z.Combiner = p.firstLookupRoom() / 2
	case p.joins(): // Any other step has no waves, and better uses for their room.
	case isBare(p.spec.Probe) && p.divides():
		z.Directories = min(z.Directories+z.Lookup, plan.MostDirectories)
	default:
		z.Combiner = z.Lookup
	}
	if p.LargeWaves {
		z.Wave = p.firstLookupRoom()
	}
	z.MatchRows, z.MatchBytes = plan.ChunkRows, z.BatchBytes
	if !p.keepsOrder(w.plan) {
		z.MatchRows, z.MatchBytes = regroupRows, part(64*crowded, max(scaled(groupsToAShare, 512*plan.KiB, 32*plan.MiB), leastBatch))
	}
	if p.gainsByLargeGroups(w) {
		z.GroupBytes = max(z.GroupBytes, part(40, scaled(groupsToAShare, 0, largeGroup)))
		if !p.keepsOrder(w.plan) {
			z.MatchBytes = max(z.MatchBytes, z.GroupBytes)
		}
	}
	return z
}

// largeGroup holds about twice the usual rows, with their dictionaries. Three times as many save half as much again, for a
// quarter more of a worker's memory. See journal/partner-dictionaries.md.
const largeGroup = 48 * plan.MiB

// gainsByLargeGroups reports whether the link is slow, and row groups of twice the rows hold so many fewer partners that they save 1% of it.
func (p *step) gainsByLargeGroups(w work) bool {
	build, probe := &p.Sides[skew.Build], &p.Sides[skew.Probe]
	if !p.slowLink() || w.plan != PlanLookup || !p.pairs() || probe.Clustered || p.divides() {
		return false
	}
	fewer := (probe.Pilot.distinct(groupRows) - probe.Pilot.distinct(2*groupRows)/2) / groupRows
	return fewer*(build.Packed-build.KeyBytes) >= 0.01*p.outputRowBytes(w.plan)
}

func (p *step) columns() int64 {
	return int64(p.Sides[skew.Build].Columns + p.Sides[skew.Probe].Columns)
}

// isCrowded reports whether a shuffle has more columns than a row group of the largest size has room for. They take
// several times the sizes that they are given, and a shuffle fills the replay buffer while it writes.
func (p *step) isCrowded(w work) bool {
	return w.plan == PlanShuffle && 32*p.columns()*parquet.RoomyColumn > p.saved.Memory
}

// rooms are the parts of a worker's memory for its input, for its lookups, and for the rows of its output's directories.
type rooms struct{ prefetch, lookup, directories int64 }

// roomsFor divides what the sets, the pipeline and the copies of a joined row leave. The limit
// keeps the numbers of keys and answers within 32 bits.
func roomsFor(memory int64, sets plan.Budget, rowBytes float64, divides bool) (r rooms) {
	shared, least := sets.SharedRoom(memory)
	room := min(max(shared-int64(rowBytes*plan.ExchangeCopies), least), 16*plan.GiB)
	if divides {
		r.directories = min(room/plan.DirectoriesPart, plan.MostDirectories)
	}
	r.prefetch, r.lookup = (room-r.directories)/2, (room-r.directories)/2
	return r
}

// roomsBeside returns the step's, if its sets have some budget.
func (p *step) roomsBeside(sets plan.Budget) rooms {
	return roomsFor(p.saved.Memory, sets, p.Sides[skew.Build].RowBytes+p.Sides[skew.Probe].RowBytes, p.divides())
}

func (p *step) rooms() rooms { return p.roomsBeside(p.budget()) }

// divides reports whether the sink holds rows for many files or parts at once.
func (p *step) divides() bool {
	return p.writesOutput() && len(p.job.PartitionBy) > 0 || p.spec.Spool != nil && p.spec.Spool.Parts > 1
}

// firstLookupRoom is the room that lookups had before a partition outgrew its estimate.
func (p *step) firstLookupRoom() int64 {
	estimated := p.budget()
	estimated.Outgrown = 0
	return p.roomsBeside(estimated).lookup
}

// Each wave costs two all-to-alls. Input that is still too large with so many, or with a wave for each row group, is read as it is needed.
const mostWaves, mostWavesToPrefetch = 64, 8

// hasRoomFor reports whether two of a lookup's waves fit at once, or more waves would not help.
func (p *step) hasRoomFor(w work) bool {
	probe, rows := &p.Sides[skew.Probe], w.waveRows()
	keys, answers := probe.Pilot.distinct(rows)*(index.KeyBytes+probe.Pilot.KeyBytes), p.answers(rows)*(p.Sides[skew.Build].RowBytes+index.KeyBytes)
	need := 4*rows*float64(len(p.asked())) + max(keys, answers)
	for _, kept := range p.Kept {
		need += p.chained(rows, &kept) * (kept.Set.RowBytes + index.KeyBytes)
	}
	r := p.rooms()
	if p.LargeWaves {
		r.lookup = p.firstLookupRoom()
	}
	// The answers for heavy keys are as large in any wave. Beside those, so small a part of the room is not worth more waves.
	const negligible = 1.0 / 16
	heavy := p.answers(1) * (p.Sides[skew.Build].RowBytes + index.KeyBytes)
	fits := 2*need <= float64(r.lookup) || need-heavy <= negligible*float64(r.lookup)
	return w.waves >= mostWaves || rows <= 1 || (p.WaveRows == 0 || rows <= p.WaveRows) &&
		fits && (2*rows*probe.table.Stored <= float64(r.prefetch) || !p.tables[skew.Probe].prefetches() || float64(w.waves+1) > min(mostWavesToPrefetch, p.groups(w)))
}

// matchers returns how many goroutines are worth putting on some work. Each
// touches tens of megabytes of fresh memory, which costs more than it saves when
// the work is small, or the link is full without it.
func (p *step) matchers(w work) int {
	// A matcher needs least bytes of rows to be worth starting, and does coreRate bytes a
	// second on a slow core. A fast core does twice that.
	const least, coreRate = 256 * plan.MiB, 350e6
	s := p.saved
	decoded := w.rows[skew.Probe]*p.Sides[skew.Probe].RowBytes + p.outputRows(w)*(p.Sides[skew.Build].RowBytes+p.Sides[skew.Probe].RowBytes)
	n := 1 + decoded/least
	written, compressing := p.written(w)
	if capped := written - float64(s.LinkBurst); s.LinkRate > 0 && capped > 0 {
		n = min(n, 1+(decoded/coreRate+compressing)/(capped/float64(s.LinkRate)))
	}
	if w.plan == PlanLookup && p.spec.Probe != nil { // where a matcher takes whole row groups, and has its part of the room for pages
		n = min(n, 1+math.Floor(w.waveRows()/float64(max(p.Sides[skew.Probe].Rows, 1))*float64(len(p.tables[skew.Probe].Catalog.Groups))))
	}
	if p.spec.Probe != nil {
		n = min(n, p.tables[skew.Probe].readersFor(plan.PageBytes(s.Memory, 1)))
	}
	return max(int(n+0.5), p.makers(skew.Build, w), p.makers(skew.Probe, w))
}

// makers returns how many morsels of a table a rank should make at once, if they fill a set after some operators.
// Each morsel gives its own partial groups, so there are no more than a large function has cores for.
func (p *step) makers(side skew.Side, w work) int {
	const least, most = 64 * plan.MiB, 4
	pipe := [2]*flow.Pipe{skew.Build: p.spec.Build, skew.Probe: p.spec.Probe}[side]
	if isBare(pipe) || side == skew.Probe && w.plan == PlanLookup || side == skew.Build && p.Combines {
		return 1
	}
	return int(min(1+w.rows[side]*p.tables[side].RowBytes/least, most))
}

// margin is what planning leaves for partitions above the mean, and for copies. Some keys are held
// once more, which may use that up, but for leastMargin.
const margin, leastMargin = 1.2, 1.05

// buildMemory returns what all ranks' buckets need together.
func (p *step) buildMemory() float64 {
	own, keys := &p.spec.Sets[flow.Own], 0.0
	if slices.ContainsFunc(own.Key, func(field int) bool { return slices.Contains(own.Held, field) }) {
		keys = p.Held * p.Sides[skew.Build].Pilot.KeyBytes
	}
	rows := (p.budget().Estimated - p.broadcastMemory()) / p.Fullest
	return max(margin*rows, leastMargin*(rows+keys))
}

// broadcastMemory returns what each rank needs for the sets that it holds whole.
func (p *step) broadcastMemory() (bytes float64) {
	for id, set := range p.spec.Sets {
		if set.BroadcastPipe != nil {
			bytes += p.footprint(plan.SetID(id))
		}
	}
	return bytes
}

// footprint returns what the fullest rank is expected to need for a set.
func (p *step) footprint(id plan.SetID) float64 {
	switch set := &p.spec.Sets[id]; {
	case id == flow.Own:
		return plan.Footprint(p.Held*p.Fullest, p.Held*p.Fullest*p.Sides[skew.Build].RowBytes)
	case set.BroadcastPipe != nil:
		return plan.Footprint(set.Rows, set.Rows*set.RowBytes)
	default:
		return p.Kept[set.Name].Footprint * p.Fullest
	}
}

// budget returns what the fullest rank's sets are expected to need.
func (p *step) budget() plan.Budget {
	b := plan.Budget{Outgrown: p.Outgrown, Footers: p.job.Footers}
	for id := range p.spec.Sets {
		b.Estimated += p.footprint(plan.SetID(id))
	}
	return b
}

// ranksFilled returns how many ranks the buckets would fill.
func (p *step) ranksFilled() float64 {
	return max(p.buildMemory()/max(p.budget().Room(p.saved.Memory)-p.broadcastMemory(), 1), margin*p.Held/plan.MaxPartitionRows)
}

// mostPending bounds plan.Sizes.Pending. A worker holds that up to ten times: in two outboxes for its own morsels and two
// for a late rank's, and in replies both ways. A small one has little left for those beside what does not shrink with it.
func mostPending(memory int64) int64 {
	const noneLeft = 112 * plan.MiB // beside full buckets, the executable, links, and two readers' codecs and pages
	return max(min(memory/24, (memory-noneLeft)/16), plan.Divisible(memory)/128, 1)
}
