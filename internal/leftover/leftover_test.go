package leftover_test

import (
	"context"
	"errors"
	"io"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/leftover"
)

type round struct{ rows *atomic.Int64 }

// stepped runs a step on a goroutine of its own, as a worker does.
func stepped(ctx context.Context, step func(context.Context, *round)) *leftover.Step {
	done := make(chan *leftover.Step)
	go func() {
		r := &round{new(atomic.Int64)}
		ctx, s := leftover.Begin(ctx, r)
		step(ctx, r)
		done <- s
	}()
	return <-done
}

func TestAGoroutineThatKeepsTheRoundIsNamedHoweverItWasStarted(t *testing.T) {
	for name, start := range map[string]func(func()){
		"go":        func(f func()) { go f() },
		"WaitGroup": new(sync.WaitGroup).Go,
		"errgroup":  func(f func()) { new(errgroup.Group).Go(func() error { f(); return nil }) },
		"by one that has ended": func(f func()) {
			go func() { go f() }()
		},
	} {
		s := stepped(t.Context(), func(_ context.Context, r *round) {
			start(func() {
				<-t.Context().Done()
				r.rows.Add(1)
			})
		})
		if err := s.Await(t.Context(), false, 20*time.Millisecond); !errors.As(err, new(leftover.Error)) {
			t.Errorf("%s: the wait has ended with %v", name, err)
		}
	}
}

func TestAGoroutineAtWorkIsNotCancelled(t *testing.T) {
	reader, writer := io.Pipe()
	defer writer.Close()
	var steps context.Context
	reading := make(chan struct{})
	s := stepped(t.Context(), func(ctx context.Context, r *round) {
		steps = ctx
		go func() {
			close(reading)
			n, _ := io.Copy(io.Discard, reader)
			r.rows.Add(n)
		}()
		<-reading
	})
	for _, serves := range []bool{false, true} {
		if err := s.Await(t.Context(), serves, 20*time.Millisecond); err == nil || !strings.Contains(err.Error(), t.Name()) || steps.Err() != nil {
			t.Errorf("the wait has ended with %v, and the step's context with %v", err, steps.Err())
		}
	}
}

func TestGoroutinesThatCanMakeNoResultDoNotFailAStep(t *testing.T) {
	reader, writer := io.Pipe()
	defer writer.Close()
	var kept *round
	for name, step := range map[string]func(context.Context, *round){
		"none, and the round is kept": func(_ context.Context, r *round) { kept = r; awaitOne() },
		"one that lacks the round":    func(context.Context, *round) { go func() { _, _ = io.Copy(io.Discard, reader) }() },
		"some that end with the context": func(ctx context.Context, r *round) {
			var g errgroup.Group
			g.Go(func() error { <-ctx.Done(); return nil })
			go func() {
				_ = g.Wait()
				r.rows.Add(1)
			}()
		},
		"a handler's": func(_ context.Context, r *round) {
			go func() {
				leftover.Disown()
				<-t.Context().Done()
				r.rows.Add(1)
			}()
		},
		"a library's, and the round is kept": func(_ context.Context, r *round) {
			kept = r
			context.AfterFunc(cancelled(), blockInALibrary(t))
		},
	} {
		if err := stepped(t.Context(), step).Await(t.Context(), false, time.Minute); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	runtime.KeepAlive(kept)
}

func cancelled() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

// blockInALibrary returns a function of package sync that returns when the test ends.
func blockInALibrary(t *testing.T) func() {
	var group sync.WaitGroup
	group.Add(1)
	t.Cleanup(group.Done)
	return group.Wait
}

func awaitOne() {
	var one sync.WaitGroup
	one.Go(func() {})
	one.Wait()
}

// The cost of a step that leaves nothing, beside as many goroutines as a worker has among a thousand.
func BenchmarkAwait(b *testing.B) {
	for range 3000 {
		go func() { <-b.Context().Done() }()
	}
	for b.Loop() {
		if err := stepped(b.Context(), func(context.Context, *round) { awaitOne() }).Await(b.Context(), false, time.Minute); err != nil {
			b.Fatal(err)
		}
	}
}
