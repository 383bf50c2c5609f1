package faults

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"lockstep/internal/lab/fault"
	"lockstep/test/promises"
	"lockstep/test/trial"
)

// No process waits for the lab to read its events. So a job may end between one of its last and the fault that it triggers: they
// can be 10 ms apart. labDelay is the longest that a busy machine may keep the lab from acting.
const labDelay = 500 * time.Millisecond

// requireInjected requires that each fault was injected, unless the record shows that the lab lost that race.
func requireInjected(t *testing.T, faults []string, events []promises.Event) {
	t.Helper()
	for _, text := range faults {
		f := parseFault(t, []byte(text))
		switch {
		case slices.ContainsFunc(trial.Injections(events), func(l trial.Injection) bool { return reflect.DeepEqual(parseFault(t, l.Fault), f) }):
		case wasDueAtTheEnd(f, events):
			t.Logf("the job ended as this fault was due: %s", text)
		default:
			t.Errorf("this fault was not injected: %s", text)
		}
	}
}

func parseFault(t *testing.T, text []byte) (f fault.Fault) {
	t.Helper()
	if err := json.Unmarshal(text, &f); err != nil {
		t.Fatal(err)
	}
	return f
}

// wasDueAtTheEnd reports whether f has no delay, and the job ended within labDelay of its trigger.
func wasDueAtTheEnd(f fault.Fault, events []promises.Event) bool {
	if f.On == nil || f.At > 0 {
		return false
	}
	seen := 0
	for _, e := range events {
		if e.Kind != string(f.On.Event) || f.On.Round != nil && int(*f.On.Round) != e.Round || f.On.Rank != nil && int(*f.On.Rank) != e.Rank {
			continue
		}
		if seen++; seen >= f.On.Nth {
			return slices.ContainsFunc(events, func(end promises.Event) bool {
				return (end.Kind == "committed" || end.Kind == "ended") && end.Time.After(e.Time) && end.Time.Sub(e.Time) < labDelay
			})
		}
	}
	return false
}

func TestOnlyTheEndOfTheJobExcusesAFault(t *testing.T) {
	at := func(milliseconds int64, kind string, round int) promises.Event {
		return promises.Event{Time: time.UnixMilli(milliseconds), Kind: kind, Attempt: promises.Attempt{Round: round}}
	}
	events := []promises.Event{at(0, "finished", 1), at(1000, "finished", 2), at(1010, "committed", 2), at(2000, "ended", 3)}
	for text, want := range map[string]bool{
		on("finished", 2, killSelf):                  true,
		onNth("finished", 2, 2, killSelf):            false,
		on("finished", 2, `"at": "20ms", `+killSelf): false,
		on("finished", 1, killSelf):                  false,
		on("finished", 0, killSelf):                  false,
		on("sealed", 2, killSelf):                    false,
		on("committed", 0, killSelf):                 false,
		oneRound{round: 2}.kill(4, "finished"):       false,
	} {
		if got := wasDueAtTheEnd(parseFault(t, []byte(text)), events); got != want {
			t.Errorf("%s is excused: %t", text, got)
		}
	}
}
