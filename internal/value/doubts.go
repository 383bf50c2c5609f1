package value

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
)

// CBOR has no Go types, and one null. So an int in an any, or a pointer to a nil slice, comes back changed, unless it
// is decoded into a type that has no any or no pointer there. Only the decoder knows that, so the bytes tell it what to look for.

// doubts are a set of such parts of a value.
type doubts byte

const (
	typeInAny doubts = 1 << iota
	pointerToNil
)

// doubtsTag is a CBOR tag of 32 bits but for its last byte, which has the doubts.
var doubtsTag = []byte("\xdaLks")

func (d doubts) mark(data []byte) []byte {
	if d == 0 {
		return data
	}
	return slices.Concat(doubtsTag, []byte{byte(d)}, data)
}

func cutDoubts(data []byte) (doubts, []byte) {
	if rest, found := bytes.CutPrefix(data, doubtsTag); found && len(rest) > 0 {
		return doubts(rest[0]), rest[1:]
	}
	return 0, data
}

// doubtsOf returns those about a pointer or an interface itself.
func doubtsOf(v reflect.Value) doubts {
	switch {
	case v.IsNil():
	case v.Kind() == reflect.Interface && !keepsItsType(v.Interface()):
		return typeInAny
	case pointsToNilable(v.Type()) && v.Elem().IsNil():
		return pointerToNil
	}
	return 0
}

// keepsItsType reports whether a value has the type that it is decoded as in an any.
func keepsItsType(value any) bool {
	switch value := value.(type) {
	case bool, string, uint64, float64:
		return true
	case int64:
		return value < 0
	case []byte, []any, map[any]any:
		return !reflect.ValueOf(value).IsNil()
	}
	return false
}

var (
	// ErrChanged is wrapped by the errors for those.
	ErrChanged      = errors.New("it would come back changed")
	errTypeInAny    = fmt.Errorf("%w: an interface in it does not keep the type that it holds, so name that in its place, as in map[string]int", ErrChanged)
	errPointerToNil = fmt.Errorf("%w: a pointer in it to a nil slice, map or pointer would be nil, so leave it nil, or point to an empty value", ErrChanged)
)

// check refuses a decoded value that has a place where a doubt may have come true.
func (d doubts) check(v reflect.Value) (err error) {
	if d == 0 || !v.IsValid() || !shapeOf(v.Type()).dependsOnValue || encodesItself(v.Type()) {
		return nil
	}
	switch kind := v.Kind(); {
	case kind == reflect.Interface && d&typeInAny != 0:
		return errTypeInAny
	case pointsToNilable(v.Type()) && v.IsNil() && d&pointerToNil != 0:
		return errPointerToNil
	case kind == reflect.Float32:
		return nil
	case kind == reflect.Interface, kind == reflect.Pointer:
		return d.check(v.Elem())
	case kind == reflect.Struct:
		for _, f := range shapeOf(v.Type()).fields {
			err = cmp.Or(err, d.check(fieldOf(v, f.StructField)))
		}
		return err
	}
	for key, element := range v.Seq2() {
		err = cmp.Or(err, d.check(key), d.check(element))
	}
	return err
}
