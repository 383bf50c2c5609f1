// Package cli_test uses the command as a newcomer would, in a real lab.
package cli_test

import (
	"bytes"
	"debug/elf"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lockstep/test/command"
)

// tables generates two small tables, and returns the flags that name them and an output.
func tables(t *testing.T) (flags []string, out string) {
	dir := t.TempDir()
	command.Succeed(t, nil, "gen", "--out", dir+"/data", "--variants", "200000", "--samples", "30000")
	out = dir + "/joined"
	return []string{"--left", dir + "/data/variants", "--right", dir + "/data/samples", "--on", "sample_id", "--out", out}, out
}

func line(name string, flags []string, more ...string) []string {
	return append(append([]string{name}, flags...), more...)
}

func expect(t *testing.T, r command.Result, status int, phrases ...string) {
	t.Helper()
	if r.Status != status {
		t.Fatalf("want status %d from %s", status, r)
	}
	for _, phrase := range phrases {
		if !strings.Contains(r.Stdout+r.Stderr, phrase) {
			t.Errorf("want %q from %s", phrase, r)
		}
	}
}

func TestAnAnswerThatCannotBePrintedIsAFailureButACommittedJoinIsNot(t *testing.T) {
	flags, out := tables(t)
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer full.Close()
	reader, unread, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	defer unread.Close()
	for _, test := range []struct {
		stdout *os.File
		args   []string
		status int
	}{
		{full, line("join", flags, "--workers", "2", "--dry-run"), 1},
		{unread, line("join", flags, "--workers", "2", "--dry-run"), 0},
		{full, line("join", flags, "--workers", "2"), 0},
		{unread, line("join", flags, "--workers", "2"), 0},
		{full, []string{"status", "--out", out}, 1},
		{full, line("verify", flags), 2},
		{unread, line("verify", flags), 0},
		{full, []string{"bench", "collectives", "--workers", "2", "--tests", "barrier"}, 1},
	} {
		var stderr bytes.Buffer
		cmd := command.New(t.Context(), command.Binary(t), nil, test.args...)
		cmd.Stdout, cmd.Stderr = test.stdout, &stderr
		err := cmd.Run()
		if cmd.ProcessState.ExitCode() != test.status || test.status != 0 && !strings.Contains(stderr.String(), "could not be printed") {
			t.Errorf("%v > %s ends with %v, not status %d: %s", test.args, test.stdout.Name(), err, test.status, &stderr)
		}
	}
}

func readReport(t *testing.T, path string) (report map[string]any) {
	t.Helper()
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &report)
	}
	if err != nil {
		t.Fatal(err)
	}
	for field := range strings.FieldsSeq(`status reason rows_out wall_seconds rounds_saved replacements mesh_seconds
		links rendezvous_messages bytes_direct bytes_forwarded bytes_relayed ranks`) {
		if report[field] == nil {
			t.Errorf("the report has no %s", field)
		}
	}
	return report
}

func TestAJoinFromStartToReport(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	report := filepath.Join(t.TempDir(), "run.json")
	env := []string{"LOCKSTEP_WORKERS=3", "LOCKSTEP_REPORT=" + report}

	expect(t, command.Run(t, nil, "status", "--out", out), 2, "no job")
	expect(t, command.Run(t, env, line("join", flags)...), 0, "Committed", "3 workers", "% direct", "on Lambda")
	if r := readReport(t, report); r["status"] != "succeeded" || len(r["ranks"].([]any)) != 3 {
		t.Errorf("the report is %v", r)
	}
	expect(t, command.Run(t, nil, "report", report), 0, "run.html")
	expect(t, command.Run(t, nil, "report", out+"/"), 0, out+".html")
	expect(t, command.Run(t, nil, "report", out+"-not"), 2, "no job")
	expect(t, command.Run(t, nil, "status", "--out", out), 0, "succeeded")
	expect(t, command.Run(t, env, line("join", flags)...), 0, "finished already")
	expect(t, command.Run(t, env, line("join", flags, "--concurrency", "2")...), 0, "finished already")
	expect(t, command.Run(t, nil, line("join", flags, "--concurrency", "2")...), 0, "finished already")
	expect(t, command.Run(t, nil, line("verify", flags)...), 0)
}

