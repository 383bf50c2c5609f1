package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep"
	"lockstep/locksteptest"
)

// counter runs three rounds. In each a rank adds the round's number to its
// state, shuffles, and writes the state to a file.
type counter struct {
	job    atomic.Pointer[locksteptest.Job]
	midway func(*lockstep.Round)
	steps  atomic.Int64
}

func (c *counter) run(t *testing.T, o locksteptest.Options) *locksteptest.Job {
	ready := make(chan struct{})
	defer close(ready)
	c.job.Store(locksteptest.Run(t, lockstep.Program{Name: "counter", Inputs: lockstep.NoInputs, Plan: rounds(3), Step: func(ctx context.Context, r *lockstep.Round) error {
		<-ready
		return c.step(ctx, r)
	}}, o))
	return c.job.Load()
}

func (c *counter) step(ctx context.Context, r *lockstep.Round) error {
	c.steps.Add(1)
	state, err := r.Load(ctx, "rounds")
	if err != nil {
		return err
	}
	state = strconv.AppendInt(state, int64(r.Number()), 10)
	r.Save("rounds", state)
	if err := shuffle(ctx, r, 12, 100_000, func() { c.midway(r) }); err != nil {
		return err
	}
	f, err := r.Output(ctx, ".txt")
	if err != nil {
		return err
	}
	if _, err := f.Write(state); err != nil {
		return err
	}
	return f.Commit(1)
}

func checkCounted(t *testing.T, out string, ranks int) {
	t.Helper()
	names, _ := filepath.Glob(filepath.Join(out, "*.txt"))
	var got []byte
	for _, name := range names {
		data, _ := os.ReadFile(name)
		got = append(append(got, data...), ' ')
	}
	if want := strings.Repeat("1 12 123 ", ranks); string(got) != want {
		t.Errorf("the output is %q, not %q", got, want)
	}
}

func TestADeathInMidShuffle(t *testing.T) {
	for name, test := range map[string]struct {
		locksteptest.Options
		redone bool
	}{
		"is confined":                  {},
		"is confined on the grid":      {Options: locksteptest.Options{Topology: "grid"}},
		"is confined through a store":  {Options: locksteptest.Options{Exchange: "store"}},
		"costs the round if asked":     {locksteptest.Options{Recovery: "round"}, true},
		"costs the round if too large": {locksteptest.Options{Memory: 1 << 20}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var (
				c    counter
				kill sync.Once
			)
			c.midway = func(r *lockstep.Round) {
				if r.Number() == 2 && r.Rank() == 1 {
					kill.Do(func() { c.job.Load().Kill(1) })
				}
			}
			test.Ranks = 5
			job := c.run(t, test.Options)
			result := succeed(t, job)
			checkCounted(t, job.Out, 5)
			if result.Replacements == 0 || (result.RoundsRedone > 0) != test.redone {
				t.Errorf("%d replacements and %d rounds redone", result.Replacements, result.RoundsRedone)
			}
			if steps := c.steps.Load(); !test.redone && steps > int64(15+result.Replacements) {
				t.Errorf("%d steps ran, so survivors ran theirs again", steps)
			}
		})
	}
}

// interrupted returns the output location of a counter stopped in round 3.
func interrupted(t *testing.T) string {
	t.Helper()
	var c counter
	c.midway = func(r *lockstep.Round) {
		if r.Number() == 3 {
			c.job.Load().Interrupt()
			time.Sleep(time.Second)
		}
	}
	job := c.run(t, locksteptest.Options{Ranks: 3})
	failWith(t, job, "failed", "interrupted")
	return job.Out
}

