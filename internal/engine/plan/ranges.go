package plan

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"sort"

	"lockstep/internal/engine/split"
)

// A Range is the numbers From to To, not including To.
type Range struct{ From, To int }

// Ranges is a set of ranks, buckets or positions: ranges in order that do not touch. Each is encoded in about two bytes.
type Ranges []Range

// Below returns the numbers from 0 to n, not including n.
func Below(n int) Ranges { return Ranges(nil).Union(Ranges{{0, n}}) }

// RangesOf returns the numbers of some spans, which may be in any order.
func RangesOf[N split.Numbering](spans ...split.Range[N]) (set Ranges) {
	for _, s := range spans {
		set = append(set, Range{int(s.From), int(s.To)})
	}
	return Ranges(nil).Union(set)
}

// Spans returns a set of positions as spans.
func (s Ranges) Spans() (spans []split.Span) {
	for _, r := range s {
		spans = append(spans, split.Span{From: int64(r.From), To: int64(r.To)})
	}
	return spans
}

// Covers reports whether all numbers of another set are in this one.
func (s Ranges) Covers(other Ranges) bool { return len(other.Without(s)) == 0 }

// Meets reports whether any number of another set is in this one.
func (s Ranges) Meets(other Ranges) bool { return len(other.Within(s)) > 0 }

// Add puts a number in the set. That is fastest in rising order.
func (s *Ranges) Add(n int) {
	switch last := len(*s) - 1; {
	case last < 0 || (*s)[last].To < n:
		*s = append(*s, Range{n, n + 1})
	case (*s)[last].To == n:
		(*s)[last].To++
	default:
		*s = s.Union(Ranges{{n, n + 1}})
	}
}

// Has reports whether a number is in the set.
func (s Ranges) Has(n int) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i].To > n })
	return i < len(s) && s[i].From <= n
}

// Len returns how many numbers the set has.
func (s Ranges) Len() (n int) {
	for _, r := range s {
		n += r.To - r.From
	}
	return n
}

// All yields the numbers in order.
func (s Ranges) All(yield func(int) bool) {
	for _, r := range s {
		for n := r.From; n < r.To; n++ {
			if !yield(n) {
				return
			}
		}
	}
}

// Union returns a new set of the numbers that are in either. The ranges of other may be in any order.
func (s Ranges) Union(other Ranges) (both Ranges) {
	for _, r := range slices.SortedFunc(slices.Values(slices.Concat(s, other)), func(a, b Range) int { return cmp.Compare(a.From, b.From) }) {
		if last := len(both) - 1; last >= 0 && both[last].To >= r.From {
			both[last].To = max(both[last].To, r.To)
		} else if r.From < r.To {
			both = append(both, r)
		}
	}
	return both
}

// Within returns a new set of the numbers that are in other too.
func (s Ranges) Within(other Ranges) Ranges { return s.where(other, true) }

// Without returns a new set of the numbers that are not in other.
func (s Ranges) Without(other Ranges) Ranges { return s.where(other, false) }

func (s Ranges) where(other Ranges, has bool) (kept Ranges) {
	keep := func(from, to int, isInOther bool) {
		if from < to && isInOther == has {
			kept = append(kept, Range{from, to})
		}
	}
	for _, r := range s {
		i := sort.Search(len(other), func(i int) bool { return other[i].To > r.From })
		for ; i < len(other) && other[i].From < r.To; i++ {
			keep(r.From, other[i].From, false)
			keep(max(r.From, other[i].From), min(r.To, other[i].To), true)
			r.From = other[i].To
		}
		keep(r.From, r.To, false)
	}
	return kept
}

// MarshalBinary returns each range's gap and length, as varints.
func (s Ranges) MarshalBinary() (data []byte, _ error) {
	end := 0
	for _, r := range s {
		data, end = binary.AppendUvarint(binary.AppendUvarint(data, uint64(r.From-end)), uint64(r.To-r.From)), r.To
	}
	return data, nil
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (s *Ranges) UnmarshalBinary(data []byte) error {
	*s = nil
	for end := 0; len(data) > 0; {
		var edges [2]int
		for i := range edges {
			step, n := binary.Uvarint(data)
			if n <= 0 {
				return errors.New("a set of ranks or buckets is damaged")
			}
			end, data = end+int(step), data[n:]
			edges[i] = end
		}
		*s = append(*s, Range{edges[0], edges[1]})
	}
	return nil
}

// MarshalText is MarshalBinary for JSON.
func (s Ranges) MarshalText() ([]byte, error) {
	data, err := s.MarshalBinary()
	return base64.RawStdEncoding.AppendEncode(nil, data), err
}

// UnmarshalText reads what MarshalText wrote.
func (s *Ranges) UnmarshalText(text []byte) error {
	data, err := base64.RawStdEncoding.AppendDecode(nil, text)
	return cmp.Or(err, s.UnmarshalBinary(data))
}

// Tiers are Ranges of which none is empty, and most equal the one before. Those are left empty in JSON.
type Tiers []Ranges

// MarshalJSON writes them so.
func (t Tiers) MarshalJSON() ([]byte, error) {
	brief := make([]Ranges, len(t))
	for i := range t {
		if i == 0 || !slices.Equal(t[i], t[i-1]) {
			brief[i] = t[i]
		}
	}
	return json.Marshal(brief)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (t *Tiers) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*[]Ranges)(t))
	for i, tier := range *t {
		if i > 0 && len(tier) == 0 {
			(*t)[i] = (*t)[i-1]
		}
	}
	return err
}