func TestEveryRefusalIsOneSentenceAndAReport(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	for phrase, wrong := range map[string][]string{
		"workers":  {"--workers", "0"},
		"--memory": {"--workers", "2", "--memory", "lots"},
		"funnel":   {"--workers", "2", "--nat", "funnel"},
		"colour":   {"--workers", "2", "--on", "colour"},
		"@FILE":    {"--workers", "2", "--left", "another"},
		"SECRET":   {"--workers", "2", "--hosts", "127.0.0.1:1"},
	} {
		report := filepath.Join(t.TempDir(), "run.json")
		r := command.Run(t, nil, line("join", append([]string{"--report", report}, flags...), wrong...)...)
		expect(t, r, 2, phrase)
		if strings.Count(r.Stderr, "\n") != 1 || readReport(t, report)["status"] != "refused" {
			t.Errorf("want one line and a report of refusal from %s", r)
		}
	}
	if _, err := os.Stat(out + "/_SUCCESS"); err == nil {
		t.Error("a refused job has a _SUCCESS")
	}
}

func TestCtrlCLeavesAJobThatResumes(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	dir := t.TempDir()
	join := line("join", flags, "--workers", "3", "--rounds", "3", "--events", dir+"/events", "--report", dir+"/run.json")
	// With its workers' links this slow from the first saved round on, the job cannot finish first.
	os.WriteFile(dir+"/faults", []byte(`{"faults": [{"on": {"event": "saved"}, "do": "slow", "share": 1, "rate": "100kbit"}]}`), 0o666)

	var output bytes.Buffer
	cmd := command.New(t.Context(), command.Binary(t), nil, append(join, "--link-rate", "20mbit", "--faults", dir+"/faults")...)
	cmd.Stderr = &output
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	for start := time.Now(); time.Since(start) < command.Timeout; time.Sleep(10 * time.Millisecond) {
		events, _ := os.ReadFile(dir + "/events")
		ended, _ := os.ReadFile(dir + "/run.json")
		if bytes.Contains(events, []byte(`"event":"saved"`)) || len(ended) > 0 {
			break
		}
	}
	cmd.Process.Signal(os.Interrupt)
	cmd.Wait()
	expect(t, command.Result{Args: cmd.Args, Status: cmd.ProcessState.ExitCode(), Stderr: output.String()}, 1, "same command again to resume")
	if r := readReport(t, dir+"/run.json"); r["status"] != "failed" {
		t.Errorf("the report is %v", r)
	}
	expect(t, command.Run(t, nil, "status", "--out", out), 0, "next")
	expect(t, command.Run(t, nil, join...), 0, "carrying on from the log")
	if r := readReport(t, dir+"/run.json"); r["earlier_seconds"] == 0.0 || r["wall_seconds"].(float64) <= r["earlier_seconds"].(float64) {
		t.Errorf("the report's time is not the whole job's: %v", r)
	}
	expect(t, command.Run(t, nil, line("verify", flags)...), 0)
}

