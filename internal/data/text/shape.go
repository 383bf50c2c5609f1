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
	// kinds is anyKind until a value is seen, and zero if its values have no type in common.
	kinds kinds
	// children are a struct's members, or a list's element. Their names are told apart by case only if exact is set.
	children []*shape
	byName   map[string]*shape
	exact    bool
	// isList makes it a list of what the rest describes, which holds a single value too. lenient is for a type that a format states.
	isList, lenient bool
	// stated is the type that a user has named.
	stated string
	// values counts those that were seen in JSON, and objects those of them that are one.
	values, objects int
}

func newShape(name string) *shape { return &shape{name: name, kinds: anyKind} }

func (s *shape) isUnseen() bool { return s.kinds == anyKind && s.form == columnar.Value }

// takeForm reports whether it has a form, or has had none so far. Otherwise its values have no type in common.
func (s *shape) takeForm(form columnar.Form) bool {
	if s.isUnseen() {
		s.form = form
	} else if s.form != form {
		s.form, s.kinds, s.children, s.byName = columnar.Value, 0, nil, nil
	}
	return s.form == form
}

func (s *shape) key(name string) string {
	if s.exact {
		return name
	}
	return columnar.LowerName(name)
}

// member returns one of its children, which it adds if need be.
func (s *shape) member(name string) *shape {
	key := s.key(name)
	if s.byName[key] == nil {
		if s.byName == nil {
			s.byName = map[string]*shape{}
		}
		s.byName[key], s.form = newShape(name), cmp.Or(s.form, columnar.Struct)
		s.children = append(s.children, s.byName[key])
	}
	return s.byName[key]
}

// unite adds what is known of the same column from elsewhere, and reports whether that changes anything.
func (s *shape) unite(other *shape) (changed bool) {
	form, was, members := s.form, s.kinds, len(s.children)
	s.exact, s.isList, s.lenient = s.exact || other.exact, s.isList || other.isList, s.lenient || other.lenient
	s.values, s.objects = s.values+other.values, s.objects+other.objects
	if !other.isUnseen() && s.takeForm(other.form) {
		s.kinds &= other.kinds
		for _, child := range other.children {
			changed = s.member(child.name).unite(child) || changed
		}
	}
	return changed || s.form != form || s.kinds != was || len(s.children) != members
}

// find returns the shape that has a path below it, or nil. It adds the last member if that is allowed.
func (s *shape) find(path string, mayAdd bool) *shape {
	for s.form == columnar.List && len(s.children) > 0 {
		s = s.children[0]
	}
	if found := s.byName[s.key(path)]; found != nil {
		return found
	}
	for _, child := range s.children {
		if n := len(child.name); n < len(path) && path[n] == '.' && s.key(path[:n]) == s.key(child.name) && child.form != columnar.Value {
			return child.find(path[n+1:], mayAdd || child.exact)
		}
	}
	if mayAdd && s.form == columnar.Struct {
		return s.member(path)
	}
	return nil
}

