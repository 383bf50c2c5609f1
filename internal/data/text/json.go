package text

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"github.com/parquet-go/jsonlite"

	"lockstep/internal/data/columnar"
)

// deepest is how many lists and objects may be within each other. A list takes two of the 250 levels that a schema can have.
const deepest = 64

// A line gives the tokens of one line of JSON. As in DuckDB, a number may be NaN or Infinity.
type line struct {
	tokens jsonlite.Tokenizer
	depth  int
	// plain has the last string that had escapes.
	plain []byte
}

func (l *line) begin(text []byte) {
	l.tokens, l.depth = *jsonlite.Tokenize(unsafe.String(unsafe.SliceData(text), len(text))), 0
}

// next returns a token, which is a zero byte at the end of the line.
func (l *line) next() string {
	if token, ok := l.tokens.Next(); ok && token != "" {
		return token
	}
	return "\x00"
}

func unexpected(token string) error {
	if token == "\x00" {
		return errors.New("the JSON is cut short, or goes on in the next line: each line must be one whole object")
	}
	return fmt.Errorf("the JSON is not valid at %q", brief([]byte(token)))
}

// row reads a whole line, which is an object or null, by a function that is given its first token.
func (l *line) row(text []byte, read func(token string) error) error {
	l.begin(text)
	token := l.next()
	if token != "{" && token != "null" {
		return fmt.Errorf("each line must be one JSON object, and this is %q", brief(text))
	}
	if err := read(token); err != nil {
		return err
	}
	if token, more := l.tokens.Next(); more {
		return fmt.Errorf("each line must be one JSON object, and here %q follows that", brief([]byte(token)))
	}
	return nil
}

// elements calls each with the first token of every element of a list that has begun, or of every key of an object.
func (l *line) elements(end string, each func(token string) error) error {
	if l.depth++; l.depth > deepest {
		return fmt.Errorf("the JSON is nested more than %d deep, which is the limit", deepest)
	}
	token := l.next()
	for token != end {
		if err := each(token); err != nil {
			return err
		}
		if token = l.next(); token == "," {
			if token = l.next(); token == end {
				return unexpected(token)
			}
		} else if token != end {
			return unexpected(token)
		}
	}
	l.depth--
	return nil
}

// members is elements for an object. It gives each key as its token, and its value's first.
func (l *line) members(each func(key, token string) error) error {
	return l.elements("}", func(key string) error {
		if key[0] != '"' {
			return unexpected(key)
		}
		if colon := l.next(); colon != ":" {
			return unexpected(colon)
		}
		return each(key, l.next())
	})
}

// text returns what a string stands for, which is valid until the next call.
func (l *line) text(token string) (_ []byte, err error) {
	if len(token) >= 2 && token[len(token)-1] == '"' && strings.IndexByte(token, '\\') < 0 {
		return bytesOf(token[1 : len(token)-1]), nil
	}
	if l.plain, err = jsonlite.AppendUnquote(l.plain[:0], token); err != nil {
		return nil, unexpected(token)
	}
	return l.plain, nil
}

// bytesOf returns bytes that must not be changed.
func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// kindOf returns the kinds of a value that is one token, whatever it spells. They are none if it is not valid.
func kindOf(token string) kinds {
	switch digits := strings.TrimPrefix(token, "-"); {
	case token[0] == '"' && len(token) > 1 && token[len(token)-1] == '"':
		return temporalKinds | asUUID | asString
	case token == "true" || token == "false":
		return asBool
	case digits == "NaN" || digits == "Infinity" || digits != "" && digits[0]-'0' <= 9 && jsonlite.Valid(token):
		return asInt | asHuge | asDouble
	}
	return 0
}

// copy passes over a value. Unless to is nil, it appends that to it, without spaces.
func (l *line) copy(token string, to *[]byte) (err error) {
	write := func(tokens ...string) {
		for i := 0; to != nil && i < len(tokens); i++ {
			*to = append(*to, tokens[i]...)
		}
	}
	write(token)
	comma := ""
	switch token {
	case "[":
		err = l.elements("]", func(token string) error { write(comma); comma = ","; return l.copy(token, to) })
		write("]")
	case "{":
		err = l.members(func(key, token string) error { write(comma, key, ":"); comma = ","; return l.copy(token, to) })
		write("}")
	case "null":
	default:
		if kindOf(token) == 0 || to != nil && token[0] == '"' && !jsonlite.Valid(token) {
			err = unexpected(token)
		}
	}
	return err
}

// jsonObserver learns the shape of objects.
type jsonObserver struct {
	line
	// anyDates says that a user expects dates, so that they need not have dashes.
	anyDates bool
}

func beginJSON(_ *cutter, _ *Layout, o *Options) (observer, error) {
	return &jsonObserver{anyDates: o.dates != 0}, nil
}

func (o *jsonObserver) observe(text []byte, rows []extent) (*shape, error) {
	shown := newShape("")
	for _, row := range rows {
		if err := o.row(row.of(text), func(token string) error { return o.learn(shown, token) }); err != nil {
			return nil, placed(row.from, err)
		}
	}
	return shown, nil
}

