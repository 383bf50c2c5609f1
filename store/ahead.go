package store

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// aheadPart is how much of an object that is read ahead becomes available at a time.
const aheadPart = 1 << 20

// readAhead is an object that is being downloaded, or has been, before anybody has asked for it.
type readAhead struct {
	kept  context.Context
	data  []byte
	full  []chan struct{} // by part
	ended chan struct{}
	taken atomic.Int64
}

// ReadAhead downloads an object in S3, whose Key is its whole URL, and returns when that has ended. Reads of that version through
// the same [Client] are served from memory as its bytes arrive, until they have taken as many as it has, or ctx ends.
// If the download fails, they ask the store, and so meet the error themselves.
//
// Once asking has ended, no more requests are sent. The download then ends if it needs another.
func ReadAhead(ctx, asking context.Context, o Object) {
	s, _ := Open(ctx, o.Key)
	b, ok := s.(*bucket)
	if !ok || o.Size == 0 || o.Version == "" {
		return
	}
	a := &readAhead{kept: ctx, data: make([]byte, o.Size), ended: make(chan struct{})}
	defer close(a.ended)
	parts := slices.Collect(slices.Chunk(a.data, aheadPart))
	for range parts {
		a.full = append(a.full, make(chan struct{}))
	}
	held := &b.client.ahead
	held.Store(o, a)
	context.AfterFunc(ctx, func() { held.CompareAndDelete(o, a) })
	coming := a.full
	r := b.rangedRead(Object{Size: o.Size, Version: o.Version}, parts, 0, func([]byte) {
		close(coming[0])
		coming = coming[1:]
	})
	downloading, giveUp := context.WithCancel(ctx)
	defer giveUp()
	r.get = func(ctx context.Context, in *s3.GetObjectInput, options ...func(*s3.Options)) (*s3.GetObjectOutput, error) {
		if asking.Err() != nil {
			giveUp()
			return nil, asking.Err()
		}
		return b.api.GetObject(ctx, in, options...)
	}
	_ = r.run(downloading)
}

// takeAhead returns a range of an object that is read ahead, or nil.
func (b *bucket) takeAhead(ctx context.Context, o Object, from, to int64) []byte {
	o.Key = b.URL(o.Key)
	held, ok := b.client.ahead.Load(o)
	if !ok || from < 0 || to > o.Size {
		return nil
	}
	a := held.(*readAhead)
	if a.kept.Err() != nil {
		return nil
	}
	full := a.full[(to-1)/aheadPart]
	if to-from >= min(aheadPart, o.Size) { // A small piece, such as a footer, comes sooner by a request of its own.
		select {
		case <-full:
		case <-a.ended:
		case <-ctx.Done():
		}
	}
	select {
	case <-full:
	default:
		return nil
	}
	if a.taken.Add(to-from) >= o.Size {
		b.client.ahead.Delete(o)
	}
	return a.data[from:to:to]
}
