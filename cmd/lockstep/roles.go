package main

import (
	"os"

	"github.com/spf13/cobra"

	"lockstep"
	"lockstep/internal/platform/role"
	"lockstep/internal/platform/submit"
	"lockstep/internal/programs/benchmark"
	"lockstep/internal/programs/verify"
	"lockstep/internal/programs/workload"
	"lockstep/internal/python"
	"lockstep/join"
	"lockstep/lab"
	"lockstep/query"
)

// programs are those that this executable's workers can run.
var programs = []lockstep.Program{join.Program, query.Program, workload.Program, verify.Program, benchmark.Collectives, python.Program}

// roleCommands are in the help only. lockstep.Serve serves them, as it does in
// anyone's own program.
func roleCommands() []*cobra.Command {
	return []*cobra.Command{
		{Use: "worker", Short: "Be a worker; the platform starts this", Run: func(*cobra.Command, []string) {}},
		{
			Use: "coordinator", Short: "Lead a job, or stand by to take it over", Run: func(*cobra.Command, []string) {},
			Long: role.CoordinatorHelp,
		},
	}
}

// serveRole returns only if this process is not a worker or a coordinator. The
// rendezvous and the relay are commands here, which have more flags than lockstep.Serve gives them.
// A job's own are not, since they must not take a daemon's settings from the environment.
func serveRole() {
	if len(os.Args) == 1 || os.Args[1] != "rendezvous" && os.Args[1] != "relay" || os.Getenv(submit.ChildVariable) != "" {
		lab.Serve(programs...)
	}
}
