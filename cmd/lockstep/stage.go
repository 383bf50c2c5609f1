package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/listing"
	"lockstep/internal/proto/control"
	"lockstep/store"
)

const (
	stagedAtOnce = 8 // Each is in memory meanwhile.
	// stagings bounds how often a command begins again because another call, with the same table and output, has removed the files.
	stagings = 3
	// unstageTimeout keeps a store that has gone from holding up a command that is done.
	unstageTimeout = 30 * time.Second
)

// staging gives a command the flag by which the Python package hands over tables that were in memory. Their files go
// into the output location, the one place that workers are sure to reach. They stay only if the job may go on.
func (j *jobFlags) staging(cmd *cobra.Command) {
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
		s := stage{files: map[string]*os.File{}}
		err := s.open(cmd.Context(), store.Absolute(out), *directory)
		isStaged := false
		for try := 0; try == 0 && err == nil || try < stagings && isStaged && s.isMissedBy(cmd.Context(), err); try++ {
			err = s.fill(cmd.Context())
			if isStaged = err == nil; isStaged {
				err = action(cmd, args)
			}
		}
		if !isStaged {
			if err = fmt.Errorf("cannot stage a table in %s: %w", out, err); cmd.Name() == "verify" {
				err = unchecked{err}
			} else if !control.MayPass(err) && cmd.Context().Err() == nil {
				err = refusal{err}
			}
		}
		switch isJob := isStaged && !dryRun && cmd.Name() != "verify"; {
		case isJob && err == nil: // Any earlier job has been replaced.
			s.remove(cmd.Context(), slices.Concat(s.added, s.found))
		case isJob && (cmd.Context().Err() != nil || j.reported != nil && j.reported.Unsure): // Another coordinator may read them.
		default:
			s.remove(cmd.Context(), s.added)
		}
		return err
	}
}

// stage is the staged files of an output location.
type stage struct {
	store        store.Store
	found, added []string // keys
	// files has the local ones, by key. They have no names any more, so they end with this process, however it ends.
	files map[string]*os.File
	// made are the directories that exist only for those, deepest first.
	made []string
}

// open takes the files of a local directory.
func (s *stage) open(ctx context.Context, out, directory string) error {
	files, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	if s.store, err = store.Open(ctx, out); err != nil {
		return err
	}
	for at := filepath.Join(out, listing.StagedPrefix); filepath.IsAbs(at); at = filepath.Dir(at) {
		if _, err := os.Lstat(at); len(s.made) > 0 && !os.IsNotExist(err) {
			break
		}
		s.made = append(s.made, at)
	}
	objects, err := s.store.List(ctx, listing.StagedPrefix)
	if err != nil {
		return err
	}
	for _, o := range objects {
		s.found = append(s.found, o.Key)
	}
	for _, f := range files {
		from, key := filepath.Join(directory, f.Name()), listing.StagedPrefix+f.Name()
		if !listing.IsStaged(s.store.URL(key)) {
			continue
		}
		if !slices.Contains(s.found, key) {
			s.added = append(s.added, key)
		}
		if s.files[key], err = os.Open(from); err != nil {
			return err
		}
		_ = os.Remove(from) // Python tries too, unless it is killed.
	}
	return nil
}

// fill writes also the files that are there, which may be damaged.
func (s *stage) fill(ctx context.Context) error {
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(stagedAtOnce)
	for key, file := range s.files {
		copies.Go(func() error {
			data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
			if err != nil {
				return err
			}
			return s.store.Put(ctx, key, data)
		})
	}
	return copies.Wait()
}

// isMissedBy reports whether an error is about one of the files, and that is gone. A job's reason comes back as text.
func (s *stage) isMissedBy(ctx context.Context, err error) bool {
	for key := range s.files {
		if err != nil && strings.Contains(err.Error(), key) {
			left, err := s.store.List(ctx, key)
			return err == nil && len(left) == 0
		}
	}
	return false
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
		fmt.Fprintf(os.Stderr, "%s may be left behind, and can be deleted: %v\n", s.store.URL(listing.StagedPrefix), err)
	}
	for _, directory := range s.made {
		_ = os.Remove(directory) // It stays unless it is empty.
	}
}