func TestSIGTERMEndsACoordinatorAndNotItsJob(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	dir := t.TempDir()
	// The rendezvous's freeze keeps the job from finishing first.
	os.WriteFile(dir+"/faults", []byte(`{"faults": [{"on": {"event": "took_over"}, "do": "freeze", "role": "rendezvous"}]}`), 0o666)
	cmd := command.New(t.Context(), command.Binary(t), nil, line("join", flags, "--workers", "2", "--link-rate", "20mbit", "--faults", dir+"/faults", "--events", dir+"/events")...)
	var signaller sync.WaitGroup
	signaller.Go(func() {
		frozen := regexp.MustCompile(`"role":"rendezvous","pid":(\d+)`)
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(10 * time.Millisecond) {
			events, _ := os.ReadFile(dir + "/events")
			if found := frozen.FindSubmatch(events); found != nil {
				pid, _ := strconv.Atoi(string(found[1]))
				defer time.AfterFunc(3*time.Second, func() { syscall.Kill(pid, syscall.SIGCONT) })
				break
			}
		}
		// Only this job's coordinator has this output in its arguments.
		paths, _ := filepath.Glob("/proc/*/cmdline")
		for _, path := range paths {
			if args, _ := os.ReadFile(path); bytes.Contains(args, []byte(`"out":"`+out+`"`)) {
				pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
				syscall.Kill(pid, syscall.SIGTERM)
			}
		}
	})
	r, err := command.Wait(cmd)
	signaller.Wait()
	if err != nil {
		t.Fatal(err)
	}
	expect(t, r, 0, "starting another coordinator")
	expect(t, command.Run(t, nil, line("verify", flags)...), 0)
}

// copyOfPrimes returns the directory of a module that has that example in it.
func copyOfPrimes(t *testing.T) string {
	root, _ := filepath.Abs("../..")
	module := t.TempDir()
	if err := os.CopyFS(module, os.DirFS(root+"/examples/primes")); err != nil {
		t.Fatal(err)
	}
	sums, _ := os.ReadFile(root + "/go.sum")
	os.WriteFile(module+"/go.sum", sums, 0o666)
	os.WriteFile(module+"/go.mod", fmt.Appendf(nil, "module example.com/mine\ngo 1.26\nrequire lockstep v0.0.0\nreplace lockstep => %s\n", root), 0o666)
	return module
}

func TestAProgramInAModuleOfItsOwn(t *testing.T) {
	t.Parallel()
	module, out := copyOfPrimes(t), t.TempDir()
	expect(t, command.Run(t, []string{"GOFLAGS=-mod=mod"}, "run", module, "--out", out, "--workers", "3"), 0, "1 row in 1 file")
	files, _ := filepath.Glob(out + "/*.txt")
	if count, _ := os.ReadFile(files[0]); string(count) != "78498\n" {
		t.Errorf("it counted %q", count)
	}
}

func TestAnEditedProgramIsNotReportedAsFinished(t *testing.T) {
	t.Parallel()
	module, out := copyOfPrimes(t), t.TempDir()
	run := func(more ...string) command.Result {
		return command.Run(t, []string{"GOFLAGS=-mod=mod"}, append([]string{"run", module, "--out", out, "--workers", "1", "--run-id", "night"}, more...)...)
	}
	expect(t, run(), 0)
	// Go would stamp the executable with the state of the repository, which is no edit.
	if text, err := exec.Command("git", "init", module).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	expect(t, run(), 0, "finished already")

	source, _ := os.ReadFile(module + "/main.go")
	os.WriteFile(module+"/main.go", bytes.Replace(source, []byte("1_000_000"), []byte("100"), 1), 0o666)
	expect(t, run(), 2, "the program was changed", "--overwrite")
	expect(t, run("--overwrite"), 0)
	files, _ := filepath.Glob(out + "/*.txt")
	if count, _ := os.ReadFile(files[0]); string(count) != "25\n" {
		t.Errorf("it counted %q", count)
	}
}

func TestAnUneditedProgramIsTheSameJobFromAnotherDirectory(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	for _, said := range []string{"1 row in 1 file", "finished already"} {
		expect(t, command.Run(t, []string{"GOFLAGS=-mod=mod"}, "run", copyOfPrimes(t), "--out", out, "--workers", "1", "--run-id", "night"), 0, said)
	}
}

func TestAProgramThatIsBuiltInAnotherWayIsAnotherJob(t *testing.T) {
	t.Parallel()
	module, out := copyOfPrimes(t), t.TempDir()
	os.WriteFile(module+"/setting.go", []byte("package main\n\nvar setting string\n"), 0o666)
	run := func(flag string) command.Result {
		return command.Run(t, []string{"GOFLAGS=-mod=mod " + flag}, "run", module, "--out", out, "--workers", "1", "--run-id", "night")
	}
	expect(t, run("-ldflags=other=-X=main.setting=1"), 0, "1 row in 1 file")
	expect(t, run("-ldflags=all=-X=main.setting=1"), 2, "the program was changed")
}

