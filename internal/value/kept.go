package value

import (
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// checkKept refuses a value of which the encoding would silently lose or change a part.
func checkKept(v reflect.Value) error {
	if !v.IsValid() {
		return nil
	}
	s := shapeOf(v.Type())
	if s.refusal != nil || !s.dependsOnValue {
		return s.refusal
	}
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if v.CanInterface() && pointsToZeroTime(v.Interface()) {
			return errZeroTime
		}
		return checkKept(v.Elem())
	case reflect.Struct:
		return s.checkStruct(v)
	}
	for key, element := range v.Seq2() {
		if err := cmp.Or(checkKept(key), checkKept(element)); err != nil {
			return err
		}
	}
	return nil
}

// pointsToZeroTime reports whether a pointer is set, and yet is encoded as nil is.
func pointsToZeroTime(value any) bool {
	t, _ := value.(*time.Time)
	return t != nil && t.IsZero()
}

var errZeroTime = errors.New("a pointer to the zero time would come back nil: make it nil, or use a time.Time")

// zeroTimeAsText is decoded as the zero time, but is not encoded as null. It is a second
// earlier, in a zone that is a second ahead, and the text of an offset has no seconds.
var zeroTimeAsText = time.Date(1, time.January, 1, 0, 0, 0, 0, time.FixedZone("", 1))

// withZeroTimesAsText returns a copy of v whose pointers to the zero time point to zeroTimeAsText.
func withZeroTimesAsText(v reflect.Value) reflect.Value {
	own := reflect.New(v.Type()).Elem()
	own.Set(v)
	replaceZeroTimes(own)
	return own
}

// replaceZeroTimes changes v, but nothing that v refers to, which is the program's.
func replaceZeroTimes(v reflect.Value) {
	if !shapeOf(v.Type()).dependsOnValue || v.IsZero() || encodesItself(v.Type()) || !v.CanSet() && v.Kind() != reflect.Struct {
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		if pointsToZeroTime(v.Interface()) {
			v.Set(reflect.ValueOf(new(zeroTimeAsText)))
		} else {
			v.Set(withZeroTimesAsText(v.Elem()).Addr())
		}
	case reflect.Interface:
		v.Set(withZeroTimesAsText(v.Elem()))
	case reflect.Struct:
		for f, field := range v.Fields() {
			if tagOf(f) != "-" {
				replaceZeroTimes(field)
			}
		}
	case reflect.Slice:
		v.Set(reflect.AppendSlice(reflect.MakeSlice(v.Type(), 0, v.Len()), v))
		fallthrough
	case reflect.Array:
		for _, element := range v.Seq2() {
			replaceZeroTimes(element)
		}
	case reflect.Map:
		own := reflect.MakeMap(v.Type())
		for key, element := range v.Seq2() {
			own.SetMapIndex(withZeroTimesAsText(key), withZeroTimesAsText(element))
		}
		v.Set(own)
	}
}

// shape is what a type alone says about that.
type shape struct {
	refusal error
	// dependsOnValue is set if there is an interface, a time or a doubtful field anywhere in the type.
	dependsOnValue bool
	// fields are a struct's, and doubtful those of them that the encoding may leave out.
	fields, doubtful []reflect.StructField
}

var shapes sync.Map // by type

func shapeOf(t reflect.Type) *shape {
	if known, ok := shapes.Load(t); ok {
		return known.(*shape)
	}
	s := new(shape)
	s.fields, s.doubtful = fieldsOf(t)
	s.include(t, map[reflect.Type]bool{})
	shapes.Store(t, s)
	return s
}

// include takes in a type that is a part of s, and all of its own parts.
func (s *shape) include(t reflect.Type, seen map[reflect.Type]bool) {
	if seen[t] {
		return
	}
	seen[t] = true
	fields, doubtful := fieldsOf(t)
	s.dependsOnValue = s.dependsOnValue || t.Kind() == reflect.Interface || t == reflect.TypeFor[time.Time]() || len(doubtful) > 0
	if encodesItself(t) {
		return
	}
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		s.include(t.Elem(), seen)
	case reflect.Map:
		s.include(t.Key(), seen)
		s.include(t.Elem(), seen)
	case reflect.Struct:
		if len(fields) == 0 && t.Size() > 0 {
			s.refusal = fmt.Errorf("%v has no exported fields, so its value would be lost: begin their names with capitals", t)
		}
		for _, f := range fields {
			s.include(f.Type, seen)
		}
	}
}

// encodesItself reports whether a type's fields are not what is encoded.
func encodesItself(t reflect.Type) bool {
	switch reflect.New(t).Interface().(type) {
	case cbor.Marshaler, encoding.BinaryMarshaler, *big.Int:
		return true
	}
	return false
}

