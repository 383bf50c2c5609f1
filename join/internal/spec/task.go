package spec

import (
	"time"

	"lockstep"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/skew"
)

// A Phase is what a round does.
type Phase int

// The phases come in this order, but a job begins to probe either in a Joining round or
// after Building rounds.
const (
	Sampling  Phase = iota // sample both tables' keys and give the heavy ones grids
	Joining                // build and probe
	Building               // shuffle the build table; each rank saves its partition
	Probing                // write the matches of some probe rows
	Finishing              // only if nothing matched: write one file with no rows
)

func (p Phase) String() string { return [...]string{"sample", "join", "build", "probe", "finish"}[p] }

// Reads reports whether a phase consumes a table's rows, which sampling does not.
func (p Phase) Reads(side skew.Side) bool {
	return p == Joining || p == Building && side == skew.Build || p == Probing && side == skew.Probe
}

// A Task is the part of a round's plan that all ranks get.
type Task struct {
	Job   Job
	Phase Phase
	Plan  PlanKind // never PlanAuto
	Sizes Sizes
	// SmallSample is set if the full sample took longer than a worker's life.
	SmallSample bool `json:",omitempty"`
	// BuildRounds counts the rounds so far that build, this one included.
	BuildRounds int
	// Weighs is set once a partition has overflowed. All ranks then name their heavy keys: spreading
	// only those of the fullest ranks would make the next ones overflow.
	Weighs bool `json:",omitempty"`
	// Grids come with the first of those only, and ranks save them.
	Grids []byte
	// Probed says that an earlier round has probed, and Last that this one is given all probe rows that remain.
	Probed, Last bool

	// The rest is for a lookup.

	// Askers are the ranks that have probe rows. Nil means all.
	Askers []lockstep.Rank
	// Distinct is about how many keys a wave has.
	Distinct int
	// A rank may leave its probe rows to a later round. A replacement does so if over
	// LostLimit was lost with its predecessor. A rank that is late does so if it needs
	// longer than that round would, whose fixed cost is LeftoverCost. Zero means never.
	LostLimit, LeftoverCost time.Duration
}

// A Share is the part of a round's plan that one rank gets.
type Share struct {
	Build []scan.Piece `json:",omitempty"`
	// Probe is one range of rows, in waves. All ranks have equally many of those.
	Probe [][]scan.Piece
	// Decided says that the rank has counted its build rows' outcomes in an earlier round.
	Decided bool `json:",omitempty"`
	// Footprint is that of its Result in the last round, if that built.
	Footprint float64 `json:",omitempty"`
}

// A rank samples every key of a split of up to WholeSample rows, and of a longer one only
// SampleWindows windows of WindowRows rows. A small sample is a single window.
const (
	WholeSample   = 1 << 20
	SampleWindows = 8
	WindowRows    = 1 << 14
)
