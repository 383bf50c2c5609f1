package store

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lockstep/internal/watchdog"
)

// A call fails after a minute, unless its context gives it more patience. A job does that, so as to wait an outage out.

// noticeAfter is how long a call must have been failing for Contact to tell of it. A busy store refuses a few tries all the time.
const noticeAfter = 2 * time.Second

type patienceKey struct{}

// WithPatience returns a context in which calls to S3 go on trying for so long, if that is more than a minute. That does
// not hold for a full disk, nor before S3 has first answered the Client: a wrong endpoint looks like an outage.
// In such a context, writes to a directory on a full disk go on trying for ten seconds.
func WithPatience(ctx context.Context, patience time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, patience)
}

// AssumeReachable says that S3 has answered another process, so that [WithPatience] holds from the first request.
func (c *Client) AssumeReachable() { c.contact.assumed.Store(true) }

// Contact says how a Client's requests to S3 fare.
type Contact struct {
	// Answers counts the final answers, such as an object or its absence.
	Answers int64 `json:"answers,omitempty"`
	// Failure is the last error of the call that has been failing for longest, if one is failing now.
	Failure string `json:"failure,omitempty"`
	// Unreached says that this error is no reply of a server's, so that the way there may be at fault.
	Unreached bool `json:"unreached,omitempty"`
	// Silent says that a call has waited for seconds in which none was answered or moved a byte. It may not have failed yet.
	Silent bool `json:"silent,omitempty"`
}

type contact struct {
	assumed atomic.Bool
	answers atomic.Int64
	failing sync.Map // a failure, by its race
	// moves counts the reviews that found a call to have got on.
	moves  atomic.Int64
	silent atomic.Int64 // calls
}

// silence is one call's view of whether anything comes of its Client's requests.
type silence struct {
	bytes, signs int64
	since        time.Time
	counted      int64 // in contact.silent
}

// review is given the bytes that the call has moved.
func (s *silence) review(c *contact, bytes int64) {
	if bytes > s.bytes {
		s.bytes = bytes
		c.moves.Add(1)
	}
	if signs := c.moves.Load() + c.answers.Load(); signs != s.signs || s.since.IsZero() {
		s.signs, s.since = signs, time.Now()
		s.count(c, 0)
	} else if time.Since(s.since) > noticeAfter {
		s.count(c, 1)
	}
}

func (s *silence) count(c *contact, n int64) {
	c.silent.Add(n - s.counted)
	s.counted = n
}

type failure struct {
	since time.Time
	err   error
}

// serverError is a server's own word that it has not carried a request out.
type serverError struct{ error }

// Contact returns how the requests fare now.
func (c *Client) Contact() Contact {
	now, oldest := Contact{Answers: c.contact.answers.Load(), Silent: c.contact.silent.Load() > 0}, time.Now().Add(-noticeAfter)
	for _, value := range c.contact.failing.Range {
		if f := value.(failure); f.since.Before(oldest) {
			oldest, now.Failure, now.Unreached = f.since, f.err.Error(), !errors.As(f.err, new(serverError))
		}
	}
	return now
}

// IsThrottled reports whether a call is waiting because the store has refused it for too many requests.
func (c *Client) IsThrottled() bool {
	for _, value := range c.contact.failing.Range {
		if errors.Is(value.(failure).err, errThrottled) {
			return true
		}
	}
	return false
}

// patience returns how long a call may go on failing with err.
func (c *Client) patience(ctx context.Context, err error) time.Duration {
	patience, _ := ctx.Value(patienceKey{}).(time.Duration)
	if !c.contact.assumed.Load() && c.contact.answers.Load() == 0 || errors.Is(err, syscall.ENOSPC) {
		return retryTimeout
	}
	return max(patience, retryTimeout)
}

// diagnosing is for an operation that must see its calls fail, to tell a damaged object from an outage.
// Those get their minute, and the operation is repeated for as long as it finds an outage and ctx has patience.
func (c *Client) diagnosing(ctx context.Context, operation func(context.Context) error) error {
	for began := time.Now(); ; {
		err := operation(WithPatience(ctx, 0))
		if !isUnanswered(err) || errors.Is(err, ErrHeldBack) || time.Since(began) >= c.patience(ctx, err) || sleep(ctx, firstPause) != nil {
			return err
		}
	}
}

// roomTimeout is short enough for a job on a full disk to end in about a minute. Each writer that gives up frees
// room for the others, so several of these waits follow one another.
const roomTimeout = retryTimeout / 6

// retryFile is withFile for an operation that can be repeated. A patient caller waits for room, and for an I/O error to pass.
// A failed sync may have dropped the bytes that it was for, so an operation that syncs some must also be the one that writes them.
func (c *Client) retryFile(ctx context.Context, count *atomic.Int64, operation func() error) error {
	_, isPatient := ctx.Value(patienceKey{}).(time.Duration)
	var since time.Time
	defer c.contact.failing.Delete(&since)
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := c.withFile(ctx, count, operation)
		mayPass := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EIO)
		if since = cmp.Or(since, time.Now()); !mayPass || !isPatient || time.Since(since) > roomTimeout {
			return err
		}
		c.contact.failing.Store(&since, failure{since, serverError{err}})
		if watchdog.Explain(ctx, err); sleep(ctx, pause) != nil {
			return err
		}
	}
}
