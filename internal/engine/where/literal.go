package where

import (
	"cmp"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/sql"
	"lockstep/internal/lazy"
)

type literal sql.Literal

// A place is where a literal lies among the values of a column: at one, or between two. That of NULL has neither.
type place struct{ floor, ceiling *expr.Expr }

func placeOf(text string, kind expr.Kind) place {
	value := must(expr.Cast(expr.String(text), expr.Type{Kind: kind}))
	return place{value, value}
}

// placeOfNumber takes one in the column's units: days, ticks, or the last digit of a decimal.
func placeOfNumber(n *big.Rat, t expr.Type) place {
	constant := func(n *big.Int) *expr.Expr {
		switch t.Kind {
		case expr.Date:
			return placeOf(time.Unix(0, 0).UTC().AddDate(0, 0, int(n.Int64())).Format(time.DateOnly), t.Kind).floor
		case expr.Timestamp:
			return placeOf(time.UnixMicro(n.Int64()).UTC().Format(time.DateTime+".999999"), t.Kind).floor
		}
		return must(expr.Number(n.String()))
	}
	floor := new(big.Int).Div(n.Num(), n.Denom())
	p := place{floor: constant(floor)}
	if p.ceiling = p.floor; !n.IsInt() {
		p.ceiling = constant(floor.Add(floor, big.NewInt(1)))
	}
	return p
}

func (l literal) isOf(types ...string) bool {
	return l.Type == sql.Untyped || slices.Contains(types, l.Type)
}

var (
	blobPattern = lazy.Compile(`^(?:\\x[[:xdigit:]]{2}|[^\\[:^ascii:]])*$`)
	uuidPattern = lazy.Compile(`^[[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}$`)
)

// among returns the literal's place among a column's values, or else a hint on what to write.
func (l literal) among(c *column, asDouble bool) (_ place, hint string) {
	switch kind := c.leaf.Kind; {
	case c.leaf.Physical == format.Int96:
	case kind == columnar.Other || c.leaf.Precision > mostDigits || kind == columnar.Time && c.leaf.Zoned:
		return place{}, "only IS NULL is supported"
	case kind == columnar.String:
		return placeOf(l.Text, expr.Varchar), unless(l.isOf("VARCHAR"), "write a string in single quotes")
	case kind == columnar.Binary:
		return placeOf(l.Text, expr.Blob), unless(l.isOf("BLOB") && blobPattern.MatchString(l.Text), `write a string of ASCII, with \xFF for other bytes`)
	case kind == columnar.UUID:
		return placeOf(l.Text, expr.UUID), unless(l.isOf("UUID") && uuidPattern.MatchString(l.Text), "write a UUID in single quotes")
	case kind == columnar.Bool:
		text := strings.ToLower(l.Text)
		return placeOf(text, expr.Boolean), unless(l.isOf(sql.Boolean) && (text == "true" || text == "false"), "write TRUE or FALSE")
	case kind == columnar.Float:
		return l.amongFloats(asDouble || c.leaf.Width == 8)
	case kind == columnar.Int, kind == columnar.Uint, kind == columnar.Decimal:
		return l.amongExact(c, asDouble)
	}
	return l.amongTimes(c)
}

func unless(ok bool, hint string) string {
	if ok {
		return ""
	}
	return hint
}

// A decimal has at most mostDigits, of which 64 bits hold wordDigits. No two numbers of doubleDigits are the same double.
const mostDigits, wordDigits, doubleDigits = 38, 18, 15

