package backend

import (
	"cmp"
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
	// Handle names the first parts, which have been written, for Publish.
	Handle(parts int) string
	// LeastPart is the size below which a part must be the last.
	LeastPart() int64
	// Remove gives the parts up, as far as it can and without waiting for S3: Discard gets the rest.
	Remove()
}

// A Summer takes the Sums of an upload, beside the sending of its parts.
type Summer interface {
	// Add takes the next part, which is in use until the channel is closed.
	Add(data [][]byte) <-chan struct{}
	// SoFar returns a function that waits for the Sums of the parts that have been added until now.
	SoFar() func() string
}

// Upload cuts what is written into parts and hands them to a sink in the
// background. The first error sticks, as the cause of ctx.
type Upload struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	client  *request.Client
	budget  *request.Budget
	Sink    sink
	key     string
	hash    *xxh3.Hasher
	sums    Summer // or nil
	sending sync.WaitGroup
	ended   sync.Once

	mu                    sync.Mutex // for the rest, which a flush that was put off changes too
	size                  int64
	filling               Part
	flushed, expectsSeals bool // at any time
	// No flush or seal sends a part before due. putOff says that a flush waits for that time.
	due    time.Time
	putOff bool
	// latest is the last part that was cut off, and firstSeal the last of the first seal.
	latest, firstSeal *transfer
	full              bool // after the last seal
}

// A transfer is the sending of a part.
type transfer struct {
	started chan struct{}
	ended   chan struct{} // closed once those before it have ended too
	durable bool          // with all before it
}

var (
	errUploadEnded = errors.New("the upload has ended")
	errAfterLast   = errors.New("the upload has had its last seal")
)

// NewUpload returns an Upload that sends its parts to a sink. sums may be nil.
func NewUpload(ctx context.Context, c *request.Client, key string, to sink, sums Summer) contract.Upload {
	ctx, cancel := context.WithCancelCause(ctx)
	return &Upload{ctx: ctx, cancel: cancel, client: c, budget: c.Budget.Load(), Sink: to, sums: sums, key: key, hash: xxh3.New()}
}

func (u *Upload) Write(p []byte) (int, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.full {
		return 0, cmp.Or(context.Cause(u.ctx), errAfterLast)
	}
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
		if size, at := u.fullPart(); u.buffered() >= at {
			u.send(size, 0)
		}
	}
	return written, context.Cause(u.ctx)
}

func (u *Upload) buffered() int64 { return u.size - u.filling.Offset }

// fullPart returns the size of the part that is cut off whenever so many bytes are buffered. Both are whole chunks.
// A writer that flushes or seals comes in spurts, and the rest of one that was too small for that would wait for all
// of the next. So its part is cut off only if that leaves enough, as far as there is memory.
func (u *Upload) fullPart() (size, at int64) {
	switch b := u.budget; {
	case u.expectsSeals:
		return min(b.PartSize, max(b.LongestSealed-request.SmallestPart, request.SmallestPart)), b.LongestSealed
	case u.flushed:
		return b.PartSize, b.LongestPart
	default:
		return b.PartSize, b.PartSize
	}
}

