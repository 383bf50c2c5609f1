package joblog

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"lockstep/store"
)

func TestAnEntryOfAnotherVersionIsRefusedByName(t *testing.T) {
	for want, body := range map[string]string{
		"is version 0":                       `{"number":1,"takeover":{"ranks":1},"next":{}}`,
		fmt.Sprint("is version ", version+1): fmt.Sprintf(`{"number":"one","version":%d}`, version+1),
	} {
		out, err := store.Open(t.Context(), t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		data, _ := json.Marshal(envelope{store.Hash([]byte(body)), []byte(body)})
		if err := out.Create(t.Context(), Key(0, 1), data); err != nil {
			t.Fatal(err)
		}
		if err := new(History).CatchUp(t.Context(), out); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), fmt.Sprint("reads version ", version)) {
			t.Errorf("reading %s: %v", body, err)
		}
	}
}

func TestAJobFromBeforePlansHadStepsIsReadButNotResumed(t *testing.T) {
	e, err := decode([]byte(`{"version":6,"revision":1,"number":1,"takeover":{"ranks":1}}`))
	if h := (History{Entries: []Entry{e}}); err != nil || h.Resumable() {
		t.Errorf("it is resumable: %t, with the error %v", h.Resumable(), err)
	}
}

func TestASaveOfAnEarlierFormatOpensThoughItsRanksAbandonedSends(t *testing.T) {
	for _, format := range []int{4, 5} {
		e, err := decode(fmt.Appendf(nil, `{"version":%d,"number":2,"save":{"round":1,"checkpoints":[`+
			`{"incarnation":9,"abandoned":true,"read_all":true,"abandoners":[0],"local":5}]}}`, format))
		if err != nil || e.Save.Checkpoints[0].Incarnation != 9 || e.Save.Checkpoints[0].Local != 5 {
			t.Errorf("format %d gives %+v, and the error %v", format, e.Save, err)
		}
	}
}
