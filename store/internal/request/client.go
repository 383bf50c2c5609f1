// Package request sends the requests of one process's stores. It keeps them within the process's limits, repeats
// those that fail, hedges those that are slow, and counts them. It knows nothing of S3's API.
package request

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lockstep/internal/spent"
	"lockstep/internal/watchdog"
	"lockstep/store/contract"
)

// A Client is what the stores of one process share. store.Client is its public face.
type Client struct {
	Budget atomic.Pointer[Budget]
	// transport is set by the first bucket that is opened.
	transport       atomic.Pointer[http.Transport]
	openConnections atomic.Int64
	roundTrip       atomic.Int64 // the shortest that a handshake took, as a time.Duration

	Reads, Writes, Lists, retries, BytesRead, BytesWritten, bytesResent atomic.Int64

	accessMu sync.Mutex
	access   contract.Access

	contact contact
	gauge   gauge
	jitter  *jitter
	Ahead   sync.Map // of *readAhead, by Object with its whole URL

	// The kinds of request to S3.
	Reading, Listing, Writing *Kind
	Uploading                 *Kind // a write with a large body
	UploadingAlone            *Kind // the same, if it must not be sent twice
	Settling                  *Kind // the store may have much to do before it answers
	SettlingAlone             *Kind // the same, with a hedge that costs more tokens than there are
	Copying                   *Kind // it has a whole span to read and to write
	CopyingLess               *Kind // a file's last span, beside which the whole ones would all seem overdue
}

const (
	defaultConnections  = 32
	defaultUploadMemory = 128 << 20
	// A part is what the link carries in partTime. Shorter parts would take more than a worker's
	// share of S3's 3,500 writes a second, and longer ones would cost more to send again.
	partTime = 700 * time.Millisecond
	// ChunkSize is the unit in which a part is buffered, so that a small file takes little memory.
	ChunkSize = 256 << 10
	// SmallestPart is S3's least. With its most of 10,000 parts, an object can have 48 GiB.
	SmallestPart = 5 << 20
	// ConnectionRate is the bytes a second of one connection to S3.
	ConnectionRate = 80e6
	// fastestWriter is about the bytes a second that the largest function encodes.
	fastestWriter = 3 * ConnectionRate
	// LargestPart is what one connection carries in partTime, however fast the link.
	LargestPart = 52 << 20
	// defaultPart is for a link whose rate is not known.
	defaultPart = 16 << 20
	// SpanSize is how much of a file one copy rechecks. It takes S3 1.3 s. Smaller spans would be held up by its limit on writes instead.
	SpanSize = 96 << 20
)

// Budget enforces Limits.
type Budget struct {
	Connections   PrioritySemaphore
	Parts         PrioritySemaphore   // of uploads, that are being sent
	PartBytes     *semaphore.Weighted // of those
	PartSize      int64               // a multiple of ChunkSize
	LongestPart   int64               // the same, for an upload that is flushed
	LongestSealed int64               // the same, for one that is sealed
	Lanes         PrioritySemaphore   // for the parts of those: a few fill the link, and more would only delay the first
	OnePart       bool                // is all that there is memory for, so none is filled while one is sent
	FlushInterval time.Duration
	turns         turns
	rate          float64 // of the link, or zero
}

// usableRate is the most bytes a second that one request can count on.
func (b *Budget) usableRate() float64 { return min(cmp.Or(b.rate, ConnectionRate), ConnectionRate) }

// NewClient returns a Client that has sent no request.
func NewClient(l contract.Limits) *Client {
	c := &Client{jitter: newJitter(rand.Uint64()), access: contract.Access{Regions: map[string]string{}}}
	reads, writes := &window{turn: newPrioritySemaphore(1)}, &window{turn: newPrioritySemaphore(1)}
	newKind := func(w *window, counter *atomic.Int64, usualWait, leastSilence time.Duration, hedgeTokens float64) *Kind {
		return &Kind{client: c, window: w, counter: counter, UsualWait: usualWait, leastSilence: leastSilence, hedgeTokens: hedgeTokens}
	}
	c.Reading = newKind(reads, &c.Reads, 65*time.Millisecond, 4*time.Second, 1)
	c.Listing = newKind(reads, &c.Lists, 130*time.Millisecond, 4*time.Second, 1)
	c.Writing = newKind(writes, &c.Writes, 100*time.Millisecond, 4*time.Second, 1)
	c.Uploading = newKind(writes, &c.Writes, 65*time.Millisecond, 10*time.Second, 2)
	c.UploadingAlone = newKind(writes, &c.Writes, c.Uploading.UsualWait, LongestSilence, mostTokens+1)
	c.Settling = newKind(writes, &c.Writes, 165*time.Millisecond, 10*time.Second, 1)
	c.SettlingAlone = newKind(writes, &c.Writes, c.Settling.UsualWait, c.Settling.leastSilence, mostTokens+1)
	c.Copying = newKind(writes, &c.Writes, Seconds(SpanSize/ConnectionRate), LongestSilence, 1)
	c.CopyingLess = newKind(writes, &c.Writes, c.Copying.UsualWait, LongestSilence, 1)
	c.SetLimits(l)
	return c
}

