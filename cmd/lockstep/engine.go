package main

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"lockstep"
	"lockstep/internal/report/display"
	"lockstep/join"
)

// engineFlags says where the flags go that join and sql share.
type engineFlags struct {
	out, codec, into        *string
	plan                    *join.PlanKind
	compress                *join.Compression
	plainEncoding, anyOrder *bool
	minRounds               *int
}

// addEngine adds those, and the flags of any job.
func (j *jobFlags) addEngine(cmd *cobra.Command, f engineFlags) {
	flags := cmd.Flags()
	flags.StringVar(f.out, "out", "", "the output's `URL`, which must hold nothing else")
	// For the choices other than the default, see join.PlanKind.
	choiceFlag(cmd, (*string)(f.plan), "plan", "how rows meet", "auto", "shuffle", "lookup")
	// Off by default: see join.Args.PlainEncoding.
	flags.BoolVar(f.plainEncoding, "plain-encoding", false, "write a larger output of plain pages alone, for a reader that knows no other encoding")
	// Off by default: see join.Args.AnyOrder.
	flags.BoolVar(f.anyOrder, "any-order", false, "let the join regroup rows by key, for a smaller output")
	// For the Python package: see join.Args.Into.
	flags.Func("into", "give the files the form of the table that this `file` describes", func(file string) error {
		description, err := os.ReadFile(file)
		*f.into = string(description)
		return err
	})
	flags.Lookup("into").Hidden = true
	j.addReuse(cmd)
	j.addForecast(cmd)
	j.staging(cmd)
	j.add(cmd)
	section(flags, "Tuning", func() {
		// Off by default: see join.Args.MinRounds.
		flags.IntVar(f.minRounds, "rounds", 0, "probe in this many rounds, or more if memory or lifetime need it (default: one for each 512 MiB that a worker reads)")
		j.Spares = lockstep.AutoSpares
		flags.Var((*spareCount)(&j.Spares), "spares", "how many of the workers wait to take a slow starter's or a dead worker's rank; auto is 1 in 40, from 64 workers with cold starts")
		// For the choices other than the default, see join.Args.Codec.
		flags.StringVar(f.codec, "codec", "", "compress the output with snappy, zstd or none; auto takes zstd if links are the limit, and otherwise snappy (default auto)")
		// For the choices other than the default, see join.Compression.
		choiceFlag(cmd, (*string)(f.compress), "compress", "compress rows between workers", "auto", "on", "off")
	})
}

// runEngine runs a join or a query, and prints its summary or its estimate.
func (j *jobFlags) runEngine(cmd *cobra.Command, program lockstep.Program, args []byte, out string) error {
	r, err := j.run(cmd.Context(), program, args, out)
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
}
