package text

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
)

// A candidate is a type that a column may turn out to have. The first that all of its values fit is chosen.
type candidate struct {
	name    string // as in a columnar.Declared
	reading Reading
	fits    scalar
}

// kinds are a set of candidates.
type kinds uint32

const (
	asBool kinds = 1 << iota
	asInt32
	asInt
	asHuge
	asDouble
	asTime
	asDate
	asTimestamp
	asInstant
	// Each of those three follows with the day first, and then with the month.
	asUUID   = asDate << 9
	asString = asUUID << 1

	dayFirstKinds   = (asDate | asTimestamp | asInstant) << 3
	monthFirstKinds = dayFirstKinds << 3
	temporalKinds   = asTime | asDate | asTimestamp | asInstant | dayFirstKinds | monthFirstKinds
	anyKind         = asString<<1 - 1
)

var candidates = func() (all []candidate) {
	add := func(r Reading, names ...string) {
		for _, name := range names {
			schema, _, _ := (&columnar.Declared{Type: "struct", Fields: []columnar.Declared{{Type: name}}}).Fit(nil)
			all = append(all, candidate{name, r, scalarOf(&schema.Leaves[0], r)})
		}
	}
	add(0, "boolean", "int32", "int64", "decimal(38,0)", "double", "time")
	for _, r := range []Reading{0, dayFirst, monthFirst} {
		add(r, "date", "timestamp_ntz", "timestamp")
	}
	add(0, "uuid", "string")
	return all
}()

// fitting returns those of the kinds that a value fits.
func (k kinds) fitting(value []byte) kinds {
	if _, is := parseInt(value, false); k&asInt != 0 && len(value) <= 15 && is {
		return k & (asInt | asHuge | asDouble | asString)
	}
	var slot [16]byte
	for rest := k &^ asString; rest != 0; rest &= rest - 1 {
		if one := rest & -rest; !candidates[bits.TrailingZeros32(uint32(one))].fits(slot[:one.width()], value) {
			k &^= one
		}
	}
	return k
}

func (k kinds) width() int {
	if k&(asHuge|asUUID) != 0 {
		return 16
	}
	return 8
}

// A shape is what is known so far of a column, or of a part of one. The table itself is a struct.
type shape struct {
	name string
	form columnar.Form
	// kinds is anyKind until a value is seen.
	kinds    kinds
	children []*shape
	byName   map[string]*shape
	// stated is the type that a user has named.
	stated string
}

func newShape(name string) *shape { return &shape{name: name, kinds: anyKind} }

func (s *shape) isUnseen() bool { return s.kinds == anyKind && s.form == columnar.Value }

// member returns that of a struct, which it adds if need be.
func (s *shape) member(name string) *shape {
	key := columnar.LowerName(name)
	if s.byName[key] == nil {
		if s.byName == nil {
			s.byName = map[string]*shape{}
		}
		s.byName[key], s.form = newShape(name), columnar.Struct
		s.children = append(s.children, s.byName[key])
	}
	return s.byName[key]
}

// unite adds what is known of the same column in another file, and reports whether that changes anything.
func (s *shape) unite(other *shape) (changed bool) {
	changed, s.kinds = s.kinds&other.kinds != s.kinds, s.kinds&other.kinds
	for _, child := range other.children {
		changed = s.member(child.name).unite(child) || changed
	}
	return changed
}

// state gives the table's columns the types that a user has named.
func (s *shape) state(o *Options) error {
	for name, declared := range o.Declared {
		if column := s.byName[columnar.LowerName(name)]; column != nil {
			column.stated = declared
		}
	}
	types := o.Types
	for _, path := range slices.Sorted(maps.Keys(types)) {
		if column := s.byName[columnar.LowerName(path)]; column != nil {
			column.stated = types[path]
		} else if path != "" {
			return fmt.Errorf("a type is given for %q, but the columns are %s", path, s.names())
		}
		if strings.HasSuffix(types[path], "[]") {
			return fmt.Errorf("the column %q cannot be a list", path)
		}
	}
	for _, column := range s.children {
		column.stated = cmp.Or(column.stated, types[""])
	}
	return nil
}

func (s *shape) names() string {
	var names []string
	for _, child := range s.children {
		names = append(names, child.name)
	}
	return fmt.Sprintf("%.300q", strings.Join(names, ", "))
}

// A verdict is what follows from a table's shape besides its types.
type verdict struct {
	dates    Reading // as a user has said
	readings map[string]Reading
	// unreadable says why, by the name of a field.
	unreadable map[string]error
}

// declare returns the type of a shape that has some path, in some field.
func (v *verdict) declare(s *shape, field, path string) columnar.Declared {
	d := columnar.Declared{Name: s.name, Type: "string"}
	k := s.kinds &^ map[Reading]kinds{dayFirst: monthFirstKinds, monthFirst: dayFirstKinds}[v.dates]
	best := candidates[bits.TrailingZeros32(uint32(k|asString))]
	if !s.isUnseen() {
		d.Type = best.name
	}
	reading := cmp.Or(best.reading, v.dates)
	if s.stated != "" {
		d.Type, reading = s.stated, reading|stated
	}
	isDate := d.Type == "date" || strings.HasPrefix(d.Type, "timestamp")
	if isDate && best.reading == dayFirst && k&monthFirstKinds != 0 {
		v.unreadable[field] = fmt.Errorf("the dates in column %q may have the day or the month first: %s, or #dates=mdy", path, advise("dates=dmy"))
	}
	if !isDate {
		reading &= stated
	}
	if reading != 0 && d.Type != "string" {
		v.readings[path] = reading
	}
	return d
}
