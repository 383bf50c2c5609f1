package store

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"lockstep/internal/watchdog"
)

// A Client is what the stores of one process share: a budget of connections and
// memory, the connections themselves, the statistics that decide when a request
// is hedged, and the counts of requests. It is safe for concurrent use.
//
// A step's and a plan's context carry their process's Client, so the stores that
// a program opens with it stay within the worker's limits.
type Client struct {
	budget atomic.Pointer[budget]
	// transport is set by the first bucket that is opened.
	transport       atomic.Pointer[http.Transport]
	openConnections atomic.Int64
	roundTrip       atomic.Int64 // the shortest that a handshake took, as a time.Duration

	reads, writes, lists, retries, bytesRead, bytesWritten, bytesResent atomic.Int64

	accessMu sync.Mutex
	access   Access

	contact contact
	ahead   sync.Map // of *readAhead, by Object with its whole URL

	// The kinds of request to S3.
	reading, listing, writing *kind
	uploading                 *kind // a write with a large body
	uploadingAlone            *kind // the same, if it must not be sent twice
	settling                  *kind // the store may have much to do before it answers
	settlingAlone             *kind // the same, with a hedge that costs more tokens than there are
	copying                   *kind // it has a whole span to read and to write
	copyingLess               *kind // a file's last span, beside which the whole ones would all seem overdue
}

// Limits bound what a Client's stores use together.
type Limits struct {
	// Connections is the most connections or open files, hedges included. Uploads
	// get half of them, so that reads are never starved. The default is 32.
	Connections int
	// UploadMemory is the most bytes in the parts that are being sent and one that is
	// being filled. Each further open Upload fills a part too. The default is 128 MiB.
	UploadMemory int64
	// LinkRate is the bytes a second of the process's link, or zero if that is not known.
	// It decides the size of parts, and how long a transfer may take before it is hedged.
	// Off by default: see lockstep.Job.LinkRate.
	LinkRate int64
	// Window is how many reads, and how many writes, may await an answer before any has come.
	// It should be small if many processes begin to use one prefix at once. The default is no limit.
	// Starting at two saved the slice about 160 refused requests. It is off because it only delays a process that is alone;
	// workers set it. See journal/large-requests.md.
	Window int
}

const (
	defaultConnections  = 32
	defaultUploadMemory = 128 << 20
	// A part is what the link carries in partTime. Shorter parts would take more than a worker's
	// share of S3's 3,500 writes a second, and longer ones would cost more to send again.
	partTime = 700 * time.Millisecond
	// smallestPart is S3's least. With its most of 10,000 parts, an object can have 48 GiB.
	smallestPart = 5 << 20
	// connectionRate is the bytes a second of one connection to S3.
	connectionRate = 80e6
	// largestPart is what one connection carries in partTime, however fast the link.
	largestPart = 52 << 20
	// defaultPart is for a link whose rate is not known.
	defaultPart = 16 << 20
)

// budget enforces Limits.
type budget struct {
	connections prioritySemaphore
	parts       prioritySemaphore   // of uploads, that are being sent
	partBytes   *semaphore.Weighted // of those
	partSize    int64               // a multiple of chunkSize
	longestPart int64               // the same, for an upload that is flushed
	onePart     bool                // is all that there is memory for, so none is filled while one is sent
	rate        float64             // of the link, or zero
}

// usableRate is the most bytes a second that one request can count on.
func (b *budget) usableRate() float64 { return min(cmp.Or(b.rate, connectionRate), connectionRate) }

