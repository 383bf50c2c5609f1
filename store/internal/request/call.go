package request

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"lockstep/internal/spent"
	"lockstep/internal/watchdog"
	"lockstep/store/contract"
)

// The timers of all calls. Each kind of request has some of its own.
const (
	// RetryTimeout is how long a call goes on trying after a failure, unless it makes progress or has more patience.
	RetryTimeout = time.Minute
	// unknownHostTimeout lets a server that is started along with its client get its name.
	unknownHostTimeout = 3 * time.Second
	// longTransfer is how long a try must have moved bytes for, so that only a few like it fit into RetryTimeout.
	longTransfer = RetryTimeout / 4
	// FirstPause limits the random pause after a call's first failure. The limit doubles with each further one.
	FirstPause = 50 * time.Millisecond
	// LongestPause is where it stops.
	LongestPause = time.Second
	// briefThrottling is how long a prefix's limit for one second can refuse a request. Until then only
	// the window holds it back, since all ranks would wait for the one that drew the longest pause.
	briefThrottling = time.Second
	// LongestSilence is the most that a try is allowed without progress, if another can follow it.
	LongestSilence = 30 * time.Second
	// lastChance is for a part that has been sent, and cannot be again. To give it up loses the file and its worker.
	lastChance = 3 * time.Minute
	// leastHedgeDelay keeps a fast store's jitter, and our own scheduler's, from causing hedges.
	leastHedgeDelay = 100 * time.Millisecond
	// ReviewInterval is how often a call looks at its tries.
	ReviewInterval = 50 * time.Millisecond
	// probeInterval is how long a closed window stays closed, and the longest that a request takes room in one.
	probeInterval = 100 * time.Millisecond
	// idleConnection is shorter than the idle timeouts of S3 and of NATs.
	idleConnection = 15 * time.Second
	// The transport lets a dial outlive its request, so it needs an end of its own.
	dialTimeout = 4 * time.Second
	// pollInterval is how often the next request looks for room in a window, and a dial for a descriptor.
	pollInterval = 2 * time.Millisecond
)

// MostTries run at once for one call. Two are too few: among a job's
// thousands of requests, some hedge is likely to be slow as well.
const MostTries = 3

// A body that has been sent while no other is under way counts as so many times smaller, since its copy takes the link from nobody.
// It still counts, since the store may need longer for a larger one.
const idleDiscount = 3

// mostStalled tries of a call may be displaced by a hedge, or cut off within their body, without progress. Then there are no
// more hedges, or no try would live to see a body that is slow to follow its headers, or get enough of a slow link.
const mostStalled = 4

// mostLongTransfers of one call count as progress though their bytes are lost. Without a limit, a
// store that refuses every body once it has the whole would be sent it for ever.
const mostLongTransfers = 5

// Final marks an error that another try will not mend.
func Final(err error) error { return finalError{err} }

type finalError struct{ error }

func (f finalError) Unwrap() error { return f.error }

// isAnswer reports whether a try that ended with err has the store's last word.
func isAnswer(err error) bool { return err == nil || errors.As(err, new(finalError)) }

// IsUnanswered reports whether a call that ended with err ran out of time without that word.
func IsUnanswered(err error) bool {
	return errors.Is(err, contract.ErrSilent) || errors.Is(err, contract.ErrUnavailable)
}

// ErrThrottled is the store's request for fewer requests.
var ErrThrottled = errors.New("too many requests")

// A Call is one request to S3, sent as often as it takes. A try that fails is
// repeated after a pause. A try that is overdue gets a hedge: a second try beside
// it, and the first to be answered wins. So tries run concurrently, and must
// share nothing that they change.
type Call[T any] struct {
	Kind *Kind
	Try  func(context.Context, *Watch) (T, error)
	// About is the URL that it concerns.
	About string
	// Size is that of the body that try moves through its watch, if that is known.
	Size int64
	// Kept is for a request whose tries carry on from each other. It counts the bytes that they have between them.
	Kept *atomic.Int64
	// Follow is for a request that matters even if it loses. A loser that the
	// store may have received whole is not cancelled, since that would not undo
	// it; follow is given its future answer, and must not block.
	Follow func(answer <-chan Outcome[T])
}

// Outcome is how a try ended.
type Outcome[T any] struct {
	Value T
	Err   error
}

// A race is the state of a call while it runs. Only the caller's goroutine changes it, but for body.
type race[T any] struct {
	Call[T]
	tries []*runningTry[T]
	ended chan *runningTry[T] // says whose answer is ready
	over  chan struct{}       // closed when the call returns
	body  frontier            // the tries move it on

	entered, cuts int
	pause         time.Duration
	firstFailure  time.Time     // since the last progress
	patience      time.Duration // from then on
	stalled       int           // tries, since the last progress
	keptBefore    int64         // at the last progress
	longTransfers int
	silence       silence
}

