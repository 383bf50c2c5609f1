package expr

import (
	"errors"
	"math"
	"math/bits"
	"slices"

	"lockstep/internal/data/columnar/mem"
)

func quantileAggregates() []aggregate {
	entry := func(e Entry, bind func(*Aggregate) error) aggregate {
		return aggregate{Entry: e, values: 1, parameter: e.Name != "median", bind: bind, start: startQuantile, states: "quantile", size: AllRowsState}
	}
	return []aggregate{
		entry(Entry{Name: "median", Usage: "median(x)", About: "Exact. Between two numbers or times, their mean", Meaning: Interpolates}, func(a *Aggregate) error {
			if isUntyped(a.Args[0]) {
				a.Args[0] = must(Cast(a.Args[0], Type{Kind: Double}))
			} else if !a.Args[0].Type.Interpolates() {
				a.Op = "quantile_disc"
			}
			a.Parameter = must(Number("0.5"))
			return bindQuantile(a)
		}),
		entry(Entry{Name: "quantile_cont", Usage: "quantile_cont(x, fraction)", About: "Exact, and interpolated", Meaning: Interpolates}, func(a *Aggregate) error {
			if t := a.Args[0].Type; !t.Interpolates() {
				return errTypes
			} else if t.Kind == TimestampNS {
				a.Args[0] = must(Cast(a.Args[0], Type{Kind: Timestamp}))
			}
			return bindQuantile(a)
		}),
		entry(Entry{Name: "quantile_disc", Aliases: []Op{"quantile"}, Usage: "quantile_disc(x, fraction)", About: "Exact, and one of the values", Meaning: PicksExtreme}, bindQuantile),
		bracketAggregate(),
	}
}

// Interpolates reports whether a median of the type may lie between two values.
func (t Type) Interpolates() bool { return t.Kind.isNumber() || t.Kind.hasDate() || t.Kind == Time }

// fraction returns a quantile's, or NaN.
func (a *Aggregate) fraction() float64 {
	if a.Parameter != nil && a.Parameter.Type.Kind.isNumber() {
		if v, err := fold(must(Cast(a.Parameter, Type{Kind: Double}))); err == nil && !v.isNull(0) {
			return v.floats()[0]
		}
	}
	return math.NaN()
}

func bindQuantile(a *Aggregate) error {
	if q := a.fraction(); !(0 <= q && q <= 1) {
		return errors.New("a quantile needs a constant from 0 to 1 as its second argument")
	}
	switch a.Type = a.Args[0].Type; {
	case a.Op == "quantile_disc":
		return checkOrdered(a.Args[0])
	case a.Type.Kind.isInteger():
		a.Type = Type{Kind: Double}
	case a.Type.Kind == Date:
		a.Type = Type{Kind: Timestamp}
	}
	return nil
}

// A quantile is an accumulator that finds one or two of a group's values by their places in its order.
type quantile struct {
	selector
	fraction float64
	discrete bool
	t        Type // of the values
	// found has the two values around each group's quantile.
	found *vector
}

type selector interface {
	resize(groups int)
	size() int
	update(values *vector, groups []int32)
	merge(partial *vector, groups []int32)
	partial(out *vector, groups []int32)
	shared() **heap
	// choose appends the values at two places, which are the same or neighbours. It calls places with their number, unless that is 0.
	choose(dst *vector, group int32, places func(n int) (low, high int))
}

func startQuantile(a *Aggregate) (accumulator, Type) {
	t := a.Args[0].Type
	q := &quantile{fraction: a.fraction(), discrete: a.Op == "quantile_disc", t: t, found: newVector(t)}
	switch words := (wordSelector{filler: filler{heap: new(heap)}}); {
	case !t.FitsWord():
		q.selector = recordSelector{newCollector(a, true, nil)}
	case len(a.Args) > 1:
		q.selector = &bracketSelector{wordSelector: words}
	default:
		q.selector = &words
	}
	return q, Type{Kind: Blob}
}

func (q *quantile) finish(out *vector, groups []int32) {
	if q.found.clear(); q.discrete {
		for _, g := range groups {
			q.choose(q.found, g, func(n int) (int, int) {
				place := max(n-int(float64(n)-float64(float64(n)*q.fraction)), 1) - 1
				return place, place
			})
		}
		places := make([]int32, len(groups))
		for i := range places {
			places[i] = int32(2 * i)
		}
		out.pick(q.found, places)
		return
	}
	for i, g := range groups {
		weight := 0.0
		q.choose(q.found, g, func(n int) (int, int) {
			place := float64(float64(n-1) * q.fraction)
			weight = place - math.Floor(place)
			return int(place), int(math.Ceil(place))
		})
		if q.found.isNull(2 * i) {
			out.nulls()[i] = 1
		} else {
			q.interpolate(out, i, weight)
		}
	}
}

