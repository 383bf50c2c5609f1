package location

import "context"

type ownKey struct{}

// WithOwn returns the context in which a job's inputs are listed. It knows the job's own location,
// which may lie where a table is searched for, and is no part of that table.
func WithOwn(ctx context.Context, url string) context.Context {
	return context.WithValue(ctx, ownKey{}, url)
}

// Own returns the URL that WithOwn was given, or "".
func Own(ctx context.Context) string {
	url, _ := ctx.Value(ownKey{}).(string)
	return url
}
