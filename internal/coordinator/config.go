package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/build"
	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/limits"
	"lockstep/internal/location"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
)

// DefaultRoundTimeout outlasts a worker's lifetime on Lambda.
const DefaultRoundTimeout = 20 * time.Minute

// Config is a job and the way to run it.
type Config struct {
	control.Settings
	// Build is the code that the run's workers and coordinators must have. A job that is resumed may get another.
	Build build.ID `json:"build,omitzero"`
	// Spares is how many workers to launch beyond one for each rank.
	// Off by default: see lockstep.Job.Spares.
	Spares   int                  `json:"spares,omitempty"`
	Recovery machine.RecoveryMode `json:"recovery"`
	// RoundTimeout is how long the job may go without progress: see giveup.go. Before its
	// first round and after its last, that is any request to the store that succeeds.
	RoundTimeout time.Duration `json:"round_timeout"`
	// MaxRows and MaxCost limit the output, and the dollars spent. Zero means no limit.
	// Off by default: see lockstep.Job.MaxRows.
	MaxRows int64   `json:"max_rows,omitempty"`
	MaxCost float64 `json:"max_cost,omitempty"`
	// Coordinators are all the addresses at which workers look for one.
	Coordinators []string `json:"coordinators"`
	// Relays are dialled by each coordinator, for the workers that cannot reach its address.
	Relays   []string      `json:"relays,omitempty"`
	Platform launch.Config `json:"platform"`
	// Run is the same for all coordinators of one run of a command, its standbys included. Only those share workers.
	Run string `json:"run,omitempty"`
	// Command is the first Run of a command that has standbys. By it they tell each other how their job has ended, and not a copy of it.
	Command string `json:"command,omitempty"`
	// Root is the public key of the coordinator's secret, by which a standby can tell that it has another.
	Root []byte `json:"root,omitempty"`
	// Takeover says that an earlier coordinator's workers may still be running.
	Takeover bool `json:"takeover"`
	// Job is the job to continue. It is zero only for the coordinators that a
	// submitter starts before its job has begun, and only those may begin a job.
	Job wire.Job `json:"job,omitzero"`
	// Stop has a coordinator take the job over only to end it, as the one in charge could not be told to.
	Stop bool `json:"stop,omitempty"`
	// StoreAnswered says that S3 has answered the command, so that a failure of the first request is no wrong endpoint.
	StoreAnswered bool `json:"store_answered,omitempty"`
	// Admissions is how many workers the command has seen admitted to each rank. The log
	// does not have a rank's first worker, and gets a replacement only after it has begun.
	Admissions []int `json:"admissions,omitempty"`
	// Retirements is how many of each rank's it has seen asked to hand over, which the log too gets only afterwards.
	Retirements []int `json:"retirements,omitempty"`
	// Used is the most that the command has heard the job to have used. The log has only what it had used by the last entry.
	Used report.Usage `json:"used,omitzero"`
	// Began, if it is known, is when this run's first coordinator took charge, by this machine's clock.
	// The log has it by the clock of the entry's writer.
	Began time.Time `json:"began,omitzero"`
	// Heard, if it is known, is what the job's clock read when a coordinator was last heard to be in charge.
	Heard time.Duration `json:"heard_at,omitempty"`
	// Succeeds, for a standby, is how many entries the log had when its leader fell silent. If there are
	// more by now, somebody is in charge.
	Succeeds int `json:"-"`
	// Overwrite lets a new job replace an earlier one's output.
	// Off by default: see lockstep.Job.Overwrite.
	Overwrite bool `json:"overwrite,omitempty"`
	// Given, if it is known, is when the command was given, by its machine's clock. It overwrites nothing later.
	Given time.Time `json:"given,omitzero"`
	// GivenDirectory is the output's store.DirectoryID at that time.
	GivenDirectory string `json:"given_directory,omitempty"`
	// WithholdArgs keeps Args from the workers, whose program does not read them.
	// Off by default: see lockstep.Program.OnlyPlanReadsArgs.
	WithholdArgs bool `json:"-"`
	// RunID and Pinned decide whether a job in the output location is this command's: see location.Submission.
	// Unlike Run, RunID may be the same for many commands, so nothing on the network goes by it.
	RunID  location.RunID `json:"run_id,omitzero"`
	Pinned bool           `json:"-"`
}

// forWorkers returns what a worker is told.
func (c Config) forWorkers() *control.Settings {
	if c.WithholdArgs {
		c.Args = nil
	}
	return &c.Settings
}

// ForMachine returns what the protocol needs to know.
func (c Config) ForMachine() machine.Config {
	c = c.WithDefaults()
	return machine.Config{
		Settings: *c.forWorkers(), Build: c.Build, Spares: c.Spares, Recovery: c.Recovery, RoundTimeout: c.RoundTimeout,
		MaxRows: c.MaxRows, MaxCost: c.MaxCost, Coordinators: slices.Concat(c.Coordinators, c.Relays), Platform: c.Platform,
		Job: c.Job, Takeover: c.Takeover, Stop: c.Stop, Admissions: c.Admissions, Retirements: c.Retirements, Used: c.Used,
	}
}

// run is Run as workers know it, or zero if there is none.
func (c Config) run() wire.Run {
	if c.Run == "" {
		return 0
	}
	return wire.Run(xxh3.HashString(c.Run))
}

func (c Config) spec() joblog.Spec {
	return joblog.Spec{Program: c.Program, Args: c.Args, Ranks: c.Ranks, Elastic: c.Elastic}
}

// WithDefaults fills in what is not set, and chooses the topology.
func (c Config) WithDefaults() Config {
	c.Memory = cmp.Or(c.Memory, limits.DefaultMemory)
	c.Lifetime = cmp.Or(c.Lifetime, limits.DefaultLifetime)
	c.RoundTimeout = cmp.Or(c.RoundTimeout, DefaultRoundTimeout)
	c.Recovery = cmp.Or(c.Recovery, machine.Confined)
	c.Exchange = cmp.Or(c.Exchange, control.Direct)
	switch viaStore := c.Exchange == control.ViaStore; {
	case c.RequireDirect:
		c.Topology = control.FullMesh
	case c.Topology == control.FullMesh || c.Topology.HasGrid():
	case !c.PreferGrid(c.Ranks, viaStore):
		c.Topology = control.FullMesh
	default:
		c.Topology = control.Grid
	}
	return c
}
