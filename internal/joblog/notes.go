package joblog

import (
	"cmp"
	"context"
	"encoding"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"
	"unsafe"
)

// JSON and gob both change a Go value: one forgets its types, and the other what is nil, a pointer or
// unexported. So a note is also logged as a walk through its parts, with the name of the type in each interface.

// Each part begins with one of these.
const (
	partZero = iota
	partFollows
	// partLost is a reference that the walk may not follow.
	partLost
	// partSeen+n is the reference that was the nth to be followed.
	partSeen
)

// beginsWithBlocks is the first byte of a note whose references overlap. No walk begins so, since it has followed nothing yet.
const beginsWithBlocks = partSeen

var errNotData = errors.New("it is not data")

// standardErrors are known by their addresses, which no copy has. So the log has an empty
// name in place of such an error's type, and then its index here. Add to the end only.
var standardErrors = []any{
	io.EOF, io.ErrUnexpectedEOF, os.ErrNotExist, os.ErrExist, os.ErrPermission, os.ErrInvalid, os.ErrClosed,
	os.ErrDeadlineExceeded, context.Canceled, errors.ErrUnsupported, strconv.ErrRange, strconv.ErrSyntax,
}

// The hidden parts of a note are those that package json does not walk itself. They may lead to all that a program holds.
const (
	// mostHidden is about how many bytes of a note they may be.
	mostHidden = 16 << 20
	// mostDepth is more than JSON allows, and far less than would overflow the stack.
	mostDepth = 50_000
	// mostGroupDepth still fits the stack. A walk through several notes goes on where one note's part of a chain meets another's.
	mostGroupDepth = 2 * mostDepth
)

// isOfThisProcess reports whether t holds a descriptor, of which a copy would mean another file.
func isOfThisProcess(t reflect.Type) bool {
	return slices.Contains([]string{"os.file", "os.root", "os.processHandle", "net.netFD"}, t.PkgPath()+"."+t.Name())
}

// isOfTheRuntime reports whether t's references are not for others to follow.
func isOfTheRuntime(t reflect.Type) bool {
	return !isLock(t) && slices.Contains([]string{"sync", "reflect", "unique"}, t.PkgPath())
}

func isLock(t reflect.Type) bool {
	return t == reflect.TypeFor[sync.Mutex]() || t == reflect.TypeFor[sync.RWMutex]()
}

func isLockPointer(v reflect.Value) bool {
	return v.Kind() == reflect.Pointer && isLock(v.Type().Elem())
}

// tryLocks takes a struct's locks if it may. Unless it holds them all, another goroutine
// may be changing the struct's fields, and to read a map then is fatal.
func (w *noteWriter) tryLocks(v reflect.Value, may bool) (held []sync.Locker, all bool) {
	for i := range v.NumField() {
		lock, t := fieldOf(v, i).Addr(), v.Field(i).Type()
		if t.Kind() == reflect.Pointer {
			lock, t = lock.Elem().Convert(reflect.PointerTo(t.Elem())), t.Elem() // A named pointer type has no methods.
		}
		if t.PkgPath() != "sync" {
			continue
		}
		if !may || !isLock(t) || lock.IsNil() {
			return held, false
		}
		switch locker := lock.Interface().(sync.Locker); {
		case w.locks[locker]:
		case locker.(interface{ TryLock() bool }).TryLock():
			held = append(held, locker)
		default:
			return held, false
		}
	}
	return held, true
}

func marshalsItself(t reflect.Type) bool {
	t = reflect.PointerTo(t)
	return t.Implements(reflect.TypeFor[json.Marshaler]()) || t.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}

// isRegistered reports whether the program has registered t with gob. Programs count on the exported fields of such a note.
func isRegistered(t reflect.Type) bool {
	defer func() { _ = recover() }() // Its GobEncode may not expect a zero.
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	return gob.NewEncoder(io.Discard).Encode(new(reflect.New(t).Interface())) == nil
}

