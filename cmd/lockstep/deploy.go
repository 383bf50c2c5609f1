package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"lockstep/internal/platform/deploy"
)

func deployCommand() *cobra.Command {
	var target deploy.Target
	cmd := &cobra.Command{
		Use:   "deploy EXECUTABLE|DIRECTORY",
		Short: "Put a program of your own on Lambda",
		Long: `Deploy packs a program as the code of a Lambda function, and gives it to a
function that exists, or writes the zip, or both. Given the directory of a Go program's
source, it builds it first. docs/lambda.md says how to make the function.`,
		Example: `  lockstep deploy . --lambda lockstep-worker
  lockstep deploy ./examples/primes --arch arm64 --zip s3://code/primes-1.zip`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			var code deploy.Code
			if err := addProgram(cmd.Context(), &code, paths[0], target.Arch); err != nil {
				return refusal{err}
			}
			size, err := target.Deploy(cmd.Context(), &code)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Deployed %s as a zip of %.1f MB.\n", paths[0], float64(size)/1e6)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&target.Function, "lambda", "", "replace the code of this `function`, and wait until it is ready")
	flags.StringVar(&target.Zip, "zip", "", "write the zip to this `URL`; Lambda takes one of over 50 MB only from s3://")
	choiceFlag(cmd, &target.Arch, "arch", "the function's processor", deploy.AMD64, deploy.ARM64)
	cmd.MarkFlagsOneRequired("lambda", "zip")
	return cmd
}

// addProgram adds the files of the program at path to a function's code.
func addProgram(ctx context.Context, code *deploy.Code, path string, arch deploy.Arch) error {
	// Without symbols, and Lambda's obsolete RPC interface, a cold start has less to load.
	small := "GOFLAGS=-ldflags=-s -tags=lambda.norpc " + os.Getenv("GOFLAGS")
	executable, remove, err := executableOf(ctx, path, "CGO_ENABLED=0", "GOOS=linux", "GOARCH="+string(arch), small)
	if err != nil {
		return err
	}
	defer remove()
	return code.AddBootstrap(executable, arch)
}
