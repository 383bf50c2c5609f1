// Package known shows the README's known issues that take whole processes. Each script in
// testdata is expected to fail. Once its bug is fixed, it gives way to a test beside the code.
//
// Those in testdata/slow take long, or depend on chance or timing.
// So CI leaves them out, and "make known" runs them.
//
// The other known issues have tests whose names begin with TestGap, or in Python a strict xfail.
package known

import (
	"flag"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/test/command"
	"lockstep/test/s3server"
)

var slow = flag.Bool("slow", false, "run the scripts in testdata/slow as well")

// A script's exit status.
const (
	holds      = 0
	showsBug   = 1
	cannotTell = 3 // Its faults did not come at the moment that it needs.
)

// tries is how often a script of byChance may hold before its bug is taken to be gone.
const tries = 10

// byChance are the slow scripts that show their bug in some runs only.
var byChance = map[string]bool{
	"lookup-with-little-cpu-and-short-lives-is-slow.py": true,
	"queued-data-starves-the-control-connection.py":     true,
	"wide-shuffle-kills-the-smallest-workers.py":        true,
}

// runScripts runs those that some patterns below testdata match, and has each result judged.
func runScripts(t *testing.T, patterns []string, judge func(t *testing.T, result command.Result)) {
	root, _ := filepath.Abs("../..") // The build says what is wrong.
	server, err := s3server.Program()
	if err != nil {
		t.Fatal(err)
	}
	here := filepath.Join(root, "test/known/testdata")
	env := []string{"CASE_BINARY=" + command.Binary(t), "CASE_VERSITYGW=" + server, "PYTHONPATH=" + here + "/harness:" + root + "/python/src"}
	for _, pattern := range patterns {
		scripts, _ := filepath.Glob(filepath.Join(here, pattern))
		for _, script := range scripts {
			t.Run(filepath.Base(script), func(t *testing.T) {
				t.Parallel()
				for try := 1; ; try++ {
					cmd := command.New(t.Context(), command.Python(t), env, "-B", script)
					cmd.Dir = root
					result, err := command.Wait(cmd)
					if err != nil {
						t.Fatal(err)
					}
					if result.Status != holds || !byChance[filepath.Base(script)] || try == tries {
						judge(t, result)
						return
					}
				}
			})
		}
	}
}

func TestKnownIssuesStillShow(t *testing.T) {
	t.Parallel()
	patterns := []string{"*.py"}
	if *slow {
		patterns = append(patterns, "slow/*.py")
	}
	runScripts(t, patterns, func(t *testing.T, result command.Result) {
		switch {
		case result.Status == showsBug && strings.Contains(result.Stdout, "BUG: "):
			t.Log("expected failure:", result.Stdout)
		case result.Status == cannotTell:
			t.Errorf("the script has not reached its bug, so mend it: %s", result)
		case result.Status == holds:
			t.Errorf("this bug no longer shows, so take it off the known issues: %s", result)
		default:
			t.Error(result)
		}
	})
}
