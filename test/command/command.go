// Package command builds the lockstep binary and runs it as a user would.
//
// The go tool cannot see that a test depends on the binary's source, so run
// such tests with -count=1.
package command

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Timeout bounds one run of Run. It catches a hang, and is no goal for speed.
const Timeout = 5 * time.Minute

// Build compiles the binary, once in a process, and returns its path. A caller that starts many test
// processes builds it once for all, and names it in TESTED_BINARY.
var Build = sync.OnceValues(func() (string, error) {
	if binary := os.Getenv("TESTED_BINARY"); binary != "" {
		return binary, nil
	}
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("finding the test module: %w", err)
	}
	root := filepath.Dir(filepath.Dir(strings.TrimSpace(string(module))))
	dir := filepath.Join(root, "build", "test")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	// Packages are tested side by side, and all of them build this one file.
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	binary := filepath.Join(dir, "lockstep")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "./cmd/lockstep")
	build.Dir, build.Env = root, append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building lockstep: %w\n%s", err, output)
	}
	return binary, nil
})

// Binary is Build for a test.
func Binary(t testing.TB) string {
	t.Helper()
	binary, err := Build()
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

// New prepares a command with env added to this process's environment. When
// ctx ends it is interrupted, so that it takes its lab down, and later killed.
func New(ctx context.Context, binary string, env []string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Env = append(os.Environ(), env...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.WaitDelay = 10 * time.Second
	return cmd
}

// Result is how a command ended.
type Result struct {
	Args           []string
	Status         int // -1 if a signal ended it
	Stdout, Stderr string
}

func (r Result) String() string {
	const shown = 4000
	return fmt.Sprintf("%s: exit status %d\n%s%s", strings.Join(r.Args, " "), r.Status,
		r.Stdout[max(0, len(r.Stdout)-shown):], r.Stderr[max(0, len(r.Stderr)-shown):])
}

// Wait runs cmd to its end. An exit status is not an error.
func Wait(cmd *exec.Cmd) (Result, error) {
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	err := cmd.Run()
	if errors.As(err, new(*exec.ExitError)) {
		err = nil
	}
	return Result{cmd.Args, cmd.ProcessState.ExitCode(), stdout.String(), stderr.String()}, err
}

// Run runs lockstep with args, and fails the test only if it cannot or it hangs.
func Run(t testing.TB, env []string, args ...string) Result {
	t.Helper()
	binary := Binary(t)
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	result, err := Wait(New(ctx, binary, env, args...))
	if err := errors.Join(err, ctx.Err()); err != nil {
		t.Fatalf("%v: %s", err, result)
	}
	return result
}

// Succeed is Run for a command that must exit with status 0.
func Succeed(t testing.TB, env []string, args ...string) Result {
	t.Helper()
	result := Run(t, env, args...)
	if result.Status != 0 {
		t.Fatal(result)
	}
	return result
}
