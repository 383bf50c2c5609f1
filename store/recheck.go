package store

import "context"

// Recheck says whether Publish and CheckStaged look for damage on the store's own disk.
type Recheck string

// Any other Recheck has them look on every store but Amazon's S3, which checks its disks itself.
const (
	RecheckAlways Recheck = "always"
	RecheckNever  Recheck = "never"
)

type recheckKey struct{}

// WithRecheck returns a context whose calls go by r.
func WithRecheck(ctx context.Context, r Recheck) context.Context {
	return context.WithValue(ctx, recheckKey{}, r)
}

func rechecks(ctx context.Context, checksItsDisks bool) bool {
	r, _ := ctx.Value(recheckKey{}).(Recheck)
	return r == RecheckAlways || r != RecheckNever && !checksItsDisks
}
