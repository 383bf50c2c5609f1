package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"lockstep/internal/location"
	"lockstep/internal/report"
	"lockstep/internal/report/display"
	"lockstep/store"
)

func statusCommand() *cobra.Command {
	var (
		out    string
		asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say where a job stands",
		Long: `Status reads a job's log, so it works wherever the output can be read, while the
job runs or after. It exits with 2 if there is no job there.`,
		Example: "  lockstep status --out s3://bucket/joined",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			status, err := readStatus(cmd.Context(), out)
			if err != nil {
				return err
			}
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(status)
			}
			return printAnswer(cmd, func(w io.Writer) { display.Status(w, status) })
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the `URL` of the job's output")
	// It is off because the text is for people. Turn it on in a script.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	require(cmd, "out")
	addBucketFlags(cmd.Flags(), new([]string), new([]string))
	return cmd
}

func readStatus(ctx context.Context, out string) (*report.Snapshot, error) {
	s, err := store.Open(ctx, store.Absolute(out))
	if err != nil {
		return nil, err // A refusal would say that there is no job.
	}
	status, err := location.ReadStatus(ctx, s)
	if errors.Is(err, store.ErrNotFound) {
		return nil, refusal{fmt.Errorf("there is no job at %s", out)}
	}
	if err == nil {
		status.Reason = location.WithCostOfOverwrite(ctx, store.Absolute(out), status.Reason)
	}
	return status, err
}
