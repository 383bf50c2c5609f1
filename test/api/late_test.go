package api_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep"
	"lockstep/input"
	"lockstep/locksteptest"
)

// Ranks 0 to 2 have finished when rank 3 calls.
func TestAHandlersResultAfterItsStepFailsTheJob(t *testing.T) {
	for cause, produce := range map[string]func(context.Context, *lockstep.Round){
		"saved state":     func(_ context.Context, r *lockstep.Round) { r.Save("count", []byte("1")) },
		"made its report": func(_ context.Context, r *lockstep.Round) { r.Report([]byte("1")) },
		"wrote a file": func(ctx context.Context, r *lockstep.Round) {
			if f, err := r.Output(ctx, ".txt"); err == nil {
				_ = f.Commit(1)
			}
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			_, err := locksteptest.Run(t, calling(1, func(ctx context.Context, r *lockstep.Round) error {
				r.Serve(func(ctx context.Context, _ lockstep.Rank, _ []byte) ([]byte, error) {
					produce(ctx, r)
					return nil, nil
				})
				if r.Rank() < 3 {
					return nil
				}
				if err := await(ctx, func() bool { return r.Unfinished() == 1 }); err != nil {
					return err
				}
				_, err := r.Call(ctx, 0, nil)
				return err
			}), locksteptest.Options{Ranks: 4}).Wait()
			if err == nil || !strings.Contains(err.Error(), "rank 0 "+cause+" after its step had returned") {
				t.Errorf("the job ended with %v", err)
			}
		})
	}
}

func TestAWorkerThatBeganAtAMilestoneKeepsNoCache(t *testing.T) {
	var platform lockstep.InProcess
	resumed := make(chan struct{}, 1)
	step := func(ctx context.Context, r *lockstep.Round) error {
		total := lockstep.Cached[int](r)
		if r.Number() == 2 {
			if *total != 0 {
				t.Errorf("round 2 is given a total of %d, which lacks what came before the milestone", *total)
			}
			return nil
		}
		*total = 1
		if _, ok, err := r.Resume(ctx, "added"); ok || err != nil {
			resumed <- struct{}{}
			return err
		}
		*total += 10
		r.Milestone("added", nil)
		if err := r.AwaitSaves(); err != nil {
			return err
		}
		r.Post(nil) // Its heartbeat names the milestone, and the question follows that.
		if _, _, err := r.About(ctx, 0); err != nil {
			return err
		}
		platform.Kill(0)
		return ctx.Err()
	}
	_, err := lockstep.Run(t.Context(), lockstep.Job{Program: calling(2, step), Out: t.TempDir(), Workers: 1, Platform: &platform, RoundTimeout: 40 * time.Second})
	if err != nil || len(resumed) != 1 {
		t.Fatalf("%d workers began at the milestone: %v", len(resumed), err)
	}
}

func TestAGoroutinesSaveInALaterRoundFailsTheJob(t *testing.T) {
	var first *lockstep.Round
	_, err := locksteptest.Run(t, calling(2, func(_ context.Context, r *lockstep.Round) error {
		if r.Number() == 1 {
			first = r
		} else {
			first.Save("count", []byte("1"))
		}
		return nil
	}), locksteptest.Options{Ranks: 1}).Wait()
	if err == nil || !strings.Contains(err.Error(), "rank 0 saved state after its step had returned") {
		t.Errorf("the job ended with %v", err)
	}
}

func TestAGoroutinesFileFailsTheJobHoweverLateItComes(t *testing.T) {
	for name, wait := range map[string]func(context.Context){
		"once its context has ended": func(ctx context.Context) { <-ctx.Done() },
		"after long work":            func(context.Context) { time.Sleep(2 * time.Second) },
	} {
		for _, isDeclared := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", with inputs ", isDeclared), func(t *testing.T) {
				t.Parallel()
				refused := make(chan error, 1)
				program := calling(1, func(ctx context.Context, r *lockstep.Round) error {
					go func() {
						wait(ctx)
						_, err := r.Output(context.WithoutCancel(ctx), ".txt")
						refused <- err
					}()
					return nil
				})
				if isDeclared {
					program = input.Declare(program, func([]byte) []string { return nil })
				}
				_, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 1}).Wait()
				if <-refused == nil {
					t.Error("the goroutine was given a file")
				}
				if err == nil || !strings.Contains(err.Error(), "have the step wait for its goroutines") {
					t.Errorf("the job ended with %v", err)
				}
			})
		}
	}
}

func TestHarmlessGoroutinesThatKeepTheRoundDoNotFailTheJob(t *testing.T) {
	for name, step := range map[string]lockstep.Step{
		"a stopped ticker's": func(_ context.Context, r *lockstep.Round) error {
			ticker := time.NewTicker(time.Second)
			defer ticker.Stop()
			go func() {
				for range ticker.C {
					r.Advance(1)
				}
			}()
			return nil
		},
		"a pool whose channel stays open": func(_ context.Context, r *lockstep.Round) error {
			tasks, done := make(chan []byte), make(chan struct{})
			go func() {
				for task := range tasks {
					r.Save("task", task)
					done <- struct{}{}
				}
			}()
			tasks <- []byte("1")
			<-done
			return nil
		},
		"one that polls the context": func(ctx context.Context, r *lockstep.Round) error {
			go func() {
				for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
					r.Advance(1)
				}
			}()
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := locksteptest.Run(t, calling(2, step), locksteptest.Options{Ranks: 2}).Wait(); err != nil {
				t.Error(err)
			}
		})
	}
}

