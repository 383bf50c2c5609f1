package engine_test

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/plan"
	"lockstep/join"
	"lockstep/locksteptest"
)

var firstSeed, seeds = flag.Uint64("seed", 0, "the first drawn join"), flag.Uint64("seeds", 24, "how many joins to draw")

func oneOf[T any](random *rand.Rand, all ...T) T { return all[random.IntN(len(all))] }

// Each join is run up to three times, by other workers. Pages and pieces are tiny, so that servers change in the middle of an answer.
func TestDrawnJoinsAreExactWhateverBefallsTheirWorkers(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			kind := oneOf(random, columnar.Int, columnar.String)
			c := trial{left: drawnTable(random, kind), right: drawnTable(random, kind)}
			c.args = join.Args{
				Left: c.left.write(t), Right: c.right.write(t), On: []string{"key"}, How: oneOf(random, join.Inner, join.Left, join.Right, join.Full, join.Semi, join.Anti),
				Plan: oneOf(random, plans...), MinRounds: 1 + random.IntN(3), Compress: oneOf(random, join.CompressOn, join.CompressOff),
			}
			c.options.Out = t.TempDir()
			c.options.Args, _ = json.Marshal(c.args)
			grids, buffer := oneOf(random, randomGrids(t, c), func(*plan.Task) {}), oneOf[int64](random, 0, 0, 16*kib)
			for _, stop := range []int{1 + random.IntN(4), 4 + random.IntN(4), 0} {
				c.options.Ranks, c.options.Memory = oneOf(random, 1, 2, 3, 4, 5, 7, 9, 20), oneOf[int64](random, 64*mib, 256*mib, gib)
				c.options.Exchange, c.options.Topology = "", oneOf(random, lockstep.TopologyFull, lockstep.TopologyGrid)
				if random.IntN(5) == 0 && c.options.Ranks < 9 {
					c.options.Exchange, c.options.Topology = lockstep.ExchangeStore, ""
				}
				p := altered(func(o *plan.Task) {
					z := &o.Sizes
					z.Matchers, z.BatchRows, z.BatchBytes, z.Pending, z.Message = 2, 100, 2*kib, 8*kib, 512
					for i, w := range o.Work {
						if w.Again != nil {
							o.Work[i].Again = z
						}
					}
					o.LateStart = min(o.LateStart, 300*time.Millisecond)
					grids(o)
				})
				planned := p.Plan
				p.Plan = func(ctx context.Context, s *lockstep.Saved) (*lockstep.Plan, error) {
					told := *s
					if buffer > 0 {
						told.ReplayBuffer = buffer // for several build rounds
					}
					return planned(ctx, &told)
				}
				jobs := make(chan *locksteptest.Job, 1)
				p.Step = unlucky(random.Uint64(), stop, sync.OnceValue(func() *locksteptest.Job { return <-jobs }))
				job := locksteptest.Run(t, p, c.options)
				jobs <- job
				stuck := time.AfterFunc(3*time.Minute, job.Interrupt)
				result, err := job.Wait()
				stuck.Stop()
				t.Logf("%s by %s on %d ranks of %d MiB, %s%s: %s", c.args.How, c.args.Plan, c.options.Ranks, c.options.Memory/mib, c.options.Exchange, c.options.Topology, labels(result))
				if strings.Contains(fmt.Sprint(err), errStopped.Error()) {
					continue
				}
				if c.check(t, job); result.Notes["plan"] == string(join.PlanLookup) && len(c.left.keys) > 2*len(c.right.keys) {
					c.checkOrder(t, job)
				}
				return
			}
		})
	}
}

// drawnTable returns one with NULL keys, a heavy key, and keys that another may lack.
func drawnTable(random *rand.Rand, kind columnar.Kind) testTable {
	first, keys := random.IntN(300), oneOf(random, 100, 700)
	table := rowsOf(oneOf(random, 5, 300, 1000, 3000), sometimes(oneOf(random, 3, 50), null,
		sometimes(oneOf(random, 11, 97), 300+random.IntN(2), func(int) int { return first + random.IntN(keys) })))
	table.kind, table.fileRows = kind, oneOf(random, 0, 250)
	return table
}

var errStopped = errors.New("stopped by the test")

// unlucky returns the join's step, in which a rank's first worker of a round may come late, die, or find an object gone. It fails in the round stop.
func unlucky(seed uint64, stop int, job func() *locksteptest.Job) lockstep.Step {
	var tried sync.Map
	return func(ctx context.Context, r *lockstep.Round) error {
		if r.Number() == stop {
			return lockstep.Fatal(errStopped)
		}
		place := uint64(r.Number())<<16 | uint64(r.Rank())
		random := rand.New(rand.NewPCG(seed, place))
		if _, again := tried.LoadOrStore(place, true); again || random.IntN(r.Ranks()+2) > 1 || r.Number() > 12 {
			return join.Program.Step(ctx, r)
		}
		switch random.IntN(7) {
		case 0, 1, 2:
			time.Sleep(time.Duration(300+random.IntN(700)) * time.Millisecond)
		case 3, 4:
			time.AfterFunc(time.Duration(random.IntN(30_000))*time.Microsecond, func() { job().Kill(r.Rank()) })
		case 5:
			_ = join.Program.Step(ctx, r)
			job().Kill(r.Rank())
			<-ctx.Done()
			return ctx.Err()
		default:
			var share plan.Share
			_ = json.Unmarshal(r.Share(), &share) // The step does so too.
			if stored := slices.Concat(share.Saved, share.Flags); len(stored) > 0 {
				where, _ := lockstep.Decode[struct{ Object lockstep.Object }](oneOf(random, stored...).Where)
				_ = os.Remove(filepath.Join(job().Out, where.Object.Key)) // Another rank may have done so.
				job().Kill(r.Rank())
			}
		}
		return join.Program.Step(ctx, r)
	}
}
