package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"lockstep/internal/engine/sql"
	"lockstep/query"
)

func sqlCommand() *cobra.Command {
	var (
		job       jobFlags
		printing  answerFlags
		out, file string
	)
	args := query.Args{Tables: map[string]query.Table{}}
	cmd := &cobra.Command{
		Use:   `sql ("SELECT ..." | --file FILE)`,
		Short: "Run a query on tables of Parquet or text",
		Long: `Sql prints the result of one SELECT. With --out it writes that as Parquet, which is
complete and exact once OUT/_SUCCESS exists. DESCRIBE gives a table's columns.

A query means what it does in DuckDB. It may have joins, ranges, groups, sorts,
WITH and UNION ALL: docs/sql.md lists all that it may have, and the rest is refused.

Tables are given as they are to join, and a job with --out is resumed in the same way.`,
		Example: `  lockstep sql --table variants=data/variants --table samples=data/samples \
      "SELECT cohort, count(*) AS calls FROM variants JOIN samples USING (sample_id) GROUP BY ALL"

  # What steps would it take, and how long?
  lockstep sql --table calls='s3://b/calls/*.parquet' --table genes=@genes.txt --file night.sql --out s3://b/night --dry-run`,
		Args: func(_ *cobra.Command, words []string) error {
			if len(words) > 1 {
				return fmt.Errorf("the query must be one argument, and %d were given: put it in quotes, or in a --file", len(words))
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, words []string) (err error) {
			if args.SQL, err = queryText(words, file); err != nil {
				return refusal{err}
			}
			if !cmd.Flags().Changed("out") {
				return printing.print(cmd, &job, args)
			}
			if err := printing.checkUnused(); err != nil {
				return err
			}
			return job.runEngine(cmd, query.Program, args.Encode(), out)
		},
	}
	flags := cmd.Flags()
	flags.Var(&namedTables{tables: args.Tables}, "table", "a table of the query, as `NAME=URL`; the URL may be a glob in quotes, or @FILE with one URL a line; repeat it for each table")
	flags.StringVar(&file, "file", "", "read the query from this `file`")
	flags.BoolVar(&args.ForArrow, "for-arrow", false, "") // For the Python package: see query.Args.ForArrow.
	flags.Lookup("for-arrow").Hidden = true
	printing.add(cmd)
	job.addEngine(cmd, engineFlags{&out, &args.Codec, &args.Into, &args.Plan, &args.Compress, &args.PlainEncoding, &args.AnyOrder, &args.MinRounds})
	addPartitionFlag(cmd, &args.PartitionBy)
	return cmd
}

func queryText(words []string, file string) (string, error) {
	if (len(words) == 0) == (file == "") {
		return "", errors.New("give the query either as an argument in quotes, or in a --file")
	}
	if file == "" {
		return words[0], nil
	}
	f, err := os.Open(file)
	if err != nil {
		return "", fmt.Errorf("--file: %w", err)
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, sql.MaxLength+1))
	if len(text) > sql.MaxLength {
		return "", fmt.Errorf("%s is longer than the %d bytes that a query may have", file, sql.MaxLength)
	}
	return string(text), err
}
