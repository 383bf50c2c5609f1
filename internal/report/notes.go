package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"unicode/utf8"

	"lockstep/internal/exactjson"
	"lockstep/internal/proto/wire"
)

// Notes are a program's notes as JSON has them: maps, lists, strings, flags and float64s.
// An integer that a float64 would round is a json.Number instead.
type Notes map[string]any

// NotesOf returns a program's own values as Notes, which share no memory with them.
func NotesOf(values map[string]any) (notes Notes, err error) {
	data, err := exactjson.MarshalWith(values, escapeOnce)
	if err == nil {
		err = json.Unmarshal(data, &notes)
	}
	if err != nil {
		return nil, fmt.Errorf("the program's notes cannot be written as JSON: %w", err)
	}
	return notes, nil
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
