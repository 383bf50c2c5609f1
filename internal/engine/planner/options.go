package planner

import (
	"fmt"
	"slices"

	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/skew"
)

// Options are those that any query has. The join's Args say what each means.
type Options struct {
	PartitionBy             []string
	Plan                    PlanKind
	Codec                   string
	PlainEncoding, AnyOrder bool
	MinRounds               int
	Compress                Compression
	Into                    string `json:",omitempty"`
}

// Check refuses a choice that there is not, and too many ranks.
func (o *Options) Check(ranks int) error {
	switch {
	case !slices.Contains([]Compression{"", CompressAuto, CompressOn, CompressOff}, o.Compress):
		return fmt.Errorf("%q is no choice of shuffle compression: use auto, on or off", o.Compress)
	case !slices.Contains([]PlanKind{"", PlanAuto, PlanShuffle, PlanLookup}, o.Plan):
		return fmt.Errorf("there is no plan %q: use auto, shuffle or lookup", o.Plan)
	case !slices.Contains([]parquet.Codec{"", CodecAuto, parquet.Snappy, parquet.Zstd, parquet.Uncompressed}, parquet.Codec(o.Codec)):
		return fmt.Errorf("there is no codec %q: use auto, snappy, zstd or none", o.Codec)
	case ranks > skew.MaxRanks:
		return fmt.Errorf("a join can use at most %d workers", skew.MaxRanks)
	}
	return nil
}

// CodecAuto is the Codec that takes zstd where the workers' links are the limit, and otherwise snappy.
const CodecAuto = "auto"

// PlanKind is a way to bring matching rows together. Both send the smaller table's
// rows to the ranks that own their keys.
type PlanKind string

// The zero PlanKind means PlanAuto, which chooses from the footers and a sample.
const (
	PlanAuto PlanKind = "auto"
	// PlanShuffle sends the larger table's rows to those ranks too.
	// It won where one key had half of the build table (12.7 s for 13.4), and is not the default because it lost on the six
	// other workloads, and loses a table's order (journal/lookup.md). Choose it if PlanAuto is slow on very wide build rows,
	// where it once missed by 3.4 to 4 times (journal/wrong-plan.md).
	PlanShuffle PlanKind = "shuffle"
	// PlanLookup leaves them where they are read, and asks for their partners.
	// It took 9.9 s for a shuffle's 15.5 on `annotated`, and keeps a table's order. It is not the default because it can
	// lose, and PlanAuto takes it where it should win. Choose it if the order matters more than the time. See
	// journal/lookup.md.
	PlanLookup PlanKind = "lookup"
)

// Compression is a choice of whether to compress the shuffle.
type Compression string

// The zero Compression means CompressAuto, which decides by the link rate.
const (
	CompressAuto Compression = "auto"
	// CompressOn took a join from 16.7 s to 13.4 at 200 Mbit/s, and CompressOff from 2.7 s to 2.5 at 5,000. Neither is the
	// default because the rate decides which wins. Choose on for slow links whose rate is not given, and off for workers that
	// are short of cores. See journal/join-rounds.md.
	CompressOn  Compression = "on"
	CompressOff Compression = "off"
)
