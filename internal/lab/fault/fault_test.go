package fault

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

type victim wire.Rank

func (v victim) Rank() wire.Rank { return wire.Rank(v) }

const killed victim = -1

func (v victim) Alive() bool { return v != killed }

// fakeLab has some workers, and remembers the victims of each fault.
type fakeLab struct {
	mu      sync.Mutex
	workers int
	hit     [][]victim
}

func (l *fakeLab) Live(identity.Role) (live []victim) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for rank := range victim(l.workers) {
		live = append(live, rank)
	}
	return live
}

func (l *fakeLab) Inject(_ Fault, victims []victim) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hit = append(l.hit, victims)
}

func (l *fakeLab) after(d time.Duration) [][]victim {
	time.Sleep(d)
	synctest.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.hit)
}

func load(t *testing.T, text string) (Schedule, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "faults.json")
	if err := os.WriteFile(path, []byte(text), 0o666); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestWithPausesAFaultFallsAtItsOwnMomentOnly(t *testing.T) {
	const faults = `"faults": [{"on": {"event": "finished", "unsent": true}, "do": "kill", "ranks": [0]}, {"on": {"event": "finished"}, "do": "kill", "ranks": [1]}]}`
	if _, err := load(t, `{`+faults); err == nil {
		t.Error(`"unsent" was taken without "pause"`)
	}
	s, err := load(t, `{"pause": true, `+faults)
	if err != nil || s.Pauses() != "after-finished before-finished" {
		t.Fatal(s.Pauses(), err)
	}
	l := &fakeLab{workers: 2}
	r := Run(t.Context(), s, l)
	for injected, moment := range []event.Moment{"", event.Before, event.After} {
		if r.Observe(&event.Event{Kind: event.Finished, Pause: moment}, 0); !reflect.DeepEqual(append([][]victim{}, l.hit...), [][]victim{{0}, {1}}[:injected]) {
			t.Errorf("at the moment %q the victims are %v", moment, l.hit)
		}
	}
}

func run(t *testing.T, l *fakeLab, faults string) *Runner[victim] {
	t.Helper()
	s, err := load(t, `{"faults": [`+faults+`]}`)
	if err != nil {
		t.Fatal(err)
	}
	return Run(t.Context(), s, l)
}

func TestAFaultWaitsForItsNthEventAndThenRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &fakeLab{workers: 1000}
		r := run(t, l, `{"on": {"event": "shuffled", "round": 3, "nth": 2}, "at": "1s", "every": "1s", "times": 3, "do": "kill", "share": 0.01}`)
		for _, round := range []wire.Round{2, 2, 3} {
			r.Observe(&event.Event{Kind: event.Shuffled, Round: round}, 0)
		}
		if hit := l.after(time.Minute); len(hit) != 0 {
			t.Fatalf("hit %v too early", hit)
		}
		r.Observe(&event.Event{Kind: event.Shuffled, Round: 3}, 0)
		if hit := l.after(2500 * time.Millisecond); len(hit) != 2 || len(hit[0]) != 10 || slices.Equal(hit[0], hit[1]) {
			t.Fatalf("hit %v, want two different tens", hit)
		}
		if hit := l.after(time.Minute); len(hit) != 3 {
			t.Fatalf("hit %d times", len(hit))
		}
	})
}

func TestAFaultWaitsForItsVictim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &fakeLab{workers: 2}
		run(t, l, `{"do": "kill", "ranks": [4]}`)
		l.after(time.Second)
		l.mu.Lock()
		l.workers = 8
		l.mu.Unlock()
		if hit := l.after(time.Second); !reflect.DeepEqual(hit, [][]victim{{4}}) {
			t.Fatalf("hit %v", hit)
		}
	})
}

func TestTheFaultsOfAnEventAreInjectedInOrderBeforeTheNextIsRead(t *testing.T) {
	l := &fakeLab{workers: 4}
	r := run(t, l, `{"on": {"event": "began"}, "do": "kill", "ranks": [2]}, {"on": {"event": "began"}, "do": "kill", "self": true},
		{"on": {"event": "began"}, "do": "kill", "ranks": [1]}`)
	r.Observe(&event.Event{Kind: event.Began}, 3)
	if !reflect.DeepEqual(l.hit, [][]victim{{2}, {3}, {1}}) {
		t.Errorf("hit %v", l.hit)
	}
}

func TestTheLastEventsOfAKilledProcessUseUpNoFaultForTheirWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &fakeLab{workers: 4}
		r := run(t, l, `{"on": {"event": "began"}, "do": "kill", "self": true}, {"on": {"event": "began"}, "do": "kill", "ranks": [1]}`)
		for _, writer := range []victim{killed, 2, 3} {
			r.Observe(&event.Event{Kind: event.Began}, writer)
			synctest.Wait()
		}
		if hit := l.after(time.Second); !reflect.DeepEqual(hit, [][]victim{{1}, {2}}) {
			t.Errorf("hit %v", hit)
		}
	})
}

func TestASeedDrawsTheSameSoundFaultsOfEveryKind(t *testing.T) {
	checkDraw(t, actions, len(actions))
	checkDraw(t, nil, len(actions)-1) // Throttle must be named.
}

func checkDraw(t *testing.T, named []Action, kinds int) {
	s := Schedule{Seed: 7, Random: &Random{Count: 500, Rounds: 5, Actions: named}}
	if !reflect.DeepEqual(s.All(), s.All()) {
		t.Error("one seed gave two draws")
	}
	seen := map[string]bool{}
	for _, f := range s.All() {
		if err := f.Check(); err != nil || f.For == 0 {
			t.Errorf("drew %+v: %v", f, err)
		}
		seen[string(f.Do)], seen[string(f.Role)], seen[string(f.On.Event)] = true, true, true
	}
	if want := kinds + len(roles) + len(startEvents) + len(roundEvents) + 1; len(seen) != want {
		t.Errorf("drew only %v", seen)
	}
}

func TestABadFileIsRefusedByName(t *testing.T) {
	for text, word := range map[string]string{
		`{"faults": [{"do": "maim"}]}`:                   "maim",
		`{"faults": [{"do": "kill", "whom": 3}]}`:        "whom",
		`{"faults": [{"do": "slow", "rate": "fast"}]}`:   "fast",
		`{"faults": [{"do": "flush", "role": "relay"}]}`: "only for workers",
		`{"random": {"count": 1, "actions": ["maim"]}}`:  "random",
	} {
		if _, err := load(t, text); err == nil || !strings.Contains(err.Error(), word) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestRatesAreInBits(t *testing.T) {
	var r Rate
	if err := r.UnmarshalText([]byte("625Mbit")); err != nil || r != 78_125_000 {
		t.Errorf("got %d bytes a second, %v", r, err)
	}
}

func FuzzSchedule(f *testing.F) {
	f.Add([]byte(`{"faults": [{"on": {"event": "saved"}, "at": "1s", "do": "slow", "rate": "10mbit"}], "random": {"count": 3}}`))
	path := filepath.Join(f.TempDir(), "faults")
	f.Fuzz(func(t *testing.T, text []byte) {
		if err := os.WriteFile(path, text, 0o666); err != nil {
			t.Fatal(err)
		}
		Load(path)
	})
}
