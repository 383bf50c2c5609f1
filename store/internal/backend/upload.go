package backend

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

// Chunks is a pool of buffers.
var Chunks = sync.Pool{New: func() any { return new([request.ChunkSize]byte) }}

// A Part is one piece of an upload.
type Part struct {
	Index  int
	Offset int64
	Data   [][]byte
}

// A sink is where the parts of one upload go.
type sink interface {
	// Write makes a part durable. Calls run concurrently, in any order.
	Write(ctx context.Context, p Part) error
	// Handle names the parts written, for Publish.
	Handle() string
	// Remove gives the parts up, as far as it can and without waiting for S3: Discard gets the rest.
	Remove()
}

// A Summer takes the Sums of an upload, beside the sending of its parts.
type Summer interface {
	// Add takes the next part, which is in use until the channel is closed.
	Add(data [][]byte) <-chan struct{}
	// Finish is for when the last part has been summed.
	Finish() string
}

// Upload cuts what is written into parts and hands them to a sink in the
// background. The first error sticks, as the cause of ctx.
type Upload struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	budget  *request.Budget
	Sink    sink
	key     string
	hash    *xxh3.Hasher
	sums    Summer // or nil
	sending sync.WaitGroup
	ended   sync.Once

	mu      sync.Mutex // for the rest, which a flush that was put off changes too
	size    int64
	filling Part
	flushed bool // at any time
	// No flush sends a part before due. putOff says that one waits for that time.
	due    time.Time
	putOff bool
}

var errUploadEnded = errors.New("the upload has ended")

// NewUpload returns an Upload that sends its parts to a sink. sums may be nil.
func NewUpload(ctx context.Context, c *request.Client, key string, to sink, sums Summer) contract.Upload {
	ctx, cancel := context.WithCancelCause(ctx)
	return &Upload{ctx: ctx, cancel: cancel, budget: c.Budget.Load(), Sink: to, sums: sums, key: key, hash: xxh3.New()}
}

func (u *Upload) Write(p []byte) (int, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	written := 0
	for written < len(p) && u.ctx.Err() == nil {
		used := int((u.size - u.filling.Offset) % request.ChunkSize)
		if used == 0 {
			u.filling.Data = append(u.filling.Data, Chunks.Get().(*[request.ChunkSize]byte)[:0])
		}
		piece := p[written:min(len(p), written+request.ChunkSize-used)]
		last := &u.filling.Data[len(u.filling.Data)-1]
		*last = append(*last, piece...)
		_, _ = u.hash.Write(piece) // never fails
		written += len(piece)
		u.size += int64(len(piece))
		if u.isFull() {
			u.send(u.budget.PartSize)
		}
	}
	return written, context.Cause(u.ctx)
}

func (u *Upload) buffered() int64 { return u.size - u.filling.Offset }

// isFull reports whether a part must be cut off. A writer that flushes comes in spurts, and the rest of one that
// was too small to flush would wait for all of the next. So its part is cut off only if that leaves enough.
func (u *Upload) isFull() bool {
	if u.flushed {
		return u.buffered() == u.budget.LongestPart
	}
	return u.buffered() == u.budget.PartSize
}

func (u *Upload) Flush() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.flushed = true
	u.flush()
}

// flush never makes the writer wait for its turn. What is written meanwhile goes into the same part.
func (u *Upload) flush() {
	switch wait := time.Until(u.due); {
	case u.putOff || u.ctx.Err() != nil || u.buffered() < request.LeastFlushed(u.budget.PartSize):
	case wait <= 0:
		u.send(u.buffered())
	default:
		u.putOff = true
		time.AfterFunc(wait, func() {
			u.mu.Lock()
			defer u.mu.Unlock()
			u.putOff = false
			u.flush()
		})
	}
}

// send hands over a part of some size, once the client has room for it. That is whole chunks, or all that is buffered.
func (u *Upload) send(size int64) {
	p, n := u.filling, (size+request.ChunkSize-1)/request.ChunkSize
	u.filling = Part{Index: p.Index + 1, Offset: p.Offset + size, Data: slices.Clone(p.Data[n:])}
	p.Data = p.Data[:n]
	if u.budget.Parts.Take(u.ctx, false) != nil {
		return
	}
	if u.budget.PartBytes.Acquire(u.ctx, size) != nil {
		u.budget.Parts.Give()
		return
	}
	u.due = time.Now().Add(u.budget.FlushInterval)
	var summed <-chan struct{}
	if u.sums != nil {
		summed = u.sums.Add(p.Data)
	}
	u.sending.Go(func() {
		defer u.budget.Parts.Give()
		defer u.budget.PartBytes.Release(size)
		if err := u.Sink.Write(u.ctx, p); err != nil {
			u.cancel(err)
		}
		if summed != nil {
			<-summed
		}
		for _, chunk := range p.Data {
			Chunks.Put((*[request.ChunkSize]byte)(chunk[:request.ChunkSize]))
		}
	})
	if u.budget.OnePart {
		u.sending.Wait()
	}
}

func (u *Upload) Finish() (contract.Staged, error) {
	u.mu.Lock()
	if len(u.filling.Data) > 0 || u.size == 0 {
		u.send(u.buffered())
	}
	u.mu.Unlock()
	u.sending.Wait()
	if err := context.Cause(u.ctx); err != nil {
		u.Abort()
		return contract.Staged{}, err
	}
	u.ended.Do(func() { u.cancel(errUploadEnded) })
	staged := contract.Staged{Key: u.key, Size: u.size, Hash: contract.HashText(u.hash), Handle: u.Sink.Handle()}
	if u.sums != nil && u.size > smallObject {
		staged.Sums = u.sums.Finish()
	}
	return staged, nil
}

func (u *Upload) Abort() {
	u.ended.Do(func() {
		u.cancel(errUploadEnded)
		u.mu.Lock()
		u.filling.Data = nil
		u.mu.Unlock()
		u.sending.Wait()
		u.Sink.Remove()
	})
}
