package queries_test

import (
	"context"
	"errors"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
	"lockstep/query"
	"lockstep/test/duck"
	"lockstep/test/queries"
)

// Every round is planned as after two crashes. So the job also must not go back to a ration that it has found too small.
func TestCrashesDoNotTakeTheRoomThatOneGroupNeeds(t *testing.T) {
	withTables(t, map[string]string{"t": "SELECT i AS k, if(i % 20000 = 7, repeat(md5(i::VARCHAR), 120000), '') AS s FROM range(100000) _(i)"}, func(j judge) {
		const text, mostRounds = "SELECT min(s) FILTER (WHERE s <> '') a, max(s) b FROM t", 30
		program := query.Program
		program.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
			if s.Round > mostRounds {
				return nil, lockstep.Fatal(errors.New("the job goes round in circles"))
			}
			next, err := query.Program.Plan(ctx, s)
			for crashes := 0; crashes < 2 && err == nil && !next.Commit; crashes++ {
				again, last := *s, next
				again.Reports, again.Plan, again.Crashed = nil, last.Last(), true
				if next, err = query.Program.Replan(ctx, &again); err == nil {
					next.Discard, next.DiscardAll, next.SparedRounds = last.Discard, last.DiscardAll, last.SparedRounds
				}
			}
			return next, err
		}
		args := query.Args{SQL: text, Tables: map[string]query.Table{"t": {URL: j.files["t"]}}}
		job := locksteptest.Run(t, program, locksteptest.Options{Ranks: 2, Memory: 256 << 20, Args: args.Encode()})
		if _, err := job.Wait(); err != nil {
			t.Fatal(err)
		}
		if err := (queries.Query{Text: text}).Compare(j.db, "FROM "+duck.Table(job.Out)); err != nil {
			t.Error(err)
		}
	})
}