func TestAJobResumesFromItsLastSavedRound(t *testing.T) {
	t.Parallel()
	o := locksteptest.Options{Ranks: 3, Out: interrupted(t)}
	c := counter{midway: func(r *lockstep.Round) {
		if r.Number() != 3 {
			t.Errorf("round %d ran again", r.Number())
		}
	}}
	succeed(t, c.run(t, o))
	checkCounted(t, o.Out, 3)
	if left, _ := filepath.Glob(filepath.Join(o.Out, "_lockstep/*/state/*/*")); len(left) > 0 {
		t.Errorf("checkpoints are left: %v", left)
	}
	if again := succeed(t, c.run(t, o)); !again.AlreadyFinished || again.RowsOut != 9 {
		t.Errorf("a finished job reported %+v", again)
	}
	o.Args = []byte("other")
	if result, _ := c.run(t, o).Wait(); result.Status != "refused" {
		t.Errorf("another job in the same place %s", result.Status)
	}
}

func spoil(name string) error {
	data, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	return os.WriteFile(name, bytes.ReplaceAll(data, []byte("2"), []byte("7")), 0o600)
}

// damage does something to the working files that match a pattern.
func damage(t *testing.T, out, pattern string, do func(string) error) {
	t.Helper()
	names, _ := filepath.Glob(filepath.Join(out, "_lockstep", pattern))
	if len(names) == 0 {
		t.Error("nothing to damage")
	}
	for _, name := range names {
		if err := do(name); err != nil {
			t.Error(err)
		}
	}
}

func TestWhatTheStoreLosesIsComputedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		files    string
		damage   func(string) error
		attempts []int // by round
	}{
		"a damaged checkpoint":   {"*/state/1/2.*", spoil, []int{1, 2, 2}},
		"a checkpoint cut short": {"*/state/1/2.*", func(name string) error { return os.Truncate(name, 1) }, []int{1, 2, 2}},
		"a lost checkpoint":      {"*/state/1/2.*", os.Remove, []int{1, 2, 2}},
		"every checkpoint":       {"*/state/*/*", os.Remove, []int{2, 3, 2}},
		"a damaged staged file":  {"staged/part-00001-0002-*", spoil, []int{1, 2, 2}},
		"every staged file":      {"staged/*", os.Remove, []int{2, 2, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out := interrupted(t)
			damage(t, out, test.files, test.damage)
			c := counter{midway: func(*lockstep.Round) {}}
			result := succeed(t, c.run(t, locksteptest.Options{Ranks: 3, Out: out}))
			checkCounted(t, out, 3)
			var attempts []int
			for _, round := range result.Rounds {
				attempts = append(attempts, round.Attempts)
			}
			if !slices.Equal(attempts, test.attempts) || result.RowsOut != 9 {
				t.Errorf("the rounds took %v attempts, and wrote %d rows", attempts, result.RowsOut)
			}
		})
	}
}

func TestAStoreThatKeepsLosingFilesFailsTheJobWhichCanBeResumed(t *testing.T) {
	t.Parallel()
	o := locksteptest.Options{Ranks: 3, Out: t.TempDir()}
	c := counter{midway: func(r *lockstep.Round) {
		if r.Number() == 3 && r.Rank() == 0 {
			damage(t, o.Out, "staged/part-00001-0002-*", os.Remove)
		}
	}}
	failWith(t, c.run(t, o), "failed", "round 2 was run 4 times, and each time the store lost")
	healthy := counter{midway: func(*lockstep.Round) {}}
	succeed(t, healthy.run(t, o))
	checkCounted(t, o.Out, 3)
}

func TestAJobResumesAfterARollbackThatLeftFilesVisible(t *testing.T) {
	t.Parallel()
	o := locksteptest.Options{Ranks: 3, Out: interrupted(t)}
	damage(t, o.Out, "staged/part-00001-0002-*", os.Remove)
	var c counter
	c.midway = func(r *lockstep.Round) {
		if r.Number() == 2 { // It has published round 1, and gone back.
			c.job.Load().Interrupt()
			time.Sleep(time.Second)
		}
	}
	failWith(t, c.run(t, o), "failed", "interrupted")
	healthy := counter{midway: func(*lockstep.Round) {}}
	succeed(t, healthy.run(t, o))
	checkCounted(t, o.Out, 3)
}

