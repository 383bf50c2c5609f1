package faults

import (
	"fmt"
	"testing"

	"lockstep/test/command"
	"lockstep/test/duck"
)

func TestThePythonExampleEqualsDuckDBWhileWorkersAndTheCoordinatorAreKilled(t *testing.T) {
	t.Parallel()
	data := t.TempDir()
	command.Succeed(t, nil, "gen", "--out", data, "--variants", "600000", "--samples", "90000", "--file-rows", "12000")
	out := runPython(t, "../../examples/alleles/alleles.py", []string{"--args", data, "--workers", "5", "--link-rate", "40mbit", "--memory", "2GiB"},
		on("shuffled", 1, `"do": "kill", "self": true`),
		on("shuffled", 2, `"do": "kill", "role": "coordinator"`),
		on("finished", 3, `"do": "kill-silently", "self": true`),
		on("began", 4, `"do": "kill", "role": "coordinator"`), on("began", 4, `"do": "kill", "count": 2`),
		on("stepped", 5, `"do": "kill", "self": true`),
		on("committed", 0, `"do": "kill", "self": true`))
	if err := duck.CompareAlleles(data, out); err != nil {
		t.Error(err)
	}
}

// The program checks each collective's result itself. Only for confined recovery is it deterministic.
func TestEveryPythonCollectiveSurvivesFaults(t *testing.T) {
	t.Parallel()
	const ranks, rounds, rowsEach = 7, 4, 100
	for recovery, deterministic := range map[string]int{"round": 0, "confined": 1} {
		t.Run(recovery, func(t *testing.T) {
			t.Parallel()
			out := runPython(t, "../../python/tests/programs/collectives.py",
				[]string{"--args", fmt.Sprint(rounds, 0.1, deterministic), "--workers", fmt.Sprint(ranks), "--recovery", recovery, "--link-rate", "200mbit"},
				on("shuffled", 1, `"do": "kill", "self": true`),
				on("began", 2, `"at": "150ms", "do": "kill-silently"`),
				on("began", 3, `"at": "300ms", "do": "freeze", "for": "5s"`),
				on("began", 4, `"at": "100ms", "do": "kill", "role": "coordinator"`), on("began", 4, `"at": "400ms", "do": "kill"`))
			wrong, err := duck.Value[int64](fmt.Sprintf(`SELECT count(*) FROM range(%d) t(n)
				FULL JOIN (SELECT n, count(*) AS times FROM %s GROUP BY n) USING (n) WHERE times IS DISTINCT FROM 1 OR t.n IS NULL`,
				ranks*rounds*rowsEach, duck.Table(out)))
			if wrong != 0 || err != nil {
				t.Errorf("%d rows are missing, repeated or foreign: %v", wrong, err)
			}
		})
	}
}

// runPython runs a program, requires that every fault is injected, judges the record, and returns the output.
func runPython(t *testing.T, program string, flags []string, faults ...string) (out string) {
	out, events := runAndJudge(t, []string{"LOCKSTEP_PYTHON=" + command.Python(t)}, faults, program, flags...)
	requireInjected(t, faults, events)
	return out
}
