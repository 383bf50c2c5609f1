package python

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lockstep"
	"lockstep/internal/platform/launch"
	"lockstep/internal/proto/control"
	"lockstep/internal/python/library"
)

// The libraries that a job's source names are settled when it is submitted, and no round is saved that may have run on others. On this
// machine the plan watches them. On lab hosts each worker does. A function's cannot change, but it can be deployed anew.

// Remote is what workers on other machines have.
type Remote struct {
	// Libraries is what the platform gave for them, or empty if it would not say. Of lab hosts, it has each different library.Set.Hash.
	Libraries string
	// Function is the name of the function, unless the workers are on lab hosts.
	Function string `json:",omitempty"`
}

// packagesVariable has a hash of a function's packages. Its lockstep_start.py sets it.
const packagesVariable = "LOCKSTEP_PACKAGES"

func (s Source) localProgram() library.Program {
	p := library.Program{Imports: s.Imports, Home: filepath.Dir(s.Modules[s.Main].Path), Own: slices.Collect(maps.Keys(s.Pinned))}
	for _, m := range s.Modules {
		p.Own = append(p.Own, m.Path)
	}
	return p
}

type libraryWatch struct {
	// Hash is the libraries' when the job began.
	Hash string
	// Plain are looked at after every round, and Installed, which have thousands of files, if library.LookAtInstalled has passed since Looked.
	Plain, Installed stamped
	Looked           time.Time
	Writes           uint64
}

type stamped struct {
	Places []string
	Stamp  uint64
}

func watchLibraries(s library.Set) libraryWatch {
	w := libraryWatch{Hash: s.Hash(), Looked: time.Now(), Writes: s.Writes}
	for _, place := range slices.Sorted(maps.Keys(s.Stamps)) {
		kind := &w.Plain
		if library.IsInstalled(place) {
			kind = &w.Installed
		}
		kind.Places, kind.Stamp = append(kind.Places, place), kind.Stamp+s.Stamps[place]
	}
	return w
}

// look is like that of a watch.
func (w *libraryWatch) look(ctx context.Context, p library.Program, thorough bool) (touched bool, _ error) {
	due := w.Plain
	if thorough || time.Since(w.Looked).Abs() > library.LookAtInstalled {
		due, w.Looked = stamped{slices.Concat(due.Places, w.Installed.Places), due.Stamp + w.Installed.Stamp}, time.Now()
	}
	if stamp, err := library.Stamp(ctx, due.Places); err != nil || stamp == due.Stamp {
		return false, err
	}
	now, err := library.Find(ctx, p)
	if err != nil {
		return false, err
	}
	if now.Hash() != w.Hash {
		// It may be one that a library writes by itself.
		return false, lockstep.Fatal(fmt.Errorf("%w. Their newest file is %s", changed("the program's libraries"), library.LastWritten(ctx, slices.Collect(maps.Keys(now.Versions)))))
	}
	touched, *w = now.Writes != w.Writes, watchLibraries(now)
	return touched, nil
}

func librariesChanged() error { return lockstep.Fatal(changed("the program's libraries")) }

// withJobsLibraries runs a step, and fails if a lab host has other libraries than the job's before or after it.
func withJobsLibraries(ctx context.Context, r *lockstep.Round, args Args, step func() error) error {
	if args.Remote == nil || args.Remote.Function != "" || args.Remote.Libraries == "" {
		return step()
	}
	w, p := lockstep.Cached[libraryWatch](r), library.Program{Imports: args.Imports}
	if w.Hash == "" {
		found, err := library.Find(ctx, p)
		if err != nil {
			return err
		}
		if !strings.Contains(args.Remote.Libraries, found.Hash()) {
			return librariesChanged()
		}
		*w = watchLibraries(found)
	}
	if err := step(); err != nil {
		return err
	}
	touched, err := w.look(ctx, p, false)
	if touched {
		return errors.New("a library was written during its step")
	}
	return err
}

// checkFunction fails if the function has been deployed anew since the job was submitted. A worker cannot tell which
// deployment it has, so this is asked after round 1. From then on checkPackages compares the workers with those of that round.
func checkFunction(ctx context.Context, args Args) error {
	if args.Remote == nil || args.Remote.Function == "" || args.Remote.Libraries == "" {
		return nil
	}
	launcher, err := launch.New(ctx, launch.Config{Function: args.Remote.Function}, nil)
	if err != nil {
		return err
	}
	now, err := launcher.Libraries(ctx, nil)
	for control.MayPass(err) && ctx.Err() == nil { // Each call waits for seconds, and the round's timeout ends the job.
		now, err = launcher.Libraries(ctx, nil)
	}
	if err == nil && now != args.Remote.Libraries {
		return librariesChanged()
	}
	return err
}

// ownPackages is what a rank reports for checkPackages.
func ownPackages() string { return os.Getenv(packagesVariable) }

// checkPackages fails unless all ranks of all rounds have had the same packages.
func (w *watch) checkPackages(reports []stepReport) error {
	for _, report := range reports {
		if w.Packages = cmp.Or(w.Packages, report.Packages); report.Packages != w.Packages {
			return librariesChanged()
		}
	}
	return nil
}