func TestAJobThatHasLostItsLocationDoesNotGoBackForItsCheckpoints(t *testing.T) {
	t.Parallel()
	o := locksteptest.Options{Ranks: 3, Out: interrupted(t)}
	c, empty := counter{midway: func(*lockstep.Round) {}}, sync.OnceValue(func() error { return os.RemoveAll(o.Out) })
	failWith(t, locksteptest.Run(t, lockstep.Program{Name: "counter", Inputs: lockstep.NoInputs, Plan: rounds(3), Step: func(ctx context.Context, r *lockstep.Round) error {
		if r.Number() < 3 {
			t.Errorf("round %d is run again", r.Number())
		}
		_ = empty() // If that fails, the job succeeds, and so the test fails.
		return c.step(ctx, r)
	}}, o), "failed", "was emptied")
}

func TestADamagedLogIsNeverUsed(t *testing.T) {
	for _, test := range []struct {
		files  string
		damage func(string) error
		reason string
	}{
		{"*/log*/00000003.json", spoil, "is damaged"},
		{"*/log*/00000002.json", os.Remove, "is gone"},
	} {
		t.Run(test.reason, func(t *testing.T) {
			t.Parallel()
			out := interrupted(t)
			damage(t, out, test.files, test.damage)
			c := counter{midway: func(*lockstep.Round) {}}
			failWith(t, c.run(t, locksteptest.Options{Ranks: 3, Out: out}), "failed", test.reason)
		})
	}
}

func TestOneBadObjectOfTheLogCostsNoRound(t *testing.T) {
	t.Parallel()
	stopped := interrupted(t)
	for _, entries := range []string{"log/00000003.json", "log/*", "log-copy/00000003.json", "log-copy/*"} {
		for how, harm := range map[string]func(string) error{"damaged": spoil, "lost": os.Remove} {
			o := locksteptest.Options{Ranks: 3, Out: t.TempDir()}
			if err := os.CopyFS(o.Out, os.DirFS(stopped)); err != nil {
				t.Fatal(err)
			}
			damage(t, o.Out, "*/"+entries, harm)
			c := counter{midway: func(r *lockstep.Round) {
				if r.Number() != 3 {
					t.Errorf("with %s %s, round %d ran again", entries, how, r.Number())
				}
			}}
			succeed(t, c.run(t, o))
			checkCounted(t, o.Out, 3)
			if !succeed(t, c.run(t, o)).AlreadyFinished {
				t.Errorf("with %s %s, the finished job ran again", entries, how)
			}
		}
	}
}

func TestTheTotalsOfALateAllToAllAreCompared(t *testing.T) {
	for _, via := range []lockstep.Exchange{lockstep.ExchangeDirect, lockstep.ExchangeStore} {
		t.Run(string(via), func(t *testing.T) {
			t.Parallel()
			var runs atomic.Int64
			program := once(func(ctx context.Context, r *lockstep.Round) error {
				values := make([]int64, r.Ranks())
				for n := range 10 {
					if n == 9 && r.Rank() == 0 {
						values[r.Ranks()-1] = runs.Add(1)
					}
					if _, err := lockstep.AllToAll(ctx, r, values); err != nil {
						return err
					}
				}
				return r.Barrier(ctx)
			})
			o := locksteptest.Options{Ranks: 3, Exchange: via, Kills: []locksteptest.Kill{{Rank: 0, Round: 1}}}
			if succeed(t, locksteptest.Run(t, program, o)).RoundsRedone == 0 {
				t.Error("the round was saved, though a replacement had sent another value")
			}
		})
	}
}

