package api_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep"
	"lockstep/locksteptest"
)

func barrier(ctx context.Context, r *lockstep.Round) error { return r.Barrier(ctx) }

func returnEarly(context.Context, *lockstep.Round) error { return nil }

func allToAll(ctx context.Context, r *lockstep.Round) error {
	return shuffle(ctx, r, 4, 100_000, nil)
}

func emptyAllToAll(ctx context.Context, r *lockstep.Round) error {
	return shuffle(ctx, r, 0, 0, nil)
}

func minimum(ctx context.Context, r *lockstep.Round) error {
	least, err := lockstep.AllReduce(ctx, r, 101+int(r.Rank()), func(a, b int) int { return min(a, b) })
	if err == nil && least != 101 {
		return lockstep.Fatal(fmt.Errorf("the step was given the minimum %d", least))
	}
	return err
}

func broadcastFrom(root lockstep.Rank) lockstep.Step {
	return func(ctx context.Context, r *lockstep.Round) error {
		_, err := r.Broadcast(ctx, root, []byte("data"))
		return err
	}
}

func gatherEach(roots ...lockstep.Rank) lockstep.Step {
	return func(ctx context.Context, r *lockstep.Round) error {
		_, err := r.GatherEach(ctx, roots, make([][]byte, len(roots)))
		return err
	}
}

func fromTo(sender, receiver lockstep.Rank) lockstep.Step {
	return func(ctx context.Context, r *lockstep.Round) error {
		return r.ManyToMany(ctx, []lockstep.Rank{sender}, []lockstep.Rank{receiver}, func(context.Context, *lockstep.Sender) error { return nil }, collect(new(string)))
	}
}

func sumOf[T lockstep.Number](length int) lockstep.Step {
	return func(ctx context.Context, r *lockstep.Round) error {
		_, err := lockstep.AllReduceArray(ctx, r, make([]T, length), lockstep.Sum)
		return err
	}
}

// oddOneOut returns a program in which rank 2 runs odd, and every other rank usual.
func oddOneOut(odd, usual lockstep.Step) lockstep.Program {
	return once(func(ctx context.Context, r *lockstep.Round) error {
		if r.Rank() == 2 {
			return odd(ctx, r)
		}
		return usual(ctx, r)
	})
}

// runBounded is locksteptest.Run for a program that would hang the job if its mistake went unnoticed.
func runBounded(t *testing.T, program lockstep.Program, o locksteptest.Options) *locksteptest.Job {
	job := locksteptest.Run(t, program, o)
	watchdog := time.AfterFunc(30*time.Second, job.Interrupt)
	t.Cleanup(func() { watchdog.Stop() })
	return job
}

func TestRanksThatCallDifferentCollectivesFailTheJobAndAreNamed(t *testing.T) {
	for name, test := range map[string]struct {
		odd, usual       lockstep.Step
		oddDid, usualDid string
	}{
		"the same tree":            {barrier, minimum, "called Barrier", "called AllReduce"},
		"a tree and an all-to-all": {barrier, allToAll, "called Barrier", "called AllToAll"},
		"an all-to-all and a tree": {allToAll, minimum, "called AllToAll", "called AllReduce"},
		"an empty all-to-all":      {emptyAllToAll, minimum, "called AllToAll", "called AllReduce"},
		"another root":             {broadcastFrom(2), broadcastFrom(0), "called Broadcast with root 2", "called Broadcast with root 0"},
		"other roots":              {gatherEach(0, 2), gatherEach(0, 1), "called GatherEach", "called GatherEach"},
		"opposite directions":      {fromTo(0, 2), fromTo(2, 0), "called AllToAll", "called AllToAll"},
		"a shorter array":          {sumOf[int](10), sumOf[int](10_000), "called AllReduceArray", "called AllReduceArray"},
		"another type of array":    {sumOf[int64](10_000), sumOf[float64](10_000), "called AllReduceArray", "called AllReduceArray"},
		"no barrier":               {returnEarly, barrier, "returned from its step", "called Barrier"},
		"no all-to-all":            {returnEarly, allToAll, "returned from its step", "called AllToAll"},
		"one barrier too many":     {barrier, returnEarly, "called Barrier", "returned from its step"},
		"nobody waits":             {broadcastFrom(2), returnEarly, "called Broadcast with root 2", "returned from its step"},
	} {
		for way, o := range map[string]locksteptest.Options{
			"full mesh": {Ranks: 5, Topology: "full"},
			"grid":      {Ranks: 5, Topology: "grid"},
			"store":     {Ranks: 5, Exchange: "store"},
		} {
			t.Run(name+"/"+way, func(t *testing.T) {
				t.Parallel()
				result := failWith(t, runBounded(t, oddOneOut(test.odd, test.usual), o), "failed", "rank 2 "+test.oddDid)
				if !strings.Contains(result.Reason, test.usualDid) || result.RoundsRedone > 0 {
					t.Errorf("after %d redos it failed with %q, which should say that a rank %s", result.RoundsRedone, result.Reason, test.usualDid)
				}
			})
		}
	}
}

