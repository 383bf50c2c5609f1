package joblog

import (
	"bytes"
	"cmp"
	"reflect"
	"slices"
	"unsafe"
)

// A pointer in a note may lead to a field or an element of what another leads to, as in a container/list, and
// slices may overlap. The walk writes each reference's contents on their own. So before it the log says which
// references overlap, and a reader puts those in one block of memory, where it writes the common parts twice.

// A view is a pointer or a slice into a block.
type view struct {
	// number is the reference's in the walk.
	number  int
	element reflect.Type
	// offset is in bytes, and capacity in elements.
	offset, capacity int
}

func (v view) size() int { return v.capacity * int(v.element.Size()) }

// keepsSpare reports whether the copy of a slice may have its capacity. What lies
// beyond its length is not logged, so that must be zero, as append and make leave it.
func (w *noteWriter) keepsSpare(slice reflect.Value) bool {
	spare := slice.Slice(slice.Len(), slice.Cap())
	size := spare.Len() * int(slice.Type().Elem().Size())
	if w.spareBytes+size > mostHidden {
		return false
	}
	w.spareBytes += size
	return bytes.Count(unsafe.Slice((*byte)(spare.UnsafePointer()), size), []byte{0}) == size
}

// blocksOf returns the views of each block that has several, or one that is roomy. No capacity reaches beyond its block.
func blocksOf(followed []reference, roomy map[reference]bool) (blocks [][]view) {
	var order []int
	for i, ref := range followed {
		if ref.cap > 0 && ref.Elem().Size() > 0 {
			order = append(order, i)
		}
	}
	endOf := func(i int) uintptr {
		ref := followed[i]
		if ref.cap > ref.len && roomy[ref] {
			ref.len = ref.cap
		}
		return ref.to + uintptr(ref.len)*ref.Elem().Size()
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(followed[a].to, followed[b].to), cmp.Compare(endOf(b), endOf(a)))
	})
	var n int
	for ; len(order) > 0; order = order[n:] {
		start, end := followed[order[0]].to, endOf(order[0])
		for n = 1; n < len(order) && followed[order[n]].to < end; n++ {
			end = max(end, endOf(order[n]))
		}
		if n == 1 && !roomy[followed[order[0]]] {
			continue
		}
		var block []view
		for _, i := range order[:n] {
			ref := followed[i]
			block = append(block, view{i, ref.Elem(), int(ref.to - start), min(ref.cap, int((end-ref.to)/ref.Elem().Size()))})
		}
		blocks = append(blocks, block)
	}
	return blocks
}

// elementOf returns a type of which an array has a place for each view. There is none, and it returns
// nil, if package unsafe made the views or a new build has changed their types.
func elementOf(block []view) reflect.Type {
	types := map[reflect.Type]bool{}
	for _, v := range block {
		types[withoutArrays(v.element)] = true
	}
	for t := range types {
		if !slices.ContainsFunc(block, func(v view) bool { return !hasPlace(t, v) }) {
			return t
		}
	}
	return nil
}

func withoutArrays(t reflect.Type) reflect.Type {
	for t.Kind() == reflect.Array {
		t = t.Elem()
	}
	return t
}

// hasPlace reports whether an array of t has values of the view's type where the view lies.
func hasPlace(t reflect.Type, v view) bool {
	v.offset %= int(t.Size())
	if v.size() == 0 || v.offset == 0 && reflect.PointerTo(t).ConvertibleTo(reflect.PointerTo(withoutArrays(v.element))) {
		return true
	}
	for i := 0; t.Kind() == reflect.Struct && i < t.NumField(); i++ {
		field, inner := t.Field(i), v
		if inner.offset -= int(field.Offset); inner.offset >= 0 && inner.offset+v.size() <= int(field.Type.Size()) {
			return hasPlace(withoutArrays(field.Type), inner)
		}
	}
	return false
}

// withBlocks returns the walk with its blocks before it, if it has any.
func (w *noteWriter) withBlocks() (data []byte, ok bool) {
	blocks := blocksOf(w.followed, w.roomy)
	if len(blocks) == 0 {
		return w.data, true
	}
	var head noteWriter
	head.number(beginsWithBlocks)
	head.number(uint64(len(blocks)))
	for _, block := range blocks {
		if elementOf(block) == nil {
			return nil, false
		}
		w.shares = w.shares || len(block) > 1
		for i, v := range block {
			if i > 0 {
				head.number(uint64(v.offset + 1))
			}
			head.number(uint64(v.number))
			head.number(uint64(v.capacity))
		}
		head.number(0)
	}
	return append(head.data, w.data...), true
}

// readBlocks makes the memory for the blocks, if the note has any.
func (r *noteReader) readBlocks() {
	if r.data[0] != beginsWithBlocks {
		return
	}
	r.number()
	blocks := make([][]view, r.count())
	for i := range blocks {
		for offset := 0; offset >= 0; offset = int(r.number()) - 1 {
			blocks[i] = append(blocks[i], view{offset: offset, number: int(r.number()), capacity: int(r.number())})
		}
	}
	// Only the walk tells which type each reference has.
	apart := noteReader{data: r.data}
	apart.readNew(reflect.TypeFor[any]())
	r.placed = map[int]reflect.Value{}
	for _, block := range blocks {
		size := 0
		for i, v := range block {
			block[i].element = apart.seen[v.number].Type().Elem()
			size = max(size, v.offset+block[i].size())
		}
		t := elementOf(block)
		n := (size + int(t.Size()) - 1) / int(t.Size())
		memory := reflect.MakeSlice(reflect.SliceOf(t), n, n).UnsafePointer()
		for _, v := range block {
			r.placed[v.number] = reflect.SliceAt(v.element, unsafe.Add(memory, v.offset), v.capacity)
		}
	}
}

// sharers returns the notes that share memory with another, given what the walk of each has followed.
func sharers(notes map[string]any, followed map[string][]reference) map[string]any {
	var all []reference
	var owners []string
	for name, refs := range followed {
		for _, ref := range refs {
			if ref.Kind() == reflect.Map {
				ref = reference{reflect.TypeFor[*byte](), ref.to, 1, 1}
			}
			all, owners = append(all, ref), append(owners, name)
		}
	}
	found := map[string]any{}
	for _, block := range blocksOf(all, nil) {
		for _, v := range block {
			if first, name := owners[block[0].number], owners[v.number]; name != first {
				found[first], found[name] = notes[first], notes[name]
			}
		}
	}
	return found
}
