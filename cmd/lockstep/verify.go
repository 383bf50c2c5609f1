package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lockstep/internal/data/listing"
	"lockstep/internal/programs/verify"
	"lockstep/store"
)

func verifyCommand() *cobra.Command {
	var (
		claim verify.Job
		job   jobFlags
	)
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Check that an output is exactly the join of two tables",
		Long: `Reads both inputs and every row of the output, with none of the join's code, and
checks the rows, the schema, the statistics, and the files, counts and hashes in _SUCCESS.
It runs in this process, or with --workers as a job of its own. The inputs must be Parquet.

Exit status: 0 the output is right, 1 it is wrong, 2 it could not be checked, or the verdict not printed.`,
		Example: `  lockstep verify --left data/variants --right data/samples --on sample_id --out joined`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			began := time.Now()
			result, err := runCheck(cmd.Context(), claim, &job)
			if err == nil && job.MaxRows > 0 && result.Rows > job.MaxRows {
				return fmt.Errorf("%w: it has %d rows, and --max-rows is %d", verify.ErrWrong, result.Rows, job.MaxRows)
			}
			if err != nil {
				// A job's reason comes back as text.
				if strings.Contains(err.Error(), verify.ErrWrong.Error()) {
					return err
				}
				// Only the advice is the join's.
				return unchecked{cmp.Or(listing.RefuseText(cmd.Context(), listing.Source{URL: claim.Left, List: claim.LeftList}),
					listing.RefuseText(cmd.Context(), listing.Source{URL: claim.Right, List: claim.RightList}), err)}
			}
			err = printAnswer(cmd, func(w io.Writer) {
				fmt.Fprintf(w, "Verified: the %d rows in %d files are exactly the join (checked in %.1f s).\n",
					result.Rows, result.Files, time.Since(began).Seconds())
				for _, remark := range result.Remarks {
					fmt.Fprintln(w, remark)
				}
			})
			if err != nil {
				return unchecked{err}
			}
			return nil
		},
	}
	flags := cmd.Flags()
	addTableFlag(flags, "left", &claim.Left, &claim.LeftList)
	addTableFlag(flags, "right", &claim.Right, &claim.RightList)
	addShapeFlags(cmd, &claim.On, (*string)(&claim.How), &claim.LeftColumns, &claim.RightColumns)
	addAroundFlags(cmd, &claim.LeftWhere, &claim.RightWhere, &claim.PartitionBy)
	flags.StringVar(&claim.Out, "out", "", "the output to check")
	// Off by default: see verify.Job.RowsOnly.
	flags.BoolVar(&claim.RowsOnly, "rows-only", false, "ignore _SUCCESS and the statistics, for an output that another engine wrote")
	job.staging(cmd)
	// With --workers, 125 of them checked 750M x 112.5M rows in 35 s; one process was not timed on those. It is off because
	// it starts a job. Give it for an output that is too large for one machine. See journal/verifying-without-joining.md.
	job.add(cmd)
	require(cmd, "left", "right", "on", "out")
	return cmd
}

func runCheck(ctx context.Context, claim verify.Job, job *jobFlags) (verify.Result, error) {
	claim.Out = store.Absolute(claim.Out)
	if job.Workers == 0 {
		return verify.Check(ctx, claim)
	}
	r, err := job.runInScratch(ctx, verify.Program, claim, claim.Out)
	if err != nil {
		return verify.Result{}, err
	}
	var result verify.Result
	notes, err := json.Marshal(r.Notes)
	if err == nil {
		err = json.Unmarshal(notes, &result)
	}
	return result, err
}
