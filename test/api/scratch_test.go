package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lockstep"
	"lockstep/locksteptest"
	"lockstep/store"
)

func noise(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func reportScratch(ctx context.Context, r *lockstep.Round, data []byte) error {
	w := r.Scratch(ctx)
	defer w.Discard()
	for piece := range slices.Chunk(data, 70_001) {
		if _, err := w.Write(piece); err != nil {
			return err
		}
	}
	s, err := w.Commit()
	report, _ := json.Marshal(s)
	r.Report(report)
	return err
}

func readScratch(ctx context.Context, report, data []byte, from, to int) error {
	var s lockstep.Scratch
	_ = json.Unmarshal(report, &s)
	got := make([]byte, to-from)
	if err := s.ReadAt(ctx, got, int64(from)); err != nil || bytes.Equal(got, data[from:to]) {
		return err
	}
	return lockstep.Fatal(fmt.Errorf("the bytes %d to %d are wrong", from, to))
}

func TestAnyRangeOfAScratchObjectComesBack(t *testing.T) {
	for _, size := range []int{0, 1, 4088, 4089, 2 * 4088, 1<<20 + 1, 513 * 4088, 20 << 20} {
		data := noise(size)
		job := locksteptest.Run(t, lockstep.Program{
			Name: "scratch",
			Step: func(ctx context.Context, r *lockstep.Round) error { return reportScratch(ctx, r, data) },
			Plan: func(ctx context.Context, s *lockstep.Saved) (_ *lockstep.Plan, err error) {
				for i, from, to := 0, 0, size; s.Round > 0 && i < 20 && err == nil; i++ {
					err, from = readScratch(ctx, s.Reports[0], data, from, to), rand.IntN(size+1)
					to = from + rand.IntN(size-from+1)>>rand.IntN(12)
				}
				return &lockstep.Plan{Commit: s.Round > 0}, err
			},
		}, locksteptest.Options{Ranks: 1, Kills: []locksteptest.Kill{{Round: 1}}})
		if _, err := job.Wait(); err != nil {
			t.Errorf("with %d bytes: %v", size, err)
		}
		if left, _ := filepath.Glob(job.Out + "/_lockstep/*/state/*/*"); left != nil {
			t.Errorf("the job has left %v", left)
		}
	}
}

// spoiling returns a program whose first round makes an object, and spoils it the first so many times. Either the plan after
// some round reads it, or if that is 0 the third round.
func spoiling(spoil func(name string, stored []byte) error, times int32, planAfter int, made *atomic.Int32) lockstep.Program {
	data := noise(3 << 20)
	return lockstep.Program{
		Name: "spoiling",
		Step: func(ctx context.Context, r *lockstep.Round) error {
			switch r.Number() {
			case 1:
				return reportScratch(ctx, r, data)
			case 3:
				return readScratch(ctx, r.Common(), data, 0, len(data))
			}
			return nil
		},
		Plan: func(ctx context.Context, s *lockstep.Saved) (next *lockstep.Plan, err error) {
			switch next = new(lockstep.Plan); s.Round {
			case 0:
				return next, nil
			case 1:
				var o lockstep.Scratch
				if next.Common, err = s.Reports[0], json.Unmarshal(s.Reports[0], &o); made.Add(1) <= times {
					stored, _ := os.ReadFile(o.URL(ctx))
					err = spoil(o.URL(ctx), stored)
				}
			default:
				next.Common, next.Commit = s.Plan.Common, s.Round == 3
			}
			if s.Round == planAfter && err == nil {
				err = readScratch(ctx, next.Common, data, 0, len(data))
			}
			return next, err
		},
	}
}

func TestASpoiledScratchObjectIsMadeAgainWhoeverFindsIt(t *testing.T) {
	rewrite := func(change func([]byte)) func(string, []byte) error {
		return func(name string, stored []byte) error {
			change(stored)
			return os.WriteFile(name, stored, 0o666)
		}
	}
	for how, spoil := range map[string]func(string, []byte) error{
		"gone":          func(name string, _ []byte) error { return os.Remove(name) },
		"cut short":     func(name string, stored []byte) error { return os.Truncate(name, int64(len(stored)-1)) },
		"a first bit":   rewrite(func(b []byte) { b[0] ^= 1 }),
		"a late bit":    rewrite(func(b []byte) { b[len(b)-9] ^= 1 }),
		"a block twice": rewrite(func(b []byte) { copy(b[4096:], b[:4096]) }),
	} {
		for planAfter := range 3 {
			t.Run(fmt.Sprint(how, planAfter), func(t *testing.T) {
				t.Parallel()
				var made atomic.Int32
				if _, err := locksteptest.Run(t, spoiling(spoil, 1, planAfter, &made), locksteptest.Options{Ranks: 2}).Wait(); err != nil || made.Load() != 2 {
					t.Errorf("it was made %d times, and the job ended with %v", made.Load(), err)
				}
			})
		}
	}
}

func TestAPlanThatAlwaysFindsALossFailsTheJob(t *testing.T) {
	for planAfter := 1; planAfter <= 2; planAfter++ {
		program := spoiling(func(name string, _ []byte) error { return os.Remove(name) }, 20, planAfter, new(atomic.Int32))
		if _, err := locksteptest.Run(t, program, locksteptest.Options{Ranks: 1}).Wait(); err == nil || !strings.Contains(err.Error(), "the store lost") {
			t.Errorf("the job ended with %v", err)
		}
	}
}

func TestAnyRangeOfAScratchObjectIsRefusedUnlessThatHasItsLoggedHash(t *testing.T) {
	data := noise(3 << 20)
	plan := func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
		if s.Round == 0 {
			return &lockstep.Plan{}, nil
		}
		var o lockstep.Scratch
		_ = json.Unmarshal(s.Reports[0], &o)
		if stored, _ := os.ReadFile(o.URL(ctx)); store.Hash(stored[:o.Size]) != o.Hash {
			t.Error("the logged hash is not that of the object")
		}
		o.Hash = store.Hash([]byte("another object of that name and size"))
		for _, offset := range []int64{0, 1 << 20, int64(len(data)) - 10} {
			if err := o.ReadAt(ctx, make([]byte, 10), offset); !strings.Contains(fmt.Sprint(err), "corrupt") {
				t.Errorf("a read at %d ended with %v", offset, err)
			}
		}
		return &lockstep.Plan{Commit: true}, nil
	}
	step := func(ctx context.Context, r *lockstep.Round) error { return reportScratch(ctx, r, data) }
	if _, err := locksteptest.Run(t, lockstep.Program{Name: "scratch", Step: step, Plan: plan}, locksteptest.Options{Ranks: 1}).Wait(); err != nil {
		t.Error(err)
	}
}
