package main

import (
	"io"

	"github.com/spf13/cobra"

	"lockstep"
	"lockstep/internal/exactjson"
	"lockstep/internal/report/display"
	"lockstep/join"
)

func joinCommand() *cobra.Command {
	var (
		job  jobFlags
		args join.Args
		out  string
	)
	cmd := &cobra.Command{
		Use:   "join",
		Short: "Join two Parquet tables",
		Long: `Join writes SELECT * FROM left JOIN right USING (keys) to OUT as Parquet. The output
is complete and exact once OUT/_SUCCESS exists.

A left, right or full join also gives the rows of that side, or of both, that have
no partner. A semi join gives the left rows that have one, and an anti join the rest.

A URL is a directory of Parquet files, one file, or s3://bucket/prefix with the
usual AWS settings. An input may also be a glob, or @FILE: a local file with one
URL a line, each followed by any partition values as tab-separated name=value.
The same command run again resumes an unfinished job, and reports a finished one,
unless an input file has been added, changed or removed since.`,
		Example: `  lockstep join --left data/variants --right data/samples --on sample_id --out joined

  # What would it take and cost on Lambda?
  lockstep join --left s3://b/variants --right s3://b/samples --on sample_id --out s3://b/joined \
      --lambda lockstep-worker --advertise 203.0.113.7 --dry-run

  # Keep every variant, and add two columns of the samples
  lockstep join --left data/variants --right data/samples --on sample_id --out annotated --workers 32 \
      --how left --right-columns population,age

  # Behind harder NATs and slower links, with a report to look at afterwards
  lockstep join --left a --right b --on id,day --out ab --workers 100 \
      --nat cone=90,symmetric=10 --link-rate 625mbit --report run.json

  # On AWS Lambda
  lockstep join --left s3://b/variants --right s3://b/samples --on sample_id --out s3://b/joined \
      --lambda lockstep-worker --advertise 203.0.113.7 --first-port 7410`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			encoded, err := exactjson.Marshal(args)
			if err != nil {
				return err
			}
			r, err := job.run(cmd.Context(), join.Program, encoded, out)
			if err != nil {
				return err
			}
			if r.DryRun {
				return printAnswer(cmd, func(w io.Writer) {
					display.Estimate(w, r, out)
					summarizeInputs(w, r)
				})
			}
			// The output is committed, whether or not this can be printed.
			display.Summary(cmd.OutOrStdout(), r, out)
			summarizeInputs(cmd.OutOrStdout(), r)
			return nil
		},
	}
	flags := cmd.Flags()
	addTableFlag(flags, "left", &args.Left, &args.LeftList)
	addTableFlag(flags, "right", &args.Right, &args.RightList)
	addShapeFlags(cmd, &args.On, (*string)(&args.How), &args.LeftColumns, &args.RightColumns)
	addAroundFlags(cmd, &args.LeftWhere, &args.RightWhere, &args.PartitionBy)
	flags.StringVar(&out, "out", "", "the output's `URL`, which must hold nothing else")
	// For the choices other than the default, see join.PlanKind.
	choiceFlag(cmd, (*string)(&args.Plan), "plan", "how rows meet", "auto", "shuffle", "lookup")
	// Off by default: see join.Args.PlainEncoding.
	flags.BoolVar(&args.PlainEncoding, "plain-encoding", false, "write a larger output of plain pages alone, for a reader that knows no other encoding")
	// Off by default: see join.Args.AnyOrder.
	flags.BoolVar(&args.AnyOrder, "any-order", false, "let the join regroup rows by key, for a smaller output")
	job.addOverwrite(cmd)
	job.addForecast(cmd)
	job.add(cmd)
	section(flags, "Tuning", func() {
		// Off by default: see join.Args.MinRounds.
		flags.IntVar(&args.MinRounds, "rounds", 0, "probe in this many rounds, or more if memory or lifetime need it (default: one for each 512 MiB that a worker reads)")
		job.Spares = lockstep.AutoSpares
		flags.Var((*spareCount)(&job.Spares), "spares", "how many of the workers wait to take a slow starter's or a dead worker's rank; auto is 1 in 40, from 64 workers with cold starts")
		// For the choices other than the default, see join.Args.Codec.
		flags.StringVar(&args.Codec, "codec", "", "compress the output with snappy, zstd or none; auto takes zstd if links are the limit, and otherwise snappy (default auto)")
		// For the choices other than the default, see join.Compression.
		choiceFlag(cmd, (*string)(&args.Compress), "compress", "compress rows between workers", "auto", "on", "off")
	})
	require(cmd, "left", "right", "on", "out")
	return cmd
}

// addShapeFlags adds the flags that say what the result is, which join and verify share.
func addShapeFlags(cmd *cobra.Command, on *[]string, how *string, leftColumns, rightColumns *[]string) {
	flags := cmd.Flags()
	flags.StringSliceVar(on, "on", nil, "the `keys`, separated by commas: each a column of both tables, or LEFT=RIGHT")
	choiceFlag(cmd, how, "how", "the kind of join", "inner", "left", "right", "full", "semi", "anti")
	flags.StringSliceVar(leftColumns, "left-columns", nil, "the only `columns` that the left table gives, in order (default: all)")
	flags.StringSliceVar(rightColumns, "right-columns", nil, "the only `columns` that the right table gives, in order (default: all)")
}

// addAroundFlags adds those for what comes before and after the join, which the two share as well.
func addAroundFlags(cmd *cobra.Command, left, right *string, partitionBy *[]string) {
	cmd.Flags().Var((*filterFlag)(left), "left-where", "join only the left rows for which this SQL `expression` is true, such as \"filter = 'PASS' AND qual > 30\"; if repeated, all must be")
	cmd.Flags().Var((*filterFlag)(right), "right-where", "the same `expression` for the right table")
	// Off by default: see join.Args.PartitionBy.
	cmd.Flags().StringSliceVar(partitionBy, "partition-by", nil, "put the output in directories name=value, by these `columns` of it")
}