func TestAWrapperStandsForTheProgramThatItStarts(t *testing.T) {
	t.Parallel()
	module, out := copyOfPrimes(t), t.TempDir()
	run := func(edit string, more ...string) command.Result {
		// Another process writes them: one that forked from this one meanwhile would keep them busy.
		prepare := exec.Command("sh", "-ec", edit+`; go build -mod=mod -o primes; printf '#!/bin/sh\nexec %s/primes "$@"\n' "$PWD" > wrapper; chmod +x wrapper`)
		prepare.Dir = module
		if text, err := prepare.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, text)
		}
		return command.Run(t, nil, append([]string{"run", module + "/wrapper", "--out", out, "--workers", "1", "--run-id", "night"}, more...)...)
	}
	expect(t, run(":"), 0, "1 row in 1 file")
	expect(t, run("sed -i s/1_000_000/100/ main.go"), 2, "the program was changed")
}

func TestAMisspeltProgramIsRefused(t *testing.T) {
	t.Parallel()
	result := command.Run(t, []string{"GOFLAGS=-mod=mod"}, "run", copyOfPrimes(t), "--program", "prime", "--out", t.TempDir(), "--workers", "1")
	expect(t, result, 2, `no program named "prime"`)
}

func TestAnotherBuildReportsAFinishedJoin(t *testing.T) {
	t.Parallel()
	flags, _ := tables(t)
	join := line("join", flags, "--workers", "2")
	expect(t, command.Run(t, nil, join...), 0)

	other := filepath.Join(t.TempDir(), "lockstep")
	// Another process writes it: one that forked from this one meanwhile would keep it busy.
	if text, err := exec.Command("sh", "-c", `cp "$0" "$1" && echo >>"$1"`, command.Binary(t), other).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, text)
	}
	r, err := command.Wait(command.New(t.Context(), other, nil, join...))
	if err != nil {
		t.Fatal(err)
	}
	expect(t, r, 0, "finished already")
}

func TestAnExecutableThatIsNoProgramIsNotRunForEver(t *testing.T) {
	t.Parallel()
	expect(t, command.Run(t, nil, "run", "/bin/true", "--out", t.TempDir(), "--workers", "1"), 1, "lockstep.Main")
}

func TestTheDoctorNamesEachKindOfNAT(t *testing.T) {
	t.Parallel()
	expect(t, command.Run(t, nil, "doctor", "--workers", "4", "--nat", "cone=50,symmetric=50"), 0,
		"cone (2 workers)", "symmetric (2 workers)", "guessing ports", "through another worker")
}

func TestTheDoctorSaysWhatItFound(t *testing.T) {
	t.Parallel()
	for flags, found := range map[string][]string{
		"--nat cone+link-local --workers-per-nat 4":       {"addresses: 1 for 4", "link: 0 of 6", "100.0% relayed", "Use --exchange store"},
		"--cloud aws --workers-per-nat 2 --concurrency 9": {"addresses: 2 for 4", "link: 4 of 6", "33.3% forwarded", "quota is 9", "Keep the default"},
		"--link-rate 80mbit --exchange store":             {"addresses: 4 for 4", "link: 6 of 6", "100.0% direct", "Mbit/s", "Linux ", "Keep the default"},
	} {
		t.Run(flags, func(t *testing.T) {
			t.Parallel()
			expect(t, command.Run(t, nil, line("doctor", strings.Fields(flags), "--workers", "4")...), 0, found...)
		})
	}
}

func TestTheBenchmarkRunsEveryCollective(t *testing.T) {
	t.Parallel()
	expect(t, command.Run(t, nil, "bench", "collectives", "--workers", "5", "--repeats", "10", "--all-to-all", "2MiB", "--incast", "2MiB", "--link-rate", "625mbit"), 0,
		"all-reduce", "incast", "of its link", "Peak memory")
}