// runningTry is one try of a call.
type runningTry[T any] struct {
	Watch
	answer  chan Outcome[T] // has room for its one value
	isHedge bool
}

// Run returns when a try succeeds or fails for good, or when tries have been
// failing for too long. By then, none touches the caller's memory any more.
func (c Call[T]) Run(ctx context.Context) (value T, err error) {
	if ctx.Err() != nil {
		return value, context.Cause(ctx)
	}
	defer spent.On(ctx, c.Kind.activity())()
	r := &race[T]{Call: c, ended: make(chan *runningTry[T]), over: make(chan struct{}), pause: FirstPause}
	defer close(r.over)
	defer r.forgetFailures()
	r.Kind.client.contact.open.Add(1)
	defer r.Kind.client.contact.open.Add(-1)
	defer r.silence.count(&r.Kind.client.contact, 0)
	defer r.drop(func(Progress) bool { return true })
	r.enter(ctx, 0)
	for review := time.Tick(ReviewInterval); ; {
		select {
		case <-ctx.Done():
			r.Follow = nil // a caller that gives up wants its link back
			return value, context.Cause(ctx)
		case <-review:
			r.noteProgress(Progress{})
			r.review(ctx)
		case e := <-r.ended:
			i := slices.Index(r.tries, e)
			if i < 0 {
				continue // it was dropped
			}
			r.tries = slices.Delete(r.tries, i, i+1)
			o := <-e.answer
			if o.Err == nil {
				watchdog.Feed(ctx)
				return o.Value, nil
			}
			r.noteProgress(e.Progress())
			if err := r.failed(ctx, o.Err, e.Progress().Bytes); err != nil {
				return value, err
			}
		}
	}
}

// enter starts a try after a pause.
func (r *race[T]) enter(ctx context.Context, pause time.Duration) {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx)) // a loser may outlive the call
	e, earlier := &runningTry[T]{Watch{kind: r.Kind, cuts: r.cuts, Cancel: cancel, body: &r.body, size: r.Size}, make(chan Outcome[T], 1), len(r.tries) > 0}, r.entered
	r.tries = append(r.tries, e)
	r.entered++
	go func() {
		if pause > 0 {
			_ = Sleep(ctx, pause) // send sees whether ctx has ended
		}
		value, err := r.send(context.WithValue(ctx, earlierTriesKey{}, earlier), &e.Watch)
		e.answer <- Outcome[T]{value, err}
		cancel(nil)
		select {
		case r.ended <- e:
		case <-r.over:
		}
	}()
}

type earlierTriesKey struct{}

// EarlierTries returns how many tries a call had started before the one that ctx belongs to.
func EarlierTries(ctx context.Context) int {
	n, _ := ctx.Value(earlierTriesKey{}).(int)
	return n
}

// send runs a try, once it has room in its window and a connection.
func (c *Call[T]) send(ctx context.Context, w *Watch) (value T, err error) {
	k, isRepeat := c.Kind, EarlierTries(ctx) > 0
	if b := k.client.Budget.Load(); k.isWrite() && c.Size >= LeastFlushed(b.PartSize) {
		if err := b.turns.await(ctx, isRepeat); err != nil {
			return value, err
		}
	}
	leave, err := k.window.enter(ctx, k.client.Budget.Load().Connections, isRepeat)
	if err != nil {
		return value, err
	}
	defer func() { leave(err) }()
	if !w.start(ctx) {
		return value, ErrLost
	}
	k.counter.Add(1)
	if isRepeat {
		k.client.retries.Add(1)
	}
	if k.running.Add(1) <= fewDownloads && k == k.client.Reading && c.Size >= SmallestPart {
		ctx = forLongDownload(ctx)
	}
	defer k.running.Add(-1)
	value, err = c.Try(ctx, w)
	if err != nil && ctx.Err() != nil {
		return value, context.Cause(ctx)
	}
	if isAnswer(err) {
		k.client.contact.answers.Add(1)
		k.learn(w.Progress().longest)
	}
	return value, err
}

// noteProgress forgets the call's failures if it has got on since, so that a slow link's time is not taken for
// an outage. It is given the try that has just failed, if any. Either kind of progress comes to an end.
func (r *race[T]) noteProgress(failed Progress) {
	switch {
	case r.Kept != nil && r.Kept.Load() >= r.keptBefore+ProgressBytes:
		r.keptBefore, r.stalled = r.Kept.Load(), 0
		r.forgetFailures()
	case r.Kept == nil && failed.moving >= longTransfer && r.longTransfers < mostLongTransfers:
		r.longTransfers++
		r.forgetFailures()
	}
}

