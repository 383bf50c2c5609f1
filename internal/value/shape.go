package value

import (
	"cmp"
	"encoding"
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

// shape is what a type alone says about whether its values come back.
type shape struct {
	refusal error
	// dependsOnValue is set if some part of the type needs a [keeper] to look at its value.
	dependsOnValue bool
	// fields are a struct's, and doubtful those of them that the encoding may leave out.
	fields   []field
	doubtful []reflect.StructField
	// asArray says that a struct is encoded without the names of its fields.
	asArray bool
}

// A field has the answers about one of a struct's that are needed for every value.
type field struct {
	reflect.StructField
	key                                   any
	isDoubtful, mayBeMissed, judgesItself bool
}

var shapes sync.Map // by type

func shapeOf(t reflect.Type) *shape {
	if known, ok := shapes.Load(t); ok {
		return known.(*shape)
	}
	s := new(shape)
	var fields []reflect.StructField
	fields, s.doubtful = fieldsOf(t)
	for _, f := range fields {
		isDoubtful := slices.ContainsFunc(s.doubtful, func(other reflect.StructField) bool { return slices.Equal(other.Index, f.Index) })
		s.fields = append(s.fields, field{f, keyOf(f), isDoubtful, mayBeMissed(f), judgesItself(f)})
	}
	if t.Kind() == reflect.Struct {
		blank, _ := t.FieldByName("_")
		s.asArray = len(blank.Index) == 1 && (hasOption(blank, "toarray") || hasOption(blank, "toindefarray"))
	}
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
	s.dependsOnValue = s.dependsOnValue || t.Kind() == reflect.Interface || t == reflect.TypeFor[time.Time]() || len(doubtful) > 0 ||
		t.Kind() == reflect.Float32 && !encodesItself(t) || pointsToNilable(t) || slices.ContainsFunc(fields, mayBeMissed)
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
	uses := map[any]int{}
	for _, f := range fields {
		uses[keyOf(f)]++
	}
	return fields, slices.DeleteFunc(slices.Clone(fields), func(f reflect.StructField) bool { return uses[keyOf(f)] == 1 })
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
	name, _, _ := strings.Cut(tagOf(f), ",")
	return name
}

func hasOption(f reflect.StructField, option string) bool {
	return strings.Contains(tagOf(f)+",", ","+option+",")
}

// keyOf returns the name or the number under which a field is encoded.
func keyOf(f reflect.StructField) any {
	if n, err := strconv.Atoi(nameInTag(f)); err == nil && hasOption(f, "keyasint") {
		return n
	}
	return cmp.Or(nameInTag(f), f.Name)
}

func isOptional(f reflect.StructField) bool {
	return hasOption(f, "omitempty") || hasOption(f, "omitzero")
}

// mayBeMissed reports whether a field's tag can leave out more than it should: -0.0, what a method
// IsZero chooses, or the last sign of an embedded pointer.
func mayBeMissed(f reflect.StructField) bool {
	mayHaveFloats := slices.Contains([]reflect.Kind{reflect.Float32, reflect.Float64, reflect.Struct, reflect.Array}, f.Type.Kind())
	return isOptional(f) && (mayHaveFloats || len(f.Index) > 1 || judgesItself(f))
}

func judgesItself(f reflect.StructField) bool {
	return hasOption(f, "omitzero") && reflect.PointerTo(pointee(f.Type)).Implements(reflect.TypeFor[interface{ IsZero() bool }]())
}

func isNilable(t reflect.Type) bool {
	return slices.Contains([]reflect.Kind{reflect.Pointer, reflect.Slice, reflect.Map, reflect.Interface}, t.Kind()) && !encodesItself(t)
}

func pointsToNilable(t reflect.Type) bool { return t.Kind() == reflect.Pointer && isNilable(t.Elem()) }

func pointee(t reflect.Type) reflect.Type {
	if t.Kind() == reflect.Pointer {
		return t.Elem()
	}
	return t
}
