package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"lockstep/internal/report"
	"lockstep/internal/report/htmlreport"
	"lockstep/store"
)

func reportCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "report FILE|OUT",
		Short: "Turn a job's report into a page that shows where the time went",
		Long: `Report writes one self-contained HTML page from the file that --report wrote, or
from a job's output location: a timeline of the ranks, who held up each barrier,
traffic by rank and route, and the heavy keys.`,
		Example: `  lockstep report run.json              # writes run.html
  lockstep report s3://bucket/joined    # writes joined.html`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, name, err := readReport(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			if err := checkOwnFile(cmd, cmd.Flags(), "--html", path, args[0]); err != nil {
				return err
			}
			var page bytes.Buffer
			if err := htmlreport.Write(&page, r); err != nil {
				return err
			}
			path = cmp.Or(path, name+".html")
			if err := writeOwnFile(path, page.Bytes()); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "Wrote", path)
			return nil
		},
	}
	cmd.Flags().StringVar(&path, "html", "", "write the page to this `FILE` (default: beside the report or the output directory, or else here)")
	addBucketFlags(cmd.Flags(), new([]string), new([]string))
	return cmd
}

// readReport reads a file or an output location. name is a path for the page, without
// its suffix. It is never inside the location, which must hold nothing but its job.
func readReport(ctx context.Context, source string) (r *report.Report, name string, err error) {
	if info, err := os.Stat(source); err != nil || info.IsDir() {
		status, err := readStatus(ctx, source)
		if err != nil {
			return nil, "", err
		}
		name = strings.TrimRight(store.Absolute(source), "/")
		if strings.Contains(name, "://") {
			name = filepath.Base(name)
		}
		return status.Report, name, nil
	}
	data, err := os.ReadFile(source)
	if err != nil {
		return nil, "", refusal{err}
	}
	r = new(report.Report)
	if err := json.Unmarshal(data, r); err != nil || r.Status == "" {
		return nil, "", refusal{fmt.Errorf("%s is not a job's report: give the file that --report wrote, or the job's output location", source)}
	}
	return r, strings.TrimSuffix(source, ".json"), nil
}
