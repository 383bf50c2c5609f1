package plan

import (
	"time"

	"lockstep/internal/engine/split"
)

// This file is what the workers and the coordinator's dealer say to each other while a round runs, as exactjson.
// See journal/work-by-the-piece.md.

// A Seal is a worker's note on some work: mostly that it is done, with the files that go with it.
type Seal struct {
	Says Saying `json:",omitempty"`
	// Work is an index into the Task's, and Share the number of the share that has the Units.
	Work, Share int
	// Units are positions of a Scanning's table, and otherwise buckets.
	Units Ranges
	Done  `json:",omitzero"`
	// Morsels are those of a Scanning, without their pieces, if match flags are needed.
	Morsels []Morsel `json:",omitempty"`
	// Heard goes with match flags that were saved, and with a Deciding.
	Heard Heard `json:",omitzero"`
	// Deal is the ID of the one that is Encoded or Dropped.
	Deal uint64 `json:",omitempty"`
	// Latency is the worker's lockstep.Round.Latency.
	Latency time.Duration `json:",omitempty"`
	// Weights divide the Units of a morsel that is Weighed.
	Weights []Weight `json:",omitempty"`
}

// A Saying is a kind of Seal.
type Saying string

// The sayings. Only the first two can count.
const (
	Did Saying = ""
	// Flagged says that the match flags of the buckets are saved: see Done.Where. It has no Work.
	Flagged Saying = "flagged"
	// Weighed says that a morsel gives many more rows than it has.
	Weighed Saying = "weighed"
	// Encoded says that only uploads are left of the worker's own rows, or of its deals up to a Deal, so that it could begin more. It has no Work.
	Encoded Saying = "encoded"
	// Dropped says that the worker has let go of a Deal, or of the rest of its own rows if that is zero. Like the next two, it has no Work.
	Dropped Saying = "dropped"
	// Refused says that it has had no room for some work, or no answer. The planner must see its Result before that is tried again.
	Refused Saying = "refused"
	// Rested says that all of its own work has ended.
	Rested Saying = "rested"
)

// Done is what some work has given. It counts whole, with its files, or not at all.
type Done struct {
	Count
	// Where is for a Filling that is saved, and for match flags: see Stored. For other work it says where a spool's rows are.
	Where []byte `json:",omitempty"`
	// Footprint is the memory that the rows of a Filling take.
	Footprint float64 `json:",omitempty"`
	// Matched has the keys that have a partner in the step's own set: as a Scanning or a Loading has found, or as the flags of a Deciding say.
	Matched Sketch `json:",omitempty"`
	// Bulky says that the spool has a row that may be too large to be sent to another rank.
	Bulky bool `json:",omitempty"`
}

// Heard says which of the round's keys some match flags have, beside those that earlier rounds have saved.
type Heard struct {
	// Scanned are positions of the Scanning.
	Scanned Ranges `json:",omitempty"`
	// Loaded and Told say that they have those of the Loading and the Reflagging, as far as these are for their buckets.
	Loaded, Told bool `json:",omitempty"`
}

// A Weight says that some positions give about so many Rows.
type Weight struct {
	split.Span
	Rows int64
}

// Orders are all that a worker is to do from now on. Until it has any, it does its share.
type Orders struct {
	// Keep is how many of the morsels of its own Scanning it may begin to write. With Quit, it discards those that are not yet sealed.
	Keep int
	Quit bool `json:",omitempty"`
	// Deals come after its own work. It gives up any that later orders lack.
	Deals []Deal `json:",omitempty"`
	// WindUp says that it is to begin no further morsel. Settle follows, and has it save its match flags without waiting for more keys.
	WindUp, Settle bool `json:",omitempty"`
	// Stop ends its step at once.
	Stop bool `json:",omitempty"`
	// Slow comes with Stop, and says that the next round should do without the rank, for its link. The worker puts it in its Result.
	Slow bool `json:",omitempty"`
	// Portion, unless it is zero, comes and goes as Slow does. It says that links differ, and how much of a full share the rank should get.
	Portion byte `json:",omitempty"`
	// Lasting, unless it is zero, comes with Stop. It says that workers have lasted only so long on average, which is too short for the round's pass.
	Lasting time.Duration `json:",omitempty"`
	// Hasty says that workers keep dying, or may not outlast the round, so that each morsel is worth a seal, even if that ends a file.
	Hasty bool `json:",omitempty"`
	// SaveFills says that they die so often that a fill's morsels, and the second copies that are fetched of them, are worth saving.
	SaveFills bool `json:",omitempty"`
	// Lost comes with SaveFills, and has the ranks whose first workers are missing or gone.
	Lost Ranges `json:",omitempty"`
	// Successor says that its rank has had another worker in this round.
	Successor bool `json:",omitempty"`
	// Done is for a successor, and has the rank's buckets for which all work of the round is sealed.
	Done Ranges `json:",omitempty"`
}

// A Deal is a part of some Share: a morsel of the Scanning, or else all the other work for some Buckets.
type Deal struct {
	ID      uint64
	Share   int
	Morsel  Morsel           `json:",omitzero"`
	Buckets split.BucketSpan `json:",omitzero"`
}
