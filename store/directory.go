package store

import (
	"context"
	"io/fs"
	"time"

	"lockstep/store/internal/dirstore"
)

// What only a directory can do or tell.

// IsDirectory reports whether s is what [Open] returns for a path.
func IsDirectory(s Store) bool { return dirstore.IsDirectory(s) }

// WithUnneeded returns a context whose listings pass over a local directory that may not be opened, if unneeded
// says so of its key. It is then listed as an empty object. With any other context, those under a name that begins with a dot are.
func WithUnneeded(ctx context.Context, unneeded func(key string) bool) context.Context {
	return dirstore.WithUnneeded(ctx, unneeded)
}

// CheckWritable fails if a directory could neither be written to nor made. It writes nothing, so it cannot tell of a bucket.
func CheckWritable(s Store) error { return dirstore.CheckWritable(s) }

// CheckRemovable fails if a fenced Remove would fail at one of the keys, as far as the store
// can tell beforehand. A bucket cannot. It removes nothing.
func CheckRemovable(ctx context.Context, s Store, keys []string) error {
	return dirstore.CheckRemovable(ctx, s, keys)
}

// CheckPublishable fails if one of the uploads could not be published as it is named, once the keys that are going have been
// removed. A bucket can hold any. It makes nothing visible. It takes the room that publishing needs, and after that
// no other seal of the same uploads can be published.
func CheckPublishable(ctx context.Context, s Store, uploads []Staged, going []string) error {
	return dirstore.CheckPublishable(ctx, s, uploads, going)
}

// LinkedPartitions returns the keys of the partitions that are symbolic links. No listing shows one that leads to an empty folder.
func LinkedPartitions(ctx context.Context, s Store) (links []string, err error) {
	return dirstore.LinkedPartitions(ctx, s)
}

// MovedAt returns when a directory was renamed or given other attributes, if its entries have not changed since. Otherwise, and in a bucket, it is zero.
func MovedAt(s Store, key string) time.Time { return dirstore.MovedAt(s, key) }

// EntriesChangedAt returns when a directory last gained or lost an entry. In a bucket it is zero.
func EntriesChangedAt(s Store) time.Time { return dirstore.EntriesChangedAt(s) }

// BornBefore reports whether a file or folder is known to have been made before t. No bucket tells, nor does every file system.
func BornBefore(s Store, key string, t time.Time) bool { return dirstore.BornBefore(s, key, t) }

// ChangeTime returns when a file's inode was last changed, in nanoseconds. Unlike the time of modification, it cannot be set.
func ChangeTime(info fs.FileInfo) int64 { return dirstore.ChangeTime(info) }

// DirectoryID returns what tells a local directory from another that takes its place: its inode, its device and this
// machine's name. Then comes what [HasSameEntries] compares. The numbers are 0 if none is there, as for a bucket.
// It is empty if the file system does not tell.
func DirectoryID(url string) string { return dirstore.DirectoryID(url) }

// IsSameDirectory reports whether the directory with a [DirectoryID] is still at url. Each machine has its own number for a shared device.
func IsSameDirectory(id, url string) (bool, error) { return dirstore.IsSameDirectory(id, url) }

// HasSameEntries reports whether a directory is known to have the entries and the jobs that it had at its [DirectoryID].
func HasSameEntries(id, url string) bool { return dirstore.HasSameEntries(id, url) }
