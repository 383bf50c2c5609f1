package joblog

import (
	"container/list"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestANoteThatCanBeCopiedIsACopyWhateverItSharesWithOthers(t *testing.T) {
	scores, at, slow := []int{1, 2}, time.Unix(5, 0).In(time.FixedZone("CET", 3600)), errors.New("slow")
	for name, others := range map[string]map[string]any{
		"a zone":       {"trouble": pair[any]{at, slow}},
		"other groups": {"top": scores[:1], "first": slow, "last": slow},
		"the slice":    {"trouble": pair[any]{scores, slow}},
	} {
		others["progress"] = pair[any]{at, scores}
		for i, notes := range bothWays(t, others) {
			if got := notes["progress"].(pair[any]).B.([]int); &got[0] == &scores[0] {
				t.Errorf("beside %s, way %d gave the program's own slice", name, i)
			}
		}
	}
}

func TestAFunctionInANoteChangesThatNoteWhateverItSharesWithOthers(t *testing.T) {
	n := new(1)
	given := bothWays(t, map[string]any{"n": n, "count": beside[pair[any]]{1, pair[any]{n, func() { *n++ }}}})[0]
	count := given["count"].(beside[pair[any]]).part
	if count.B.(func())(); *count.A.(*int) != 2 {
		t.Error("the function has changed something else")
	}
}

func TestNotesStayTogetherBesideOnesThatAreLostOrTooLarge(t *testing.T) {
	n, slow, login := new(1), errors.New("slow"), &secret[int]{1, 1234}
	half, large := strings.Repeat("x", mostHidden/2), strings.Repeat("x", mostHidden)
	for _, notes := range bothWays(t, map[string]any{
		"n": n, "all": []*int{n}, "login": login, "logins": []*secret[int]{login},
		"a": pair[any]{n, slow}, "b": beside[[]any]{1, []any{n, slow, half}},
		"lost": pair[any]{slow, login}, "large": beside[pair[any]]{1, pair[any]{slow, large}},
	}) {
		expectKept(t, func() bool {
			b := notes["b"].(beside[[]any]).part
			return notes["n"] == notes["all"].([]*int)[0] && notes["a"].(pair[any]).A == b[0] && b[2] == half
		})
	}
}

type locked struct {
	mu     *sync.Mutex
	counts map[int]int
	Next   any
}

func TestANoteLosesNothingToAnotherThatHasItsMutex(t *testing.T) {
	for _, next := range []any{nil, errors.New("slow")} {
		for range 20 { // The order of a map is left to chance.
			inner := &locked{new(sync.Mutex), map[int]int{1: 2}, next}
			for _, notes := range bothWays(t, map[string]any{"outer": &locked{mu: inner.mu, Next: inner}, "inner": inner}) {
				expectKept(t, func() bool { return notes["inner"].(*locked).counts[1] == 2 })
			}
		}
	}
}

// drawNotes returns notes that share parts, of which the log keeps some whole, some in part and some not at all.
func drawNotes(r *rand.Rand, prefix string) map[string]any {
	numbers, locks := []int{1, 2, 3, 4}, []*sync.Mutex{{}, {}}
	parts := []any{
		numbers, numbers[:1], numbers[2:], &numbers[1], new(5), map[int]int{1: 2}, map[string]any{"a": 1.0}, "text",
		time.Unix(5, 0).In(time.FixedZone("CET", 3600)), errors.New("slow"), beside[func()]{1, func() {}}, &secret[int]{1, 2},
	}
	pick := func() any { return parts[r.IntN(len(parts))] }
	for range 12 {
		choices := []any{
			&pair[any]{pick(), pick()}, []any{pick(), pick()}, map[int]any{1: pick()}, &beside[any]{1, pick()}, &secret[any]{1, pick()},
			&locked{locks[0], map[int]int{1: 2}, pick()}, &locked{locks[r.IntN(2)], map[int]int{3: 4}, parts[len(parts)-1]},
		}
		parts = append(parts, choices[r.IntN(len(choices))])
	}
	notes := map[string]any{}
	for i := range 2 + r.IntN(5) {
		notes[fmt.Sprint(prefix, i)] = &pair[any]{i, pick()}
	}
	return notes
}

// partsOf adds what can be read of v to values, and where its references lead to addresses, each by its path.
func partsOf(path string, v reflect.Value, values map[string]string, addresses map[string]uintptr) {
	if isReference(v.Kind()) && isLost(v) {
		return
	}
	if isOneOf(v.Kind(), reflect.Pointer, reflect.Map, reflect.Slice) && !v.IsNil() {
		addresses[path] = v.Pointer()
	}
	switch values[path] = v.Type().String(); {
	case v.Type() == reflect.TypeFor[time.Time](), v.CanInt(), v.CanFloat(), v.Kind() == reflect.String:
		values[path] += fmt.Sprint(v)
	case isOneOf(v.Kind(), reflect.Pointer, reflect.Interface) && !v.IsNil():
		partsOf(path+"*", addressable(v.Elem()), values, addresses)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			partsOf(fmt.Sprint(path, ".", i), fieldOf(v, i), values, addresses)
		}
	case isOneOf(v.Kind(), reflect.Map, reflect.Slice):
		for key, element := range v.Seq2() {
			partsOf(fmt.Sprint(path, "/", key), addressable(element), values, addresses)
		}
	}
}

