package expr

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/lazy"
)

// The spellings of times that DuckDB casts. A cast to a type with no zone ignores an offset, and the name of a zone.
const (
	spaces      = `[\s\v]*`
	dayParts    = `(-?\d+)([-/ \\])(\d\d?)([-/ \\])(\d\d?)([\s\v]\((?i:BC)\))?`
	clockParts  = `(\d{1,10}):(?:(\d\d?)(?::(?:(\d\d?)(?:\.(\d*))?)?)?)?`
	offsetParts = `Z|([-+])(\d\d)(?:(\d\d)|:(\d\d)(?::(\d\d))?)?`
)

var (
	timestampPattern = lazy.Compile(`^` + dayParts + `(?:[T\s\v]` + spaces + clockParts + `(?:(?:` + offsetParts + `| ([\w/:+-]*))` + spaces + `)?)?$`)
	clockPattern     = lazy.Compile(`^` + clockParts + `(` + spaces + `(?:` + offsetParts + `)?` + spaces + `)$`)
)

func parseTime(s string, k Kind) (_ int64, ok bool) {
	if layout := time.DateTime; k.hasDate() && (len(s) == len(time.DateOnly) || len(s) == len(layout)) { // The usual forms, five times as fast.
		if t, err := time.Parse(layout[:len(s)], s); err == nil {
			days, seconds := floorDivide(t.Unix(), secondsInDay)
			return ticks(days, ticksInDay(k), seconds*(ticksInDay(k)/secondsInDay)), true
		}
	}
	s = afterSpaces(s)
	if i := slices.Index([]string{"-infinity", "epoch", "infinity", "-inf", "-epoch", "inf"}, strings.ToLower(withoutSpaces(s))); i >= 0 {
		isShort := i == 3 || i == 5 // No space can follow these.
		return int64(i%3-1) * infinity(k), (k.hasDate() || i%3 == 1) && (!isShort || s == withoutSpaces(s))
	}
	if k.isTimeOfDay() {
		if parts := clockPattern().FindStringSubmatch(s); parts != nil {
			const mostOffset = 16*3600 - 1
			nanos, ok := nanosOf(parts[1:5])
			offset := offsetOf(parts[6:])
			return nanos / (nanosInDay / ticksInDay(k)), ok && (parts[5] == "" || parts[3] != "") && max(offset, -offset) <= mostOffset
		}
	}
	parts := timestampPattern().FindStringSubmatch(s)
	if parts == nil && k == Date { // Only a date can have spaces after its day.
		if parts = timestampPattern().FindStringSubmatch(withoutSpaces(s)); parts != nil && parts[7] != "" {
			return 0, false
		}
	}
	if parts == nil || parts[2] != parts[4] {
		return 0, false
	}
	return timestampOf(parts, k)
}

// timestampOf takes the parts of timestampPattern.
func timestampOf(parts []string, k Kind) (_ int64, ok bool) {
	year := numberOf(parts[1])
	if parts[6] != "" {
		if year <= 0 {
			return 0, false
		}
		year = 1 - year
	}
	days, isDay := dateOf(year, numberOf(parts[3]), numberOf(parts[5]))
	nanos, isClock := nanosOf(parts[7:11])
	clock := nanos / (nanosInDay / ticksInDay(k))
	switch {
	case !isDay || !isClock:
		return 0, false
	case k == Date:
		return days, true
	case k.isTimeOfDay():
		return clock % ticksInDay(k), true
	case k.hasZone():
		offset := offsetOf(parts[11:16])
		if name := parts[16]; name != "" {
			zone := namedZone(name)
			if zone == nil {
				return 0, false
			}
			offset = offsetAt(zone, civil(days, Date).Add(time.Duration(nanos)))
		}
		clock -= int64(offset) * (ticksInDay(k) / secondsInDay)
	}
	return ticks(days, ticksInDay(k), clock), true
}

// numberOf returns that of some digits, or 0 for none. One that is too large becomes the largest.
func numberOf(digits string) int64 {
	n, _ := strconv.ParseInt(cmp.Or(digits, "0"), 10, 64)
	return n
}

// nanosOf takes clockParts, and returns the time since midnight.
func nanosOf(parts []string) (nanos int64, ok bool) {
	hour, minute, second := numberOf(parts[0]), numberOf(parts[1]), numberOf(parts[2])
	nanos = (hour*3600+minute*60+second)*1e9 + numberOf((parts[3] + "000000000")[:9])
	return nanos, hour <= 24 && minute < 60 && second < 60 && nanos <= nanosInDay
}

// offsetOf takes those of offsetParts, and returns seconds.
func offsetOf(parts []string) int {
	return offsetSeconds(parts[0], parts[1], parts[2]+parts[3], parts[4])
}