func TestAStepThatIsNotDeterministicCostsTheRound(t *testing.T) {
	t.Parallel()
	var (
		job   atomic.Pointer[locksteptest.Job]
		runs  atomic.Int64
		heard = make(chan struct{})
		tell  sync.Once
	)
	program := once(func(ctx context.Context, r *lockstep.Round) error {
		var run []byte
		if r.Rank() == 0 {
			run = strconv.AppendInt(nil, runs.Add(1), 10)
		}
		first, err := r.Broadcast(ctx, 0, run)
		if err != nil {
			return err
		}
		if r.Rank() == 1 {
			tell.Do(func() { close(heard) })
		} else if string(run) == "1" {
			<-heard
			job.Load().Kill(0)
			return ctx.Err()
		}
		second, err := r.Broadcast(ctx, 0, run)
		r.Report(fmt.Appendf(nil, "%s %s", first, second))
		return err
	})
	program.Plan = func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		if saved.Round > 0 && !bytes.Equal(saved.Reports[0], saved.Reports[1]) {
			return nil, fmt.Errorf("the ranks disagree: %q", saved.Reports)
		}
		return &lockstep.Plan{Commit: saved.Round > 0}, nil
	}
	job.Store(locksteptest.Run(t, program, locksteptest.Options{Ranks: 2}))
	if result := succeed(t, job.Load()); result.RoundsRedone != 1 {
		t.Errorf("%d rounds were redone", result.RoundsRedone)
	}
}

func TestErrorsEndAJobInBoundedTime(t *testing.T) {
	bad := errors.New("bad luck")
	for name, test := range map[string]struct {
		step           lockstep.Step
		status, reason string
	}{
		"plain":   {func(context.Context, *lockstep.Round) error { return bad }, "failed", "3 times in round 1: bad luck"},
		"fatal":   {func(context.Context, *lockstep.Round) error { return lockstep.Fatal(bad) }, "failed", "bad luck"},
		"refusal": {func(context.Context, *lockstep.Round) error { return lockstep.Refuse(bad) }, "refused", "bad luck"},
		"panic":   {func(context.Context, *lockstep.Round) error { panic(bad) }, "failed", "panicked: bad luck"},
		"open file": {func(ctx context.Context, r *lockstep.Round) error {
			_, err := r.Output(ctx, ".txt")
			return err
		}, "failed", "left an output file open"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			failWith(t, locksteptest.Run(t, once(test.step), locksteptest.Options{Ranks: 2}), test.status, test.reason)
		})
	}
}

func TestAProgramThatEndsItsGoroutineFailsTheJob(t *testing.T) {
	exit := func() error {
		runtime.Goexit()
		return nil
	}
	idle := func(context.Context, *lockstep.Round) error { return nil }
	exitAt := func(round int) lockstep.Program {
		return lockstep.Program{Name: "p", Step: idle, Plan: func(_ context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
			if s.Round == round {
				return nil, exit()
			}
			return &lockstep.Plan{}, nil
		}}
	}
	for name, p := range map[string]lockstep.Program{
		"a step": once(func(context.Context, *lockstep.Round) error { return exit() }),
		"a send": once(func(ctx context.Context, r *lockstep.Round) error {
			return r.AllToAll(ctx, func(context.Context, *lockstep.Sender) error { return exit() }, lockstep.EachBatch(nil))
		}),
		"a receive": once(func(ctx context.Context, r *lockstep.Round) error {
			return r.AllToAll(ctx, func(context.Context, *lockstep.Sender) error { return nil }, func(context.Context, *lockstep.Receiver) error { return exit() })
		}),
		"the first plan": exitAt(0), "a later plan": exitAt(1),
		"the inputs": {Name: "p", Step: idle, Inputs: func(context.Context, []byte) ([]lockstep.Input, any, error) { return nil, nil, exit() }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			job := locksteptest.Run(t, p, locksteptest.Options{Ranks: 2})
			defer time.AfterFunc(time.Minute, job.Interrupt).Stop()
			if _, err := job.Wait(); err == nil || !strings.Contains(err.Error(), "Goexit") {
				t.Errorf("the job ended with %v", err)
			}
		})
	}
}

func TestASendThatPanicsFailsItsStepAndNotItsProcess(t *testing.T) {
	t.Parallel()
	for _, exchange := range []lockstep.Exchange{"", lockstep.ExchangeStore} {
		failWith(t, locksteptest.Run(t, once(func(ctx context.Context, r *lockstep.Round) error {
			return r.ManyToMany(ctx, []lockstep.Rank{0}, nil, func(context.Context, *lockstep.Sender) error { panic("in a send") }, nil)
		}), locksteptest.Options{Ranks: 2, Exchange: exchange}), "failed", "the step panicked: in a send")
	}
}