// NewClient returns a Client that has sent no request.
func NewClient(l Limits) *Client {
	c := &Client{access: Access{Regions: map[string]string{}}}
	reads, writes := &window{turn: newPrioritySemaphore(1)}, &window{turn: newPrioritySemaphore(1)}
	newKind := func(w *window, counter *atomic.Int64, usualWait, leastSilence time.Duration, hedgeTokens float64) *kind {
		return &kind{client: c, window: w, counter: counter, usualWait: usualWait, leastSilence: leastSilence, hedgeTokens: hedgeTokens}
	}
	c.reading = newKind(reads, &c.reads, 65*time.Millisecond, 4*time.Second, 1)
	c.listing = newKind(reads, &c.lists, 130*time.Millisecond, 4*time.Second, 1)
	c.writing = newKind(writes, &c.writes, 100*time.Millisecond, 4*time.Second, 1)
	c.uploading = newKind(writes, &c.writes, 65*time.Millisecond, 10*time.Second, 2)
	c.uploadingAlone = newKind(writes, &c.writes, c.uploading.usualWait, longestSilence, mostTokens+1)
	c.settling = newKind(writes, &c.writes, 165*time.Millisecond, 10*time.Second, 1)
	c.settlingAlone = newKind(writes, &c.writes, c.settling.usualWait, c.settling.leastSilence, mostTokens+1)
	c.copying = newKind(writes, &c.writes, seconds(spanSize/connectionRate), longestSilence, 1)
	c.copyingLess = newKind(writes, &c.writes, c.copying.usualWait, longestSilence, 1)
	c.SetLimits(l)
	return c
}

// SetLimits replaces the limits, as when a process goes on to another job. Requests
// that are running still count against the old ones.
func (c *Client) SetLimits(l Limits) {
	connections, memory := cmp.Or(l.Connections, defaultConnections), cmp.Or(l.UploadMemory, defaultUploadMemory)
	// There is memory for two parts to be sent while a third is filled.
	size := min(cmp.Or(int64(float64(l.LinkRate)*partTime.Seconds()), defaultPart), memory/3, largestPart)
	size = max(size-size%chunkSize, smallestPart)
	longest := size + (leastFlushed(size)+chunkSize-1)/chunkSize*chunkSize
	if longest > memory/3 {
		longest = size
	}
	c.reading.window.open(cmp.Or(float64(l.Window), math.Inf(1)))
	c.writing.window.open(cmp.Or(float64(l.Window), math.Inf(1)))
	c.budget.Store(&budget{
		connections: newPrioritySemaphore(connections),
		parts:       newPrioritySemaphore(min(connections/2, int(memory/size)-1)), partSize: size,
		partBytes: semaphore.NewWeighted(max(memory-longest, longest)), longestPart: longest,
		onePart: memory < 2*size, rate: float64(l.LinkRate),
	})
}

// writingOf returns the kind of a request that sends body.
func (c *Client) writingOf(body [][]byte) *kind {
	if totalSize(body) > chunkSize {
		return c.uploading
	}
	return c.writing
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
	return NewClient(Limits{})
}

// Counts is what a client has asked of its stores. Reads, Writes and Lists
// count every request sent, as S3 bills them; Retries says how many of those
// were repeats, after a failure or as hedges.
type Counts struct {
	Reads        int64 `json:"reads"`
	Writes       int64 `json:"writes"`
	Lists        int64 `json:"lists"`
	Retries      int64 `json:"retries"`
	BytesRead    int64 `json:"bytes_read"`
	BytesWritten int64 `json:"bytes_written"`
	BytesResent  int64 `json:"bytes_resent"` // those of BytesWritten that another try had sent before
}

// Requests returns the counts so far.
func (c *Client) Requests() Counts {
	return Counts{
		Reads: c.reads.Load(), Writes: c.writes.Load(), Lists: c.lists.Load(), Retries: c.retries.Load(),
		BytesRead: c.bytesRead.Load(), BytesWritten: c.bytesWritten.Load(), BytesResent: c.bytesResent.Load(),
	}
}

// withFile runs f as one counted request to a directory, holding one open file.
func (c *Client) withFile(ctx context.Context, counter *atomic.Int64, f func() error) error {
	connections := c.budget.Load().connections
	if err := connections.take(ctx, false); err != nil {
		return err
	}
	defer connections.give()
	counter.Add(1)
	err := f()
	if err == nil {
		watchdog.Feed(ctx)
	}
	return err
}

// IsTransferring reports whether a download or an upload is on the wire. One that is
// waiting for its turn, or after a refusal, is not.
func (c *Client) IsTransferring() bool {
	return c.reading.running.Load()+c.uploading.running.Load()+c.uploadingAlone.running.Load() > 0
}
