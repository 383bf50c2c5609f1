// Package pairs_test makes the engine's rare paths meet its ways to recover, and counts which have. See journal/rare-paths-meet.md.
//
//	table_test.go   the pairs, and which are possible
//	job_test.go     draws a job that should take some path
//	faults_test.go  draws what befalls it, and dealer_test.go what befalls its dealers
//	probes_test.go  sees what really runs
//	answer_test.go  compares its output with DuckDB's
package pairs_test

import (
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/flow"
	"lockstep/internal/engine/plan"
	"lockstep/test/duck"
)

var (
	firstSeed = flag.Int("seed", 0, "the first job")
	seeds     = flag.Int("seeds", len(routes()), "how many jobs to draw; by default, one for each path in each kind of step")
	everyPair = flag.Bool("every-pair", false, "draw more jobs for the pairs that have not run, and fail if one never does")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Which recoveries a job needs depends on timing, and one job in seven misses its path. So each job's answer is judged, and that
// most take their paths. -every-pair requires the rest.
func TestRarePathsAreExactWhateverBefallsThem(t *testing.T) {
	var mu sync.Mutex
	all, ran, jobs, misses, hasFailed := routes(), tally{}, 0, 0, t.Failed
	draw := func(from, to int, wanted func(route) bool) {
		t.Run("seeds", func(t *testing.T) {
			for seed := from; seed < to; seed++ {
				aim := all[seed%len(all)]
				if !wanted(aim) {
					continue
				}
				t.Run(fmt.Sprint(seed, " ", aim.kind, " ", aim.path), func(t *testing.T) {
					if t.Parallel(); hasFailed() && flag.Lookup("test.failfast").Value.String() == "true" { // Go spares only those that have not begun.
						return
					}
					met, tookAim := try(t, seed, aim)
					mu.Lock()
					defer mu.Unlock()
					if jobs++; !tookAim {
						misses++
					}
					for p := range met {
						if ran[p]++; !p.isPossible() {
							t.Errorf("%v ran, but is said to be impossible", p)
						}
					}
				})
			}
		})
	}
	next := *firstSeed + *seeds
	if draw(*firstSeed, next, func(route) bool { return true }); jobs >= len(all) && 3*misses > jobs {
		t.Errorf("%d of %d jobs missed the path that they were drawn for", misses, jobs)
	}
	if !*everyPair {
		return
	}
	const laps, jobsInALap = 20, 16 // for each route that lacks a pair
	for lap := 0; lap < laps && len(ran.missing()) > 0 && !t.Failed(); lap++ {
		fmt.Printf("after %d jobs, these pairs have yet to run: %v\n", jobs, ran.missing())
		lacking := map[route]bool{}
		for _, p := range ran.missing() {
			lacking[p.route] = true
		}
		draw(next, next+jobsInALap*len(all), func(r route) bool { return lacking[r] })
		next += jobsInALap * len(all)
	}
	if fmt.Printf("%d jobs:\n%v\n", jobs, ran); len(ran.missing()) > 0 {
		t.Errorf("these pairs never ran: %v", ran.missing())
	}
}

// try runs a seed's job to its end, and returns the pairs that met in it.
func try(t *testing.T, seed int, aim route) (met map[pair]bool, tookAim bool) {
	random, dir := rand.New(rand.NewPCG(uint64(seed), 0)), t.TempDir()
	j := drawJob(random, aim)
	must(0, duck.Session(func(db *sql.DB) error {
		return errors.Join(j.large.write(db, filepath.Join(dir, "large")), j.small.write(db, filepath.Join(dir, "small")))
	}))
	p := &probes{job: j, steps: map[string]*step{}, rounds: map[int]*step{}}
	f := &faults{
		job: j, aim: aim, probes: p, out: filepath.Join(dir, "out"), random: rand.New(rand.NewPCG(uint64(seed), 1)),
		rounds: 14, stops: 2, losses: 2, shortages: 5,
	}
	program, args := j.program(dir)
	run := lockstep.Job{Args: args, Out: f.out, RunID: "night", Workers: j.ranks, Memory: j.memory, Events: p}
	result, err := finish(t.Context(), random, run, p.watch(program), f)
	if err == nil {
		err = duck.Session(func(db *sql.DB) error { return j.check(db, dir, p.inOrder, result) })
	}
	if mismatches := result.Notes["mismatches"]; err == nil && (mismatches != nil || p.alarms != nil) {
		err = fmt.Errorf("the answer is right, but only after errors that no fault explains: %v %q", mismatches, p.alarms)
	}
	if err != nil {
		t.Fatalf("%v\n%s\n%+v\n%s", err, args, *j, strings.Join(p.diary, "\n"))
	}
	if !p.took(aim) {
		t.Logf("it has missed its aim\n%s\n%+v\n%s", args, *j, strings.Join(p.diary, "\n"))
	}
	return p.pairs(), p.took(aim)
}

// finish runs a job, and resumes it on other workers whenever it is stopped.
func finish(ctx context.Context, r *rand.Rand, run lockstep.Job, program lockstep.Program, f *faults) (lockstep.Result, error) {
	const hung = 5 * time.Minute // A job takes seconds.
	ctx, cancel := context.WithTimeout(ctx, hung)
	defer cancel()
	for {
		platform := new(lockstep.InProcess)
		run.Program, run.Platform = f.afflict(program, platform), platform
		if run.Exchange, run.Topology = lockstep.ExchangeDirect, oneOf(r, lockstep.TopologyFull, lockstep.TopologyGrid); oneIn(r, 8) {
			run.Exchange, run.Topology = lockstep.ExchangeStore, ""
		}
		f.probes.note("%d workers of %d MiB, %s %s", run.Workers, run.Memory/plan.MiB, run.Exchange, run.Topology)
		switch result, err := lockstep.Run(ctx, run); {
		case strings.Contains(fmt.Sprint(err), errStopped.Error()):
			run.Workers, run.Memory = oneOf(r, run.Workers, 1, 2, 3, 5, 7, 9), oneOf(r, run.Memory, scarce, 64*plan.MiB, 256*plan.MiB, 2*plan.GiB)
		case strings.Contains(fmt.Sprint(err), parquet.ErrLargePages.Error()) && run.Memory == scarce: // The job rightly asks for more.
			run.Memory = 128 * plan.MiB
		case f.job.then == windows && strings.Contains(fmt.Sprint(err), flow.ErrNoRoom.Error()) && run.Memory < f.job.memory: // Its partitions were left whole for larger workers.
			run.Memory = f.job.memory
		default:
			return result, err
		}
	}
}
