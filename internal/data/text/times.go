package text

import (
	"time"

	"lockstep/internal/data/columnar"
)

const microsInSecond, secondsInDay = 1_000_000, 24 * 60 * 60

// parseTemporal returns a date in days, and a time or a timestamp in microseconds. One that has no zone is in UTC, if its leaf has one.
func parseTemporal(value []byte, leaf *columnar.Leaf, r Reading) (_ int64, ok bool) {
	in := &timeText{rest: value}
	var n int64
	switch leaf.Kind {
	case columnar.Date:
		n = in.date(r)
	case columnar.Time:
		n = in.clock(r)
	default:
		if n = in.date(r) * secondsInDay * microsInSecond; in.skip(' ') || in.skip('T') {
			if n += in.clock(r); leaf.UTC {
				n -= in.zone() * microsInSecond
			}
		}
	}
	return n, !in.failed && len(in.rest) == 0
}

// A timeText is what is left to read of a date or a time.
type timeText struct {
	rest   []byte
	failed bool
}

func (t *timeText) skip(b byte) bool {
	found := len(t.rest) > 0 && t.rest[0] == b
	if found {
		t.rest = t.rest[1:]
	}
	return found
}

func (t *timeText) require(holds bool) { t.failed = t.failed || !holds }

// number reads from least to most digits.
func (t *timeText) number(least, most int) (n int64, digits int) {
	for ; digits < min(most, len(t.rest)) && t.rest[digits]-'0' <= 9; digits++ {
		n = 10*n + int64(t.rest[digits]-'0')
	}
	t.rest = t.rest[digits:]
	t.require(digits >= least)
	return n, digits
}

// date reads one whose year has four digits.
func (t *timeText) date(r Reading) (days int64) {
	first, digits := t.number(1, 4)
	if t.failed || len(t.rest) == 0 || t.rest[0] < '-' || t.rest[0] > '/' { // or a dot
		t.failed = true
		return 0
	}
	separator := t.rest[0]
	t.require(t.skip(separator) && (separator == '-' || r&dashesOnly == 0))
	year := first
	month, _ := t.number(1, 2)
	t.require(t.skip(separator))
	var day int64
	if digits == 4 {
		day, _ = t.number(1, 2)
	} else if year, _ = t.number(4, 4); r&dayFirst != 0 {
		day = first
	} else if r&monthFirst != 0 {
		day, month = month, first
	}
	at := time.Date(int(year), time.Month(month), int(day), 0, 0, 0, 0, time.UTC)
	t.require(digits != 3 && month >= 1 && month <= 12 && day >= 1 && (day <= 28 || at.Day() == int(day)))
	return at.Unix() / secondsInDay
}

func (t *timeText) clock(r Reading) (micros int64) {
	hours, _ := t.number(1, 2)
	t.require(t.skip(':'))
	minutes, _ := t.number(2, 2)
	var seconds int64
	if t.skip(':') {
		if seconds, _ = t.number(2, 2); t.skip('.') {
			fraction, digits := t.number(1, 6)
			finer, _ := t.number(0, 12)
			t.require(finer == 0 || r&stated != 0)
			micros = fraction * int64(exactPowers[6-digits])
		}
	}
	micros += ((hours*60+minutes)*60 + seconds) * microsInSecond
	t.require(minutes < 60 && seconds < 60 && micros <= secondsInDay*microsInSecond)
	return micros
}

// zone reads an offset from UTC, if there is one.
func (t *timeText) zone() (seconds int64) {
	if string(t.rest) == "Z" || string(t.rest) == " UTC" {
		t.rest = nil
	}
	sign := int64(1)
	if t.skip('-') {
		sign = -1
	} else if !t.skip('+') {
		return 0
	}
	hours, _ := t.number(2, 2)
	var minutes int64
	if t.skip(':') || len(t.rest) > 0 {
		minutes, _ = t.number(2, 2)
	}
	t.require(hours < 24 && minutes < 60)
	return sign * (hours*60 + minutes) * 60
}
