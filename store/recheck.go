package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"lockstep/internal/watchdog"
)

// A store takes a part's checksums as the part arrives, so none of them shows damage on its own disk. A recheck
// does. The store sums the object if it can (bucket_copy.go), and otherwise somebody reads it.

// Recheck says whether Stage, Publish and CheckStaged provide for damage on the store's own disk.
type Recheck string

// With any other Recheck they do on every store but Amazon's S3, which checks its disks itself.
const (
	RecheckAlways Recheck = "always"
	RecheckNever  Recheck = "never"
)

const (
	// smallObject is the largest that is read by whoever publishes it, since to ask another would cost as much.
	smallObject = 256 << 10
	// An object is read back in ranges of readBackRange, of which all of a bucket's together hold readBackMemory.
	readBackRange, readBackMemory = 16 << 20, 64 << 20
)

type (
	recheckKey struct{}
	readerKey  struct{}
)

// WithRecheck returns a context whose calls go by r.
func WithRecheck(ctx context.Context, r Recheck) context.Context {
	return context.WithValue(ctx, recheckKey{}, r)
}

func rechecks(ctx context.Context, checksItsDisks bool) bool {
	r, _ := ctx.Value(recheckKey{}).(Recheck)
	return r == RecheckAlways || r != RecheckNever && !checksItsDisks
}

// A Finding is what reading an object back has shown. It is empty if the reading has failed.
type Finding string

// The findings.
const (
	Sound      Finding = "sound"
	Damaged    Finding = "damaged"
	Unreadable Finding = "unreadable"
	Gone       Finding = "gone"
)

// findings has the error that each stands for. An unreadable object is damaged too, so their order matters.
var findings = []struct {
	Finding
	err error
}{{Sound, nil}, {Unreadable, ErrUnreadable}, {Damaged, ErrDamaged}, {Gone, ErrNotFound}}

// WithReader returns a context whose rechecks leave the reading of large objects to read, which should
// have another process call ReadBack. If that finds nothing out, the caller reads the object after all.
func WithReader(ctx context.Context, read func(context.Context, Staged) Finding) context.Context {
	return context.WithValue(ctx, readerKey{}, read)
}

// ReadBack compares the object under a key with a size and a hash. It changes no object.
func ReadBack(ctx context.Context, in Store, s Staged) Finding {
	var err error
	if b, ok := in.(*bucket); ok {
		err = b.readBack(ctx, s)
	} else {
		err = compareHash(ctx, in, s, func(piece []byte, offset int64) error { return in.ReadAt(ctx, Object{Key: s.Key}, piece, offset) })
	}
	for _, f := range findings {
		if errors.Is(err, f.err) {
			return f.Finding
		}
	}
	return ""
}

// askReader reports whether the reader of ctx has found something out, and what as an error.
func askReader(ctx context.Context, in Store, s Staged) (known bool, _ error) {
	read, ok := ctx.Value(readerKey{}).(func(context.Context, Staged) Finding)
	if !ok || s.Size <= smallObject {
		return false, nil
	}
	found := read(ctx, Staged{Key: s.Key, Size: s.Size, Hash: s.Hash})
	for _, f := range findings {
		if f.Finding == found && f.err != nil {
			return true, fmt.Errorf("reading back %s: %w", in.URL(s.Key), f.err)
		}
	}
	return found == Sound, nil
}

// compareHash returns ErrDamaged unless read gives the bytes that were written.
func compareHash(ctx context.Context, in Store, s Staged, read func(piece []byte, offset int64) error) error {
	h, buffer := xxh3.New(), make([]byte, min(s.Size, readBackRange))
	for offset := int64(0); offset < s.Size; offset += readBackRange {
		piece := buffer[:min(readBackRange, s.Size-offset)]
		if err := read(piece, offset); err != nil {
			return err
		}
		_, _ = h.Write(piece) // never fails
		watchdog.Renew(ctx)
	}
	if hashText(h) != s.Hash {
		return fmt.Errorf("publishing %s: %w: it has other bytes than were written", in.URL(s.Key), ErrDamaged)
	}
	return nil
}
