package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lockstep/internal/limits"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"lockstep"
	"lockstep/internal/report"
)

// jobFlags are the flags of every command that runs a program on workers.
type jobFlags struct {
	lockstep.Job
	lab      labFlags
	function string
	launcher string
	hosts    []string
	services lockstep.Services
	relays   int
	dryRun   bool

	report, events, profile string

	reported *report.Report // by the job, once it has ended
}

// add gives cmd the flags, after those that it has already. If those do not
// include --workers, it is a number whose default is j.Workers.
func (j *jobFlags) add(cmd *cobra.Command) {
	j.Memory, cmd.RunE = limits.DefaultMemory, j.reporting(cmd.RunE)
	flags := cmd.Flags()
	if flags.Lookup("workers") == nil {
		flags.Var(fixedCount{&j.Workers, j.Workers}, "workers", "how many workers")
	}
	flags.Var((*size)(&j.Memory), "memory", "a worker's memory")
	// For the choices other than the default, see lockstep.Topology.
	choiceFlag(cmd, &j.Topology, "topology", "which workers are linked", lockstep.TopologyAuto, lockstep.TopologyFull, lockstep.TopologyGrid, lockstep.TopologyHybrid)
	// For the choices other than the default, see lockstep.Exchange.
	choiceFlag(cmd, &j.Exchange, "exchange", "how rows move between workers", lockstep.ExchangeDirect, lockstep.ExchangeStore)
	// Off by default: see lockstep.Job.RequireDirect.
	flags.BoolVar(&j.RequireDirect, "require-direct", false, "refuse unless every pair gets a direct link; implies the full mesh")
	// For when to set this and --max-cost, see lockstep.Job.MaxRows.
	flags.Var((*rowCount)(&j.MaxRows), "max-rows", "refuse or stop a job whose output has more rows (a join's default: 100 times its inputs', or a billion)")
	flags.Float64Var(&j.MaxCost, "max-cost", 0, "refuse or stop a job whose workers and requests cost more `dollars` at AWS's list prices")
	// Off by default: see lockstep.Job.TransferPrice.
	flags.Float64Var(&j.TransferPrice, "transfer-price", 0, "the `dollars` for a GB between workers, which the plan and --max-cost then count")
	// It is off because it needs a file's name, and the job stores its report with the output anyway. Give it to a job whose
	// result a script reads. No gain was measured. journal/report-page.md has the page that is drawn from it.
	flags.StringVar(&j.report, "report", "", "write the job's report to this `file` as JSON, also on failure")
	// Off by default: see lockstep.Job.Events.
	flags.StringVar(&j.events, "events", "", "append every process's events to this `file` as JSON lines")
	addBucketFlags(flags, &j.UnsignedBuckets, &j.RequesterPaysBuckets)

	section(flags, "Tuning", func() {
		// For the choices other than the default, see lockstep.Recovery.
		choiceFlag(cmd, &j.Recovery, "recovery", "what a death redoes", lockstep.RecoveryConfined, lockstep.RecoveryRound)
		// For the choices other than the default, see lockstep.Recheck.
		choiceFlag(cmd, &j.Recheck, "recheck", "look for damage on the store's disk before _SUCCESS (auto spares Amazon's S3 and --cloud aws)",
			lockstep.RecheckAuto, lockstep.RecheckAlways, lockstep.RecheckNever)
		flags.DurationVar(&j.RoundTimeout, "round-timeout", 0, "fail after this long without progress, which is how long outages and deaths are waited out (default 20m)")
		flags.Var((*size)(&j.Window), "window", "bytes that a worker may have in flight (default: by link rate)")
		flags.IntVar(&j.relays, "relay-count", lockstep.DefaultRelays, "relays to start, for pairs that nothing else connects")
		// Off by default: see Local.Profile in package lockstep/lab.
		flags.StringVar(&j.profile, "profile", "", "write each lab worker's CPU profile to this `directory`")
	})
	section(flags, "The lab, which is started unless another platform is named", func() { j.lab.add(flags) })
	section(flags, "Other platforms, whose limits --memory, --lifetime, --link-rate, --link-burst and --concurrency then describe", func() {
		// Off by default: see lockstep.Lambda.
		flags.StringVar(&j.function, "lambda", "", "run workers as this AWS Lambda `function`; for over 1,000, name several with commas")
		// Off by default: see Hosts in package lockstep/lab.
		flags.StringSliceVar(&j.hosts, "hosts", nil, "run workers on these lab hosts, each `host:port`, which share LOCKSTEP_SECRET")
		// Off by default: see Launcher in package lockstep/lab.
		flags.StringVar(&j.launcher, "launcher", "", "start each worker with this shell `command`, such as 'srun -n1 -c4 --mem=8G'")
		flags.StringVar(&j.services.Advertise, "advertise", "", "this machine's `address` as workers reach it (default: the one facing --hosts or --rendezvous, or its name under --launcher)")
		flags.IntVar(&j.services.FirstPort, "first-port", 0, "services here listen on 6 ports from this one, and one more for each relay (default: any free)")
		// Off by default: see submit.Services.Rendezvous.
		flags.StringSliceVar(&j.services.Rendezvous, "rendezvous", nil, "use the rendezvous at these `addresses`, and its relays, instead of starting them; this machine then needs no inbound port")
		// Off by default: see submit.Services.Standbys.
		flags.StringSliceVar(&j.services.Standbys, "standbys", nil, "workers also look for a coordinator at these `addresses`; see docs/production.md")
	})
}

