package verify

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"unicode/utf8"

	"lockstep/internal/lazy"
)

// A truth is a value of SQL's logic. AND is the lesser of two, and OR the greater.
type truth int

const (
	isFalse truth = iota - 1
	isUnknown
	isTrue
)

// A condition gives the truth of an expression in a row, from the words that the filter's rulers have filled.
type condition func(words [][]uint64, row int) truth

// A filter is evaluated for every row of every file, whatever their statistics say.
type filter struct {
	rulers map[int]*ruler // by column
	words  int            // in a row
	root   condition
}

var (
	lexeme      = lazy.Compile(`'(?:[^']|'')*'|"(?:[^"]|"")+"|[\d.]+(?:[eE][-+]?\d+)?|[\w$[:^ascii:]]+|[<>=!:]+|\S`)
	plainName   = lazy.Compile(`^[A-Za-z_[:^ascii:]]`)
	plainNumber = lazy.Compile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d{1,3})?$`)
	typeName    = lazy.Compile(`^(BLOB|BOOLEAN|DATE|DOUBLE|FLOAT|TIME|TIMESTAMP|TIMESTAMPTZ|UUID|VARCHAR)$`)

	// relations say whether each holds of a value that is below a constant, equal to it, and above it.
	relations = map[string][3]bool{
		"=": {false, true, false}, "==": {false, true, false}, "<>": {true, false, true}, "!=": {true, false, true},
		"<": {true, false, false}, "<=": {true, true, false}, ">": {false, false, true}, ">=": {false, true, true},
	}
)

type filterParser struct {
	filter
	table *table
	text  string
	spans [][]int // of the lexemes that remain
	// finish are called once the rulers have all their marks.
	finish []func()
}

// A filterError is what the parser panics with.
type filterError struct{ error }

func parseFilter(text string, t *table) (_ filter, err error) {
	if text == "" {
		return filter{root: func([][]uint64, int) truth { return isTrue }}, nil
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = cause.(filterError)
		}
	}()
	p := &filterParser{filter: filter{rulers: map[int]*ruler{}}, table: t, text: text, spans: lexeme().FindAllStringIndex(text, -1)}
	p.root = p.disjunction()
	p.require(len(p.spans) == 0, p.offset(), "expected AND or OR")
	p.packRulers()
	for _, finish := range p.finish {
		finish()
	}
	return p.filter, nil
}

func (p *filterParser) rulerOf(column int) *ruler {
	if p.rulers[column] == nil {
		p.rulers[column] = &ruler{family: p.table.asFiltered(column).Family}
	}
	return p.rulers[column]
}

// packRulers sorts each ruler's marks, and gives it as few bits of a row's words as its places need.
func (p *filterParser) packRulers() {
	free := 0
	for column, r := range p.rulers {
		slices.SortFunc(r.marks, scalar.compare)
		r.marks = slices.CompactFunc(r.marks, func(a, b scalar) bool { return a.compare(b) == 0 })
		width := bits.Len(uint(2*len(r.marks) + 1))
		if c := p.table.Columns[column]; c.isGroup() || c.Repeated { // its sum is a hash
			width = 64
		}
		if width > free {
			p.words, free = p.words+1, 64
		}
		free -= width
		r.word, r.shift, r.mask = p.words-1, free, ^uint64(0)>>(64-width)
	}
}

func (p *filterParser) offset() int {
	if len(p.spans) == 0 {
		return len(p.text)
	}
	return p.spans[0][0]
}

func (p *filterParser) require(ok bool, offset int, problem any) {
	if !ok {
		panic(filterError{fmt.Errorf("in the filter of %s, at position %d, %v", p.table.Name, 1+utf8.RuneCountInString(p.text[:offset]), problem)})
	}
}

// peek returns the nth lexeme from here, or "".
func (p *filterParser) peek(n int) string {
	if n >= len(p.spans) {
		return ""
	}
	return p.text[p.spans[n][0]:p.spans[n][1]]
}

func (p *filterParser) take() string {
	p.require(len(p.spans) > 0, p.offset(), "it ends too soon")
	defer func() { p.spans = p.spans[1:] }()
	return p.peek(0)
}

func (p *filterParser) skip(word string) bool {
	return strings.EqualFold(p.peek(0), word) && p.take() != ""
}

func (p *filterParser) need(word string) { p.require(p.skip(word), p.offset(), "expected "+word) }

func both(a, b condition) condition {
	return func(o [][]uint64, row int) truth { return min(a(o, row), b(o, row)) }
}

func either(a, b condition) condition {
	return func(o [][]uint64, row int) truth { return max(a(o, row), b(o, row)) }
}

func negatedIf(not bool, c condition) condition {
	if !not {
		return c
	}
	return func(o [][]uint64, row int) truth { return -c(o, row) }
}

func (p *filterParser) disjunction() condition {
	c := p.conjunction()
	for p.skip("OR") {
		c = either(c, p.conjunction())
	}
	return c
}

func (p *filterParser) conjunction() condition {
	c := p.term()
	for p.skip("AND") {
		c = both(c, p.term())
	}
	return c
}

func (p *filterParser) term() condition {
	if p.skip("NOT") {
		return negatedIf(true, p.term())
	}
	if p.skip("(") {
		c := p.disjunction()
		p.need(")")
		return c
	}
	if value, ok := p.constant(); ok {
		offset := p.offset()
		holds, ok := relations[p.take()]
		p.require(ok, offset, "expected a comparison")
		slices.Reverse(holds[:])
		return p.compare(p.column(), holds, value.isDouble(), value)
	}
	column := p.column()
	if holds, ok := relations[p.peek(0)]; ok {
		p.take()
		value := p.needConstant()
		return p.compare(column, holds, value.isDouble(), value)
	}
	if p.skip("IS") {
		not := p.skip("NOT")
		p.need("NULL")
		r, isOldList := p.rulerOf(column), p.table.Columns[column].Repeated
		return negatedIf(not, func(words [][]uint64, row int) truth { return truthOf(r.read(words, row) == 0 && !isOldList) })
	}
	switch not := p.skip("NOT"); {
	case p.skip("BETWEEN"):
		low := p.needConstant()
		p.need("AND")
		high := p.needConstant()
		asDouble := low.isDouble() || high.isDouble()
		return negatedIf(not, both(p.compare(column, relations[">="], asDouble, low), p.compare(column, relations["<="], asDouble, high)))
	case p.skip("IN"):
		p.need("(")
		list := []constant{p.needConstant()}
		for p.skip(",") {
			list = append(list, p.needConstant())
		}
		p.need(")")
		return negatedIf(not, p.compare(column, relations["="], slices.ContainsFunc(list, constant.isDouble), list...))
	default:
		p.require(!not && p.table.Columns[column].Family == familyBoolean, p.offset(), "expected a comparison")
		return p.compare(column, relations["="], false, constant{typeName: "BOOLEAN", text: "true"})
	}
}

func truthOf(b bool) truth {
	if b {
		return isTrue
	}
	return isFalse
}

// compare returns the condition that a column stands in some relation to any of the constants.
func (p *filterParser) compare(column int, holds [3]bool, asDouble bool, constants ...constant) condition {
	r, compared, otherwise := p.rulerOf(column), p.table.asFiltered(column), isFalse
	var values []scalar
	for _, c := range constants {
		if c.typeName == "NULL" || compared.isNull() {
			otherwise = isUnknown
			continue
		}
		if c.typeName == "BOOLEAN" && p.table.Columns[column].Family == familyBoolean && compared.valueType == stringType() {
			// The strings of this partition column are all true or false, and DuckDB would cast them.
			c.typeName, c.text = "", strings.ToLower(c.text)
		}
		value, ok := c.valueFor(compared, asDouble)
		p.require(ok, c.offset, fmt.Sprintf("this cannot be compared with %s", compared))
		values = append(values, value)
	}
	r.marks = append(r.marks, values...)
	var places []uint64
	p.finish = append(p.finish, func() {
		for _, value := range values {
			places = append(places, r.place(value))
		}
		slices.Sort(places)
	})
	return func(words [][]uint64, row int) truth {
		place := r.read(words, row)
		below, equal := slices.BinarySearch(places, place)
		switch {
		case place == 0 || places == nil:
			return isUnknown
		case holds[0] && !equal && below == 0 || holds[1] && equal || holds[2] && !equal && below > 0:
			return isTrue
		}
		return otherwise
	}
}

func unquote(s string) string { return strings.ReplaceAll(s[1:len(s)-1], s[:1]+s[:1], s[:1]) }

func isQuoted(s string, quote byte) bool { return len(s) > 1 && s[0] == quote }

func (p *filterParser) column() int {
	offset, name := p.offset(), p.take()
	p.require(isQuoted(name, '"') || plainName.MatchString(name), offset, "expected a column")
	if isQuoted(name, '"') {
		name = unquote(name)
	}
	at, err := p.table.column(name)
	p.require(err == nil, offset, err)
	return at
}

func (p *filterParser) needConstant() constant {
	c, ok := p.constant()
	p.require(ok, p.offset(), "expected a literal")
	return c
}

func (p *filterParser) constant() (c constant, ok bool) {
	c.offset = p.offset()
	switch first := strings.ToUpper(p.peek(0)); {
	case first == "NULL":
		c.typeName, c.text = first, p.take()
	case first == "TRUE" || first == "FALSE":
		c.typeName, c.text = "BOOLEAN", p.take()
	case typeName.MatchString(first) && isQuoted(p.peek(1), '\''):
		c.typeName, c.text = strings.ToUpper(p.take()), unquote(p.take())
	case isQuoted(first, '\''):
		c.text = unquote(p.take())
		if p.skip("::") {
			c.typeName = strings.ToUpper(p.take())
			p.require(typeName.MatchString(c.typeName), c.offset, "that type is not supported")
		}
	case plainNumber.MatchString(first):
		c.typeName, c.text = numberType, p.take()
	case (first == "-" || first == "+") && plainNumber.MatchString(p.peek(1)):
		c.typeName, c.text = numberType, p.take()+p.take()
	default:
		return c, false
	}
	if c.typeName == numberType && strings.ContainsAny(c.text, "eE") {
		c.typeName = "DOUBLE"
	}
	return c, true
}
