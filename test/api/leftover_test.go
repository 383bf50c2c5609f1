package api_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lockstep"
	"lockstep/locksteptest"
)

// collect returns a receive function that appends all batches to one string.
func collect(all *string) func(context.Context, *lockstep.Receiver) error {
	return lockstep.EachBatch(func(_ lockstep.Rank, data []byte) error {
		*all += string(data)
		return nil
	})
}

func TestManyToManyJoinsOnlyItsSendersAndReceivers(t *testing.T) {
	all := []lockstep.Rank{0, 1, 2, 3, 4}
	named := func(ranks []lockstep.Rank) []lockstep.Rank {
		if ranks == nil {
			return all
		}
		return ranks
	}
	check := func(ctx context.Context, r *lockstep.Round, senders, receivers []lockstep.Rank) error {
		var got, want string
		err := r.ManyToMany(ctx, senders, receivers, func(ctx context.Context, out *lockstep.Sender) error {
			for _, to := range all {
				allowed := slices.Contains(named(senders), r.Rank()) && slices.Contains(named(receivers), to)
				if err := out.Send(ctx, to, []byte{byte(r.Rank())}); (err == nil) != allowed {
					return fmt.Errorf("sending to rank %d gave %v", to, err) //nolint:errorlint // It may be nil.
				}
			}
			return nil
		}, collect(&got))
		for _, from := range named(senders) {
			if slices.Contains(named(receivers), r.Rank()) {
				want += string(rune(from))
			}
		}
		if got = string(slices.Sorted(slices.Values([]byte(got)))); err == nil && got != want {
			return fmt.Errorf("rank %d heard from %q, not %q", r.Rank(), got, want)
		}
		return err
	}
	for _, exchange := range []lockstep.Exchange{lockstep.ExchangeDirect, lockstep.ExchangeStore} {
		succeed(t, locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
			for _, c := range [][2][]lockstep.Rank{{{1, 3}, nil}, {nil, {2}}, {{0, 1}, {1, 4}}, {{}, nil}, {nil, {}}, {nil, nil}} {
				if err := check(ctx, r, c[0], c[1]); err != nil {
					return lockstep.Fatal(fmt.Errorf("from %v to %v: %w", c[0], c[1], err))
				}
			}
			return nil
		}), locksteptest.Options{Ranks: len(all), Exchange: exchange}))
	}
}

func TestRanksThatNameOtherSendersFailTheJob(t *testing.T) {
	job := locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
		return r.ManyToMany(ctx, []lockstep.Rank{r.Rank()}, nil, func(context.Context, *lockstep.Sender) error { return nil }, collect(new(string)))
	}), locksteptest.Options{Ranks: 2})
	failWith(t, job, "failed", "rank 1")
}

// killing runs a step that can kill workers.
func killing(t *testing.T, p lockstep.Program, ranks int, step func(context.Context, *lockstep.Round, *locksteptest.Job) error) lockstep.Result {
	t.Helper()
	jobs := make(chan *locksteptest.Job, 1)
	running := sync.OnceValue(func() *locksteptest.Job { return <-jobs })
	p.Name, p.Step = "test", func(ctx context.Context, r *lockstep.Round) error {
		return step(ctx, r, running())
	}
	jobs <- locksteptest.Run(t, p, locksteptest.Options{Ranks: ranks})
	return succeed(t, running())
}

// await returns once a condition holds.
func await(ctx context.Context, holds func() bool) error {
	for !holds() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return ctx.Err()
}

func TestTheLastFewRanksLearnHowManyTheyAre(t *testing.T) {
	succeed(t, locksteptest.Run(t, lockstep.Program{Name: "test", Plan: rounds(2), Step: func(ctx context.Context, r *lockstep.Round) error {
		early := r.Unfinished()
		if err := r.Barrier(ctx); err != nil {
			return err
		}
		if r.Rank() == 2 { // Half of the ranks are not yet few.
			time.Sleep(200 * time.Millisecond)
			early += r.Unfinished()
		}
		if early > 0 {
			return lockstep.Fatal(fmt.Errorf("rank %d was told %d too early in round %d", r.Rank(), early, r.Number()))
		}
		return await(ctx, func() bool { return r.Rank() >= 2 || r.Unfinished() == int(r.Rank())+1 })
	}}, locksteptest.Options{Ranks: 6}))
}

func TestFilesSortByPositionWhoeverWritesThemAndWhenever(t *testing.T) {
	positions := [][]int64{{1 << 62, 10, 9}, {100, 0, 11}} // by round and rank
	job := locksteptest.Run(t, lockstep.Program{Name: "test", Plan: rounds(2), Step: func(ctx context.Context, r *lockstep.Round) error {
		position := positions[r.Number()-1][r.Rank()]
		f, err := r.OutputAt(ctx, position, ".txt")
		if err != nil {
			return err
		}
		fmt.Fprint(f, position, " ")
		return f.Commit(1)
	}}, locksteptest.Options{Ranks: 3})
	succeed(t, job)
	if got, want := textIn(job.Out), fmt.Sprint("0 9 10 11 100 ", int64(1<<62), " "); got != want {
		t.Errorf("the files have %q, not %q", got, want)
	}
}

func textIn(out string) (text string) {
	names, _ := filepath.Glob(filepath.Join(out, "*.txt"))
	for _, name := range names {
		data, _ := os.ReadFile(name)
		text += string(data)
	}
	return text
}

func TestARankThatIsNoReceiverNeedsNoReceiveFunction(t *testing.T) {
	t.Parallel()
	step := func(ctx context.Context, r *lockstep.Round) error {
		var got string
		receive := collect(&got)
		if r.Rank() != 0 {
			receive = nil
		}
		err := r.ManyToMany(ctx, nil, []lockstep.Rank{0}, func(ctx context.Context, out *lockstep.Sender) error { return out.Send(ctx, 0, []byte("a")) }, receive)
		if err == nil && receive != nil && got != "aaa" {
			return lockstep.Fatal(fmt.Errorf("rank 0 got %q", got))
		}
		return err
	}
	succeed(t, locksteptest.Run(t, once(step), locksteptest.Options{Ranks: 3, Exchange: lockstep.ExchangeStore}))
}
