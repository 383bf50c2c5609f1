package listing

import (
	"context"
	"fmt"

	"lockstep/internal/location"
	"lockstep/store"
)

// Settle makes a listing fit to say which job reads it: equal files and versions then mean equal rows, and a table
// that is whole. A job that is resumed, or found finished, is not planned again, so nothing else would show an unfinished part.
// If the listing is only for an estimate or a first check, that is left to Check.
func (l *Listing) Settle(ctx context.Context) (err error) {
	out := location.Own(ctx)
	if err := l.SkipOthers(ctx); err != nil || out == "" {
		return err
	}
	if err := l.SetOutput(out); err != nil {
		return err
	}
	var s Stores
	if l.committed, err = l.readCommits(ctx, &s); err != nil {
		return err
	}
	return l.pinWeakFiles(ctx, &s)
}

// VersionOf returns what changes whenever the rows of one of the files do.
func (l *Listing) VersionOf(f File) string {
	version := f.Version
	if f.Pin != nil {
		version += fmt.Sprintf(" with %016x", f.Pin.Hash)
	}
	if bitmap, has := l.deleted[f.URL]; has {
		version += " less " + store.Hash([]byte(bitmap))
	}
	return version
}
