package lookup

import (
	"fmt"
	"strings"
	"testing"

	"lockstep/internal/data/columnar"
)

func TestALookupFailsUnlessEveryAnswerArrives(t *testing.T) {
	w := wave{Lookup: &Lookup{batch: columnar.NewBatch(columnar.Flat(columnar.Spec{Name: "place", Kind: columnar.Int, Width: placeBytes}))}}
	if err := w.collect(t.Context(), nil, reply{trailer: trailer{Sent: 3}}); !strings.Contains(fmt.Sprint(err), "3 answers were sent, but 0") {
		t.Errorf("got %v", err)
	}
}

// Two workers of a rank ask for the same keys in another order, and the second gets the answers to the first.
func TestALookupTakesNoAnswersToAnotherRequest(t *testing.T) {
	for request, sound := range map[string]bool{"ab": true, "ba": false} {
		data, _ := (&reply{trailer: trailer{Checksum: checksum([]byte(request))}}).marshal()
		_, err := check(data, 0, checksum([]byte("ab")))
		if sound && err != nil || !sound && !strings.Contains(fmt.Sprint(err), "has answered other keys") {
			t.Errorf("the answers to %q: %v", request, err)
		}
	}
}
