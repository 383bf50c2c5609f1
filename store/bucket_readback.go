package store

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/zeebo/xxh3"
)

// A published object is read back in ranges of readBackRange, of which all of a bucket's together hold readBackMemory.
const readBackRange, readBackMemory = 4 << 20, 64 << 20

// isAmazons reports whether an endpoint, which is nil unless one was set, is Amazon's own S3.
func isAmazons(endpoint *string) bool {
	if endpoint == nil {
		return true
	}
	u, err := url.Parse(*endpoint)
	return err == nil && strings.HasSuffix(u.Hostname(), ".amazonaws.com")
}

// readBack returns ErrDamaged unless the published object has the bytes that were written.
//
// No answer of the store shows that: it computes a part's checksums as the part arrives, and only
// compares those when the upload is completed. Amazon's S3 is spared, as it checks what is on its disks.
func (b *bucket) readBack(ctx context.Context, s Staged) error {
	if b.checksItsDisks {
		return nil
	}
	room := min(s.Size, readBackRange)
	if err := b.readingBack.Acquire(ctx, room); err != nil {
		return err
	}
	defer b.readingBack.Release(room)
	h, buffer := xxh3.New(), make([]byte, room)
	for offset := int64(0); offset < s.Size; offset += room {
		piece := buffer[:min(room, s.Size-offset)]
		switch err := b.ReadAt(ctx, Object{Key: s.Key}, piece, offset); {
		case errors.Is(err, ErrShort):
			return fmt.Errorf("publishing %s: %w: it is cut short", b.URL(s.Key), ErrDamaged)
		case errors.Is(err, ErrNotFound):
			return fmt.Errorf("reading back %w", err)
		case err != nil:
			return fmt.Errorf("reading back %w; if the store cannot return that file, remove it and resume", err)
		}
		_, _ = h.Write(piece) // never fails
	}
	if hashText(h) != s.Hash {
		return fmt.Errorf("publishing %s: %w: it has other bytes than were written", b.URL(s.Key), ErrDamaged)
	}
	return nil
}
