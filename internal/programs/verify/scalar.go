package verify

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/lazy"
)

// A scalar is a value in the form in which a filter compares it. Only one field is set.
type scalar struct {
	exact *big.Int // in units of ten to the minus exactDigits. A date or a time counts seconds
	float float64
	bytes []byte
}

// exactDigits is as many as a decimal can have after its point.
const exactDigits = 38

// compare puts NaN above all numbers, where package cmp has it below.
func (a scalar) compare(b scalar) int {
	if a.exact != nil {
		return a.exact.Cmp(b.exact)
	}
	return cmp.Or(cmp.Compare(-b.float, -a.float), bytes.Compare(a.bytes, b.bytes))
}

func tenTo(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }

// A ruler has a mark for each constant that a filter compares one column with. A value's place among
// the marks decides all those comparisons, so a row needs only that, however long the filter is.
// It is an accumulator, whose term is the place. So it reads zero in a row where the column is NULL.
type ruler struct {
	family string
	marks  []scalar // in order
	// The place is in these bits of one of a row's words.
	word, shift int
	mask        uint64
}

// place counts from 1. It is even on a mark, and odd beside the marks.
func (r *ruler) place(v scalar) uint64 {
	below, equal := slices.BinarySearchFunc(r.marks, v, scalar.compare)
	if equal {
		return uint64(2*below + 2)
	}
	return uint64(2*below + 1)
}

func (r *ruler) read(words [][]uint64, row int) uint64 { return words[r.word][row] >> r.shift & r.mask }

// hasher returns the hashFunc for a leaf that is stored as type t.
func (r *ruler) hasher(t valueType) hashFunc {
	if r.marks == nil || t.Family != r.family { // A file that has only NULLs may give them any type.
		return func(_ *values, hashes []uint64) {
			for i := range hashes {
				hashes[i] = 1 << r.shift
			}
		}
	}
	unit := tenTo(exactDigits - t.Scale)
	if t.Family == familyDate {
		unit.Mul(unit, big.NewInt(86400))
	}
	outcome := func(v scalar) uint64 { return r.place(v) << r.shift }
	return func(v *values, hashes []uint64) {
		var n, product big.Int
		for i, word := range v.words {
			switch {
			case t.Physical == format.Float:
				hashes[i] = outcome(scalar{float: float64(math.Float32frombits(uint32(word)))})
			case t.Physical == format.Double:
				hashes[i] = outcome(scalar{float: math.Float64frombits(word)})
			case t.Unsigned:
				hashes[i] = outcome(scalar{exact: product.Mul(n.SetUint64(word), unit)})
			default:
				hashes[i] = outcome(scalar{exact: product.Mul(n.SetInt64(int64(word)), unit)})
			}
		}
		for i, span := range v.spans {
			if t.Family == familyBytes {
				hashes[i] = outcome(scalar{bytes: v.data[span.from:span.to]})
				continue
			}
			setLarge(&n, t, v.data[span.from:span.to])
			if t.Physical == format.Int96 { // DuckDB reads only its microseconds
				n.Mul(n.Div(&n, big.NewInt(1000)), big.NewInt(1000))
			}
			hashes[i] = outcome(scalar{exact: product.Mul(&n, unit)})
		}
	}
}

// A constant is a literal in a filter.
type constant struct {
	offset   int
	typeName string // empty for a plain string
	text     string
}

// numberType is that of a number without an exponent.
const numberType = "DECIMAL"

func (c constant) isDouble() bool { return c.typeName == "DOUBLE" }

var byteEscape = lazy.Compile(`\\x([[:xdigit:]]{2})`)

