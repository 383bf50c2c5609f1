package joblog

import (
	"bytes"
	"container/list"
	"container/ring"
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"unsafe"
)

// bothWays returns the notes that the next plan gets without a fault, and after two takeovers.
func bothWays(t *testing.T, notes map[string]any) [2]map[string]any {
	t.Helper()
	given, err := (&Plan{Notes: notes}).AsLogged()
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		kept, err := (&Plan{Notes: notes}).ForLog()
		if err != nil {
			t.Fatal(err)
		}
		logged, _ := json.Marshal(kept)
		notes = planIn(t, string(logged)).Notes
	}
	return [2]map[string]any{given.Notes, notes}
}

func TestTheLibrarysTypesThatPointIntoThemselvesWorkInANote(t *testing.T) {
	type held struct {
		list   list.List
		ring   ring.Ring
		text   strings.Builder
		buffer bytes.Buffer
		sum    big.Int
		Guard  struct {
			Mu   sync.Mutex
			Lock *sync.Mutex
		}
	}
	h, l := new(held), list.New()
	h.list.PushBack(1)
	h.ring.Link(ring.New(2))
	h.text.WriteString("a")
	h.buffer.WriteString("ab")
	h.buffer.Next(1)
	h.sum.SetInt64(5)
	h.Guard.Lock = &h.Guard.Mu
	l.PushBack(1)
	for _, notes := range bothWays(t, map[string]any{"held": h, "list": l, "cursor": l.PushBack(2), "front": l.Front()}) {
		h, l := notes["held"].(*held), notes["list"].(*list.List)
		h.text.WriteString("b")
		h.buffer.WriteString("c")
		l.InsertAfter(3, notes["cursor"].(*list.Element))
		got := fmt.Sprint(h.list.Front().Next() == nil, h.ring.Len(), h.ring.Move(3) == &h.ring, h.Guard.Lock == &h.Guard.Mu,
			&h.text, &h.buffer, h.sum.Lsh(&h.sum, 1), l.Len(), l.Back().Value, l.Back().Next() == nil, l.Front() == notes["front"])
		if want := "true 3 true true ab bc 10 3 3 true true"; got != want {
			t.Errorf("got %s, not %s", got, want)
		}
	}
}

type cell struct {
	first int
	grid  [2][2]int
	inner struct{ only [1]int }
	links []any
	table map[int]any
	next  *cell
}

// randomGraph returns notes with references of every kind into a few blocks of cells.
func randomGraph(r *rand.Rand) map[string]any {
	type named *int
	blocks := [][]cell{make([]cell, 1), make([]cell, 3), make([]cell, 4)}
	numbers := []int{1, 2, 3, 4, 5, 6}
	pick := func() any {
		block := blocks[r.IntN(len(blocks))]
		i, j := r.IntN(len(block)), r.IntN(2)
		c, end := &block[i], i+1+r.IntN(len(block)-i)
		choices := []any{
			c, &c.first, named(&c.first), &c.grid, &c.grid[j], &c.grid[j][1], c.grid[j][:], c.grid[j:], &c.inner, &c.inner.only, c.inner.only[:],
			&c.links, c.links, &c.links[j], &c.table, c.table, &c.next, block[i:end:end], (*[1]cell)(block[i:]),
			numbers[i : end+j : end+j], &numbers[i], make([]int, j, 3), new(named),
		}
		return choices[r.IntN(len(choices))]
	}
	for _, fill := range []func(*cell){
		func(c *cell) {
			c.first, c.grid[1][0], c.inner.only[0], c.links, c.table = r.Int(), r.Int(), r.Int(), make([]any, 2), map[int]any{}
		},
		func(c *cell) {
			c.links[r.IntN(2)], c.table[0] = pick(), pick()
			c.next, _ = pick().(*cell)
		},
	} {
		for _, block := range blocks {
			for i := range block {
				fill(&block[i])
			}
		}
	}
	notes := map[string]any{}
	for i := range 1 + r.IntN(3) {
		notes[fmt.Sprint(i)] = beside[any]{i, pick()}
	}
	return notes
}

// shapeOf spells notes with each address as the order in which it was first met.
func shapeOf(notes map[string]any) string {
	var text strings.Builder
	order, walked := map[uintptr]int{}, map[string]bool{}
	name := func(address uintptr) int {
		if order[address] == 0 {
			order[address] = len(order) + 1
		}
		return order[address]
	}
	var walk func(v reflect.Value)
	walk = func(v reflect.Value) {
		if !v.IsValid() {
			text.WriteString("nil ")
			return
		}
		if fmt.Fprint(&text, v.Type(), " "); v.CanAddr() {
			at := fmt.Sprint(name(v.UnsafeAddr()), v.Type())
			if text.WriteString(at); walked[at] {
				return
			}
			walked[at] = true
		}
		switch v.Kind() {
		case reflect.Int:
			fmt.Fprint(&text, v.Int(), " ")
		case reflect.Pointer, reflect.Interface:
			walk(v.Elem())
		case reflect.Struct:
			for i := range v.NumField() {
				walk(v.Field(i))
			}
		case reflect.Map:
			at := fmt.Sprint(name(v.Pointer()))
			if text.WriteString(at); !walked[at] {
				walked[at] = true
				walk(v.MapIndex(reflect.ValueOf(0)))
			}
		default:
			fmt.Fprint(&text, v.Len(), v.Cap())
			for i := range v.Len() {
				walk(v.Index(i))
			}
		}
	}
	for i := range len(notes) {
		walk(reflect.ValueOf(notes[fmt.Sprint(i)]))
	}
	return text.String()
}

