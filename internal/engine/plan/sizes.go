package plan

import (
	"lockstep"
	"lockstep/internal/engine/index"
)

// Units of bytes.
const (
	KiB = 1 << 10
	MiB = 1 << 20
	GiB = 1 << 30
)

// Sizes divide a worker's memory. Those that shape what is sent are fixed in the plan, never
// taken from a worker's cores, so that a replacement on another machine sends the same bytes.
//
// Of lockstep.ProgramMemory, a rank's buckets take what they need, which is counted as their rows
// arrive. The pipeline's buffers have about a quarter. Prefetch, Lookup and Directories share the rest.
type Sizes struct {
	Budget
	// Weighs is set once a rank's buckets have overflowed. All ranks then name their heavy keys: spreading
	// only those of the fullest ranks would make the next ones overflow.
	Weighs bool `json:",omitempty"`
	// Distinct is about how many keys a morsel looks up.
	Distinct int
	// FilterBlocks, unless it is zero, has a lookup in the step's own set use an index.Filter with so many for each bucket.
	FilterBlocks int `json:",omitempty"`

	// Prefetch is the bytes of input that may be held as they are stored.
	Prefetch int64
	// Waste is the bytes of others' rows that are worth fetching, to get a shared row group in one request. Only the planner reads it.
	Waste int64 `json:"-"`
	// Lookup is the bytes for the keys and the answers of all waves that are under way.
	Lookup int64
	// Directories is the bytes for the rows and the files of a partitioned output.
	Directories int64
	// PlannedFor is the worker's memory that was divided, also for the pages of a Filling. A job may be resumed with more.
	PlannedFor int64 `json:",omitempty"`
	// Combiner is the bytes for combining build rows, if that is more than half of Lookup.
	Combiner int64 `json:",omitempty"`
	// Wave is the bytes for a wave while no other is under way, if that is more than Lookup.
	Wave int64 `json:",omitempty"`

	Window     int // bytes that a reader takes at a time
	BatchRows  int
	BatchBytes int
	Pending    int // bytes that a shuffle holds for all ranks before it sends
	Message    int // bytes of a request or an answer
	Matchers   int // at most
	// MatchRows and MatchBytes bound the probe rows that are matched together.
	MatchRows, MatchBytes int
	GroupBytes            int // of the output row group that each matcher holds
	Compress              bool
	// Crowded says that a shuffle has so many columns that its buffers are of half the size.
	// Off by default: see parquet.ReadOptions.Crowded.
	Crowded bool `json:",omitempty"`
}

// LargestWave bounds one wave's keys and answers, and so the answer for one key.
func (z *Sizes) LargestWave() int64 { return max(z.Lookup, z.Wave) }

// compressBelow is the link rate, in bytes a second, under which compressing
// rows saves more time than it takes.
const compressBelow = 200e6

// IsSlowLink reports whether a link's rate is known, and so low that compressing pays.
func IsSlowLink(rate int64) bool { return rate > 0 && rate < compressBelow }

// ChunkRows is how many rows are gathered and encoded at a time: few enough to
// stay near a core's cache.
const ChunkRows = 16384

// Footprint is the memory that a build partition needs at its peak, when it is
// held both as the frames that are being saved and as a table.
func Footprint(rows, bytes float64) float64 { return 2*bytes + rows*index.RowBytes }

// FixedBytes is taken off the partition's room, for what does not shrink with a worker.
const FixedBytes = 16 * MiB

// The parts of a worker's memory leave enough for its emptyWorker only if it has smallWorker at least. That is
// for its executable, Go's runtime, its links and the least part of an upload. See journal/spilling-reviewed.md.
const smallWorker, emptyWorker = 128 * MiB, 48 * MiB

// Divisible returns the memory of which a worker's buffers are parts. Below that of a smallWorker, they shrink faster than it does.
func Divisible(memory int64) int64 {
	return min(memory, max((memory-emptyWorker)/MiB*smallWorker/(smallWorker-emptyWorker)*MiB, memory/4))
}

// PartitionRoom is the largest footprint that a worker has room for.
func PartitionRoom(memory int64) float64 {
	ample := max(memory, smallWorker)
	return max(float64(lockstep.ProgramMemory(ample)-FixedBytes)*(float64(Divisible(memory))/float64(ample)), MiB)
}

