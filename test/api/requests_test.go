package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/locksteptest"
)

// calling returns a program of so many rounds of one step.
func calling(rounds int, step lockstep.Step) lockstep.Program {
	return lockstep.Program{Name: "calling", Step: step, Plan: func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		return &lockstep.Plan{Commit: s.Round == rounds}, nil
	}}
}

func signed(r *lockstep.Round, from, to lockstep.Rank, request []byte) []byte {
	return append(fmt.Appendf(nil, "%d %d %d ", r.Number(), from, to), request...)
}

func serveSigned(r *lockstep.Round) {
	r.ServeConfined(func(_ context.Context, from lockstep.Rank, request []byte) ([]byte, error) {
		return signed(r, from, r.Rank(), request), nil
	})
}

func callSigned(ctx context.Context, r *lockstep.Round, to lockstep.Rank, size int) error {
	request := bytes.Repeat([]byte{byte(size)}, size)
	reply, err := r.Call(ctx, to, request)
	if err == nil && !bytes.Equal(reply, signed(r, r.Rank(), to, request)) {
		return lockstep.Fatal(fmt.Errorf("rank %d's reply to %d bytes begins %.20q", to, size, reply))
	}
	return err
}

func TestEveryCallGetsItsOwnReplyThoughWorkersDie(t *testing.T) {
	program := calling(3, func(ctx context.Context, r *lockstep.Round) error {
		serveSigned(r)
		var calls errgroup.Group
		for to := range lockstep.Rank(r.Ranks()) {
			for _, size := range []int{0, 1, 513, 70_001, 1<<20 + 3} {
				calls.Go(func() error { return callSigned(ctx, r, to, size) })
			}
		}
		return calls.Wait()
	})
	for _, topology := range []lockstep.Topology{"full", "grid"} {
		t.Run(string(topology), func(t *testing.T) {
			t.Parallel()
			kills := []locksteptest.Kill{{Rank: 1, Round: 2, BeforeStep: true}, {Rank: 4, Round: 2}, {Rank: 0, Round: 3}}
			// With so little memory, not all requests can wait for a server that is late.
			succeed(t, locksteptest.Run(t, program, locksteptest.Options{Ranks: 7, Topology: topology, Memory: 16 << 20, Kills: kills}))
		})
	}
}

func TestARankServesAfterItsStepAndInAReplay(t *testing.T) {
	jobs, served := make(chan *locksteptest.Job, 1), atomic.Int32{}
	job := locksteptest.Run(t, calling(1, func(ctx context.Context, r *lockstep.Round) error {
		if r.Rank() == 0 {
			serveSigned(r)
			return callSigned(ctx, r, 1, 5)
		}
		r.ServeConfined(func(ctx context.Context, from lockstep.Rank, request []byte) ([]byte, error) {
			time.Sleep(200 * time.Millisecond) // for the checkpoint to be accepted
			if served.Add(1) == 1 {
				(<-jobs).Kill(1)
			}
			return signed(r, from, 1, request), callSigned(ctx, r, from, 7)
		})
		return nil
	}), locksteptest.Options{Ranks: 2})
	jobs <- job
	if succeed(t, job); served.Load() < 2 {
		t.Errorf("the request was handled %d times", served.Load())
	}
}

func TestACallThatIsGivenUpEndsItsHandler(t *testing.T) {
	for server := range lockstep.Rank(2) {
		handling, ended := make(chan struct{}), make(chan struct{})
		succeed(t, locksteptest.Run(t, calling(1, func(ctx context.Context, r *lockstep.Round) error {
			r.Serve(func(ctx context.Context, from lockstep.Rank, request []byte) ([]byte, error) {
				if len(request) > 0 {
					return signed(r, from, r.Rank(), request), nil
				}
				close(handling)
				<-ctx.Done()
				close(ended)
				return nil, lockstep.Fatal(errors.New("an error that nobody waits for"))
			})
			if r.Rank() != 0 {
				return nil
			}
			impatient, giveUp := context.WithCancel(ctx)
			go func() { <-handling; giveUp() }()
			if _, err := r.Call(impatient, server, nil); !errors.Is(err, context.Canceled) {
				t.Errorf("the call ended with %v", err)
			}
			<-ended
			return callSigned(ctx, r, server, 1)
		}), locksteptest.Options{Ranks: 2}))
	}
}

func TestTheNextStepWaitsForTheHandlers(t *testing.T) {
	var returned atomic.Bool
	succeed(t, locksteptest.Run(t, calling(2, func(_ context.Context, r *lockstep.Round) error {
		if r.Number() == 2 {
			if !returned.Load() {
				t.Error("round 2 began while a handler of round 1 was running")
			}
			return nil
		}
		handling := make(chan struct{})
		r.Serve(func(ctx context.Context, _ lockstep.Rank, _ []byte) ([]byte, error) {
			close(handling)
			<-ctx.Done()
			time.Sleep(100 * time.Millisecond)
			returned.Store(true)
			return nil, ctx.Err()
		})
		go func() { _, _ = r.Call(context.Background(), 0, nil) }()
		<-handling
		return nil
	}), locksteptest.Options{Ranks: 1}))
}

func TestWhatGoesWrongInACallFailsTheJobWithItsCause(t *testing.T) {
	for cause, handle := range map[string]func(context.Context, *lockstep.Round) ([]byte, error){
		"no such bucket": func(context.Context, *lockstep.Round) ([]byte, error) {
			return nil, lockstep.Fatal(errors.New("no such bucket"))
		},
		"out of range":       func(context.Context, *lockstep.Round) ([]byte, error) { panic("out of range") },
		"there is no rank 2": func(ctx context.Context, r *lockstep.Round) ([]byte, error) { return r.Call(ctx, 2, nil) },
		"a reply of":         func(context.Context, *lockstep.Round) ([]byte, error) { return make([]byte, 256<<20+1), nil },
		"a request of": func(ctx context.Context, r *lockstep.Round) ([]byte, error) {
			return r.Call(ctx, 0, make([]byte, 256<<20+1))
		},
		"Serve twice": func(ctx context.Context, r *lockstep.Round) ([]byte, error) {
			serveSigned(r)
			<-ctx.Done()
			return nil, ctx.Err()
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			result, _ := locksteptest.Run(t, calling(1, func(ctx context.Context, r *lockstep.Round) error {
				if r.Rank() == 0 {
					return callSigned(ctx, r, 1, 0)
				}
				r.Serve(func(ctx context.Context, _ lockstep.Rank, _ []byte) ([]byte, error) { return handle(ctx, r) })
				return nil
			}), locksteptest.Options{Ranks: 2}).Wait()
			if result.Status != "failed" || !strings.Contains(result.Reason, cause) {
				t.Errorf("the job has %s: %s", result.Status, result.Reason)
			}
		})
	}
}

func TestWhatAHandlerHeldIsFreeInTheNextRound(t *testing.T) {
	var last weak.Pointer[[1 << 20]byte]
	program := calling(3, func(_ context.Context, r *lockstep.Round) error {
		if runtime.GC(); last.Value() != nil {
			return lockstep.Fatal(errors.New("the last round's table is still held"))
		}
		table := new([1 << 20]byte)
		last = weak.Make(table)
		r.Serve(func(context.Context, lockstep.Rank, []byte) ([]byte, error) { return table[:], nil })
		return nil
	})
	succeed(t, locksteptest.Run(t, program, locksteptest.Options{Ranks: 1}))
}
