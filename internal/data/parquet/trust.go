package parquet

// Writers in wide use have put false statistics in their footers. So a statistic is used only if its writer is known to
// get that statistic right, and if the footer does not contradict itself. This file is the one place that decides both.
// journal/trusted-statistics.md has the evidence for each writer, and how to test another.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet/internal/meta"
	"lockstep/internal/lazy"
)

// trust is a set of the kinds of statistics.
type trust uint16

const (
	nullCounts trust = 1 << iota
	// The others are bounds.
	signedBounds // of whatever is stored as signed integers, and of booleans
	unsignedBounds
	floatBounds
	plainTextBounds      // of strings, binaries of any length and UUIDs
	dictionaryTextBounds // of those, in a chunk that has a dictionary
	wideDecimalBounds    // of decimals that are stored as a fixed number of bytes
	fixedBinaryBounds

	textBounds   = plainTextBounds | dictionaryTextBounds
	numberBounds = signedBounds | unsignedBounds | floatBounds
	everything   = nullCounts | numberBounds | textBounds | wideDecimalBounds | fixedBinaryBounds
)

const (
	fastparquet = "fastparquet-python"
	oldPolars   = "Polars" // before 2.0, which adds its language and its version
)

// soundWriters says what a writer gets right from some version on. A footer that names no version has 0.0.
var soundWriters = []struct {
	name         string
	major, minor int
	right        trust
}{
	{"lockstep", 1, 0, everything},
	// Arrow got both the bounds and the counts of dictionary arrays wrong, and a footer does not show which columns were such.
	{"parquet-cpp-arrow", 11, 0, everything},
	{"parquet-mr", 1, 8, nullCounts | signedBounds},
	{"parquet-mr", 1, 10, everything},
	{"DuckDB", 0, 0, everything &^ nullCounts},
	{"DuckDB", 1, 1, nullCounts},
	{oldPolars, 0, 0, signedBounds | dictionaryTextBounds},
	{"Polars (python)", 2, 0, everything &^ (floatBounds | fixedBinaryBounds)},
	{"Polars (python)", 2, 1, floatBounds},
	// These three are one library.
	{"parquet-rs", 48, 0, everything},
	{"datafusion", 34, 0, everything},
	{"delta-rs", 0, 17, everything},
	{"ClickHouse", 26, 0, everything &^ fixedBinaryBounds},
	{fastparquet, 2023, 0, nullCounts | signedBounds | floatBounds},
}

// newestTested is the last release of each of those whose statistics have been compared with its rows. Releases have broken
// what earlier ones got right, so a later one's make no filter skip rows. They still tell types and calendars, or its files could be refused.
var newestTested = map[string]struct{ major, minor int }{
	"lockstep": {1, 0}, "parquet-cpp-arrow": {27, 0}, "parquet-mr": {1, 17}, "DuckDB": {2, 0}, oldPolars: {0, 0}, "Polars (python)": {2, 2},
	"parquet-rs": {60, 3}, "datafusion": {56, 0}, "delta-rs": {1, 8}, "ClickHouse": {26, 12}, fastparquet: {2026, 11},
}

var writerAndVersion = lazy.Compile(`^(.*?) version (?:v|py-)?(\d+)\.(\d+)`)

// A gate lets through those of one footer's statistics that are certain.
type gate struct {
	writer string // without its version
	right  trust
	skips  bool // a filter may leave out row groups by them
}

func newGate(footer *meta.Footer) gate {
	g, major, minor := gate{writer: footer.CreatedBy}, 0, 0
	if m := writerAndVersion().FindStringSubmatch(footer.CreatedBy); m != nil {
		g.writer = m[1]
		major, _ = strconv.Atoi(m[2])
		minor, _ = strconv.Atoi(m[3])
	}
	for _, w := range soundWriters {
		if w.name == g.writer && cmp.Or(cmp.Compare(major, w.major), cmp.Compare(minor, w.minor)) >= 0 {
			g.right |= w.right
		}
	}
	newest := newestTested[g.writer]
	g.skips = cmp.Or(cmp.Compare(major, newest.major), cmp.Compare(minor, newest.minor)) <= 0
	// Polars took a string to equal its prefixes until the release that began to state the columns' orders.
	if g.writer == oldPolars && len(footer.ColumnOrders) == 0 {
		g.right &^= textBounds
	}
	return g
}

// statistics are what is certain of a chunk.
type statistics struct {
	// nulls and values are false if it has no NULL, or nothing else. Below a list, one with no elements is neither.
	nulls, values   bool
	counted         bool   // nulls and values are true only if it does have such
	least, greatest []byte // nil unless both are known
}

// unknownStatistics returns what the schema alone says of a chunk.
func unknownStatistics(leaf *columnar.Leaf) statistics {
	return statistics{nulls: leaf.MaxDef > 0, values: true}
}

// Longer bounds would take too much memory in a table of many row groups.
const longestKeptBound = 256

