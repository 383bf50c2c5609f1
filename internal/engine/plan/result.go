package plan

import (
	"time"

	"lockstep/internal/data/listing"
	"lockstep/internal/engine/skew"
)

// A Result is a rank's report of a round, which it sends as lockstep.Encode writes it. The work that it has done is in
// its Seals, so a closed rank's missing report can mean the zero value.
type Result struct {
	// Left is why the rank's worker has not done all of its share, if it knows.
	Left Reason `json:",omitempty"`
	// Slow, Portion and Lasting are as in its last Orders.
	Slow    bool          `json:",omitempty"`
	Portion byte          `json:",omitempty"`
	Lasting time.Duration `json:",omitempty"`
	// Finished says that it has written the file of a Finishing.
	Finished bool `json:",omitempty"`

	// Overflow, at any rank, means that nothing of the round counts. Its Lines are wanted without one too, if Sizes.Weighs is set.
	Overflow Overflow `json:",omitzero"`
	// Scattered says that its rows would make too many files, unless they are sorted by partition. Nothing of the step then counts.
	Scattered bool `json:",omitempty"`
	// Refused says that it was asked for a key with more rows than any rank has room for.
	Refused bool `json:",omitempty"`

	// Loading is how long a new worker took to load its buckets from the store. Seeking is how long a
	// maker waited for its first row, which may lie at the end of a row group that it had to read in full.
	Loading, Seeking time.Duration `json:",omitempty"`
	// Marks has when each was last reached, from the start of the step.
	Marks [Marks]time.Duration `json:",omitzero"`
	// SecondCopies are the work that it has asked for twice: at most MostSecondCopies lines.
	SecondCopies []SecondCopy `json:",omitempty"`
	// Recut has what it has written of its Uncuts: each as the only Recuts of a file.
	Recut []listing.File `json:",omitempty"`
	// Deals counts those that it was given.
	Deals int `json:",omitempty"`
	// Sample comes from one rank of a sampling round.
	Sample *Sample `json:",omitempty"`
}

// A Count says what became of some rows of one table.
//
// A maker reports nothing, since it may die after its rows were fetched. What it has counted of a morsel (Read, Passed, Sent, and the Outcomes
// of rows that it dropped) goes with that morsel's rows to one bucket, and whoever is Done with that bucket adds it to its own.
type Count struct {
	Read int64 `json:",omitempty"`
	// Passed counts the rows of a fill that no filter has removed.
	Passed int64 `json:",omitempty"`
	// Sent and Received count a fill's rows, with their copies.
	Sent, Received int64 `json:",omitempty"`
	// Makers add to these balances and buckets subtract, modulo 2^64, so a pass leaves both at zero. KeyBalance is of the hashes of those rows' keys, and of
	// bare keys. PieceBalance is of the hashes of a partition's pieces, once for each of its buckets.
	KeyBalance, PieceBalance uint64 `json:",omitempty"`
	// Outcomes are of the rows that were decided here, whoever read them.
	Outcomes Outcomes `json:",omitzero"`
	// Made is the rows that were given to a Write, and Written those in its files.
	Made, Written int64 `json:",omitempty"`
}

// Add adds another count.
func (c *Count) Add(other Count) {
	c.Read += other.Read
	c.Passed += other.Passed
	c.Sent += other.Sent
	c.Received += other.Received
	c.KeyBalance += other.KeyBalance
	c.PieceBalance += other.PieceBalance
	c.Made += other.Made
	c.Written += other.Written
	c.Outcomes.Add(other.Outcomes)
}

// Outcomes count the rows that have a partner, those that have none, and those that a filter rejected.
type Outcomes struct{ Matched, Unmatched, Rejected int64 }

// Count adds some rows.
func (o *Outcomes) Count(matched bool, rows int64) {
	if matched {
		o.Matched += rows
	} else {
		o.Unmatched += rows
	}
}

// Add adds other outcomes.
func (o *Outcomes) Add(other Outcomes) {
	o.Matched += other.Matched
	o.Unmatched += other.Unmatched
	o.Rejected += other.Rejected
}

// Rows returns the sum.
func (o *Outcomes) Rows() int64 { return o.Matched + o.Unmatched + o.Rejected }

// MostSecondCopies keeps a Result from growing with the ranks, since the log holds all of a round's in one entry.
const MostSecondCopies = 4

// A Reason is why some of a rank's share was done by others, or left to a later round.
type Reason string

// The reasons.
const (
	Replaced Reason = "replaced"  // its worker came in the middle of the round
	Late     Reason = "late"      // others were sooner
	SlowLink Reason = "slow link" // the next round does without it
	NoRoom   Reason = "no room"   // its keys or their answers do not fit in memory
	// Unanswered is for a rank whose requests a server has refused, or had no room for.
	Unanswered Reason = "unanswered"
	// Closed is what the coordinator says of a rank that has sent no report.
	Closed Reason = "closed"
)

// A SecondCopy says that requests of one kind, which one rank should have answered, were asked of others too.
type SecondCopy struct {
	What string // such as "rows" or "answers"
	Of   int    // the rank, or Others
	Why  string // such as "missing" or "late"
	// Asked counts the requests, Won those that a second server answered first, and Bytes what went to and from second servers.
	Asked, Won int
	Bytes      int64
	// Winners are some of those second servers.
	Winners []int `json:",omitempty"`
}

// Others stands for all ranks for which a list has no room.
const Others = -1

// A Mark is a moment of a round that the report shows.
type Mark int

// The marks, and their number.
const (
	MarkBuilt    Mark = iota // the rank has its buckets
	MarkKeysRead             // it has read the keys of its share
	MarkAnswered             // it has the answers to its own
	MarkMatched              // it has encoded its output
	MarkRested               // it is through with its own share, or has left the rest to others
	MarkWritten              // its last output is durable
	Marks
)

func (m Mark) String() string {
	return [...]string{"built", "keys read", "answered", "matched", "own share", "written"}[m]
}

// An Overflow says that the buckets that a rank was given did not fit.
type Overflow struct {
	// Set is the broadcast that was denied memory, or else the set that the round fills, or else the largest.
	Set SetID `json:",omitempty"`
	// Footprint is what they would have had, in a worker with so much Memory.
	Footprint float64
	Memory    int64
	// Lines has their heaviest keys, and how many lines the grid of each needs.
	Lines map[skew.KeyClass]int
}

// Any is false for the zero value.
func (o *Overflow) Any() bool { return o.Footprint > 0 }

// A Sample is what a sampling round finds. Arrays are by skew.Side.
type Sample struct {
	Grids    []skew.Grid
	Heavy    int
	Heaviest []HeavyKey
	// Output is the pairs of rows with equal keys. HeavyOutput is the part of those, and HeavyRows the
	// rows of each table, whose keys are heavy and repeat in the build table.
	Output, HeavyOutput float64
	HeavyRows           [2]float64
}

// A HeavyKey has so many Rows, by the sample, and a grid of so many Partitions.
type HeavyKey struct {
	Key        string
	Rows       [2]float64
	Partitions int
}
