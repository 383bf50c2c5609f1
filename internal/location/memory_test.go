package location_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"lockstep/store"
)

// bucket is a model of S3.
type bucket struct {
	store.Store // for the methods that nothing here calls

	// Callers come one at a time, but the race detector cannot always tell.
	mu      sync.Mutex
	objects map[string]*version
	uploads map[string]*upload // by handle
	writes  int
	// fences counts the times that they were closed. A fence is the count at which it was opened.
	fences int
	// exactKeys makes it list uploads as MinIO does.
	exactKeys bool
	// idFormat makes a name of a number, if it is set.
	idFormat string
}

type version struct {
	data []byte
	name string
}

func newBucket() *bucket {
	return &bucket{objects: map[string]*version{}, uploads: map[string]*upload{}}
}

func (b *bucket) newName() string {
	b.writes++
	return fmt.Sprintf(cmp.Or(b.idFormat, "%06d"), b.writes)
}

func (b *bucket) URL(key string) string { return "model://out/" + key }

func (b *bucket) List(_ context.Context, prefix string) (objects []store.Object, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(b.objects)) {
		if v := b.objects[key]; strings.HasPrefix(key, prefix) {
			objects = append(objects, store.Object{Key: key, Size: int64(len(v.data)), Version: v.name})
		}
	}
	return objects, nil
}

func (b *bucket) Get(_ context.Context, key string) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.objects[key] == nil {
		return nil, store.ErrNotFound
	}
	return b.objects[key].data, nil
}

func (b *bucket) Put(_ context.Context, key string, parts ...[]byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.objects[key] = &version{slices.Concat(parts...), b.newName()}
	return nil
}

func (b *bucket) Create(_ context.Context, key string, data []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch v := b.objects[key]; {
	case v == nil:
		b.objects[key] = &version{data, b.newName()}
		return nil
	case bytes.Equal(v.data, data):
		return nil
	}
	return store.ErrExists
}

func (b *bucket) Remove(ctx context.Context, keys []string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, key := range keys {
		if err := b.pass(ctx); err != nil {
			return err
		}
		delete(b.objects, key)
	}
	return nil
}

func (b *bucket) RemoveVersion(ctx context.Context, o store.Object) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.pass(ctx); err != nil {
		return err
	}
	if v := b.objects[o.Key]; v != nil && v.name != o.Version {
		return store.ErrChanged
	}
	delete(b.objects, o.Key)
	return nil
}

type fenceKey struct{}

var errFenceClosed = errors.New("the fence is closed")

func (b *bucket) WithFence(ctx context.Context, lookAndRemove func(context.Context) error) (err error) {
	for err = errFenceClosed; errors.Is(err, errFenceClosed); {
		b.mu.Lock()
		fence := b.fences
		b.mu.Unlock()
		err = lookAndRemove(context.WithValue(ctx, fenceKey{}, fence))
	}
	return err
}

func (b *bucket) CloseFences(context.Context) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fences++
	return nil
}

func (b *bucket) pass(ctx context.Context) error {
	if fence, ok := ctx.Value(fenceKey{}).(int); ok && fence != b.fences {
		return errFenceClosed
	}
	return nil
}

// sealing is what a coordinator never does with an upload.
type sealing interface {
	ExpectSeals()
	CanSeal(int) bool
	Seal(bool) func() (store.Staged, error)
}

type upload struct {
	bytes.Buffer
	sealing
	in          *bucket
	key, handle string
	// conflicts is set once its key has held an object. S3 then never completes it.
	conflicts bool
}

func (b *bucket) Stage(_ context.Context, key string) (store.Upload, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	u := &upload{in: b, key: key, handle: b.newName(), conflicts: b.objects[key] != nil}
	b.uploads[u.handle] = u
	return u, nil
}

func (u *upload) Flush() {}

func (u *upload) Abort() {}

func (u *upload) Finish() (store.Staged, error) {
	u.in.mu.Lock()
	defer u.in.mu.Unlock()
	if u.in.uploads[u.handle] == nil {
		return store.Staged{}, store.ErrNotFound
	}
	return store.Staged{Key: u.key, Size: int64(u.Len()), Hash: store.Hash(u.Bytes()), Handle: u.handle}, nil
}

func (b *bucket) Publish(_ context.Context, s store.Staged) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch v, u := b.objects[s.Key], b.uploads[s.Handle]; {
	case v != nil && v.name == s.Handle:
		return nil
	case v != nil:
		return store.ErrExists
	case u == nil, u.conflicts:
		return store.ErrNotFound
	default:
		b.objects[s.Key] = &version{u.Bytes(), s.Handle}
		delete(b.uploads, s.Handle)
		for _, other := range b.uploads {
			other.conflicts = other.conflicts || other.key == s.Key
		}
		return nil
	}
}

func (b *bucket) ListStaged(_ context.Context, prefix string) (uploads []store.Staged, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, handle := range slices.Sorted(maps.Keys(b.uploads)) {
		if key := b.uploads[handle].key; key == prefix || !b.exactKeys && strings.HasPrefix(key, prefix) {
			uploads = append(uploads, store.Staged{Key: key, Handle: handle})
		}
	}
	return uploads, nil
}

func (b *bucket) Discard(_ context.Context, uploads []store.Staged) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, u := range uploads {
		delete(b.uploads, u.Handle)
	}
	return nil
}

func (b *bucket) CheckStaged(_ context.Context, s store.Staged) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch v, u := b.objects[s.Key], b.uploads[s.Handle]; {
	case u != nil && store.Hash(u.Bytes()) != s.Hash:
		return store.ErrDamaged
	case u == nil && (v == nil || v.name != s.Handle):
		return store.ErrNotFound
	}
	return nil
}

func (b *bucket) Sync(context.Context, string) error { return nil }
