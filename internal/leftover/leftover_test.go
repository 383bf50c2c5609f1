package leftover_test

import (
	"context"
	"io"
	"net"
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
	reader, writer := io.Pipe()
	defer writer.Close()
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
				n, _ := io.Copy(io.Discard, reader)
				r.rows.Add(n)
			})
		})
		if err := s.Await(t.Context(), false, 20*time.Millisecond); err == nil {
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

// The runtime often stops them just as one has woken the other and waits for it.
func TestAPipelineIsNotTakenToWait(t *testing.T) {
	for try := range 10 {
		ctx, cancel := context.WithCancel(t.Context())
		var steps context.Context
		s := stepped(ctx, func(ctx context.Context, r *round) {
			steps = ctx
			rows := make(chan int64)
			go func() {
				for ctx.Err() == nil {
					rows <- 1
				}
				close(rows)
			}()
			go func() {
				for n := range rows {
					r.rows.Add(n)
				}
			}()
		})
		if err := s.Await(ctx, false, 20*time.Millisecond); err == nil || steps.Err() != nil {
			t.Errorf("in try %d the wait has ended with %v, and the step's context with %v", try, err, steps.Err())
		}
		cancel()
	}
}

func TestGoroutinesThatCanMakeNoResultDoNotFailAStep(t *testing.T) {
	reader, writer := io.Pipe()
	defer writer.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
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
				n, _ := io.Copy(io.Discard, reader)
				r.rows.Add(n)
			}()
		},
		"a server's, and the round is kept": func(_ context.Context, r *round) {
			kept = r
			go func() { _, _ = listener.Accept() }()
		},
		"a library's, and the round is kept": func(_ context.Context, r *round) {
			kept = r
			go io.Copy(io.Discard, reader) // A function around it would be the program's.
		},
	} {
		if err := stepped(t.Context(), step).Await(t.Context(), false, time.Minute); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	runtime.KeepAlive(kept)
}

func TestAPeriodicChoreDoesNotFailAStepWhoseRoundIsKept(t *testing.T) {
	for _, serves := range []bool{false, true} {
		var kept *round
		s := stepped(t.Context(), func(_ context.Context, r *round) {
			kept = r
			go func() {
				for t.Context().Err() == nil {
					time.Sleep(time.Second)
				}
			}()
		})
		if err := s.Await(t.Context(), serves, time.Second); err != nil {
			t.Error(err)
		}
		runtime.KeepAlive(kept)
	}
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
