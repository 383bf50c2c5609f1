package role

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"lockstep/internal/backlog"
	"lockstep/internal/build"
	"lockstep/internal/collector"
	"lockstep/internal/coordinator"
	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/identity"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
	"lockstep/store"
)

// maxStandbyTerms bounds how often one standby takes a job over.
const maxStandbyTerms = 100

// CoordinatorConnections lets a job read thousands of footers, and publish thousands
// of files, in about a second.
const CoordinatorConnections = location.Publishers

// CoordinatorHelp is the text above the coordinator's flags.
const CoordinatorHelp = `A coordinator leads one job. The command that submits the job starts it, and
another if that one is lost. A standby on a second machine covers the loss of the
first; give its address to the job as --standbys. It reads ` + identity.SecretVariable + `
and the AWS settings from the environment, and writes events to standard output.

  lockstep coordinator --standby --out s3://bucket/joined --listen :7410 --advertise 203.0.113.8:7410`

var errNoProgram = errors.New("this executable has no program")

type coordinatorFlags struct {
	listen, advertise, config, out string
	standby                        bool
	build                          build.ID // this process's
	events                         *event.Recorder
}

func coordinate(args []string, programs []Program, own build.ID) int {
	f := coordinatorFlags{build: own}
	flags := flag.NewFlagSet("coordinator", flag.ContinueOnError)
	flags.StringVar(&f.listen, "listen", "", "the `address` to listen on")
	flags.StringVar(&f.advertise, "advertise", "", "the `address` that workers dial, if it is another")
	flags.StringVar(&f.config, "config", "", "the job, as `JSON`; its program's arguments come on standard input")
	// Off by default: see submit.Services.Standbys.
	flags.BoolVar(&f.standby, "standby", false, "take over the job at --out when its coordinator stops answering")
	flags.StringVar(&f.out, "out", "", "the output `URL` of the job to stand by for")
	flags.Usage = func() {
		fmt.Fprintf(flags.Output(), "%s\n\nFlags:\n", CoordinatorHelp)
		flags.VisitAll(func(each *flag.Flag) { // With two dashes, as the other commands print theirs.
			value, usage := flag.UnquoteUsage(each)
			fmt.Fprintf(flags.Output(), "      --%-19s %s\n", each.Name+" "+value, usage)
		})
	}
	if err := flags.Parse(args); errors.Is(err, flag.ErrHelp) {
		return 0
	} else if err != nil {
		return exitUsage
	}
	if f.config == "" { // A job's own coordinator has the variables of the job's command, which mean other things.
		if err := f.fillFromEnvironment(flags); err != nil {
			fmt.Fprintln(os.Stderr, "coordinator:", err)
			return exitUsage
		}
	}
	stdout := claimStdout()
	events := backlog.New(stdout, backlog.Patience) // The command may be stopped.
	defer func() { _ = events.Close(context.Background()) }()
	f.events = newRecorder(events, stdout, identity.Coordinator)
	// An interrupt ends the job. SIGTERM is aimed at this process, as when its
	// machine is drained, and is left to kill it so that another takes over.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()

	r, err := f.run(store.WithClient(ctx, store.NewClient(store.Limits{Connections: CoordinatorConnections})), programs)
	switch {
	case err == nil:
		return r.Status.ExitCode()
	case errors.Is(err, coordinator.ErrOver):
		return 0
	case errors.Is(err, coordinator.ErrFenced):
		return ExitFenced
	case errors.Is(err, coordinator.ErrResigned):
		return ExitResigned
	}
	fmt.Fprintln(os.Stderr, "coordinator:", err)
	if errors.Is(err, errNoProgram) {
		return ExitNoProgram
	}
	return exitUsage
}

