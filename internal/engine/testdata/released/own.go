// This program wrote own/ and unfinished/ in each archive: see released_test.go.
package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"lockstep"
)

func main() {
	lockstep.Main(lockstep.Program{
		Name: "own", Version: "1",
		Plan: func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
			shared := []int{1, 2}
			switch {
			case s.Round == 0:
				return &lockstep.Plan{Label: "first", Notes: map[string]any{"a": shared, "b": shared, "took": time.Second, "rounds": 0}}, nil
			case s.Round == 1:
				return &lockstep.Plan{Label: "second", Notes: map[string]any{"struct": &struct{ N int }{7}, "rounds": 1}}, nil
			case string(s.Args) == "fail":
				return nil, errors.New("stop")
			}
			return &lockstep.Plan{Commit: true, Notes: map[string]any{"sum": int64(math.MaxInt64), "rounds": 2}}, nil
		},
		Step: func(ctx context.Context, r *lockstep.Round) error {
			f, err := r.Output(ctx, ".txt")
			if err != nil {
				return err
			}
			fmt.Fprintln(f, r.Number(), r.Rank())
			return f.Commit(1)
		},
	})
}