func (o *jsonObserver) learn(s *shape, token string) error {
	switch s.values++; {
	case token == "null":
		return nil
	case token == "{" && s.takeForm(columnar.Struct):
		s.objects++
		return o.members(func(key, token string) error {
			name, err := o.text(key)
			if err != nil {
				return err
			}
			if len(s.children) >= mostCells && o.depth == 1 {
				return fmt.Errorf("the rows have more than %d keys, which is the limit", mostCells)
			}
			return o.learn(s.member(string(name)), token)
		})
	case token == "[" && s.takeForm(columnar.List):
		return o.elements("]", func(token string) error { return o.learn(s.member(""), token) })
	case token == "{" || token == "[" || kindOf(token) == 0:
		return o.copy(token, nil)
	}
	value, err := bytesOf(token), error(nil)
	if token[0] == '"' {
		value, err = o.text(token)
	}
	if s.takeForm(columnar.Value) {
		s.kinds = (s.kinds & kindOf(token)).fitting(value)
	}
	if !o.anyDates && s.kinds&temporalKinds&^asTime != 0 && bytes.IndexByte(value[:min(len(value), len("2024-"))], '-') < 0 {
		s.kinds &^= temporalKinds &^ asTime
	}
	return err
}

// objects is the parser of JSON lines.
type objects struct {
	line
	table *column
	raw   []byte
}

func newObjects(_ *File, fields []*column) parser {
	return &objects{table: &column{form: columnar.Struct, children: fields, leaves: leavesOf(fields)}}
}

func (p *objects) parse(text []byte, rows []extent) error {
	read := func(token string) error {
		if token == "null" {
			p.table.blank(0, 0)
			return nil
		}
		return p.addStruct(p.table, 0)
	}
	for _, row := range rows {
		if err := p.row(row.of(text), read); err != nil {
			return placed(row.from, err)
		}
	}
	return nil
}

func (p *objects) add(c *column, token string, rep uint8) error {
	switch {
	case !c.isWanted():
		return p.copy(token, nil)
	case token == "null":
		c.null(rep)
		return nil
	case token == "{" && c.form == columnar.Struct:
		return p.addStruct(c, rep)
	case token == "{" && c.form == columnar.Map:
		return p.addMap(c, rep)
	case token == "[" && c.form == columnar.List:
		return p.addList(c, rep)
	case c.form == columnar.Value && c.reading&asWritten == 0 && token != "{" && token != "[":
		return p.addValue(c, token, rep)
	}
	p.raw = p.raw[:0]
	if err := p.copy(token, &p.raw); err != nil {
		return err
	}
	if c.form != columnar.Value || c.reading&asWritten == 0 {
		return c.misfitJSON(string(p.raw))
	}
	return c.add(p.raw, rep)
}

// addValue takes a string for a number, or the reverse, only if the type was stated.
func (p *objects) addValue(c *column, token string, rep uint8) (err error) {
	value, isString := bytesOf(token), token[0] == '"'
	if isString {
		value, err = p.text(token)
	} else if kindOf(token) == 0 {
		err = unexpected(token)
	}
	if err != nil {
		return err
	}
	kind := c.leaf.Kind
	if isString == (kind == columnar.Bool || kind == columnar.Int || kind == columnar.Float || kind == columnar.Decimal) && c.reading&stated == 0 || c.add(value, rep) != nil {
		return c.misfitJSON(token)
	}
	return nil
}

func (c *column) misfitJSON(value string) error {
	if c.form == columnar.Value && value[0] != '{' && value[0] != '[' {
		return c.misfit([]byte(value))
	}
	return fmt.Errorf("column %q has the value %q, unlike those that its type goes by: %s", c.path, brief([]byte(value)), advise("types=%s:json", inOption(c.path)))
}

func (p *objects) addList(c *column, rep uint8) error {
	first := rep
	err := p.elements("]", func(token string) error {
		own := rep
		rep = c.rep
		return p.add(c.children[0], token, own)
	})
	if rep == first {
		c.empty(rep)
	}
	return err
}

func (p *objects) addMap(c *column, rep uint8) error {
	first, seen := rep, map[string]bool{}
	err := p.members(func(key, token string) error {
		own := rep
		rep = c.rep
		name, err := p.text(key)
		if err == nil && seen[string(name)] {
			err = fmt.Errorf("the key %s comes twice in one object", brief([]byte(key)))
		}
		if seen[string(name)] = true; err == nil && c.children[0].isWanted() {
			err = c.children[0].add(name, own)
		}
		if err != nil {
			return err
		}
		return p.add(c.children[1], token, own)
	})
	if rep == first {
		c.empty(rep)
	}
	return err
}

func (p *objects) addStruct(c *column, rep uint8) error {
	c.visits++
	at := -1
	err := p.members(func(key, token string) error {
		name, err := p.text(key)
		if err != nil {
			return err
		}
		if at = c.placeOf(name, at+1); at < 0 {
			path := strings.TrimPrefix(c.path+"."+string(name), ".")
			err = fmt.Errorf("the key %q is in none of the rows that the columns go by: %s, with its type or json", brief([]byte(path)), advise("types=%s:json", inOption(brief([]byte(path)))))
			if c.path != "" {
				err = fmt.Errorf("%w. If there are many such keys, add #types=%s:json", err, inOption(c.path))
			}
			return err
		}
		member := c.children[at]
		if member.seenIn == c.visits {
			return fmt.Errorf("the key %s comes twice in one object, if case is ignored", brief([]byte(key)))
		}
		member.seenIn = c.visits
		return p.add(member, token, rep)
	})
	for _, member := range c.children {
		if member.seenIn != c.visits {
			member.null(rep)
		}
	}
	return err
}

// placeOf returns that of a struct's member, which is likely to be some one, or -1.
func (c *column) placeOf(name []byte, likely int) int {
	if likely < len(c.children) && c.children[likely].name == string(name) {
		return likely
	}
	if c.places == nil {
		c.places = map[string]int{}
		for place, member := range slices.Backward(c.children) {
			c.places[member.name], c.places[columnar.LowerName(member.name)] = place+1, place+1
		}
	}
	if place := c.places[string(name)]; place > 0 {
		return place - 1
	}
	return c.places[columnar.LowerName(string(name))] - 1
}
