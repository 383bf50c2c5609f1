package store

import (
	"context"

	"lockstep/store/internal/s3store"
)

// What a bucket needs beyond the interface, or does better than it.

// ScratchKey is that of the uploads into which a bucket copies. None is ever completed, and anyone may discard them.
const ScratchKey = s3store.ScratchKey

// Server returns the URL of the S3 server that the AWS settings name, in the environment or in a
// profile. It is empty for S3 itself, and for settings that are of no use, which Open and requests report.
func Server(ctx context.Context) string { return s3store.Server(ctx) }

// CheckName returns the verdict on a store that its name gives away. It sends no request.
func CheckName(s Store) error { return s3store.CheckName(s) }

// CheckCreateOnce tries to overwrite key with Create and with Publish, and returns ErrNoCreateOnce or ErrNoPublishOnce if the
// store lets it, or else ErrLocalStack. The key stays, and any number of callers may use it again. One that dies may leave an upload there.
func CheckCreateOnce(ctx context.Context, s Store, key string) error {
	return s3store.CheckCreateOnce(ctx, s, key)
}

// CheckParts returns ErrEqualParts if a bucket will not join parts of several sizes. It sends 10 MiB to key, and removes them.
func CheckParts(ctx context.Context, s Store, key string) error {
	return s3store.CheckParts(ctx, s, key)
}

// A Trier is a store that can ask its policy about a removal without making it, as a bucket can.
type Trier interface {
	// TryRemoving fails if the removal of one of the keys would be denied, or would not free it for Create, and returns nil if it cannot tell. To learn whether it
	// can, it first tries keys that are known to be allowed, and objects that it makes under the prefix spares. Those may stay.
	TryRemoving(ctx context.Context, spares string, allowed, keys []string) error
}

var _ Trier = (*s3store.Bucket)(nil)

// Stat returns the object at key as List would, or nil if there is none. In a bucket, the right to read the object is enough.
func Stat(ctx context.Context, s Store, key string) (*Object, error) {
	return s3store.Stat(ctx, s, key)
}

// ListExcept returns the objects whose keys do not begin with a prefix. A bucket does not page through those, however many they are.
func ListExcept(ctx context.Context, s Store, prefix string) ([]Object, error) {
	return s3store.ListExcept(ctx, s, prefix)
}

// ReadParts is [Store.ReadAt] for the concatenation of parts, none of which is empty. A bucket gets one request. As soon as
// a part is full it is set to nil in parts, never touched again, and passed to full, which must not block. For a part that
// was read ahead, full gets the bytes where they lie, and must not change them. After an error, the next part may have been cut
// down to what it lacks.
func ReadParts(ctx context.Context, s Store, o Object, parts [][]byte, offset int64, full func([]byte)) error {
	return s3store.ReadParts(ctx, s, o, parts, offset, full)
}

// WithConnections returns a context in which a large ranged read of a bucket is n requests at once, and its parts are full only when all are.
// One connection to S3 carries about 80 MB/s.
func WithConnections(ctx context.Context, n int) context.Context {
	return s3store.WithConnections(ctx, n)
}

// ReadAhead downloads an object in S3, whose Key is its whole URL, and returns when that has ended. Reads of that version through
// the same [Client] are served from memory as its bytes arrive, until they have taken as many as it has, or ctx ends.
// If the download fails, they ask the store, and so meet the error themselves.
//
// Once asking has ended, no more requests are sent. The download then ends if it needs another.
func ReadAhead(ctx, asking context.Context, o Object) { s3store.ReadAhead(ctx, asking, o) }

// ReadOwn is ReadAt for an object that the caller could make again, in a store that it may write to.
// If the read fails and the store then says that the object is damaged, it returns ErrUnreadable.
func ReadOwn(ctx context.Context, s Store, key string, p []byte, offset int64) error {
	return s3store.ReadOwn(ctx, s, key, p, offset)
}
