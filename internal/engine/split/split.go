// Package split divides a table's rows among ranks and rounds, evenly by bytes.
//
// Rows are numbered through the whole table, file after file, so that a share
// of it is a few Spans however many files there are.
package split

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// A Range is the numbers From to To, not including To. Each numbering has its own type, so that one cannot be taken for another.
type Range[N Numbering] struct{ From, To int64 }

// A Numbering says what a Range counts.
type Numbering interface {
	byRow | byBucket | byPosition
}

type (
	byRow      struct{}
	byBucket   struct{}
	byPosition struct{}
)

type (
	// A Span is rows, in the order in which they are stored. It identifies a morsel.
	Span = Range[byRow]
	// A BucketSpan is buckets of a set.
	BucketSpan = Range[byBucket]
	// A PositionSpan says where some rows belong among the ordered files of a step.
	PositionSpan = Range[byPosition]
)

// Rows returns how many numbers s has.
func (s Range[N]) Rows() int64 { return s.To - s.From }

// Group is a row group. Its bytes are taken to be spread evenly over its rows.
type Group struct{ Rows, Bytes int64 }

// Offsets relates a table's row numbers to the bytes that come before them.
type Offsets struct {
	rows  []int64 // before each group, and after the last
	bytes []float64
}

// NewOffsets returns the offsets of groups, which must all have rows.
func NewOffsets(groups []Group) *Offsets {
	o := &Offsets{rows: make([]int64, len(groups)+1), bytes: make([]float64, len(groups)+1)}
	for i, g := range groups {
		o.rows[i+1] = o.rows[i] + g.Rows
		o.bytes[i+1] = o.bytes[i] + float64(max(g.Bytes, g.Rows))
	}
	return o
}

// All returns the span of the whole table.
func (o *Offsets) All() Span { return Span{0, o.rows[len(o.rows)-1]} }

// offset returns the bytes before a row.
func (o *Offsets) offset(row int64) float64 {
	i, exact := slices.BinarySearch(o.rows, row)
	if exact {
		return o.bytes[i]
	}
	part := float64(row-o.rows[i-1]) / float64(o.rows[i]-o.rows[i-1])
	return o.bytes[i-1] + part*(o.bytes[i]-o.bytes[i-1])
}

// Bytes returns the size of a span.
func (o *Offsets) Bytes(s Span) float64 { return o.offset(s.To) - o.offset(s.From) }

// Slack is how far a cut moves to reach the edge of a row group, as a part of
// the share that it ends. Both sides of a cut inside a group pay for the pages
// around it, and with some writers for the whole group.
const Slack = 1.0 / 20

// cut returns the row of s that has about so many bytes of s before it.
func (o *Offsets) cut(s Span, bytes, tolerance float64) int64 {
	at := o.offset(s.From) + bytes
	i := sort.SearchFloat64s(o.bytes, at)
	if i == 0 {
		return s.From
	}
	if i == len(o.bytes) {
		return s.To
	}
	before, after := at-o.bytes[i-1], o.bytes[i]-at
	row := o.rows[i-1] + int64(before/(before+after)*float64(o.rows[i]-o.rows[i-1])+0.5)
	if after <= min(before, tolerance) {
		row = o.rows[i]
	} else if before <= tolerance {
		row = o.rows[i-1]
	}
	return min(max(row, s.From), s.To)
}

// Head returns about the first nth of s, and at least one row if it has any.
func (o *Offsets) Head(s Span, n int) Span {
	if n > 1 && s.Rows() > 1 {
		bytes := o.Bytes(s) / float64(n)
		s.To = max(o.cut(s, bytes, bytes*Slack), s.From+1)
	}
	return s
}

// Front returns about so many bytes from the beginning of s. Its end moves by up to slack bytes to reach the edge of a row group.
func (o *Offsets) Front(s Span, bytes, slack float64) Span {
	s.To = o.cut(s, bytes, slack)
	return s
}

// Divide cuts s into n spans of about equal bytes, some of which may be empty. A cut
// moves by up to slack times that size to reach the edge of a row group.
func (o *Offsets) Divide(s Span, n int, slack float64) []Span {
	spans, size, from := make([]Span, n), o.Bytes(s)/float64(n), s.From
	for i := range n - 1 {
		to := max(o.cut(s, float64(i+1)*size, size*slack), from)
		spans[i], from = Span{from, to}, to
	}
	spans[n-1] = Span{from, s.To}
	return spans
}

// Group returns the number and the rows of the row group that has a row.
func (o *Offsets) Group(row int64) (int, Span) {
	i, _ := slices.BinarySearch(o.rows, row+1)
	return i - 1, Span{o.rows[i-1], o.rows[i]}
}

// Union returns spans in order with neighbours merged, or an error if a row is
// in two of them.
func Union[N Numbering](spans []Range[N]) ([]Range[N], error) {
	var merged []Range[N]
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b Range[N]) int { return cmp.Compare(a.From, b.From) }) {
		last := len(merged) - 1
		switch {
		case s.Rows() == 0:
		case last < 0 || merged[last].To < s.From:
			merged = append(merged, s)
		case merged[last].To == s.From:
			merged[last].To = s.To
		default:
			return nil, fmt.Errorf("row %d was read twice", s.From)
		}
	}
	return merged, nil
}
