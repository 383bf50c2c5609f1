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
	// deliver, if not nil, must succeed before the store is given the part's last byte.
	deliver func() error
}

// A sink is where the parts of one upload go.
type sink interface {
	// write makes a part durable. Calls run concurrently, in any order.
	write(ctx context.Context, p part) error
	// truncate keeps only the first parts, which have this size. No write is running.
	truncate(parts int, size int64) error
	// handle names the parts written, for Publish.
	handle() string
	// remove gives the parts up, as far as it can and without waiting for S3: Discard gets the rest.
	remove()
}

// upload cuts what is written into parts and hands them to a sink in the
// background. The first error sticks, as the cause of ctx.
//
// A request that was sent whole may take effect long after it is cancelled, and S3 wants
// consecutive part numbers. So a cut is made at a part that was never sent whole, and
// all that follows becomes one part with that number. Later parts are not published.
type upload struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	budget  *budget
	sink    sink
	key     string
	hash    *xxh3.Hasher
	size    int64
	filling part
	sending sync.WaitGroup
	ended   sync.Once

	// open is a child of ctx that a cut ends.
	open    context.Context
	stop    context.CancelCauseFunc
	cut     sync.Once
	resumed bool
	mu      sync.Mutex
	sent    []*sentPart
}

// A sentPart is what a cut needs to know of a part.
type sentPart struct {
	end       int64
	hash      xxh3.Hasher // up to the end
	cancel    context.CancelFunc
	delivered bool
}

var errUploadEnded = errors.New("the upload has ended")

func newUpload(ctx context.Context, c *Client, key string, to sink) *upload {
	ctx, cancel := context.WithCancelCause(ctx)
	u := &upload{ctx: ctx, cancel: cancel, budget: c.budget.Load(), sink: to, key: key, hash: xxh3.New()}
	u.open, u.stop = context.WithCancelCause(ctx)
	return u
}

func (u *upload) Write(p []byte) (int, error) {
	written := 0
	for written < len(p) && u.open.Err() == nil {
		used := int(u.size % chunkSize)
		if used == 0 {
			u.filling.data = append(u.filling.data, chunks.Get().(*[chunkSize]byte)[:0])
		}
		piece := p[written:min(len(p), written+chunkSize-used)]
		last := &u.filling.data[len(u.filling.data)-1]
		*last = append(*last, piece...)
		_, _ = u.hash.Write(piece) // never fails
		written += len(piece)
		u.size += int64(len(piece))
		if u.size-u.filling.offset == u.budget.partSize && !u.resumed {
			u.send()
		}
	}
	return written, context.Cause(u.open)
}

// send hands the current part over, once the client has room for it.
func (u *upload) send() {
	p := u.filling
	u.filling = part{index: p.index + 1, offset: u.size}
	if u.budget.parts.take(u.open, false) != nil {
		return
	}
	ctx := u.track(&p)
	u.sending.Go(func() {
		defer u.budget.parts.give()
		if err := u.sink.write(ctx, p); err != nil && ctx.Err() == nil {
			u.cancel(err)
		}
		for _, chunk := range p.data {
			chunks.Put((*[chunkSize]byte)(chunk[:chunkSize]))
		}
	})
}

// track notes a part for Cut, and returns the context to send it with.
func (u *upload) track(p *part) context.Context {
	u.mu.Lock()
	defer u.mu.Unlock()
	ctx, cancel := context.WithCancel(u.ctx)
	sent := &sentPart{end: u.size, hash: *u.hash, cancel: cancel}
	p.deliver = func() error {
		u.mu.Lock()
		defer u.mu.Unlock()
		sent.delivered = true
		return ctx.Err()
	}
	if u.open.Err() == nil {
		u.sent = append(u.sent, sent)
	} else {
		cancel()
	}
	return ctx
}

func (u *upload) Cut() {
	u.cut.Do(func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if first := slices.IndexFunc(u.sent, func(p *sentPart) bool { return !p.delivered }); first >= 0 {
			for _, p := range u.sent[first:] {
				p.cancel()
			}
			u.sent = u.sent[:first]
		}
		// A short part is the last, so the upload is all but finished.
		if n := len(u.sent); n == 0 || u.sent[n-1].end == int64(n)*u.budget.partSize {
			u.stop(ErrCut)
		}
	})
}

func (u *upload) Resume() (kept int64, err error) {
	u.Cut()
	u.sending.Wait()
	if err := context.Cause(u.ctx); err != nil {
		return 0, err
	}
	u.size, u.hash, u.open, u.resumed = 0, xxh3.New(), u.ctx, true
	if n := len(u.sent); n > 0 {
		u.size, u.hash = u.sent[n-1].end, &u.sent[n-1].hash
	}
	u.filling = part{index: len(u.sent), offset: u.size}
	return u.size, u.sink.truncate(len(u.sent), u.size)
}

func (u *upload) Finish() (Staged, error) {
	if len(u.filling.data) > 0 || u.size == 0 {
		u.send()
	}
	u.sending.Wait()
	if err := context.Cause(u.ctx); err != nil {
		u.Abort()
		return Staged{}, err
	}
	if u.open.Err() != nil {
		return Staged{}, context.Cause(u.open)
	}
	u.ended.Do(func() { u.cancel(errUploadEnded) })
	return Staged{Key: u.key, Size: u.size, Hash: hashText(u.hash), Handle: u.sink.handle()}, nil
}

func (u *upload) Abort() {
	u.ended.Do(func() {
		u.cancel(errUploadEnded)
		u.sending.Wait()
		u.filling.data = nil
		u.sink.remove()
	})
}
