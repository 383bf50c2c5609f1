package expr

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"lockstep/internal/lazy"
)

// jsonCaster casts the value that a JSON document stands for, by way of the text that has the same cast.
func jsonCaster(to Type) operation {
	varchar := Type{Kind: Varchar}
	cast, texts := caster(varchar, to), []*vector{newVector(varchar)}
	var value bytes.Buffer
	spell := building(func(dst []byte, args []*vector, i int) []byte {
		value.Reset()
		switch err := json.Compact(&value, []byte(args[0].text(i))); {
		case value.String() == "null":
			texts[0].nulls()[i] = 1
			return dst
		case err != nil && (to.Kind.isFloat() || to.Kind == Blob) && nonFinite.MatchString(args[0].text(i)):
			return append(dst, strings.TrimSpace(args[0].text(i))...)
		case err != nil:
			failCast(args[0], i, Type{Kind: Varchar, JSON: true}, to)
		}
		return appendJSONValue(dst, value.Bytes(), to.Kind)
	})
	return func(out *vector, args []*vector) {
		spell.apply(texts[0], args)
		cast.apply(out, texts)
	}
}

// appendJSONValue takes a document that is valid and compact.
func appendJSONValue(dst, value []byte, to Kind) []byte {
	var text string
	number, err := strconv.ParseFloat(string(value), 64)
	switch isNumber := err == nil; {
	case value[0] == '"' && json.Unmarshal(value, &text) == nil && (!to.isInteger() || !strings.Contains(text, ".")): // DuckDB rounds no such string.
		return append(dst, text...)
	case to == Blob:
		for _, b := range jsonToken().ReplaceAllFunc(value, func(token []byte) []byte { return respelled(token, isNumber) }) {
			dst = fmt.Appendf(dst, `\x%02X`, b)
		}
		return dst
	case to.isNumber() && value[0] == 't':
		return append(dst, '1')
	case to.isNumber() && value[0] == 'f':
		return append(dst, '0')
	case isNumber && to == Boolean:
		return strconv.AppendBool(dst, number != 0)
	case isNumber && to.isInteger() && bytes.ContainsAny(value, ".eE"): // It is a DOUBLE, whose halves go to the even side.
		return strconv.AppendFloat(dst, math.RoundToEven(number), 'f', 0, 64)
	}
	return append(dst, value...)
}

var (
	jsonToken  = lazy.Compile(`"(\\.|[^"\\])*"|[-\d][-+.\deE]*`) // a string or a number
	jsonEscape = lazy.Compile(`(\\u....)+|\\.`)
)

// respelled returns a token as DuckDB writes it when it makes a BLOB of a document.
func respelled(token []byte, alone bool) []byte {
	number, err := strconv.ParseFloat(string(token), 64)
	switch {
	case token[0] == '"':
		return jsonEscape().ReplaceAllFunc(token, unescaped)
	case string(token) == "-0":
		return token[1:]
	case err != nil, !bytes.ContainsAny(token, ".eE"):
		return token
	case alone:
		return appendFloat(nil, number, 64)
	}
	text, _ := json.Marshal(number) // It is finite.
	if !bytes.ContainsAny(text, ".e") {
		return append(text, ".0"...)
	}
	return bytes.Replace(text, []byte("+"), nil, 1)
}

// unescaped leaves only the escapes that JSON needs, in their shortest form.
func unescaped(escapes []byte) (dst []byte) {
	var text string
	_ = json.Unmarshal(fmt.Appendf(nil, `"%s"`, escapes), &text) // The document is valid.
	for _, b := range []byte(text) {
		if i := strings.IndexByte("\"\\\b\f\n\r\t", b); i >= 0 {
			dst = append(dst, '\\', `"\bfnrt`[i])
		} else if b < ' ' {
			dst = fmt.Appendf(dst, `\u%04X`, b)
		} else {
			dst = append(dst, b)
		}
	}
	return dst
}

// checkedJSON is the cast of text to JSON.
func checkedJSON(out *vector, args []*vector) {
	for i := range out.present {
		if !isJSON([]byte(args[0].text(i))) {
			fail("text beside JSON becomes JSON, but %s does not spell it: cast the JSON to VARCHAR", describe(args[0], i, Type{Kind: Varchar}))
		}
	}
	out.pick(args[0], All(out.n))
}

// DuckDB's JSON may also have NaN, infinities, and a comma after the last element or member.
const nonFiniteNumber = `(?i:-?(nan|inf(inity)?))`

var (
	nonFinite  = lazy.Compile(`^\s*` + nonFiniteNumber + `\s*$`)
	looseToken = lazy.Compile(`"(\\.|[^"\\])*"|[[{]\s*,|,\s*[]}]|` + nonFiniteNumber) // The first two are matched only to be left alone.
)

func isJSON(text []byte) bool {
	return json.Valid(text) || json.Valid(looseToken().ReplaceAllFunc(text, func(token []byte) []byte {
		switch token[0] {
		case '"', '[', '{':
			return token
		case ',':
			return token[1:]
		}
		return []byte("null")
	}))
}

// besideJSON makes JSON of the literals that spell it, if another of some values is JSON. That spares a cast.
func besideJSON(values []*Expr) []*Expr {
	at := slices.IndexFunc(values, func(v *Expr) bool { return v.Type.JSON })
	if at < 0 {
		return values
	}
	values = slices.Clone(values)
	for i, v := range values {
		if v.Literal && v.Type.Kind == Varchar && json.Valid([]byte(v.Text)) {
			values[i] = constant(values[at].Type, v.Text)
		}
	}
	return values
}
