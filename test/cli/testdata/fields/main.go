// Fields is a program with all the fields that a submitter uses.
package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"lockstep"
	"lockstep/store"
)

func check(_ context.Context, saved *lockstep.Saved) error {
	fmt.Print("checking for ", saved.Ranks, " ranks")
	if string(saved.Args) == "panic" {
		panic("the check panics")
	}
	return map[string]error{
		"no\xff": errors.New("wrong arguments"),
		"fatal":  lockstep.Fatal(errors.New("the check fails")),
		"outage": fmt.Errorf("the check cannot read: %w", store.ErrUnavailable),
	}[string(saved.Args)]
}

func forecast(ctx context.Context, saved *lockstep.Saved) (lockstep.Forecast, error) {
	return func(int) (*lockstep.Work, error) {
		return &lockstep.Work{Rounds: 1, Phases: []lockstep.Phase{{CPU: 1000 * time.Hour}}, Notes: map[string]any{"hours": 1000, "sizes": map[string]int{"left": 1}}}, nil
	}, check(ctx, saved)
}

func step(ctx context.Context, r *lockstep.Round) error {
	file, err := r.Output(ctx, ".txt")
	if err != nil {
		return err
	}
	return file.Commit(1)
}

func main() {
	spellings := func([]byte) iter.Seq[[]byte] { return slices.Values([][]byte{[]byte("y"), []byte("yes")}) }
	lockstep.Main(lockstep.Program{
		Name: "fields", Version: "1", Elastic: true, Inputs: lockstep.NoInputs, Check: check, Forecast: forecast, Spellings: spellings, Step: step,
	})
}
