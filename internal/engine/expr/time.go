package expr

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/data/columnar/mem"
)

const secondsInDay, microsInDay, nanosInDay = 86400, 86400_000_000, 86400_000_000_000

func ticksInDay(k Kind) int64 {
	switch k {
	case Date:
		return 1
	case TimestampNS, TimestampTZNS, TimeNS:
		return nanosInDay
	}
	return microsInDay
}

// infinity returns the date or timestamp that is later than all others. Its negative is earlier than all.
func infinity(k Kind) int64 {
	if k == Date {
		return math.MaxInt32
	}
	return math.MaxInt64
}

func isInfinite(x int64, k Kind) bool { return max(x, -x) == infinity(k) }

func floorDivide(x, y int64) (quotient, remainder int64) {
	quotient = x/y + (x%y)>>63
	return quotient, x - quotient*y
}

// ticks returns n*unit + rest, which must be a finite timestamp.
func ticks(n, unit, rest int64) int64 {
	x, _ := wide(n).mul(wide(unit))
	if x, _ = x.add(wide(rest)); !x.isNarrow() || isInfinite(int64(x.low), Timestamp) {
		failTime()
	}
	return int64(x.low)
}

func failTime() { fail("overflow: a time is too far from 1970 for its type") }

// civil returns a finite date or time.
func civil(x int64, k Kind) time.Time {
	switch ticksInDay(k) {
	case 1:
		return time.Unix(x*secondsInDay, 0).UTC()
	case nanosInDay:
		return time.Unix(0, x).UTC()
	}
	return time.UnixMicro(x).UTC()
}

func castTime(x int64, from, to Kind) int64 {
	have, want := ticksInDay(from), ticksInDay(to)
	switch {
	case isInfinite(x, from):
		return (x>>63 | 1) * infinity(to)
	case from.hasZone() && to == Date: // DuckDB rounds to microseconds first in every other cast.
		days, _ := floorDivide(x, have)
		return days
	case have == nanosInDay && want != nanosInDay:
		micros, _ := wide(x).shift(-3)
		x, have = int64(micros.low), microsInDay
	}
	switch days, clock := floorDivide(x, microsInDay); {
	case to == Date:
		return days
	case to == Time && from.hasDate():
		return clock
	}
	return ticks(x, want/have, 0)
}

// An interval has months, days and microseconds.
type interval [3]int64

var intervalUnits = map[string]interval{
	"millennium": {12000}, "century": {1200}, "decade": {120}, "year": {12}, "quarter": {3}, "month": {1}, "week": {1: 7}, "day": {1: 1},
	"hour": {2: 3600e6}, "minute": {2: 60e6}, "second": {2: 1e6}, "millisecond": {2: 1e3}, "microsecond": {2: 1},
}

// unitName returns the one name of a unit of time, or of a part of a date.
func unitName(name string) string {
	name = strings.ToLower(name)
	if usual, ok := unitAliases[name]; ok {
		return usual
	}
	if singular := strings.TrimSuffix(name, "s"); intervalUnits[singular] != (interval{}) {
		return singular
	}
	return name
}

var unitAliases = map[string]string{"millennia": "millennium", "centuries": "century", "dayofmonth": "day", "dayofweek": "dow", "weekday": "dow", "dayofyear": "doy", "weekofyear": "week"}

// IntervalOf returns a constant such as "3 months" or "1 year 2 days". INTERVAL '90' DAY and INTERVAL 90 DAY are "90 DAY".
func IntervalOf(text string) (*Expr, error) {
	if _, ok := parseInterval(text); !ok {
		return nil, fmt.Errorf("the interval %q is too long or not supported; write whole numbers, each with one of these units: %s", text, namesOf(intervalUnits))
	}
	return constant(Type{Kind: Interval}, text), nil
}

// Months returns those of an interval, and whether any part of it is negative.
func (e *Expr) Months() (months int64, negative bool) {
	parts, _ := parseInterval(e.Text)
	return parts[0], slices.Min(parts[:]) < 0
}

func namesOf[T any](m map[string]T) string { return strings.Join(slices.Sorted(maps.Keys(m)), ", ") }

func parseInterval(text string) (sum interval, ok bool) {
	words := strings.Fields(text)
	for ; len(words) > 1; words, ok = words[2:], true {
		n, err := strconv.ParseInt(words[0], 10, 64)
		unit, known := intervalUnits[unitName(words[1])]
		for i, limit := range [...]float64{math.MaxInt32, math.MaxInt32, 1 << 62} {
			if err != nil || !known || math.Abs(float64(sum[i])+float64(n)*float64(unit[i])) > limit {
				return sum, false
			}
			sum[i] += n * unit[i]
		}
	}
	return sum, ok && len(words) == 0
}

