package expr

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/data/columnar/mem"
)

func timeFormatFunctions() []function {
	var forms []form
	for k := Date; k <= TimestampTZNS; k++ {
		forms = append(forms, formOf(formatTimes, Varchar, k, Varchar)...)
	}
	parser := func(name Op, about string, orNull bool) function {
		return function{
			Entry: Entry{Name: name, Usage: string(name) + "(text, 'format')", About: about, Meaning: Computes},
			forms: formOf(func(e *Expr) operation { return parseTimes(e, orNull) }, Timestamp, Varchar, Varchar),
			bind:  bindTimeFormat, fails: func(*Expr) bool { return !orNull },
		}
	}
	return []function{
		{
			Entry: Entry{Name: "strftime", Usage: "strftime(time, 'format')", About: "With " + specifiers(false), Meaning: Computes},
			forms: forms, bind: bindTimeFormat, fails: neverFails,
			bytes: func(out *vector, args []*vector) int { return out.n * (len("-infinity") + 16*len(args[1].text(0))) }, // %c gives the most.
		},
		parser("strptime", "With "+specifiers(true), false),
		parser("try_strptime", "NULL for a text that does not fit", true),
	}
}

// A timeField is what one specifier of a format stands for.
type timeField struct {
	// A number has so many digits, unless the specifier has a minus. It is read into a part, if it is from least to greatest.
	width           int
	number          func(time.Time) int
	least, greatest int
	// Otherwise it is one of some names, which number picks.
	names []string
	part  timePart
}

type timePart int

const (
	notParsed timePart = iota
	ignoredPart
	yearPart
	shortYearPart
	monthPart
	dayPart
	hourPart
	shortHourPart
	afternoonPart
	minutePart
	secondPart
	fractionPart
	offsetPart
	timeParts
)

func englishNames[T interface {
	~int
	fmt.Stringer
}](first, last T, letters int) []string {
	names := make([]string, last+1)
	for i := first; i <= last; i++ {
		names[i] = fmt.Sprintf("%.*s", letters, i)
	}
	return names
}

var timeFields = func() map[byte]timeField {
	weekday, month := dateParts["dow"], dateParts["month"]
	return map[byte]timeField{
		'Y': {width: 4, number: time.Time.Year, greatest: 9999, part: yearPart},
		'y': {width: 2, number: func(t time.Time) int { return max(t.Year(), -t.Year()) % 100 }, greatest: 99, part: shortYearPart},
		'm': {width: 2, number: month, least: 1, greatest: 12, part: monthPart},
		'd': {width: 2, number: time.Time.Day, least: 1, greatest: 31, part: dayPart},
		'H': {width: 2, number: time.Time.Hour, greatest: 23, part: hourPart},
		'I': {width: 2, number: func(t time.Time) int { return (t.Hour()+11)%12 + 1 }, least: 1, greatest: 12, part: shortHourPart},
		'M': {width: 2, number: time.Time.Minute, greatest: 59, part: minutePart},
		'S': {width: 2, number: time.Time.Second, greatest: 59, part: secondPart},
		'f': {width: 6, number: func(t time.Time) int { return t.Nanosecond() / 1e3 }, greatest: 999999, part: fractionPart},
		'g': {width: 3, number: func(t time.Time) int { return t.Nanosecond() / 1e6 }, greatest: 999, part: fractionPart},
		'n': {width: 9, number: time.Time.Nanosecond},
		'j': {width: 3, number: time.Time.YearDay},
		'w': {width: 1, number: weekday},
		'u': {width: 1, number: dateParts["isodow"]},
		'G': {width: 4, number: dateParts["isoyear"]},
		'V': {width: 2, number: dateParts["week"]},
		'U': {width: 2, number: func(t time.Time) int { return (t.YearDay() + 6 - weekday(t)) / 7 }},
		'W': {width: 2, number: func(t time.Time) int { return (t.YearDay() + 6 - (weekday(t)+6)%7) / 7 }},
		'a': {number: weekday, names: englishNames(time.Sunday, time.Saturday, 3), part: ignoredPart},
		'A': {number: weekday, names: englishNames(time.Sunday, time.Saturday, 9), part: ignoredPart},
		'b': {number: month, names: englishNames(time.January, time.December, 3), part: monthPart},
		'B': {number: month, names: englishNames(time.January, time.December, 9), part: monthPart},
		'p': {number: func(t time.Time) int { return t.Hour() / 12 }, names: []string{"AM", "PM"}, part: afternoonPart},
		'z': {number: func(time.Time) int { return 0 }, names: []string{"+00"}, part: offsetPart},
	}
}()