func (r *race[T]) noteFailure(ctx context.Context, err error) {
	r.firstFailure, r.patience = cmp.Or(r.firstFailure, time.Now()), r.Kind.client.Patience(ctx, err)
	err = fmt.Errorf("%s: %w", r.About, err)
	r.Kind.client.contact.failing.Store(r, failure{r.firstFailure, err})
	watchdog.Explain(ctx, err)
}

func (r *race[T]) forgetFailures() {
	r.firstFailure = time.Time{}
	r.Kind.client.contact.failing.Delete(r)
}

// failed returns the call's error if a try's failure is the end of it. Otherwise it sees that a try is running.
func (r *race[T]) failed(ctx context.Context, err error, moved int64) error {
	if f, ok := errors.AsType[finalError](err); ok {
		return f.error
	}
	if errors.Is(err, ErrLost) {
		r.stalled, err = r.stalled+1, contract.ErrSilent // It fell behind, and a hedge has taken its buffer over.
	} else if errors.Is(err, contract.ErrSilent) {
		r.cuts++
		if moved > 0 && moved != r.Size {
			r.stalled++
		}
		// If a NAT has dropped this connection, it has dropped the idle ones too.
		r.Kind.client.CloseIdleConnections()
	}
	r.noteFailure(ctx, err)
	if host := r.Kind.client.unknownHost(err); host != "" && time.Since(r.firstFailure) > unknownHostTimeout {
		// The cause is not wrapped, since a failure to connect counts as an outage.
		return fmt.Errorf("DNS knows no host called %s: check the spelling of AWS_ENDPOINT_URL_S3 and AWS_REGION, and that the server is started", host)
	}
	r.drop(func(other Progress) bool { return r.isOutOfTime() && other.Bytes == 0 })
	if len(r.tries) > 0 {
		if errors.Is(err, ErrThrottled) && moved == 0 {
			r.Kind.returnTokens()
		}
		return nil
	}
	if r.isOutOfTime() && r.stalled >= mostStalled {
		r.stalled, r.cuts = 0, 0 // Without hedges, the last try may have begun half a minute ago. A short one follows it.
	} else if r.isOutOfTime() {
		return fmt.Errorf("%w (%w: %d tries in %s)", err, contract.ErrUnavailable, r.entered, time.Since(r.firstFailure).Round(time.Second))
	}
	r.enter(ctx, r.Kind.client.jitter.below(r.pause))
	r.pause = min(2*r.pause, LongestPause)
	if errors.Is(err, ErrThrottled) && time.Since(r.firstFailure) < briefThrottling {
		r.pause = min(r.pause, probeInterval)
	}
	return nil
}

func (r *race[T]) isOutOfTime() bool {
	return !r.firstFailure.IsZero() && time.Since(r.firstFailure) > r.patience
}

// review starts a hedge if every try is overdue. A try that keeps pace ends those behind
// it: so a hedge that finds the link no faster than its twin did stops using the link.
func (r *race[T]) review(ctx context.Context) {
	best := slices.MinFunc(r.tries, func(a, b *runningTry[T]) int { return cmp.Compare(a.Progress().lag, b.Progress().lag) }).Progress()
	r.silence.review(&r.Kind.client.contact, best.Bytes)
	if best.lag < r.Kind.threshold(0) && r.drop(func(other Progress) bool { return other.Bytes < best.Bytes }) {
		r.Kind.learn(best.longest) // a silence that it has come through
	}
	size := r.Size
	if best.Bytes == size && r.Kind.running.Load() == 1 {
		size /= idleDiscount
	}
	if best.lag >= r.Kind.threshold(size) && len(r.tries) < MostTries && r.stalled < mostStalled && !r.isOutOfTime() && !isAtLeisure(ctx) && r.Kind.takeTokens() {
		r.Kind.client.CloseIdleConnections() // If a NAT has dropped this connection, it has dropped them too.
		r.enter(ctx, 0)
	}
}

// drop ends the tries that have lost, or has them followed, and reports whether there were any.
func (r *race[T]) drop(hasLost func(Progress) bool) bool {
	before := len(r.tries)
	r.tries = slices.DeleteFunc(r.tries, func(e *runningTry[T]) bool {
		switch {
		case !hasLost(e.Progress()):
			return false
		case !e.withdraw(r.Size) && r.Follow != nil:
			r.Follow(e.answer)
		default:
			e.Cancel(ErrLost)
			if <-e.answer; e.isHedge && e.Progress() == (Progress{}) { // It was still waiting for its turn.
				r.Kind.returnTokens()
			}
		}
		return true
	})
	return len(r.tries) < before
}

// Sleep returns after d, or with an error once ctx has ended.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// WithoutValue wraps a try that returns only an error in a call.
func WithoutValue(k *Kind, try func(context.Context, *Watch) error) Call[struct{}] {
	return Call[struct{}]{Kind: k, Try: func(ctx context.Context, w *Watch) (struct{}, error) { return struct{}{}, try(ctx, w) }}
}
