//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// A suite is the linters, Python's tests, or one way to run the tests of a Go package.
type suite struct {
	name string
	// builds end before any suite's jobs are listed. Suites may share them.
	builds []job
	jobs   func() ([]job, error)
}

// goTests says how to run the tests of a Go package.
type goTests struct {
	dir   string
	cores int // for each process
	race  bool
	// each gives every test a process of its own. It suits a package of many long tests.
	each      bool
	run, skip string // patterns of tests
	env       string
	flags     string
}

// Simulations spend nearly half of their CPU on garbage unless it is collected less often.
const simulation = "GOGC=1600 GOMEMLIMIT=2GiB"

// With this, the race detector forgets a buffer of up to 64 MiB without mapping its shadow anew.
const raceOptions = "GORACE=clear_shadow_mmap_threshold=67108864"

// The fault runs share their tables, so they are one process, which shares out its cores by itself.
var faultRuns = goTests{dir: "test/faults", cores: 32, run: "^TestFaults$"}

// special has the packages that need more than the usual, which is one process on two cores, with
// the race detector unless the package is in the module of the system tests.
var special = []goTests{
	// Under the race detector these two would take minutes, and test/api takes the same code through it.
	{dir: "internal/sim", cores: 8, env: simulation, flags: "-seeds 10000"},
	{dir: "internal/location", cores: 4, env: simulation},
	{dir: "internal/sim", cores: 2, race: true},
	{dir: "internal/engine", cores: 4, run: "OfALargeJob"}, // It is too large for the race detector.
	{dir: "test/lambda", cores: 4},
	{dir: "test/pairs", cores: 4},
	{dir: "test/expressions", cores: 4},
	{dir: "test/known", cores: 4},
	{dir: "test/reuse", cores: 8},
	{dir: "test/links", cores: 4},
}

// split has the packages of many long tests. They start last, since small jobs fill the gaps that others leave.
var split = []goTests{
	{dir: "test/faults", cores: 4, each: true, skip: "^TestFaults$"},
	{dir: "test/endtoend", cores: 2, each: true},
	{dir: "internal/engine", cores: 4, race: true, each: true},
	{dir: "test/queries", cores: 2, each: true},
	{dir: "test/api", cores: 2, race: true, each: true},
	{dir: "test/cli", cores: 2, each: true},
	{dir: "test/files", cores: 2, each: true},
}

const (
	scratch = "build/ci"
	// A build has no clock to keep. This many cores let the few large ones run side by side.
	buildCores = 8
)

var (
	// The Python package is tested as pip installs it. The system tests use its environment too.
	buildPython  = job{"build", "python", buildCores, `make install-python`}
	buildCommand = job{"build", "lockstep", buildCores, "CGO_ENABLED=0 go build -buildvcs=false -o " + binaryOf("lockstep") + " ./cmd/lockstep"}
	// These two fill Go's cache, or every job would compile the same packages on its few cores.
	buildRace   = job{"build", "race", buildCores, `go list -race -export ./... >/dev/null`}
	buildSystem = job{"build", "system", buildCores, `go list -C test -export ./... >/dev/null`}
)

// suites returns everything that CI runs, in the order in which it starts.
func suites(root string) ([]suite, error) {
	lint := suite{"lint", []job{buildPython}, func() ([]job, error) {
		return []job{{"lint", "go", buildCores, "make lint-go"}, {"lint", "python", 2, "make lint-python"}}, nil
	}}
	all := []suite{faultRuns.suite(), lint, {"python", []job{buildPython}, pythonJobs}}
	others, err := otherPackages(root)
	for _, g := range slices.Concat(special, others, split) {
		all = append(all, g.suite())
	}
	return all, err
}

// pythonJobs has a job for each file of tests. The largest start first, since they tend to take longest.
func pythonJobs() (jobs []job, err error) {
	files, err := filepath.Glob("python/tests/test_*.py")
	size := func(file string) int {
		text, _ := os.ReadFile(file) // pytest says what is wrong.
		return len(text)
	}
	slices.SortStableFunc(files, func(a, b string) int { return size(b) - size(a) })
	for _, file := range files {
		name := filepath.Base(file)
		jobs = append(jobs, job{"python", name, 2, fmt.Sprintf(
			`export PATH="$PWD/build/python/bin:$PATH"; cd python; pytest -q -p no:cacheprovider --durations 3 tests/%s`, name)})
	}
	return jobs, err
}

// otherPackages returns the packages with tests that need nothing special.
func otherPackages(root string) (others []goTests, err error) {
	for _, module := range []string{"test", "."} {
		dirs, err := lines("go", "list", "-C", module, "-e", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}", "./...")
		if err != nil {
			return nil, err
		}
		for _, dir := range dirs {
			if dir, err = filepath.Rel(root, dir); err != nil {
				return nil, err
			}
			if !slices.ContainsFunc(slices.Concat(special, split), func(g goTests) bool { return g.dir == dir }) {
				others = append(others, goTests{dir: dir, cores: 2, race: module == "."})
			}
		}
	}
	return others, nil
}

func (g goTests) suite() suite {
	s := suite{name: g.dir}
	// Under the race detector, four threads give more orders of events than two.
	goTest, flags, part := "go test", g.flags, g.run
	if g.race {
		goTest, flags, part = "go test -race", "-test.cpu 4 "+flags, "-race"
		g.env += " " + raceOptions
		s.builds = append(s.builds, buildRace)
	}
	if strings.HasPrefix(g.dir, "test/") {
		s.builds = append(s.builds, buildSystem, buildPython, buildCommand)
		g.env += " TESTED_BINARY=" + binaryOf("lockstep")
	}
	flags = fmt.Sprintf(`-test.timeout $1 -test.skip '%s' %s`, g.skip, flags)
	if !g.each {
		command := fmt.Sprintf(`cd %s; %s %s -count=1 . -test.run '%s' %s`, g.dir, g.env, goTest, g.run, flags)
		s.jobs = func() ([]job, error) { return []job{{g.dir, part, g.cores, command}}, nil }
		return s
	}
	binary := binaryOf(g.dir + ".test")
	s.builds = append(s.builds, job{"build", g.dir, buildCores, fmt.Sprintf(`cd %s; %s -c -o %s`, g.dir, goTest, binary)})
	s.jobs = func() (jobs []job, err error) {
		tests, err := lines("sh", "-c", binary+" -test.list '^(Test|Fuzz|Example)'")
		for _, test := range tests {
			jobs = append(jobs, job{g.dir, test, g.cores, fmt.Sprintf(`cd %s; %s %s -test.paniconexit0 -test.run '^%s$' %s`, g.dir, g.env, binary, test, flags)})
		}
		return jobs, err
	}
	return s
}

// binaryOf returns where an executable is built, as a word for the shell.
func binaryOf(name string) string {
	return `"$CI_ROOT/` + scratch + "/" + strings.ReplaceAll(name, "/", "-") + `"`
}

// lines returns the lines that a command prints, but for the empty ones.
func lines(command ...string) ([]string, error) {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stderr = os.Stderr
	printed, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", cmd, err)
	}
	return strings.FieldsFunc(string(printed), func(c rune) bool { return c == '\n' }), nil
}
