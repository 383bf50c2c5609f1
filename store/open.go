package store

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"lockstep/store/internal/dirstore"
	"lockstep/store/internal/s3store"
)

// Open returns the store at url: a directory, one file, or s3://bucket/prefix
// with the usual AWS settings. It sends no request and creates nothing. The store
// belongs to [ClientOf] ctx.
func Open(ctx context.Context, url string) (Store, error) {
	scheme, rest, found := strings.Cut(url, "://")
	switch {
	case url == "":
		return nil, errors.New("an empty URL names no store: give a path or s3://bucket/prefix")
	case !found:
		rest = url
	case scheme == "s3":
		return s3store.Open(ctx, rest)
	case scheme != "file":
		return nil, fmt.Errorf("%s is of an unknown kind: give a path or s3://bucket/prefix", url)
	}
	return dirstore.Open(ctx, rest)
}

// DiscardUnder destroys the uploads that ListStaged returns for prefix.
func DiscardUnder(ctx context.Context, s Store, prefix string) error {
	uploads, err := s.ListStaged(ctx, prefix)
	if err != nil {
		return err
	}
	return s.Discard(ctx, uploads)
}

// WrittenBetween returns the times between which an object was put in place, by the clock of a store that [Open] returned.
// They are zero after an error. S3 may date a staged object by the start of its upload.
func WrittenBetween(ctx context.Context, s Store, key string) (from, to time.Time, _ error) {
	if dated, ok := s.(interface {
		WrittenBetween(context.Context, string) (from, to time.Time, _ error)
	}); ok {
		return dated.WrittenBetween(ctx, key)
	}
	return from, to, errors.ErrUnsupported
}
