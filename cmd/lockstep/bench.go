package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"lockstep/internal/programs/benchmark"
	"lockstep/internal/report"
	"lockstep/internal/report/display"
	"lockstep/store"
)

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure the messaging layer",
		Args:  cobra.NoArgs, // so that a mistyped benchmark is an error
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(collectivesCommand())
	return cmd
}

func collectivesCommand() *cobra.Command {
	var job benchFlags
	args := benchmark.Defaults()
	cmd := &cobra.Command{
		Use:   "collectives",
		Short: "Time each collective, checking every byte that it moves",
		Long: `Collectives runs one round for each test. A call counts as long as it took on the
rank where it was slowest, and making and checking its data are part of that, except
for an array. An array's bytes are the least that could be moved, as by a ring.

The fetch moves the all-to-all's bytes as replies to small requests, and the look-up
moves half of them as requests.

In the incast every rank sends to rank 0, and the test called link repeats that
until any burst is used up. The silence says nothing for a while and then sends
a word between every pair. --report has the figures as JSON.`,
		Example: `  lockstep bench collectives --workers 32
  lockstep bench collectives --workers 1000 --topology full --tests barrier
  lockstep bench collectives --workers 64 --link-rate 625mbit --tests all-to-all --all-to-all 512MiB
  lockstep bench collectives --workers 16 --nat-timeout 10s --tests barrier,silence --silence 30s`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			r, results, err := job.measure(cmd.Context(), args)
			if err != nil {
				return err
			}
			return printAnswer(cmd, func(w io.Writer) { printResults(w, r, results) })
		},
	}
	flags := cmd.Flags()
	// The test called link is off by default: see benchmark.Defaults.
	flags.StringSliceVar(&args.Tests, "tests", args.Tests, "the tests to run, in order")
	flags.IntVar(&args.Repeats, "repeats", args.Repeats, "calls of each small collective")
	flags.Var((*size)(&args.Size), "size", "what a rank gives to a small collective")
	flags.Var((*size)(&args.AllToAll), "all-to-all", "what each rank sends in the all-to-all")
	flags.Var((*size)(&args.Incast), "incast", "what rank 0 receives in the incast")
	flags.Var((*size)(&args.Array), "array", "the size of the array of floats that is broadcast or reduced")
	flags.Var((*size)(&args.Batch), "batch", "the largest batch")
	flags.DurationVar(&args.Silence, "silence", args.Silence, "how long the silence lasts")
	job.add(cmd)
	return cmd
}

// benchFlags are those of a job that has no output to keep.
type benchFlags struct {
	jobFlags
	scratch string
}

func (b *benchFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&b.scratch, "scratch", "", "a `URL` under which the job keeps its log (default: a temporary directory)")
	b.Workers = 8
	b.jobFlags.add(cmd)
}

func (b *benchFlags) measure(ctx context.Context, args benchmark.Args) (*report.Report, []benchmark.Result, error) {
	if b.scratch == "" {
		if b.isRemote() || b.launcher != "" {
			return nil, nil, refusal{errors.New("workers elsewhere need a store that they can reach: give --scratch s3://bucket/prefix")}
		}
		var err error
		b.scratch, err = os.MkdirTemp("", "lockstep-")
		if err != nil {
			return nil, nil, refusal{err}
		}
		defer os.RemoveAll(b.scratch)
	}
	r, err := b.runInScratch(ctx, benchmark.Collectives, args, store.Absolute(b.scratch))
	if err != nil {
		return nil, nil, err
	}
	results, err := benchmark.Results(r.Notes)
	return r, results, err
}

func printResults(w io.Writer, r *report.Report, results []benchmark.Result) {
	fmt.Fprintf(w, "%s, %s topology: %s, every route %.2f s after the last registration, %s, %s.\n\n",
		display.Count(int64(r.Workers), "worker"), r.Topology, display.Count(r.Links, "link"), r.MeshSeconds,
		display.Count(r.RendezvousMessages, "rendezvous message"), display.Count(int64(r.Replacements), "replacement"))
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "test\tcalls\tmedian\tp99\t")
	for _, result := range results {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t", result.Test, result.Calls, milliseconds(result.Median), milliseconds(result.P99))
		if result.Bytes > 0 {
			fmt.Fprintf(table, "%s at %.1f MB/s in all, %.1f MB/s a receiver",
				display.Bytes(result.Bytes), float64(result.Bytes)/result.Median/1e6, result.Rate/1e6)
		}
		if result.LinkUse > 0 {
			fmt.Fprintf(table, ", %.1f%% of its link", 100*result.LinkUse)
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	var others int64
	for _, rank := range r.Ranks[1:] {
		others = max(others, rank.PeakRSS)
	}
	fmt.Fprintf(w, "\nPeak memory: %.1f MB on rank 0, and at most %.1f MB on the others.\n", float64(r.Ranks[0].PeakRSS)/1e6, float64(others)/1e6)
	fmt.Fprintf(w, "Exchanged %s, all of it checked.\n", display.Routes(r.Usage))
}

func milliseconds(seconds float64) string {
	return fmt.Sprintf("%.2f ms", seconds*float64(time.Second/time.Millisecond))
}
