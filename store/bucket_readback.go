package store

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"

	"github.com/zeebo/xxh3"

	"lockstep/internal/watchdog"
)

// A published object is read back in ranges of readBackRange, of which all of a bucket's together hold readBackMemory.
const readBackRange, readBackMemory = 4 << 20, 64 << 20

// Other names under amazonaws.com are those of machines and load balancers, on which anyone may run a server.
var isAmazonsHost = regexp.MustCompile(`(^|\.)s3(-fips|-accelerate)?(\.dualstack)?([.-][a-z]{2}(-[a-z]+)+-\d+)?(\.vpce)?\.amazonaws\.com(\.cn)?$`).MatchString

// isAmazons reports whether an endpoint, which is nil unless one was set, is Amazon's own S3.
func isAmazons(endpoint *string) bool {
	if endpoint == nil {
		return true
	}
	u, err := url.Parse(*endpoint)
	return err == nil && isAmazonsHost(u.Hostname())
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
		err := b.ReadAt(ctx, Object{Key: s.Key}, piece, offset)
		// A server that checks its disks may fail on a damaged file. It is that only if the server returns another, and still fails on this one.
		if errors.Is(err, errInternal) && b.isWorking(ctx) {
			if err = b.ReadAt(ctx, Object{Key: s.Key}, piece, offset); errors.Is(err, errInternal) {
				return fmt.Errorf("reading back %w: %w", err, ErrDamaged)
			}
		}
		switch {
		case errors.Is(err, ErrShort):
			return fmt.Errorf("publishing %s: %w: it is cut short", b.URL(s.Key), ErrDamaged)
		case errors.Is(err, ErrNotFound):
			return fmt.Errorf("reading back %w", err)
		case err != nil:
			return fmt.Errorf("reading back %w; if the store cannot return that file, remove it and resume", err)
		}
		_, _ = h.Write(piece) // never fails
		watchdog.Renew(ctx)
	}
	if hashText(h) != s.Hash {
		return fmt.Errorf("publishing %s: %w: it has other bytes than were written", b.URL(s.Key), ErrDamaged)
	}
	return nil
}
