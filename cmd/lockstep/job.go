package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lockstep"
	"lockstep/internal/platform/role"
	"lockstep/internal/report"
	"lockstep/internal/report/display"
	"lockstep/lab"
)

// reporting returns a command's action, after which --report agrees with the exit status. That goes
// also for one that runs no job, or that has more to judge after its job.
func (j *jobFlags) reporting(action func(*cobra.Command, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		// Otherwise the first line for a reader that has gone, as `head` does, ends the process and its job.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
		out, _ := cmd.Flags().GetString("out") // Some commands have none.
		check := func(flag, file string) error { return checkOwnFile(cmd, cmd.Flags(), flag, file, out) }
		if err := check("--report", j.report); err != nil {
			return err
		}
		if err := j.emptyReport(); err != nil && cmd.Name() == "verify" {
			return unchecked{err}
		} else if err != nil {
			return refusal{err}
		}
		defer context.AfterFunc(cmd.Context(), func() { reportInterrupt(j.report) })()
		began := time.Now()
		err := cmp.Or(check("--events", j.events), check("--profile", j.profile))
		if err == nil {
			err = action(cmd, args)
		}
		r := cmp.Or(j.reported, &report.Report{Ranks: []report.Rank{}, WallSeconds: time.Since(began).Seconds()})
		if status := statusOf(err); r.Status != status {
			if r.Status, r.Reason = status, ""; err != nil {
				r.Reason = err.Error()
			}
			data, _ := json.Marshal(r) // It is plain, or was read from JSON.
			writeReport(j.report, data)
		}
		return err
	}
}

// run runs a program, showing its progress, and writes --report.
// The error is nil only if the job's output is committed, or a dry run has its estimate.
func (j *jobFlags) run(ctx context.Context, program lockstep.Program, args []byte, out string) (*report.Report, error) {
	j.Program, j.Args, j.Out, j.Progress = program, args, out, os.Stderr
	closeEvents, err := j.complete(ctx)
	if err != nil {
		return nil, refusal{err}
	}
	defer closeEvents()

	start := lockstep.Run
	if j.dryRun {
		start = lockstep.DryRun
	}
	result, err := start(ctx, j.Job)
	writeReport(j.report, result.Report)
	// The report's reason names flags, where the error names fields.
	r := new(report.Report)
	if unread := json.Unmarshal(result.Report, r); unread != nil {
		return nil, errors.Join(err, unread)
	}
	j.reported = r
	switch {
	case errors.Is(err, lockstep.ErrRefused):
		return nil, refusal{errors.New(r.Reason)}
	case err != nil && ctx.Err() != nil && !r.Unsure:
		return nil, fmt.Errorf("interrupted with %s saved: run %s again to resume", display.Count(int64(result.RoundsSaved), "round"), display.SameCommand(r))
	case err != nil:
		return nil, errors.New(r.Reason)
	}
	return r, nil
}

// complete sets the fields of the job that no one flag does.
func (j *jobFlags) complete(ctx context.Context) (closeEvents func(), err error) {
	if err := j.check(); err != nil {
		return nil, err
	}
	j.Platform, j.Lifetime, j.Relays = j.platform(), j.lab.Lifetime, j.relays
	j.LinkRate, j.LinkBurst = j.lab.LinkRate, j.lab.LinkBurst
	if j.relays == 0 {
		j.Relays = lockstep.NoRelays
	}
	if j.events == "" || j.dryRun {
		return func() {}, nil
	}
	j.Events, closeEvents, err = openEvents(ctx, j.events)
	return closeEvents, err
}