// Ranks 0 to 2 have finished when rank 3 calls.
func TestAHandlerStillHasItsStepsGoroutine(t *testing.T) {
	_, err := locksteptest.Run(t, calling(2, func(ctx context.Context, r *lockstep.Round) error {
		replies := make(chan []byte)
		go func() {
			for {
				select {
				case replies <- fmt.Append(nil, r.Number()):
				case <-ctx.Done():
					return
				}
			}
		}()
		r.Serve(func(context.Context, lockstep.Rank, []byte) ([]byte, error) { return <-replies, nil })
		if r.Rank() < 3 {
			return nil
		}
		if err := await(ctx, func() bool { return r.Unfinished() == 1 }); err != nil {
			return err
		}
		_, err := r.Call(ctx, 0, nil)
		return err
	}), locksteptest.Options{Ranks: 4}).Wait()
	if err != nil {
		t.Error(err)
	}
}

// Rank 0's goroutine is never idle, and rank 3 calls until the others have finished.
func TestAGoroutineThatAHandlerMayKeepAtWorkDoesNotFailTheJob(t *testing.T) {
	t.Parallel()
	_, err := locksteptest.Run(t, calling(1, func(ctx context.Context, r *lockstep.Round) (err error) {
		serveSigned(r)
		if r.Rank() == 0 {
			go readFor(t)
		}
		for r.Rank() == 3 && r.Unfinished() != 1 && err == nil {
			time.Sleep(10 * time.Millisecond)
			_, err = r.Call(ctx, 0, nil)
		}
		return err
	}), locksteptest.Options{Ranks: 4}).Wait()
	if err != nil {
		t.Error(err)
	}
}

// readFor seems to be at work until the test ends.
func readFor(t *testing.T) {
	reader, writer := io.Pipe()
	context.AfterFunc(t.Context(), func() { _ = writer.Close() })
	_, _ = io.Copy(io.Discard, reader)
}

// The job should succeed. This known issue is expected to show.
func TestGapAGoroutineThatNeverEndsFailsTheJobThoughItMakesNoResult(t *testing.T) {
	t.Parallel()
	_, err := locksteptest.Run(t, calling(1, func(_ context.Context, r *lockstep.Round) error {
		*lockstep.Cached[*lockstep.Round](r) = r
		go readFor(t)
		return nil
	}), locksteptest.Options{Ranks: 1}).Wait()
	if err == nil || !strings.Contains(err.Error(), "readFor still runs") {
		t.Errorf("if this gap has closed, take it off the known issues: %v", err)
	}
}

// The job should fail, as it does before its commit. This known issue is expected to show.
func TestGapATimersFileAfterTheCommitDoesNotFailTheJob(t *testing.T) {
	var timer *time.Timer
	refused := make(chan error, 1)
	_, err := locksteptest.Run(t, calling(1, func(ctx context.Context, r *lockstep.Round) error {
		timer = time.AfterFunc(time.Hour, func() {
			_, err := r.Output(context.WithoutCancel(ctx), ".txt")
			refused <- err
		})
		return nil
	}), locksteptest.Options{Ranks: 1}).Wait()
	if timer.Reset(0); <-refused == nil {
		t.Error("the timer was given a file")
	}
	if err != nil {
		t.Errorf("this gap has closed, so take it off the known issues: %v", err)
	}
}

func TestAReplacementsCallToAHandlerThatSavesCostsOnlyTheRound(t *testing.T) {
	var platform lockstep.InProcess
	var killed atomic.Bool
	step := func(ctx context.Context, r *lockstep.Round) error {
		if r.Number() == 2 {
			if got, err := r.Load(ctx, "sent"); r.Rank() == 0 && string(got) != "value" {
				t.Errorf("rank 0 has %q: %v", got, err)
			}
			return nil
		}
		r.ServeConfined(func(_ context.Context, _ lockstep.Rank, request []byte) ([]byte, error) {
			r.Save("sent", request)
			return nil, nil
		})
		if r.Rank() < 3 {
			return r.Barrier(ctx)
		}
		if _, err := r.Call(ctx, 0, []byte("value")); err != nil {
			return err
		}
		if err := r.Barrier(ctx); err != nil || killed.Swap(true) {
			return err
		}
		if err := await(ctx, func() bool { return r.Unfinished() == 1 }); err != nil {
			return err
		}
		platform.Kill(3)
		return ctx.Err()
	}
	_, err := lockstep.Run(t.Context(), lockstep.Job{Program: calling(2, step), Out: t.TempDir(), Workers: 4, Platform: &platform, RoundTimeout: time.Minute})
	if err != nil || !killed.Load() {
		t.Errorf("the job ended with %v", err)
	}
}

func TestAGoroutinesFileWhileTheCommitIsPlannedFailsTheJob(t *testing.T) {
	for name, serves := range map[string]bool{"plain round": false, "round that serves": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var last atomic.Pointer[lockstep.Round]
			program := calling(1, func(_ context.Context, r *lockstep.Round) error {
				if serves {
					r.Serve(func(context.Context, lockstep.Rank, []byte) ([]byte, error) { return nil, nil })
				}
				last.CompareAndSwap(nil, r)
				return nil
			})
			program.Plan = func(ctx context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
				if saved.Round == 1 {
					_, _ = last.Load().Output(ctx, ".txt")
					select {
					case <-ctx.Done():
					case <-time.After(20 * time.Second):
					}
				}
				return &lockstep.Plan{Commit: saved.Round == 1}, nil
			}
			_, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 1}).Wait()
			if err == nil || !strings.HasPrefix(err.Error(), "rank 0 wrote a file after its step had returned") {
				t.Errorf("the job ended with %v", err)
			}
		})
	}
}
