package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"lockstep"
	"lockstep/internal/programs/benchmark"
	"lockstep/internal/report/display"
	"lockstep/store"
)

func doctorCommand() *cobra.Command {
	var job benchFlags
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Find out whether a platform's workers can reach each other, and how",
		Long: `Doctor starts a few workers, has them exchange checked data, and says what it found:
their NAT and public addresses, how many pairs got a direct link, the rate of a
link, the platform's quota, and what the kernel lacks. It ends with advice.
That it ends well also shows that the services work, and that the store at --scratch
can hold an output. If it cannot, doctor says why.`,
		Example: `  lockstep doctor --nat cone=50,symmetric=50
  lockstep doctor --lambda lockstep-worker --advertise 203.0.113.7 --first-port 7410 --scratch s3://bucket/out/doctor`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if job.Workers < 2 {
				return refusal{errors.New("--workers must be at least 2, or there is no pair to try")}
			}
			args := benchmark.Defaults()
			// The silence gives slow punches time, so that the data shows the lasting routes.
			args.Tests, args.Silence, args.AllToAll = []string{"silence", "barrier", "all-to-all", "link"}, 3*args.Silence, 8<<20
			job.Exchange = lockstep.ExchangeLinks // whatever the settings for jobs say
			r, results, err := job.measure(cmd.Context(), args)
			if err == nil {
				err = checkParts(cmd.Context(), job.scratch)
			}
			if err != nil {
				return err
			}
			barrier, link := results[1], results[3]
			diagnosis := display.Diagnosis{Report: r, BarrierSeconds: barrier.Median, Rate: link.Rate, PeakRate: link.PeakRate, OnLambda: job.function != ""}
			return printAnswer(cmd, diagnosis.Write)
		},
	}
	job.add(cmd)
	return cmd
}

// checkParts makes the one test of a store that is too dear for every job.
func checkParts(ctx context.Context, url string) error {
	s, err := store.Open(ctx, store.Absolute(url))
	if err == nil {
		err = store.CheckParts(ctx, s, "_parts-"+rand.Text())
	}
	switch {
	case errors.Is(err, store.ErrEqualParts):
		return refusal{fmt.Errorf("cannot use %s for an output: %w", url, store.ErrEqualParts)}
	case err != nil:
		return fmt.Errorf("trying an upload in parts of several sizes: %w", err)
	}
	return nil
}