// shorthands are the specifiers that stand for others.
var shorthands = map[byte]string{'c': "%Y-%m-%d %H:%M:%S", 'x': "%Y-%m-%d", 'X': "%H:%M:%S", 'T': "%H:%M:%S", 'h': "%b"}

func specifiers(parsed bool) string {
	var all []string
	for b := byte('A'); b <= 'z'; b++ {
		if f, ok := timeFields[b]; ok && (!parsed || f.part != notParsed) || shorthands[b] != "" {
			all = append(all, "%"+string(b))
		}
	}
	return strings.Join(all, " ")
}

// A piece of a format is a text, and then a field unless its number is nil.
type piece struct {
	text string
	timeField
	unpadded bool
}

func parseTimeFormat(format string, parsed bool) (pieces []piece, _ error) {
	var p piece
	for rest := format; ; {
		text, after, found := strings.Cut(rest, "%")
		if p.text += text; !found {
			return append(pieces, p), nil
		}
		after, p.unpadded = strings.CutPrefix(after, "-")
		letter := (after + " ")[0]
		field, known := timeFields[letter]
		switch rest = after[min(1, len(after)):]; {
		case p.unpadded && !strings.Contains("dmyHIMSj", string(letter)):
		case letter == '%':
			p.text += "%"
			continue
		case shorthands[letter] != "":
			rest = shorthands[letter] + rest
			continue
		case known && (!parsed || field.part != notParsed):
			pieces, p = append(pieces, piece{p.text, field, p.unpadded}), piece{}
			continue
		}
		return nil, fmt.Errorf("the format %.100q is not supported; there are %s, %%%% and %%-d and the like", format, specifiers(parsed))
	}
}

func bindTimeFormat(f *function, args []*Expr) (*Expr, error) {
	if len(args) == 2 && args[1].Type.Kind.hasDate() {
		args = []*Expr{args[1], args[0]}
	}
	e, err := f.resolve(args)
	if e == nil {
		return nil, err
	}
	format, ok := args[1].constantText()
	if !ok {
		return nil, fmt.Errorf("the format of %s must be a constant, such as '%%Y-%%m-%%d'", f.Name)
	}
	parsed := e.Type.Kind == Timestamp
	pieces, err := parseTimeFormat(format, parsed)
	if parsed && slices.ContainsFunc(pieces, func(p piece) bool { return p.part == offsetPart }) {
		e.Type.Kind = TimestampTZ
	}
	return e, err
}

func piecesOf(e *Expr) []piece {
	format, _ := e.Args[1].constantText()
	return must(parseTimeFormat(format, false))
}

func formatTimes(e *Expr) operation {
	pieces := piecesOf(e)
	return building(func(dst []byte, args []*vector, i int) []byte {
		x, k := args[0].ints[i], args[0].kind
		if isInfinite(x, k) {
			return appendTime(dst, x, k)
		}
		t := civil(x, k)
		for j := range pieces {
			switch p := &pieces[j]; {
			case p.number == nil:
				dst = append(dst, p.text...)
			case p.names != nil:
				dst = append(append(dst, p.text...), p.names[p.number(t)]...)
			default:
				dst = appendPadded(append(dst, p.text...), p.number(t), p.width*mem.Bit(!p.unpadded))
			}
		}
		return dst
	})
}

// appendPadded puts no zeros before a negative number.
func appendPadded(dst []byte, n, width int) []byte {
	if width == 2 && uint(n) < 100 {
		return append(dst, byte('0'+n/10), byte('0'+n%10))
	}
	for ; width > 1 && n >= 0 && uint64(n) < powersOfTen[width-1].low; width-- {
		dst = append(dst, '0')
	}
	return strconv.AppendInt(dst, int64(n), 10)
}

