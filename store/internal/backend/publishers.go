package backend

import (
	"context"
	"time"
)

type publishersKey struct{}

// WithOtherPublishers implements store.WithOtherPublishers, which documents it.
func WithOtherPublishers(ctx context.Context, until time.Time) context.Context {
	return context.WithValue(ctx, publishersKey{}, until)
}

// OtherPublishers returns what WithOtherPublishers was given, and whether ctx comes from it.
func OtherPublishers(ctx context.Context) (until time.Time, ok bool) {
	until, ok = ctx.Value(publishersKey{}).(time.Time)
	return until, ok
}
