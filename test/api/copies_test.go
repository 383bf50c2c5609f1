package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep"
	"lockstep/locksteptest"
)

func TestWhatIsLoadedSharesNoMemoryWithWhatWasSaved(t *testing.T) {
	for name, o := range map[string]locksteptest.Options{
		"from memory":    {Ranks: 1},
		"from the store": {Ranks: 1, Kills: []locksteptest.Kill{{Rank: 0, Round: 2, BeforeStep: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			succeed(t, locksteptest.Run(t, lockstep.Program{Name: "test", Plan: rounds(2), Step: func(ctx context.Context, r *lockstep.Round) error {
				if r.Number() == 1 {
					both := []byte("headtail")
					r.Save("current", both)
					r.Save("previous", both)
					r.Save("head", both[:4])
					r.Save("tail", both[4:])
					r.Save("empty", nil)
					return nil
				}
				load := func(name string) []byte {
					state, _ := r.Load(ctx, name)
					return state
				}
				copy(load("current"), "11111111")
				head := append(load("head"), "more"...)
				if got := fmt.Sprintf("%s %s %s %t", load("previous"), head, load("tail"), load("empty") != nil); got != "headtail headmore tail true" {
					return lockstep.Fatal(errors.New(got))
				}
				return nil
			}}, o))
		})
	}
}

func TestStateIsLoadedAsItWasSavedAlsoIfTheStepReusesItsBuffer(t *testing.T) {
	for _, memory := range []int64{1 << 30, 1 << 20} { // with room for a copy, and without
		state := make([]byte, 1<<17)
		_, err := locksteptest.Run(t, lockstep.Program{Name: "test", Plan: rounds(2), Step: func(ctx context.Context, r *lockstep.Round) error {
			if r.Number() == 1 {
				r.Save("state", state)
				return nil
			}
			state[0] = 1
			got, err := r.Load(ctx, "state")
			if err == nil && got[0] != 0 {
				return lockstep.Fatal(errors.New("it has changed"))
			}
			return err
		}}, locksteptest.Options{Ranks: 1, Memory: memory}).Wait()
		if err != nil {
			t.Error(err)
		}
	}
}

// The program writes over all that it is given and all that it has returned, and the store then
// loses a file of round 2, so that the job goes back to what the coordinator remembers.
func TestAProgramCannotChangeWhatTheSystemRemembers(t *testing.T) {
	out, buffer := t.TempDir(), []byte{0}
	var lose sync.Once
	spoilAll := func(all ...[]byte) {
		for _, data := range all {
			clear(data)
		}
	}
	program := lockstep.Program{
		Name: "test",
		Inputs: func(_ context.Context, args []byte) ([]lockstep.Input, any, error) {
			spoilAll(args)
			return nil, nil, nil
		},
		Plan: func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
			buffer[0] = '1'
			if s.Plan != nil {
				if string(s.Args) != "a" || s.Reports[0][0] != s.Plan.State[0] {
					return nil, fmt.Errorf("the plan was given %+v", s)
				}
				buffer[0] = s.Plan.State[0] + 1
				spoilAll(s.Args, s.Plan.State, s.Plan.Common, s.Plan.Shares[0], s.Reports[0])
			}
			return &lockstep.Plan{State: buffer, Common: buffer, Shares: [][]byte{buffer}, Commit: buffer[0] > '4'}, nil
		},
		Step: func(ctx context.Context, r *lockstep.Round) error {
			if r.Number() == 4 {
				lose.Do(func() { damage(t, out, "staged/part-00000-0002-*", os.Remove) })
			}
			f, err := r.Output(ctx, ".txt")
			if err != nil {
				return err
			}
			fmt.Fprintf(f, "%s%s%s ", r.Args(), r.Common(), r.Share())
			r.Report(r.Common())
			spoilAll(r.Args(), r.Common(), r.Share())
			return f.Commit(1)
		},
	}
	succeed(t, locksteptest.Run(t, program, locksteptest.Options{Ranks: 1, Out: out, Args: []byte("a")}))
	if got := textIn(out); got != "a11 a22 a33 a44 " {
		t.Errorf("the files have %q", got)
	}
}

func TestAPlanIsGivenTheSameLastPlanWhetherOrNotItWasReadFromTheLog(t *testing.T) {
	type custom struct{ N int }
	first := lockstep.Plan{Label: "M\xfcller", State: []byte("state"), Notes: map[string]any{
		"int": 5, "float": 5.0, "sum": int64(math.MaxInt64), "took": time.Second, "none": nil, "empty": []string{},
		"M\xfcller": []string{"M\xf6ller"}, "nested": map[string]any{"n": uint8(1)}, "custom": custom{1},
		"by rank": map[int]int32{1: 2}, "times": []time.Duration{1}, "lists": map[string][]string{"a": {"b"}}, "rows": [][]int{{1}}, "no map": map[string]int(nil),
		"some empty": map[string][]int{"a": {}, "b": nil, "c": {1}}, "some nil": []map[string]int{nil, {}},
	}}
	first.Common, first.Shares, first.ReplaceSlow = []byte("common"), [][]byte{[]byte("share")}, true
	first.Done, first.Total, first.Takes, first.Left, first.MaxRows, first.Memory = 1, 2, 3, 4, 5, 6
	want := first
	want.Notes = nil

	o, stop := locksteptest.Options{Ranks: 1, Out: t.TempDir()}, errors.New("stop")
	program := once(returnEarly)
	program.Inputs = lockstep.NoInputs
	program.Plan = func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		if s.Plan == nil {
			return &first, nil
		}
		if !reflect.DeepEqual(*s.Plan.Again(), want) {
			t.Errorf("the plan was given\n%#v, not\n%#v", *s.Plan, want)
		}
		return &lockstep.Plan{Commit: true}, stop
	}
	failWith(t, locksteptest.Run(t, program, o), "failed", "stop")
	stop = nil
	for range 2 { // The second reads the stored report.
		result := succeed(t, locksteptest.Run(t, program, o))
		if result.Notes["sum"] != json.Number("9223372036854775807") || result.Notes["int"] != 5.0 {
			t.Errorf("the result has the notes %#v", result.Notes)
		}
		for _, note := range []string{`"sum":9223372036854775807`, `"empty":[]`, `M\\xf6ller`} {
			if !strings.Contains(string(result.Report), note) {
				t.Errorf("the report lacks %s: %s", note, result.Report)
			}
		}
	}
}

