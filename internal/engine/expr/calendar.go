package expr

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

func calendarFunctions() []function {
	var all []function
	for _, names := range [][]Op{
		{"year"}, {"isoyear"}, {"quarter"}, {"month"}, {"week", "weekofyear"}, {"day", "dayofmonth"}, {"dayofyear"}, {"dayofweek", "weekday"}, {"isodow"},
		{"hour"}, {"minute"}, {"second"}, {"millisecond"}, {"microsecond"}, {"decade"}, {"century"}, {"millennium"}, {"epoch"},
	} {
		all = append(all, function{
			Entry:  Entry{Name: names[0], Aliases: names[1:], Usage: string(names[0]) + "(time)", Meaning: Expands},
			expand: taking(1, 1, func(b Builder, args []*Expr) (*Expr, error) { return b.Extract(string(names[0]), args[0]) }),
		})
	}
	all[len(all)-1].About = "Seconds since 1970, as a `DOUBLE`"
	return append(all, []function{
		{
			Entry: Entry{Name: "date_part", Aliases: []Op{"datepart"}, Usage: "date_part('part', time)", About: "Any of the above. Also `extract(part FROM time)`", Meaning: Expands},
			expand: taking(2, 2, func(b Builder, args []*Expr) (*Expr, error) {
				part, ok := args[0].constantText()
				if !ok {
					return nil, errPart
				}
				return b.Extract(part, args[1])
			}),
		},
		{
			Entry: Entry{Name: "date_trunc", Aliases: []Op{"datetrunc"}, Usage: "date_trunc('unit', time)", About: "The start of its month, week, hour and so on", Meaning: Computes},
			forms: slices.Concat(formOf(truncateTimes, Timestamp, Varchar, Date), formOf(truncateTimes, Timestamp, Varchar, Timestamp),
				formOf(truncateTimes, TimestampTZ, Varchar, TimestampTZ), formOf(truncateTimes, TimestampTZ, Varchar, TimestampTZNS)),
			bind: bindUnit, fails: mayFail,
		},
		{
			Entry: Entry{Name: "date_diff", Aliases: []Op{"datediff"}, Usage: "date_diff('unit', start, end)", About: "How many units begin between them. Weeks are whole ones", Meaning: Computes},
			forms: slices.Concat(formOf(timeDifferences, BigInt, Varchar, Date, Date), formOf(timeDifferences, BigInt, Varchar, Timestamp, Timestamp),
				formOf(timeDifferences, BigInt, Varchar, TimestampTZ, TimestampTZ), formOf(timeDifferences, BigInt, Varchar, TimestampTZNS, TimestampTZNS)),
			bind: bindUnit, fails: mayFail,
		},
		{
			Entry:  Entry{Name: "date_add", Usage: "date_add(time, interval)", About: "`time + interval`", Meaning: Expands},
			expand: taking(2, 2, func(b Builder, args []*Expr) (*Expr, error) { return b.Call(OpAdd, args...) }),
		},
		{
			Entry: Entry{Name: "last_day", Usage: "last_day(time)", About: "Of its month", Meaning: Computes},
			forms: ofDates(Date, ofFiniteTimes(func(x int64, k Kind) int64 {
				year, month, _ := civil(x, k).Date()
				return checkedDate(daysOf(year, month+1, 0))
			})),
			bind: inMicroseconds, fails: mayFail,
		},
		naming("dayname", func(t time.Time) string { return t.Weekday().String() }),
		naming("monthname", func(t time.Time) string { return t.Month().String() }),
		{
			Entry: Entry{Name: "make_date", Usage: "make_date(year, month, day)", Meaning: Computes},
			forms: formOf(fixed(func(out *vector, args []*vector) {
				for i := range out.present {
					out.ints[i] = makeDate(args, i)
				}
			}), Date, BigInt, BigInt, BigInt),
			fails: mayFail,
		},
		{
			Entry: Entry{Name: "make_timestamp", Usage: "make_timestamp(year, month, day, hour, minute, seconds)", About: "Or of microseconds since 1970", Meaning: Computes},
			forms: append(formOf(fixed(makeTimestamps), Timestamp, BigInt, BigInt, BigInt, BigInt, BigInt, Double), formOf(sinceEpoch(1), Timestamp, BigInt)...), fails: mayFail,
		},
		{
			Entry: Entry{Name: "to_timestamp", Usage: "to_timestamp(seconds)", About: "Since 1970, with a zone", Meaning: Computes},
			forms: formOf(fixed(func(out *vector, args []*vector) {
				for i := range out.present {
					micros := math.RoundToEven(args[0].floats()[i] * 1e6)
					if out.ints[i] = int64(micros); !(-1<<63 <= micros && micros < 1<<63) {
						failTime()
					}
				}
			}), TimestampTZ, Double),
			fails: mayFail,
		},
		{
			Entry: Entry{Name: "epoch_ms", Usage: "epoch_ms(time)", About: "Milliseconds since 1970. Of a number, the timestamp", Meaning: Computes},
			forms: append(ofKinds(BigInt, toEpoch(1000), Date, Timestamp, TimestampTZ), formOf(sinceEpoch(1000), Timestamp, BigInt)...), fails: mayFail,
		},
		{Entry: Entry{Name: "epoch_us", Usage: "epoch_us(time)", Meaning: Computes}, forms: ofKinds(BigInt, toEpoch(1), Date, Timestamp, TimestampNS, TimestampTZ), fails: mayFail},
	}...)
}

