package verify

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/lazy"
)

// statistics are what a footer claims of a chunk. Readers skip row groups by
// them, so false ones lose rows. A bound that is nil claims nothing.
type statistics struct {
	OldMax []byte             `thrift:"1,optional"`
	OldMin []byte             `thrift:"2,optional"`
	Nulls  thrift.Null[int64] `thrift:"3,optional"`
	Max    []byte             `thrift:"5,optional"`
	Min    []byte             `thrift:"6,optional"`
	// A string's bound may be cut short unless these are set.
	IsMaxExact bool `thrift:"7,optional"`
	IsMinExact bool `thrift:"8,optional"`
}

// claimsOnlyNulls is false for a chunk that has bounds, since some writers count too many NULLs.
func (c chunk) claimsOnlyNulls() bool {
	return c.Statistics.Nulls.V == c.Slots && c.Statistics.Min == nil && c.Statistics.OldMin == nil
}

// contradicted returns the partition values for which the file's statistics show other values, if its pages bear those statistics out.
func (s *scanner) contradicted(partition []partitionValue) (found []partitionValue, _ error) {
	for _, p := range partition {
		if s.mayHoldOnly(p) {
			continue
		}
		field, areExact := findColumn(s.fields, p.Name), true
		at := slices.IndexFunc(s.leaves, func(l leaf) bool { return l.field == field })
		err := s.rowGroups(0, s.object.Size, func(g rowGroup) error {
			sums, err := s.zeroed(1, g)
			if err != nil {
				return err
			}
			a := newAudit(g.Columns[at].Chunk.Statistics, s.leaves[at].valueType)
			err = s.readChunk(g, at, []accumulator{{sums: sums[0], hash: contents(0), audit: a}})
			areExact = areExact && a.verdict() == nil && !slices.ContainsFunc(a.bounds, func(b bound) bool { return !b.has(0) })
			return err
		})
		if err != nil {
			return nil, err
		}
		if areExact {
			found = append(found, p)
		}
	}
	return found, nil
}

// mayHoldOnly reports whether the file's statistics leave it open that a column has its partition's value in
// every row. If its spelling is not understood, any one value will do.
func (s *scanner) mayHoldOnly(p partitionValue) bool {
	field := findColumn(s.fields, p.Name)
	at := slices.IndexFunc(s.leaves, func(l leaf) bool { return l.field == field })
	if at < 0 || s.leaves[at].isNested || (p.Text == nil || p.IsBare) && s.emptyFields()[field] {
		return true
	}
	t := s.leaves[at].valueType
	own, word := p.parse()
	n, notInteger := strconv.ParseInt(string(p.Text), 10, 64)
	x, notFloat := strconv.ParseFloat(string(p.Text), 8*t.Width)
	isInteger, isFloat, want := t.Bits > 0 && !t.Unsigned, t.Physical == format.Float || t.Physical == format.Double, p.Text
	switch {
	case t.Logical == "STRING", p.isNullIn(t), isFloat && notFloat == nil:
	case t.Family == familyBoolean && (string(want) == "true" || string(want) == "false"):
		want = map[string][]byte{"false": {0}, "true": {1}}[string(want)]
	case isInteger && notInteger == nil:
		if t.Width == 4 && n != int64(int32(n)) {
			return s.Rows == 0
		}
		want = binary.LittleEndian.AppendUint64(nil, uint64(n))[:t.Width]
	case t.Family == familyDate && own.Family == familyDate:
		want = binary.LittleEndian.AppendUint32(nil, uint32(word))
	case t.Physical == format.Int32 || t.Physical == format.Int64:
		want = nil
	default:
		return true
	}
	return !slices.ContainsFunc(s.Groups, func(g rowGroup) bool {
		if g.Rows == 0 || at >= len(g.Columns) {
			return false
		}
		claimed := g.Columns[at].Chunk.Statistics
		if p.isNullIn(t) {
			return claimed.Nulls.Valid && claimed.Nulls.V < g.Rows
		}
		if claimed.Min == nil {
			claimed.Min, claimed.Max = claimed.OldMin, claimed.OldMax
		}
		if want == nil {
			if want = claimed.Min; t.Family == familyTimestamp && isOtherTime(string(p.Text), want, t) {
				return true
			}
		}
		if isFloat {
			return claimed.Nulls.V > 0 || isOtherFloat(claimed.Min, x) || isOtherFloat(claimed.Max, x)
		}
		return claimed.Nulls.V > 0 && want != nil || claimed.showsOtherThan(want, t.Family == familyBytes)
	})
}

var spelledTime = lazy.Compile(`^(\d{4}-\d\d-\d\d)(?:[ T](\d\d)(:\d\d)?(:[\d.]+)?)?(Z| UTC|([-+]\d\d):?(\d\d)?)?$`)

// isOtherTime reports whether a bound cannot be the time in a path. One with no zone is in UTC.
func isOtherTime(text string, bound []byte, t valueType) bool {
	m := spelledTime().FindStringSubmatch(text)
	if m == nil || len(bound) != 8 {
		return false
	}
	spelled, err := time.Parse(time.RFC3339, m[1]+"T"+cmp.Or(m[2], "00")+cmp.Or(m[3], ":00")+cmp.Or(m[4], ":00")+cmp.Or(m[6], "+00")+":"+cmp.Or(m[7], "00"))
	ticks, inSecond := int64(binary.LittleEndian.Uint64(bound)), int64(math.Pow10(t.Scale))
	tick := time.Second / time.Duration(inSecond)
	ahead := spelled.Truncate(tick).Sub(time.Unix(ticks/inSecond, ticks%inSecond*int64(tick)))
	// A path leaves out the seconds that a zone's offset once had.
	_, offset := spelled.Zone()
	isRounded := m[5] != "" && (spelled.Year() < 1970 || spelled.Year() <= 1972 && offset%3600 != 0) && ahead%time.Second == 0 && ahead.Abs() < time.Minute
	return err == nil && ahead != 0 && !isRounded
}

