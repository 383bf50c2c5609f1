package request

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"lockstep/store/contract"
)

// ProgressBytes is the least that ends a silence. Once that has lasted for starvedAfter,
// a try needs only its share of them, since tries that run together divide the link.
const ProgressBytes, starvedAfter = 32 << 10, time.Second

// ErrLost ends a try whose call no longer needs it.
var ErrLost = errors.New("another try of the request came first")

type linkKey struct{}

// WithSharedLink implements store.WithSharedLink, which documents it.
func WithSharedLink(ctx context.Context, moved func() int64) context.Context {
	return context.WithValue(ctx, linkKey{}, moved)
}

type leisureKey struct{}

// WithLeisure implements store.WithLeisure, which documents it.
func WithLeisure(ctx context.Context, until <-chan struct{}) context.Context {
	return context.WithValue(ctx, leisureKey{}, until)
}

func isAtLeisure(ctx context.Context) bool {
	until, _ := ctx.Value(leisureKey{}).(<-chan struct{})
	select {
	case <-until:
		return false
	default:
		return until != nil
	}
}

// A Watch follows the progress of one try, and cuts it off after a long silence.
//
// Its measure is the try's lag: how far it has fallen behind its kind's pace.
// Lag grows by a second for each second, and each byte moved takes its worth off
// again, down to zero. So waiting for a connection or an answer, stalling and
// crawling all show in one number, and a long transfer on a full link does not.
type Watch struct {
	kind   *Kind
	cuts   int // how many earlier tries of its call were cut off
	Cancel context.CancelCauseFunc
	body   *frontier
	size   int64 // of that, if it is known

	mu             sync.Mutex
	began          time.Time     // when its first bytes moved
	heard          time.Time     // when the last silence ended; zero until the try starts
	drained        time.Time     // when one connection to S3 would have carried the bytes so far
	lag, longest   time.Duration // the lag then, and the longest silence
	moving         time.Duration // from its start until then
	bytes, counted int64         // moved by now, and by then
	withdrawn      bool
	keptAlive      bool
	others         func() int64 // see WithSharedLink; nil if there are none
	othersCounted  int64        // when the last silence ended
}

// start begins the try's clock, and reports whether it may still be sent. ctx must end with the try.
func (w *Watch) start(ctx context.Context) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.heard = time.Now()
	if w.others, _ = ctx.Value(linkKey{}).(func() int64); w.others != nil {
		w.othersCounted = w.others()
	}
	go w.cutWhenSilent(ctx)
	return !w.withdrawn
}

// cutWhenSilent goes by what the kind has learned by then. When a store becomes busy,
// all the tries that show it have begun before the first of them is answered.
func (w *Watch) cutWhenSilent(ctx context.Context) {
	for left := w.kind.leastSilence; left > 0; left = w.timeout(ctx) - w.Progress().silence {
		if Sleep(ctx, left) != nil {
			return
		}
	}
	w.Cancel(contract.ErrSilent)
}

// timeout is the silence that ends the try.
func (w *Watch) timeout(ctx context.Context) time.Duration {
	if w.kind == w.kind.client.UploadingAlone && w.Progress().Bytes >= w.size {
		return lastChance
	} else if isAtLeisure(ctx) || w.isKeptAlive() {
		return LongestSilence
	}
	return w.kind.timeout(w.cuts)
}

// Moved counts n bytes of progress. If it returns an error, they must not be sent.
func (w *Watch) Moved(n int) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.withdrawn {
		return ErrLost
	}
	w.bytes += int64(n)
	silence, least := time.Since(w.heard), int64(ProgressBytes)
	if silence >= starvedAfter {
		least /= max(w.kind.running.Load(), 1)
	}
	if w.bytes-w.counted >= least {
		w.lag = max(w.lag+silence-w.kind.progress(w.bytes-w.counted, silence)-w.takeOthersTime(), 0)
		w.moving += silence
		w.drained = w.heard.Add(max(w.drained.Sub(w.heard), 0) + Seconds(float64(w.bytes-w.counted)/ConnectionRate))
		w.heard, w.longest, w.counted = w.heard.Add(silence), max(w.longest, silence), w.bytes
	}
	return nil
}

// gauge tells the Client's gauge that the try's body has moved. stored is all that has gone that way to or from stores.
func (w *Watch) gauge(way int, stored int64) {
	w.mu.Lock()
	now := time.Now()
	w.began = cmp.Or(w.began, now)
	began := w.began
	w.mu.Unlock()
	w.kind.client.gauge.note(way, began, now, stored)
}

// takeOthersTime returns what the link's other traffic excuses of the silence that has ended. Its bytes keep the pace as the try's own do.
func (w *Watch) takeOthersTime() time.Duration {
	rate, before := w.kind.client.Budget.Load().rate, w.othersCounted
	if w.others == nil || rate == 0 {
		return 0
	}
	w.othersCounted = w.others()
	return Seconds(float64(w.othersCounted-before) / (paceShare * rate))
}

// Answered ends the silence of a try that makes several requests, when one of them has been answered.
func (w *Watch) Answered() {
	w.mu.Lock()
	defer w.mu.Unlock()
	silence := time.Since(w.heard)
	w.heard, w.lag, w.longest = w.heard.Add(silence), w.lag+silence, max(w.longest, silence)
}

// KeptAlive is Answered for a sign that the store is at work on the request. From then on the try is never overdue, and only a long silence ends it.
func (w *Watch) KeptAlive() {
	w.Answered()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.keptAlive = true
}

func (w *Watch) isKeptAlive() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.keptAlive
}

// A Progress is how a try stands. It is zero for one that has not started.
type Progress struct {
	lag, silence, longest, moving time.Duration
	Bytes                         int64
}

func (w *Watch) Progress() Progress {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.heard.IsZero() {
		return Progress{}
	}
	silence := time.Since(w.heard)
	if w.keptAlive {
		return Progress{0, silence, w.longest, w.moving, w.bytes}
	}
	late := max(silence-w.buffered(), 0)
	return Progress{w.lag + late, silence, max(w.longest, late), w.moving, w.bytes}
}

// buffered returns how long S3 may need for bytes that were sent faster than it takes them. Those wait in
// the buffers of sockets and proxies, so that time is neither a sign of a stall nor a usual wait.
func (w *Watch) buffered() time.Duration {
	if !w.kind.isWrite() {
		return 0
	}
	return max(w.drained.Sub(w.heard), 0)
}

// withdraw makes sure that the store never gets the whole of a request with a
// body of this size. It returns false if that is too late.
func (w *Watch) withdraw(size int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.withdrawn = w.heard.IsZero() || w.bytes < size
	return w.withdrawn
}
