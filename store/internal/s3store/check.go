package s3store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
)

// CheckStaged compares sizes and checksums, since S3 does not return the bytes of a part.
func (b *Bucket) CheckStaged(ctx context.Context, s contract.Staged) error {
	m, err := b.resume(s)
	if err != nil {
		return err
	}
	stored, err := m.listParts(ctx)
	if s.Open {
		stored = stored[:min(len(stored), len(m.parts))]
	}
	switch {
	case errors.Is(err, fs.ErrPermission):
		// Publishing does not need that permission, so it must do that the upload is there.
		uploads, err := b.ListStaged(ctx, s.Key)
		if err != nil || slices.ContainsFunc(uploads, func(u contract.Staged) bool { return u.Key == s.Key }) {
			return err
		}
	case unlessNotFound(err) != nil:
		return fmt.Errorf("listing the parts of %w", err)
	case m.matches(stored, s.Size):
		return nil
	}
	switch err := m.checkObject(ctx, s.Size); {
	case !errors.Is(err, contract.ErrNotFound):
		return err
	case len(stored) > 0:
		return fmt.Errorf("checking %s: %w", b.URL(s.Key), contract.ErrDamaged)
	}
	return fmt.Errorf("checking %s: %w", b.URL(s.Key), backend.ErrStagedGone)
}

// matches reports whether the stored parts are those that were written. A part is known by
// its checksum if the store lists that, since the same bytes may have got a new ETag.
func (m *multipart) matches(stored []types.Part, size int64) bool {
	for _, p := range stored {
		size -= aws.ToInt64(p.Size)
	}
	return size == 0 && slices.EqualFunc(stored, m.parts, func(now types.Part, written types.CompletedPart) bool {
		if sum := aws.ToString(now.ChecksumCRC32); sum != "" {
			return sum == *written.ChecksumCRC32
		}
		return etag(now.ETag) == etag(written.ETag)
	})
}

// Sync has nothing to do: S3 shows only what is durable.
func (b *Bucket) Sync(context.Context, string) error { return nil }
