package lockstep_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/abandon"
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

// vouching is once for a step that may abandon its sends.
func vouching(step lockstep.Step) lockstep.Program {
	return once(func(ctx context.Context, r *lockstep.Round) error {
		defer abandon.Vouch(ctx)()
		return step(ctx, r)
	})
}

// killing runs a step that can kill workers.
func killing(t *testing.T, p lockstep.Program, ranks int, step func(context.Context, *lockstep.Round, *locksteptest.Job) error) lockstep.Result {
	t.Helper()
	jobs := make(chan *locksteptest.Job, 1)
	running := sync.OnceValue(func() *locksteptest.Job { return <-jobs })
	p.Name, p.Step = "test", func(ctx context.Context, r *lockstep.Round) error {
		defer abandon.Vouch(ctx)()
		return step(ctx, r, running())
	}
	jobs <- locksteptest.Run(t, p, locksteptest.Options{Ranks: ranks})
	return succeed(t, running())
}

func TestAReplacementKnowsWhatWasLostAndMayAbandonItsSends(t *testing.T) {
	const worked = 50 * time.Millisecond
	result := killing(t, lockstep.Program{Plan: rounds(2)}, 2, func(ctx context.Context, r *lockstep.Round, job *locksteptest.Job) error {
		if lost := abandon.Lost(ctx); lost > 0 && (lost < worked || r.Rank() != 1 || r.Number() != 1) {
			return lockstep.Fatal(fmt.Errorf("rank %d has lost %v of round %d", r.Rank(), lost, r.Number()))
		} else if r.Number() == 2 {
			return nil
		}
		send := func(ctx context.Context, out *lockstep.Sender) error {
			time.Sleep(worked)
			_ = out.Send(ctx, 0, []byte("first"))
			<-ctx.Done()
			return ctx.Err()
		}
		if abandon.Lost(ctx) > 0 {
			send = abandon.Sends
		}
		var batches int
		err := r.ManyToMany(ctx, []lockstep.Rank{1}, nil, send, lockstep.EachBatch(func(lockstep.Rank, []byte) error {
			if batches++; batches == 1 {
				job.Kill(1)
			}
			return nil
		}))
		if err == nil && r.Rank() == 0 && batches != 1 {
			return lockstep.Fatal(fmt.Errorf("%d batches came", batches))
		}
		return err
	})
	if result.Replacements != 1 || result.RoundsRedone > 0 {
		t.Errorf("%d replacements and %d rounds redone", result.Replacements, result.RoundsRedone)
	}
}

// await returns once a condition holds.
func await(ctx context.Context, holds func() bool) error {
	for !holds() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return ctx.Err()
}

