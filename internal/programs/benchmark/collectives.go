// Package benchmark times the collectives, and checks every byte that they
// move. It is an ordinary program with one round for each test.
package benchmark

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lockstep"
)

// Collectives is the program. Its results are in the report's notes.
var Collectives = lockstep.Program{Name: "bench-collectives", Inputs: lockstep.NoInputs, Plan: plan, Step: step}

const note = "collectives"

const (
	// mostRepeats is how many calls' times fit in the one reduction that compares them.
	mostRepeats = 256 << 20 / wordSize
	// mostHeld is more than any worker can hold.
	mostHeld = 1 << 40
)

// Args says what to measure.
type Args struct {
	Tests    []string      `json:"tests"`      // one may come twice
	Repeats  int           `json:"repeats"`    // calls of each small collective
	Size     int64         `json:"size"`       // bytes that a rank gives to a small collective
	AllToAll int64         `json:"all_to_all"` // bytes that each rank sends in all
	Incast   int64         `json:"incast"`     // bytes that rank 0 receives in all
	Batch    int64         `json:"batch"`      // the most bytes in one batch
	Array    int64         `json:"array"`      // bytes of floats in the tests of arrays
	Silence  time.Duration `json:"silence"`
}

// Result is what one test measured. A call lasts as long as it does on the
// rank where it is slowest.
type Result struct {
	Test   string  `json:"test"`
	Calls  int     `json:"calls"`
	Median float64 `json:"median_seconds"`
	P99    float64 `json:"p99_seconds"`

	// The rest is for the tests that stream, and leaves out what a rank sends itself.
	// For an array, Bytes is the least that any algorithm moves, as a ring does.
	Bytes    int64   `json:"bytes,omitempty"`
	Rate     float64 `json:"receiver_bytes_per_second,omitempty"`
	LinkUse  float64 `json:"link_use,omitempty"`              // Rate as a share of the link's, if that is known
	PeakRate float64 `json:"peak_bytes_per_second,omitempty"` // in the link test
}

// test measures one thing. Every rank runs it, and gets the same result.
type test func(context.Context, *lockstep.Round, Args) (Result, error)

// Defaults returns arguments that run every test briefly, except for link, which cannot be brief.
// Name link among the tests to learn a link's rate once its burst is used up. It only measures, so it has no gain.
// journal/doctor.md has why a brief test cannot tell.
func Defaults() Args {
	return Args{
		Tests:   []string{"barrier", "broadcast", "gather", "all-gather", "reduce", "all-reduce", "deliver", "array-broadcast", "array-all-reduce", "all-to-all", "fetch", "look-up", "incast", "silence"},
		Repeats: 100, Size: 64, AllToAll: 32 << 20, Incast: 128 << 20, Array: 16 << 20, Batch: 256 << 10, Silence: time.Second,
	}
}

// Results finds the results among a report's notes.
func Results(notes map[string]any) (results []Result, err error) {
	encoded, err := json.Marshal(notes[note])
	if err == nil {
		err = json.Unmarshal(encoded, &results)
	}
	return results, err
}

var tests = map[string]test{
	"barrier":          repeated(barrier),
	"broadcast":        repeated(broadcast),
	"gather":           repeated(gather),
	"all-gather":       repeated(allGather),
	"reduce":           repeated(reduce),
	"all-reduce":       repeated(allReduce),
	"deliver":          repeated(deliver),
	"array-broadcast":  broadcastArray,
	"array-all-reduce": allReduceArray,
	"all-to-all":       allToAll,
	"fetch":            fetch,
	"look-up":          lookUp,
	"incast":           incast,
	"silence":          silence,
	"link":             link,
}

func (a Args) check() error {
	for _, name := range a.Tests {
		if tests[name] == nil {
			return fmt.Errorf("there is no test %q: choose from %s", name, strings.Join(slices.Sorted(maps.Keys(tests)), ", "))
		}
	}
	if a.Repeats < 1 || min(a.Size, a.Array, a.Batch) < wordSize {
		return fmt.Errorf("the benchmark needs at least one repeat, and sizes of at least %d bytes", wordSize)
	}
	if a.Repeats > mostRepeats {
		return fmt.Errorf("the benchmark can time at most %d repeats", mostRepeats)
	}
	if batch := min(a.Batch, max(a.AllToAll, a.Incast)); max(a.Size, a.Array, batch) > mostHeld {
		return fmt.Errorf("no worker can hold a value, an array or a batch of over %d GiB", mostHeld>>30)
	}
	return nil
}

func plan(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	var args Args
	if err := json.Unmarshal(saved.Args, &args); err != nil {
		return nil, lockstep.Refuse(err)
	}
	if err := args.check(); err != nil {
		return nil, lockstep.Refuse(err)
	}
	var results []json.RawMessage
	if saved.Round > 0 {
		if err := json.Unmarshal(saved.Plan.State, &results); err != nil {
			return nil, err
		}
		results = append(results, saved.Reports[0])
	}
	if saved.Round == len(args.Tests) {
		return &lockstep.Plan{Commit: true, Notes: map[string]any{note: results}}, nil
	}
	state, err := json.Marshal(results)
	name := args.Tests[saved.Round]
	return &lockstep.Plan{Label: name, Common: []byte(name), State: state}, err
}

func step(ctx context.Context, r *lockstep.Round) error {
	name := string(r.Common())
	var args Args
	if err := json.Unmarshal(r.Args(), &args); err != nil {
		return lockstep.Fatal(err)
	}
	if r.Number() == 1 {
		// The first round begins while links are punched, which no test should time.
		if err := wordForEach(r).move(ctx, r); err != nil {
			return err
		}
	}
	result, err := tests[name](ctx, r, args)
	if err != nil || r.Rank() != 0 {
		return err
	}
	result.Test = name
	encoded, err := json.Marshal(result)
	r.Report(encoded)
	return err
}

// timed makes a number of calls, each after a barrier, and sums up their times.
func timed(ctx context.Context, r *lockstep.Round, calls int, call func(n int) error) (Result, error) {
	times := make([]uint64, calls)
	for n := range times {
		if err := r.Barrier(ctx); err != nil {
			return Result{}, err
		}
		start := time.Now()
		if err := call(n); err != nil {
			return Result{}, err
		}
		times[n] = uint64(time.Since(start))
	}
	// A rank that is done early must not disturb those that are not.
	if err := r.Barrier(ctx); err != nil {
		return Result{}, err
	}
	slowest, err := r.AllReduce(ctx, pack(times), wordwise(func(a, b uint64) uint64 { return max(a, b) }))
	if err != nil {
		return Result{}, err
	}
	times = unpack(slowest)
	slices.Sort(times)
	percentile := func(p int) float64 { return time.Duration(times[(calls*p+99)/100-1]).Seconds() }
	return Result{Calls: calls, Median: percentile(50), P99: percentile(99)}, nil
}