// valueFor is not ok if DuckDB would not compare the constant with the column, or
// would first round it or the column in a way that is not followed here.
func (c constant) valueFor(column node, asDouble bool) (_ scalar, ok bool) {
	is := func(types ...string) bool { return c.typeName == "" || slices.Contains(types, c.typeName) }
	switch {
	case column.isGroup() || column.Repeated:
	case column.Physical == format.Float || column.Physical == format.Double:
		bits := 64
		if c.typeName == "FLOAT" || column.Physical == format.Float && !asDouble {
			bits = 32
		}
		f, err := strconv.ParseFloat(c.text, bits)
		whole, fraction, _ := strings.Cut(strings.TrimLeft(c.text, "+-"), ".")
		disputed := c.typeName == numberType && fraction == "" && len(whole) > 18 // among DuckDB's versions
		return scalar{float: f}, err == nil && !disputed && is(numberType, "DOUBLE", "FLOAT")
	case column.Family == familyBoolean:
		text := map[string]string{"false": "0", "true": "1"}[strings.ToLower(c.text)]
		return exactScalar(text, 0, is("BOOLEAN"))
	case column.Family == familyNumber && c.typeName == "":
		return exactScalar(c.text, column.Scale, true)
	case column.Family == familyNumber:
		f, _ := strconv.ParseFloat(c.text, 64)
		return exactScalar(c.text, exactDigits, is(numberType, "DOUBLE") && (!asDouble || math.Abs(f) < 1<<53))
	case column.Family != familyBytes:
		return c.instant(column.valueType)
	case column.Logical == "UUID":
		id, err := hex.DecodeString(strings.ReplaceAll(c.text, "-", ""))
		return scalar{bytes: id}, err == nil && len(id) == 16 && is("UUID")
	case column.Logical == "" || column.Logical == "BSON":
		return scalar{bytes: []byte(unescape(byteEscape().ReplaceAllString(strings.ReplaceAll(c.text, "%", "%25"), "%$1")))}, is("BLOB")
	case slices.Contains([]string{"STRING", "ENUM", "JSON"}, column.Logical):
		return scalar{bytes: []byte(c.text)}, is("VARCHAR")
	}
	return scalar{}, false
}

// exactScalar is not ok for a number with over so many digits after its point.
func exactScalar(text string, digits int, ok bool) (scalar, bool) {
	if !ok || !plainNumber.MatchString(text) || digits > exactDigits {
		return scalar{}, false
	}
	n, _ := new(big.Rat).SetString(text)
	n.Mul(n, new(big.Rat).SetInt(tenTo(digits)))
	return scalar{exact: new(big.Int).Mul(n.Num(), tenTo(exactDigits-digits))}, n.IsInt()
}

func (c constant) instant(t valueType) (_ scalar, ok bool) {
	text, layouts := strings.Replace(c.text, "T", " ", 1), []string{time.DateOnly, time.DateTime, "2006-01-02 15:04"}
	switch {
	case t.Family == familyTime && (c.typeName == "" || c.typeName == "TIME"):
		text = "1970-01-01 " + text
	case t.Family != familyDate && t.Family != familyTimestamp:
		return scalar{}, false
	case c.typeName == "DATE" || c.typeName == "" && t.Family == familyDate:
		layouts = layouts[:1]
	case (c.typeName == "" || c.typeName == "TIMESTAMPTZ") && strings.Contains(t.Logical, "isAdjustedToUTC=true"):
		layouts = append(layouts, time.DateTime+"Z07", time.DateTime+"Z07:00", "2006-01-02 15:04Z07", "2006-01-02 15:04Z07:00")
	case c.typeName != "" && c.typeName != "TIMESTAMP":
		return scalar{}, false
	}
	for _, layout := range layouts {
		if at, err := time.Parse(layout, text); err == nil {
			nanos := new(big.Int).Mul(big.NewInt(at.Unix()), big.NewInt(1e9))
			nanos.Add(nanos, big.NewInt(int64(at.Nanosecond())))
			keepsNanos := c.typeName == "" && t.Scale == 9 && t.Physical != format.Int96
			return scalar{exact: nanos.Mul(nanos, tenTo(exactDigits-9))}, keepsNanos || at.Nanosecond()%1000 == 0
		}
	}
	return scalar{}, false
}
