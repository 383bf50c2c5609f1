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

// CheckNotInOutput refuses a new job anywhere below another job's location, since many readers take every folder for a part of that.
func CheckNotInOutput(ctx context.Context, s store.Store) error {
	url := s.URL("")
	ctx, cancel := context.WithCancel(ctx)
	var looking errgroup.Group
	defer func() { cancel(); _ = looking.Wait() }()
	looking.Go(func() error { return checkNothingAbove(ctx, url) })
	// Submit refuses a location that may not be read.
	if begun, err := isHeld(ctx, s); begun || errors.Is(err, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return refusal("cannot use %s for the output: %w", url, err)
	}
	return looking.Wait()
}

// CheckStillNotInOutput follows Begin. A job above this one lists its location after its claim, so one of the two sees the other.
func (f *Found) CheckStillNotInOutput(ctx context.Context) error {
	if !f.unclaimed || len(f.overwrites) > 0 {
		return nil
	}
	err := checkNothingAbove(ctx, f.Store.URL(""))
	if isRefusal(err) {
		_ = f.Store.Remove(ctx, []string{inUseKey(f.Job)})
	}
	return err
}

func checkNothingAbove(ctx context.Context, url string) error {
	if inTable.MatchString(store.Canonical(url)) {
		return nil // The table may have been made of an output. Its readers go by its log.
	}
	g, ctx := errgroup.WithContext(ctx)
	for dir := range above(url) {
		g.Go(func() error {
			if held, err := holdsOutput(ctx, dir+"/"); !held {
				return err
			}
			return refusal("%s would be a folder of the output in %s, and add rows to it: choose another output location, "+
				"or if that job is no longer wanted, remove its %s and its output", url, dir, joblog.WorkPrefix)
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
	// ErrOnlyFolders refuses the job at its own next listing.
	isClosed := func(err error) bool { return errors.Is(err, fs.ErrPermission) || errors.Is(err, store.ErrOnlyFolders) }
	var listed []store.Object
	var listing errgroup.Group
	if !path.IsAbs(url) { // A bucket is listed first, so that as a rule no object is asked for that may not be read.
		listing.Go(func() (err error) {
			listed, err = s.List(ctx, SuccessKey)
			return err
		})
	}
	held, err := isHeld(ctx, s)
	switch unlisted := listing.Wait(); {
	case held || err != nil && !isClosed(err):
		return held, err
	case isClosed(unlisted):
		return false, nil
	case !path.IsAbs(url) && len(listed) == 0:
		return false, unlisted
	}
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