func TestNotesKeepTheirShapeWhereverTheirPointersLead(t *testing.T) {
	for seed := range uint64(200) {
		notes := randomGraph(rand.New(rand.NewPCG(seed, 0)))
		for i, given := range bothWays(t, notes) {
			if seed%20 == 0 {
				runtime.GC()
			}
			if got, want := shapeOf(given), shapeOf(notes); got != want {
				t.Fatalf("seed %d, way %d:\n%s, not\n%s", seed, i, got, want)
			}
		}
	}
}

func TestNotesThatOverlapShareNothingWithTheProgram(t *testing.T) {
	all, counts := []int{1, 2, 3}, map[string]any{"n": 1.0}
	ways := bothWays(t, map[string]any{"all": all, "top": all[:1], "counts": map[string]any{"a": counts, "b": counts}})
	clear(all)
	clear(counts)
	for _, notes := range ways {
		_ = append(notes["top"].([]int), 7)
		twice := notes["counts"].(map[string]any)
		twice["a"].(map[string]any)["m"] = 2
		if got := fmt.Sprint(notes["all"], twice["b"]); got != "[1 7 3] map[m:2 n:1]" {
			t.Error(got)
		}
	}
}

func TestNotesThatCannotBeCopiedStayTogether(t *testing.T) {
	n := new(1)
	ways := bothWays(t, map[string]any{"failed": pair[any]{n, ErrLostNote}, "count": beside[pair[any]]{1, pair[any]{n, func() { *n++ }}}})
	for i, notes := range ways {
		if got, other := notes["count"].(beside[pair[any]]).part.A, notes["failed"].(pair[any]).A; got != other || (got == n) != (i == 0) {
			t.Errorf("way %d gave %p and %p for %p", i, got, other, n)
		}
	}
	for _, notes := range bothWays(t, map[string]any{"n": n, "lost": pair[any]{n, secret[int]{1, 2}}}) {
		expectKept(t, func() bool { return *notes["n"].(*int) == 1 })
	}
}

func TestAViewThatIsLostDoesNotSpoilOneThatIsKept(t *testing.T) {
	login := &secret[string]{1, "shown"}
	for _, note := range []pair[any]{{login, &login.Secret}, {&login.Secret, login}} {
		expectKept(t, func() bool {
			got, _ := json.Marshal(takenOver(t, note))
			return strings.Contains(string(got), "shown")
		})
	}
}

// An Arrow array has its bytes and its values so.
func TestViewsOfOneMemoryAsDifferentNumbersStayTogether(t *testing.T) {
	type array struct {
		before []float32
		words  []uint32
		bytes  *[7]byte
		after  *pair[float32]
	}
	const signallingNaN = 0xff800001
	words := []uint32{signallingNaN, 0}
	at := unsafe.Pointer(&words[0])
	note := &array{unsafe.Slice((*float32)(at), 2), words, (*[7]byte)(unsafe.Add(at, 1)), (*pair[float32])(at)}
	for _, notes := range bothWays(t, map[string]any{"array": note}) {
		expectKept(t, func() bool {
			got := notes["array"].(*array)
			got.before[1] = 2
			return got.words[0] == signallingNaN && got.words[1] == 1<<30 && got.bytes[6] == 1<<6 && got.after.B == 2
		})
	}
}

func TestViewsThatDoNotFitTheirTypesAreNotPutTogether(t *testing.T) {
	word := new(new(1))
	given := takenOver(t, &pair[any]{word, (*[8]byte)(unsafe.Pointer(word))})
	expectLost(t, func() any { return *given.A.(**int) })

	type then struct {
		A, B int32
		P    *int32
	}
	type now struct {
		A, B int64
		P    *int64
	}
	old := &then{A: 1, B: 2}
	old.P = &old.B
	stored, _ := storeNote(old)
	before, after := onlyType(old)[1:], onlyType(&now{})[1:]
	stored.exact = bytes.Replace(stored.exact, before, after, 1)
	if got := fmt.Sprint(stored.withType()); got != "map[A:1 B:2 P:2]" {
		t.Errorf("a build with other fields got %s", got)
	}
}

