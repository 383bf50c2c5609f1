package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/table"
	"lockstep/internal/proto/control"
	"lockstep/internal/report"
	"lockstep/store"
)

const (
	stagedAtOnce = 8 // Each is in memory meanwhile.
	// unstageTimeout keeps a store that has gone from holding up a command that is done.
	unstageTimeout = 30 * time.Second
)

// staging gives a command the flag by which the Python package hands over tables that were in memory. Their files go
// into the output location, the one place that workers are sure to reach. They stay there only while a job is unfinished.
func staging(cmd *cobra.Command) {
	const name = "stage-tables"
	flags, action := cmd.Flags(), cmd.RunE
	directory := flags.String(name, "", "")
	_ = flags.MarkHidden(name) // It exists.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *directory == "" {
			return action(cmd, args)
		}
		out, _ := flags.GetString("out")
		dryRun, _ := flags.GetBool("dry-run")
		var s stage
		err := s.fill(cmd.Context(), store.Absolute(out), *directory)
		isJob := err == nil && !dryRun && cmd.Name() != "verify"
		switch {
		case err == nil:
			err = action(cmd, args)
		case cmd.Name() == "verify":
			err = unchecked{err}
		case !control.MayPass(err) && cmd.Context().Err() == nil:
			err = refusal{err}
		}
		switch {
		case isJob && err == nil: // Any earlier job has been replaced.
			s.remove(cmd.Context(), slices.Concat(s.added, s.found))
		case !isJob || statusOf(err) == report.Refused:
			s.remove(cmd.Context(), s.added)
		}
		return err
	}
}

// stage is the staged files of an output location.
type stage struct {
	store        store.Store
	found, added []string // keys
	// made are the directories that exist only for those, deepest first.
	made []string
}

// fill moves the files of a local directory there. It writes also those that it finds, which may be damaged.
func (s *stage) fill(ctx context.Context, out, directory string) error {
	files, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	if s.store, err = store.Open(ctx, out); err != nil {
		return err
	}
	for at := filepath.Join(out, table.StagedPrefix); filepath.IsAbs(at); at = filepath.Dir(at) {
		if _, err := os.Lstat(at); len(s.made) > 0 && !os.IsNotExist(err) {
			break
		}
		s.made = append(s.made, at)
	}
	objects, err := s.store.List(ctx, table.StagedPrefix)
	if err != nil {
		return fmt.Errorf("cannot stage a table in %s: %w", out, err)
	}
	for _, o := range objects {
		s.found = append(s.found, o.Key)
	}
	moves, ctx := errgroup.WithContext(ctx)
	moves.SetLimit(stagedAtOnce)
	for _, f := range files {
		from, key := filepath.Join(directory, f.Name()), table.StagedPrefix+f.Name()
		if !table.IsStaged(s.store.URL(key)) {
			continue
		}
		if !slices.Contains(s.found, key) {
			s.added = append(s.added, key)
		}
		moves.Go(func() error {
			data, err := os.ReadFile(from)
			if err == nil {
				err = s.store.Put(ctx, key, data)
			}
			if err != nil {
				return fmt.Errorf("cannot stage a table in %s: %w", out, err)
			}
			return os.Remove(from) // Python may be killed before it can.
		})
	}
	return moves.Wait()
}

func (s *stage) remove(ctx context.Context, keys []string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unstageTimeout)
	defer cancel()
	var removals errgroup.Group
	removals.SetLimit(stagedAtOnce)
	for _, key := range keys {
		removals.Go(func() error { return s.store.Delete(ctx, key) })
	}
	if err := removals.Wait(); err != nil {
		fmt.Fprintf(os.Stderr, "%s may be left behind, and can be deleted: %v\n", s.store.URL(table.StagedPrefix), err)
	}
	for _, directory := range s.made {
		_ = os.Remove(directory) // It stays unless it is empty.
	}
}
