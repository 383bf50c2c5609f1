// Package contract defines what every store does, and the types and errors that go with it. Package store has
// the same names, and opens stores. Code that is only given a store can import this one, and so not the AWS SDK.
package contract

import (
	"context"
	"io"
	"strings"
)

// Object describes one version of an object.
type Object struct {
	Key     string `json:"key"`
	Size    int64  `json:"size"`
	Version string `json:"version"`
}

// Store is the objects under one URL. Keys are relative to it and separated by
// slashes. If the URL names one object, that object's key is empty.
type Store interface {
	// URL returns the name of key for people: a path, or s3://bucket/key.
	URL(key string) string
	// List returns the objects whose keys begin with prefix, at any depth,
	// sorted by key. There being none is no error.
	List(ctx context.Context, prefix string) ([]Object, error)
	// Get returns a whole object.
	Get(ctx context.Context, key string) ([]byte, error)
	// ReadAt fills p from an offset of o. It returns ErrChanged if o has a
	// Version and the store holds another, and ErrShort if o ends too early.
	ReadAt(ctx context.Context, o Object, p []byte, offset int64) error
	// Put writes the concatenation of parts as an object, whole or not at all.
	Put(ctx context.Context, key string, parts ...[]byte) error
	// Create is Put for a key that nobody has written. Of callers with
	// different data, one at most succeeds and the others get ErrExists.
	// Finding the same data there, as after a lost reply, is success.
	Create(ctx context.Context, key string, data []byte) error
	// Stage begins an object that stays invisible under key until Publish.
	// Any number of writers may stage the same key. It may return before the
	// store has answered, and leave a refusal for the Upload to report.
	Stage(ctx context.Context, key string) (Upload, error)
	// Publish makes a staged object appear, or returns ErrNotFound if it is gone,
	// and ErrDamaged if it is damaged. After either, it can no longer appear. A
	// directory rechecks its bytes first. S3 compares sizes and checksums, and rechecks
	// the bytes only afterwards, so a damaged object may be visible. See Recheck.
	// It may be repeated, also by several callers at once. An upload that was
	// begun while key held an object may count as gone. One that ListStaged
	// returned is published as it stands.
	Publish(ctx context.Context, s Staged) error
	// CheckStaged returns the error that Publish would for an upload that is gone
	// or damaged, as far as the store can tell beforehand. It changes nothing.
	CheckStaged(ctx context.Context, s Staged) error
	// Sync makes an object that is visible durable too. In a directory, its
	// writer may have died between the two.
	Sync(ctx context.Context, key string) error
	// ListStaged returns the uploads, finished or not, that are neither
	// published nor discarded, and whose keys begin with prefix. MinIO returns
	// only those whose key is prefix. Only their Key and ID are set. In a bucket
	// they include those of every store whose URL lies below this one's.
	ListStaged(ctx context.Context, prefix string) ([]Staged, error)
	// Discard destroys uploads, so that nobody can publish them afterwards.
	// One that is published or gone already is passed over. One that is being
	// published is waited for, if it is given as Finish returned it.
	Discard(ctx context.Context, uploads []Staged) error
	// Remove removes the objects with these keys, as far as they exist. No
	// removal follows a symbolic link out of a directory.
	Remove(ctx context.Context, keys []string) error
	// RemoveVersion removes an object if it exists, and returns ErrChanged
	// instead if the store holds another version. In a directory and in some
	// S3 services, looking and removing are two steps: see WithFence.
	RemoveVersion(ctx context.Context, o Object) error
	// Delete removes the objects whose keys begin with prefix.
	Delete(ctx context.Context, prefix string) error
	// WithFence calls lookAndRemove, whose calls of Remove and RemoveVersion take effect only while
	// its fence is open. They must be given its context, and it must return their errors. If the
	// fence closes first, as a bucket's does after some seconds, it is called again with another.
	// If a directory refuses one removal, it undoes the others, unless the fence has closed.
	WithFence(ctx context.Context, lookAndRemove func(context.Context) error) error
	// CloseFences returns once the fences that any process had opened before the call are closed.
	// So whoever removes something later has looked later. In a bucket it may have to wait.
	CloseFences(ctx context.Context) error
}

// Upload is an object being staged. Write copies its argument, and sends in
// the background with bounded memory.
type Upload interface {
	io.Writer
	// Flush starts to send what is buffered, if that is at least a third of a part. It does so
	// later if the client's FlushInterval has not passed, and returns at once.
	Flush()
	// ExpectSeals has the upload keep back enough of each spurt for a seal, and send its parts
	// a few at a time, so that they become durable one after another and not all at the end.
	ExpectSeals()
	// CanSeal reports whether, after exactly so many more bytes, there can be a seal that is not the last.
	// In S3 that takes 5 MiB since the last part, and unless that is a very large one, no part that waits for the FlushInterval.
	CanSeal(more int) bool
	// Seal ends a part. wait returns, once it is durable, what has been written until now as an object
	// by itself: publishing that leaves out whatever follows. Only one of an upload's seals can be published.
	// Nothing can be written after the last seal, nor after one that was too small.
	Seal(last bool) (wait func() (Staged, error))
	// Finish returns once all that was written is durable.
	Finish() (Staged, error)
	// Abort gives the upload up, without waiting for S3 to remove its parts. If
	// that fails, they stay until Discard. After Finish it does nothing. Once a
	// seal is durable it only stops the sending, since that seal may yet be published.
	Abort()
}

// Staged is all that another process needs to publish an upload.
type Staged struct {
	Key    string `json:"key"`
	Size   int64  `json:"size"`
	Hash   string `json:"hash"`   // as Hash returns it
	Handle string `json:"handle"` // where it waits, in the store's own terms
	// Sums let a bucket recheck it without sending it back. One that has none is read.
	Sums string `json:"sums,omitempty"`
	// Open says that it is a seal of an upload that may go on, even while it is published.
	Open bool `json:"open,omitempty"`
}

// ID tells an upload from every other. It is the first word of its Handle.
func (s Staged) ID() string {
	id, _, _ := strings.Cut(s.Handle, " ")
	return id
}
