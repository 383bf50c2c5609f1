package event

import (
	"encoding/json"
	"slices"
	"testing"
)

// diary is both ends of a lab.
type diary []string

func (d *diary) Write(line []byte) (int, error) {
	var e Event
	err := json.Unmarshal(line, &e)
	*d = append(*d, Pause(e.Kind, e.Pause))
	return len(line), err
}

func (d *diary) Read([]byte) (int, error) {
	*d = append(*d, "answer")
	return 1, nil
}

func TestARecorderWaitsForTheLabAtItsPausesAndNowhereElse(t *testing.T) {
	var got diary
	r := NewRecorder(&got, "worker").PauseAt("after-began before-sealed after-finished", &got)
	r.Record(Event{Kind: Started})
	r.Record(Event{Kind: Began})
	for _, e := range []Event{{Kind: Sealed}, {Kind: Finished}} {
		r.Announce(e)
		got = append(got, "message")
		r.Sent(e)
	}
	want := diary{
		"-started", "-began", "after-began", "answer",
		"-sealed", "before-sealed", "answer", "message",
		"-finished", "message", "after-finished", "answer",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
