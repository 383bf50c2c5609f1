package joblog

import (
	"bytes"
	"cmp"
	"reflect"
	"runtime/debug"
	"slices"
	"sync"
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

// A tail is the end of an array, which is spare capacity to each slice of it, such as the rows of a matrix.
type tail struct {
	// size is the bytes that have been looked at, and zeros how many of them at the end are zero.
	size, zeros int
}

// keepSpare lets the copy of a slice have its capacity, if it may. What lies beyond
// its length is not logged, so for the log that must be zero, as append and make leave it.
func (w *noteWriter) keepSpare(slice reflect.Value, ref reference) {
	spare := slice.Slice(ref.len, ref.cap)
	each, end := int(ref.Elem().Size()), reference{Type: ref.Elem(), to: ref.to + uintptr(ref.cap)*ref.Elem().Size()}
	size, known := spare.Len()*each, w.tails[end]
	more := max(0, size-known.size)
	if w.spareBytes+more > mostHidden {
		return
	}
	w.spareBytes += more
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }() // It may lie beyond the end of a mapped file.
	memory := unsafe.Slice((*byte)(spare.UnsafePointer()), more)
	zeros := bytes.Count(memory, []byte{0}) // This reads all of it.
	if zeros < more {
		zeros = more - len(bytes.TrimRight(memory, "\x00"))
	}
	if known.zeros == known.size {
		known.zeros += zeros
	}
	known.size += more
	if w.tails[end] = known; size <= known.zeros || w.anySpare {
		w.spare[ref] = spare.Slice(0, more/max(each, 1))
	}
}

// blocksOf returns the views of each block that has several, or one whose spare capacity is kept. No capacity reaches beyond its block.
func blocksOf(followed []reference, spare map[reference]reflect.Value) (blocks [][]view) {
	var order []int
	for i, ref := range followed {
		if ref.cap > 0 && ref.Elem().Size() > 0 {
			order = append(order, i)
		}
	}
	endOf := func(i int) uintptr {
		ref := followed[i]
		if ref.cap > ref.len && spare[ref].IsValid() {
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
		if n == 1 && !spare[followed[order[0]]].IsValid() {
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
// nil, if package unsafe made views of more than numbers or a new build has changed their types.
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
	if !slices.ContainsFunc(block, func(v view) bool { return !isOfNumbers(v.element) || v.offset%v.element.Align() != 0 }) {
		return reflect.TypeFor[uint64]()
	}
	return nil
}

// isOfNumbers reports whether any bytes make a value of t. An Arrow array has such a view of its bytes.
func isOfNumbers(t reflect.Type) bool {
	if t = withoutArrays(t); t.Kind() != reflect.Struct {
		return reflect.Int <= t.Kind() && t.Kind() <= reflect.Float64
	}
	for field := range t.Fields() {
		if !isOfNumbers(field.Type) {
			return false
		}
	}
	return true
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
	blocks := blocksOf(w.followed, w.spare)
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
			head.number(uint64(v.element.Size()))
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
	blocks, sizes := make([][]view, r.count()), map[int]uintptr{}
	for i := range blocks {
		for offset := 0; offset >= 0; offset = int(r.number()) - 1 {
			v := view{offset: offset, number: int(r.number()), capacity: int(r.number())}
			blocks[i], sizes[v.number] = append(blocks[i], v), uintptr(r.number())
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
			if len(block) > 1 && block[i].element.Size() != sizes[v.number] {
				panic("its parts lie elsewhere in this build")
			}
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

// groupsOf divides the walks of notes into the smallest groups that share no memory with each other.
func groupsOf(walks map[string]*noteWriter) (groups []map[string]*noteWriter) {
	var all []reference
	var owners []string
	for name, w := range walks {
		for _, ref := range w.followed {
			if ref.len = ref.cap; ref.Kind() == reflect.Map {
				ref = reference{reflect.TypeFor[*byte](), ref.to, 1, 1}
			}
			all, owners = append(all, ref), append(owners, name)
		}
	}
	neighbours := map[string][]string{}
	for _, block := range blocksOf(all, nil) {
		for _, v := range block {
			if first, name := owners[block[0].number], owners[v.number]; name != first {
				neighbours[first], neighbours[name] = append(neighbours[first], name), append(neighbours[name], first)
			}
		}
	}
	grouped := map[string]bool{}
	for name := range walks {
		group := map[string]*noteWriter{}
		for next := []string{name}; len(next) > 0; next = next[1:] {
			if member := next[0]; !grouped[member] {
				grouped[member], group[member], next = true, walks[member], append(next, neighbours[member]...)
			}
		}
		if len(group) > 0 {
			groups = append(groups, group)
		}
	}
	return groups
}

// writerForAll returns a writer that keeps of each note what its own walk has kept.
func writerForAll(walks map[string]*noteWriter) *noteWriter {
	all := &noteWriter{shown: map[reference]reflect.Type{}, locks: map[sync.Locker]bool{}, nearest: map[reference]int{}}
	for _, w := range walks {
		all.hiddenBytes, all.spareBytes = all.hiddenBytes-w.hiddenBytes, all.spareBytes-w.spareBytes
		for ref, at := range w.seen {
			if depth, known := all.nearest[ref]; !known || at.depth < depth {
				all.nearest[ref] = at.depth
			}
		}
		for ref, holder := range w.shown {
			if all.shown[ref] == nil || w.registered[holder] {
				all.shown[ref] = holder
			}
		}
	}
	return all
}

// copyWithSpare returns a copy of notes whose slices have their capacity and what lies there, or nil.
// The walk does not enter that memory, which other goroutines may be using, so its pointers stay as they are.
func copyWithSpare(notes map[string]any, walks map[string]*noteWriter) map[string]any {
	w := writerForAll(walks)
	w.anySpare = true
	data, whole := w.encode(notes)
	if !whole {
		return nil
	}
	r := noteReader{data: data}
	r.readBlocks()
	for number, memory := range r.placed {
		if ref := w.followed[number]; w.spare[ref].IsValid() {
			reflect.Copy(memory.Slice(ref.len, ref.cap), w.spare[ref])
		}
	}
	return r.readNew(reflect.TypeFor[any]()).Interface().(map[string]any)
}