// noteWriter writes a note down.
type noteWriter struct {
	data []byte
	// seen numbers the references that have been followed, and followed has them in that order.
	seen        map[reference]visit
	followed    []reference
	hiddenBytes int
	// losses counts the parts that a copy lacks, and hasAddress is set if one must be itself.
	losses     int
	hasAddress bool
	// full is set if a part was lost for lack of room, in the log or on the stack, and deep if one lay beyond mostDepth.
	full, deep bool
	// nearest has, for a walk through several notes, the least depth at which one's own walk followed each reference.
	nearest map[reference]int
	// locks has those that a walk through several notes holds. Each is free for the walk of another of these notes.
	locks map[sync.Locker]bool
	// shares is set if two references lead to one part.
	shares bool
	// spare has what lies beyond the length of each slice whose capacity is kept, up to where an earlier slice's
	// begins. tails has all such memory that has been looked at, by its type and end, and spareBytes is how much that is.
	spare      map[reference]reflect.Value
	tails      map[reference]tail
	spareBytes int
	// anySpare is set for a copy that stays in this process.
	anySpare bool
	// shown has the references that were followed where they are not hidden, each with its holder.
	shown map[reference]reflect.Type
	// registered has what is known of the types in interfaces.
	registered map[reflect.Type]bool
	place
}

type visit struct {
	number uint64
	depth  int
}

// place is where in a note a part lies.
type place struct {
	// depth is in the note that is nearest to the part, and groupDepth in the whole walk.
	depth, groupDepth int
	// No reference is followed from a part that is guarded by a lock. Of one that may be a secret, no number is logged either.
	hidden, guarded, secret bool
	// original is set if the part is the program's own memory. The lock in a copy guards nothing.
	original bool
	// holder is the type in the nearest interface.
	holder reflect.Type
}

type reference struct {
	reflect.Type
	to uintptr
	// A pointer's are 1.
	len, cap int
}

// encodeNote also reports whether all of the note is written. If none can be, it writes only the note's type.
func encodeNote(note any) (data []byte, whole bool) {
	return new(noteWriter).encode(note)
}

func (w *noteWriter) encode(note any) (data []byte, whole bool) {
	w.seen, w.spare, w.registered = map[reference]visit{}, map[reference]reflect.Value{}, map[reflect.Type]bool{}
	w.tails = map[reference]tail{}
	if w.shown == nil {
		w.shown = map[reference]reflect.Type{}
	}
	if w.write(reflect.ValueOf(&note).Elem()) == nil {
		if data, ok := w.withBlocks(); ok {
			return data, w.losses == 0 && !w.hasAddress
		}
	}
	return onlyType(note), false
}

// onlyType writes a note as lost.
func onlyType(note any) []byte {
	var w noteWriter
	w.number(partLost)
	names := linkedTypes().names // They lack a type that was made at run time.
	w.text(cmp.Or(names[reflect.TypeOf(note)], names[reflect.TypeFor[map[string]any]()]))
	return w.data
}

func (w *noteWriter) number(n uint64) { w.add(string(binary.AppendUvarint(nil, n))) }

func (w *noteWriter) add(s string) {
	if w.hidden {
		w.hiddenBytes += len(s)
	}
	w.data = append(w.data, s...)
}

func (w *noteWriter) text(s string) {
	w.number(uint64(len(s)))
	w.add(s)
}

