package coordinator

import (
	"cmp"
	"time"

	"lockstep/internal/joblog"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// Config is a job and the way to run it.
type Config struct {
	control.Settings
	// Spares is how many workers to launch beyond one for each rank.
	Spares int `json:"spares,omitempty"`
	// Lifetime is how long the platform lets a worker live.
	Lifetime time.Duration `json:"lifetime"`
	// SharedCores is how many cores all workers have between them, if they are
	// on one machine.
	SharedCores int          `json:"shared_cores,omitempty"`
	Recovery    RecoveryMode `json:"recovery"`
	// RoundTimeout is how long the job may go without saving a round.
	RoundTimeout time.Duration `json:"round_timeout"`
	// Coordinators are all the addresses at which workers look for one.
	Coordinators []string      `json:"coordinators"`
	Platform     launch.Config `json:"platform"`
	// Takeover says that an earlier coordinator's workers may still be running.
	Takeover bool `json:"takeover"`
	// Job is the job to continue. It is zero only for the coordinators that a
	// submitter starts before its job has begun, and only those may begin a job.
	Job wire.Job `json:"job,omitzero"`
	// Overwrite lets a new job replace an earlier one's output.
	Overwrite bool `json:"overwrite,omitempty"`
	// WithholdArgs keeps Args from the workers, whose program does not read them.
	WithholdArgs bool `json:"-"`
}

// RecoveryMode says how much work is done again when a worker dies.
type RecoveryMode string

// The recovery modes.
const (
	Confined  RecoveryMode = "confined" // only the dead worker's step
	RedoRound RecoveryMode = "round"    // every rank's step
)

// forWorkers returns what a worker is told.
func (c Config) forWorkers() *control.Settings {
	if c.WithholdArgs {
		c.Args = nil
	}
	return &c.Settings
}

func (c Config) spec() joblog.Spec {
	return joblog.Spec{Program: c.Program, Args: c.Args, Ranks: c.Ranks}
}

// gridFrom is the number of ranks from which auto means the grid, unless links
// are known to be the limit. journal/topology.md has the measurements.
const gridFrom = 100

// gridAlwaysFrom is where it means the grid in any case. A larger full mesh takes
// longer to punch, while rows compete with its handshakes, than a second hop costs.
const gridAlwaysFrom = 500

// coreRate is the bytes a second that one core can exchange.
const coreRate = 150e6

// linkBound reports whether the links would fill before the cores do.
func (c Config) linkBound() bool {
	return c.LinkRate > 0 && c.Exchange != control.ViaStore &&
		(c.SharedCores == 0 || int64(c.Ranks)*c.LinkRate <= int64(c.SharedCores)*coreRate)
}

// WithDefaults fills in what is not set, and chooses the topology.
func (c Config) WithDefaults() Config {
	c.Memory = cmp.Or(c.Memory, 8<<30)
	c.Lifetime = cmp.Or(c.Lifetime, 15*time.Minute)
	c.RoundTimeout = cmp.Or(c.RoundTimeout, 20*time.Minute)
	c.Recovery = cmp.Or(c.Recovery, Confined)
	c.Exchange = cmp.Or(c.Exchange, control.Direct)
	switch {
	case c.RequireDirect:
		c.Topology = control.FullMesh
	case c.Topology == control.FullMesh || c.Topology == control.Grid:
	case c.Ranks >= gridAlwaysFrom, c.Ranks >= gridFrom && !c.linkBound():
		c.Topology = control.Grid
	default:
		c.Topology = control.FullMesh
	}
	return c
}