func TestAJobOutlivesItsWorkers(t *testing.T) {
	t.Parallel()
	result := succeed(t, locksteptest.Run(t, lockstep.Program{Name: "long", Plan: rounds(60), Step: func(ctx context.Context, r *lockstep.Round) error {
		time.Sleep(100 * time.Millisecond)
		return r.Barrier(ctx)
	}}, locksteptest.Options{Ranks: 4, Lifetime: 3 * time.Second}))
	if result.Handovers == 0 || result.Replacements < 4 {
		t.Errorf("%d handovers and %d replacements", result.Handovers, result.Replacements)
	}
}

func TestARoundThatOutlastsItsWorkersIsPlannedAgain(t *testing.T) {
	endless := once(func(ctx context.Context, r *lockstep.Round) error {
		if r.Common() != nil {
			return r.Barrier(ctx)
		}
		<-ctx.Done()
		return ctx.Err()
	})
	o := locksteptest.Options{Ranks: 2, Lifetime: 2 * time.Second}
	t.Run("smaller", func(t *testing.T) {
		t.Parallel()
		program := endless
		program.Replan = func(context.Context, *lockstep.Saved) (*lockstep.Plan, error) {
			return &lockstep.Plan{Common: []byte("less")}, nil
		}
		if result := succeed(t, locksteptest.Run(t, program, o)); result.RoundsRedone == 0 {
			t.Error("no round was redone")
		}
	})
	t.Run("or fails the job", func(t *testing.T) {
		t.Parallel()
		failWith(t, locksteptest.Run(t, endless, o), "failed", "give them a longer lifetime")
	})
}

func TestAPlanThatNamesMoreMemoryThanItWasMadeWithIsRunAsItIs(t *testing.T) {
	t.Parallel()
	program := once(func(context.Context, *lockstep.Round) error { return nil })
	program.Plan = func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		return &lockstep.Plan{Memory: 2 * saved.Memory, Commit: saved.Round > 0}, nil
	}
	program.Replan = func(context.Context, *lockstep.Saved) (*lockstep.Plan, error) {
		return nil, errors.New("it was planned again")
	}
	succeed(t, locksteptest.Run(t, program, locksteptest.Options{Ranks: 1}))
}

func TestARoundIsNotSavedWithoutItsState(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	job := locksteptest.Run(t, once(func(_ context.Context, r *lockstep.Round) error {
		// A file stands where the rank's checkpoints would go.
		logs, _ := filepath.Glob(filepath.Join(out, "_lockstep/*/log"))
		if err := os.WriteFile(filepath.Join(logs[0], "../state"), nil, 0o600); err != nil {
			return lockstep.Fatal(err)
		}
		r.Save("state", []byte("data"))
		return nil
	}), locksteptest.Options{Ranks: 1, Out: out})
	if result := failWith(t, job, "failed", "writing a checkpoint"); result.RoundsSaved != 0 {
		t.Errorf("%d rounds were saved", result.RoundsSaved)
	}
}

func TestACoordinatorThatWasTakenOverSavesNothing(t *testing.T) {
	t.Parallel()
	o := locksteptest.Options{Ranks: 1, Out: t.TempDir()}
	planning, wake := make(chan struct{}), make(chan struct{})
	slow := once(func(context.Context, *lockstep.Round) error { return nil })
	slow.Plan = func(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		if saved.Round == 1 {
			close(planning)
			<-wake
		}
		return &lockstep.Plan{Commit: saved.Round == 1}, nil
	}
	old := locksteptest.Run(t, slow, o)
	<-planning
	succeed(t, locksteptest.Run(t, once(func(context.Context, *lockstep.Round) error {
		close(wake)
		if result, err := old.Wait(); err == nil || result.RoundsSaved > 0 {
			return lockstep.Fatal(errors.New("the old coordinator saved its round"))
		}
		return nil
	}), o))
}