// SetLimits implements store.Client.SetLimits, which documents it.
func (c *Client) SetLimits(l contract.Limits) {
	connections, memory := cmp.Or(l.Connections, defaultConnections), cmp.Or(l.UploadMemory, defaultUploadMemory)
	// There is memory for two parts to be sent while a third is filled.
	size := min(cmp.Or(int64(float64(l.LinkRate)*partTime.Seconds()), defaultPart), LargestPart)
	// Where writes are scarce, a part must have what the link carries until the next may go.
	size = min(max(size, int64(min(float64(l.LinkRate), fastestWriter)*l.WriteInterval.Seconds())), memory/3)
	size = max(size-size%ChunkSize, SmallestPart)
	longest := size + (LeastFlushed(size)+ChunkSize-1)/ChunkSize*ChunkSize
	if longest > memory/3 {
		longest = size
	}
	sealed := longest
	if memory >= 3*SmallestPart {
		sealed = max(longest, 2*SmallestPart, min(2*size, memory/3/ChunkSize*ChunkSize)) // so that a wave and its seal are one write
	}
	lanes := connections
	if l.LinkRate > 0 {
		lanes = 1 + int(math.Ceil(2*float64(l.LinkRate)/ConnectionRate))
	}
	if l.LinkRate > 0 && 2*l.LinkRate < SmallestPart { // The wait between two parts is nothing beside the seconds that each takes.
		lanes = 1
	}
	c.Reading.window.open(cmp.Or(float64(l.Window), math.Inf(1)))
	c.Writing.window.open(cmp.Or(float64(l.Window), math.Inf(1)))
	c.Budget.Store(&Budget{
		Connections: newPrioritySemaphore(connections),
		Parts:       newPrioritySemaphore(min(connections/2, int(memory/size)-1)), PartSize: size,
		PartBytes: semaphore.NewWeighted(max(memory-longest, sealed)), LongestPart: longest,
		LongestSealed: sealed, Lanes: newPrioritySemaphore(lanes),
		OnePart: memory < 2*size, FlushInterval: l.FlushInterval, rate: float64(l.LinkRate),
		turns: turns{interval: l.WriteInterval, first: newPrioritySemaphore(1)},
	})
}

// LeastFlushed returns the fewest bytes that are worth a request before their part is full.
func LeastFlushed(partSize int64) int64 { return max(partSize/3, SmallestPart) }

func (k *Kind) activity() spent.Activity {
	switch c := k.client; k {
	case c.Uploading, c.UploadingAlone:
		return spent.Upload
	case c.Reading:
		return spent.Download
	default:
		return spent.Request
	}
}

// WritingOf returns the kind of a request that sends body.
func (c *Client) WritingOf(body [][]byte) *Kind {
	if TotalSize(body) > ChunkSize {
		return c.Uploading
	}
	return c.Writing
}

type clientKey struct{}

// WithClient returns a context with which [Open] opens stores of c.
func WithClient(ctx context.Context, c *Client) context.Context {
	return context.WithValue(ctx, clientKey{}, c)
}

// ClientOf returns the Client that ctx carries, or else a new one with the default limits.
func ClientOf(ctx context.Context) *Client {
	if c, ok := ctx.Value(clientKey{}).(*Client); ok {
		return c
	}
	return NewClient(contract.Limits{})
}

// Requests implements store.Client.Requests, which documents it.
func (c *Client) Requests() contract.Counts {
	return contract.Counts{
		Reads: c.Reads.Load(), Writes: c.Writes.Load(), Lists: c.Lists.Load(), Retries: c.retries.Load(),
		BytesRead: c.BytesRead.Load(), BytesWritten: c.BytesWritten.Load(), BytesResent: c.bytesResent.Load(),
	}
}

// WithFile runs f as one counted request to a directory, holding one open file.
func (c *Client) WithFile(ctx context.Context, counter *atomic.Int64, f func() error) error {
	connections := c.Budget.Load().Connections
	if err := connections.Take(ctx, false); err != nil {
		return err
	}
	defer connections.Give()
	counter.Add(1)
	defer spent.On(ctx, spent.Disk)()
	err := f()
	if err == nil {
		watchdog.Feed(ctx)
	}
	return err
}

// IsTransferring implements store.Client.IsTransferring, which documents it.
func (c *Client) IsTransferring() bool {
	return c.Reading.running.Load()+c.Uploading.running.Load()+c.UploadingAlone.running.Load() > 0
}