func isOtherFloat(bound []byte, x float64) bool {
	return len(bound) == 4 && math.Abs(float64(math.Float32frombits(binary.LittleEndian.Uint32(bound)))-x) > 0 ||
		len(bound) == 8 && math.Abs(math.Float64frombits(binary.LittleEndian.Uint64(bound))-x) > 0
}

// showsOtherThan reports whether the bounds are not those of one value alone.
func (c statistics) showsOtherThan(value []byte, mayBeCut bool) bool {
	isMinCut := mayBeCut && !c.IsMinExact && bytes.HasPrefix(value, c.Min)
	isMaxCut := mayBeCut && !c.IsMaxExact && len(c.Max) <= len(value) && bytes.Compare(c.Max, value) > 0
	return c.Min != nil && !bytes.Equal(c.Min, value) && !isMinCut || c.Max != nil && !bytes.Equal(c.Max, value) && !isMaxCut
}

// An audit compares a chunk's statistics with its pages.
type audit struct {
	valueType
	claimedNulls thrift.Null[int64]
	nulls        int64
	bounds       []bound
	signs        []int8
}

// A bound is a claim that no value lies on one side of it.
type bound struct {
	value      []byte
	side       int8   // -1 for a least value, 1 for a greatest
	dictionary []int8 // how each entry compares with it
	seen       [3]bool
}

// has reports whether some value was less than the bound, equal or greater, for a sign of -1, 0 or 1.
func (b *bound) has(sign int8) bool { return b.seen[1+sign] }

func newAudit(claimed statistics, t valueType) *audit {
	a := &audit{valueType: t, claimedNulls: claimed.Nulls}
	for _, b := range []bound{{value: claimed.Min, side: -1}, {value: claimed.OldMin, side: -1}, {value: claimed.Max, side: 1}, {value: claimed.OldMax, side: 1}} {
		if b.value != nil {
			a.bounds = append(a.bounds, b)
		}
	}
	return a
}

func (a *audit) addPage(p *page) {
	present := p.values.len()
	if p.isIndexed {
		present = len(p.indices)
	}
	if !p.isDictionary {
		a.nulls += int64(p.slots - present)
	}
	for i := range a.bounds {
		switch b := &a.bounds[i]; {
		case a.Width > 0 && len(b.value) != a.Width: // it equals no value, which verdict reports
		case p.isDictionary:
			a.compare(&p.values, b.value, resize(&b.dictionary, present))
		case p.isIndexed:
			for _, index := range p.indices {
				b.seen[1+b.dictionary[index]] = true
			}
		default:
			a.compare(&p.values, b.value, resize(&a.signs, present))
			for _, sign := range a.signs {
				b.seen[1+sign] = true
			}
		}
	}
}

func (a *audit) verdict() error {
	if a.claimedNulls.Valid && a.claimedNulls.V != a.nulls {
		return fmt.Errorf("its statistics count %d NULLs, but it has %d", a.claimedNulls.V, a.nulls)
	}
	// A string's bound may be cut short. Readers answer min() and max() from any other, so that must be one of the values.
	mayBeCut := a.Family == familyBytes && a.Width == 0
	for _, b := range a.bounds {
		if b.has(b.side) || !b.has(0) && !mayBeCut {
			return fmt.Errorf("the %s value in its statistics is false", map[int8]string{-1: "least", 1: "greatest"}[b.side])
		}
	}
	return nil
}

// compare sets signs[i] to -1, 0 or 1 as v's ith value is less than a bound, equal to it or greater.
func (t *valueType) compare(v *values, bound []byte, signs []int8) {
	compareBytes := bytes.Compare
	if t.Family == familyNumber {
		compareBytes = compareDecimals
	}
	for i, s := range v.spans {
		signs[i] = int8(compareBytes(v.data[s.from:s.to], bound))
	}
	if len(v.words) == 0 {
		return
	}
	limit := t.ordinal(t.widen(binary.LittleEndian.Uint64(append(slices.Clip(bound), make([]byte, 8)...))))
	for i, word := range v.words {
		signs[i] = int8(cmp.Compare(t.ordinal(word), limit))
	}
}

// ordinal returns a number that has the order of a word's value. The two zeros
// are equal. A NaN lies beyond the infinities, since readers that put it there
// would skip its row group by any other bound.
func (t *valueType) ordinal(word uint64) int64 {
	switch {
	case t.Unsigned:
		return int64(word) ^ math.MinInt64
	case t.Physical == format.Float && int64(word) < 0:
		return -int64(word & math.MaxInt32)
	case t.Physical == format.Double && int64(word) < 0:
		return -int64(word & math.MaxInt64)
	}
	return int64(word)
}

// compareDecimals compares big-endian two's complement numbers.
func compareDecimals(a, b []byte) int {
	for len(a) != len(b) {
		if len(a) < len(b) {
			a = slices.Concat([]byte{byte(int8(a[0]) >> 7)}, a)
		} else {
			b = slices.Concat([]byte{byte(int8(b[0]) >> 7)}, b)
		}
	}
	return cmp.Or(cmp.Compare(int8(a[0]), int8(b[0])), bytes.Compare(a, b))
}
