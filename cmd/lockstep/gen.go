package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lockstep/internal/location"
	"lockstep/internal/programs/workload"
	"lockstep/internal/report"
	"lockstep/store"
)

func genCommand() *cobra.Command {
	var (
		spec workload.Spec
		job  jobFlags
	)
	cmd := &cobra.Command{
		Use:   "gen",
		Short: "Generate tables to join",
		Long: `Writes two Parquet tables, OUT/variants and OUT/samples. The same seed gives the
same rows. With --workers, they do the writing. Lockstep reads no table that
gen has not finished. The same command finishes such tables, but takes as long
as a new one, since it checks the files that are there. The workloads are:

  nightly    unsorted rows that hardly compress; join on sample_id
  annotated  calls sorted by position, with a wide annotation; join on sample_id
  alleles    calls, and in OUT/samples a catalogue of alleles, both sorted by
             position; join on chrom,pos,ref,alt`,
		Example: `  lockstep gen --out data --variants 20000000 --samples 3000000
  lockstep gen --out data --variants 20000000 --samples 3000000 --workload alleles --keys half --seed 7`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			spec.Out = store.Absolute(spec.Out)
			seed, wasBegun := spec.UnfinishedSeed(cmd.Context())
			if !cmd.Flags().Changed("seed") {
				if spec.Seed = seed; !wasBegun {
					spec.Seed = uint64(rand.Uint32())
				}
			}
			if err := spec.Check(cmd.Context()); err != nil {
				return refusal{err}
			}
			table, err := store.Open(cmd.Context(), spec.Out+"/variants")
			if err == nil {
				err = location.CheckNotInOutput(cmd.Context(), table)
			}
			if err != nil {
				return refusal{err}
			}
			began := time.Now()
			if job.Workers == 0 {
				err = workload.Generate(cmd.Context(), spec)
			} else {
				_, err = job.runInScratch(cmd.Context(), workload.Program, spec, spec.Out)
			}
			if errors.As(err, &workload.Taken{}) {
				err = refusal{err}
			}
			// Marks that were there may be those of an equal gen that is running.
			if !wasBegun && (statusOf(err) == report.Refused || err != nil && openedNoRound(job.reported)) {
				spec.GiveBack(context.WithoutCancel(cmd.Context()))
			}
			if err != nil {
				return err
			}
			fmt.Printf("Generated %d variants and %d samples in %s with seed %d, in %.1f s. Join them on %s.\n",
				spec.Variants, spec.Samples, spec.Out, spec.Seed, time.Since(began).Seconds(), strings.Join(spec.Workload.Key(), ","))
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&spec.Out, "out", "", "directory or s3:// prefix for the two tables")
	flags.StringVar((*string)(&spec.Workload), "workload", string(workload.Nightly), fmt.Sprint("one of ", workload.Names))
	flags.Int64Var(&spec.Variants, "variants", 0, "rows in the large table")
	flags.Int64Var(&spec.Samples, "samples", 0, "rows in the small table; nightly has 3 to every 20 variants")
	flags.Uint64Var(&spec.Seed, "seed", 0, "seed (default: that of unfinished tables, or a new one)")
	flags.StringVar((*string)(&spec.Keys), "keys", "", fmt.Sprintf("how keys are spread, one of %v (default: zipf for nightly, otherwise uniform)", workload.Shapes))
	flags.Int64Var(&spec.Share, "share", 0, "repeat keys within so many variants as the main job does within one worker's 6 million (default: as the samples make them)")
	flags.Int64Var(&spec.FileRows, "file-rows", 0, "rows in a file (default: a million, or more for a huge table)")
	flags.Int64Var(&spec.VariantFiles, "variant-files", 0, "files of the large table, equal in rows (default: by --file-rows)")
	flags.Int64Var(&spec.SampleFiles, "sample-files", 0, "files of the small table, likewise")
	flags.IntVar(&spec.GroupBytes, "group-bytes", 0, "bytes in a row group, roughly (default 8 MiB)")
	// For the choices other than the default, see join.Args.Codec.
	flags.StringVar((*string)(&spec.Codec), "codec", "snappy", "snappy, zstd or none")
	job.add(cmd)
	require(cmd, "out", "variants", "samples")
	return cmd
}

// openedNoRound reports whether a job is known to have ended before it had its workers, so that none can write late.
func openedNoRound(r *report.Report) bool {
	return r != nil && r.Epoch == 1 && !r.Unsure && r.LaunchSeconds == 0
}