func TestOneCtrlCEndsACommandThatIsStuckInACall(t *testing.T) {
	t.Parallel()
	// A pipe that stays empty stands for a hung mount, or a terminal that takes no more.
	pipe := t.TempDir() + "/pipe"
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := command.New(t.Context(), command.Binary(t), nil, "status", "--out", t.TempDir(), "--env-file", pipe)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(2*time.Minute, func() { cmd.Process.Kill() }).Stop()
	writer, err := os.OpenFile(pipe, os.O_WRONLY, 0) // returns once the command has opened it
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	cmd.Process.Signal(os.Interrupt)
	cmd.Wait()
	if cmd.ProcessState.ExitCode() != 128+int(syscall.SIGINT) {
		t.Errorf("it ended with %v", cmd.ProcessState)
	}
}

func TestACommandThatIsStuckInACallLeavesAReport(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := syscall.Mkfifo(dir+"/pipe", 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := command.New(t.Context(), command.Binary(t), nil, "sql", "--table", "t="+dir+"/t", "--out", dir+"/out", "--file", dir+"/pipe", "--report", dir+"/report")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer cmd.Wait()
	defer cmd.Process.Kill()
	writer, err := os.OpenFile(dir+"/pipe", os.O_WRONLY, 0) // returns once the command has opened it
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	cmd.Process.Signal(os.Interrupt)
	for began, report := time.Now(), []byte(nil); !strings.Contains(string(report), `"status":"failed"`); report, _ = os.ReadFile(dir + "/report") {
		if time.Sleep(10 * time.Millisecond); time.Since(began) > time.Minute {
			t.Fatalf("its report is %q", report)
		}
	}
}

func TestTheCommandIsOneStaticExecutable(t *testing.T) {
	executable, err := elf.Open(command.Binary(t))
	if err != nil {
		t.Fatal(err)
	}
	defer executable.Close()
	if libraries, err := executable.ImportedLibraries(); err != nil || len(libraries) > 0 {
		t.Errorf("it needs the libraries %v: %v", libraries, err)
	}
}

func TestAJobOutlivesTheReaderOfWhatItPrints(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	reader.Close()
	cmd := command.New(t.Context(), command.Binary(t), nil, line("join", flags, "--workers", "2", "--report", out+".json")...)
	cmd.Stdout, cmd.Stderr = writer, writer
	if err := cmd.Run(); err != nil || readReport(t, out+".json")["status"] != "succeeded" {
		t.Fatalf("the command ended with %v", err)
	}
}

func TestAPageIsNotWrittenIntoItsJobsLocation(t *testing.T) {
	t.Parallel()
	flags, out := tables(t)
	command.Succeed(t, nil, line("join", flags, "--workers", "2")...)
	expect(t, command.Run(t, nil, "report", out, "--html", out+"/page.html"), 2, "--html")
	command.Succeed(t, nil, line("verify", flags)...)
}

func TestTheLargestTimesMeanNoLimit(t *testing.T) {
	t.Parallel()
	flags, _ := tables(t)
	const longest = "2562047h47m16s"
	expect(t, command.Run(t, nil, line("join", flags, "--workers", "2", "--lifetime", longest, "--nat-timeout", longest, "--round-timeout", longest)...), 0, "Committed")
}

func TestAReportAndEventsBesideTheInputsAreNoChangeOfThem(t *testing.T) {
	t.Parallel()
	flags, _ := tables(t)
	join := line("join", flags, "--workers", "2", "--report", flags[1]+"/run.json", "--events", flags[3]+"/events.jsonl")
	expect(t, command.Run(t, nil, join...), 0, "Committed", "run.json: not Parquet")
	expect(t, command.Run(t, nil, join...), 0, "finished already")
	// What a file holds decides, not its name.
	if err := os.WriteFile(flags[1]+"/more.json", []byte("PAR1, and cut short"), 0o666); err != nil {
		t.Fatal(err)
	}
	expect(t, command.Run(t, nil, join...), 2, "more.json was added")
}