// ofDates returns a form for dates, and for each kind of timestamp that inMicroseconds leaves.
func ofDates(result Kind, kernel maker) []form {
	return ofKinds(result, kernel, Date, Timestamp, TimestampTZ, TimestampTZNS)
}

// ofKinds returns a form with one operand for each of some kinds.
func ofKinds(result Kind, kernel maker, kinds ...Kind) (forms []form) {
	for _, k := range kinds {
		forms = append(forms, formOf(kernel, result, k)...)
	}
	return forms
}

// inMicroseconds is resolve for a function to which DuckDB passes a TIMESTAMP_NS as a TIMESTAMP.
func inMicroseconds(f *function, args []*Expr) (*Expr, error) {
	args = slices.Clone(args)
	for i, arg := range args {
		if arg.Type.Kind == TimestampNS {
			args[i] = must(Cast(arg, Type{Kind: Timestamp}))
		}
	}
	return f.resolve(args)
}

// ofFiniteTimes returns an operation that is NULL for an infinite date or timestamp.
func ofFiniteTimes(f func(x int64, k Kind) int64) maker {
	return fixed(func(out *vector, args []*vector) {
		for i := range out.present {
			if x, k := args[0].ints[i], args[0].kind; isInfinite(x, k) {
				out.nulls()[i] = 1
			} else {
				out.ints[i] = f(x, k)
			}
		}
	})
}

func naming(name Op, spell func(time.Time) string) function {
	build := building(func(dst []byte, args []*vector, i int) []byte {
		return append(dst, spell(civil(args[0].ints[i], args[0].kind))...)
	})
	return function{
		Entry: Entry{Name: name, Usage: string(name) + "(time)", About: "In English", Meaning: Computes},
		forms: ofDates(Varchar, fixed(func(out *vector, args []*vector) {
			for i, x := range args[0].ints {
				if isInfinite(x, args[0].kind) {
					out.nulls()[i] = 1
				}
			}
			build(out, args)
		})),
		bind: inMicroseconds, bytes: func(out *vector, _ []*vector) int { return len("Wednesday") * out.n }, fails: neverFails,
	}
}

var errPart = errors.New("the part or the unit must be a constant, such as 'month'")

// bindUnit is for a function of a unit and some times. As in DuckDB, a literal beside a time is one of its type.
func bindUnit(f *function, args []*Expr) (*Expr, error) {
	if i := slices.IndexFunc(args, func(arg *Expr) bool { return arg.Type.Kind.hasDate() }); i > 0 && len(args) == 3 && args[3-i].Literal && args[3-i].Type.Kind == Varchar {
		args = slices.Clone(args)
		args[3-i] = must(Cast(args[3-i], args[i].Type))
	}
	e, err := inMicroseconds(f, args)
	if e == nil {
		return nil, err
	}
	name, ok := args[0].constantText()
	if !ok {
		return nil, errPart
	}
	if _, ok := intervalUnits[unitName(name)]; !ok {
		return nil, fmt.Errorf("%s does not support %q; it has %s", f.Name, name, namesOf(intervalUnits))
	}
	return e, nil
}

func unitOf(e *Expr) interval {
	name, _ := e.Args[0].constantText()
	return intervalUnits[unitName(name)]
}

func daysOf(year int, month time.Month, day int) int64 {
	return time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() / secondsInDay
}

func checkedDate(days int64) int64 {
	if max(days, -days) >= infinity(Date) {
		failTime()
	}
	return days
}

// dayAndClock returns the days since 1970 of a finite date or timestamp, and the microseconds since midnight.
func dayAndClock(x int64, k Kind) (days, micros int64) {
	switch ticksInDay(k) {
	case 1:
		return x, 0
	case nanosInDay:
		x, _ = floorDivide(x, 1000)
	}
	return floorDivide(x, microsInDay)
}

// periodOf numbers the periods of so many months. Those of several years are counted from the year 0 in both directions.
func periodOf(days, months int64) int64 {
	year, month, _ := civil(days, Date).Date()
	if months >= 12 {
		return int64(year) / (months / 12)
	}
	period, _ := floorDivide(12*int64(year)+int64(month)-1, months)
	return period
}

