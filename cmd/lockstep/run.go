package main

import (
	"context"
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
function must have the same one: see lockstep deploy.`,
		Example: `  lockstep run ./examples/primes --out count --workers 8
  lockstep run ./examples/pagerank --args 1000000 --out scores --workers 16 --nat symmetric`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			executable, remove, err := executableOf(cmd.Context(), paths[0])
			if err != nil {
				return refusal{err}
			}
			defer remove()
			job.Executable = executable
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

// executableOf returns the executable at a path, or builds one from the Go source there,
// with env added to the environment. remove removes what it built.
func executableOf(ctx context.Context, path string, env ...string) (executable string, remove func(), err error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return "", nil, err
	case !info.IsDir() && info.Mode()&0o111 == 0:
		return "", nil, fmt.Errorf("%s is not an executable: give one, or the directory of its source", path)
	case !info.IsDir():
		return store.Absolute(path), func() {}, nil
	}
	scratch, err := os.MkdirTemp("", "lockstep-")
	if err != nil {
		return "", nil, err
	}
	executable, remove = filepath.Join(scratch, "program"), func() { os.RemoveAll(scratch) }
	// A job is known by its executable's hash, which a commit or an untracked file must not change.
	build := exec.CommandContext(ctx, "go", "build", "-C", path, "-buildvcs=false", "-o", executable)
	build.Env, build.Stderr = append(os.Environ(), env...), os.Stderr
	if err := build.Run(); err != nil {
		remove()
		return "", nil, fmt.Errorf("building %s: %w", path, err)
	}
	return executable, remove, nil
}