func readNote(note any) (values map[string]string, addresses map[string]uintptr) {
	values, addresses = map[string]string{}, map[string]uintptr{}
	partsOf("", reflect.ValueOf(&note).Elem(), values, addresses)
	return values, addresses
}

func TestANoteIsGivenAmongOthersAsItIsAlone(t *testing.T) {
	for seed := range uint64(300) {
		notes := drawNotes(rand.New(rand.NewPCG(seed, 0)), "")
		together := bothWays(t, notes)
		type part struct {
			way     int
			itself  bool
			address uintptr
		}
		copyOf := map[part]uintptr{}
		for name, note := range notes {
			ways := bothWays(t, map[string]any{name: note})
			itself := ways[0][name] == note
			if (together[0][name] == note) != itself {
				t.Fatalf("seed %d: the others decided whether note %s is a copy", seed, name)
			}
			_, from := readNote(note)
			for way, alone := range ways {
				want, kept := readNote(alone[name])
				got, to := readNote(together[way][name])
				for path := range want {
					if got[path] != want[path] {
						t.Fatalf("seed %d, way %d: %s%s is %q, and alone %q", seed, way, name, path, got[path], want[path])
					}
				}
				for path := range kept {
					p := part{way, itself, from[path]}
					if other, found := copyOf[p]; found && other != to[path] {
						t.Fatalf("seed %d, way %d: %s%s is no longer shared", seed, way, name, path)
					}
					copyOf[p] = to[path]
				}
			}
		}
	}
}

func longList(n int) *list.List {
	l := list.New()
	for i := range n {
		l.PushBack(i)
	}
	return l
}

func TestANoteThatIsTooDeepForTheLogStaysWithTheOthers(t *testing.T) {
	n, long := new(1), longList(mostDepth/2+1000)
	for i, notes := range bothWays(t, map[string]any{"deep": pair[any]{n, long}, "too": pair[any]{n, long}, "failed": pair[any]{n, ErrLostNote}}) {
		if got := notes["deep"].(pair[any]); got != notes["too"] || got.A != notes["failed"].(pair[any]).A {
			t.Errorf("the notes came apart in way %d", i)
		}
	}
}

type chainLink struct {
	text string
	next *chainLink
}

func chainOf(n int) (links []*chainLink) {
	var next *chainLink
	for range n {
		next = &chainLink{"x", next}
		links = append(links, next)
	}
	slices.Reverse(links)
	return links
}

// linkReach is nearly as many links as the log keeps of a note.
const linkReach = mostDepth/2 - 10

func (link *chainLink) after(n int) *chainLink {
	for ; n > 0 && link.text == "x"; n-- {
		link = link.next
	}
	return link
}

func TestANoteLosesNothingToAnotherThatReachesItFromFarAway(t *testing.T) {
	links := chainOf(linkReach + 100)
	for _, notes := range bothWays(t, map[string]any{"first": links[0], "failed": pair[any]{links[linkReach], ErrLostNote}}) {
		expectKept(t, func() bool {
			near := notes["failed"].(pair[any]).A.(*chainLink)
			return notes["first"].(*chainLink).after(linkReach) == near && near.after(100) == nil
		})
	}
}

func TestNotesThatAreTooDeepForOneWalkLoseNothingAndLeaveTheOthersTogether(t *testing.T) {
	n, links := new(1), chainOf(3*linkReach)
	links[len(links)-1].next = links[0] // So it is too deep wherever the walk begins.
	notes := map[string]any{"a": pair[any]{n, ErrLostNote}, "b": pair[any]{n, ErrLostNote}}
	for i := range 3 {
		notes[fmt.Sprint(i)] = pair[any]{n, links[i*linkReach]}
	}
	for _, notes := range bothWays(t, notes) {
		expectKept(t, func() bool { return notes["a"].(pair[any]).A == notes["b"].(pair[any]).A })
		for i := range 3 {
			expectKept(t, func() bool { return notes[fmt.Sprint(i)].(pair[any]).B.(*chainLink).after(linkReach) != nil })
		}
	}
}
