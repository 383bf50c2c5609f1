package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"lockstep"
	"lockstep/internal/report/display"
	"lockstep/store"
)

func runCommand() *cobra.Command {
	var (
		job                jobFlags
		program, args, out string
	)
	cmd := &cobra.Command{
		Use:   "run EXECUTABLE|DIRECTORY",
		Short: "Run a program of your own",
		Long: `Run runs a Go program whose main calls lockstep.Main, with the same rounds,
recovery and commit as a join. Given the directory of its source, it builds it first.
The same command resumes the job, unless the program has changed since.

The lab runs that executable as its workers. On Lambda, or on lab hosts, the
function must have been set up with the same one.`,
		Example: `  lockstep run ./examples/primes --out count --workers 8
  lockstep run ./examples/pagerank --args 1000000 --out scores --workers 16 --nat symmetric`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			job.Executable = store.Absolute(paths[0])
			info, err := os.Stat(job.Executable)
			if err != nil {
				return refusal{err}
			}
			if !info.IsDir() && info.Mode()&0o111 == 0 {
				return refusal{fmt.Errorf("%s is not an executable: give one, or the directory of its source", paths[0])}
			}
			if info.IsDir() {
				scratch, err := os.MkdirTemp("", "lockstep-")
				if err != nil {
					return refusal{err}
				}
				defer os.RemoveAll(scratch)
				job.Executable = filepath.Join(scratch, "program")
				// A job is known by its executable's hash, which a commit or an untracked file must not change.
				build := exec.CommandContext(cmd.Context(), "go", "build", "-C", paths[0], "-buildvcs=false", "-o", job.Executable)
				build.Stderr = os.Stderr
				if err := build.Run(); err != nil {
					return refusal{fmt.Errorf("building %s: %w", paths[0], err)}
				}
			}
			r, err := job.run(cmd.Context(), lockstep.Program{Name: program}, []byte(args), out)
			if err == nil {
				display.Summary(cmd.OutOrStdout(), r, out)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&program, "program", "", "the `name` of the program, if the executable has several")
	flags.StringVar(&args, "args", "", "`text` for the program, which it gets from Round.Args")
	flags.StringVar(&out, "out", "", "the `URL` for the job's output and log, which must hold nothing else")
	job.addOverwrite(cmd)
	job.add(cmd)
	require(cmd, "out", "workers")
	return cmd
}