func TestALastPlanHasAllOfAPlanButItsNotes(t *testing.T) {
	for field := range reflect.TypeFor[lockstep.Plan]().Fields() {
		if _, has := reflect.TypeFor[lockstep.LastPlan]().FieldByName(field.Name); has == (field.Name == "Notes" || field.Name == "Stalled" || field.Name == "Keep" || field.Name == "Discard" || field.Name == "DiscardAll" || field.Name == "SparedRounds" || field.Name == "Commit") {
			t.Errorf("it has %s: %v", field.Name, has)
		}
	}
}

func TestNotesThatJSONCannotHoldFailTheJobAndSaySo(t *testing.T) {
	ring := map[string]any{"name": "M\xfcller"}
	ring["next"] = ring
	var deep any
	for range 20_000 { // JSON is read to a depth of 10,000.
		deep = []any{deep}
	}
	for _, note := range []any{math.NaN(), ring, deep} {
		failWith(t, locksteptest.Run(t, noting(note), locksteptest.Options{Ranks: 1}), "failed", "notes cannot be written as JSON")
	}
}

// noting is a program whose last plan has a note.
func noting(note any) lockstep.Program {
	program := once(returnEarly)
	program.Plan = func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		if s.Round == 0 {
			return &lockstep.Plan{}, nil
		}
		return &lockstep.Plan{Commit: true, Notes: map[string]any{"note": note}}, nil
	}
	return program
}

func TestWhatJSONHidesOfANoteDoesNotReachTheLog(t *testing.T) {
	type account struct {
		Name     string
		Password string `json:"-"`
		token    string
	}
	out := t.TempDir()
	succeed(t, locksteptest.Run(t, noting(&account{"M\xfcller", "hidden", "hidden"}), locksteptest.Options{Ranks: 1, Out: out}))
	entries, _ := filepath.Glob(out + "/_lockstep/*/log/*")
	var log string
	for _, entry := range entries {
		data, _ := os.ReadFile(entry)
		log += string(data)
	}
	if !strings.Contains(log, "ller") || strings.Contains(log, "hidden") {
		t.Errorf("the log is %s", log)
	}
}

// sendFromOneBuffer has rank 0 send two batches to a rank from the same memory, which Send forbids.
// Nothing is read until both are sent.
func sendFromOneBuffer(to lockstep.Rank) lockstep.Program {
	return once(func(ctx context.Context, r *lockstep.Round) error {
		var got []byte
		sent := make(chan struct{})
		err := r.AllToAll(ctx, func(ctx context.Context, out *lockstep.Sender) (err error) {
			defer close(sent)
			buffer := []byte{0}
			for n := 0; n < 2 && r.Rank() == 0 && err == nil; n++ {
				buffer[0] = "ab"[n]
				err = out.Send(ctx, to, buffer)
			}
			return err
		}, func(ctx context.Context, in *lockstep.Receiver) error {
			<-sent
			return lockstep.EachBatch(func(_ lockstep.Rank, data []byte) error {
				got = append(got, data...)
				return nil
			})(ctx, in)
		})
		if err == nil && r.Rank() == to && string(got) != "ab" {
			return lockstep.Fatal(fmt.Errorf("it received %q", got))
		}
		return err
	})
}

func TestABatchToOneselfArrivesAsItWasSent(t *testing.T) {
	for _, exchange := range []lockstep.Exchange{lockstep.ExchangeDirect, lockstep.ExchangeStore} {
		succeed(t, locksteptest.Run(t, sendFromOneBuffer(0), locksteptest.Options{Ranks: 1, Exchange: exchange}))
	}
}

func TestABatchThatChangesOnItsWayToTheStoreIsNotDelivered(t *testing.T) {
	job := locksteptest.Run(t, sendFromOneBuffer(1), locksteptest.Options{Ranks: 2, Exchange: lockstep.ExchangeStore})
	failWith(t, job, "failed", "changed one after it had sent it")
}

func TestANoteKeepsBytesThatAreNotUTF8WhereverTheyAre(t *testing.T) {
	program := once(returnEarly)
	program.Plan = func(context.Context, *lockstep.Saved) (*lockstep.Plan, error) {
		return &lockstep.Plan{Commit: true, Notes: map[string]any{
			"struct": &struct{ Name string }{"M\xfcller"}, "array": [1]string{"M\xf6ller"}, "by number": map[int]string{1: "M\xe4ller"},
		}}, nil
	}
	report := string(succeed(t, locksteptest.Run(t, program, locksteptest.Options{Ranks: 1})).Report)
	for _, name := range []string{`M\\xfcller`, `M\\xf6ller`, `M\\xe4ller`} {
		if !strings.Contains(report, name) {
			t.Errorf("the report lacks %s: %s", name, report)
		}
	}
}
