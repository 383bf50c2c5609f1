//go:build linux

// Ci runs the linters and the tests. Each process is pinned to cores that no other has, so a test on a
// real clock is not slowed by its neighbours. A failure stops nothing, and its output is printed at
// once and summed up at the end. See journal/test-time.md.
//
//	go run -C test ./ci [PATTERN]
//
// With a pattern, it runs only the suites whose names match: "lint", "python", or a Go package's directory.
package main

import (
	"flag"
	"log"
	"os"
	"regexp"
	"slices"
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	chosen, err := regexp.Compile(flag.Arg(0))
	check(err)
	check(os.Chdir(".."))
	root, err := os.Getwd()
	check(err)
	check(os.Setenv("CI_ROOT", root))
	all, err := suites(root)
	check(err)
	all = slices.DeleteFunc(all, func(s suite) bool { return !chosen.MatchString(s.name) })
	if len(all) == 0 {
		log.Fatalf("no suite's name matches %q", chosen)
	}
	r, err := newRunner(scratch, os.Stdout)
	check(err)

	var builds, tests []job
	for _, s := range all {
		builds = append(builds, s.builds...)
	}
	r.run(distinct(builds))
	for _, s := range all {
		jobs, err := s.jobs()
		if err != nil {
			r.record(result{job: job{suite: s.name}, err: err})
		}
		tests = append(tests, jobs...)
	}
	r.run(tests)
	if !r.summarize() {
		os.Exit(1)
	}
}

// distinct leaves out the jobs whose names came before.
func distinct(jobs []job) []job {
	seen := map[string]bool{}
	return slices.DeleteFunc(jobs, func(j job) bool {
		repeated := seen[j.name()]
		seen[j.name()] = true
		return repeated
	})
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
