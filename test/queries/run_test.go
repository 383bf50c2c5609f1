package queries_test

import (
	"context"
	dbsql "database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep"
	"lockstep/locksteptest"
	"lockstep/query"
	"lockstep/test/duck"
	"lockstep/test/queries"
)

// The outcomes of a job that are no difference, besides same. Which rows meet an expression that may fail depends on the plan.
const (
	duckFails = "fails on the data in DuckDB only"
	bothFail  = "fails on the data in both"
	weFail    = "fails on a value that its text computes, and that DuckDB skips"
)

// requireFewExcuses bounds the failures that only our own binder excuses, since a bug in that would excuse itself.
func requireFewExcuses(t *testing.T, outcomes map[string]uint64) {
	if outcomes[weFail] > 3+outcomes[same]/50 {
		t.Errorf("%d queries failed that DuckDB answers, and %d were answered", outcomes[weFail], outcomes[same])
	}
}

func (j judge) start(t *testing.T, text string, options locksteptest.Options) *locksteptest.Job {
	args := query.Args{SQL: text, Tables: map[string]query.Table{}}
	for name, path := range j.files {
		args.Tables[name] = query.Table{URL: path}
	}
	options.Args = args.Encode()
	return locksteptest.Run(t, query.Program, options)
}

// run runs a query as a job, and compares the output with DuckDB's answer. Meanwhile, if not nil, runs beside the job.
func (j judge) run(t *testing.T, q queries.Query, options locksteptest.Options, meanwhile func(*locksteptest.Job)) (outcome string) {
	job := j.start(t, q.Text, options)
	defer os.RemoveAll(job.Out)
	if meanwhile != nil {
		meanwhile(job)
	}
	result, err := job.Wait()
	if mismatches := result.Notes["mismatches"]; mismatches != nil {
		err = fmt.Errorf("a step began again: %v", mismatches)
	}
	if err == nil {
		outcome, err = same, j.checkOutput(j.withUsingKept(q), "FROM "+duck.Table(job.Out))
	}
	switch {
	case errors.Is(err, queries.ErrFails):
		return duckFails
	case err != nil && outcome == "" && badConstant.MatchString(err.Error()) && j.failsAsWritten(t, q.Text):
		if j.fails(q.Text) {
			return bothFail
		}
		t.Logf("%s\n%v", q.Text, err)
		return weFail
	}
	if err != nil {
		t.Errorf("on %d ranks\n%s\n%v", options.Ranks, q.Text, err)
		return ""
	}
	return outcome
}

// withUsingKept returns the query in a spelling in which DuckDB forgets no USING, unless clashing names spoil that.
func (j judge) withUsingKept(q queries.Query) queries.Query {
	if q.UsingKept == "" {
		return q
	}
	if _, _, err := queries.Describe(j.db, q.UsingKept); err == nil {
		q.Text = q.UsingKept
	}
	return q
}

// failsAsWritten reports whether DuckDB fails on the data if it computes each clause of a query in full, where the text has it.
// Only then may a job fail. DuckDB's own plan is no guide: it skips some of those values, and computes others.
func (j judge) failsAsWritten(t *testing.T, text string) bool {
	bound, err := j.bind(text)
	must(t, err)
	defer j.fails("PRAGMA enable_optimizer")
	return slices.ContainsFunc(clausesOf(bound.Root), func(clause string) bool { return j.fails("PRAGMA disable_optimizer;\n" + clause) })
}

func (j judge) fails(text string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	_, err := j.db.ExecContext(ctx, text)
	return err != nil && dataError.MatchString(err.Error())
}

func (j judge) checkOutput(q queries.Query, output string) error {
	names, types, err := queries.Describe(j.db, q.Text)
	if err != nil {
		return fmt.Errorf("%w: %w", queries.ErrFails, err)
	}
	for i := range types {
		types[i] = strings.NewReplacer("HUGEINT", "DECIMAL(38,0)", "NULL", "INTEGER").Replace(types[i])
	}
	if gotNames, gotTypes, err := queries.Describe(j.db, output); err != nil || !slices.Equal(gotNames, names) || !slices.Equal(gotTypes, types) {
		return errors.Join(err, fmt.Errorf("the columns are %q %q, not %q %q", gotNames, gotTypes, names, types))
	}
	return q.Compare(j.db, output)
}

func TestDrawnQueriesAreAnsweredAsDuckDBAnswersThem(t *testing.T) {
	const each = 40
	var mu sync.Mutex
	outcomes := map[string]uint64{}
	t.Cleanup(func() {
		if t.Log(outcomes); outcomes[same] < each/2**seeds {
			t.Error("under half of the queries were compared in full")
		}
		requireFewExcuses(t, outcomes)
	})
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			must(t, duck.Session(func(db *dbsql.DB) error {
				g, faults := queries.New(seed), rand.New(rand.NewPCG(seed, 0))
				files, err := g.Load(db, t.TempDir())
				must(t, err)
				j := newJudge(t, db, files)
				for i := range each {
					q, ranks := g.Query(), []int{1, 3, 8}[i%3]
					if j.checkRefusal(t, q) {
						continue
					}
					var meanwhile func(*locksteptest.Job)
					if after, rank := time.Duration(faults.IntN(200))*time.Millisecond, faults.IntN(ranks); i%5 == 0 {
						meanwhile = func(job *locksteptest.Job) {
							time.Sleep(after)
							job.Kill(lockstep.Rank(rank))
						}
					}
					t.Run(fmt.Sprint(i), func(t *testing.T) {
						outcome := j.run(t, q, locksteptest.Options{Ranks: ranks}, meanwhile)
						mu.Lock()
						defer mu.Unlock()
						outcomes[outcome]++
					})
				}
				return nil
			}))
		})
	}
}

