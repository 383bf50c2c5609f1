package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lockstep/deploy/lambda"
	"lockstep/internal/platform/deploy"
	"lockstep/internal/python/library"
)

func deployCommand() *cobra.Command {
	var (
		target   deploy.Target
		py       pythonFlags
		template string
	)
	cmd := &cobra.Command{
		Use:   "deploy [DIRECTORY|EXECUTABLE|FILE.py]",
		Short: "Put Lockstep, or a program of your own, on Lambda",
		Long: `Deploy packs a program as the code of a Lambda function, and gives it to a
function that exists, or writes the zip, or both. Given the directory of a Go program's
source, it builds it first, exactly as run does. Given nothing, it packs this command, for joins and queries.
--template writes the CloudFormation template that makes the function: see docs/lambda.md.

For a Python program it packs this command and the program's requirements, and changes the
function's runtime to Python. The source itself travels with each job.`,
		Example: `  lockstep deploy --zip lambda.zip --template template.yaml
  lockstep deploy . --lambda lockstep-worker
  lockstep deploy ./examples/primes --arch arm64 --zip s3://code/primes-1.zip
  lockstep deploy program.py --lambda lockstep-worker --zip s3://code/program-1.zip`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			// The settings of every command may name a function or a zip. A line that asks for the template must not replace those.
			for flag, value := range map[string]*string{"lambda": &target.Function, "zip": &target.Zip} {
				if len(paths) == 0 && template != "" && !isFromVariable(cmd, "template") && isFromVariable(cmd, flag) {
					*value = ""
				}
			}
			hasCode := target.Function != "" || target.Zip != ""
			if !hasCode && (template == "" || len(paths) > 0) {
				return refusal{errors.New("--lambda and --zip name nothing: give a function, a URL or both")}
			}
			writeTemplate := func() error {
				if template == "" {
					return nil
				}
				return os.WriteFile(template, lambda.Template, 0o666)
			}
			if !hasCode {
				return writeTemplate()
			}
			var err error
			if len(paths) == 0 {
				if paths, err = thisCommand(); err != nil {
					return refusal{err}
				}
			}
			if target.Arch, err = archFor(cmd, target.Function, target.Arch); err != nil {
				return refusal{fmt.Errorf("%w: deploy to each by itself, or give --arch", err)}
			}
			var code deploy.Code
			add := addProgram
			if isPython(paths[0]) {
				add = py.addProgram
			}
			if err := add(cmd.Context(), &code, paths[0], target.Arch); err != nil {
				return refusal{err}
			}
			size, err := target.Deploy(cmd.Context(), &code)
			if err != nil {
				return err
			}
			to := strings.Join(slices.DeleteFunc([]string{target.Function, target.Zip}, func(s string) bool { return s == "" }), " and ")
			fmt.Fprintf(cmd.OutOrStdout(), "Deployed %s as a zip of %.1f MB, to %s.\n", paths[0], float64(size)/1e6, to)
			return writeTemplate() // A refused command changes nothing.
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&target.Function, "lambda", "", "replace the code of this `function`, or of several with commas, and wait until it is ready")
	flags.StringVar(&target.Zip, "zip", "", "write the zip to this `URL`; Lambda takes one of over 50 MB only from s3://")
	flags.StringVar(&template, "template", "", "write the CloudFormation template to this `file`")
	// For the choices other than the default, see deploy.Target.Arch.
	choiceFlag(cmd, &target.Arch, "arch", "the processor to change the function to, or that of a zip alone", deploy.AMD64, deploy.ARM64)
	section(flags, "For Python", func() {
		flags.StringVar(&py.Requirements, "requirements", "", "the `file` that names its packages (default: requirements.txt beside it, if there is one)")
		flags.StringVar(&py.Version, "python-version", "3.13", "the `version` of Lambda's Python, from 3.12")
		flags.StringVar(&py.worker, "worker", "", "this release's `executable` for Linux on --arch (default: this one)")
	})
	cmd.MarkFlagsOneRequired("lambda", "zip", "template")
	return cmd
}

// thisCommand returns the argument for which no argument stands.
func thisCommand() ([]string, error) {
	if runtime.GOOS != "linux" {
		return nil, errors.New("a function needs this release's executable for Linux: name the one from its archive")
	}
	self, err := os.Executable()
	return []string{self}, err
}

// archFor returns a function's own processor, unless --arch was given or there is none to ask.
func archFor(cmd *cobra.Command, function string, flag deploy.Arch) (deploy.Arch, error) {
	if cmd.Flags().Changed("arch") || function == "" {
		return flag, nil
	}
	own, err := deploy.ArchOf(cmd.Context(), function)
	return cmp.Or(own, flag), err
}

// addProgram adds the files of the program at path to a function's code.
func addProgram(ctx context.Context, code *deploy.Code, path string, arch deploy.Arch) error {
	executable, remove, err := executableOf(ctx, path, "linux", string(arch))
	if err != nil {
		return err
	}
	defer remove()
	return code.AddBootstrap(executable, arch)
}

type pythonFlags struct {
	deploy.Python
	worker string
}

func (p pythonFlags) addProgram(ctx context.Context, code *deploy.Code, path string, arch deploy.Arch) error {
	self, err := os.Executable()
	if _, missing := os.Stat(path); missing != nil || err != nil {
		return cmp.Or(missing, err)
	}
	if err := code.AddBootstrap(cmp.Or(p.worker, self), arch); err != nil {
		return fmt.Errorf("%w; for Python, name it with --worker", err)
	}
	beside := filepath.Join(filepath.Dir(path), "requirements.txt")
	if _, err := os.Stat(beside); err == nil {
		p.Requirements = cmp.Or(p.Requirements, beside)
	}
	p.Local = library.Interpreter()
	return code.AddPython(ctx, p.Python, arch)
}
