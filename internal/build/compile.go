package build

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

// Compile builds the main package in a directory, for a system and a processor as Go names them. The same source, release of Go
// and settings give the same bytes, whatever the directory, the machine and the state of the repository. With C, they
// also depend on the C compiler and its headers. The path of the executable must be absolute.
func Compile(ctx context.Context, directory, system, processor, executable string) error {
	env := []string{"GOOS=" + system, "GOARCH=" + processor}
	run := func(args ...string) (string, error) {
		var complaints bytes.Buffer
		cmd := exec.CommandContext(ctx, "go", args...)
		cmd.Dir, cmd.Stderr, cmd.WaitDelay = directory, &complaints, time.Second
		cmd.Env = append(cmd.Environ(), env...)
		printed, err := cmd.Output()
		if err != nil {
			return "", MarkOutage(fmt.Errorf("go %s: %w\n%s", args[0], err, bytes.TrimSpace(complaints.Bytes())), complaints.Bytes())
		}
		return strings.TrimSpace(string(printed)), nil
	}
	// The variable hides what go env -w has set, so Go is asked.
	standing, err := run("env", "GOFLAGS")
	if err != nil {
		return err
	}
	// Without symbols, and Lambda's obsolete RPC interface, a cold start has less to load.
	env = append(env, "GOFLAGS=-ldflags=-s -tags=lambda.norpc "+standing)

	chosen := os.Getenv("CGO_ENABLED")
	var ownC, othersC bool
	if chosen != "0" {
		env = append(env, "CGO_ENABLED=1")
		const callers = `{{if and .CgoFiles (not .Standard)}}{{if and .Module (not .Module.Main)}}others{{else}}own{{end}} {{end}}`
		listing, err := run("list", "-e", "-deps", "-f", callers)
		if err != nil {
			return err
		}
		ownC, othersC = strings.Contains(listing, "own"), strings.Contains(listing, "others")
	}
	// Go's own default depends on whether the machine has a C compiler, and would tie any program to the machine's C library.
	withC := chosen == "1" || ownC || strings.Contains(" "+standing, " -race")
	if !withC {
		env = append(env, "CGO_ENABLED=0")
	}
	// Go's cache misses a change to a header or a library outside the package, so with C nothing is taken from it.
	afresh := fmt.Sprintf("-a=%t", withC && (ownC || othersC))
	if _, err = run("build", "-trimpath", "-buildvcs=false", afresh, "-o", executable); err != nil && othersC && !withC {
		return fmt.Errorf("%w\nIf a module that it imports needs C, set CGO_ENABLED=1", err)
	}
	return err
}