const runIDFlag = "run-id"

// addReuse is for the commands whose output location is the user's, and so may hold an earlier job.
func (j *jobFlags) addReuse(cmd *cobra.Command) {
	cmd.Flags().StringVar(&j.RunID, runIDFlag, "", "name this run, as by its date: only the same `ID` resumes or reports a program, or a job on files with no ETag (default: a random one)")
	// Off by default: see lockstep.Job.Overwrite.
	cmd.Flags().BoolVar(&j.Overwrite, "overwrite", false, "replace an earlier job's output, which stays whole until the new one is ready")
}

// addForecast is for the commands whose program has a Forecast. It comes before add.
func (j *jobFlags) addForecast(cmd *cobra.Command) {
	cmd.Flags().Var((*workerCount)(&j.Workers), "workers", "how many workers; auto goes by the inputs and the platform, and a resumed job keeps its number")
	// It tells a job's time and cost before they are paid: in 18 runs, estimate and time had ratios of 0.81 to 1.32. It is
	// off because nothing is joined. Turn it on before a new or a large job. See journal/estimate.md.
	cmd.Flags().BoolVar(&j.dryRun, "dry-run", false, "read only metadata and a sample, start and write nothing, and say what a run would do, take and cost")
}

func (j *jobFlags) isRemote() bool { return j.function != "" || len(j.hosts) > 0 }

// check refuses the flags that a lockstep.Job has no way to express.
func (j *jobFlags) check() error {
	switch {
	case j.Memory == 0:
		return errors.New("--memory cannot be 0")
	case j.relays < 0:
		return errors.New("--relay-count cannot be negative")
	case j.Workers == 0 && j.Program.Forecast == nil:
		return errors.New("--workers must be at least 1")
	case j.function != "" && len(j.hosts) > 0:
		return errors.New("--lambda and --hosts are different platforms: give one of them")
	case j.launcher != "" && (j.isRemote() || j.lab.Cloud || j.lab.NAT+j.lab.faults != "" || len(j.services.Rendezvous)+len(j.services.Standbys) > 0):
		return errors.New("--launcher is a platform of its own, and ends with this command: leave out --lambda, --hosts, --cloud, --nat, --faults, --rendezvous and --standbys")
	case !j.isRemote() && len(j.services.Rendezvous)+len(j.services.Standbys) > 0:
		return errors.New("the lab has no route to outside services: --rendezvous and --standbys need --hosts or --lambda")
	case j.lab.SubmitterNAT && (j.isRemote() || j.launcher != ""):
		return errors.New("--submitter-nat is for the lab on this machine: behind a real NAT, give --rendezvous")
	case j.isRemote() && j.lab.faults != "":
		return errors.New("--faults cannot reach another platform: give the schedule to the lab hosts")
	case j.lab.Cloud && j.function != "":
		return errors.New("--cloud is a model for the lab, and --lambda is the real thing: give one of them")
	}
	return nil
}