func parseTimes(e *Expr, orNull bool) operation {
	pieces := piecesOf(e)
	return func(out *vector, args []*vector) {
		for i := range out.present {
			var ok bool
			if out.ints[i], ok = parseByPieces(afterSpaces(args[0].text(i)), pieces); !ok && orNull {
				out.nulls()[i] = 1
			} else if !ok {
				fail("%.100q is no time in the format %q; try_strptime gives NULL instead", args[0].text(i), args[1].text(i))
			}
		}
	}
}

func parseByPieces(s string, pieces []piece) (_ int64, ok bool) {
	if s != "" && !isDigit(s[0]) {
		if i := slices.IndexFunc([]string{"-infinity", "epoch", "infinity"}, func(word string) bool { return strings.EqualFold(withoutSpaces(s), word) }); i >= 0 {
			return int64(i-1) * infinity(Timestamp), true
		}
	}
	parts := [timeParts]int64{yearPart: 1900, monthPart: 1, dayPart: 1, afternoonPart: -1}
	for j := range pieces {
		p := &pieces[j]
		if s, ok = cutText(s, p.text); ok && p.number != nil {
			s, ok = p.parse(s, &parts)
		}
		if !ok {
			return 0, false
		}
	}
	hour := parts[hourPart]
	if ok = afterSpaces(s) == ""; parts[afternoonPart] >= 0 {
		hour, ok = hour%12+12*parts[afternoonPart], ok && hour <= 12
	}
	days, exists := dateOf(parts[yearPart], parts[monthPart], parts[dayPart])
	return days*microsInDay + (hour*3600+parts[minutePart]*60+parts[secondPart]-parts[offsetPart])*1e6 + parts[fractionPart], ok && exists
}

// cutText takes the text of a format from the start of s. Spaces in it stand for one or more.
func cutText(s, text string) (rest string, ok bool) {
	for text != "" {
		switch {
		case s == "":
			return "", false
		case isSpace(text[0]) && isSpace(s[0]):
			s, text = afterSpaces(s), afterSpaces(text)
		case s[0] == text[0]:
			s, text = s[1:], text[1:]
		default:
			return "", false
		}
	}
	return s, true
}

// cutDigits takes a number of up to so many digits from the start of s.
func cutDigits(s string, most int) (n int64, digits int) {
	for ; digits < min(most, len(s)) && isDigit(s[digits]); digits++ {
		n = 10*n + int64(s[digits]-'0')
	}
	return n, digits
}

func (f *timeField) parse(s string, parts *[timeParts]int64) (rest string, ok bool) {
	if f.part == offsetPart {
		return cutOffset(s, &parts[offsetPart])
	}
	for i, name := range f.names {
		if name != "" && len(s) >= len(name) && strings.EqualFold(s[:len(name)], name) {
			parts[f.part] = int64(i)
			return s[len(name):], true
		}
	}
	n, digits := cutDigits(s, f.width)
	switch f.part {
	case shortYearPart:
		parts[yearPart] = 1969 + (n+31)%100
	case shortHourPart:
		parts[hourPart] = n
	case fractionPart:
		parts[fractionPart] = n * int64(powersOfTen[6-digits].low)
	default:
		parts[f.part] = n
	}
	return s[digits:], digits > 0 && int64(f.least) <= n && n <= int64(f.greatest)
}

// cutOffset takes a sign and hours, perhaps with minutes and seconds.
func cutOffset(s string, seconds *int64) (rest string, ok bool) {
	if s == "" || s[0] != '+' && s[0] != '-' {
		return s, false
	}
	sign := int64(1 - 2*mem.Bit(s[0] == '-'))
	rest = s[1:]
	for unit := int64(3600); unit > 0; unit /= 60 {
		after := rest
		if ok {
			after = strings.TrimPrefix(rest, ":")
		}
		n, digits := cutDigits(after, 2)
		if digits < 2 {
			break
		}
		*seconds, rest, ok = *seconds+sign*n*unit, after[2:], true
	}
	return rest, ok
}