// Each has a row that would fail, which its text keeps from the expression.
func TestAMovedExpressionFailsOnNoOtherRows(t *testing.T) {
	withTables(t, map[string]string{
		"t": "SELECT i AS k, if(i = 3, 'x', i::VARCHAR) AS s, if(i = 3, 2147483647, i)::INT AS n FROM range(200) _(i)",
		"u": "SELECT i % 50 * 2 AS k FROM range(3000) _(i)",
		"v": "SELECT i AS j, i::INT AS m FROM range(9) _(i)",
	}, func(j judge) {
		for text := range strings.Lines(`SELECT k FROM t JOIN u USING (k) WHERE s::INT < 9
			SELECT k FROM t JOIN u USING (k) WHERE n * 2 < 9 OR n + 1 > 90
			SELECT k FROM t SEMI JOIN u USING (k) WHERE s::INT < 9
			SELECT u.k, s FROM u LEFT JOIN t ON t.k = u.k AND s::INT < 9
			SELECT k FROM t JOIN u USING (k) JOIN v ON s::INT = j
			SELECT k FROM t JOIN u USING (k) JOIN v ON t.k = j AND n + m < 9
			SELECT k FROM t JOIN u USING (k) JOIN v ON t.k = j WHERE m BETWEEN n - 1 AND n + 1
			SELECT k FROM t JOIN v ON t.k = j JOIN u USING (k) WHERE m BETWEEN n - 1 AND n + 1 AND j BETWEEN n - 1 AND n + 1
			SELECT k FROM t JOIN u USING (k) WHERE s::INT IN (SELECT j FROM v)
			SELECT k FROM t, v WHERE k % 2 = 0 AND s::INT = j
			SELECT k FROM (SELECT k, s FROM t GROUP BY ALL HAVING max(n) < 99) WHERE s::INT < 9`) {
			if j.failsAsWritten(t, text) {
				t.Errorf("%s\na drawn query like this would be allowed to fail", text)
			}
			// DuckDB may fail on some of them, and the answer is the same without that row.
			want := queries.Query{Text: "WITH t AS MATERIALIZED (FROM main.t WHERE k <> 3 LIMIT 999) " + text}
			job := j.start(t, text, locksteptest.Options{Ranks: 2})
			_, err := job.Wait()
			if err == nil {
				err = j.checkOutput(want, "FROM "+duck.Table(job.Out))
			}
			if err != nil {
				t.Errorf("%s\n%v", text, err)
			}
		}
	})
}

func TestAQueryThatIsStoppedAfterEachRoundIsResumed(t *testing.T) {
	withTables(t, small, func(j judge) {
		q := queries.Query{Text: "SELECT k, count(DISTINCT s), sum(u.a) FROM t FULL JOIN u USING (k) GROUP BY k ORDER BY k", Ordered: true}
		args := query.Args{SQL: q.Text, Tables: map[string]query.Table{"t": {URL: j.files["t"]}, "u": {List: []string{j.files["u"]}}}}
		job := lockstep.Job{Out: t.TempDir(), RunID: "night", Workers: 2, Platform: new(lockstep.InProcess)}
		planned, err := query.DryRun(t.Context(), args, job)
		if written, _ := os.ReadDir(job.Out); err != nil || planned.Estimate == nil || len(written) > 0 {
			t.Fatalf("the dry run estimated %v, wrote %v, and ended with %v", planned.Estimate, written, err)
		}

		job.Program, job.Args = query.Program, args.Encode()
		stops := 0
		for ; stops < 50; stops++ {
			ctx, stop := context.WithCancel(t.Context())
			last := stops + 1
			job.Workers, job.Platform = 1+stops%3, new(lockstep.InProcess)
			job.Program.Step = func(step context.Context, r *lockstep.Round) error {
				if r.Number() <= last {
					return query.Program.Step(step, r)
				}
				stop()
				<-step.Done()
				return step.Err()
			}
			_, err = lockstep.Run(ctx, job)
			stopped := ctx.Err() != nil
			if stop(); !stopped {
				break
			}
		}
		must(t, err)
		must(t, j.checkOutput(q, "FROM "+duck.Table(job.Out)))
		args.Codec = "auto"
		if again, err := query.Run(t.Context(), args, job); err != nil || !again.AlreadyFinished || stops == 0 || stops != again.RoundsSaved-1 {
			t.Errorf("after %d stops in %d rounds, the job is %s: %v", stops, again.RoundsSaved, again.Status, err)
		}
	})
}
