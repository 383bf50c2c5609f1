package spec

import (
	"fmt"

	"lockstep"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/skew"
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
// Of lockstep.ProgramMemory, the partition takes what it needs, which is counted as its rows
// arrive. The pipeline's buffers have about a quarter. Prefetch, Lookup and Directories share the rest.
type Sizes struct {
	// Prefetch is the bytes of input that may be held as they are stored.
	Prefetch int64
	// Lookup is the bytes for the keys and the answers of all waves that are under way.
	Lookup int64
	// Directories is the bytes for the rows and the files of a partitioned output.
	Directories int64
	// PlannedFor is the worker's memory that was divided. A job may be resumed with more.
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

// PartitionRoom is the largest footprint that a worker has room for.
func PartitionRoom(memory int64) float64 {
	return float64(max(lockstep.ProgramMemory(memory)-FixedBytes, MiB))
}

// Room is what large footers leave of the PartitionRoom.
func (j *Job) Room(memory int64) float64 { return max(PartitionRoom(memory)-float64(j.Footers), MiB) }

// MaxPartitionRows keeps row numbers, and the slots for them, within 32 bits.
const MaxPartitionRows = 1 << 30

// PlannedRows returns the size that is planned for a partition, in rows of the estimated size.
func (j *Job) PlannedRows(ranks int) float64 {
	return max(j.Held/float64(ranks), j.Outgrown/Footprint(1, j.RowBytes[skew.Build]))
}

// SpareRoom returns what a partition of the planned size leaves of its room.
func (j *Job) SpareRoom(ranks int, memory int64) int64 {
	rows := j.PlannedRows(ranks)
	return int64(max(j.Room(memory)-Footprint(rows, rows*j.RowBytes[skew.Build]), 0))
}

// SharedRoom returns what Prefetch, Lookup and Directories may have of the SpareRoom, after the
// pipeline's quarter. They have the least even if the partition fills its room.
func (j *Job) SharedRoom(ranks int, memory int64) (room, least int64) {
	least = memory / 16
	return max(j.SpareRoom(ranks, memory)-lockstep.ProgramMemory(memory)/4, least), least
}

// BuildRoom is the largest footprint that a round may build: the Room, less what has been
// given to others because the partition was not expected to need it.
func (j *Job) BuildRoom(ranks int, memory int64) float64 {
	shared, least := j.SharedRoom(ranks, memory)
	return j.Room(memory) - float64(shared-least)
}

// ExchangeBytes is what moving rows between ranks takes however small they are:
// for links, frames and compressors.
const ExchangeBytes = 32 * MiB

// A row is held about so many times on its way to another rank, and by each matcher
// on its way to the store. Each of those buffers grows to hold the largest row.
const (
	ExchangeCopies = 17
	MatcherCopies  = 7
)

// PartitionError says that a partition with some footprint does not fit.
func (j *Job) PartitionError(footprint float64, memory int64) error {
	return fmt.Errorf("a worker's part of the smaller table, %s, needs %.0f MiB of memory, and a worker of %d MiB has %.0f MiB for it: use more workers or more memory "+
		"(more workers make another job, which needs --overwrite)",
		j.URL(skew.Build), footprint/MiB, memory/MiB, j.Room(memory)/MiB)
}