// platform returns the lab, unless the flags name another platform.
func (j *jobFlags) platform() lockstep.Platform {
	l := j.lab
	switch {
	case j.launcher != "":
		return lab.Launcher{Command: j.launcher, Concurrency: l.Concurrency, Advertise: j.services.Advertise, FirstPort: j.services.FirstPort}
	case len(j.hosts) > 0:
		return lab.Hosts{Addresses: j.hosts, Concurrency: l.Concurrency, ModelAWS: l.Cloud, Services: j.services}
	case j.function != "":
		return lockstep.Lambda{Function: j.function, Concurrency: l.Concurrency, Services: j.services}
	}
	return lab.Local{
		NAT: l.NAT, WorkersPerNAT: l.WorkersPerNAT, NATTimeout: l.NATTimeout, SubmitterNAT: l.SubmitterNAT, Concurrency: l.Concurrency,
		Cores: l.Cores, LinkStep: l.LinkStep, ColdStart: l.ColdStart, ModelAWS: l.Cloud, NoNamespaces: l.Plain, Faults: l.faults, Profile: j.profile,
	}
}

// emptyReport finds out before a job, not after, that its report has no place
// to go. It also keeps an older one from being taken for this run's.
func (j *jobFlags) emptyReport() error {
	if j.report == "" {
		return nil
	}
	if err := writeOwnFile(j.report, nil); err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return nil
}

// reportInterrupt writes a first report, in case the command gets stuck or is killed before its orderly end.
func reportInterrupt(path string) {
	writingReport.Lock()
	defer writingReport.Unlock()
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() == 0 && !isStandardStream(path) {
		r := report.Report{Status: report.Failed, Reason: "the command was interrupted, and has not come to an orderly end", Ranks: []report.Rank{}}
		r.Doubt()
		data, _ := json.Marshal(r)                        // It holds only strings and numbers.
		_ = os.WriteFile(path, append(data, '\n'), 0o666) // The last report says what is wrong.
	}
}

// reportRefusal writes --report for a command line that was not understood.
func reportRefusal(cmd *cobra.Command, why error) {
	hasFlag := cmd.Flags().Lookup("report") != nil
	if !hasFlag && cmd.HasParent() { // The root stands for a command that was not recognised.
		return
	}
	// The command's own parser may have stopped before it came to this flag, or to the file that sets it.
	first, lenient := pflag.NewFlagSet("", pflag.ContinueOnError), pflag.NewFlagSet("", pflag.ContinueOnError)
	first.ParseErrorsAllowlist.UnknownFlags, lenient.ParseErrorsAllowlist.UnknownFlags = true, true
	first.BoolP("help", "h", false, "") // Otherwise -how for --how would stop these too.
	lenient.BoolP("help", "h", false, "")
	line := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(word string) bool { return strings.HasPrefix(word, "---") || strings.HasPrefix(word, "--=") })
	settings := first.String(envFileFlag, os.Getenv(role.VariableFor(envFileFlag)), "")
	if _ = first.Parse(line); hasText(*settings) {
		_ = loadEnvironment(*settings, variablesOf(cmd.Root())) // The user has had an error already.
	}
	path := lenient.String("report", os.Getenv(role.VariableFor("report")), "")
	out := lenient.String("out", os.Getenv(role.VariableFor("out")), "")
	for _, name := range inputFlags {
		lenient.String(name, os.Getenv(role.VariableFor(name)), "")
	}
	lenient.StringArray("table", []string{os.Getenv(role.VariableFor("table"))}, "")
	_ = lenient.Parse(line)
	if checkOwnFile(cmd, lenient, "--report", *path, *out) != nil || !hasFlag && !isWrittenBy("--report", *path) {
		return
	}
	data, _ := json.Marshal(report.Report{Status: statusOfLine(cmd, why), Reason: why.Error(), Ranks: []report.Rank{}}) // it holds only strings and numbers
	writeReport(*path, data)
}

// writingReport keeps reportInterrupt from writing over the last report.
var writingReport sync.Mutex

func writeReport(path string, data []byte) {
	if path == "" {
		return
	}
	writingReport.Lock()
	defer writingReport.Unlock()
	if err := writeOwnFile(path, append(data, '\n')); err != nil {
		fmt.Fprintln(os.Stderr, "lockstep: the report is lost:", err)
	}
}
