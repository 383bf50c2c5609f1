package api_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep"
	"lockstep/locksteptest"
)

// A countingDealer has one rank write the numbers below ten, and each of its workers begin where the seals end.
type countingDealer struct {
	next   int
	worker uint64
}

func (c *countingDealer) Sealed(_ time.Duration, s lockstep.Seal) (err error) {
	c.next, err = strconv.Atoi(string(s.Note))
	return err
}

func (c *countingDealer) Deal(_ time.Duration, ranks []lockstep.RankState) []lockstep.Order {
	if ranks[0].Worker == c.worker {
		return nil
	}
	c.worker = ranks[0].Worker
	return []lockstep.Order{{Rank: 0, Data: fmt.Append(nil, c.next)}}
}

func keepLastOfEachFile(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	next := &lockstep.Plan{Commit: saved.Round > 0}
	for i, s := range saved.Seals {
		if i+1 == len(saved.Seals) || saved.Seals[i+1].Files[0] != s.Files[0] {
			next.Keep = append(next.Keep, i)
		}
	}
	return next, nil
}

func TestWhatAWorkerHasSealedCountsAfterItsDeathAndTheRestDoesNot(t *testing.T) {
	t.Parallel()
	var written atomic.Int32
	program := lockstep.Program{Plan: keepLastOfEachFile, Deal: func(*lockstep.Saved) (lockstep.Dealer, error) { return &countingDealer{}, nil }}
	var out string
	result := killing(t, program, 1, func(ctx context.Context, r *lockstep.Round, job *locksteptest.Job) error {
		from, _ := strconv.Atoi(string(<-r.Orders()))
		f, err := r.Output(ctx, ".txt")
		if out = job.Out; err != nil {
			return err
		}
		defer f.Discard()
		for n := from; n < 10; n++ {
			fmt.Fprint(f, n)
			prefix := f.Cut(int64(n + 1 - from))
			if written.Add(1) == 5 {
				job.Kill(0)
				return ctx.Err()
			}
			if err := <-r.Seal(fmt.Append(nil, n+1), prefix); err != nil {
				return err
			}
		}
		_, err = fmt.Fprint(f, "not sealed")
		f.Cut(0)
		return err
	})
	if text := textIn(out); text != "0123456789" || result.RowsOut != 10 || result.Files != 2 || written.Load() != 11 {
		t.Errorf("the output is %q, as %d rows in %d files, after %d writes", text, result.RowsOut, result.Files, written.Load())
	}
	if left, _ := filepath.Glob(out + "/_lockstep/[sp]*/*"); left != nil {
		t.Errorf("the job has left %v", left)
	}
}

func TestAStepFailsIfItsFileEndsInNoSealOrInOneThatIsNeverSent(t *testing.T) {
	t.Parallel()
	for reason, seals := range map[string]bool{"left an output file open": false, "no more of this": true} {
		step := func(ctx context.Context, r *lockstep.Round) error {
			writing, stop := context.WithCancelCause(ctx)
			defer stop(nil)
			f, err := r.Output(writing, ".txt")
			if err != nil {
				return err
			}
			stop(errors.New("no more of this"))
			if whole := f.End(0); seals {
				r.Seal(nil, whole)
			}
			return nil
		}
		failWith(t, locksteptest.Run(t, lockstep.Program{Name: "test", Step: step, Plan: keepLastOfEachFile}, locksteptest.Options{Ranks: 1}), "failed", reason)
	}
}

func TestAPlanThatForgetsSealedFilesFailsTheJob(t *testing.T) {
	program := lockstep.Program{Name: "forgetful", Step: func(ctx context.Context, r *lockstep.Round) error {
		f, err := r.Output(ctx, ".txt")
		if err != nil {
			return err
		}
		return <-r.Seal(nil, f.End(0))
	}, Plan: func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		return &lockstep.Plan{Commit: s.Round > 0}, nil
	}}
	if _, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 1}).Wait(); !strings.Contains(fmt.Sprint(err), "Keep is nil") {
		t.Errorf("it ended with %v", err)
	}
}

func TestADeferredDiscardLeavesASealAlone(t *testing.T) {
	t.Parallel()
	text := strings.Repeat("a", 1<<20)
	step := func(ctx context.Context, r *lockstep.Round) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var prefixes []lockstep.Prefix
		for range 4 {
			f, err := r.Output(ctx, ".txt")
			if err != nil {
				return err
			}
			defer f.Discard()
			fmt.Fprint(f, text)
			prefixes = append(prefixes, f.End(1))
		}
		r.Seal(nil, prefixes...)
		return nil
	}
	job := locksteptest.Run(t, lockstep.Program{Name: "test", Step: step, Plan: keepLastOfEachFile}, locksteptest.Options{Ranks: 2})
	if result, err := job.Wait(); err != nil || result.RowsOut != 8 || len(textIn(job.Out)) != 8*len(text) {
		t.Errorf("the output has %d of %d bytes: %v", len(textIn(job.Out)), 8*len(text), err)
	}
}

func TestOnlyWithdrawExcusesASealThatIsNeverSent(t *testing.T) {
	t.Parallel()
	run := func(end func(*lockstep.Round, *lockstep.File)) *locksteptest.Job {
		step := func(ctx context.Context, r *lockstep.Round) error {
			writing, stop := context.WithCancelCause(ctx)
			defer stop(nil)
			f, err := r.Output(writing, ".txt")
			if err != nil {
				return err
			}
			stop(errors.New("no more of this"))
			r.Seal(nil, f.End(1))
			end(r, f)
			return nil
		}
		return locksteptest.Run(t, lockstep.Program{Name: "test", Step: step, Plan: keepLastOfEachFile}, locksteptest.Options{Ranks: 1})
	}
	failWith(t, run(func(_ *lockstep.Round, f *lockstep.File) { f.Discard() }), "failed", "no more of this")
	failWith(t, run(func(r *lockstep.Round, f *lockstep.File) {
		f.Withdraw()
		r.Seal(nil, lockstep.Prefix{})
	}), "failed", "none of its files")
	if result, err := run(func(_ *lockstep.Round, f *lockstep.File) { f.Withdraw() }).Wait(); err != nil || result.Files != 0 {
		t.Errorf("after Withdraw the job ends with %+v and %v", result, err)
	}
}
