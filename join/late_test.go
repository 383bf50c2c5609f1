package join

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"lockstep"
	"lockstep/join/internal/spec"
	"lockstep/locksteptest"
	"lockstep/store"
)

// stalling runs a step whose reads stop for good once its file has a whole part. They have
// one connection, for which reads of two pipes take turns with them.
func stalling(ctx context.Context, t *testing.T, r *lockstep.Round, stalled func()) error {
	const part = 5 * mib
	worker := store.ClientOf(ctx)
	worker.SetLimits(store.Limits{UploadMemory: 3 * part})
	ctx = store.WithClient(ctx, store.NewClient(store.Limits{Connections: 1}))
	var running sync.WaitGroup
	defer running.Wait()
	stepping, stepped := context.WithCancel(ctx)
	defer stepped()
	for range 2 {
		pipe := filepath.Join(t.TempDir(), "pipe")
		s, err := store.Open(ctx, pipe)
		if err := errors.Join(err, syscall.Mkfifo(pipe, 0o600)); err != nil {
			return lockstep.Fatal(err)
		}
		running.Go(func() {
			for stepping.Err() == nil {
				var reading sync.WaitGroup
				reading.Go(func() { _, _ = s.Get(context.WithoutCancel(ctx), "") })
				f, _ := os.OpenFile(pipe, os.O_WRONLY, 0)
				time.Sleep(2 * time.Millisecond) // for the upload to keep up
				if worker.Requests().BytesWritten >= part {
					stalled()
					<-stepping.Done()
				}
				_ = f.Close()
				reading.Wait()
			}
		})
	}
	return Program.Step(ctx, r)
}

func TestALateRankKeepsTheRowsThatTheStoreHas(t *testing.T) {
	left, right := rowsOf(24_000, sometimes(7, null, below(9000))), rowsOf(5000, sometimes(9, null, func(row int) int { return 4500 + row }))
	left.fileRows, left.padBytes = 200, func(int) int { return 2500 }
	for _, how := range append([]Kind{Inner}, kinds...) {
		for _, shuffled := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, shuffled=%t", how, shuffled), func(t *testing.T) {
				t.Parallel()
				out := t.TempDir()
				early, stalled := context.WithCancel(t.Context())
				defer stalled()
				program := altered(func(o *spec.Task) { o.Sizes.Matchers, o.Sizes.GroupBytes = 3, 128*kib })
				program.Step = func(ctx context.Context, r *lockstep.Round) error {
					if r.Rank() == 0 && r.Number() == 1 {
						defer stalled()
						return stalling(ctx, t, r, stalled)
					}
					defer func() { <-early.Done() }() // or rank 0 would be late before it has a part
					return Program.Step(ctx, r)
				}
				join := trial{
					left: left, right: right, args: Args{How: how, Plan: PlanLookup, Codec: "none", PlainEncoding: true},
					options: locksteptest.Options{Ranks: 2, Out: out},
				}
				join.left.shuffled = shuffled
				result := join.check(t, join.start(t, program))
				if labels(result) != "join leftover" || result.Replacements > 0 || result.Ranks[0].RowsOut < 1000 {
					t.Errorf("the rounds were %q, %d workers were replaced, and the late rank wrote %d rows", labels(result), result.Replacements, result.Ranks[0].RowsOut)
				}
				rows := slices.DeleteFunc(outputRows(t, out, how, left, right), func(row int64) bool { return row>>32 == absent })
				if !shuffled && !slices.IsSorted(rows) {
					t.Error("the rows are out of order")
				}
			})
		}
	}
}