// workerCount is a flag for a number of workers, or for auto, which is zero.
type workerCount int

func (w *workerCount) Type() string { return "auto|N" }

func (w *workerCount) String() string {
	if *w == 0 {
		return "auto"
	}
	return strconv.Itoa(int(*w))
}

func (w *workerCount) Set(text string) error {
	n, err := strconv.Atoi(text)
	if text != "auto" && (err != nil || n < 1) {
		return errors.New("give auto, or a number of workers from 1")
	}
	*w = workerCount(n)
	return nil
}

// fixedCount is --workers for a command that has no forecast. One file of settings may serve all commands, so auto is its default.
type fixedCount struct {
	n    *int
	auto int
}

func (c fixedCount) Type() string   { return "int" }
func (c fixedCount) String() string { return strconv.Itoa(*c.n) }

func (c fixedCount) Set(text string) (err error) {
	if *c.n = c.auto; text != "auto" {
		*c.n, err = strconv.Atoi(text)
	}
	return err
}

// spareCount is a flag for a number of spares, or for auto.
type spareCount int

func (s *spareCount) Type() string { return "auto|N" }

func (s *spareCount) String() string {
	if *s == lockstep.AutoSpares {
		return "auto"
	}
	return strconv.Itoa(int(*s))
}

func (s *spareCount) Set(text string) error {
	if text == "auto" {
		*s = lockstep.AutoSpares
		return nil
	}
	n, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return errors.New("give auto, or a number of spares")
	}
	*s = spareCount(n)
	return nil
}

// rowCount is a flag for a number of rows, which may have an exponent.
type rowCount int64

func (r *rowCount) Type() string   { return "N" }
func (r *rowCount) String() string { return strconv.FormatInt(int64(*r), 10) }

func (r *rowCount) Set(text string) error {
	n, err := strconv.ParseFloat(text, 64)
	if err != nil || !(n >= 1) {
		return errors.New("give a number of rows from 1, such as 5000000 or 2e12")
	}
	*r = rowCount(min(n, 1<<62))
	return nil
}

// size is a flag for a number of bytes.
type size int64

func (s *size) Type() string { return "size" }

func (s *size) String() string {
	if *s == 0 {
		return "0"
	}
	return strings.NewReplacer(".0 ", "", " ", "").Replace(humanize.IBytes(uint64(*s)))
}

func (s *size) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || int64(n) < 0 {
		return errors.New("give a size such as 512MiB or 8GiB")
	}
	*s = size(n)
	return nil
}

// choice is a flag that takes one of a few words.
type choice[T ~string] struct {
	value   *T
	options []string
}

// choiceFlag adds a choice whose default is the first of its options.
func choiceFlag[T ~string](cmd *cobra.Command, value *T, name, usage string, words ...T) {
	*value = words[0]
	var options []string
	for _, word := range words {
		options = append(options, string(word))
	}
	cmd.Flags().Var(choice[T]{value, options}, name, usage+": "+strings.Join(options, ", "))
	_ = cmd.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(options, cobra.ShellCompDirectiveNoFileComp))
}

func (c choice[T]) Type() string   { return "word" }
func (c choice[T]) String() string { return string(*c.value) }

func (c choice[T]) Set(text string) error {
	if !slices.Contains(c.options, text) {
		return fmt.Errorf("choose from %s", strings.Join(c.options, ", "))
	}
	*c.value = T(text)
	return nil
}
