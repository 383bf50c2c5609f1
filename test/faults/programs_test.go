package faults

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lockstep/test/command"
	"lockstep/test/cores"
	"lockstep/test/promises"
	"lockstep/test/trial"
)

// The program has a round for each collective, and fails the job if a rank gets a wrong
// result. Its links are capped, so that a fault soon after a round's start meets data on its way.
func TestEveryCollectiveSurvivesFaults(t *testing.T) {
	t.Parallel()
	const ranks, rounds = 7, 13
	inEveryRound := func(event, delay, what string) (faults []string) {
		for round := 1; round <= rounds; round++ {
			faults = append(faults, fmt.Sprintf(`{"on": {"event": %q, "round": %d, "rank": %d}, "at": %q, %s}`, event, round, round%ranks, delay, what))
		}
		return faults
	}
	midway := func(round int, what string) string { return on("began", round, `"at": "40ms", `+what) }
	for name, s := range map[string]scenario{
		"killed midway":                   {faults: inEveryRound("began", "40ms", killSelf)},
		"killed midway on the grid":       {faults: inEveryRound("began", "40ms", killSelf), flags: []string{"--topology", "grid"}},
		"killed midway through the store": {faults: inEveryRound("began", "40ms", killSelf), flags: []string{"--exchange", "store"}},
		"killed once it has sent all":     {faults: inEveryRound("stepped", "0s", killSelf)},
		"lost packets and mappings":       {faults: append(inEveryRound("began", "0s", `"do": "lose", "loss": 0.05, "for": "300ms", "self": true`), midway(12, `"do": "flush"`))},
		"silent faults and a coordinator": {faults: []string{
			midway(2, vanishSelf), midway(8, `"do": "kill", "role": "coordinator"`), midway(10, freezeSelf+`, "for": "12s"`),
			midway(12, `"do": "cut-off", "self": true, "from": ["peers"]`),
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			flags := []string{"--args", "1000000," + onceInjected(t, dir, len(s.faults)), "--workers", fmt.Sprint(ranks), "--link-rate", "80mbit", "--memory", "1GiB"}
			out, events := runAndJudgeIn(t, dir, nil, s.faults, "../../internal/programs/exercise", append(flags, s.flags...)...)
			right := textsIn(out)
			if different := len(slices.Compact(slices.Sorted(slices.Values(right)))); len(right) != ranks*rounds || different != rounds {
				t.Errorf("%d results were right, of %d collectives", len(right), different)
			}
			requireInjected(t, s.faults, events)
		})
	}
}

// onceInjected returns the path of a file that appears once so many faults have been injected into the job
// in dir. The job could otherwise end within the delay of one.
func onceInjected(t *testing.T, dir string, faults int) string {
	return onceSeen(t, dir, "injected", func(events []promises.Event) bool { return trial.Distinct(trial.Injections(events)) >= faults })
}

// onceSeen returns the path of a file that appears once something holds of the events of the job in dir.
func onceSeen(t *testing.T, dir, name string, holds func([]promises.Event) bool) string {
	path := filepath.Join(dir, name)
	var watcher sync.WaitGroup
	t.Cleanup(watcher.Wait)
	watcher.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			events, _ := promises.ReadLines[promises.Event](filepath.Join(dir, eventsFile))
			if holds(events) && os.WriteFile(path, nil, 0o666) == nil {
				return
			}
		}
	})
	return path
}

// The program does not ask for slow workers to be replaced, and the lossy one's links keep coming up.
// They could not carry its data in the time that the test allows.
func TestALossyWorkerOfAnyProgramIsReplaced(t *testing.T) {
	t.Parallel()
	lossy := on("saved", 1, `"do": "lose", "loss": 0.5, "ranks": [1], "from": ["peers"]`)
	_, events := runProgram(t, []string{lossy}, "../../internal/programs/exercise", "--args", "8000000", "--workers", "4", "--memory", "1GiB")
	if !slices.ContainsFunc(events, func(e promises.Event) bool { return e.Kind == "evicted" && e.Rank == 1 }) {
		t.Error("it was not replaced")
	}
}

// runProgram runs a program that must succeed, and judges its record. It returns
// the content of each text file of its output, and its events.
func runProgram(t *testing.T, faults []string, program string, flags ...string) (texts []string, events []promises.Event) {
	out, events := runAndJudge(t, nil, faults, program, flags...)
	return textsIn(out), events
}

func textsIn(out string) (texts []string) {
	files, _ := filepath.Glob(filepath.Join(out, "*.txt"))
	for _, file := range files {
		text, _ := os.ReadFile(file)
		texts = append(texts, string(text))
	}
	return texts
}

// runAndJudge is runProgram with more of an environment, and returns the output location.
func runAndJudge(t *testing.T, env, faults []string, program string, flags ...string) (out string, events []promises.Event) {
	return runAndJudgeIn(t, t.TempDir(), env, faults, program, flags...)
}

const eventsFile = "events.jsonl"

// programCores is for a job of about eight workers.
const programCores = 4

// builds has, by executable, a function that compiles it once.
var builds sync.Map

// built returns the executable of the Go program in dir, so that no job spends its time limit on compiling.
func built(t *testing.T, dir string) string {
	t.Helper()
	executable := filepath.Join(programs, filepath.Base(dir))
	build, _ := builds.LoadOrStore(executable, sync.OnceValues(func() ([]byte, error) {
		cmd := exec.Command("go", "build", "-buildvcs=false", "-o", executable, ".")
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "CGO_ENABLED=0")
		return cmd.CombinedOutput()
	}))
	if output, err := build.(func() ([]byte, error))(); err != nil {
		t.Fatal(err, string(output))
	}
	return executable
}

// programs is the directory of those executables.
var programs string

func TestMain(m *testing.M) {
	var err error
	if programs, err = os.MkdirTemp("", "programs"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(programs)
	m.Run()
}

func runAndJudgeIn(t *testing.T, dir string, env, faults []string, program string, flags ...string) (out string, events []promises.Event) {
	out, file, record := filepath.Join(dir, "out"), filepath.Join(dir, "faults.json"), filepath.Join(dir, eventsFile)
	if err := os.WriteFile(file, []byte(schedule(usualSeed, faults...)), 0o666); err != nil {
		t.Fatal(err)
	}
	lockstep := cmp.Or(*binary, command.Binary(t))
	if filepath.Ext(program) != ".py" {
		program = built(t, program)
	}
	defer cores.Take(programCores)()
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	args := append([]string{"run", program, "--out", out, "--faults", file, "--events", record}, flags...)
	result, err := command.Wait(command.New(ctx, lockstep, env, args...))
	if err != nil || result.Status != 0 {
		t.Error(err, result)
	} else {
		t.Cleanup(func() {
			if t.Failed() {
				t.Log(result) // The lab says there why a fault could not be injected.
			}
		})
	}
	return out, judgeProgram(t, out, record)
}

// judgeProgram judges a program's output and its file of events, and returns those.
func judgeProgram(t *testing.T, out, record string) []promises.Event {
	t.Helper()
	events, err := promises.ReadLines[promises.Event](record)
	if err != nil {
		t.Fatal(err)
	}
	verdict, err := promises.Judge(promises.Record{Events: [][]promises.Event{events}, Output: promises.Files{FS: os.DirFS(out)}})
	if err == nil {
		err = verdict.Err()
	}
	if err != nil {
		t.Error(err)
	}
	return events
}
