// Package value encodes a program's values as CBOR, and refuses those that would not come back the same.
package value

import (
	"fmt"
	"math"
	"reflect"

	"github.com/fxamacker/cbor/v2"
)

// The options of both are valid.
var (
	encoder, _ = func() (cbor.EncMode, error) {
		options := cbor.CoreDetEncOptions()
		options.Time, options.NaNConvert = cbor.TimeRFC3339Nano, cbor.NaNConvertNone
		return options.EncMode()
	}()
	decoder, _ = cbor.DecOptions{
		MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, MaxNestedLevels: math.MaxUint16, UTF8: cbor.UTF8DecodeInvalid,
		DupMapKey: cbor.DupMapKeyEnforcedAPF, // Of keys that differ only in what is not kept, one would be lost.
	}.DecMode()
)

// Encode returns equal bytes for equal values.
func Encode(value any) (data []byte, err error) {
	defer func() {
		// A struct that embeds a pointer to a time, say, has that type's methods, and a new one has a nil there.
		if p := recover(); p != nil {
			err = fmt.Errorf("a value of type %T cannot be encoded and decoded: if a struct in it embeds a pointer, give that field a name (%v)", value, p)
		}
	}()
	var k keeper
	if data, err = encoder.Marshal(value); err == nil {
		kept := k.keep(reflect.ValueOf(value))
		if err = k.refusal; err == nil && kept != nil {
			data, err = encoder.Marshal(kept)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("encoding a value of type %T: %w", value, err)
	}
	return k.doubts.mark(data), nil
}

// EncodeAs is Encode for a value that will be decoded as a T, even if that is an interface.
func EncodeAs[T any](value T) ([]byte, error) {
	data, err := Encode(value)
	if d, _ := cutDoubts(data); err == nil && reflect.TypeFor[T]().Kind() == reflect.Interface && any(value) != nil && (d != 0 || !keepsItsType(value)) {
		return nil, fmt.Errorf("encoding a value of type %v: %w", reflect.TypeFor[T](), errTypeInAny)
	}
	return data, err
}

// Decode sets what a pointer points to. If that is an any, it gets the encoding's own types, as its caller has asked.
func Decode(data []byte, pointer any) error {
	d, data := cutDoubts(data)
	err := decoder.Unmarshal(data, pointer)
	if _, isAny := pointer.(*any); isAny || err != nil {
		return err
	}
	return d.check(reflect.ValueOf(pointer).Elem())
}
