package control

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math/bits"

	"lockstep/internal/proto/wire"
)

// Every worker is sent these two, so if they took bytes for each rank, a coordinator's work would grow as the
// square of the ranks. On the wire they are base64 of varints, and take bytes only for what is unusual.

var errBadRuns = errors.New("a list of ranks is not valid")

// Roster has each rank's incarnation. First holders are numbered by rank, so it goes as runs in which
// they rise by one, or are all zero: the length of each, and its first incarnation.
type Roster []wire.Incarnation

func (r Roster) MarshalText() ([]byte, error) {
	var numbers []uint64
	for len(r) > 0 {
		n := 1
		for n < len(r) && r[n] == r[0]+wire.Incarnation(n)*min(r[0], 1) {
			n++
		}
		numbers, r = append(numbers, uint64(n), uint64(r[0])), r[n:]
	}
	return encodeNumbers(numbers), nil
}

func (r *Roster) UnmarshalText(text []byte) error {
	numbers, err := decodeNumbers(text)
	for *r = nil; len(numbers) > 0; numbers = numbers[2:] {
		if len(numbers) < 2 || numbers[0] > uint64(wire.MaxRanks-len(*r)) {
			return errBadRuns
		}
		for i := range numbers[0] {
			*r = append(*r, wire.Incarnation(numbers[1]+i*min(numbers[1], 1)))
		}
	}
	return err
}

// MarshalText gives the set's size in bytes, and then the step from each member to the next.
func (s RankSet) MarshalText() ([]byte, error) {
	numbers, last := []uint64{uint64(len(s))}, 0
	for i, b := range s {
		for ; b != 0; b &= b - 1 {
			r := 8*i + bits.TrailingZeros8(b)
			numbers, last = append(numbers, uint64(r-last)), r
		}
	}
	return encodeNumbers(numbers), nil
}

func (s *RankSet) UnmarshalText(text []byte) error {
	numbers, err := decodeNumbers(text)
	if err != nil || len(numbers) == 0 || numbers[0] > wire.MaxRanks/8 {
		return errBadRuns
	}
	*s = make(RankSet, numbers[0])
	var r uint64
	for _, step := range numbers[1:] {
		if step >= 8*numbers[0]-r {
			return errBadRuns
		}
		r += step
		s.Add(wire.Rank(r))
	}
	return nil
}

func encodeNumbers(numbers []uint64) []byte {
	var b []byte
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return base64.RawStdEncoding.AppendEncode(nil, b)
}

func decodeNumbers(text []byte) (numbers []uint64, err error) {
	b, err := base64.RawStdEncoding.AppendDecode(nil, text)
	for err == nil && len(b) > 0 {
		n, size := binary.Uvarint(b)
		if size <= 0 {
			return nil, errBadRuns
		}
		numbers, b = append(numbers, n), b[size:]
	}
	return numbers, err
}
