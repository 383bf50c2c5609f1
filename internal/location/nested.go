package location

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"lockstep/internal/joblog"
	"lockstep/store"
)

// CheckNotNested refuses a location that is in a partition of another job's
// location, whose readers would take its files for that job's.
func CheckNotNested(ctx context.Context, url string) error {
	for _, name := range slices.Compact([]string{store.Absolute(url), store.Canonical(url)}) {
		for end := strings.LastIndex(name, "/"); end >= 0; end = strings.LastIndex(name, "/") {
			child := name[end+1:]
			name = name[:end]
			if isHidden(child) || name == "s3:/" {
				break
			}
			if !joblog.IsPartition(child) {
				continue
			}
			switch held, err := holdsOutput(ctx, name+"/"); {
			case err != nil:
				return err
			case held:
				return refusal("%s would be a partition of the output in %s, and add rows to it: choose another output location", url, name)
			}
		}
	}
	return nil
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
