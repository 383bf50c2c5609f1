package backend

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
)

// A store takes a part's checksums as the part arrives, so none of them shows damage on its own disk. A recheck
// does. The store sums the object if it can (s3store/copy.go), and otherwise somebody reads it.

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
	// ReadBackRange is how much of an object is read back at a time.
	ReadBackRange = 16 << 20
	// ReadBackMemory is what all of a bucket's ranges hold together.
	ReadBackMemory = 64 << 20
)

type (
	recheckKey struct{}
	readerKey  struct{}
	listingKey struct{}
)

// WithRecheck implements store.WithRecheck, which documents it.
func WithRecheck(ctx context.Context, r Recheck) context.Context {
	return context.WithValue(ctx, recheckKey{}, r)
}

// Rechecks reports whether the calls of ctx recheck what they publish.
func Rechecks(ctx context.Context, checksItsDisks bool) bool {
	r, _ := ctx.Value(recheckKey{}).(Recheck)
	return r == RecheckAlways || r != RecheckNever && !checksItsDisks
}

// BeforeListing implements store.BeforeListing, which documents it.
func BeforeListing(ctx context.Context) context.Context {
	return context.WithValue(ctx, listingKey{}, true)
}

// IsBeforeListing reports whether ctx comes from BeforeListing.
func IsBeforeListing(ctx context.Context) bool { return ctx.Value(listingKey{}) != nil }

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
}{{Sound, nil}, {Unreadable, contract.ErrUnreadable}, {Damaged, contract.ErrDamaged}, {Gone, contract.ErrNotFound}}

// WithReader implements store.WithReader, which documents it.
func WithReader(ctx context.Context, read func(context.Context, contract.Staged) Finding) context.Context {
	return context.WithValue(ctx, readerKey{}, read)
}

// ReadBack implements store.ReadBack, which documents it.
func ReadBack(ctx context.Context, in contract.Store, s contract.Staged) Finding {
	var err error
	if own, ok := in.(interface {
		ReadBack(context.Context, contract.Staged) error
	}); ok {
		err = own.ReadBack(ctx, s)
	} else {
		err = CompareHash(ctx, in, s, func(piece []byte, offset int64) error {
			return in.ReadAt(ctx, contract.Object{Key: s.Key}, piece, offset)
		})
	}
	for _, f := range findings {
		if errors.Is(err, f.err) {
			return f.Finding
		}
	}
	return ""
}

// AskReader reports whether the reader of ctx has found something out, and what as an error.
func AskReader(ctx context.Context, in contract.Store, s contract.Staged) (known bool, _ error) {
	read, ok := ctx.Value(readerKey{}).(func(context.Context, contract.Staged) Finding)
	if !ok || s.Size <= smallObject {
		return false, nil
	}
	found := read(ctx, contract.Staged{Key: s.Key, Size: s.Size, Hash: s.Hash})
	for _, f := range findings {
		if f.Finding == found && f.err != nil {
			return true, fmt.Errorf("reading back %s: %w", in.URL(s.Key), f.err)
		}
	}
	return found == Sound, nil
}

// CompareHash returns ErrDamaged unless read gives the bytes that were written.
func CompareHash(ctx context.Context, in contract.Store, s contract.Staged, read func(piece []byte, offset int64) error) error {
	h, buffer := xxh3.New(), make([]byte, min(s.Size, ReadBackRange))
	for offset := int64(0); offset < s.Size; offset += ReadBackRange {
		piece := buffer[:min(ReadBackRange, s.Size-offset)]
		if err := read(piece, offset); err != nil {
			return err
		}
		_, _ = h.Write(piece) // never fails
		watchdog.Renew(ctx)
	}
	if contract.HashText(h) != s.Hash {
		return fmt.Errorf("publishing %s: %w: it has other bytes than were written", in.URL(s.Key), contract.ErrDamaged)
	}
	return nil
}
