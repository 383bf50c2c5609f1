package location

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/joblog"
	"lockstep/store"
)

// CheckNotNested refuses a location that is in a partition of another job's
// location, whose readers would take its files for that job's.
func CheckNotNested(ctx context.Context, url string) error {
	for dir, child := range above(url) {
		if !joblog.IsPartition(child) {
			continue
		}
		switch held, err := holdsOutput(ctx, dir+"/"); {
		case err != nil:
			return err
		case held:
			return refusal("%s would be a partition of the output in %s, and add rows to it: choose another output location", url, dir)
		}
	}
	return nil
}

// CheckNotInOutput refuses a new job anywhere below a finished output, since many readers take every folder for a part of that.
func CheckNotInOutput(ctx context.Context, s store.Store) error {
	url := s.URL("")
	if inTable.MatchString(store.Canonical(url)) {
		return nil // The table may have been made of an output. Its readers go by its log.
	}
	// Submit refuses a location that may not be read.
	if begun, err := isHeld(ctx, s); begun || errors.Is(err, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return refusal("cannot use %s for the output: %w", url, err)
	}
	g, ctx := errgroup.WithContext(ctx)
	for dir := range above(url) {
		g.Go(func() error {
			if finished, err := holdsFinishedOutput(ctx, dir+"/"); !finished {
				return err
			}
			return refusal("%s would be a folder of the output in %s, and add rows to it: choose another output location", url, dir)
		})
	}
	return g.Wait()
}

// above yields each directory whose readers would find files at url, with the name in it that leads there.
func above(url string) iter.Seq2[string, string] {
	return func(yield func(dir, child string) bool) {
		for _, name := range slices.Compact([]string{store.Absolute(url), store.Canonical(url)}) {
			name = strings.TrimRight(name, "/")
			for end := strings.LastIndex(name, "/"); end >= 0; end = strings.LastIndex(name, "/") {
				child := name[end+1:]
				name = name[:end]
				if isHidden(child) || strings.HasSuffix(name, ":/") {
					break
				}
				if !yield(name, child) {
					return
				}
			}
		}
	}
}

func (o *Owner) checkNotNested(ctx context.Context) error {
	return CheckNotNested(ctx, o.Store.URL(""))
}

// holdsOutput reports whether a job holds url, or has its _SUCCESS there. What may
// not be read is passed over, since access is often limited to the output.
func holdsOutput(ctx context.Context, url string) (bool, error) {
	s, err := store.Open(ctx, url)
	if err != nil {
		return false, refusal("%w", err)
	}
	held, err := isHeld(ctx, s)
	if held || err != nil && !errors.Is(err, fs.ErrPermission) {
		return held, err
	}
	return hasJobsSuccess(ctx, s)
}

// holdsFinishedOutput lists a bucket first, so that as a rule it asks for no object that it may not read.
func holdsFinishedOutput(ctx context.Context, url string) (bool, error) {
	s, err := store.Open(ctx, url)
	if err != nil {
		return false, refusal("%w", err)
	}
	if !path.IsAbs(url) {
		if listed, err := s.List(ctx, SuccessKey); errors.Is(err, fs.ErrPermission) || errors.Is(err, store.ErrOnlyFolders) { // The latter refuses the job at its next listing.
			return false, nil
		} else if len(listed) == 0 {
			return false, err
		}
	}
	return hasJobsSuccess(ctx, s)
}

func hasJobsSuccess(ctx context.Context, s store.Store) (bool, error) {
	m, err := readManifest(ctx, s)
	if errors.Is(err, fs.ErrPermission) {
		return false, nil
	}
	return m.Job != 0, unlessNotFound(err)
}

// withoutRefused leaves out the working files of locations below s that no job holds.
// One that claims such a location later looks above itself after that.
func withoutRefused(ctx context.Context, s store.Store, objects []store.Object) ([]store.Object, error) {
	var kept []store.Object
	held := map[string]bool{}
	for _, o := range objects {
		dir, _, working := strings.Cut(o.Key, "/"+joblog.WorkPrefix)
		if _, known := held[dir]; working && !known {
			below, err := store.Open(ctx, s.URL(dir))
			if err == nil {
				held[dir], err = isHeld(ctx, below)
			}
			if err != nil {
				return nil, err
			}
		}
		if !working || held[dir] {
			kept = append(kept, o)
		}
	}
	return kept, nil
}
