// Command lockstep joins large Parquet tables on short-lived workers that talk
// to each other through NAT. This package holds flags and printing only: one
// file for each command.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	_ "lockstep/internal/collector/early" // A job starts this executable once for each worker and service.
	"lockstep/internal/platform/submit"
	"lockstep/internal/proto/control"
	"lockstep/internal/report"
	"lockstep/internal/report/display"
	"lockstep/store"
)

// refusal marks an error that came before any work began. It is a failure all the same if it may pass.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

// unchecked marks any error that kept verify from giving a verdict, since its status 1 calls the output wrong.
type unchecked struct{ error }

// orderlyEnd is more than stopping a job takes. A command that needs longer is stuck
// in a call that cannot be cancelled, such as a write to a terminal that takes no more.
const orderlyEnd = 40 * time.Second

func main() {
	serveRole()
	os.Exit(execute())
}

func execute() int {
	ctx, stop := signal.NotifyContext(untilCallerEnds(sinceCallerBegan(context.Background())), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// The first signal asks for an orderly end. A second one ends the process, and so does the lack of that end.
	var hasStandbys atomic.Bool
	defer context.AfterFunc(ctx, func() {
		stuck := time.After(orderlyEnd)
		if hasStandbys.Load() { // They would take the end of this process for a lost machine, and finish the job.
			// The terminal may be what is stuck.
			go fmt.Fprintln(os.Stderr, "lockstep: stopping the job for its standbys too, which a second Ctrl-C does not cut short")
			time.Sleep(submit.StopTime)
		}
		stop()
		<-stuck
		os.Exit(128 + int(syscall.SIGINT)) // as a shell gives it after a second Ctrl-C
	})() // The deferred stop cancels ctx too, and is no signal.

	understood := false
	root := rootCommand()
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := cmp.Or(fillFromEnvironment(cmd), cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups(), useBucketFlags(cmd))
		understood = err == nil
		standbys, _ := cmd.Flags().GetStringSlice("standbys") // Most commands have no such flag.
		hasStandbys.Store(len(standbys) > 0)
		return err
	}
	cmd, err := root.ExecuteContextC(store.WithClient(ctx, store.NewClient(store.Limits{})))
	if err == nil {
		return 0
	}
	fmt.Fprintln(display.Visible(os.Stderr), "lockstep:", err)
	if !understood {
		reportRefusal(cmd, err)
		return statusOfLine(cmd, err).ExitCode()
	}
	return statusOf(err).ExitCode()
}

// statusOfLine is statusOf for a command line that was not understood, or whose files could not be read.
func statusOfLine(cmd *cobra.Command, err error) report.Status {
	if cmd.Name() == "verify" {
		return statusOf(unchecked{err})
	}
	return statusOf(refusal{err})
}

// statusOf returns how a command has ended, for its exit status and its report alike.
func statusOf(err error) report.Status {
	switch {
	case err == nil:
		return report.Succeeded
	case errors.As(err, &unchecked{}), errors.As(err, &refusal{}) && !control.MayPass(err):
		return report.Refused
	}
	return report.Failed
}
