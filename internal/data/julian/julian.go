// Package julian brings the dates and timestamps of Spark's LEGACY calendar into the proleptic Gregorian one, as Spark does when it reads them.
package julian

import (
	_ "embed"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// From these days on the calendars agree.
const (
	FirstAgreedDate      = -141427 // 1582-10-15
	FirstAgreedTimestamp = -25567  // 1900-01-01
)

const secondsInDay = 86400

// Day converts one before FirstAgreedDate. The result has the same year, month and day in the Gregorian calendar as it has in the Julian.
func Day(day int64) int64 {
	const marchOfYearZero, daysInFourYears = -719470, 4*365 + 1
	cycles, rest := floorDivide(day-marchOfYearZero, daysInFourYears)
	years := min(rest/365, 3) // A leap day ends the fourth.
	return time.Date(int(4*cycles+years), time.March, int(1+rest-365*years), 0, 0, 0, 0, time.UTC).Unix() / secondsInDay
}

func floorDivide(x, by int64) (quotient, rest int64) {
	rest = (x%by + by) % by
	return (x - rest) / by, rest
}

// A Zone is the one in which timestamps were written. Before 1900 the LEGACY calendar gives it one
// offset from UTC, where it really had others. All its numbers are seconds.
type Zone struct {
	offset int64
	// shifts alternates between how far the real offset was behind that one, and the time from which the next such shift holds.
	shifts []int64
}

// table has a line for each Zone: its names, its offset and its shifts. The zones of
// machines differ before 1970, from each other and from Spark's, so measure.py has asked Spark.
//
//go:embed zones.txt
var table string

var zones = sync.OnceValue(func() map[string]*Zone {
	byName := map[string]*Zone{}
	for line := range strings.Lines(table) {
		words := strings.Fields(line)
		numbers := make([]int64, len(words)-1)
		for i := range numbers {
			numbers[i], _ = strconv.ParseInt(words[i+1], 10, 64)
		}
		for name := range strings.SplitSeq(words[0], ",") {
			byName[name] = &Zone{numbers[0], numbers[1:]}
		}
	}
	return byName
})

// Named returns the zone with a name that Spark may note, or nil if that is not known.
func Named(name string) *Zone {
	for _, layout := range []string{"Z07:00", "GMT-07:00", "UTC-07:00", "UT-07:00"} {
		if t, err := time.Parse(layout, name); err == nil {
			_, offset := t.Zone()
			return &Zone{int64(offset), []int64{0}}
		}
	}
	return zones()[name]
}

// Second converts one before FirstAgreedTimestamp.
func (z *Zone) Second(second int64) int64 {
	var shift int64
	for pair := range slices.Chunk(z.shifts, 2) {
		if shift = pair[0]; len(pair) == 2 && second < pair[1] {
			break
		}
	}
	if day, _ := floorDivide(second+z.offset, secondsInDay); day < FirstAgreedDate {
		shift += (Day(day) - day) * secondsInDay
	}
	return second + shift
}
