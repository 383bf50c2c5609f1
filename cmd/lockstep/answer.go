package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"lockstep/internal/answer"
	"lockstep/internal/coordinator"
	"lockstep/internal/platform/role"
	"lockstep/internal/report"
	"lockstep/query"
	"lockstep/store"
)

// answerFlags are for a query without --out.
type answerFlags struct {
	format  answer.Format
	scratch string
}

const (
	autoFormat answer.Format = "auto"
	// usualWidth is for a terminal that does not know its own.
	usualWidth = 80
)

func (a *answerFlags) add(cmd *cobra.Command) {
	choiceFlag(cmd, &a.format, "format", "without --out, how rows are printed (auto is a table on a terminal, and tsv elsewhere)",
		autoFormat, answer.Table, answer.CSV, answer.TSV, answer.JSONL)
	cmd.Flags().StringVar(&a.scratch, "scratch", "", "without --out, the `URL` below which the result is kept until it is printed (default: this machine's temporary directory)")
}

// checkUnused refuses a format beside --out, unless that comes from settings that serve all queries.
func (a *answerFlags) checkUnused() error {
	if a.format != autoFormat && string(a.format) != os.Getenv(role.VariableFor("format")) {
		return refusal{errors.New("--out is always Parquet: to get another --format, leave out --out and redirect the rows")}
	}
	return nil
}

// inPlace gives use an output location that the job's workers reach, and removes that afterwards.
func (a *answerFlags) inPlace(ctx context.Context, job *jobFlags, use func(url string) error) error {
	if a.scratch == "" && (job.isRemote() || job.launcher != "") {
		return refusal{errors.New("workers on other machines need a place for the result: give --scratch URL, which they and this machine can write to, or --out")}
	}
	place, err := answer.NewPlace(ctx, a.scratch)
	if err != nil {
		return refusal{fmt.Errorf("--scratch: %w", err)}
	}
	if job.dryRun {
		return use(place.URL)
	}
	return place.Use(ctx, func() error { return use(place.URL) }, func(err error) { fmt.Fprintln(os.Stderr, err) })
}

// print runs a query, and prints its rows and nothing else on standard output.
func (a *answerFlags) print(cmd *cobra.Command, job *jobFlags, args query.Args) error {
	if len(args.PartitionBy)+len(job.services.Standbys) > 0 {
		return refusal{errors.New("--partition-by and --standbys are for an output that stays: give --out")}
	}
	ctx := cmd.Context()
	return a.inPlace(ctx, job, func(url string) error {
		if job.dryRun {
			return job.runEngine(cmd, query.Program, args.Encode(), url)
		}
		r, err := job.run(ctx, query.Program, args.Encode(), url)
		if err == nil {
			if leavesSomethingOut(r) {
				summarizeInputs(os.Stderr, r)
			}
			ctx := store.WithPatience(ctx, cmp.Or(job.RoundTimeout, coordinator.DefaultRoundTimeout)) // Such a job cannot be resumed.
			if err = answer.Print(ctx, cmd.OutOrStdout(), url, r.RowsOut, a.options()); errors.Is(err, syscall.EPIPE) {
				return nil // A reader that has gone, as `head` does, wanted no more.
			} else if err != nil {
				err = fmt.Errorf("the rows could not all be printed: %w", err)
			}
		}
		if err != nil && ctx.Err() != nil {
			return errors.New("interrupted")
		}
		return err
	})
}

// leavesSomethingOut reports whether a table has files that were skipped, or a name=value in its path that is no column.
func leavesSomethingOut(r *report.Report) bool {
	inputs, _ := r.Notes["inputs"].([]any)
	skipped, _ := r.Notes["skipped"].([]any)
	return len(skipped) > 0 || slices.ContainsFunc(inputs, func(input any) bool {
		notes, _ := input.(map[string]any)
		return notes["not_columns"] != nil
	})
}

func (a *answerFlags) options() answer.Options {
	o, usual := answer.Options{Format: a.format}, answer.TSV
	if out := int(os.Stdout.Fd()); term.IsTerminal(out) {
		width, _, _ := term.GetSize(out)
		o.Width, usual = cmp.Or(max(width, 0), usualWidth), answer.Table
	}
	if o.Format == autoFormat {
		o.Format = usual
	}
	return o
}

// holdPlaceCommand is for the Python package, which reads a result by itself.
func holdPlaceCommand() *cobra.Command {
	var (
		a   answerFlags
		job jobFlags
	)
	cmd := &cobra.Command{
		Use:    "hold-place",
		Short:  "Print the URL of a temporary location, and remove that when the caller ends",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.inPlace(cmd.Context(), &job, func(url string) error {
				fmt.Print(url)
				err := os.Stdout.Close()
				<-cmd.Context().Done()
				return err
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&a.scratch, "scratch", "", "as for sql")
	flags.StringVar(&job.function, "lambda", "", "as for sql")
	flags.StringVar(&job.launcher, "launcher", "", "as for sql")
	flags.StringSliceVar(&job.hosts, "hosts", nil, "as for sql")
	return cmd
}
