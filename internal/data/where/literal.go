package where

import (
	"cmp"
	"encoding/hex"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
)

// A literal is a constant as it was written.
type literal struct {
	token
	typeName string
	value    string
}

// Some types of literals. A string has none until it meets a column, and a number with an exponent is a double.
const untyped, null, boolean, exact, double, float = "", "NULL", "BOOLEAN", "exact", "DOUBLE", "FLOAT"

// typeNames are those that a string can be given, as in DATE '2024-02-29' or 'NaN'::DOUBLE.
var typeNames = []string{"BLOB", boolean, "DATE", double, float, "TIME", "TIMESTAMP", "TIMESTAMPTZ", "UUID", "VARCHAR"}

func (l literal) isOf(types ...string) bool {
	return l.typeName == untyped || slices.Contains(types, l.typeName)
}

var (
	blobPattern = regexp.MustCompile(`^(?:\\x[[:xdigit:]]{2}|[^\\[:^ascii:]])*$`)
	uuidPattern = regexp.MustCompile(`^[[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}$`)
)

// keyFor returns the literal's key among a column's, or else a hint on what to write.
func (l literal) keyFor(c column, asDouble bool) (key []byte, hint string) {
	switch kind := c.leaf.Kind; {
	case c.key == nil || c.leaf.Precision > mostDigits || kind == columnar.Time && c.zoned:
		return nil, "only IS NULL is supported"
	case kind == columnar.String:
		return append([]byte{}, l.value...), unless(l.isOf("VARCHAR"), "write a string in single quotes")
	case kind == columnar.Binary:
		key = regexp.MustCompile(`\\x[[:xdigit:]]{2}`).ReplaceAllFunc([]byte(l.value), func(escape []byte) []byte { return fromHex(string(escape[2:])) })
		return append([]byte{}, key...), unless(l.isOf("BLOB") && blobPattern.MatchString(l.value), `write a string of ASCII, with \xFF for other bytes`)
	case kind == columnar.UUID:
		return fromHex(strings.ReplaceAll(l.value, "-", "")), unless(l.isOf("UUID") && uuidPattern.MatchString(l.value), "write a UUID in single quotes")
	case kind == columnar.Bool:
		place := slices.Index([]string{"false", "true"}, strings.ToLower(l.value))
		return []byte{byte(place)}, unless(l.isOf(boolean) && place >= 0, "write TRUE or FALSE")
	case kind == columnar.Float:
		return l.floatKey(asDouble || c.leaf.Width == 8)
	case kind == columnar.Int, kind == columnar.Uint, kind == columnar.Decimal:
		return l.exactKey(c.leaf, asDouble)
	}
	return l.timeKey(c)
}

func unless(ok bool, hint string) string {
	if ok {
		return ""
	}
	return hint
}

func fromHex(digits string) []byte {
	decoded, _ := hex.DecodeString(digits) // a pattern checks them
	return decoded
}

// A decimal has at most mostDigits, of which 64 bits hold wordDigits. No two numbers of doubleDigits are the same double.
const mostDigits, wordDigits, doubleDigits = 38, 18, 15