func TestAReplayHasLostSomethingOnlyIfItsRankHadAbandoned(t *testing.T) {
	for _, abandons := range []bool{false, true} {
		lost := make(chan time.Duration, 1)
		killing(t, lockstep.Program{}, 2, func(ctx context.Context, r *lockstep.Round, job *locksteptest.Job) error {
			send := func(context.Context, *lockstep.Sender) error { return nil }
			if abandons {
				send = abandon.Sends
			}
			if r.Replaying() {
				lost <- abandon.Lost(ctx)
			}
			if err := r.AllToAll(ctx, send, collect(new(string))); err != nil || r.Rank() == 1 {
				return err
			}
			if err := await(ctx, func() bool { return r.Unfinished() == 1 }); err != nil {
				return err
			}
			job.Kill(1)
			return await(ctx, func() bool { return len(lost) > 0 })
		})
		if got := <-lost; got > 0 != abandons {
			t.Errorf("it has lost %v, where its rank had abandoned: %v", got, abandons)
		}
	}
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

func TestARoundIsRedoneIfAReplacementMakesSendsThatWereAbandoned(t *testing.T) {
	for _, exchange := range []lockstep.Exchange{lockstep.ExchangeDirect, lockstep.ExchangeStore} {
		var received, abandoned atomic.Bool
		var got string
		succeed(t, locksteptest.Run(t, vouching(func(ctx context.Context, r *lockstep.Round) error {
			send := abandon.Sends[*lockstep.Sender] // Rank 2 always does, and receives nothing, so that the totals are not compared.
			if r.Rank() == 1 && abandoned.Swap(true) {
				send = func(ctx context.Context, out *lockstep.Sender) error { return out.Send(ctx, 0, []byte("rows")) }
			}
			var text string
			receive := collect(&text)
			if r.Rank() == 2 {
				receive = nil
			}
			if err := r.ManyToMany(ctx, []lockstep.Rank{1, 2}, []lockstep.Rank{0, 2}, send, receive); err != nil {
				return err
			}
			if r.Rank() == 0 {
				got = text
				received.Store(true)
			}
			return await(ctx, received.Load)
		}), locksteptest.Options{Ranks: 3, Exchange: exchange, Kills: []locksteptest.Kill{{Rank: 1, Round: 1}}}))
		if !strings.Contains(got, "rows") {
			t.Errorf("with the %s exchange, rank 1 has made its sends, and rank 0 has %q", exchange, got)
		}
	}
}

// disagreement has each worker of rank 1 send rank 0 its own number, and the first die once that has arrived. Another
// all-to-all is abandoned by one rank. It returns the numbers that ranks 0 and 1 have in the round that is saved.
func disagreement(t *testing.T, exchange lockstep.Exchange, abandoner lockstep.Rank) (received, sent string) {
	var workers atomic.Int32
	var arrived atomic.Bool
	var numbers [3]atomic.Value
	jobs := make(chan *locksteptest.Job, 1)
	job := sync.OnceValue(func() *locksteptest.Job { return <-jobs })
	jobs <- locksteptest.Run(t, vouching(func(ctx context.Context, r *lockstep.Round) error {
		var number string
		if r.Rank() == 1 {
			number = fmt.Sprint(workers.Add(1))
		}
		send := func(ctx context.Context, out *lockstep.Sender) error { return out.Send(ctx, 0, []byte(number)) }
		if err := r.ManyToMany(ctx, []lockstep.Rank{1}, []lockstep.Rank{0}, send, collect(&number)); err != nil {
			return err
		}
		if r.Rank() == 0 {
			arrived.Store(true)
		} else if r.Rank() == 1 && number == "1" && await(ctx, arrived.Load) == nil {
			job().Kill(1)
			<-ctx.Done()
			return ctx.Err()
		}
		numbers[r.Rank()].Store(number)
		return r.ManyToMany(ctx, []lockstep.Rank{abandoner}, nil, abandon.Sends, collect(new(string)))
	}), locksteptest.Options{Ranks: len(numbers), Exchange: exchange})
	succeed(t, job())
	return numbers[0].Load().(string), numbers[1].Load().(string)
}

func TestARankThatAbandonsDoesNotHideThatAnotherIsNotDeterministic(t *testing.T) {
	for _, exchange := range []lockstep.Exchange{lockstep.ExchangeDirect, lockstep.ExchangeStore} {
		if received, sent := disagreement(t, exchange, 2); received != sent {
			t.Errorf("with the %s exchange, rank 1 has sent %s, and rank 0 has received %s", exchange, sent, received)
		}
	}
}

func TestAReplacementThatAbandonsDoesNotHideWhatItSentBefore(t *testing.T) {
	for _, exchange := range []lockstep.Exchange{lockstep.ExchangeDirect, lockstep.ExchangeStore} {
		if received, sent := disagreement(t, exchange, 1); received != sent {
			t.Errorf("with the %s exchange, rank 1 has sent %s, and rank 0 has received %s", exchange, sent, received)
		}
	}
}

// agreeBeside has each worker of rank 1 send rank 0 its own number. In the same all-to-all, rank 9's replacement
// abandons, and so do some others. Ranks 1 and 9 lose a worker once rank 0 has all. It reports whether ranks 0 and 1 agree in the end.
func agreeBeside(t *testing.T, exchange lockstep.Exchange, others ...lockstep.Rank) bool {
	const abandoner = 9
	var workers atomic.Int32
	var arrived atomic.Bool
	var numbers [2]atomic.Value
	succeed(t, locksteptest.Run(t, vouching(func(ctx context.Context, r *lockstep.Round) error {
		var number string
		if r.Rank() == 1 {
			number = fmt.Sprint(workers.Add(1))
		}
		send := func(ctx context.Context, out *lockstep.Sender) error { return out.Send(ctx, 0, []byte(number)) }
		if r.Rank() == abandoner && abandon.Lost(ctx) > 0 || slices.Contains(others, r.Rank()) {
			send = abandon.Sends
		}
		if err := r.ManyToMany(ctx, append([]lockstep.Rank{1, abandoner}, others...), []lockstep.Rank{0}, send, collect(&number)); err != nil {
			return err
		}
		if r.Rank() <= 1 {
			numbers[r.Rank()].Store(number)
		}
		if r.Rank() == 0 {
			arrived.Store(true)
		}
		return await(ctx, arrived.Load)
	}), locksteptest.Options{Ranks: abandoner + 1, Exchange: exchange, Kills: []locksteptest.Kill{{Rank: 1, Round: 1}, {Rank: abandoner, Round: 1}}}))
	return numbers[0].Load() == numbers[1].Load()
}

func TestAReplacementThatAbandonsDoesNotHideAnotherSenderOfThatAllToAll(t *testing.T) {
	for _, exchange := range []lockstep.Exchange{lockstep.ExchangeDirect, lockstep.ExchangeStore} {
		for _, others := range [][]lockstep.Rank{nil, {2, 3, 4, 5, 6, 7}} {
			if !agreeBeside(t, exchange, others...) {
				t.Errorf("with the %s exchange, and %d abandoners, rank 0 has not received what rank 1 has sent", exchange, len(others)+1)
			}
		}
	}
}

// This limit and the next are why only the join may abandon: it compares each request with what was answered.
func TestEightRanksThatAbandonHideAnotherSenderOfThatAllToAll(t *testing.T) {
	if agreeBeside(t, lockstep.ExchangeDirect, 2, 3, 4, 5, 6, 7, 8) {
		t.Error("the ledgers compare more than docs/protocol.md says")
	}
}

// answerTwice has rank 1 ask rank 0 and die, and its replacement abandon the question. Once that has the first
// answer, rank 0 dies too, and its replacement answers again without the question. It reports whether the round was redone.
func answerTwice(t *testing.T, answer func(question string) string) (redone bool) {
	var workers [2]atomic.Int32
	result := killing(t, lockstep.Program{}, 2, func(ctx context.Context, r *lockstep.Round, job *locksteptest.Job) error {
		first := workers[r.Rank()].Add(1) == 1
		ask := func(ctx context.Context, out *lockstep.Sender) error { return out.Send(ctx, 0, []byte("?")) }
		if abandon.Lost(ctx) > 0 {
			ask = abandon.Sends
		}
		var question string
		if err := r.ManyToMany(ctx, []lockstep.Rank{1}, []lockstep.Rank{0}, ask, collect(&question)); err != nil {
			return err
		}
		reply := func(ctx context.Context, out *lockstep.Sender) error {
			return out.Send(ctx, 1, []byte(answer(question)))
		}
		if err := r.ManyToMany(ctx, []lockstep.Rank{0}, []lockstep.Rank{1}, reply, collect(new(string))); err != nil {
			return err
		}
		switch {
		case r.Rank() == 1 && first:
			job.Kill(1)
		case r.Rank() == 1 && abandon.Lost(ctx) > 0:
			job.Kill(0)
		}
		return await(ctx, func() bool { return !first })
	})
	return result.RoundsRedone > 0
}

func TestAnAnswerThatChangesSinceItsQuestionWasAbandonedCostsNoRound(t *testing.T) {
	if answerTwice(t, func(question string) string { return fmt.Sprint(len(question)) }) {
		t.Error("the round was redone")
	}
}

// Its workers send the same bytes as those of the test above.
func TestAReplacementThatAbandonsHidesALaterCollectiveThatIsNotDeterministic(t *testing.T) {
	var calls atomic.Int32
	if answerTwice(t, func(string) string { return fmt.Sprint(calls.Add(1) % 2) }) {
		t.Error("the ledgers compare more than docs/protocol.md says")
	}
}

func TestARankThatAbandonsAndDoesNotReceiveCostsNoRound(t *testing.T) {
	for _, exchange := range []lockstep.Exchange{lockstep.ExchangeDirect, lockstep.ExchangeStore} {
		result := succeed(t, locksteptest.Run(t, vouching(func(ctx context.Context, r *lockstep.Round) error {
			if r.Rank() == 1 { // So does a rank of a lookup that has left its rows.
				return r.AllToAll(ctx, abandon.Sends, nil)
			}
			return r.AllToAll(ctx, func(ctx context.Context, out *lockstep.Sender) error { return out.Send(ctx, 1, []byte("a")) }, collect(new(string)))
		}), locksteptest.Options{Ranks: 2, Exchange: exchange}))
		if result.RoundsRedone > 0 {
			t.Errorf("with the %s exchange, %d rounds were redone", exchange, result.RoundsRedone)
		}
	}
}

// A claimant is an error that says that it is every other.
type claimant struct{}

func (claimant) Error() string { return "a claimant" }
func (claimant) Is(error) bool { return true }

func TestNoErrorOfAProgramPassesForAbandonment(t *testing.T) {
	for _, exchange := range []lockstep.Exchange{lockstep.ExchangeDirect, lockstep.ExchangeStore} {
		job := locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
			return lockstep.Fatal(r.AllToAll(ctx, func(context.Context, *lockstep.Sender) error { return claimant{} }, collect(new(string))))
		}), locksteptest.Options{Ranks: 1, Exchange: exchange})
		failWith(t, job, "failed", "a claimant")
	}
}

