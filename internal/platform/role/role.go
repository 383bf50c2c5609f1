// Package role turns a process into one of a job's parts: a worker, a coordinator,
// a rendezvous or a relay. Every executable that has a program serves all four,
// so that it can start a job by itself.
package role

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"lockstep/internal/build"
	"lockstep/internal/coordinator"
	"lockstep/internal/coordinator/machine"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/identity"
	"lockstep/internal/report/event"
	"lockstep/internal/worker"
	"lockstep/store"
)

// The exit statuses of a coordinator, beyond those of report.Status.
const (
	ExitFenced   = 3
	ExitResigned = 4
	// ExitNoProgram is that of one whose executable does not have the job's program.
	ExitNoProgram = 6
)

const exitUsage = 2

// Program is a program in the terms of the worker and the coordinator.
type Program struct {
	// Off by default: see lockstep.Program.OnlyPlanReadsArgs.
	OnlyPlanReadsArgs bool
	// Off by default: see lockstep.Program.Elastic.
	Elastic bool
	// Pinned is as in location.Submission.
	Pinned bool

	Name, Version string
	Step          worker.Step
	Inputs        func(context.Context, coordinator.Config) ([]joblog.Input, error)
	Ahead         func(coordinator.Config) []store.Object
	Plan          coordinator.Planner
	Deal          func(coordinator.Config, *joblog.Plan, bool) machine.Dealer
}

// Requested reports whether a process with these arguments was started as a part of a job.
func Requested(args []string) bool {
	if len(args) == 0 {
		return onPlatform() // Lambda gives its function no arguments
	}
	return slices.Contains([]identity.Role{identity.Worker, identity.Coordinator, identity.Rendezvous, identity.Relay}, identity.Role(args[0]))
}

// claimStdout returns the standard output, for events alone: an event counts only if it begins
// a line. What the program prints goes to the standard error from now on, also through
// loggers that it has made already. A copy of the descriptor would cost a full mesh a link.
func claimStdout() io.ReadWriter {
	events := *os.Stdout
	*os.Stdout = *os.Stderr
	fmt.Fprintln(&events) // The program may have begun a line.
	return &events
}

// newRecorder returns one that pauses where a lab has asked for that. The lab answers on the standard output, which is then a socket.
func newRecorder(events io.Writer, stdout io.Reader, role identity.Role) *event.Recorder {
	return event.NewRecorder(events, string(role)).PauseAt(os.Getenv(event.PauseVariable), stdout)
}

// Main serves the role that args request, and returns the exit status.
func Main(args []string, programs []Program, own build.ID) int {
	switch {
	case len(args) == 0 || args[0] == string(identity.Worker):
		return work(programs, own)
	case slices.Equal(args, build.Question):
		build.Answer(os.Stdout)
		return 0
	case args[0] == string(identity.Coordinator):
		return coordinate(args[1:], programs, own)
	}
	return serve(identity.Role(args[0]), args[1:])
}
