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

// holdsOutput reports whether there is a claim or a job's _SUCCESS at url. What may
// not be read is passed over, since access is often limited to the output.
func holdsOutput(ctx context.Context, url string) (bool, error) {
	s, err := store.Open(ctx, url)
	if err != nil {
		return false, refusal("%w", err)
	}
	absent := func(err error) bool { return errors.Is(err, store.ErrNotFound) || errors.Is(err, fs.ErrPermission) }
	switch _, err := ReadOwner(ctx, s); {
	case err == nil, errors.Is(err, errDamaged):
		return true, nil
	case !absent(err):
		return false, err
	}
	m, err := readManifest(ctx, s)
	if absent(err) {
		return false, nil
	}
	return m.Job != 0, err
}
