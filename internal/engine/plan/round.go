package plan

import (
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/split"
)

// This file is what the coordinator says to the workers in each round, as exactjson. result.go has their answer, and seal.go what is said in between.
//
// A rank is given morsels, in its Share, and the buckets of which it is the first server that is not Away.

// A Task is the part of a round's plan that all ranks get.
type Task struct {
	Query Query
	// Epoch changes when the query begins anew. Nothing that a worker keeps from another epoch is of any use.
	Epoch int
	Sizes Sizes
	// Capped says that a worker has been killed for its memory. Sets then have the room of one with Sizes.PlannedFor, whatever the worker has.
	Capped bool `json:"Rationed,omitempty"`
	// Position is added to that of each ordered file, so that it comes after those of earlier steps. A step has as many as its probe rows and its buckets, and one more.
	Position int64 `json:",omitempty"`
	// Away are the ranks that are given nothing, because they have no worker. The morsels of a Filling
	// that is done again, or of a Reflagging, stay in their shares all the same, since their second makers may have kept those.
	Away Ranges `json:",omitempty"`
	// Portions, unless it is nil, says by rank how large a part of the buckets it comes first for. Otherwise those are equal.
	Portions []byte `json:",omitempty"`
	// Work is in an order in which each needs only those before it. A Share's Morsels are in the same order.
	Work []Work
	// Undecided has, by set, the buckets whose match flags are still needed.
	Undecided []Ranges `json:",omitempty"`

	// WritesMuch says that each rank's Scanning is expected to fill several parts.
	WritesMuch bool `json:",omitempty"`
	// MaxRows is the job's limit on its output, or zero.
	MaxRows int64 `json:",omitempty"`
	// A worker that comes over LateStart into the round has others stand in while it gets its buckets. Zero means never.
	LateStart time.Duration `json:",omitempty"`
	// Takes is how long the round is expected to take. While most ranks are unfinished, none is late unless it is far beyond that.
	Takes time.Duration `json:",omitempty"`
}

// Work is one thing that a round does.
type Work struct {
	Action Action
	Stage  int // an index into Query.Stages, or NoStage
	// Buckets are those of Set that the work is for. Each is given to its first server.
	Set     SetID
	Buckets Ranges `json:",omitempty"`
	// Pass numbers, from 0, the groups of morsels that fill a set. A pass that is done again for some buckets has the same morsels.
	Pass int
	// Makers has, for each n, the ranks whose shares have more than n morsels. Rows is the rows of all those.
	Makers Tiers `json:",omitempty"`
	Rows   int64
	// Tags is the sum of those morsels' Tags. Whoever has fetched them all can so tell that it has got no others.
	Tags uint64 `json:",omitempty"`
	// Remaking is about how long a rank needs for one morsel of a Filling, beside its own work.
	Remaking time.Duration `json:",omitempty"`
	// ID names a Filling or a Reflagging. Two rounds have the same only if its morsels give the same pieces in both.
	ID uint64 `json:",omitempty"`
	// Again is set if an earlier round has had this Filling. Its morsels are made with these sizes, in place of the Task's, and only if they are asked for.
	Again *Sizes `json:",omitempty"`
	// Small limits a Sample to one window.
	Small bool `json:",omitempty"`
}

// NoStage is the Stage of a Decide that only counts.
const NoStage = -1

// Morsels returns how many a rank's share has.
func (w *Work) Morsels(rank int) (n int) {
	for n < len(w.Makers) && w.Makers[n].Has(rank) {
		n++
	}
	return n
}

// Edges returns the buckets at which some work for them, or the need for their match flags, begins or ends.
func Edges(work []Work, undecided Ranges) map[int]bool {
	edges := map[int]bool{}
	for _, w := range append([]Work{{Buckets: undecided}}, work...) {
		for _, r := range w.Buckets {
			edges[r.From], edges[r.To] = true, true
		}
	}
	return edges
}

// An Action is a kind of Work.
type Action string

