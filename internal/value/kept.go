package value

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"time"
)

// A keeper goes through a value, for what the encoding would silently lose or change.
type keeper struct {
	// refusal is set for a part that cannot be kept.
	refusal error
	doubts  doubts
}

// keep returns what must be encoded in place of v so that v comes back, or nil if that is v itself.
func (k *keeper) keep(v reflect.Value) any {
	if !v.IsValid() {
		return nil
	}
	s := shapeOf(v.Type())
	if k.refusal = cmp.Or(k.refusal, s.refusal); k.refusal != nil || !s.dependsOnValue && v.CanInterface() {
		return nil
	}
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		k.doubts |= doubtsOf(v)
		if v.Type() == reflect.TypeFor[*time.Time]() && !v.IsNil() && v.Interface().(*time.Time).IsZero() {
			return time.Time{}.Format(time.RFC3339) // It would be encoded as nil is.
		}
		return k.keep(v.Elem())
	case reflect.Struct:
		return k.keepStruct(s, v)
	case reflect.Map:
		return k.keepMap(v)
	case reflect.Float32:
		k.refusal = checkQuiet(v)
		return nil
	}
	var list []any
	for i := range v.Len() {
		if kept := k.keep(v.Index(i)); kept != nil || list != nil {
			for len(list) < i {
				list = append(list, v.Index(len(list)).Interface())
			}
			list = append(list, orItself(kept, v.Index(i)))
		}
	}
	if list == nil {
		return nil
	}
	return list
}

func orItself(kept any, v reflect.Value) any {
	if kept != nil || !v.IsValid() {
		return kept
	}
	return v.Interface()
}

// An encodedKey lets a map have keys that Go cannot compare.
type encodedKey string

func (e encodedKey) MarshalCBOR() ([]byte, error) { return []byte(e), nil }

func (k *keeper) keepMap(v reflect.Value) any {
	type entry struct {
		key, element         reflect.Value
		keptKey, keptElement any
	}
	entries, differs := make([]entry, 0, v.Len()), false
	for key, element := range v.Seq2() {
		e := entry{key, element, k.keep(key), k.keep(element)}
		entries, differs = append(entries, e), differs || e.keptKey != nil || e.keptElement != nil
	}
	if !differs {
		return nil
	}
	kept := map[encodedKey]any{}
	for _, e := range entries {
		key, err := encoder.Marshal(orItself(e.keptKey, e.key))
		kept[encodedKey(key)], k.refusal = orItself(e.keptElement, e.element), cmp.Or(k.refusal, err)
	}
	if len(kept) < len(entries) {
		k.refusal = fmt.Errorf("two keys of a %v differ only in what is not kept", v.Type())
	}
	return kept
}

func (k *keeper) keepStruct(s *shape, v reflect.Value) any {
	differs := !v.CanInterface() // It is embedded under an unexported name, so only its fields can be handed on.
	if !differs {
		if k.refusal = cmp.Or(checkOffset(v), s.checkDoubtful(v)); k.refusal != nil || encodesItself(v.Type()) {
			return nil
		}
	}
	list := make([]any, len(s.fields))
	for i, f := range s.fields {
		field := fieldOf(v, f.StructField)
		list[i] = k.keep(field)
		differs = differs || list[i] != nil || f.mayBeMissed && field.IsValid() && isMissed(f, v, field)
	}
	if !differs {
		return nil
	}
	named := map[any]any{}
	for i, f := range s.fields {
		field := fieldOf(v, f.StructField)
		list[i] = orItself(list[i], field)
		// checkDoubtful has shown that no other field hides one that is not empty.
		if field.IsValid() && (!f.isDoubtful || !isEmpty(field)) && (!isOmitted(f, field) || isMissed(f, v, field)) {
			named[f.key] = list[i]
		}
	}
	if s.asArray {
		return list
	}
	return named
}

// isOmitted reports whether a field's tag asks to leave its value out. Only omitempty takes an empty slice or map for nil.
func isOmitted(f field, v reflect.Value) bool {
	return hasOption(f.StructField, "omitempty") && isEmpty(v) || hasOption(f.StructField, "omitzero") && v.IsZero()
}

// isMissed reports whether a field of v may be left out for its tag, though v would then not come back.
// That an empty slice or map becomes nil is what omitempty asks for.
func isMissed(f field, v, field reflect.Value) bool {
	if (field.IsZero() || f.judgesItself) && !isZero(field) {
		return true
	}
	for depth := 1; depth < len(f.Index) && isEmpty(field); depth++ {
		if v.FieldByIndex(f.Index[:depth]).Kind() == reflect.Pointer {
			return true
		}
	}
	return false
}

// isZero is v.IsZero, but false for -0.0 anywhere in v.
func isZero(v reflect.Value) bool {
	zero := v.IsZero()
	switch {
	case v.CanFloat():
		return zero && !math.Signbit(v.Float())
	case v.Kind() == reflect.Struct:
		for i := 0; zero && i < v.NumField(); i++ {
			zero = isZero(v.Field(i))
		}
	case v.Kind() == reflect.Array:
		for i := 0; zero && i < v.Len(); i++ {
			zero = isZero(v.Index(i))
		}
	}
	return zero
}

// checkQuiet refuses a float32 that is a signalling NaN. It is decoded by way of a float64, which makes it quiet.
func checkQuiet(v reflect.Value) error {
	const quiet = 1 << 22
	if !math.IsNaN(v.Float()) {
		return nil
	}
	if bits := math.Float32bits(v.Convert(reflect.TypeFor[float32]()).Interface().(float32)); bits&quiet == 0 {
		return fmt.Errorf("the float32 with the bits %#x is a signalling NaN, and would become a quiet one: pass its math.Float32bits", bits)
	}
	return nil
}

func checkOffset(v reflect.Value) error {
	// RFC 3339 has no seconds in an offset. The zero time is encoded apart.
	t, _ := reflect.TypeAssert[time.Time](v)
	if _, offset := t.Zone(); offset%60 != 0 && !t.IsZero() {
		return fmt.Errorf("the offset of the time %v is not whole minutes, so its instant would change: pass its UTC()", t)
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
