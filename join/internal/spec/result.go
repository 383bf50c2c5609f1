package spec

import (
	"time"

	"lockstep"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

// A Result is a rank's report of a round, which it sends as lockstep.Encode writes it.
type Result struct {
	Tables  [2]RowCount // by skew.Side
	Joined  int64       `json:",omitempty"` // rows made for the output
	Written int64       `json:",omitempty"`
	// Left is why the rank has left its probe rows to a later round, if it has.
	Left Reason `json:",omitempty"`
	// Decided says that it has counted its build rows' outcomes in this round.
	Decided bool `json:",omitempty"`
	// Overflow, at any rank, means that all have given the round up.
	Overflow Overflow `json:",omitzero"`
	// Unheard are the ranks whose requests it has not answered, so that its match flags lack their keys.
	Unheard RankSet `json:",omitempty"`
	// Swamped says that it had no room for the requests that it got as an owner.
	Swamped bool `json:",omitempty"`
	// Refused says that it was asked for a key with more rows than any rank has room for.
	Refused bool `json:",omitempty"`
	// Footprint is its partition's, if the round has built.
	Footprint float64 `json:",omitempty"`
	// Loading is how long a new worker took to load its partition from the store. Seeking is how long a
	// shuffle waited for its first row, which may lie at the end of a row group that it had to read in full.
	Loading, Seeking time.Duration `json:",omitempty"`
	// Stages has when each last ended, from the start of the step.
	Stages    [Stages]time.Duration `json:",omitzero"`
	Estimates *Estimates            `json:",omitempty"` // of the sampling round, from its root
}

// A RankSet has a bit for each rank. Every rank may name all the others, and the log holds all their Results in one entry.
type RankSet []byte

// Add puts a rank in the set.
func (s *RankSet) Add(r lockstep.Rank) {
	*s = append(*s, make([]byte, max(int(r/8)+1-len(*s), 0))...)
	(*s)[r/8] |= 1 << (r % 8)
}

// Has reports whether a rank is in the set.
func (s *RankSet) Has(r lockstep.Rank) bool { return int(r/8) < len(*s) && (*s)[r/8]>>(r%8)&1 != 0 }

// A Reason is why a rank leaves its probe rows.
type Reason string

// The reasons.
const (
	Replaced Reason = "replaced" // its predecessor took much of the round with it
	Late     Reason = "late"     // others can do them sooner
	NoRoom   Reason = "no room"  // its keys or their answers do not fit in memory
	// Unanswered is for a rank whose predecessor abandoned its requests, or whose requests an owner had no room for.
	Unanswered Reason = "unanswered"
)

// A Stage is a part of a round whose end the report shows.
type Stage int

// The stages, and their number.
const (
	Built     Stage = iota // the rank has its partition
	KeysRead               // it has read the keys of its share
	Requested              // it has everybody's requests
	Answered               // it has the answers to its own
	Matched                // it has encoded its output
	Written                // which is durable
	Stages
)

func (s Stage) String() string {
	return [...]string{"built", "keys read", "requested", "answered", "matched", "written"}[s]
}

// A RowCount says what became of the rows of one table.
type RowCount struct {
	Read  []split.Span `json:",omitempty"`
	Null  int64        `json:",omitempty"` // rows read that can match nothing
	Keyed int64        `json:",omitempty"` // the others
	// Sent and Received count a shuffle's rows, with their copies.
	Sent     int64 `json:",omitempty"`
	Received int64 `json:",omitempty"`
	// Outcomes are of the rows that this rank decided for, whoever read them.
	Outcomes Outcomes `json:",omitzero"`
}

// Add adds another count.
func (c *RowCount) Add(other *RowCount) {
	c.Read = append(c.Read, other.Read...)
	c.Null += other.Null
	c.Keyed += other.Keyed
	c.Sent += other.Sent
	c.Received += other.Received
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

// An Overflow is a partition that did not fit.
type Overflow struct {
	// Footprint is what it would have had, in a worker with so much Memory.
	Footprint float64
	Memory    int64
	// Lines has its heaviest keys, and how many lines the grid of each needs.
	Lines map[skew.KeyClass]int
}

// Any is false for the zero value.
func (o *Overflow) Any() bool { return o.Footprint > 0 }

// SamplingRoot is the rank whose Result has the Estimates.
const SamplingRoot = 0

// Estimates are what the sampling round tells the planner.
type Estimates struct {
	Grids    []skew.Grid
	Heavy    int
	Heaviest []HeavyKey
	// Output is the rows of the output. HeavyOutput is the part of those, and HeavyRows the rows
	// of each table by skew.Side, whose keys are heavy and repeat in the build table.
	Output, HeavyOutput float64
	HeavyRows           [2]float64
}

// HeavyKey is a line of the report. Its rows are estimates from the sample.
type HeavyKey struct {
	Key       string `json:"key"`
	LeftRows  int64  `json:"left_rows"`
	RightRows int64  `json:"right_rows"`
	Ranks     int    `json:"ranks"`
}
