//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"lockstep/test/cores"
)

// A job is one shell command, with the cores that it should have to itself.
type job struct {
	suite, part string
	cores       int
	// command runs in the repository's root. It finds in $1 how long a Go test process may take.
	command string
}

func (j job) name() string { return strings.TrimSpace(j.suite + " " + j.part) }

// hangLimit catches a test process that hangs. One that has fewer cores than it asked for gets longer.
const hangLimit = 20 * time.Minute

type result struct {
	job
	held        int // cores
	began, took time.Duration
	cpu         time.Duration
	err         error
	output      string
}

// A runner runs jobs on the cores of this process, and keeps their results.
type runner struct {
	dir    string // for the jobs' output
	budget *cores.Budget
	start  time.Time

	mu      sync.Mutex
	out     io.Writer
	results []result
}

func newRunner(dir string, out io.Writer) (*runner, error) {
	r := &runner{dir: dir, out: out, start: time.Now(), budget: cores.NewBudget(cores.Count())}
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	return r, os.MkdirAll(dir, 0o777)
}

// run starts the jobs in order, each as soon as there are cores for it, and waits for all.
func (r *runner) run(jobs []job) {
	var running sync.WaitGroup
	for _, j := range jobs {
		taken, release := r.budget.Take(j.cores)
		running.Go(func() {
			defer release()
			r.record(r.runOn(taken, j))
		})
	}
	running.Wait()
}

func (r *runner) runOn(taken []int, j job) result {
	res := result{job: j, held: len(taken), began: time.Since(r.start)}
	// With a pipe in place of a file, a process that a test leaves behind would hold up the job.
	output, err := os.Create(filepath.Join(r.dir, strings.NewReplacer("/", "-", " ", "-").Replace(j.name())+".log"))
	if err != nil {
		res.err = err
		return res
	}
	defer output.Close()
	limit := hangLimit * time.Duration(j.cores) / time.Duration(len(taken))
	line := cores.Pinned(taken, "sh", "-ec", j.command, "sh", limit.String())
	cmd := exec.Command(line[0], line[1:]...)
	cmd.Stdout, cmd.Stderr = output, output
	res.err = cmd.Run()
	res.took = time.Since(r.start) - res.began
	if state := cmd.ProcessState; state != nil {
		res.cpu = state.UserTime() + state.SystemTime()
	}
	if res.err != nil {
		text, _ := os.ReadFile(output.Name()) // The job's own error matters more.
		res.output = string(text)
	}
	return res
}

func (r *runner) record(res result) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.results = append(r.results, res)
	verdict := "ok"
	if res.err != nil {
		verdict = "FAIL"
	}
	fmt.Fprintf(r.out, "%-4s at %4.0f s, %3.0f s on %2d cores, %4.0f CPU-s  %s\n", verdict, res.began.Seconds(), res.took.Seconds(), res.held, res.cpu.Seconds(), res.name())
	if res.err != nil {
		fmt.Fprintf(r.out, "%s\n%s%v\n", res.command, res.output, res.err)
	}
}

// summarize prints what each suite cost and then the failures, and reports whether there were none.
func (r *runner) summarize() bool {
	type cost struct{ longest, held, cpu float64 }
	costs := map[string]cost{}
	for _, res := range r.results {
		for _, name := range []string{res.suite, "all"} {
			c := costs[name]
			costs[name] = cost{max(c.longest, res.took.Seconds()), c.held + res.took.Seconds()*float64(res.held), c.cpu + res.cpu.Seconds()}
		}
	}
	const shown = 25
	names := slices.SortedFunc(maps.Keys(costs), func(a, b string) int { return cmp.Compare(costs[b].held, costs[a].held) })
	table := tabwriter.NewWriter(r.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nThe costliest suites\tCore-seconds held\tCPU-seconds\tLongest job, s")
	for _, name := range names[:min(shown, len(names))] {
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\n", name, costs[name].held, costs[name].cpu, costs[name].longest)
	}
	table.Flush()

	var failed []string
	for _, res := range r.results {
		if res.err != nil {
			failed = append(failed, "FAIL "+res.name()+"\n")
			fmt.Fprintf(r.out, "\n=== %s: %v\n%s", res.name(), res.err, excerpt(res.output))
		}
	}
	fmt.Fprintf(r.out, "\n%s%d of %d jobs failed, in %.0f s on %d cores. Their output is in %s.\n",
		strings.Join(failed, ""), len(failed), len(r.results), time.Since(r.start).Seconds(), cores.Count(), r.dir)
	return len(failed) == 0
}

// failure matches the line at which Go or pytest begins to say what failed.
var failure = regexp.MustCompile(`(?m)^(--- FAIL|panic: |fatal error: |WARNING: DATA RACE|=+ short test summary)`)

// excerpt returns the part of a job's output that is most likely to say why it failed.
func excerpt(output string) string {
	const most = 3000
	if at := failure.FindStringIndex(output); at != nil {
		return output[at[0]:min(at[0]+most, len(output))]
	}
	return output[max(0, len(output)-most):]
}