func TestAMismatchIsFoundHoweverFarOneRankIsAhead(t *testing.T) {
	t.Parallel()
	broadcasts := func(n int) lockstep.Step {
		return func(ctx context.Context, r *lockstep.Round) error {
			for range n {
				if err := broadcastFrom(2)(ctx, r); err != nil {
					return err
				}
			}
			return r.Barrier(ctx)
		}
	}
	job := runBounded(t, oddOneOut(broadcasts(5000), broadcasts(1000)), locksteptest.Options{Ranks: 3})
	failWith(t, job, "failed", "after 1000 collectives in round 1")
}

func TestRanksMayNameTheRootsOfGatherEachInAnyOrder(t *testing.T) {
	succeed(t, runBounded(t, oddOneOut(gatherEach(1, 0), gatherEach(0, 1)), locksteptest.Options{Ranks: 3}))
}

func TestAReplacementThatCallsOtherCollectivesCostsOnlyTheRound(t *testing.T) {
	t.Parallel()
	var runs atomic.Int64
	job := make(chan *locksteptest.Job, 1)
	odd := func(ctx context.Context, r *lockstep.Round) error {
		switch runs.Add(1) {
		case 1:
			(<-job).Kill(2)
			return ctx.Err()
		case 2:
			return nil
		}
		return r.Barrier(ctx)
	}
	started := runBounded(t, oddOneOut(odd, barrier), locksteptest.Options{Ranks: 3})
	job <- started
	if result := succeed(t, started); result.RoundsRedone != 1 {
		t.Errorf("%d rounds were redone", result.RoundsRedone)
	}
}

// Rank 1's first worker decides one way and its later ones another. Rank 2 is replaced after it,
// and so has its instructions from one and its batches from the other.
func TestAStreamThatAReplacementNeverSendsCostsOnlyTheRound(t *testing.T) {
	for name, decide := range map[string]func(context.Context, *lockstep.Round, bool) error{
		"a message for another rank": func(ctx context.Context, r *lockstep.Round, first bool) error {
			var outbox []lockstep.Message[int]
			if r.Rank() == 1 {
				outbox = append(outbox, lockstep.Message[int]{To: map[bool]lockstep.Rank{true: 2, false: 3}[first]})
			}
			_, err := lockstep.Deliver(ctx, r, outbox)
			return err
		},
		"a broadcast that takes another way": func(ctx context.Context, r *lockstep.Round, first bool) error {
			_, err := r.Broadcast(ctx, 1, make([]byte, map[bool]int{true: 1 << 20, false: 1}[first]))
			return cmp.Or(err, r.Barrier(ctx))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var runs, passed [4]atomic.Int32
			result := killing(t, lockstep.Program{}, 4, func(ctx context.Context, r *lockstep.Round, job *locksteptest.Job) error {
				rank := r.Rank()
				run := runs[rank].Add(1)
				if rank == 0 && run == 1 {
					watchdog := time.AfterFunc(time.Minute, job.Interrupt)
					t.Cleanup(func() { watchdog.Stop() })
				}
				if err := decide(ctx, r, run == 1); err != nil {
					return err
				}
				passed[rank].Add(1)
				if run == 1 && (rank == 1 || rank == 2) {
					other, times := 3-rank, int32(rank)
					if await(ctx, func() bool { return passed[other].Load() >= times }) == nil {
						job.Kill(rank)
					}
				}
				return ctx.Err()
			})
			if result.RoundsRedone == 0 {
				t.Error("no round was redone")
			}
		})
	}
}