// write writes v, which must be addressable.
func (w *noteWriter) write(v reflect.Value) error {
	kind := v.Kind()
	if isLock(v.Type()) || (isReference(kind) || w.isSecretValue(v)) && v.IsZero() {
		w.number(partZero)
		return nil
	}
	ref := reference{Type: v.Type()}
	switch kind {
	case reflect.String:
		ref.len = v.Len()
	case reflect.Slice:
		ref.len, ref.cap = v.Len(), v.Cap()
	case reflect.Pointer:
		ref.len, ref.cap = 1, 1
	}
	if isOneOf(kind, reflect.Pointer, reflect.Map, reflect.Slice) {
		ref.to = v.Pointer()
	}
	if first, seen := w.seen[ref]; seen {
		w.shares = w.shares || kind == reflect.Map || ref.len > 0
		w.number(partSeen + first.number)
		return nil
	}
	if isReference(kind) && !w.mayFollow(v) {
		return w.writeLost(v, ref.len)
	}
	if isReference(kind) && !w.hasRoom(v) {
		w.full = true
		return w.writeLost(v, ref.len)
	}
	depth, known := w.nearest[ref]
	if !known {
		depth = w.depth
	}
	if isReference(kind) && !isLockPointer(v) && depth > mostDepth {
		w.deep = true
		return w.writeLost(v, ref.len)
	}
	size, followed, outer := len(w.data), len(w.followed), w.place
	w.depth = depth
	if ref.to != 0 {
		w.seen[ref], w.followed = visit{uint64(followed), depth}, append(w.followed, ref)
		if holder := w.shown[ref]; holder != nil { // It is written only once, and less is kept of what is hidden.
			w.hidden, w.holder = false, holder
		} else if !w.hidden {
			w.shown[ref] = w.holder
		}
	}
	if ref.cap > ref.len {
		w.keepSpare(v, ref)
	}
	err := w.writeValue(v)
	w.place = outer
	if err == nil || !isReference(kind) || !w.hidden {
		return err
	}
	// What cannot be written takes only the nearest reference with it.
	for _, inner := range w.followed[followed:] {
		delete(w.seen, inner)
	}
	w.data, w.followed = w.data[:size], w.followed[:followed]
	return w.writeLost(v, ref.len)
}

// isSecretValue reports whether v is a number or the like that may be neither logged nor, since it is no reference, lost alone.
func (w *noteWriter) isSecretValue(v reflect.Value) bool {
	return w.secret && (!isOneOf(v.Kind(), reflect.Struct, reflect.Array) || ownEncoding(v) != nil)
}

// writeValue leaves w.place for its caller to restore.
func (w *noteWriter) writeValue(v reflect.Value) error {
	w.number(partFollows)
	w.depth++
	w.groupDepth++
	switch kind := v.Kind(); {
	case w.isSecretValue(v):
		return errNotData
	case v.CanInt():
		w.number(uint64(v.Int()))
	case v.CanUint():
		w.number(v.Uint())
	case v.CanFloat():
		w.number(math.Float64bits(v.Float()))
	case v.CanComplex():
		w.number(math.Float64bits(real(v.Complex())))
		w.number(math.Float64bits(imag(v.Complex())))
	case kind == reflect.Bool && v.Bool():
		w.number(1)
	case kind == reflect.Bool:
		w.number(0)
	case kind == reflect.String:
		w.text(v.String())
	case kind == reflect.Pointer:
		w.original = true
		return w.write(v.Elem())
	case kind == reflect.Interface:
		w.holder, w.original = v.Elem().Type(), false
		// An error may be known by its address, as io.EOF is, and no copy has that.
		w.hasAddress = w.hasAddress || w.holder.Kind() == reflect.Pointer && w.holder.Implements(reflect.TypeFor[error]())
		if i := slices.Index(standardErrors, v.Interface()); i >= 0 {
			w.text("")
			w.number(uint64(i))
			return nil
		}
		if err := w.writeType(w.holder); err != nil {
			return err
		}
		return w.write(addressable(v.Elem()))
	case kind == reflect.Struct:
		return w.writeStruct(v)
	default:
		return w.writeElements(v)
	}
	return nil
}

func isReference(kind reflect.Kind) bool {
	return isOneOf(kind, reflect.Pointer, reflect.Map, reflect.Slice, reflect.String, reflect.Interface, reflect.Func, reflect.Chan, reflect.UnsafePointer)
}

func (w *noteWriter) mayFollow(v reflect.Value) bool {
	switch kind := v.Kind(); {
	case isLost(v), isOneOf(kind, reflect.Func, reflect.Chan, reflect.UnsafePointer):
		return false
	case isLockPointer(v):
		return !w.secret
	case w.guarded, w.secret, isOfTheRuntime(v.Type()):
		return false
	default:
		return kind != reflect.Pointer || !isOfTheRuntime(v.Type().Elem()) && !isOfThisProcess(v.Type().Elem())
	}
}

