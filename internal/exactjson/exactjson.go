// Package exactjson is encoding/json for values whose strings need not be UTF-8, such as the
// names of columns and files. That package would put U+FFFD in place of each other byte.
//
// Here such a string travels as wire.Escape gives it. Other values have the same JSON as there.
package exactjson

import (
	"bytes"
	"encoding/json"
	"reflect"

	"lockstep/internal/proto/wire"
)

// Marshal is json.Marshal.
func Marshal(v any) ([]byte, error) { return MarshalWith(v, wire.Escape) }

// MarshalWith is Marshal with another escape, which must change no string that wire.Escape leaves alone.
func MarshalWith(v any, escape func(string) string) ([]byte, error) {
	data, err := json.Marshal(v) // It also finds a cycle, which rewrite would follow.
	if err != nil || !bytes.Contains(data, []byte(`\ufffd`)) && !bytes.Contains(data, []byte("\uFFFD")) && !mayHaveEscapes(data) {
		return data, err
	}
	rewrite(reflect.ValueOf(&v).Elem(), escape)
	return json.Marshal(v)
}

// Unmarshal is json.Unmarshal, into a value that is empty.
func Unmarshal(data []byte, v any) error {
	err := json.Unmarshal(data, v)
	if err == nil && mayHaveEscapes(data) {
		rewrite(reflect.ValueOf(v).Elem(), wire.Unescape)
	}
	return err
}

func mayHaveEscapes(data []byte) bool { return bytes.Contains(data, []byte(`"`+wire.EscapePrefix)) }

// rewrite changes every string that JSON has of v. What v refers to may be shared, so that is copied first.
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
			if f := v.Type().Field(i); f.Tag.Get("json") != "-" && (f.IsExported() || f.Anonymous) {
				rewrite(v.Field(i), change)
			}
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