func TestWithoutAFaultASliceKeepsItsCapacityAndWhatLiesThere(t *testing.T) {
	batch, row, words := []int{1, 2, 3}, []string{"a", "b", "c"}, append(make([]any, 0, 5), "x")
	kept, err := (&Plan{Notes: map[string]any{"batch": batch[:0], "head": row[:1], "tail": row[1:], "words": words}}).ForLog()
	if err != nil {
		t.Fatal(err)
	}
	clear(batch)
	clear(row)
	given, err := kept.AsLogged()
	if err != nil {
		t.Fatal(err)
	}
	notes := given.Notes
	_ = append(notes["head"].([]string), "B")
	batch = notes["batch"].([]int)
	if got := fmt.Sprint(batch, batch[:cap(batch)], notes["tail"], cap(notes["words"].([]any))); got != "[] [1 2 3] [B c] 5" {
		t.Error(got)
	}
}

func TestWhatLiesBeyondASlicesLengthDoesNotReachTheLog(t *testing.T) {
	key := []string{"shown", "password"}
	stored, err := storeNotes(map[string]any{"a": key[:1], "b": &key[0], "login": &secret[[]string]{1, key}, "alone": []string{"password"}[:0]})
	if err != nil {
		t.Fatal(err)
	}
	for name, note := range stored {
		if bytes.Contains(note.exact, []byte("password")) || note.group != nil && bytes.Contains(note.group.Exact, []byte("password")) {
			t.Errorf("note %s has it", name)
		}
	}
}

func TestANoteLosesNothingBySharingWithAnother(t *testing.T) {
	type tally struct {
		Lock   sync.Mutex
		counts map[int]int
	}
	for range 20 { // The order of a map is left to chance.
		shared := &tally{counts: map[int]int{1: 2}}
		for _, notes := range bothWays(t, map[string]any{"hides": beside[*tally]{1, shared}, "shows": shared}) {
			expectKept(t, func() bool { return notes["shows"].(*tally).counts[1] == 2 })
		}
		lossy := beside[pair[func()]]{1, pair[func()]{func() {}, func() {}}}
		for i, notes := range bothWays(t, map[string]any{"hides": beside[*tally]{1, shared}, "shows": pair[any]{shared, lossy}}) {
			got := notes["shows"].(pair[any]).A.(*tally)
			expectKept(t, func() bool { return got.counts[1] == 2 })
			if notes["hides"].(beside[*tally]).part != got {
				t.Fatalf("the notes came apart in way %d", i)
			}
		}
	}
	n, large := new(1), strings.Repeat("x", mostHidden*2/3)
	for _, notes := range bothWays(t, map[string]any{"a": beside[pair[any]]{1, pair[any]{n, large}}, "b": beside[pair[any]]{1, pair[any]{n, large}}}) {
		for _, note := range notes {
			expectKept(t, func() bool { return note.(beside[pair[any]]).part.B == large })
		}
	}
}

func TestABuildWithWiderFieldsPutsNoValueInAnothersPlace(t *testing.T) {
	type narrow struct {
		a, b, c int32
		p       *int32
	}
	type wide struct {
		a, b, c int64
		p       *int64
	}
	old := &narrow{a: 1, b: 2, c: 3}
	old.p = &old.c
	stored, _ := storeNote(old)
	stored.exact = bytes.Replace(stored.exact, onlyType(old)[1:], onlyType(&wide{})[1:], 1)
	if got, ok := stored.withType().(*wide); ok && (got.a != 1 || got.b != 2 || got.p != &got.c) {
		t.Errorf("got %+v", got)
	}
}

func TestASliceWhoseSpareCapacityCannotBeReadIsKept(t *testing.T) {
	page := syscall.Getpagesize()
	mapped, err := syscall.Mmap(-1, 0, 2*page, syscall.PROT_READ, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = syscall.Munmap(mapped) }()
	if err := syscall.Mprotect(mapped[page:], syscall.PROT_NONE); err != nil {
		t.Fatal(err)
	}
	for _, notes := range bothWays(t, map[string]any{"header": mapped[:2]}) {
		if got := notes["header"].([]byte); len(got) != 2 {
			t.Error(got)
		}
	}
}

func TestTheRowsOfAMatrixCountTheirSpareCapacityOnce(t *testing.T) {
	const n = 300
	cells, rows := make([]int, n*n+2), [][]int(nil)
	for i := range n {
		rows = append(rows, cells[i*n:(i+1)*n])
	}
	cells[n*n] = 7
	ways := bothWays(t, map[string]any{"state": pair[any]{rows, make([]int, 0, 1000)}})
	for i, notes := range ways {
		if got := cap(notes["state"].(pair[any]).B.([]int)); got != 1000 {
			t.Errorf("way %d gave room for %d", i, got)
		}
	}
	if first := ways[0]["state"].(pair[any]).A.([][]int)[0]; !slices.Equal(first[:cap(first)], cells) {
		t.Error("what lies beyond the rows has changed")
	}
}
