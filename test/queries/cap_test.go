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

// afterCrashes runs a query on two workers of 256 MiB, and plans every round as after two crashes.
// So the job also must not go back to a cap on memory that it has found too small.
func (j judge) afterCrashes(t *testing.T, mostRounds int, text string) {
	t.Helper()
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
				next.Keep, next.DiscardAll, next.SparedRounds = last.Keep, last.DiscardAll, last.SparedRounds
			}
		}
		return next, err
	}
	args := query.Args{SQL: text, Tables: map[string]query.Table{}}
	for name, file := range j.files {
		args.Tables[name] = query.Table{URL: file}
	}
	job := locksteptest.Run(t, program, locksteptest.Options{Ranks: 2, Memory: 256 << 20, Args: args.Encode()})
	_, err := job.Wait()
	if err == nil {
		err = queries.Query{Text: text}.Compare(j.db, "FROM "+duck.Table(job.Out))
	}
	if err != nil {
		t.Error(err)
	}
}

const fewLongStrings = "SELECT i AS k, if(i % 20000 = 7, repeat(md5(i::VARCHAR), 120000), '') AS s FROM range(100000) _(i)"

func TestCrashesDoNotTakeTheRoomThatOneGroupNeeds(t *testing.T) {
	withTables(t, map[string]string{"t": fewLongStrings}, func(j judge) {
		j.afterCrashes(t, 30, "SELECT min(s) FILTER (WHERE s <> '') a, max(s) b FROM t")
	})
}

func TestLargeGroupsThatAreSpilledAfterACrashAreReadBack(t *testing.T) {
	withTables(t, map[string]string{"t": fewLongStrings}, func(j judge) {
		j.afterCrashes(t, 500, "SELECT k % 3 g, min(s) FILTER (WHERE s <> '') a, max(s) b FROM t GROUP BY g")
	})
}

// The partners of the key -1 fit a lookup's wave only in the workers' real memory.
func TestACrashDoesNotSendARowOnItsWayThatIsTooLargeForThat(t *testing.T) {
	withTables(t, map[string]string{
		"t": "SELECT i AS id, if(i = 5, -1, i % 5000) AS k, if(i = 7, repeat('x', 9000000), repeat(md5(i::VARCHAR), 4)) AS s FROM range(30000) _(i)",
		"u": "SELECT if(i < 5000, i, -1) AS k, repeat(md5(i::VARCHAR), if(i < 5000, 1, 20)) AS v FROM range(9000) _(i)",
	}, func(j judge) {
		j.afterCrashes(t, 500, "SELECT id, s, v FROM t FULL JOIN u USING (k)")
	})
}