// interpolate sets the ith result. It rounds as DuckDB does, but never leaves the two values' range.
func (q *quantile) interpolate(out *vector, i int, weight float64) {
	v, low, high := q.found, 2*i, 2*i+1
	between := func(x, y float64) float64 {
		if weight == 0 {
			return x
		}
		return math.FMA(x, 1-weight, y*weight)
	}
	x, y := v.exact(low), v.exact(high)
	if v.kind == Date {
		x, y = wide(castTime(v.ints[low], Date, Timestamp)), wide(castTime(v.ints[high], Date, Timestamp))
	}
	switch f := between(x.float(), y.float()); {
	case v.kind == Float:
		out.floats()[i] = float64(float32(between(v.floats()[low], v.floats()[high])))
	case v.kind == Double:
		out.floats()[i] = between(v.floats()[low], v.floats()[high])
	case out.kind == Double:
		out.floats()[i] = f
	case weight == 0:
		out.setExact(i, x)
	default:
		z := partWay(x, y, weight, q.t, f)
		if z.compare(y) > 0 {
			z = y
		} else if z.compare(x) < 0 {
			z = x
		}
		out.setExact(i, z)
	}
}

// partWay returns the decimal or the time that lies some weight from x to y, rounded as in DuckDB.
// Mean is what doubles give for it, which serves if the distance does not fit the type.
func partWay(x, y int128, weight float64, t Type, mean float64) int128 {
	distance, fits := y.sub(x)
	round := math.Trunc
	switch {
	case t.Kind != Decimal:
		round, fits = math.Round, distance.isNarrow()
	case t.Precision <= wordDigits:
		mean, fits = math.FMA(y.float()-x.float(), weight, x.float()), false
	}
	if !fits {
		z, _ := wholeFloat(round(mean))
		return z
	}
	step, _ := wholeFloat(round(distance.float() * weight))
	z, _ := x.add(step)
	return z
}

// A recordSelector sorts values of any type.
type recordSelector struct{ *collector }

func (s recordSelector) choose(dst *vector, group int32, places func(n int) (low, high int)) {
	records := s.sorted(group)
	if len(records) == 0 {
		dst.appendNull()
		dst.appendNull()
		return
	}
	low, high := places(len(records))
	dst.appendFrom(valueOf(records[low]))
	dst.appendFrom(valueOf(records[high]))
}

// A wordSelector keeps 8 bytes for each value of a type that FitsWord. It neither sorts nor copies them.
type wordSelector struct {
	filler
	pieces [][]int64
	few    [2][]int64
}

func (s *wordSelector) update(v *vector, groups []int32) {
	s.begin()
	for i := range v.present {
		s.want(groups[i], 8)
	}
	s.allot()
	for i := range v.present {
		word := v.ints[i]
		if v.kind.isFloat() {
			word = floatKey(v.floats()[i])
		}
		mem.View[int64](s.next(groups[i], 8))[0] = word
	}
	s.end()
}

func (s *wordSelector) choose(dst *vector, group int32, places func(n int) (low, high int)) {
	n := s.states[group].bytes / 8
	if n == 0 {
		dst.appendNull()
		dst.appendNull()
		return
	}
	s.pieces = s.pieces[:0]
	for data := range s.of(group) {
		s.pieces = append(s.pieces, mem.View[int64](data))
	}
	low, high := places(n)
	x, y := s.at(s.pieces, n, low)
	if high == low {
		y = x
	}
	dst.appendWord(x)
	dst.appendWord(y)
}

// appendWord adds a value as a wordSelector keeps it.
func (v *vector) appendWord(word int64) {
	if v.kind.isFloat() {
		word = orderedBits(word)
	}
	v.extend(wide(word), 0)
}

// at returns the word at a place in the order of n, and the next if there is one.
// Each turn counts the words in 256 equal parts of a range, and goes on with the part that has the place.
func (s *wordSelector) at(pieces [][]int64, n, place int) (word, next int64) {
	const fewToSort, fewToCopy = 24, 1 << 15
	least, greatest, above := int64(math.MinInt64), int64(math.MaxInt64), int64(math.MaxInt64) // Above is the least word beyond the range.
	for turn := 0; ; turn++ {
		few, copies := s.few[turn%2][:0], n <= fewToCopy
		from, to := least, greatest
		least, greatest = greatest, least
		for _, piece := range pieces {
			for _, x := range piece {
				if uint64(x-from) > uint64(to-from) {
					if x > to {
						above = min(above, x)
					}
					continue
				}
				if least, greatest = min(least, x), max(greatest, x); copies {
					few = append(few, x)
				}
			}
		}
		if s.few[turn%2] = few; copies {
			pieces = s.few[turn%2 : turn%2+1]
		}
		word, next = least, least
		if n <= fewToSort {
			slices.Sort(few)
			word, next = few[place], few[min(place+1, n-1)]
		}
		if n <= fewToSort || least == greatest {
			if place == n-1 {
				next = above
			}
			return word, next
		}
		var counts [256]int
		width := uint64(greatest - least)
		shift := max(bits.Len64(width)-8, 0)
		for _, piece := range pieces {
			for _, x := range piece {
				if offset := uint64(x - least); offset <= width {
					counts[uint8(offset>>(shift&63))]++
				}
			}
		}
		part := uint64(0)
		for ; place >= counts[part]; part++ {
			place -= counts[part]
		}
		n, least, greatest = counts[part], least+int64(part<<shift), least+int64(min(part<<shift+(1<<shift-1), width))
	}
}
