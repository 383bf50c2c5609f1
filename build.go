package lockstep

import (
	"context"
	"embed"
	"fmt"
	"os/exec"
	"reflect"
	"runtime"
	"strings"
	"sync"

	"lockstep/internal/build"
)

// source is what Lockstep is built from. An executable carries it only to hash it: no other
// mark is the same for every processor and every way of building, and changes with every edit.
//
//go:embed go.mod [a-z]*.go cmd/lockstep/[a-z]*.go lab/[a-z]*.go store/[a-z]*.go join/[a-z]*.go join/internal/*/[a-z]*.go
//go:embed internal/*/[a-z]*.go internal/*/*/[a-z]*.go internal/*/*/*/[a-z]*.go internal/data/parquet/internal/*/[a-z]*.go
//go:embed python/[a-z]*.go python/src/lockstep/[_a-z]*.py internal/platform/deploy/[_a-z]*.py internal/report/htmlreport/*.html
var source embed.FS

var library = sync.OnceValue(func() string {
	hash, _ := build.OfLibrary(source) // It is embedded, so nothing fails.
	return hash
})

// ownBuild is what a process with these programs shows to a run.
func ownBuild(programs []Program) build.ID {
	id := build.Own()
	id.Library = library()
	for _, p := range programs {
		if p.isOurs() {
			id.Programs = append(id.Programs, p.Name)
		}
	}
	return id
}

// build returns the code that all of a run's workers and coordinators must have.
func (j Job) build(ctx context.Context) (build.ID, error) {
	if j.Executable == "" && j.Program.isOurs() {
		// So a program of one's own can submit a join to the function that the command uses.
		return build.ID{Library: library(), Programs: []string{j.Program.Name}}, nil
	}
	id, _, err := findExecutable(ctx, j.Executable)
	if err != nil {
		return id, fmt.Errorf("the job's executable cannot be read: %w", err)
	}
	return id, nil
}

// findExecutable returns the executable that a Job's Executable starts, or this process's own if that is empty.
func findExecutable(ctx context.Context, name string) (id build.ID, path string, err error) {
	if path = build.Self(); name != "" {
		if path, err = exec.LookPath(name); err != nil {
			return id, "", err
		}
	}
	return build.Behind(ctx, path)
}

// isOurs reports whether all of a program that runs in workers and coordinators is a part of Lockstep.
func (p Program) isOurs() bool {
	for _, part := range []any{p.Step, p.Plan, p.Replan, p.Inputs} {
		if f := reflect.ValueOf(part); !f.IsNil() {
			name := runtime.FuncForPC(f.Pointer()).Name()
			if !strings.HasPrefix(name, "lockstep/join/internal/") && !strings.HasPrefix(name, "lockstep/internal/") {
				return false
			}
		}
	}
	return p.Step != nil
}