// Rank 1 passes a milestone without the batch that rank 0 has abandoned. Rank 0's next worker sends it, and rank 1's begins at the milestone.
func TestAMilestoneKeepsWhoAbandonedSends(t *testing.T) {
	var (
		platform lockstep.InProcess
		runs     [3]atomic.Int32
		passed   [3]atomic.Int32 // the run that last passed the milestone
	)
	step := func(ctx context.Context, r *lockstep.Round) error {
		defer abandon.Vouch(ctx)()
		rank := r.Rank()
		run := runs[rank].Add(1)
		abandons := rank == 0 && run == 1 || rank == 2
		state, resumed, err := r.Resume(ctx, "heard")
		heard := string(state)
		if !resumed && err == nil {
			send := func(ctx context.Context, out *lockstep.Sender) error {
				return out.SendLast(ctx, 1, fmt.Append(nil, rank))
			}
			if abandons {
				send = abandon.Sends
			}
			err = r.ManyToMany(ctx, nil, []lockstep.Rank{1}, send, collect(&heard))
		}
		if err != nil {
			return err
		}
		if rank == 0 && run == 1 {
			_ = await(ctx, func() bool { return passed[1].Load() == 1 })
			platform.Kill(0)
			return ctx.Err()
		}
		if !resumed {
			r.Milestone("heard", []byte(heard))
			passed[rank].Store(run)
		}
		if rank == 1 && run == 1 {
			_ = await(ctx, func() bool { return passed[0].Load() == 2 })
			time.Sleep(2 * time.Second) // Heartbeats name the milestones.
			platform.Kill(1)
			return ctx.Err()
		}
		r.Report(fmt.Appendf(nil, "abandoned %v, heard %q", abandons, heard))
		return nil
	}
	var reports [][]byte
	plan := func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		reports = s.Reports
		return &lockstep.Plan{Commit: s.Round == 1}, nil
	}
	result, err := lockstep.Run(t.Context(), lockstep.Job{
		Program: lockstep.Program{Name: "test", Step: step, Plan: plan}, Out: t.TempDir(), Workers: 3, Platform: &platform, RoundTimeout: 40 * time.Second,
	})
	if err != nil {
		t.Fatal(err)
	}
	if strings.HasPrefix(string(reports[0]), "abandoned false") && !strings.Contains(string(reports[1]), "0") {
		t.Errorf("the job committed after %d redone rounds, with rank 0: %s; and rank 1: %s", result.RoundsRedone, reports[0], reports[1])
	}
}
