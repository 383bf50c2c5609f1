package expr

import (
	"bytes"
	"encoding/json"
	"math"
	"strconv"
	"strings"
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
		case err != nil, to.Kind == Blob && value.Bytes()[0] != '"': // DuckDB would spell that anew, in its own way.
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
