// Package backend has what the back ends share: cutting an upload into parts, rechecking it, and retrying a fence.
package backend

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"lockstep/store/contract"
)

const (
	// StagedDir is where uploads wait. Their names never end in .parquet.
	StagedDir = "_lockstep/staged"
	// TempPrefix begins the name of a file that Put or Create is writing.
	TempPrefix = "_lockstep-temp-"
)

// ByKey is the order of a listing.
func ByKey(a, b contract.Object) int { return strings.Compare(a.Key, b.Key) }

// NotFound is the error for an object that is not there. If a version of it was
// pinned, that is a change too.
func NotFound(o contract.Object) error {
	if o.Version != "" {
		return fmt.Errorf("%w: %w", contract.ErrChanged, contract.ErrNotFound)
	}
	return contract.ErrNotFound
}

// ErrStagedGone is the ErrNotFound of an upload.
var ErrStagedGone = fmt.Errorf("its staged upload is gone: %w", contract.ErrNotFound)

// SameAs settles a Create that found key taken: the writer may have been an
// earlier try of the same call.
func SameAs(ctx context.Context, s contract.Store, key string, data []byte) error {
	found, err := s.Get(ctx, key)
	if err == nil && !bytes.Equal(found, data) || errors.Is(err, contract.ErrHeldBack) {
		return fmt.Errorf("%s: %w", s.URL(key), contract.ErrExists)
	}
	return err
}
