package report

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"unicode/utf8"

	"lockstep/internal/proto/wire"
)

// Notes are a program's notes as JSON has them: maps, lists, strings, flags and float64s.
// An integer that a float64 would round is a json.Number instead.
type Notes map[string]any

// NotesOf returns a program's own values as Notes, which share no memory with them.
func NotesOf(values map[string]any) (notes Notes, err error) {
	if _, err := json.Marshal(values); err != nil { // It also finds a cycle, which escapeStrings would follow.
		return nil, fmt.Errorf("the program's notes cannot be written as JSON: %w", err)
	}
	data, err := json.Marshal(escapeStrings(values))
	if err == nil {
		err = json.Unmarshal(data, &notes)
	}
	return notes, err
}

// escapeStrings keeps the bytes of the strings in a value's maps and lists, if they are not UTF-8.
func escapeStrings(value any) any {
	switch value.(type) {
	case json.Marshaler, encoding.TextMarshaler, json.Number:
		return value
	}
	switch v := reflect.ValueOf(value); {
	case v.Kind() == reflect.String:
		return escapeOnce(v.String())
	case v.Kind() == reflect.Map && !v.IsNil() && v.Type().Key().Kind() == reflect.String:
		escaped := map[string]any{}
		for key, element := range v.Seq2() {
			escaped[escapeOnce(key.String())] = escapeStrings(element.Interface())
		}
		return escaped
	case v.Kind() == reflect.Slice && !v.IsNil() && v.Type().Elem().Kind() != reflect.Uint8:
		escaped := make([]any, v.Len())
		for i := range escaped {
			escaped[i] = escapeStrings(v.Index(i).Interface())
		}
		return escaped
	}
	return value
}

// escapeOnce leaves all UTF-8 alone, since a note may be converted several times.
func escapeOnce(s string) string {
	if utf8.ValidString(s) {
		return s
	}
	return wire.Escape(s)
}

// UnmarshalJSON rounds no integer.
func (n *Notes) UnmarshalJSON(data []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	err := decoder.Decode((*map[string]any)(n))
	withFloats(map[string]any(*n))
	return err
}

// withFloats makes a float64 of each number in value, unless that would round an integer.
func withFloats(value any) any {
	switch value := value.(type) {
	case map[string]any:
		for key, element := range value {
			value[key] = withFloats(element)
		}
	case []any:
		for i, element := range value {
			value[i] = withFloats(element)
		}
	case json.Number:
		const exactBelow = 1 << 53
		if f, err := value.Float64(); err == nil && (max(f, -f) < exactBelow || strings.ContainsAny(string(value), ".eE")) {
			return f
		}
	}
	return value
}