// VariableFor returns the environment variable that stands in for a flag.
func VariableFor(flag string) string {
	return "LOCKSTEP_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// fillFromEnvironment sets a standby's flags that the command line left out.
func (f *coordinatorFlags) fillFromEnvironment(flags *flag.FlagSet) (err error) {
	given := map[string]bool{"config": true}
	flags.Visit(func(each *flag.Flag) { given[each.Name] = true })
	flags.VisitAll(func(each *flag.Flag) {
		name := VariableFor(each.Name)
		if value := os.Getenv(name); value != "" && !given[each.Name] && each.Value.Set(value) != nil {
			err = fmt.Errorf("%s cannot be %q", name, value)
		}
	})
	return err
}

func (f coordinatorFlags) run(ctx context.Context, programs []Program) (r *report.Report, err error) {
	authority, err := identity.FromEnvironment()
	if err != nil {
		return nil, err
	}
	var config coordinator.Config
	if !f.standby {
		if err := json.Unmarshal([]byte(f.config), &config); err != nil {
			return nil, fmt.Errorf("give a job with --config, or --standby and --out: %w", err)
		}
		config.Args, err = io.ReadAll(os.Stdin)
		if err != nil {
			return nil, fmt.Errorf("reading the program's arguments: %w", err)
		}
		return f.lead(ctx, config, authority, programs)
	}
	for terms := 0; terms < maxStandbyTerms; {
		config, err = coordinator.Standby(ctx, f.out, config.Job, authority)
		if err != nil {
			break
		}
		if !config.Build.AcceptsCoordinator(f.shown(config)) {
			return nil, coordinator.ErrOtherBuild
		}
		r, err = f.lead(ctx, config.ForStandbyAt(f.advertised(f.listen)), authority, programs)
		if errors.Is(err, syscall.EADDRINUSE) { // as when another job's standby is in charge there
			fmt.Fprintln(os.Stderr, "coordinator: waiting for its port to take over:", err)
			continue
		}
		if terms++; !errors.Is(err, coordinator.ErrFenced) && !errors.Is(err, coordinator.ErrResigned) {
			break
		}
	}
	if err == nil && r.Status == report.Succeeded && config.Command != "" {
		if listener, err := net.Listen("tcp", f.listen); err == nil { // Otherwise only the store tells the command.
			(&coordinator.Coordinator{Config: config, Authority: authority, Listener: listener}).TellOfSuccess(ctx, r)
		}
	}
	return r, err
}

// advertised returns the address that workers dial to reach a listener. --advertise may be only a host, as a job's is.
func (f coordinatorFlags) advertised(listener string) string {
	if _, _, noPort := net.SplitHostPort(f.advertise); noPort == nil || f.advertise == "" {
		return cmp.Or(f.advertise, listener)
	}
	_, port, _ := net.SplitHostPort(listener)
	return net.JoinHostPort(f.advertise, port)
}

// shown is the build that this process shows to a run.
func (f coordinatorFlags) shown(config coordinator.Config) build.ID {
	return f.build.Showing(config.Build.Executable != "")
}

func (f coordinatorFlags) lead(ctx context.Context, config coordinator.Config, authority *identity.Authority, programs []Program) (*report.Report, error) {
	if config.Program == "" && len(programs) == 1 {
		config.Program = programs[0].Name
	}
	i := slices.IndexFunc(programs, func(p Program) bool { return p.Name == config.Program })
	if i < 0 {
		return nil, fmt.Errorf("%w named %q", errNoProgram, config.Program)
	}
	config.WithholdArgs, config.Version, config.Elastic = programs[i].OnlyPlanReadsArgs, programs[i].Version, programs[i].Elastic
	config.Pinned = programs[i].Pinned
	launcher, err := launch.New(ctx, config.Platform, authority)
	if err != nil {
		return nil, err
	}
	if config.WithDefaults().Topology.HasGrid() {
		launcher.UseGrid(config.Ranks)
	}
	listener, err := net.Listen("tcp", f.listen)
	if err != nil {
		return nil, err
	}
	c := coordinator.Coordinator{
		Config: config, Build: f.shown(config), Authority: authority, Events: f.events,
		Listener: listener, Address: f.advertised(listener.Addr().String()),
		Launch: launcher.Launch, AtQuota: launcher.AtQuota, Crash: launcher.Crash, Inputs: programs[i].Inputs, Ahead: programs[i].Ahead, Plan: programs[i].Plan, Deal: programs[i].Deal,
	}
	spareMemory(&c)
	return c.Run(ctx)
}

// spareMemory has garbage collected sooner in a job of many files. What is known of those would otherwise take twice its size.
func spareMemory(c *coordinator.Coordinator) {
	const manyFiles = 50_000
	list, plan, many := c.Inputs, c.Plan, false
	c.Inputs = func(ctx context.Context, c coordinator.Config) ([]joblog.Input, error) {
		inputs, err := list(ctx, c)
		if many = len(inputs) > manyFiles; many {
			collector.Spare()
		}
		return inputs, err
	}
	c.Plan = func(ctx context.Context, c coordinator.Config, asked machine.Plan) (*joblog.Plan, error) {
		if asked.Last == nil && many {
			defer debug.FreeOSMemory() // The footers make room for the log's first entry.
		}
		return plan(ctx, c, asked)
	}
}
