package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep"
	"lockstep/locksteptest"
	"lockstep/store"
)

// postedBy waits for the object that a rank posts.
func postedBy(ctx context.Context, r *lockstep.Round, rank lockstep.Rank) (o lockstep.Object, share []byte, err error) {
	for {
		share, note, err := r.About(ctx, rank)
		if err != nil {
			return o, nil, err
		}
		if note != nil {
			err = json.Unmarshal(note, &o)
			return o, share, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// copyWorld writes the second word of "hello world" from o to a file.
func copyWorld(ctx context.Context, r *lockstep.Round, o lockstep.Object) error {
	data, err := r.Get(ctx, o, 6, 5, store.Hash([]byte("world")))
	if err != nil {
		return err
	}
	f, err := r.Output(ctx, ".txt")
	if err != nil {
		return err
	}
	fmt.Fprintf(f, "%s", data)
	return f.Commit(1)
}

func TestWhatAWorkerHasPostedOutlivesIt(t *testing.T) {
	t.Parallel()
	var job *locksteptest.Job
	var died atomic.Bool
	started := make(chan struct{})
	step := func(ctx context.Context, r *lockstep.Round) error {
		if r.Rank() == 1 && !died.Swap(true) {
			o, _ := r.Put(ctx, []byte("hello "), []byte("world"))
			note, _ := json.Marshal(o)
			r.Post(note, o)
			_, _, _ = postedBy(ctx, r, 1)
			<-started
			job.Kill(1)
			return ctx.Err()
		}
		select {
		case <-r.Rest():
		case <-ctx.Done():
			return ctx.Err()
		}
		o, share, err := postedBy(ctx, r, 1)
		if err != nil || string(share) != "b" || !died.Load() || r.Elapsed() <= 0 {
			return fmt.Errorf("rank 1 has the share %q after %v: %w", share, r.Elapsed(), err)
		}
		return copyWorld(ctx, r, o)
	}
	plan := func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		if saved.Round == 0 {
			return &lockstep.Plan{Shares: [][]byte{[]byte("a"), []byte("b"), []byte("c")}}, nil
		}
		return &lockstep.Plan{Commit: true, Discard: saved.Files[1:]}, nil
	}
	job = locksteptest.Run(t, lockstep.Program{Name: "posts", Step: step, Plan: plan, Elastic: true}, locksteptest.Options{Ranks: 3})
	close(started)
	if result, err := job.Wait(); err != nil || result.RowsOut != 1 || result.Files != 1 {
		t.Fatalf("%d rows in %d files: %v", result.RowsOut, result.Files, err)
	}
	checkHolds(t, job.Out, "world")
}

// resizable puts an object in round 1, and has every rank copy from it in rounds 2 and 3. With 3 ranks it fails in round 3.
func resizable(replans *[]int) lockstep.Program {
	return lockstep.Program{
		Name: "resizable", Elastic: true, Inputs: lockstep.NoInputs,
		Step: func(ctx context.Context, r *lockstep.Round) error {
			var o lockstep.Object
			switch {
			case r.Number() == 1:
				o, err := r.Put(ctx, []byte("hello world"))
				report, _ := json.Marshal(o)
				r.Report(report)
				return err
			case r.Number() == 3 && r.Ranks() == 3:
				return lockstep.Fatal(os.ErrClosed)
			}
			_ = json.Unmarshal(r.Share(), &o)
			return copyWorld(ctx, r, o)
		},
		Plan: func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
			var object []byte
			if saved.Round == 1 {
				object = saved.Reports[saved.Ranks-1]
			} else if saved.Round > 1 {
				object = saved.Plan.State
			}
			return &lockstep.Plan{State: object, Shares: slices.Repeat([][]byte{object}, saved.Ranks), Commit: saved.Round == 3}, nil
		},
		Replan: func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
			*replans = append(*replans, len(saved.Plan.Shares))
			return &lockstep.Plan{State: saved.Plan.State, Shares: slices.Repeat([][]byte{saved.Plan.State}, saved.Ranks)}, nil
		},
	}
}

func TestAnElasticJobResumesOnAnotherNumberOfWorkers(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		ranks, replans int
		loses          bool
		rows           int64
	}{{2, 1, false, 3 + 2}, {5, 1, false, 3 + 5}, {2, 2, true, 2 + 2}, {5, 2, true, 5 + 5}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			var replans []int
			out := t.TempDir()
			run := func(ranks int) (lockstep.Result, error) {
				return locksteptest.Run(t, resizable(&replans), locksteptest.Options{Ranks: ranks, Out: out}).Wait()
			}
			if result, err := run(3); err == nil || result.RoundsSaved != 2 {
				t.Fatalf("%d rounds were saved: %v", result.RoundsSaved, err)
			}
			if state, _ := filepath.Glob(out + "/_lockstep/*/state"); c.loses {
				_ = os.RemoveAll(state[0])
			}
			if result, err := run(c.ranks); err != nil || result.RowsOut != c.rows || result.Workers != c.ranks {
				t.Fatalf("%d rows on %d workers: %v", result.RowsOut, result.Workers, err)
			}
			if !slices.Equal(replans, slices.Repeat([]int{3}, c.replans)) {
				t.Errorf("plans for %v ranks were made again", replans)
			}
			if result, err := run(4); err != nil || !result.AlreadyFinished || result.RowsOut != c.rows {
				t.Errorf("with yet another number, it has %d rows, and was finished: %t, %v", result.RowsOut, result.AlreadyFinished, err)
			}
		})
	}
}

func TestAJobWhoseRanksHaveStateIsNotResumedAsAnElasticOne(t *testing.T) {
	t.Parallel()
	program, options := resizable(new([]int)), locksteptest.Options{Ranks: 3, Out: t.TempDir()}
	program.Elastic = false
	_, _ = locksteptest.Run(t, program, options).Wait()
	program.Elastic = true
	if result, _ := locksteptest.Run(t, program, options).Wait(); result.Status != "refused" || !strings.Contains(result.Reason, "another release") {
		t.Errorf("it ended as %s: %s", result.Status, result.Reason)
	}
}

func TestMisuseOfElasticRoundsFailsTheJob(t *testing.T) {
	t.Parallel()
	planning := func(plan lockstep.Plan) lockstep.Program {
		return lockstep.Program{
			Step: func(context.Context, *lockstep.Round) error { return nil },
			Plan: func(context.Context, *lockstep.Saved) (*lockstep.Plan, error) { return &plan, nil },
		}
	}
	for want, program := range map[string]lockstep.Program{
		"is not Elastic":         planning(lockstep.Plan{Least: 1}),
		"the last round's files": planning(lockstep.Plan{Discard: []string{"x"}}),
		"no state to Load": {Elastic: true, Step: func(ctx context.Context, r *lockstep.Round) error {
			_, err := r.Load(ctx, "x")
			return err
		}},
		"not within an object": {Step: func(ctx context.Context, r *lockstep.Round) error {
			o, _ := r.Put(ctx, []byte("hello"))
			return copyWorld(ctx, r, o)
		}},
	} {
		program.Name = "misuse"
		if _, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 1}).Wait(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, not %q", err, want)
		}
	}
}
