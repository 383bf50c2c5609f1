package s3store

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/store/contract"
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
	// unwatch makes kept let go of it.
	unwatch func() bool
}

// ReadAhead implements store.ReadAhead, which documents it.
func ReadAhead(ctx, asking context.Context, o contract.Object) {
	location, inS3 := strings.CutPrefix(o.Key, "s3://")
	if !inS3 {
		return
	}
	s, _ := Open(ctx, location)
	b, ok := s.(*Bucket)
	if !ok || o.Size == 0 || o.Version == "" {
		return
	}
	a := &readAhead{kept: ctx, data: make([]byte, o.Size), ended: make(chan struct{})}
	defer close(a.ended)
	parts := slices.Collect(slices.Chunk(a.data, aheadPart))
	for range parts {
		a.full = append(a.full, make(chan struct{}))
	}
	held := &b.client.Ahead
	a.unwatch = context.AfterFunc(ctx, func() { held.CompareAndDelete(o, a) })
	if held.Store(o, a); ctx.Err() != nil {
		held.CompareAndDelete(o, a)
	}
	coming := a.full
	r := b.rangedRead(contract.Object{Size: o.Size, Version: o.Version}, parts, 0, func([]byte) {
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
func (b *Bucket) takeAhead(ctx context.Context, o contract.Object, from, to int64) []byte {
	o.Key = b.URL(o.Key)
	held, ok := b.client.Ahead.Load(o)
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
	const unread = 16 // Nobody asks for the few bytes that only say what kind of file it is.
	if a.taken.Add(to-from) >= o.Size-unread {
		b.client.Ahead.Delete(o)
		a.unwatch()
	}
	return a.data[from:to:to]
}
