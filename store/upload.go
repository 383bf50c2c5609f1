package store

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// A part is buffered in chunks, so that a small file takes little memory.
const chunkSize = 256 << 10

var chunks = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// A part is one piece of an upload.
type part struct {
	index  int
	offset int64
	data   [][]byte
}

// A sink is where the parts of one upload go.
type sink interface {
	// write makes a part durable. Calls run concurrently, in any order.
	write(ctx context.Context, p part) error
	// handle names the parts written, for Publish.
	handle() string
	// remove gives the parts up, as far as it can and without waiting for S3: Discard gets the rest.
	remove()
}

// upload cuts what is written into parts and hands them to a sink in the
// background. The first error sticks, as the cause of ctx.
type upload struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	budget  *budget
	sink    sink
	key     string
	hash    *xxh3.Hasher
	sums    *spanSums // or nil
	size    int64
	filling part
	flushed bool // at any time
	sending sync.WaitGroup
	ended   sync.Once
}

var errUploadEnded = errors.New("the upload has ended")

func newUpload(ctx context.Context, c *Client, key string, to sink) *upload {
	ctx, cancel := context.WithCancelCause(ctx)
	return &upload{ctx: ctx, cancel: cancel, budget: c.budget.Load(), sink: to, key: key, hash: xxh3.New()}
}

func (u *upload) Write(p []byte) (int, error) {
	written := 0
	for written < len(p) && u.ctx.Err() == nil {
		used := int((u.size - u.filling.offset) % chunkSize)
		if used == 0 {
			u.filling.data = append(u.filling.data, chunks.Get().(*[chunkSize]byte)[:0])
		}
		piece := p[written:min(len(p), written+chunkSize-used)]
		last := &u.filling.data[len(u.filling.data)-1]
		*last = append(*last, piece...)
		_, _ = u.hash.Write(piece) // never fails
		written += len(piece)
		u.size += int64(len(piece))
		if u.isFull() {
			u.send(u.budget.partSize)
		}
	}
	return written, context.Cause(u.ctx)
}

func (u *upload) buffered() int64 { return u.size - u.filling.offset }

// isFull reports whether a part must be cut off. A writer that flushes comes in spurts, and the rest of one that
// was too small to flush would wait for all of the next. So its part is cut off only if that leaves enough.
func (u *upload) isFull() bool {
	if u.flushed {
		return u.buffered() == u.budget.longestPart
	}
	return u.buffered() == u.budget.partSize
}

// leastFlushed returns the fewest bytes that are worth a request before their part is full.
func leastFlushed(partSize int64) int64 { return max(partSize/3, smallestPart) }

func (u *upload) Flush() {
	if u.flushed = true; u.buffered() >= leastFlushed(u.budget.partSize) {
		u.send(u.buffered())
	}
}

// send hands over a part of some size, once the client has room for it. That is whole chunks, or all that is buffered.
func (u *upload) send(size int64) {
	p, n := u.filling, (size+chunkSize-1)/chunkSize
	u.filling = part{index: p.index + 1, offset: p.offset + size, data: slices.Clone(p.data[n:])}
	p.data = p.data[:n]
	if u.budget.parts.take(u.ctx, false) != nil {
		return
	}
	if u.budget.partBytes.Acquire(u.ctx, size) != nil {
		u.budget.parts.give()
		return
	}
	var summed <-chan struct{}
	if u.sums != nil {
		summed = u.sums.add(p.data)
	}
	u.sending.Go(func() {
		defer u.budget.parts.give()
		defer u.budget.partBytes.Release(size)
		if err := u.sink.write(u.ctx, p); err != nil {
			u.cancel(err)
		}
		if summed != nil {
			<-summed
		}
		for _, chunk := range p.data {
			chunks.Put((*[chunkSize]byte)(chunk[:chunkSize]))
		}
	})
	if u.budget.onePart {
		u.sending.Wait()
	}
}

func (u *upload) Finish() (Staged, error) {
	if len(u.filling.data) > 0 || u.size == 0 {
		u.send(u.buffered())
	}
	u.sending.Wait()
	if err := context.Cause(u.ctx); err != nil {
		u.Abort()
		return Staged{}, err
	}
	u.ended.Do(func() { u.cancel(errUploadEnded) })
	staged := Staged{Key: u.key, Size: u.size, Hash: hashText(u.hash), Handle: u.sink.handle()}
	if u.sums != nil && u.size > smallObject {
		staged.Sums = u.sums.finish()
	}
	return staged, nil
}

func (u *upload) Abort() {
	u.ended.Do(func() {
		u.cancel(errUploadEnded)
		u.sending.Wait()
		u.filling.data = nil
		u.sink.remove()
	})
}
