package store

import (
	"context"
	"slices"
	"sync/atomic"
)

// aheadPart is how much of an object that is read ahead becomes available at a time.
const aheadPart = 1 << 20

// readAhead is an object that is being downloaded, or has been, before anybody has asked for it.
type readAhead struct {
	data   []byte
	full   []chan struct{} // by part
	ended  chan struct{}
	copied atomic.Int64
}

// ReadAhead downloads an object in S3, whose Key is its whole URL, and returns when that has ended. Reads of that version through
// the same [Client] are served from memory as its bytes arrive, until they have taken as many as it has, or ctx ends.
// If the download fails, they ask the store, and so meet the error themselves.
func ReadAhead(ctx context.Context, o Object) {
	s, _ := Open(ctx, o.Key)
	b, ok := s.(*bucket)
	if !ok || o.Size == 0 || o.Version == "" {
		return
	}
	a := &readAhead{data: make([]byte, o.Size), ended: make(chan struct{})}
	defer close(a.ended)
	parts := slices.Collect(slices.Chunk(a.data, aheadPart))
	for range parts {
		a.full = append(a.full, make(chan struct{}))
	}
	held := &b.client.ahead
	held.Store(o, a)
	context.AfterFunc(ctx, func() { held.Delete(o) })
	_ = b.download(ctx, Object{Size: o.Size, Version: o.Version}, parts, 0, func(part int) { close(a.full[part]) })
}

// copyAhead fills p from an object that is read ahead, and reports whether it could.
func (b *bucket) copyAhead(ctx context.Context, o Object, p []byte, offset int64) bool {
	o.Key = b.URL(o.Key)
	held, ok := b.client.ahead.Load(o)
	if !ok || offset < 0 || offset+int64(len(p)) > o.Size {
		return false
	}
	a := held.(*readAhead)
	full := a.full[(offset+int64(len(p))-1)/aheadPart]
	if len(p) >= aheadPart { // Less, such as a footer, comes sooner by a request of its own.
		select {
		case <-full:
		case <-a.ended:
		case <-ctx.Done():
		}
	}
	select {
	case <-full:
	default:
		return false
	}
	if a.copied.Add(int64(copy(p, a.data[offset:]))) >= o.Size {
		b.client.ahead.Delete(o)
	}
	return true
}