func dateArithmetic(e *Expr) operation {
	sign, k := int64(1-2*mem.Bit(e.Op == OpSubtract)), e.Type.Kind
	step, _ := parseInterval(e.Args[1].Text)
	// DuckDB adds the parts in their order. But with a zone, the microseconds come first if any part goes back in time.
	clockFirst := k.hasZone() && min(sign*step[0], sign*step[1], sign*step[2]) < 0
	return func(out *vector, args []*vector) {
		for i := range out.present {
			switch x, y := args[0].ints[i], args[1].ints[i]; {
			case k == BigInt:
				out.ints[i] = x - y
			case isInfinite(x, k):
				out.ints[i] = x
			case k == Date:
				if out.ints[i] = x + sign*y; max(out.ints[i], -out.ints[i]) >= infinity(Date) {
					fail("overflow: %s %s %d is no date", appendTime(nil, x, k), e.Op, y)
				}
			default:
				days, clock := floorDivide(x, ticksInDay(k))
				more, micros := floorDivide(sign*step[2], microsInDay)
				carried, clock := floorDivide(clock+micros*(ticksInDay(k)/microsInDay), ticksInDay(k))
				if more += carried; clockFirst {
					days, more = days+more, 0
				}
				out.ints[i] = ticks(addMonths(days, sign*step[0])+sign*step[1]+more, ticksInDay(k), clock)
			}
		}
	}
}

// addMonths stops at the last day of a month that is too short.
func addMonths(days, months int64) int64 {
	if months == 0 {
		return days
	}
	before := civil(days, Date)
	after := before.AddDate(0, int(months), 0)
	return after.Unix()/secondsInDay - int64(after.Day()*mem.Bit(after.Day() != before.Day()))
}

// era counts periods of years from 1, and backwards from -1.
func era(t time.Time, years int) int {
	if t.Year() > 0 {
		return (t.Year()-1)/years + 1
	}
	return t.Year()/years - 1
}

var dateParts = map[string]func(time.Time) int{
	"millennium":  func(t time.Time) int { return era(t, 1000) },
	"century":     func(t time.Time) int { return era(t, 100) },
	"decade":      func(t time.Time) int { return t.Year() / 10 },
	"year":        time.Time.Year,
	"isoyear":     func(t time.Time) int { year, _ := t.ISOWeek(); return year },
	"quarter":     func(t time.Time) int { return int(t.Month()+2) / 3 },
	"month":       func(t time.Time) int { return int(t.Month()) },
	"week":        func(t time.Time) int { _, week := t.ISOWeek(); return week },
	"day":         time.Time.Day,
	"doy":         time.Time.YearDay,
	"dow":         func(t time.Time) int { return int(t.Weekday()) },
	"isodow":      func(t time.Time) int { return int(t.Weekday()+6)%7 + 1 },
	"hour":        time.Time.Hour,
	"minute":      time.Time.Minute,
	"second":      time.Time.Second,
	"millisecond": func(t time.Time) int { return t.Second()*1e3 + t.Nanosecond()/1e6 },
	"microsecond": func(t time.Time) int { return t.Second()*1e6 + t.Nanosecond()/1e3 },
	"epoch":       nil, // the one that is a Double
}

// Extract returns extract(part FROM e).
func Extract(part string, e *Expr) (*Expr, error) {
	name, k := unitName(part), e.Type.Kind
	if _, ok := dateParts[name]; !ok {
		return nil, fmt.Errorf("extract does not support %q; it has %s", part, namesOf(dateParts))
	}
	if ofClock := intervalUnits[name][2] != 0 || name == "epoch"; !k.hasDate() && (k != Time || !ofClock) {
		return nil, unsupported("extract of "+name, e)
	}
	result := Type{Kind: BigInt}
	if name == "epoch" {
		result.Kind = Double
	}
	return &Expr{Op: OpExtract, Type: result, Args: []*Expr{e}, Text: name}, nil
}

//go:noinline
func extractor(name string) operation {
	part := dateParts[name]
	return func(out *vector, args []*vector) {
		k := args[0].kind
		for i, x := range args[0].ints {
			switch {
			case isInfinite(x, k):
				out.nulls()[i] = 1
			case part == nil && k == Date:
				out.floats()[i] = float64(x * secondsInDay)
			case part == nil && k.hasZone(): // DuckDB rounds twice then.
				millis, micros := floorDivide(civil(x, k).UnixMicro(), 1000)
				out.floats()[i] = float64(millis)/1e3 + float64(micros)/1e6
			case part == nil:
				out.floats()[i] = float64(civil(x, k).UnixMicro()) / 1e6
			case k == Time && name == "hour": // It can be 24.
				out.ints[i] = x / 3600e6
			case k == TimestampTZ && x < 0 && (name == "year" || name == "decade"): // With a zone, DuckDB has 44 for 44 BC, and not -43.
				year := civil(x, k).Year()
				out.ints[i] = 12 * int64(max(year, 1-year)) / intervalUnits[name][0]
			default:
				out.ints[i] = int64(part(civil(x, k)))
			}
		}
	}
}
