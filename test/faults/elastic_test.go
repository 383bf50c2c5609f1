package faults

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/test/command"
	"lockstep/test/promises"
)

func requireChores(t *testing.T, out string, total int) {
	t.Helper()
	done := strings.Fields(strings.Join(textsIn(out), ""))
	if different := len(slices.Compact(slices.Sorted(slices.Values(done)))); len(done) != total || different != total {
		t.Errorf("of %d chores, the output has %d, of which %d differ", total, len(done), different)
	}
}

// No frozen worker can be replaced, since the job has every place of its quota.
func TestAnElasticProgramGoesOnWithoutWorkersThatCannotBeReplaced(t *testing.T) {
	t.Parallel()
	freeze := func(round int, ranks string) string { return on("began", round, `"do": "freeze", "ranks": `+ranks) }
	for name, s := range map[string]scenario{
		"in the first round": {faults: []string{on("started", 0, freezeSelf)}},
		"on the grid":        {faults: []string{freeze(2, "[0, 4, 7]")}, flags: []string{"--topology", "grid"}},
		"around a takeover":  {faults: []string{freeze(2, "[1]"), freeze(3, "[2]"), on("began", 3, `"do": "kill", "role": "coordinator"`)}},
		"behind a queue":     {faults: []string{freeze(2, "[1, 2]")}, flags: []string{"--cloud", "aws"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flags := []string{"--args", "320,80,1", "--workers", "8", "--concurrency", "8", "--memory", "1GiB"}
			out, events := runAndJudge(t, nil, s.faults, "testdata/chores", append(flags, s.flags...)...)
			requireChores(t, out, 320)
			if !slices.ContainsFunc(events, func(e promises.Event) bool { return e.Kind == "closed" }) {
				t.Error("no rank was closed")
			}
		})
	}
}

func TestAProgramThatNeedsEveryRankWaitsForOneOrFailsAndResumes(t *testing.T) {
	t.Parallel()
	program, freeze := built(t, "testdata/chores"), `"do": "freeze", "ranks": [5]`
	type story struct {
		fault, timeout string
		flags, says    []string
		status         int
	}
	stories := map[string]story{"a rank never lasts": {`"do": "kill", "ranks": [5], "every": "20ms"`, "20s", nil, []string{"rank 5", "not saved"}, 1}}
	for name, flags := range map[string][]string{"throttled": noSpareQuota, "queued": cloud} {
		// That is longer than a launcher retries, and than an invocation stays queued.
		stories[name+" behind a frozen worker"] = story{freeze + `, "for": "68s"`, "20m", flags, []string{"quota"}, 0}
		stories[name+" until the timeout"] = story{freeze, "25s", flags, []string{"quota"}, 1}
	}
	for name, s := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out, file, record := t.TempDir(), filepath.Join(t.TempDir(), "faults"), filepath.Join(t.TempDir(), eventsFile)
			if err := os.WriteFile(file, []byte(schedule(usualSeed, on("began", 2, s.fault))), 0o666); err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
			defer cancel()
			args := slices.Concat([]string{"run", program, "--args", "320,80,0", "--out", out, "--workers", "8", "--memory", "1GiB", "--run-id", "night"}, s.flags)
			result, err := command.Wait(command.New(ctx, command.Binary(t), nil, append(args, "--faults", file, "--round-timeout", s.timeout, "--events", record)...))
			if err != nil || result.Status != s.status || !slices.ContainsFunc(s.says, func(word string) bool { return strings.Contains(result.String(), word) }) {
				t.Fatal(err, result)
			}
			events, err := promises.ReadLines[promises.Event](record)
			launches := len(slices.DeleteFunc(events, func(e promises.Event) bool { return e.Kind != "launched" }))
			if _, unpublished := os.Stat(filepath.Join(out, "_SUCCESS")); err != nil || (unpublished != nil) != (s.status != 0) || s.status == 0 && launches > workers+2 {
				t.Errorf("after %d launches, _SUCCESS has the error %v: %v", launches, unpublished, err)
			}
			requireInjected(t, []string{on("began", 2, s.fault)}, judgeProgram(t, out, record))
			command.Succeed(t, nil, append(args, "--events", record)...)
			judgeProgram(t, out, record)
			requireChores(t, out, 320)
		})
	}
}

func TestFourJobsThatEachAskForHalfOfAQuotaAllFinish(t *testing.T) {
	t.Parallel()
	program := built(t, "testdata/chores")
	for platform, flags := range map[string][]string{"refused": nil, "queued": {"--cloud", "aws"}} {
		for needs, least := range map[string]int{"one": 1, "most": 5, "all": 0} {
			t.Run(platform+" and needing "+needs, func(t *testing.T) {
				t.Parallel()
				env := []string{"LOCKSTEP_SECRET=" + strings.Repeat("5a", 32)}
				host := startHost(t, env, append([]string{"--executable", program, "--memory", "1GiB", "--concurrency", "12"}, flags...))
				var jobs sync.WaitGroup
				for range 4 {
					jobs.Go(func() {
						out := t.TempDir()
						ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
						defer cancel()
						result, err := command.Wait(command.New(ctx, command.Binary(t), env,
							"run", program, "--args", fmt.Sprint("60,30,", least), "--out", out, "--workers", "6", "--hosts", host))
						if err != nil || result.Status != 0 {
							t.Error(err, result)
						}
						requireChores(t, out, 60)
						if verdict, err := promises.Judge(promises.Record{Output: promises.Files{FS: os.DirFS(out)}}); err != nil {
							t.Error(err)
						} else if verdict.Err() != nil {
							t.Error(verdict.Err())
						}
					})
				}
				jobs.Wait()
			})
		}
	}
}

// startHost returns the address of a lab host that lasts as long as the test.
func startHost(t *testing.T, env, flags []string) string {
	address := command.FreeAddress(t)
	host := command.New(t.Context(), command.Binary(t), env,
		append([]string{"lab-host", "--no-namespaces", "--listen", address, "--events", filepath.Join(t.TempDir(), "workers")}, flags...)...)
	if err := host.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = host.Wait() })
	for giveUp := time.Now().Add(command.Timeout); time.Now().Before(giveUp); time.Sleep(10 * time.Millisecond) {
		if conn, err := net.Dial("tcp", address); err == nil && conn.Close() == nil {
			return address
		}
	}
	t.Fatal("the lab host does not listen")
	return ""
}