// bufferedAfter returns the fewest bytes that can be buffered once so many more have been written.
func (u *Upload) bufferedAfter(more int64) int64 {
	size, at := u.fullPart()
	switch all := u.buffered() + more; {
	case u.putOff: // That flush may take them all at any moment.
		return 0
	case all < at:
		return all
	default:
		return at - size + (all-at)%size
	}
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
		u.send(u.buffered(), 0)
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

// send hands over a part of some size, once the client has room for it, to be sent after a delay. That is whole chunks, or all that is buffered.
func (u *Upload) send(size int64, delay time.Duration) {
	p, n := u.filling, (size+request.ChunkSize-1)/request.ChunkSize
	u.filling = Part{Index: p.Index + 1, Offset: p.Offset + size, Data: slices.Clone(p.Data[n:])}
	p.Data = p.Data[:n]
	before, t := u.latest, &transfer{started: make(chan struct{}), ended: make(chan struct{})}
	u.latest = t
	start := time.Now().Add(delay)
	if !u.takeRoom(size) {
		close(t.started)
		close(t.ended)
		return
	}
	u.due = time.Now().Add(max(max(time.Until(start), 0)+u.budget.FlushInterval, time.Until(u.due)))
	var summed <-chan struct{}
	if u.sums != nil {
		summed = u.sums.Add(p.Data)
	}
	inLane := u.expectsSeals
	u.sending.Go(func() {
		defer close(t.ended)
		if before != nil {
			<-before.started
		}
		err := u.write(p, t, start, inLane)
		if err != nil {
			u.cancel(err)
		}
		if summed != nil {
			<-summed
		}
		for _, chunk := range p.Data {
			Chunks.Put((*[request.ChunkSize]byte)(chunk[:request.ChunkSize]))
		}
		u.budget.PartBytes.Release(size)
		u.budget.Parts.Give()
		t.durable = err == nil && (before == nil || before.wait())
	})
	if u.budget.OnePart {
		u.sending.Wait()
	}
}

func (u *Upload) takeRoom(size int64) bool {
	if u.budget.Parts.Take(u.ctx, false) != nil {
		return false
	}
	if u.budget.PartBytes.Acquire(u.ctx, size) != nil {
		u.budget.Parts.Give()
		return false
	}
	return true
}

func (u *Upload) write(p Part, t *transfer, start time.Time, inLane bool) (err error) {
	if delay := time.Until(start); delay > 0 {
		err = request.Sleep(u.ctx, delay)
	}
	if err == nil && inLane {
		var leave func()
		if leave, err = u.client.EnterLane(u.ctx, u.budget); err == nil {
			defer leave()
		}
	}
	if close(t.started); err != nil {
		return err
	}
	return u.Sink.Write(u.ctx, p)
}

func (t *transfer) wait() (durable bool) {
	<-t.ended
	return t.durable
}

func (u *Upload) ExpectSeals() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.expectsSeals = true
}

func (u *Upload) CanSeal(more int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	size := u.bufferedAfter(int64(more))
	return !u.full && size >= u.Sink.LeastPart() && (size >= request.LargestPart || time.Until(u.due) <= u.budget.FlushInterval)
}

func (u *Upload) Seal(last bool) func() (contract.Staged, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	wait := u.seal(last)
	u.firstSeal = cmp.Or(u.firstSeal, u.latest)
	return wait
}

func (u *Upload) seal(last bool) func() (contract.Staged, error) {
	u.full = u.full || last
	if u.buffered() > 0 || u.latest == nil {
		delay := time.Until(u.due)
		if u.full = u.full || u.buffered() < u.Sink.LeastPart(); u.full || u.buffered() >= request.LargestPart {
			delay = 0
		}
		if u.ctx.Err() != nil { // Abort has dropped what was buffered.
			return func() (contract.Staged, error) { return contract.Staged{}, context.Cause(u.ctx) }
		}
		u.send(u.buffered(), delay)
	}
	t, parts, sums := u.latest, u.filling.Index, func() string { return "" }
	staged := contract.Staged{Key: u.key, Size: u.size, Hash: contract.HashText(u.hash), Open: !u.full}
	if u.sums != nil && u.size > smallObject {
		sums = u.sums.SoFar()
	}
	return sync.OnceValues(func() (contract.Staged, error) {
		if !t.wait() {
			return contract.Staged{}, context.Cause(u.ctx)
		}
		staged.Handle, staged.Sums = u.Sink.Handle(parts), sums()
		return staged, nil
	})
}

func (u *Upload) Finish() (contract.Staged, error) {
	u.mu.Lock()
	wait := u.seal(true)
	u.mu.Unlock()
	staged, err := wait()
	if err = cmp.Or(context.Cause(u.ctx), err); err != nil {
		u.Abort()
		return contract.Staged{}, err
	}
	u.ended.Do(func() { u.cancel(errUploadEnded) })
	return staged, nil
}

func (u *Upload) Abort() {
	u.ended.Do(func() {
		u.cancel(errUploadEnded)
		u.mu.Lock()
		u.filling.Data = nil
		sealed := u.firstSeal
		u.mu.Unlock()
		if u.sending.Wait(); sealed == nil || !sealed.wait() {
			u.Sink.Remove()
		}
	})
}
