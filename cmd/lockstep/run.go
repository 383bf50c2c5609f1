package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"lockstep"
	"lockstep/internal/build"
	"lockstep/internal/lab"
	"lockstep/internal/platform/deploy"
	"lockstep/internal/platform/launch"
	"lockstep/internal/platform/submit"
	"lockstep/internal/proto/control"
	"lockstep/internal/python"
	"lockstep/internal/python/library"
	"lockstep/internal/report"
	"lockstep/internal/report/display"
	"lockstep/store"
)

func runCommand() *cobra.Command {
	var (
		job             jobFlags
		name, text, out string
		arch            deploy.Arch
	)
	cmd := &cobra.Command{
		Use:   "run DIRECTORY|EXECUTABLE|FILE.py",
		Short: "Run a program of your own",
		Long: `Run runs a program with the same rounds, recovery and commit as a join.
The same command with the same --run-id resumes the job, or reports it if it has finished,
unless the program, its libraries or its inputs have changed. Without --run-id, the job
gets a random one, which is printed.

A Go program's main calls lockstep.Main. Given the directory of its source, run builds
it first. The lab runs that executable as its workers. On Lambda, or on lab hosts, the
workers must have the very same bytes, or the job is refused: see lockstep deploy.

A Python program has a function step(r). It runs under the Python that this command
was installed for, or LOCKSTEP_PYTHON, or python3. Its --recovery is round by default.`,
		Example: `  lockstep run ./examples/primes --out count --workers 8
  lockstep run ./examples/pagerank --args 1000000 --out scores --workers 16 --nat symmetric
  lockstep run examples/alleles/alleles.py --args data --out counts --workers 8`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			program, args := lockstep.Program{Name: name}, []byte(text)
			var err, guessed error
			if isPython(paths[0]) {
				program = python.Program
				args, err = python.NewArgs(paths[0], text, out, func(imports []string) (*python.Remote, error) { return job.askPlatform(cmd.Context(), imports) })
				err = cmp.Or(python.CheckHangTimeout(job.HangTimeout), err)
				if !cmd.Flags().Changed("recovery") {
					job.Recovery = lockstep.RecoveryRound // Such steps are seldom deterministic.
				}
				if err == nil && !job.isRemote() {
					_, err = exec.LookPath(library.Interpreter())
				}
			} else {
				var remove func()
				arch, guessed = archFor(cmd, job.function, arch) // A wrong guess only refuses the job.
				if remove, err = job.setExecutables(cmd.Context(), paths[0], arch); err == nil {
					defer remove()
				}
			}
			if err != nil {
				if cmd.Context().Err() != nil {
					return errors.New("interrupted")
				}
				return refusal{err}
			}
			r, err := job.run(cmd.Context(), program, args, out)
			if statusOf(err) == report.Refused && control.MayPass(guessed) {
				return fmt.Errorf("%w. Try again, or give --arch: a wrong guess may be the only cause of this refusal (%s)", guessed, err.Error())
			}
			if err == nil {
				display.Summary(cmd.OutOrStdout(), r, out)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&name, "program", "", "the `name` of the program, if the executable has several")
	flags.StringVar(&text, "args", "", "`text` for the program, which it gets from Round.Args or r.args")
	flags.DurationVar(&job.HangTimeout, "hang-timeout", python.DefaultHangTimeout, "replace a worker whose Python step computes nothing for this long, outside a collective")
	flags.StringVar(&out, "out", "", "the `URL` for the job's output and log, which must hold nothing else")
	choiceFlag(cmd, &arch, "arch", "the processor of the lab hosts, or of a function that does not say", deploy.AMD64, deploy.ARM64)
	job.addReuse(cmd)
	job.add(cmd)
	require(cmd, "out", "workers")
	return cmd
}

// askPlatform returns the Python libraries that workers on other machines have for some imports.
func (j *jobFlags) askPlatform(ctx context.Context, imports []string) (*python.Remote, error) {
	if !j.isRemote() {
		return nil, nil
	}
	workers := launch.Config{Function: j.function}
	if len(j.hosts) > 0 {
		workers = launch.Config{Function: lab.Function, Endpoints: j.hosts}
	}
	libraries, err := submit.Remote{Services: j.services, Workers: workers}.Libraries(ctx, imports)
	return &python.Remote{Libraries: libraries, Function: j.function}, err
}

func isPython(path string) bool { return filepath.Ext(path) == ".py" }

// setExecutables gives a job the Go program at a path. If the workers are elsewhere, and of another kind
// than this machine, it builds theirs too. remove removes what it built.
func (j *jobFlags) setExecutables(ctx context.Context, path string, arch deploy.Arch) (remove func(), err error) {
	j.Executable, remove, err = executableOf(ctx, path, runtime.GOOS, runtime.GOARCH)
	if err != nil || !j.isRemote() || runtime.GOOS == "linux" && runtime.GOARCH == string(arch) {
		return remove, err
	}
	theirs, removeTheirs, err := executableOf(ctx, path, "linux", string(arch))
	if err != nil {
		remove()
		return nil, err
	}
	if theirs != j.Executable { // An executable that was given stands for both.
		j.WorkerExecutable = theirs
	}
	removeOurs := remove
	return func() { removeOurs(); removeTheirs() }, nil
}

// executableOf returns the executable at a path, or builds one from the Go source there. remove removes what it built.
func executableOf(ctx context.Context, path, system, processor string) (executable string, remove func(), err error) {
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
	directory := path
	if filepath.Clean(path) != "." { // As with go build -C, the module is the one above a link's target.
		directory = store.Canonical(path)
	}
	if err := build.Compile(ctx, directory, system, processor, store.Absolute(executable)); err != nil {
		remove()
		return "", nil, fmt.Errorf("building %s: %w", path, err)
	}
	return executable, remove, nil
}
