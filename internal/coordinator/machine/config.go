package machine

import (
	"fmt"

	"time"

	"lockstep/internal/build"
	"lockstep/internal/joblog"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
)

// Config is the part of a job's configuration that the protocol goes by, with the defaults filled in.
// coordinator.Config describes each field.
type Config struct {
	// Settings are sent to every worker.
	control.Settings
	Build        build.ID
	Spares       int
	Recovery     RecoveryMode
	RoundTimeout time.Duration
	MaxRows      int64
	MaxCost      float64
	Coordinators []string
	Platform     launch.Config
	// NewDealer, if not nil, returns the dealer of an attempt with some plan, or nil. With again, its round may have been opened before.
	NewDealer func(plan *joblog.Plan, again bool) Dealer

	// These say how this coordinator has come to be in charge, and what it was told of the earlier ones.
	Job                     wire.Job
	Takeover, Stop          bool
	Admissions, Retirements []int
	Used                    report.Usage
}

// RecoveryMode says how much work is done again when a worker dies.
type RecoveryMode string

// The recovery modes.
const (
	Confined RecoveryMode = "confined" // only the dead worker's step
	// Off by default: see lockstep.RecoveryRound.
	RedoRound RecoveryMode = "round" // every rank's step
)

// otherCode says why a worker's code is not the run's, or returns "".
func (c Config) otherCode(hello control.Hello) string {
	const advice = "run `lockstep deploy` with the submitter's source or executable, or give the lab hosts the bootstrap in the zip that its --zip writes"
	const replaced = "If the executable was only replaced while the job ran, run the command again"
	switch {
	case hello.Version != wire.Version:
		return fmt.Sprintf("%v. For the function, %s", identity.Name{Role: identity.Worker, Version: hello.Version}.CheckVersion(), advice)
	case c.Build.Accepts(hello.Build):
		return ""
	case c.Build.Library == "":
		return fmt.Sprintf("a worker is another build: the job names %s, and its executable is %s. To mend that, %s. "+
			"Both sides need the same release of Go, GOFLAGS and --arch, and an executable that you built matches only itself. What follows a + stands for its shared libraries. %s",
			c.Build.Executable, hello.Build.Executable, advice, replaced)
	}
	return "a worker is another build than the one that submitted the job: " + advice + ". " + replaced
}
