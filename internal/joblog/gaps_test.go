package joblog

import (
	"reflect"
	"testing"
)

// This known issue is expected to fail.
func TestGapSomeNotesComeBackWithTheTypesOfJSON(t *testing.T) {
	type unregistered struct{ N int }
	for _, note := range []any{unregistered{1}, []any{1, []int{}}} {
		logged, err := (&Plan{Notes: map[string]any{"note": note}}).AsLogged()
		if err != nil || reflect.DeepEqual(logged.Notes["note"], note) {
			t.Errorf("for %#v this gap has closed, so take it off the known issues: %v", note, err)
		}
	}
}
