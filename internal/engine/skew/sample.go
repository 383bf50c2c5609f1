package skew

import (
	"encoding/binary"
	"slices"
)

const (
	minHits = 4  // fewer sightings of a key are chance
	minRows = 64 // of input or output: fewer are no burden to any rank
)

// Sampling says how keys were drawn: by all ranks, at one rate for each table.
// Arrays are by Side.
type Sampling struct {
	Ranks    int
	Weight   [2]float64 // rows of the table for each row drawn
	RowBytes [2]float64
}

// Part returns which of n parts of a sample a class belongs to. Parts can be
// aggregated side by side, on different ranks.
func (c KeyClass) Part(n int) int { return pick(uint64(c)<<32, n) }

// Aggregate is what matters of a part of a sample: the few keys that were drawn
// often, and sums for the rest.
type Aggregate struct {
	Draws  [2]int
	Output float64 // rows: an estimate
	// Keys has for each: 4 bytes of class; then, as varints, its build draws,
	// and for each rank that drew it from the probe table the number of draws
	// and the step from the rank before; then 0.
	Keys []byte
}

// Aggregate counts one part of a sample, given by Side and rank and without NULL keys.
func (s Sampling) Aggregate(drawn [2][][]KeyClass) (sum Aggregate) {
	for rest := sightings(drawn); len(rest) > 0; {
		class, draws, n := ClassOf(rest[0]), [2]int{}, 0
		for ; n < len(rest) && ClassOf(rest[n]) == class; n++ {
			draws[rest[n]>>sideBit&1]++
			sum.Draws[rest[n]>>sideBit&1]++
		}
		rows := s.rows(draws)
		sum.Output += float64(draws[Probe]) * s.Weight[Probe] * rows[Build]
		if n >= minHits && max(rows[Build], 1)*max(rows[Probe], 1) >= minRows {
			sum.add(class, draws[Build], rest[draws[Build]:n])
		}
		rest = rest[n:]
	}
	return sum
}

// rows estimates a key's rows. One sighting says only that a key exists:
// taking it for Weight rows would now and then make a hot key with one match
// look like the whole of the output.
func (s Sampling) rows(draws [2]int) (rows [2]float64) {
	for side, weight := range s.Weight {
		if draws[side] > 0 || weight > 1 {
			rows[side] = 1 + float64(max(draws[side]-1, 0))*weight
		}
	}
	return rows
}

// A sighting has a class in its high half, a Side in sideBit, and below that the rank that saw it.
const sideBit = 31

// sightings returns those of all draws, in order.
func sightings(drawn [2][][]KeyClass) (all []uint64) {
	for side, byRank := range drawn {
		for rank, classes := range byRank {
			for _, c := range classes {
				all = append(all, uint64(c)<<32|uint64(side)<<sideBit|uint64(rank))
			}
		}
	}
	slices.Sort(all)
	return all
}

// add takes a key's draws from the build table, and its sightings in the probe table.
func (s *Aggregate) add(class KeyClass, buildDraws int, probed []uint64) {
	s.Keys = binary.LittleEndian.AppendUint32(s.Keys, uint32(class))
	s.Keys = binary.AppendUvarint(s.Keys, uint64(buildDraws))
	last := uint64(class)<<32 | uint64(Probe)<<sideBit
	for rest := probed; len(rest) > 0; {
		n, _ := slices.BinarySearch(rest, rest[0]+1)
		s.Keys = binary.AppendUvarint(binary.AppendUvarint(s.Keys, uint64(n)), rest[0]-last)
		last, rest = rest[0], rest[n:]
	}
	s.Keys = append(s.Keys, 0)
}

// A candidate is a key that was drawn often.
type candidate struct {
	class  KeyClass
	draws  [2]int
	byRank []rankDraws
}

// rankDraws says how often a rank drew a key from the probe table.
type rankDraws struct{ rank, draws int32 }

// Classes yields the keys that were drawn often.
func (s *Aggregate) Classes(yield func(KeyClass) bool) {
	s.candidates(func(c candidate) bool { return yield(c.class) })
}

// candidates yields the keys that add wrote.
func (s *Aggregate) candidates(yield func(candidate) bool) {
	rest := s.Keys
	next := func() int32 {
		v, n := binary.Uvarint(rest)
		rest = rest[n:]
		return int32(v)
	}
	for len(rest) > 0 {
		c := candidate{class: KeyClass(binary.LittleEndian.Uint32(rest))}
		rest = rest[4:]
		c.draws[Build] = int(next())
		for rank, draws := int32(0), next(); draws > 0; draws = next() {
			rank += next()
			c.byRank = append(c.byRank, rankDraws{rank, draws})
			c.draws[Probe] += int(draws)
		}
		if !yield(c) {
			return
		}
	}
}