// The actions.
const (
	// Filling runs a stage that ends in a Fill: the servers of Buckets fetch their rows from the Makers.
	// If the set is saved they save those, and that is Done. Otherwise a Loading follows, and only that is ever Done.
	Filling Action = "fill"
	// Loading runs a stage that begins with a Load, on the rows of the Filling before it as they arrive.
	Loading Action = "load"
	// Scanning runs a stage from a Scan to a Write. A share's morsels are one range of rows.
	Scanning Action = "scan"
	// Reflagging sets the match flags that a Scanning's lookup has lost: the servers of Buckets fetch only keys from the Makers.
	Reflagging Action = "tell"
	// Deciding counts the rows of Buckets with and without a partner, and runs the stage that loads them, if there is one.
	// It is in every round that has all the lookups that remain. A server does it only if it has heard all of this round's keys.
	Deciding Action = "decide"
	// Sampling draws keys from each maker's one morsel. A round has it for two stages and nothing else. See package sample.
	Sampling Action = "sample"
	// Finishing has its one maker write a file with no rows, by the stage's sink. Its morsel is empty.
	Finishing Action = "finish"
)

// A Share is the part of a round's plan that one rank gets.
type Share struct {
	Morsels [][]Morsel // by Work
	// Saved has the passes that earlier rounds saved of the buckets that the rank is given, in order of Pass. With this round's
	// Filling, each bucket has every pass exactly once. Flags has their last match flags, if they have any.
	// The Buckets of each are only those that are to be taken from it, and its object may have others.
	Saved, Flags []Stored `json:",omitempty"`
	// Footprint is about the memory that Saved takes, so that a rank need not load them to know whether they fit.
	Footprint float64 `json:",omitempty"`
	// Uncut is all that it has, in a round without Work.
	Uncut []Uncut `json:",omitempty"`
}

// An Uncut is a stretch that a rank should write as parquet.Recuts, each of about ObjectBytes. At Task.Takes into the round, it gives up what is left.
type Uncut struct {
	File listing.File
	parquet.Stretch
	// Least is about how many bytes of the chunk it may take to read any one row.
	Least, ObjectBytes int64
	// TooLong says that its row group may take longer to read than a worker lives.
	TooLong bool `json:",omitempty"`
}

// A Morsel is some rows of a table, which may be none. Their numbers identify it, in every round and every kind of Work.
type Morsel struct {
	split.Span
	Pieces []Piece `json:",omitempty"`
	// Stay is the partition for its rows that may go to any. It is the same whoever makes the morsel.
	Stay int `json:",omitempty"`
	// Asked, unless it is zero, is the key.Keys.Sum of the distinct keys that its Scanning has asked for. A Reflagging must tell just those.
	Asked uint64 `json:",omitempty"`
}

// Fetched returns the bytes of its pieces that are fetched ahead.
func (m *Morsel) Fetched() (bytes int64) {
	for _, piece := range m.Pieces {
		bytes += piece.Bytes
	}
	return bytes
}

// Tag returns a hash of the fact that some rows are the nth morsel of a rank's share.
func Tag(rank, n int, morsel split.Span) (tag uint64) {
	for _, number := range [...]int64{int64(rank), int64(n), morsel.From, morsel.To} {
		tag = xxh3.HashSeed(nil, tag+uint64(number))
	}
	return tag
}

// Position returns where the rows that a Scanning makes of it belong: where they are in the table.
func (m *Morsel) Position() split.PositionSpan {
	return split.PositionSpan(m.Span)
}

// A Piece is rows of one file.
type Piece struct {
	listing.File
	split.Span       // of the table
	Base       int64 // the number in the table of the file's first row
	// Offset and Bytes are the part of the file that is fetched ahead, in one request.
	// If Bytes is zero, a scan fetches what it needs as it goes.
	Offset, Bytes int64 `json:",omitempty"`
}

// TrimDeletions leaves each of some pieces only the deletions of its own row groups, so that those of a large file are not
// sent with every part of it. The pieces may be cut further, but must not grow.
func TrimDeletions(pieces []Piece) []Piece {
	for i := range pieces {
		p := &pieces[i]
		p.Deleted = p.Deleted.For(p.From-p.Base, p.To-p.Base)
	}
	return pieces
}

// Stored says where the rows of one pass, or the match flags, of some buckets are.
type Stored struct {
	Set     SetID
	Pass    int
	Buckets Ranges
	// Where is what the rank that saved them reported. Only workers read it.
	Where []byte
}