// state gives the table's columns the types that a user has named.
func (s *shape) state(o *Options, format Format) error {
	s.form = columnar.Struct
	for name, declared := range o.Declared {
		if column := s.byName[s.key(name)]; column != nil && column.exact {
			return fmt.Errorf("%q cannot be given a type", name)
		} else if column != nil {
			column.stated = declared
		}
	}
	for _, path := range slices.Sorted(maps.Keys(o.Types)) {
		if path == "" {
			continue
		}
		column := s.find(path, format == JSONLines)
		switch {
		case column == nil:
			return fmt.Errorf("a type is given for %q, but the columns are %s", path, s.names())
		case column.exact || format == VCF && column == s.find("genotypes."+sampleMember, false):
			return fmt.Errorf("%q cannot be given a type: give one to a key, as in info.AF or genotypes.DP", path)
		}
		column.stated = o.Types[path]
	}
	for _, column := range s.children {
		if !column.exact {
			column.stated = cmp.Or(column.stated, o.Types[""])
		}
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
	format   Format
	dates    Reading // as a user has said
	readings map[string]Reading
	// unreadable says why, by the name of a field.
	unreadable map[string]error
}

// isMap reports whether objects of JSON are maps, as DuckDB judges: if they have no keys or very many, or if each object has few of them.
func (s *shape) isMap() bool {
	const mostMembers, rarestMember = 200, 0.1
	present := 0
	for _, child := range s.children {
		present += child.values
	}
	hasRareKeys := float64(present) < rarestMember*float64(s.objects)*float64(len(s.children))
	return len(s.children) == 0 || len(s.children) > mostMembers || hasRareKeys && !s.hasStated()
}

func (s *shape) hasStated() bool {
	return s.stated != "" || slices.ContainsFunc(s.children, (*shape).hasStated)
}

// A memberPath is the names of a column, and of the members down to a part of it.
type memberPath []string

func (p memberPath) String() string { return strings.Join(p, ".") }

// key is String, unless a name has a dot, so that another path could be spelled alike.
func (p memberPath) key() string {
	if slices.ContainsFunc(p, func(name string) bool { return strings.Contains(name, ".") }) {
		return fmt.Sprintf("%q", []string(p))
	}
	return p.String()
}

func (p memberPath) with(name string) memberPath { return append(slices.Clip(p), name) }

// declare returns the type of a shape that has some path.
func (v *verdict) declare(s *shape, at memberPath) columnar.Declared {
	d := columnar.Declared{Name: s.name}
	switch key := (columnar.Declared{Type: "string", Required: true}); {
	case s.stated != "" || s.form == columnar.Value:
		d.Type = v.declareValue(s, at)
	case s.form == columnar.List:
		d.Type, d.Fields = "list", []columnar.Declared{v.declare(s.member(""), at)}
	case s.form == columnar.Map:
		d.Type, d.Fields = "map", []columnar.Declared{key, {Type: "string"}}
	case v.format == JSONLines && s.isMap():
		value := newShape("")
		for _, child := range s.children {
			value.unite(child)
		}
		d.Type, d.Fields = "map", []columnar.Declared{key, v.declare(value, at)}
	case len(s.children) > 0: // Otherwise it has only NULL.
		d.Type = "struct"
		for _, child := range s.children {
			d.Fields = append(d.Fields, v.declare(child, at.with(child.name)))
		}
	}
	if element, isList := strings.CutSuffix(d.Type, "[]"); isList || s.isList && s.stated == "" {
		d.Type = element
		return columnar.Declared{Name: s.name, Type: "list", Fields: []columnar.Declared{d}}
	}
	return d
}

func (v *verdict) declareValue(s *shape, at memberPath) string {
	field, path := at[0], at.String()
	k := s.kinds &^ map[Reading]kinds{dayFirst: monthFirstKinds, monthFirst: dayFirstKinds}[v.dates]
	best := candidates[bits.TrailingZeros32(uint32(k|asString))]
	if s.isUnseen() || k == 0 {
		best = candidate{name: "string"}
	}
	if (s.isUnseen() || k == 0) && v.format == JSONLines {
		best.name = "json"
	} else if k == 0 && s.stated == "" {
		v.unreadable[field] = fmt.Errorf("%s is declared both as a flag and as a value: %s", path, advise("types=%s:string", inOption(path)))
	}
	name, reading := cmp.Or(s.stated, best.name), cmp.Or(best.reading, v.dates)
	if !strings.HasPrefix(name, "date") && !strings.HasPrefix(name, "timestamp") {
		reading = 0
	} else if v.format == JSONLines && v.dates == 0 && s.stated == "" {
		reading |= dashesOnly
	}
	if reading != 0 && best.reading == dayFirst && k&monthFirstKinds != 0 {
		v.unreadable[field] = fmt.Errorf("the dates in column %q may have the day or the month first: %s, or #dates=mdy", path, advise("dates=dmy"))
	}
	if s.stated != "" || s.lenient && name != "string" {
		reading |= stated
	}
	if strings.HasPrefix(name, "json") {
		reading = asWritten
	}
	if reading != 0 || at.key() != path {
		v.readings[at.key()] = reading
	}
	return name
}
