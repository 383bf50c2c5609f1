// Package exactjson is encoding/json for values whose strings need not be UTF-8, such as the
// names of columns and files. That package would put U+FFFD in place of each other byte.
//
// Here such a byte travels as a mark and two hex digits. Other values have the same JSON as there.
package exactjson

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"unicode/utf8"
)

// mark is one of the code points that Unicode leaves to a program's internal use.
const mark = "\uFDD0"

// Marshal is json.Marshal.
func Marshal(v any) ([]byte, error) {
	data, err := json.Marshal(v)
	if err != nil || !bytes.Contains(data, []byte(`\ufffd`)) && !bytes.Contains(data, []byte("\uFFFD")) && !bytes.Contains(data, []byte(mark)) {
		return data, err
	}
	rewrite(reflect.ValueOf(&v).Elem(), escape)
	return json.Marshal(v)
}

// Unmarshal is json.Unmarshal, into a value that is empty.
func Unmarshal(data []byte, v any) error {
	err := json.Unmarshal(data, v)
	if err == nil && bytes.Contains(data, []byte(mark)) {
		rewrite(reflect.ValueOf(v).Elem(), unescape)
	}
	return err
}

func escape(s string) string {
	var escaped strings.Builder
	for s != "" {
		r, n := utf8.DecodeRuneInString(s)
		if r == utf8.RuneError && n == 1 || s[:n] == mark {
			fmt.Fprintf(&escaped, "%s%02x", mark, s[0])
			n = 1
		} else {
			escaped.WriteString(s[:n])
		}
		s = s[n:]
	}
	return escaped.String()
}

var escapedByte = regexp.MustCompile(mark + "[0-9a-f]{2}")

func unescape(s string) string {
	return escapedByte.ReplaceAllStringFunc(s, func(escaped string) string {
		b, _ := hex.DecodeString(escaped[len(mark):]) // the pattern lets only digits through
		return string(b)
	})
}

// rewrite changes every string in v. What v refers to may be shared, so that is copied first.
func rewrite(v reflect.Value, change func(string) string) {
	changed := func(part reflect.Value) reflect.Value {
		copied := reflect.New(part.Type()).Elem()
		copied.Set(part)
		rewrite(copied, change)
		return copied
	}
	switch kind := v.Kind(); {
	case kind == reflect.Struct: // One that is embedded may have exported fields although it cannot be set itself.
		for i := range v.NumField() {
			rewrite(v.Field(i), change)
		}
	case !v.CanSet() || v.IsZero():
	case kind == reflect.String:
		v.SetString(change(v.String()))
	case kind == reflect.Pointer:
		v.Set(changed(v.Elem()).Addr())
	case kind == reflect.Interface:
		v.Set(changed(v.Elem()))
	case kind == reflect.Map:
		copied := reflect.MakeMap(v.Type())
		for key, value := range v.Seq2() {
			copied.SetMapIndex(changed(key), changed(value))
		}
		v.Set(copied)
	case kind == reflect.Slice:
		v.Set(reflect.AppendSlice(reflect.MakeSlice(v.Type(), 0, v.Len()), v))
		fallthrough
	case kind == reflect.Array:
		for i := range v.Len() {
			rewrite(v.Index(i), change)
		}
	}
}
