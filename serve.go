package lockstep

import (
	"fmt"
	"os"
	"slices"

	"lockstep/internal/build"
	"lockstep/internal/platform/role"
)

// Serve must come first in the main function, or the TestMain, of an executable
// that calls [Run] on any platform but [InProcess]. A job starts that same
// executable as its coordinator and its services, and a function runs it as its workers.
// In those processes Serve plays the part, with these programs, and never returns. In any other
// it returns at once. For the platforms of package lab, call [lockstep/lab.Serve] instead.
//
// It takes the first arguments worker, coordinator, rendezvous and relay for its own.
func Serve(programs ...Program) {
	if !role.Requested(os.Args[1:]) {
		return
	}
	adapted := make([]role.Program, len(programs))
	for i, p := range programs {
		programs[i] = p.attached()
		adapted[i] = programs[i].adapt()
	}
	if slices.Equal(os.Args[1:], build.Question) {
		replyToSubmitter(programs)
	}
	os.Exit(role.Main(os.Args[1:], adapted, ownBuild(programs)))
}

func replyToSubmitter(programs []Program) {
	replies := *os.Stdout
	err := build.Reply(os.Stdin, &replies, unasked(programs), func(q question) reply {
		*os.Stdout = *os.Stderr // There goes what a program prints, in every process.
		return q.answer(programs)
	})
	if *os.Stdout = replies; err != nil {
		fmt.Fprintln(os.Stderr, "lockstep: the submitter's question is not understood:", err)
		os.Exit(1)
	}
}

// Main is the whole main function of an executable that leaves starting its jobs
// to the command `lockstep run`. It does not return.
func Main(programs ...Program) {
	Serve(programs...)
	fmt.Fprintf(os.Stderr, "This is a Lockstep program. Start it with: lockstep run %s --workers N --out URL\n", os.Args[0])
	os.Exit(2)
}
