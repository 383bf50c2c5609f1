package lockstep

import (
	"context"
	"crypto/sha256"
	"embed"
	"fmt"
	"reflect"
	"runtime"
	"sync"

	"lockstep/internal/build"
	"lockstep/internal/lazy"
)

// source is what Lockstep is built from. An executable carries it only to hash it: no other
// mark is the same for every processor and every way of building, and changes with every edit.
// A pattern cannot leave out the tests, so the hash does. A test says when a file needs another pattern.
//
//go:embed go.mod [a-z]*.go cmd/lockstep/[a-z]*.go lab/[a-z]*.go store/[a-z]*.go join/[a-z]*.go query/[a-z]*.go deploy/lambda/*
//go:embed internal/*/[a-z]*.go internal/*/*/[a-z]*.go internal/*/*/*/[a-z]*.go internal/*/*/*/*/[a-z]*.go
//go:embed store/*/[a-z]*.go store/*/*/[a-z]*.go
//go:embed python/[a-z]*.go python/src/lockstep/[_a-z]*.py python/src/lockstep/*/[_a-z]*.py internal/*/*/[_a-z]*.py internal/report/htmlreport/*.html
//go:embed internal/*/*/[a-z]*.s internal/*/*/*/[a-z]*.s internal/*/*/*/*/[a-z]*.s
//go:embed internal/data/julian/zones.txt internal/engine/expr/zones.zip internal/lab/launcher/guard.sh
var source embed.FS

var library = sync.OnceValue(func() string {
	hash, _ := build.OfLibrary(source) // It is embedded, so nothing fails.
	return hash
})

// SourceHash names Lockstep's own source in this executable. It is the [Program.Version] of the join and the query.
func SourceHash() string { return library() }

// ownBuild is what a process with these programs shows to every run.
func ownBuild(programs []Program) build.ID {
	id := build.ID{Library: library()}
	for _, p := range programs {
		if parts, ours := p.isOurs(); ours {
			id.Programs = append(id.Programs, parts)
		}
	}
	return id
}

// build returns the code that all of a run's workers and coordinators must have.
func (j Job) build(ctx context.Context) (id build.ID, err error) {
	if parts, ours := j.Program.isOurs(); ours && j.Executable == "" {
		// So a program of one's own can submit a join to the function that the command uses.
		return build.ID{Library: library(), Programs: []string{parts}}, nil
	}
	if j.Executable == "" {
		id.Executable, err = build.Own()
	} else {
		id.Executable, err = build.Behind(ctx, j.Executable)
	}
	if submitters := id.Executable; err == nil && j.WorkerExecutable != "" {
		if id.Executable, err = build.Of(j.WorkerExecutable); id.Executable != submitters {
			id.Coordinator = submitters
		}
	}
	if err != nil {
		return id, fmt.Errorf("the job's executable cannot be read: %w", err)
	}
	return id, nil
}

// ourFunction matches a plain function of an internal package. A closure or a method's value may hold a user's code or data.
var ourFunction = lazy.Compile(`^lockstep(/(join/)?internal/[\w/]+\.\w+|\.NoInputs)$`)

// isOurs reports whether every function of a program is a part of Lockstep. parts then
// tells the program from any other that someone puts together from such functions.
func (p Program) isOurs() (parts string, ours bool) {
	parts = fmt.Sprintf("%q %q", p.Name, p.Version)
	for field, value := range reflect.ValueOf(p).Fields() {
		if value.Kind() == reflect.Func && !value.IsNil() && field.Name != "Forecast" { // Only the submitter calls that.
			name := runtime.FuncForPC(value.Pointer()).Name()
			if !ourFunction.MatchString(name) {
				return "", false
			}
			parts += field.Name + name
		}
	}
	return fmt.Sprintf("%s %.4x", p.Name, sha256.Sum256([]byte(parts))), p.Step != nil
}

// isPinned reports whether a program's result depends on nothing but its arguments and its Inputs. That is known only of
// Lockstep's own, but for the one that runs Python: a user's code may read anything.
func (p Program) isPinned() bool {
	_, ours := p.isOurs()
	return ours && p.Name != "python" || p.standsForPinned
}