var numberPattern = lazy.Compile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d{1,3})?$`)

func powerOfTen(n int) *big.Rat {
	power, _ := new(big.Rat).SetString("1e" + strconv.Itoa(n))
	return power
}

func (l literal) amongExact(c *column, asDouble bool) (_ place, hint string) {
	leaf, parts := c.leaf, numberPattern().FindStringSubmatch(l.Text)
	if parts == nil || !l.isOf(sql.Exact, sql.Double) {
		return place{}, "write a number"
	}
	whole, fraction, _ := strings.Cut(parts[1], ".")
	n, _ := new(big.Rat).SetString(l.Text)
	size, wholeDigits := new(big.Rat).Abs(n), max(len(whole), leaf.Precision-leaf.Scale, int(math.Ceil(float64(leaf.Bits)*math.Log10(2))))
	n.Mul(n, powerOfTen(leaf.Scale))
	switch {
	case l.Type == sql.Untyped && (parts[2] != "" || !n.IsInt()): // DuckDB would round it to the column's type
		return place{}, "write the number without quotes"
	case wholeDigits+max(len(fraction), leaf.Scale) > mostDigits:
		return place{}, "write fewer digits, since no decimal holds both"
	case asDouble && (max(len(whole+fraction), leaf.Precision) > doubleDigits || size.Cmp(powerOfTen(doubleDigits)) > 0 || size.Sign() > 0 && size.Cmp(powerOfTen(-mostDigits)) < 0):
		return place{}, "write numbers without an exponent, which would have the column rounded"
	}
	return placeOfNumber(n, c.value.Type), ""
}

var specialFloat = lazy.Compile(`^(?i:nan|[-+]?inf(inity)?)$`)

func (l literal) amongFloats(asDouble bool) (_ place, hint string) {
	if !l.isOf(sql.Exact, sql.Double, "FLOAT") || !numberPattern.MatchString(l.Text) && !specialFloat.MatchString(l.Text) {
		return place{}, "write a number, 'NaN' or 'Infinity'"
	}
	bits, kind := 64, expr.Double
	if !asDouble {
		kind = expr.Float
	}
	if !asDouble || l.Type == "FLOAT" {
		bits = 32
	}
	f, err := strconv.ParseFloat(l.Text, bits)
	// DuckDB takes a longer decimal through a double, and its versions round a longer whole number differently.
	whole, fraction, _ := strings.Cut(strings.TrimLeft(l.Text, "+-"), ".")
	direct := l.Type != sql.Exact || len(whole+fraction) <= mostDigits && (fraction != "" || len(whole) <= wordDigits)
	return placeOf(strconv.FormatFloat(f, 'g', -1, 64), kind), unless(err == nil && direct, "write a smaller or shorter number, or one with an exponent")
}

var timePattern = lazy.Compile(`^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d)(?:(:\d\d)(\.\d{1,9})?)?(Z|[-+]\d\d(?::\d\d)?)?)?$`)

func (l literal) amongTimes(c *column) (_ place, hint string) {
	const nanosInDay, microsDigits = 86400e9, 6
	value, unit, types := l.Text, c.leaf.Unit, []string{"DATE", "TIMESTAMP"}
	hint = "write a time with no zone, such as TIMESTAMP '2024-02-29 12:30:00.5'"
	switch {
	case c.leaf.Physical == format.Int96:
		unit = 1000
	case c.leaf.Kind == columnar.Date:
		unit, hint = nanosInDay, "write a date, such as DATE '2024-02-29'"
	case c.leaf.Kind == columnar.Time:
		value, types, hint = "1970-01-01 "+value, []string{"TIME"}, "write a time, such as '12:30:00.5'"
	case c.leaf.Zoned: // Without a zone, the meaning would depend on the machine's.
		types, hint = []string{"TIMESTAMPTZ"}, "write a time with its zone, such as '2024-02-29 12:30:00+00'"
	}
	parts := timePattern().FindStringSubmatch(value)
	if parts == nil || !l.isOf(types...) {
		return place{}, hint
	}
	day, minute, second, fraction, zone := parts[1], parts[2], parts[3], parts[4], parts[5]
	cutToDay := minute != "" && (l.Type == "DATE" || l.Type == sql.Untyped && unit == nanosInDay)
	cutToMicros := len(fraction) > 1+microsDigits && (l.Type != sql.Untyped || unit > 1)
	hasZone := zone != ""
	if len(zone) == len("+00") {
		zone += ":00"
	}
	t, err := time.Parse(time.RFC3339, day+"T"+cmp.Or(minute, "00:00")+cmp.Or(second, ":00")+fraction+cmp.Or(zone, "Z"))
	if err != nil || cutToDay || cutToMicros || hasZone != c.leaf.Zoned {
		return place{}, hint
	}
	n := new(big.Rat).Mul(big.NewRat(t.Unix(), 1), big.NewRat(1e9, unit))
	return placeOfNumber(n.Add(n, big.NewRat(int64(t.Nanosecond()), unit)), c.value.Type), ""
}
