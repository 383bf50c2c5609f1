package store

import (
	"context"
	"time"

	"lockstep/store/internal/backend"
)

// Recheck says whether Stage, Publish and CheckStaged provide for damage on the store's own disk.
type Recheck = backend.Recheck

// With any other Recheck they do on every store but Amazon's S3, which checks its disks itself.
const (
	RecheckAlways = backend.RecheckAlways
	RecheckNever  = backend.RecheckNever
)

// A Finding is what reading an object back has shown. It is empty if the reading has failed.
type Finding = backend.Finding

// The findings.
const (
	Sound      = backend.Sound
	Damaged    = backend.Damaged
	Unreadable = backend.Unreadable
	Gone       = backend.Gone
)

// WithRecheck returns a context whose calls go by r.
func WithRecheck(ctx context.Context, r Recheck) context.Context {
	return backend.WithRecheck(ctx, r)
}

// BeforeListing returns a context for a caller that will compare the sizes of what it publishes with a listing, and that
// knows that no other Store has been asked to publish the same. On Amazon's S3 that spares Publish a look at each object.
func BeforeListing(ctx context.Context) context.Context { return backend.BeforeListing(ctx) }

// WithOtherPublishers returns a context for uploads that another process may have begun to publish. S3 can take minutes for that,
// and call an upload gone meanwhile, so Publish and Discard then look further. until is when the other is known to have
// been at it last, or zero. No upload counts as gone for some minutes after that, except on servers that are known to hide none.
func WithOtherPublishers(ctx context.Context, until time.Time) context.Context {
	return backend.WithOtherPublishers(ctx, until)
}

// WithReader returns a context whose rechecks leave the reading of large objects to read, which should
// have another process call ReadBack. If that finds nothing out, the caller reads the object after all.
func WithReader(ctx context.Context, read func(context.Context, Staged) Finding) context.Context {
	return backend.WithReader(ctx, read)
}

// ReadBack compares the object under a key with a size and a hash. It changes no object.
func ReadBack(ctx context.Context, in Store, s Staged) Finding {
	return backend.ReadBack(ctx, in, s)
}
