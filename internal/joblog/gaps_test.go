package joblog

import (
	"encoding/gob"
	"errors"
	"fmt"
	"strings"
	"testing"
)

// This known issue is expected to fail.
func TestGapAPointerInANoteEqualsNoneOutsideIt(t *testing.T) {
	if errors.Is(takenOver(t, ErrLostNote), ErrLostNote) {
		t.Error("this gap has closed, so take it off the known issues")
	}
}

// This known issue is expected to fail.
func TestGapASliceThatWasCutShortLosesItsCapacity(t *testing.T) {
	if cap(takenOver(t, []int{1, 2}[:1])) == 2 {
		t.Error("this gap has closed, so take it off the known issues")
	}
}

// This known issue is expected to fail.
func TestGapAPointerBeyondASlicesLengthLeadsToTheOriginal(t *testing.T) {
	n := new(1)
	given, _ := (&Plan{Notes: map[string]any{"note": pair[[]*int]{[]*int{n}, []*int{n}[:0]}}}).AsLogged()
	if got := given.Notes["note"].(pair[[]*int]); got.A[0] == got.B[:1][0] {
		t.Error("this gap has closed, so take it off the known issues")
	}
}

// This known issue is expected to fail.
func TestGapANoteThatIsCopiedSharesNothingWithOneThatIsGivenItself(t *testing.T) {
	n := new(1)
	for name, part := range map[string]any{
		"an error": ErrLostNote, "a function": func() {}, "a hidden mutex": &guarded{seen: map[int]int{1: 2}},
		"over 16 MiB": strings.Repeat("x", mostHidden),
	} {
		for i, notes := range bothWays(t, map[string]any{"n": n, "other": beside[pair[any]]{1, pair[any]{n, part}}}) {
			if notes["n"] == notes["other"].(beside[pair[any]]).part.A {
				t.Errorf("with %s this gap has closed in way %d, so take it off the known issues", name, i)
			}
		}
	}
}

// This known issue is expected to fail.
func TestGapANoteThatIsTooLargeSharesNothingAfterATakeover(t *testing.T) {
	n, links := new(1), chainOf(3*linkReach)
	links[len(links)-1].next = links[0]
	for name, parts := range map[string][]any{
		"over 16 MiB": {strings.Repeat("x", mostHidden)}, "a long chain": {links[0], links[linkReach], links[2*linkReach]},
	} {
		notes := map[string]any{"failed": pair[any]{n, ErrLostNote}}
		for i, part := range parts {
			notes[fmt.Sprint(i)] = beside[pair[any]]{1, pair[any]{n, part}}
		}
		for i, notes := range bothWays(t, notes) {
			switch shared := notes["failed"].(pair[any]).A == notes["0"].(beside[pair[any]]).part.A; {
			case i == 0 && !shared:
				t.Errorf("with %s the notes came apart without a fault", name)
			case i == 1 && shared:
				t.Errorf("with %s this gap has closed, so take it off the known issues", name)
			}
		}
	}
}

// This known issue is expected to fail.
func TestGapAPlanThatRecoversFromALostPartGoesOn(t *testing.T) {
	note := takenOver(t, account{"secret"})
	err := WatchNotes(func() error {
		_, err := (&Plan{Common: []byte{byte(len(fmt.Sprint(note)))}}).ForLog()
		return err
	})
	if err != nil {
		t.Error("this gap has closed, so take it off the known issues")
	}
}

// This known issue is expected to fail.
func TestGapANoteWhoseTypeHasGainedAFieldIsNotOfThatType(t *testing.T) {
	type count struct{ N int }
	type grown struct{ N, M int }
	if _, ok := earlier(t, count{1}, grown{}).(grown); ok {
		t.Error("this gap has closed, so take it off the known issues")
	}
}

// This known issue is expected to fail.
func TestGapAPlanCannotGoOnWithoutATaggedField(t *testing.T) {
	cached, counted := takenOver(t, secret[map[int]int]{1, map[int]int{}}), takenOver[any](t, secret[int]{1, 2})
	gob.Register(&tagged{})
	registered := takenOver(t, &tagged{Cursor: 7, pin: 1})
	expectLost(t, func() any { return counted.(secret[int]).N }, func() any { return registered.Cursor })
	if cached.Secret == nil {
		t.Error("this gap has closed, so take it off the known issues")
	}
}
