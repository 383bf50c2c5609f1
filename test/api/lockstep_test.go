// Package api_test tests package lockstep from outside, as a program uses it.
package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep"
	"lockstep/locksteptest"
)

// once makes a program of one round.
func once(step lockstep.Step) lockstep.Program {
	return lockstep.Program{Name: "test", Step: step}
}

// rounds returns the Plan of a program with n rounds.
func rounds(n int) func(context.Context, *lockstep.Saved) (*lockstep.Plan, error) {
	return func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		return &lockstep.Plan{Commit: saved.Round == n}, nil
	}
}

func succeed(t *testing.T, job *locksteptest.Job) lockstep.Result {
	t.Helper()
	result, err := job.Wait()
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func failWith(t *testing.T, job *locksteptest.Job, status, reason string) lockstep.Result {
	t.Helper()
	result, err := job.Wait()
	if err == nil || string(result.Status) != status || !strings.Contains(result.Reason, reason) {
		t.Fatalf("the job %s (%v); want it %s with %q", result.Status, err, status, reason)
	}
	if _, err := os.Stat(filepath.Join(job.Out, "_SUCCESS")); err == nil {
		t.Fatal("_SUCCESS exists")
	}
	return result
}

func TestCollectives(t *testing.T) {
	for _, ranks := range []int{1, 2, 7, 21} {
		t.Run(strconv.Itoa(ranks), func(t *testing.T) {
			t.Parallel()
			succeed(t, locksteptest.Run(t, once(checkCollectives), locksteptest.Options{Ranks: ranks}))
		})
	}
}

func checkCollectives(ctx context.Context, r *lockstep.Round) error {
	name := func(rank int) []byte { return fmt.Appendf(nil, "<%d>", rank%r.Ranks()) }
	names := func(from int) (all []byte) {
		for i := range r.Ranks() {
			all = append(all, name(from+i)...)
		}
		return all
	}
	var errs []error
	expect := func(what string, got []byte, err error, want []byte) {
		if err == nil && !bytes.Equal(got, want) {
			err = lockstep.Fatal(fmt.Errorf("%s gave %.40q at rank %d, not %.40q", what, got, r.Rank(), want))
		}
		errs = append(errs, err)
	}
	root, mine := lockstep.Rank(r.Ranks()/2), name(int(r.Rank()))
	atRoot := func(want []byte) []byte {
		if r.Rank() != root {
			return nil
		}
		return want
	}
	join := func(a, b []byte) []byte { return append(a, b...) }

	expect("Barrier", nil, r.Barrier(ctx), nil)
	got, err := r.Broadcast(ctx, root, bytes.Repeat(mine, 100_000))
	expect("Broadcast", got, err, bytes.Repeat(name(int(root)), 100_000))
	got, err = r.Reduce(ctx, root, mine, join)
	expect("Reduce", got, err, atRoot(names(int(root))))
	got, err = r.AllReduce(ctx, mine, join)
	expect("AllReduce", got, err, names(0))
	all, err := r.Gather(ctx, root, mine)
	expect("Gather", bytes.Join(all, nil), err, atRoot(names(0)))
	all, err = r.GatherEach(ctx, []lockstep.Rank{root}, [][]byte{mine})
	expect("GatherEach", bytes.Join(all, nil), err, atRoot(names(0)))
	all, err = r.AllGather(ctx, mine)
	expect("AllGather", bytes.Join(all, nil), err, names(0))
	return errors.Join(errs...)
}

func TestABarrierOpensOnlyWhenAllHaveCome(t *testing.T) {
	var come atomic.Int64
	succeed(t, locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
		for i := 1; i <= 2*r.Ranks(); i++ {
			if i%r.Ranks() == int(r.Rank()) {
				time.Sleep(10 * time.Millisecond)
			}
			come.Add(1)
			if err := r.Barrier(ctx); err != nil {
				return err
			}
			if n := come.Load(); n < int64(i*r.Ranks()) {
				return lockstep.Fatal(fmt.Errorf("barrier %d opened after %d arrivals", i, n))
			}
		}
		return nil
	}), locksteptest.Options{Ranks: 9}))
}

// shuffle sends every rank some batches, and checks those that come. midway, if
// not nil, is called when half of them are sent.
func shuffle(ctx context.Context, r *lockstep.Round, batches, size int, midway func()) error {
	batch := func(from, to lockstep.Rank, i int) []byte {
		return bytes.Repeat(fmt.Appendf(nil, "%3d%3d%3d%3d", r.Number(), from, to, i), 1+size*i/batches/6)
	}
	return r.AllToAll(ctx, func(ctx context.Context, out *lockstep.Sender) error {
		for i := range batches {
			if i == batches/2 && midway != nil {
				midway()
			}
			for to := range lockstep.Rank(r.Ranks()) {
				if err := out.Send(ctx, to, batch(r.Rank(), to, i)); err != nil {
					return err
				}
			}
		}
		return nil
	}, func(ctx context.Context, in *lockstep.Receiver) error {
		counts := make([]int, r.Ranks())
		for n := 0; ; n++ {
			b, err := in.Next(ctx)
			switch {
			case errors.Is(err, io.EOF) && n == batches*r.Ranks():
				return nil
			case errors.Is(err, io.EOF):
				return lockstep.Fatal(fmt.Errorf("rank %d got only %d batches", r.Rank(), n))
			case err != nil:
				return err
			case !bytes.Equal(b.Data, batch(b.From, r.Rank(), counts[b.From])):
				return lockstep.Fatal(fmt.Errorf("batch %d from rank %d is wrong", counts[b.From], b.From))
			}
			counts[b.From]++
			b.Release()
		}
	})
}

func TestAllToAll(t *testing.T) {
	for name, o := range map[string]locksteptest.Options{
		"full mesh":         {Ranks: 6},
		"grid":              {Ranks: 11, Topology: "grid"},
		"more than is kept": {Ranks: 5, Memory: 1 << 20},
		"store":             {Ranks: 5, Exchange: "store"},
		"store in two hops": {Ranks: 147, Exchange: "store"},
	} {
		t.Run(name, func(t *testing.T) {
			batches, size := 12, 100_000
			if o.Ranks > 100 {
				batches, size = 2, 10
			}
			succeed(t, locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
				return shuffle(ctx, r, batches, size, nil)
			}), o))
		})
	}
}

func TestAFileThatIsDiscardedOrCommittedTakesNothingMore(t *testing.T) {
	job := locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
		for _, text := range []string{"discarded", "committed"} {
			f, err := r.Output(ctx, ".txt")
			if err != nil {
				return err
			}
			fmt.Fprint(f, text)
			if text == "committed" {
				if err := f.Commit(1); err != nil {
					return err
				}
			}
			f.Discard() // as a deferred call would
			_, writeErr := f.Write([]byte("more"))
			for _, err := range []error{writeErr, f.Commit(2)} {
				if err == nil || !strings.Contains(err.Error(), text) {
					return lockstep.Fatal(fmt.Errorf("using a file that was %s gave: %w", text, err))
				}
			}
		}
		return nil
	}), locksteptest.Options{Ranks: 1})
	succeed(t, job)
	checkHolds(t, job.Out, "committed")
}
