// Package cardinality estimates the rows of an equi-join from a sample of each table's keys.
//
// A sample is a few windows of consecutive rows, so the textbook's estimate, the pairs in the
// samples over the product of the sampling rates, can be far too high: two tables that are sorted
// alike have their windows on the same keys. So only a key that is seen in rows far apart is taken
// to be that common throughout its table. Any other has the rows that were seen, and a few more.
package cardinality

import (
	"math"

	"github.com/dustin/go-humanize"
)

// A key is common if it was drawn in two rows that are so far apart in the sample.
const farApart = 4096

// A Sample is what was drawn from one table. Its keys are numbered from 0.
type Sample struct {
	counts []float64 // by key
	common []bool
	weight float64 // the table's rows for each that was drawn
	// A key that is not common has elsewhere rows outside the sample, and typical rows in all.
	// coverage is the part of such keys that were drawn.
	elsewhere, typical, coverage float64
	// mean is the rows of a key of either kind.
	mean float64
}

// NewSample takes the number of the key of each row that was drawn from a table, or a negative one for none.
func NewSample(drawn []int32, keys int, tableRows int64) *Sample {
	s := &Sample{counts: make([]float64, keys), common: make([]bool, keys), weight: float64(tableRows) / float64(max(len(drawn), 1)), coverage: 1}
	first := make([]int, keys)
	for row, key := range drawn {
		if key < 0 {
			continue
		}
		if s.counts[key] == 0 {
			first[key] = row
		}
		s.counts[key], s.common[key] = s.counts[key]+1, row-first[key] >= farApart
	}
	var rare, rareRows, twice, rows float64
	for key, count := range s.counts {
		if rows += count; !s.common[key] {
			rare, rareRows = rare+1, rareRows+count
		} else if count == 2 {
			twice++
		}
	}
	if rare > 0 {
		// By Good and Turing, another sample would have each key that was drawn once so many times.
		s.elsewhere = 2 * twice / rare * (s.weight - 1)
		s.typical = rareRows/rare + s.elsewhere
		s.coverage = min(rare*s.typical/(rareRows*s.weight), 1)
	}
	s.mean = rows * s.weight / max(float64(keys)-rare+rare/s.coverage, 1)
	return s
}

// An Estimate is of a join of two tables.
type Estimate struct {
	// Pairs is the rows of the inner join. LeastPairs is those among the rows that were drawn, and so is certain.
	Pairs, LeastPairs float64
	// Partnered is the rows of each table that have a partner.
	Partnered [2]float64
}

// Join returns the estimate for a large table and a small one. Match has for each key of the
// first its number in the second, or a negative one. Sorted says that both are in the order of
// their keys, so that it means nothing if their samples have none in common.
func Join(large, small *Sample, match []int32, sorted bool) (e Estimate) {
	var shared float64
	seen := make([]bool, len(small.counts))
	for _, other := range match {
		if other >= 0 {
			shared, seen[other] = shared+1, true
		}
	}
	inSmall, inLarge := small.presence(shared, len(match), sorted), large.presence(shared, len(seen), sorted)
	unseen := small.typical
	if sorted {
		unseen = small.mean
	}
	for key, other := range match {
		count := large.counts[key]
		rows := count * large.weight
		if other < 0 {
			e.Pairs, e.Partnered[0] = e.Pairs+rows*inSmall*unseen, e.Partnered[0]+rows*inSmall
			continue
		}
		partners := small.counts[other]
		pairs := rows * (partners + small.elsewhere)
		if small.common[other] && large.common[key] {
			pairs = rows * partners * small.weight
		} else if small.common[other] {
			pairs = (count + large.elsewhere) * partners * small.weight
		}
		e.Pairs, e.LeastPairs, e.Partnered[0] = e.Pairs+pairs, e.LeastPairs+count*partners, e.Partnered[0]+rows
	}
	for key, count := range small.counts {
		if seen[key] {
			e.Partnered[1] += count * small.weight
		} else {
			e.Partnered[1] += count * small.weight * inLarge
		}
	}
	return e
}

// presence returns the chance that the table has a key of the other's sample that its own lacks.
// The other sample has so many keys, and shares some.
func (s *Sample) presence(shared float64, keys int, sorted bool) float64 {
	all := max(float64(keys), 1)
	switch {
	case s.weight <= 1 || shared == all:
		return 0
	case sorted:
		return 1
	}
	present := min((shared+1)/(all*s.coverage+1), 1)
	return max(present*all-shared, 0) / (all - shared)
}

// Spell returns an estimate for people, such as 1.7 trillion.
func Spell(rows float64) string {
	for i, name := range []string{"trillion", "billion", "million"} {
		if unit := math.Pow10(12 - 3*i); rows >= unit {
			return humanize.Commaf(math.Round(10*rows/unit)/10) + " " + name
		}
	}
	return humanize.Comma(int64(math.Round(rows)))
}