// admit returns what is certain of a chunk. If its statistics contradict themselves, the writer
// is not what it seems, and nothing is certain of that column in the file's other row groups either.
func (g gate) admit(m *meta.ColumnMetaData, leaf *columnar.Leaf) (s statistics, isConsistent bool) {
	s = unknownStatistics(leaf)
	if nulls, values, ok := countsOf(m, leaf); ok && g.right&nullCounts != 0 {
		if nulls < 0 || values < 0 || nulls+values > m.NumValues {
			return s, false
		}
		s.nulls, s.values, s.counted = nulls > 0, values > 0, true
	}
	least, greatest := boundsOf(m, leaf)
	if greatest == nil || g.right&g.kindOfBounds(m, leaf) == 0 {
		return s, true
	}
	if !s.values || compareBounds(least, greatest, leaf) > 0 {
		return unknownStatistics(leaf), false
	}
	s.least, s.greatest = least, greatest
	return s, true
}

// countsOf returns the numbers of a chunk's NULLs and of its other values, if the footer has them.
func countsOf(m *meta.ColumnMetaData, leaf *columnar.Leaf) (nulls, values int64, ok bool) {
	if leaf.MaxDef == 0 {
		return 0, m.NumValues, true
	}
	if leaf.MaxRep == 0 {
		nulls, ok = m.Statistics.NullCount.Get()
		return nulls, m.NumValues - nulls, ok
	}
	// No two writers agree on which empty or NULL lists a count includes, so only the histogram of levels tells.
	levels := m.SizeStatistics.DefinitionLevelHistogram
	if len(levels) != int(leaf.MaxDef)+1 {
		return 0, 0, false
	}
	for _, n := range levels[leaf.ElementLevel():leaf.MaxDef] {
		nulls += n
	}
	return nulls, levels[leaf.MaxDef], true
}

// boundsOf returns a chunk's bounds if it has both, as values that have an order. Otherwise it returns nil.
func boundsOf(m *meta.ColumnMetaData, leaf *columnar.Leaf) (least, greatest []byte) {
	least, greatest = m.Statistics.MinValue, m.Statistics.MaxValue
	// The older fields were ordered as signed numbers, whatever the type.
	if least == nil && greatest == nil && !isBytes(leaf) && leaf.Kind != columnar.Uint {
		least, greatest = m.Statistics.Min, m.Statistics.Max
	}
	switch {
	case least == nil, len(greatest) == 0, max(len(least), len(greatest)) > longestKeptBound:
	case leaf.Width > 0 && (len(least) != leaf.Width || len(greatest) != leaf.Width):
	case leaf.Kind == columnar.Float && (math.IsNaN(floatBound(least)) || math.IsNaN(floatBound(greatest))):
	default:
		return least, greatest
	}
	return nil, nil
}

func isBytes(leaf *columnar.Leaf) bool {
	return leaf.Physical == format.ByteArray || leaf.Physical == format.FixedLenByteArray
}

// kindOfBounds returns that of a chunk's bounds, or 0 if they are never used.
func (g gate) kindOfBounds(m *meta.ColumnMetaData, leaf *columnar.Leaf) trust {
	hasDictionary := m.DictionaryPageOffset > 0 || slices.Contains(m.Encodings, format.RLEDictionary)
	switch {
	case leaf.Kind == columnar.Other, leaf.Kind == columnar.Null:
		return 0
	case leaf.Kind == columnar.Decimal && leaf.Width == 0: // They may have been cut short.
		return 0
	case g.writer == fastparquet && hasDictionary: // It is a categorical, whose bounds are in the order of its categories.
		return 0
	case g.writer == fastparquet && leaf.Unit > 0 && leaf.MaxDef == 0: // pandas' NaT is stored as the least integer, and left out of the bounds.
		return 0
	case leaf.Kind == columnar.Uint:
		return unsignedBounds
	case leaf.Kind == columnar.Float:
		return floatBounds
	case !isBytes(leaf):
		return signedBounds
	case leaf.Kind == columnar.Decimal:
		return wideDecimalBounds
	case leaf.Kind == columnar.Binary && leaf.Width > 0:
		return fixedBinaryBounds
	case hasDictionary:
		return dictionaryTextBounds
	}
	return plainTextBounds
}

// compareBounds compares two values in the order of a leaf's type.
func compareBounds(a, b []byte, leaf *columnar.Leaf) int {
	switch {
	case leaf.Kind == columnar.Float:
		return cmp.Compare(floatBound(a), floatBound(b))
	case leaf.Kind == columnar.Uint && leaf.Width == 4:
		return cmp.Compare(binary.LittleEndian.Uint32(a), binary.LittleEndian.Uint32(b))
	case leaf.Kind == columnar.Uint:
		return cmp.Compare(binary.LittleEndian.Uint64(a), binary.LittleEndian.Uint64(b))
	case leaf.Physical == format.Int32 || leaf.Physical == format.Int64:
		return cmp.Compare(integerBound(a, leaf.Physical, 0), integerBound(b, leaf.Physical, 0))
	case leaf.Kind == columnar.Decimal:
		return compareSigned(a, b)
	}
	return bytes.Compare(a, b)
}