func (w *noteWriter) hasRoom(v reflect.Value) bool {
	size := 0
	switch kind := v.Kind(); {
	case isLockPointer(v):
		return true
	case kind == reflect.Pointer:
		size = int(v.Type().Elem().Size())
	case kind != reflect.Interface:
		size = v.Len()
	}
	return w.groupDepth <= mostGroupDepth && (!w.hidden || w.hiddenBytes+size < mostHidden)
}

// writeLost writes what can be known of a reference without following it.
func (w *noteWriter) writeLost(v reflect.Value, length int) error {
	w.losses++
	w.number(partLost)
	if v.Kind() == reflect.Interface {
		return w.writeType(v.Elem().Type())
	}
	w.number(uint64(length))
	return nil
}

func (w *noteWriter) writeType(t reflect.Type) error {
	name, known := linkedTypes().names[t]
	if !known {
		return errNotData
	}
	w.text(name)
	return nil
}

func (w *noteWriter) writeElements(v reflect.Value) error {
	w.number(uint64(v.Len()))
	w.hidden, w.original = w.hidden || marshalsItself(v.Type()), false
	for key, element := range v.Seq2() {
		if v.Kind() == reflect.Map {
			// To put a key in a map is to read it, so none of it may be lost.
			if losses := w.losses; w.write(addressable(key)) != nil || w.losses > losses && key.Kind() != reflect.Pointer {
				return errNotData
			}
		}
		if err := w.write(addressable(element)); err != nil {
			return err
		}
		if w.hiddenBytes > 2*mostHidden { // Its elements are far larger than its length suggested.
			w.full = true
			return errNotData
		}
	}
	return nil
}

func (w *noteWriter) writeStruct(v reflect.Value) error {
	t, isTime := reflect.TypeAssert[time.Time](v)
	switch own := ownEncoding(v); {
	case own == nil:
	case isTime && t.Location() != time.UTC && t.Location() != time.Local:
		w.text("") // Its own encoding would lose the zone, so its fields follow.
		v, w.guarded = addressable(reflect.ValueOf(t.Round(0))), false
	default:
		data, err := own.MarshalBinary()
		w.text(string(data))
		return err
	}
	// A hidden struct may be a library's, whose locks need not guard all that its goroutines change.
	held, all := w.tryLocks(v, w.original && !w.hidden)
	for _, lock := range held {
		defer lock.Unlock()
		if w.locks != nil {
			w.locks[lock] = true
			defer delete(w.locks, lock)
		}
	}
	outer, locked, opaque := w.place, !all || isOfTheRuntime(v.Type()), marshalsItself(v.Type())
	for i := range v.NumField() {
		field := v.Type().Field(i)
		omitted := field.Tag.Get("json") == "-"
		promised := (omitted || opaque) && field.IsExported() && !outer.hidden && w.holderIsRegistered()
		promoted := field.Anonymous && isOneOf(field.Type.Kind(), reflect.Struct, reflect.Pointer)
		w.hidden = outer.hidden || omitted || opaque || !field.IsExported() && !promoted
		w.guarded = outer.guarded || locked && w.hidden && !promised
		w.secret = outer.secret || omitted && !promised
		if err := w.write(fieldOf(v, i)); err != nil {
			return err
		}
	}
	return nil
}

func (w *noteWriter) holderIsRegistered() bool {
	if _, known := w.registered[w.holder]; !known {
		w.registered[w.holder] = isRegistered(w.holder)
	}
	return w.registered[w.holder]
}

type binaryCodec interface {
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

// ownEncoding returns the methods of a time or an address, whose pointers mean something only in this process.
func ownEncoding(v reflect.Value) binaryCodec {
	if path := v.Type().PkgPath(); path != "time" && path != "net/netip" {
		return nil
	}
	own, _ := v.Addr().Interface().(binaryCodec)
	return own
}

// fieldOf returns a field that can be read and set, even if it is unexported.
func fieldOf(v reflect.Value, i int) reflect.Value {
	return reflect.NewAt(v.Field(i).Type(), unsafe.Pointer(v.Field(i).UnsafeAddr())).Elem()
}

func addressable(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	return copied
}

func isOneOf(kind reflect.Kind, kinds ...reflect.Kind) bool { return slices.Contains(kinds, kind) }

// noteReader has what is left of a note's bytes. Its methods panic if they do not fit this executable's types.
type noteReader struct {
	data []byte
	seen []reflect.Value
	// placed has the memory of each reference that overlaps another, by its number.
	placed map[int]reflect.Value
}

// decodeNote fails if the note's types are another executable's.
func decodeNote(data []byte) (note any, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("reading a note: %v", p)
		}
	}()
	r := noteReader{data: data}
	r.readBlocks()
	r.read(reflect.ValueOf(&note).Elem())
	return note, nil
}