var numberPattern = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d{1,3})?$`)

func powerOfTen(n int) *big.Rat {
	power, _ := new(big.Rat).SetString("1e" + strconv.Itoa(n))
	return power
}

func (l literal) exactKey(leaf *columnar.Leaf, asDouble bool) (key []byte, hint string) {
	parts := numberPattern.FindStringSubmatch(l.value)
	if parts == nil || !l.isOf(exact, double) {
		return nil, "write a number"
	}
	whole, fraction, _ := strings.Cut(parts[1], ".")
	n, _ := new(big.Rat).SetString(l.value)
	size, wholeDigits := new(big.Rat).Abs(n), max(len(whole), leaf.Precision-leaf.Scale, int(math.Ceil(float64(leaf.Bits)*math.Log10(2))))
	n.Mul(n, powerOfTen(leaf.Scale))
	switch {
	case l.typeName == untyped && (parts[2] != "" || !n.IsInt()): // DuckDB would round it to the column's type
		return nil, "write the number without quotes"
	case wholeDigits+max(len(fraction), leaf.Scale) > mostDigits:
		return nil, "write fewer digits, since no decimal holds both"
	case asDouble && (max(len(whole+fraction), leaf.Precision) > doubleDigits || size.Cmp(powerOfTen(doubleDigits)) > 0 || size.Sign() > 0 && size.Cmp(powerOfTen(-mostDigits)) < 0):
		return nil, "write numbers without an exponent, which would have the column rounded"
	}
	return fractionKey(n), ""
}

var specialFloat = regexp.MustCompile(`^(?i:nan|[-+]?inf(inity)?)$`)

func (l literal) floatKey(asDouble bool) (key []byte, hint string) {
	if !l.isOf(exact, double, float) || !numberPattern.MatchString(l.value) && !specialFloat.MatchString(l.value) {
		return nil, "write a number, 'NaN' or 'Infinity'"
	}
	bits := 64
	if !asDouble || l.typeName == float {
		bits = 32
	}
	f, err := strconv.ParseFloat(l.value, bits)
	// DuckDB takes a longer decimal through a double, and its versions round a longer whole number differently.
	whole, fraction, _ := strings.Cut(strings.TrimLeft(l.value, "+-"), ".")
	direct := l.typeName != exact || len(whole+fraction) <= mostDigits && (fraction != "" || len(whole) <= wordDigits)
	return new(keyBuffer).float(f), unless(err == nil && direct, "write a smaller or shorter number, or one with an exponent")
}

var timePattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d)(?:(:\d\d)(\.\d{1,9})?)?(Z|[-+]\d\d(?::\d\d)?)?)?$`)

func (l literal) timeKey(c column) (key []byte, hint string) {
	const nanosInDay, microsDigits = 86400e9, 6
	value, unit, types := l.value, c.leaf.Unit, []string{"DATE", "TIMESTAMP"}
	hint = "write a time with no zone, such as TIMESTAMP '2024-02-29 12:30:00.5'"
	switch {
	case c.leaf.Physical == format.Int96:
		unit = 1000
	case c.leaf.Kind == columnar.Date:
		unit, hint = nanosInDay, "write a date, such as DATE '2024-02-29'"
	case c.leaf.Kind == columnar.Time:
		value, types, hint = "1970-01-01 "+value, []string{"TIME"}, "write a time, such as '12:30:00.5'"
	case c.zoned: // Without a zone, the meaning would depend on the machine's.
		types, hint = []string{"TIMESTAMPTZ"}, "write a time with its zone, such as '2024-02-29 12:30:00+00'"
	}
	parts := timePattern.FindStringSubmatch(value)
	if parts == nil || !l.isOf(types...) {
		return nil, hint
	}
	day, minute, second, fraction, zone := parts[1], parts[2], parts[3], parts[4], parts[5]
	cutToDay := minute != "" && (l.typeName == "DATE" || l.typeName == untyped && unit == nanosInDay)
	cutToMicros := len(fraction) > 1+microsDigits && (l.typeName != untyped || unit > 1)
	hasZone := zone != ""
	if len(zone) == len("+00") {
		zone += ":00"
	}
	t, err := time.Parse(time.RFC3339, day+"T"+cmp.Or(minute, "00:00")+cmp.Or(second, ":00")+fraction+cmp.Or(zone, "Z"))
	if err != nil || cutToDay || cutToMicros || hasZone != c.zoned {
		return nil, hint
	}
	n := new(big.Rat).Mul(big.NewRat(t.Unix(), 1), big.NewRat(1e9, unit))
	return fractionKey(n.Add(n, big.NewRat(int64(t.Nanosecond()), unit))), ""
}
