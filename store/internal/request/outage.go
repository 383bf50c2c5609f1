package request

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
)

// A call fails after a minute, unless its context gives it more patience. A job does that, so as to wait an outage out.

// NoticeAfter is how long a call must have been failing for Contact to tell of it. A busy store refuses a few tries all the time.
const NoticeAfter = 2 * time.Second

type patienceKey struct{}

// WithPatience implements store.WithPatience, which documents it.
func WithPatience(ctx context.Context, patience time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, patience)
}

// AssumeReachable implements store.Client.AssumeReachable, which documents it.
func (c *Client) AssumeReachable() { c.contact.assumed.Store(true) }

type contact struct {
	assumed atomic.Bool
	answers atomic.Int64
	failing sync.Map // a failure, by its race
	// moves counts the reviews that found a call to have got on.
	moves atomic.Int64
	// Of the calls that are open, some are silent.
	open, silent atomic.Int64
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
	} else if time.Since(s.since) > NoticeAfter {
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

// FromServer marks an error as a server's own word that it has not carried a request out.
func FromServer(err error) error { return serverError{err} }

type serverError struct{ error }

// Contact implements store.Client.Contact, which documents it.
func (c *Client) Contact() contract.Contact {
	now, oldest := contract.Contact{Answers: c.contact.answers.Load(), Silent: c.contact.silent.Load() > 0}, time.Now().Add(-NoticeAfter)
	now.Waits = c.contact.open.Load() > 0
	now.Rate, now.Busy = c.gauge.read(time.Now(), c.Budget.Load().rate)
	for _, value := range c.contact.failing.Range {
		if f := value.(failure); f.since.Before(oldest) {
			oldest, now.Failure, now.Unreached = f.since, f.err.Error(), !errors.As(f.err, new(serverError))
		}
	}
	return now
}

// IsThrottled implements store.Client.IsThrottled, which documents it.
func (c *Client) IsThrottled() bool {
	for _, value := range c.contact.failing.Range {
		if errors.Is(value.(failure).err, ErrThrottled) {
			return true
		}
	}
	return false
}

// wasAnswered reports whether the server has ever answered this process, or the one that has started it.
func (c *Client) wasAnswered() bool { return c.contact.assumed.Load() || c.contact.answers.Load() > 0 }

// unknownHost returns the name of a server that has never answered, if err is DNS's word that there is no such host.
func (c *Client) unknownHost(err error) string {
	if lookup, ok := errors.AsType[*net.DNSError](err); ok && lookup.IsNotFound && !c.wasAnswered() {
		return lookup.Name
	}
	return ""
}

// Patience returns how long a call may go on failing with err.
func (c *Client) Patience(ctx context.Context, err error) time.Duration {
	patience, _ := ctx.Value(patienceKey{}).(time.Duration)
	if !c.wasAnswered() || errors.Is(err, syscall.ENOSPC) {
		return RetryTimeout
	}
	return max(patience, RetryTimeout)
}

// Diagnosing is for an operation that must see its calls fail, to tell a damaged object from an outage.
// Those get their minute, and the operation is repeated for as long as it finds an outage and ctx has patience.
func (c *Client) Diagnosing(ctx context.Context, operation func(context.Context) error) error {
	for began := time.Now(); ; {
		err := operation(WithPatience(ctx, 0))
		if !IsUnanswered(err) || errors.Is(err, contract.ErrHeldBack) || time.Since(began) >= c.Patience(ctx, err) || Sleep(ctx, FirstPause) != nil {
			return err
		}
	}
}

// RoomTimeout is short enough for a job on a full disk to end in about a minute. Each writer that gives up frees
// room for the others, so several of these waits follow one another.
const RoomTimeout = RetryTimeout / 6

// RetryFile is WithFile for an operation that can be repeated. A patient caller waits for room, and for an I/O error to pass.
// A failed sync may have dropped the bytes that it was for, so an operation that syncs some must also be the one that writes them.
func (c *Client) RetryFile(ctx context.Context, count *atomic.Int64, operation func() error) error {
	_, isPatient := ctx.Value(patienceKey{}).(time.Duration)
	var since time.Time
	defer c.contact.failing.Delete(&since)
	for pause := FirstPause; ; pause = min(2*pause, LongestPause) {
		err := c.WithFile(ctx, count, operation)
		mayPass := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EIO)
		if since = cmp.Or(since, time.Now()); !mayPass || !isPatient || time.Since(since) > RoomTimeout {
			return err
		}
		c.contact.failing.Store(&since, failure{since, FromServer(err)})
		if watchdog.Explain(ctx, err); Sleep(ctx, pause) != nil {
			return err
		}
	}
}