// Rank 1's first worker announces a message for rank 0, and dies before it has written it. Its replacement
// has one for rank 2, which expects only rank 3's. The store, unlike a link, brings it all the same.
func TestAMessageThroughTheStoreIsNotTakenForAnotherSenders(t *testing.T) {
	var runs atomic.Int32
	var job atomic.Pointer[locksteptest.Job]
	job.Store(locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
		first := r.Rank() == 1 && runs.Add(1) == 1
		var outbox []lockstep.Message[lastWords]
		if first {
			outbox = append(outbox, lockstep.Message[lastWords]{To: 0, Value: lastWords{say: func() {
				if await(ctx, func() bool { return job.Load() != nil }) == nil {
					job.Load().Kill(1)
					<-ctx.Done()
				}
			}}})
		} else if r.Rank()%2 == 1 {
			outbox = append(outbox, lockstep.Message[lastWords]{To: 2, Value: lastWords{from: byte(r.Rank())}})
		}
		inbox, err := lockstep.Deliver(ctx, r, outbox)
		for _, m := range inbox {
			if lockstep.Rank(m.Value.from) != m.From {
				return lockstep.Fatal(fmt.Errorf("rank %d's message came as rank %d's", m.Value.from, m.From))
			}
		}
		if err != nil && ctx.Err() == nil && !strings.Contains(err.Error(), "predecessor") {
			return lockstep.Fatal(err)
		}
		return err
	}), locksteptest.Options{Ranks: 4, Exchange: lockstep.ExchangeStore}))
	if result := succeed(t, job.Load()); result.RoundsRedone == 0 {
		t.Error("no round was redone")
	}
}

// lastWords lets a test act as a value is encoded, which Deliver does once the senders are announced.
type lastWords struct {
	from byte
	say  func()
}

func (w lastWords) MarshalBinary() ([]byte, error) {
	if w.say != nil {
		w.say()
	}
	return []byte{w.from}, nil
}

func (w *lastWords) UnmarshalBinary(data []byte) error {
	w.from = data[0]
	return nil
}

func TestACollectiveInsideAnotherFailsTheJob(t *testing.T) {
	t.Parallel()
	step := func(ctx context.Context, r *lockstep.Round) error {
		return r.AllToAll(ctx, func(ctx context.Context, _ *lockstep.Sender) error { return r.Barrier(ctx) }, collect(new(string)))
	}
	failWith(t, runBounded(t, once(step), locksteptest.Options{Ranks: 3}), "failed", "one at a time")
}

func TestACollectiveAfterOneThatFailedCostsWhatThatFailureDoes(t *testing.T) {
	for way, o := range map[string]locksteptest.Options{"direct": {Ranks: 3}, "store": {Ranks: 3, Exchange: lockstep.ExchangeStore}} {
		var failed atomic.Bool
		step := func(ctx context.Context, r *lockstep.Round) error {
			return errors.Join(r.AllToAll(ctx, func(context.Context, *lockstep.Sender) error {
				if r.Rank() == 1 && !failed.Swap(true) {
					return errors.New("a passing fault")
				}
				return nil
			}, collect(new(string))), r.Barrier(ctx))
		}
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			succeed(t, runBounded(t, once(step), o))
		})
	}
}

func TestBatchesThatWereLeftUnreadAreNotTheNextCollectives(t *testing.T) {
	t.Parallel()
	step := func(ctx context.Context, r *lockstep.Round) error {
		sent := make(chan struct{})
		_ = r.AllToAll(ctx, func(ctx context.Context, out *lockstep.Sender) error {
			defer close(sent)
			return errors.Join(out.Send(ctx, 0, []byte("old")), out.Send(ctx, 0, []byte("old")))
		}, func(context.Context, *lockstep.Receiver) error {
			<-sent
			return errors.New("it has seen enough")
		})
		var got string
		err := r.AllToAll(ctx, func(ctx context.Context, out *lockstep.Sender) error { return out.Send(ctx, 0, []byte("new")) }, collect(&got))
		if got != "new" {
			return lockstep.Fatal(fmt.Errorf("it received %q", got))
		}
		return err
	}
	succeed(t, runBounded(t, once(step), locksteptest.Options{Ranks: 1}))
}