func (r *noteReader) number() uint64 {
	n, size := binary.Uvarint(r.data)
	if size <= 0 {
		panic("it is too short")
	}
	r.data = r.data[size:]
	return n
}

// count reads how many things follow, of which each takes a byte or more.
func (r *noteReader) count() int {
	n := r.number()
	return int(min(n, uint64(len(r.data))))
}

func (r *noteReader) float() float64 { return math.Float64frombits(r.number()) }

func (r *noteReader) text() string {
	n := r.count()
	s := string(r.data[:n])
	r.data = r.data[n:]
	return s
}

func (r *noteReader) readNew(t reflect.Type) reflect.Value {
	v := reflect.New(t).Elem()
	r.read(v)
	return v
}

// refer sets v to a new reference, which later parts may share.
func (r *noteReader) refer(v, to reflect.Value) {
	if memory, placed := r.placed[len(r.seen)]; placed && v.Kind() == reflect.Pointer {
		to = memory.Index(0).Addr()
	} else if placed {
		to = memory.Slice(0, to.Len())
	}
	v.Set(to)
	r.seen = append(r.seen, to)
}

// read sets v, which is zero unless it overlaps a reference that has been read or a slice's spare capacity.
func (r *noteReader) read(v reflect.Value) {
	switch t, kind, part := v.Type(), v.Kind(), r.number(); {
	case part == partZero:
		v.SetZero() // It may be a lock that was copied while it was held.
	case part == partLost && !v.IsZero() && kind == reflect.Interface:
		r.text()
	case part == partLost && !v.IsZero():
		r.number()
	case part == partLost && kind == reflect.Interface:
		v.Set(reflect.ValueOf(lostValue(linkedTypes().types[r.text()])))
	case part == partLost:
		lose(v, int(r.number()))
	case part >= partSeen:
		v.Set(r.seen[part-partSeen])
	case v.CanInt():
		v.SetInt(int64(r.number()))
	case v.CanUint():
		v.SetUint(r.number())
	case v.CanFloat():
		if f := r.float(); !math.IsNaN(f) || !math.IsNaN(v.Float()) { // The walk can change a NaN's bits, which another view may have set.
			v.SetFloat(f)
		}
	case v.CanComplex():
		v.SetComplex(complex(r.float(), r.float()))
	case kind == reflect.Bool:
		v.SetBool(r.number() != 0)
	case kind == reflect.String:
		v.SetString(r.text())
	case kind == reflect.Pointer:
		r.refer(v, reflect.New(t.Elem()))
		r.read(v.Elem())
	case kind == reflect.Interface:
		if name := r.text(); name == "" {
			v.Set(reflect.ValueOf(standardErrors[r.number()]))
		} else {
			v.Set(r.readNew(linkedTypes().types[name]))
		}
	case kind == reflect.Struct:
		r.readStruct(v)
	case kind == reflect.Map:
		r.refer(v, reflect.MakeMap(t))
		for range r.count() {
			v.SetMapIndex(r.readNew(t.Key()), r.readNew(t.Elem()))
		}
	default:
		n := r.count()
		if kind == reflect.Slice {
			r.refer(v, reflect.MakeSlice(t, n, n))
		}
		for i := range n {
			r.read(v.Index(i))
		}
	}
}

func (r *noteReader) readStruct(v reflect.Value) {
	if own := ownEncoding(v); own != nil {
		if data := r.text(); data != "" || v.Type() != reflect.TypeFor[time.Time]() {
			if err := own.UnmarshalBinary([]byte(data)); err != nil {
				panic(err)
			}
			return
		}
	}
	for i := range v.NumField() {
		r.read(fieldOf(v, i))
	}
}
