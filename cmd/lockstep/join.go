package main

import (
	"github.com/spf13/cobra"

	"lockstep/internal/exactjson"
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
			return job.runEngine(cmd, join.Program, encoded, out)
		},
	}
	flags := cmd.Flags()
	addTableFlag(flags, "left", &args.Left, &args.LeftList)
	addTableFlag(flags, "right", &args.Right, &args.RightList)
	addShapeFlags(cmd, &args.On, (*string)(&args.How), &args.LeftColumns, &args.RightColumns)
	addAroundFlags(cmd, &args.LeftWhere, &args.RightWhere, &args.PartitionBy)
	job.addEngine(cmd, engineFlags{&out, &args.Codec, &args.Plan, &args.Compress, &args.PlainEncoding, &args.AnyOrder, &args.MinRounds})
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
	addPartitionFlag(cmd, partitionBy)
}

func addPartitionFlag(cmd *cobra.Command, partitionBy *[]string) {
	// Off by default: see join.Args.PartitionBy.
	cmd.Flags().StringSliceVar(partitionBy, "partition-by", nil, "put the output in directories name=value, by these `columns` of it")
}