// MaxPartitionRows keeps row numbers, and the slots for them, within 32 bits.
const MaxPartitionRows = 1 << 30

// ExchangeBytes is what moving rows between ranks takes however small they are:
// for links, frames and compressors.
const ExchangeBytes = 32 * MiB

// A row is held about so many times on its way to another rank, and by each matcher
// on its way to the store. Each of those buffers grows to hold the largest row.
const (
	ExchangeCopies = 17
	MatcherCopies  = 7
)

// largeRow is the size of a row that workers of 1 GiB or more can send each other, if their sets are small.
const largeRow = 24 * MiB

// MostMatchers bounds Sizes.Matchers. Each holds copies of a row, so there are no more than leave room for a largeRow.
func MostMatchers(memory int64) int {
	copies := (Budget{}.rowRoom(memory) - ExchangeBytes) / largeRow
	return max(min(int(memory/(512*MiB)), (copies-ExchangeCopies)/MatcherCopies, 8), 1)
}

// A Budget is what a rank's buckets are expected to need. Its methods take the memory that the worker
// really has, so that a job that fails for want of room can be resumed with more.
type Budget struct {
	// Estimated is their footprint by the footers and the samples.
	Estimated float64
	// Outgrown is the footprint that the fullest rank's have turned out to have, if that passed its BuildRoom.
	Outgrown float64 `json:",omitempty"`
	// Footers is the memory that large footers take from them.
	Footers int64 `json:",omitempty"`
}

// Room is what large footers leave of the PartitionRoom.
func (b Budget) Room(memory int64) float64 { return max(PartitionRoom(memory)-float64(b.Footers), MiB) }

// SpareRoom returns what buckets of the planned size leave of their room.
func (b Budget) SpareRoom(memory int64) int64 {
	return int64(max(b.Room(memory)-max(b.Estimated, b.Outgrown), 0))
}

// SharedRoom returns what Prefetch, Lookup and Directories may have of the SpareRoom, after the
// pipeline's quarter. They have the least even if the buckets fill their room.
func (b Budget) SharedRoom(memory int64) (room, least int64) {
	least = Divisible(memory) / 16
	return max(b.SpareRoom(memory)-lockstep.ProgramMemory(memory)/4, least), least
}

// BuildRoom is the largest footprint that a round may build: the Room, less what has been
// given to others because the buckets were not expected to need it.
func (b Budget) BuildRoom(memory int64) float64 {
	shared, least := b.SharedRoom(memory)
	return b.Room(memory) - float64(shared-least)
}

// rowRoom is the pipeline's memory, and what the buckets leave.
func (b Budget) rowRoom(memory int64) int {
	return int(lockstep.ProgramMemory(memory)/4 + b.SpareRoom(memory))
}

// LargestRow returns the size of a row whose copies fit in the pipeline's memory and in what the estimated buckets leave.
func (b Budget) LargestRow(memory int64, matchers int, travels bool) int {
	b.Outgrown = 0 // A few large rows can be the cause of that, and must not be refused for it.
	room, copies := b.rowRoom(memory), MatcherCopies*matchers
	if travels {
		room, copies = room-ExchangeBytes, copies+ExchangeCopies
	}
	return max(room/copies, int(memory/128)/matchers)
}

// LargestComputedRow returns the size of a row that a worker could not write even if it held nothing else.
func LargestComputedRow(memory int64) int { return int(memory / (MatcherCopies + 1)) }

// PageBytes is what each of some readers may hold in pages, whose size the input chooses.
func PageBytes(memory int64, readers int) int {
	return int(lockstep.ProgramMemory(max(memory-ExchangeBytes, MiB))/2) / readers
}

// A partitioned output has this part of the shared room, and no more than MostDirectories.
const (
	DirectoriesPart = 3
	MostDirectories = 256 * MiB
)

// DirectoriesRoom is Directories, or more if the job was resumed with more memory. The round then keeps its plan,
// in whose room it may have failed for its many small files.
func (z *Sizes) DirectoriesRoom(memory int64) int {
	if z.Directories == 0 {
		return 0
	}
	now, _ := z.SharedRoom(memory)
	planned, _ := z.SharedRoom(z.PlannedFor)
	return int(max(z.Directories, min(z.Directories+(now-planned)/DirectoriesPart, MostDirectories)))
}
