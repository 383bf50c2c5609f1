// Package value encodes a program's values as CBOR, and refuses those that would not come back the same.
package value

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// The options of both are valid.
var (
	encoder, _ = func() (cbor.EncMode, error) {
		options := cbor.CoreDetEncOptions()
		options.Time = cbor.TimeRFC3339Nano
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
	if pointsToZeroTime(value) {
		value = time.Time{}.Format(time.RFC3339) // So it comes back in UTC.
	}
	data, err = encoder.Marshal(value)
	if err == nil {
		err = checkKept(reflect.ValueOf(value))
	}
	if errors.Is(err, errZeroTime) {
		own := withZeroTimesAsText(reflect.ValueOf(value))
		if err = checkKept(own); err == nil {
			data, err = encoder.Marshal(own.Interface())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("encoding a value of type %T: %w", value, err)
	}
	return data, nil
}

// Decode sets what a pointer points to.
func Decode(data []byte, pointer any) error { return decoder.Unmarshal(data, pointer) }
