package main

import (
	"context"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"lockstep/internal/location"
	"lockstep/internal/platform/role"
	"lockstep/store"
)

// givenVariable has the time, in nanoseconds since 1970, at which a caller such as the Python client was itself called.
// A space and the store.DirectoryID that the output's directory had then may follow.
const givenVariable = "LOCKSTEP_GIVEN"

// sinceCallerBegan returns a context in which --overwrite counts from that time, or else from now.
// Reading the flags may wait for a pipe, and a program may have to be built.
func sinceCallerBegan(ctx context.Context) context.Context {
	at, directory, _ := strings.Cut(os.Getenv(givenVariable), " ")
	given, err := strconv.ParseInt(at, 10, 64)
	_ = os.Unsetenv(givenVariable) // It is not for our children.
	if err != nil {
		return location.WithGiven(ctx, time.Now(), directoryOfOut(os.Args[1:]))
	}
	return location.WithGiven(ctx, time.Unix(0, given), directory)
}

// directoryOfOut returns the store.DirectoryID of a command line's --out, or "" if it has none. It sets no flag.
func directoryOfOut(args []string) string {
	out := os.Getenv(role.VariableFor("out"))
	if cmd, flags, err := rootCommand().Find(args); err == nil {
		cmd.InitDefaultHelpFlag()
		_ = cmd.Flags().ParseAll(flags, func(f *pflag.Flag, value string) error { // The real parse tells of mistakes.
			if f.Name == "out" {
				out = value
			}
			return nil
		})
	}
	if out == "" {
		return ""
	}
	return store.DirectoryID(store.Absolute(out))
}
