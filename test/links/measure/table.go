package main

import (
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/lab"
	"lockstep/test/links"
)

// natPair is one line of the table. Its job has a rank behind each of kinds, and it
// is about the first two.
type natPair struct {
	kinds  []string
	shared bool // the first two are behind one gateway
}

const linkLocal = "cone+link-local"

func table(args []string) error {
	flags := flag.NewFlagSet("table", flag.ExitOnError)
	tries := flags.Int("tries", 200, "jobs for each row, each with new workers and gateways")
	only := flags.String("only", "", "just the rows whose name has this in it")
	_ = flags.Parse(args)

	kinds := []string{"preserving", "preserving+reset", "cone", "cone+reset", "symmetric", "symmetric+reset"}
	var rows []natPair
	for i, a := range kinds {
		for _, b := range kinds[i:] {
			rows = append(rows, natPair{kinds: []string{a, b}})
		}
	}
	rows = append(rows, natPair{kinds: []string{"symmetric", "symmetric", "cone"}},
		natPair{[]string{"cone", "cone"}, true}, natPair{[]string{"symmetric", "symmetric"}, true},
		natPair{[]string{linkLocal, linkLocal}, true}, natPair{[]string{linkLocal, linkLocal, linkLocal}, true})

	fmt.Println("| Pair | Method | Connected | Median | 99th percentile |\n|---|---|---|---|---|")
	for _, r := range rows {
		if strings.Contains(r.name(), *only) {
			if err := r.print(*tries); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r natPair) name() string {
	name := r.kinds[0] + ", " + r.kinds[1]
	switch {
	case r.shared && len(r.kinds) > 2:
		return name + " (one gateway, and a third worker elsewhere)"
	case r.shared:
		return name + " (one gateway)"
	case len(r.kinds) > 2:
		return name + " (with a " + r.kinds[2] + " in the job)"
	}
	return name
}

func (r natPair) print(tries int) error {
	config := lab.Config{NAT: strings.Join(r.kinds, ","), WorkersPerNAT: 1}
	if r.shared {
		config.WorkersPerNAT = 2
	}
	rig, err := links.Start(config, 1)
	if err != nil {
		return err
	}
	defer rig.Close()

	var (
		mu      sync.Mutex
		times   []time.Duration
		methods = map[string]int{}
		jobs    errgroup.Group
	)
	jobs.SetLimit(8)
	for range tries {
		jobs.Go(func() error {
			method, took, err := r.try(rig)
			if err != nil {
				log.Printf("%s: %v", r.name(), err)
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			times = append(times, took)
			methods[method]++
			return nil
		})
	}
	_ = jobs.Wait()
	var used []string
	for method, n := range methods {
		if len(methods) > 1 {
			method += fmt.Sprintf(" (%d)", n)
		}
		used = append(used, method)
	}
	slices.Sort(used)
	fmt.Printf("| %s | %s | %d of %d | %d ms | %d ms |\n", r.name(), strings.Join(used, ", "), len(times), tries,
		links.Percentile(times, 50).Milliseconds(), links.Percentile(times, 99).Milliseconds())
	return nil
}

// try returns the time from the last registration until every rank has routes,
// and the route that checked bytes then took.
func (r natPair) try(rig *links.Rig) (method string, took time.Duration, err error) {
	job, err := rig.Launch(links.JobConfig{Ranks: len(r.kinds)}, 1)
	if err != nil {
		return "", 0, err
	}
	defer job.Close()
	ready, err := job.Do(links.Order{})
	if err != nil {
		return "", 0, err
	}
	reports, err := job.Do(links.Order{Batches: 4, Size: 64 << 10})
	if err != nil {
		return "", 0, err
	}
	for rank, report := range reports {
		if report.NAT != strings.TrimSuffix(r.kinds[rank], "+link-local") {
			return "", 0, fmt.Errorf("%s was taken for %s", r.kinds[rank], report.NAT)
		}
	}
	switch total := reports.Total(); {
	case total.Relayed > 0:
		method = "relay"
	case total.Forwarded > 0:
		method = "another worker"
	case r.shared:
		method = "private address"
	case strings.Contains(r.name(), "symmetric"):
		method = "port guesses"
	default:
		method = "simultaneous open"
	}
	return method, ready.Total().At.Sub(job.Registered), nil
}