// fieldsOf returns the fields that the encoding of a struct should keep. A field is doubtful if another has its
// name. All are if one is opaque: it is then either all that is kept, or not kept at all.
func fieldsOf(t reflect.Type) (fields, doubtful []reflect.StructField) {
	if t.Kind() != reflect.Struct {
		return nil, nil
	}
	fields = flatten(t, nil, nil)
	if slices.ContainsFunc(fields, isOpaque) {
		return fields, fields
	}
	if encodesItself(t) {
		return nil, nil
	}
	uses := map[string]int{}
	for _, f := range fields {
		uses[cmp.Or(nameInTag(f), f.Name)]++
	}
	return fields, slices.DeleteFunc(slices.Clone(fields), func(f reflect.StructField) bool { return uses[cmp.Or(nameInTag(f), f.Name)] == 1 })
}

// isOpaque reports whether a field that flatten lists is embedded, and either encodes itself or is a struct that embeds itself.
func isOpaque(f reflect.StructField) bool {
	inner := pointee(f.Type)
	return f.Anonymous && (encodesItself(inner) || inner.Kind() == reflect.Struct && nameInTag(f) == "")
}

// flatten lists the exported fields of a struct, with those of an embedded struct in its place.
// Unlike reflect.VisibleFields, it includes those that others hide.
func flatten(t reflect.Type, index []int, within []reflect.Type) (fields []reflect.StructField) {
	within = append(within, t)
	for f := range t.Fields() {
		f.Index = slices.Concat(index, f.Index)
		inner := pointee(f.Type)
		embedded := f.Anonymous && inner.Kind() == reflect.Struct
		switch {
		case tagOf(f) == "-":
		case embedded && nameInTag(f) == "" && !encodesItself(inner) && !slices.Contains(within, inner):
			fields = append(fields, flatten(inner, f.Index, within)...)
		case f.IsExported() || embedded || f.Anonymous && encodesItself(inner):
			fields = append(fields, f)
		}
	}
	return fields
}

func tagOf(f reflect.StructField) string { return cmp.Or(f.Tag.Get("cbor"), f.Tag.Get("json")) }

func nameInTag(f reflect.StructField) string {
	name, options, _ := strings.Cut(tagOf(f), ",")
	if n, err := strconv.Atoi(name); err == nil && slices.Contains(strings.Split(options, ","), "keyasint") {
		return strconv.Itoa(n) // "01" is the same key as "1".
	}
	return name
}

func pointee(t reflect.Type) reflect.Type {
	if t.Kind() == reflect.Pointer {
		return t.Elem()
	}
	return t
}

func (s *shape) checkStruct(v reflect.Value) error {
	if !v.CanInterface() { // It is embedded under an unexported name.
		return s.checkFields(v)
	}
	if t, ok := reflect.TypeAssert[time.Time](v); ok {
		// RFC 3339 has no seconds in an offset. The zero time is encoded apart.
		if _, offset := t.Zone(); offset%60 != 0 && !t.IsZero() && t != zeroTimeAsText {
			return fmt.Errorf("the offset of the time %v is not whole minutes, so its instant would change: pass its UTC()", t)
		}
	}
	if err := s.checkDoubtful(v); err != nil || encodesItself(v.Type()) {
		return err
	}
	return s.checkFields(v)
}

func (s *shape) checkFields(v reflect.Value) error {
	for _, f := range s.fields {
		if err := checkKept(fieldOf(v, f)); err != nil {
			return err
		}
	}
	return nil
}

// checkDoubtful tries the encoding out, which spares a second copy of its rules. A field
// that is left out while it is empty loses nothing, so a program may hide one that it never sets.
func (s *shape) checkDoubtful(v reflect.Value) error {
	if len(s.doubtful) == 0 {
		return nil
	}
	back := reflect.New(v.Type())
	data, err := encoder.Marshal(v.Interface())
	if err != nil || decoder.Unmarshal(data, back.Interface()) != nil {
		return err // If it cannot be decoded, Decode will say so.
	}
	for _, f := range s.doubtful {
		if !isEmpty(fieldOf(v, f)) && isEmpty(fieldOf(back.Elem(), f)) {
			return fmt.Errorf("the field %s of %v would be lost: give the structs that it embeds field names of their own", f.Name, v.Type())
		}
	}
	return nil
}

// fieldOf is not valid for a field behind a nil pointer.
func fieldOf(v reflect.Value, f reflect.StructField) reflect.Value {
	field, _ := v.FieldByIndexErr(f.Index)
	return field
}

func isEmpty(v reflect.Value) bool {
	return !v.IsValid() || v.IsZero() || (v.Kind() == reflect.Slice || v.Kind() == reflect.Map) && v.Len() == 0
}
