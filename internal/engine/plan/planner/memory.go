package planner

import (
	"fmt"
	"math"

	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

func (p *planner) slowLink() bool { return plan.IsSlowLink(p.saved.LinkRate) }

func (p *planner) compresses() bool {
	return p.Job.Compress == CompressOn || p.Job.Compress != CompressOff && p.slowLink()
}

// regroupRows is how many rows are regrouped at a time. The more there are, the
// more of them share a partner, and the fewer are in the processor's cache.
const regroupRows = 1 << 19

// sizes goes by the memory, and by the bytes of rows that a rank will read or write.
// Touching fresh memory costs about as much as joining rows of the same size,
// so a small share gets small buffers however much memory there is.
func (p *planner) sizes(w work) plan.Sizes {
	memory, written := p.saved.Memory, p.outputRows(w)*p.outputRowBytes(w.plan)
	share := max(p.storedBytes(w), written, w.rows[skew.Probe]*p.Job.RowBytes[skew.Probe]/2)
	scaled := func(divisor float64, least, most int64) int64 { return min(max(int64(share/divisor), least), most) }
	part := func(divisor, most int64) int { return int(max(min(memory/divisor, most), 1)) }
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
	perMatcher := max(512*plan.MiB, 32*leastGroup)
	crowded := int64(1)
	if p.isCrowded(w) {
		crowded = 2
	}
	z := plan.Sizes{
		Budget:     p.budget(),
		Weighs:     p.FailedBuilds > 0,
		Distinct:   int(p.Tables[skew.Probe].Pilot.distinct(w.waveRows())),
		Waste:      int64(max(wasteShare*p.storedBytes(w), wasteSeconds*float64(p.saved.LinkRate), leastWaste)),
		Window:     part(96*crowded, max(scaled(4, 2*plan.MiB, 8*plan.MiB), 2*leastBatch)),
		BatchRows:  max(4096, 16*p.partitions()),
		BatchBytes: part(256, max(scaled(64, 512*plan.KiB, 4*plan.MiB), leastBatch)),
		Pending:    int(min(mostPending(memory), int64(p.partitions())*message)),
		Message:    part(256, message),
		Matchers:   min(part(perMatcher, 8), p.matchers(w)),
		GroupBytes: part(32*crowded, max(scaled(groupsToAShare, 2*plan.MiB, 16*plan.MiB), leastGroup)),
		Compress:   p.compresses(),
		Crowded:    crowded > 1,
		PlannedFor: memory,
	}
	z.Prefetch, z.Lookup, z.Directories = p.rooms()
	if p.Job.Combines && p.Job.Outgrown > 0 { // A smaller combiner would make the partitions larger still.
		z.Combiner = p.firstLookupRoom() / 2
	}
	if p.LargeWaves {
		z.Wave = p.firstLookupRoom()
	}
	z.MatchRows, z.MatchBytes = plan.ChunkRows, z.BatchBytes
	if !p.Job.KeepsOrder(w.plan) {
		z.MatchRows, z.MatchBytes = regroupRows, part(64*crowded, max(scaled(groupsToAShare, 512*plan.KiB, 32*plan.MiB), leastBatch))
	}
	if p.gainsByLargeGroups(w) {
		z.GroupBytes = max(z.GroupBytes, part(40, scaled(groupsToAShare, 0, largeGroup)))
		if !p.Job.KeepsOrder(w.plan) {
			z.MatchBytes = max(z.MatchBytes, z.GroupBytes)
		}
	}
	return z
}

// largeGroup holds about twice the usual rows, with their dictionaries. Three times as many save half as much again, for a
// quarter more of a worker's memory. See journal/partner-dictionaries.md.
const largeGroup = 48 * plan.MiB

// gainsByLargeGroups reports whether the link is slow, and row groups of twice the rows hold so many fewer partners that they save 1% of it.
func (p *planner) gainsByLargeGroups(w work) bool {
	build, probe := &p.Tables[skew.Build], &p.Tables[skew.Probe]
	if !p.slowLink() || w.plan != PlanLookup || !p.Job.How.Pairs() || probe.Clustered || len(p.Job.PartitionBy) > 0 {
		return false
	}
	fewer := (probe.Pilot.distinct(groupRows) - probe.Pilot.distinct(2*groupRows)/2) / groupRows
	return fewer*(build.RowBytes-build.KeyBytes) >= 0.01*p.outputRowBytes(w.plan)
}

func (p *planner) columns() int64 {
	return int64(p.Tables[skew.Build].Columns + p.Tables[skew.Probe].Columns)
}

// isCrowded reports whether a shuffle has more columns than a row group of the largest size has room for. They take
// several times the sizes that they are given, and a shuffle fills the replay buffer while it writes.
func (p *planner) isCrowded(w work) bool {
	return w.plan == PlanShuffle && 32*p.columns()*parquet.RoomyColumn > p.saved.Memory
}

// rooms divides what the partition, the pipeline and the copies of a joined row leave. The limit
// keeps the numbers of keys and answers within 32 bits.
func (p *planner) rooms() (prefetch, lookup, directories int64) {
	memory, j := p.saved.Memory, &p.Job
	copies := int64((j.RowBytes[skew.Build] + j.RowBytes[skew.Probe]) * plan.ExchangeCopies)
	shared, least := p.budget().SharedRoom(memory)
	room := min(max(shared-copies, least), 16*plan.GiB)
	if len(j.PartitionBy) > 0 {
		directories = min(room/plan.DirectoriesPart, plan.MostDirectories)
	}
	return (room - directories) / 2, (room - directories) / 2, directories
}

// firstLookupRoom is the room that lookups had before a partition outgrew its estimate.
func (p *planner) firstLookupRoom() int64 {
	estimated := *p
	estimated.Job.Outgrown = 0
	_, lookup, _ := estimated.rooms()
	return lookup
}

// hasRoomFor reports whether two of a lookup's waves fit at once, or more waves would not help.
func (p *planner) hasRoomFor(w work) bool {
	// Each wave costs two all-to-alls. Input that is still too large with so many is read as it is needed.
	const mostWaves, mostWavesToPrefetch = 64, 8
	// The estimates are trusted this much less once they have proved too low, and not at all after the second time.
	const distrust = 4
	probe, rows := &p.Tables[skew.Probe], w.waveRows()
	keys, answers := probe.Pilot.distinct(rows)*(index.KeyBytes+probe.Pilot.KeyBytes), p.answers(rows)*(p.Job.RowBytes[skew.Build]+index.KeyBytes)
	need := (4*rows + max(keys, answers)) * math.Pow(distrust, float64(p.FailedLookups))
	prefetch, lookup, _ := p.rooms()
	if p.LargeWaves {
		lookup = p.firstLookupRoom()
	}
	return w.waves >= mostWaves || rows <= 1 ||
		p.FailedLookups < 2 && 2*need <= float64(lookup) && (2*rows*probe.RowBytes <= float64(prefetch) || !p.prefetches(skew.Probe) || w.waves >= mostWavesToPrefetch)
}

// matchers returns how many goroutines are worth putting on some work. Each
// touches tens of megabytes of fresh memory, which costs more than it saves when
// the work is small, or the link is full without it.
func (p *planner) matchers(w work) int {
	// A matcher needs least bytes of rows to be worth starting, and does coreRate bytes a
	// second on a slow core. A fast core does twice that.
	const least, coreRate = 128 * plan.MiB, 150e6
	j, s := &p.Job, p.saved
	decoded := w.rows[skew.Probe]*j.RowBytes[skew.Probe] + p.outputRows(w)*(j.RowBytes[skew.Build]+j.RowBytes[skew.Probe])
	n := 1 + decoded/least
	written, compressing := p.written(w)
	if capped := written - float64(s.LinkBurst); s.LinkRate > 0 && capped > 0 {
		n = min(n, 1+(decoded/coreRate+compressing)/(capped/float64(s.LinkRate)))
	}
	if w.plan == PlanLookup { // where a matcher takes whole row groups, and has its part of the room for pages
		n = min(n, 1+math.Floor(w.waveRows()/float64(max(j.Rows[skew.Probe], 1))*float64(len(p.Tables[skew.Probe].Catalog.Groups))))
	}
	return int(n + 0.5)
}

// margin is what planning leaves for partitions above the mean, and for copies. Some keys are held
// once more, which may use that up, but for leastMargin.
const margin, leastMargin = 1.2, 1.05

// buildMemory returns what all ranks' partitions need together.
func (p *planner) buildMemory() float64 {
	held, build := p.Job.Held, &p.Tables[skew.Build]
	rows, keys := plan.Footprint(held, held*p.Job.RowBytes[skew.Build]), 0.0
	if build.KeyIsWritten {
		keys = held * build.Pilot.KeyBytes
	}
	return max(margin*rows, leastMargin*(rows+keys))
}

// budget returns what the fullest rank's buckets are expected to need.
func (p *planner) budget() plan.Budget {
	j := &p.Job
	rows := j.Held * p.Fullest
	return plan.Budget{Estimated: plan.Footprint(rows, rows*j.RowBytes[skew.Build]), Outgrown: j.Outgrown, Footers: j.Footers}
}

// ranksFilled returns how many ranks the build table would fill.
func (p *planner) ranksFilled() float64 {
	return max(p.buildMemory()/p.budget().Room(p.saved.Memory), margin*p.Job.Held/plan.MaxPartitionRows)
}

// checkFit says why the build table cannot be held, if it cannot.
func (p *planner) checkFit() error {
	enough := math.Ceil(p.ranksFilled())
	if enough <= float64(p.saved.Ranks) {
		return nil
	}
	return fmt.Errorf("the smaller table, %s, needs about %.0f MiB of memory and does not fit in %d workers of %d MiB: use at least %.0f workers, or more memory",
		p.Job.URL(skew.Build), p.buildMemory()/plan.MiB, p.saved.Ranks, p.saved.Memory/plan.MiB, enough)
}

// mostPending bounds plan.Sizes.Pending. A worker holds that up to ten times: in two outboxes for its own morsels and two
// for a late rank's, and in replies both ways. A small one has little left for those beside what does not shrink with it.
func mostPending(memory int64) int64 {
	const noneLeft = 112 * plan.MiB // beside full buckets, the executable, links, and two readers' codecs and pages
	return max(min(memory/24, (memory-noneLeft)/16), memory/128, 1)
}
