package main

import (
	"errors"
	"strconv"
	"strings"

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
		Short: "Join two tables",
		Long: `Join writes SELECT * FROM left JOIN right USING (keys) to OUT as Parquet. The output
is complete and exact once OUT/_SUCCESS exists.

A left, right or full join also gives the rows of that side, or of both, that have
no partner. A semi join gives the left rows that have one, and an anti join the rest.

A URL is a directory of Parquet files, one file, or s3://bucket/prefix with the
usual AWS settings. An input may also be a glob, or @FILE: a local file with one
URL a line, each followed by any partition values as tab-separated name=value.
Its files may be text instead: CSV, TSV, JSON lines, VCF, BED, GTF or GFF3, plain or
gzipped. Options follow its name, as in 'a.txt#delim=;&types=id:string': see docs/text.md.
The same command run again resumes an unfinished job, and reports a finished one,
unless an input file has been added, changed or removed since.`,
		Example: `  lockstep join --left data/variants --right data/samples --on sample_id --out joined

  # What would it take and cost on Lambda?
  lockstep join --left s3://b/variants --right s3://b/samples --on sample_id --out s3://b/joined \
      --lambda lockstep-worker --advertise 203.0.113.7 --dry-run

  # Keep every variant, and add two columns of the samples
  lockstep join --left data/variants --right data/samples --on sample_id --out annotated --workers 32 \
      --how left --right-columns cohort,age

  # Match chr1 with 1, and fail if the catalogue has an allele twice or few of the calls
  lockstep join --left calls --right catalogue --on "replace(chrom, 'chr', '')=chrom,pos,ref,alt" --out known \
      --expect many-to-one --min-matched 50%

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
	// Both are off by default: see join.Args.Expect.
	flags.Var(choice[join.Expectation]{&args.Expect, []string{string(join.ManyToOne)}}, "expect", "with `many-to-one`, fail before the commit if a left row has more than one partner")
	flags.Var((*fraction)(&args.MinMatched), "min-matched", "fail before the commit if less than this `part` of the left rows, such as 1%, has a partner")
	job.addEngine(cmd, engineFlags{&out, &args.Codec, &args.Into, &args.Plan, &args.Compress, &args.PlainEncoding, &args.AnyOrder, &args.MinRounds})
	require(cmd, "left", "right", "on", "out")
	return cmd
}

// fraction is a flag for a part of a whole: 1% or 0.01.
type fraction float64

func (f *fraction) Type() string   { return "part" }
func (f *fraction) String() string { return strconv.FormatFloat(float64(*f), 'g', -1, 64) }

func (f *fraction) Set(text string) error {
	if percent, ok := strings.CutSuffix(text, "%"); ok {
		text = strings.TrimSpace(percent) + "e-2" // Dividing would round twice.
	}
	n, err := strconv.ParseFloat(text, 64)
	if err != nil || !(n >= 0 && n <= 1) {
		return errors.New("give a percentage up to 100%, such as 1%, or a number up to 1, such as 0.01")
	}
	*f = fraction(n)
	return nil
}

// addShapeFlags adds the flags that say what the result is, which join and verify share.
func addShapeFlags(cmd *cobra.Command, on *[]string, how *string, leftColumns, rightColumns *[]string) {
	flags := cmd.Flags()
	flags.StringSliceVar(on, "on", nil, "the `keys`, separated by commas: each a column or SQL expression of both tables, or LEFT=RIGHT")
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