// zonedYear returns the year to which DuckDB truncates a zoned time, for a period of several years. It counts those BC from 1 BC, which is the year 0.
func zonedYear(days, months int64) int64 {
	year, years := int64(civil(days, Date).Year()), months/12
	if year > 0 {
		return year / years * years
	}
	return 1 - (1-year)/years*years
}

func truncateTimes(e *Expr) operation {
	unit := unitOf(e)
	return func(out *vector, args []*vector) {
		for i := range out.present {
			x, k := args[1].ints[i], args[1].kind
			if isInfinite(x, k) {
				out.ints[i] = castTime(x, k, out.kind)
				continue
			}
			days, clock := dayAndClock(x, k)
			switch {
			case unit[0] > 12 && k.hasZone():
				days, clock = daysOf(int(zonedYear(days, unit[0])), time.January, 1), 0
			case unit[0] != 0:
				days, clock = daysOf(0, time.Month(1+periodOf(days, unit[0])*unit[0]), 1), 0
			case unit[1] != 0:
				_, sinceMonday := floorDivide(days+3, unit[1])
				days, clock = days-sinceMonday, 0
			default:
				clock -= clock % unit[2]
			}
			out.ints[i] = ticks(days, microsInDay, clock)
		}
	}
}

func timeDifferences(e *Expr) operation {
	unit := unitOf(e)
	return func(out *vector, args []*vector) {
		for i := range out.present {
			x, y, k := args[1].ints[i], args[2].ints[i], args[1].kind
			if isInfinite(x, k) || isInfinite(y, k) {
				out.nulls()[i] = 1
				continue
			}
			first, from := dayAndClock(x, k)
			last, to := dayAndClock(y, k)
			switch {
			case unit[0] == 3 && !k.hasZone(): // DuckDB's quarters before the year 0 begin in other months.
				out.ints[i] = periodOf(last, 1)/3 - periodOf(first, 1)/3
			case unit[0] > 12 && k.hasZone():
				out.ints[i] = (zonedYear(last, unit[0]) - zonedYear(first, unit[0])) / (unit[0] / 12)
			case unit[0] != 0:
				out.ints[i] = periodOf(last, unit[0]) - periodOf(first, unit[0])
			case unit[1] != 0:
				out.ints[i] = (last - first) / unit[1]
			case unit[2] < 1e6 && k == Date: // DuckDB makes timestamps of them, which may overflow.
				out.ints[i] = ticks(ticks(last, microsInDay, 0)/microsInDay-ticks(first, microsInDay, 0)/microsInDay, microsInDay/unit[2], 0)
			default:
				out.ints[i] = ticks(last-first, microsInDay/unit[2], to/unit[2]-from/unit[2])
			}
		}
	}
}

// dateOf returns the days since 1970.
func dateOf(year, month, day int64) (_ int64, ok bool) {
	const mostYears = 6_000_000 // more than a date has
	if max(year, -year) > mostYears || year == math.MinInt64 || month < 1 || month > 12 || day < 1 || day > 31 {
		return 0, false
	}
	days := daysOf(int(year), time.Month(month), int(day))
	return days, (day <= 28 || civil(days, Date).Day() == int(day)) && max(days, -days) < infinity(Date)
}

func makeDate(args []*vector, i int) int64 {
	days, ok := dateOf(args[0].ints[i], args[1].ints[i], args[2].ints[i])
	if !ok {
		fail("the year %d has no day %d of a month %d", args[0].ints[i], args[2].ints[i], args[1].ints[i])
	}
	return days
}

func makeTimestamps(out *vector, args []*vector) {
	for i := range out.present {
		hour, minute, seconds := args[3].ints[i], args[4].ints[i], args[5].floats()[i]
		clock := (hour*3600+minute*60+int64(seconds))*1e6 + int64(math.Round((seconds-math.Trunc(seconds))*1e6))
		if hour < 0 || hour > 24 || minute < 0 || minute > 59 || !(seconds >= 0 && seconds < 61) || hour == 24 && clock > microsInDay {
			fail("%d:%d:%v is no time of day", hour, minute, seconds)
		}
		out.ints[i] = ticks(makeDate(args, i), microsInDay, clock)
	}
}

// sinceEpoch makes timestamps of numbers that count so many microseconds each.
func sinceEpoch(micros int64) maker {
	return fixed(func(out *vector, args []*vector) {
		for i := range out.present {
			out.ints[i] = ticks(args[0].ints[i], micros, 0)
		}
	})
}

// toEpoch is the inverse of sinceEpoch. It rounds halves away from zero.
func toEpoch(micros int64) maker {
	return ofFiniteTimes(func(x int64, k Kind) int64 {
		if k == Date {
			return ticks(x, microsInDay/micros, 0)
		}
		if k == TimestampNS {
			x, _ = floorDivide(x, 1000)
		}
		return x/micros + 2*(x%micros)/micros
	})
}
