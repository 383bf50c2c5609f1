package s3store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// A lease is a bucket's fence. Its removals are presigned, and expire at a time that is read from the store's
// own clock before the look. To close it is to wait that long. While one of its removals could still arrive, an
// unfinished upload says so, which outlives an emptying of the location. Nobody waits who finds no such upload.
type lease struct {
	life    time.Duration
	expires time.Time // by the store's clock
	// By our own clock, the store's was read between these two.
	asked, granted time.Time

	mu         sync.Mutex
	unanswered int // removals that the store may yet carry out
	ended      bool
}

// leaseLife is four times as long for each lease that has proved too short, as on a slow link.
func leaseLife(n int) time.Duration { return firstLease << (2 * n) }

func leaseKey(n int) string { return fmt.Sprintf("_lockstep/removing-%.0fs", leaseLife(n).Seconds()) }

func (b *Bucket) WithFence(ctx context.Context, lookAndRemove func(context.Context) error) error {
	return backend.UntilFenceHolds(b, func(n int) error {
		l := &lease{life: leaseLife(n)}
		notices, err := b.announce(ctx, l, n)
		if err == nil {
			err = lookAndRemove(backend.WithinFence(ctx, l))
		}
		if l.end(ctx, err) {
			_ = b.Discard(ctx, notices) // One that stays only makes the next job wait.
		}
		return err
	})
}

// announce begins the uploads that show a lease. Every lease has one under the first key, so one listing shows that there is none.
func (b *Bucket) announce(ctx context.Context, l *lease, n int) (notices []contract.Staged, _ error) {
	keys := []string{leaseKey(0)}
	if n > 0 {
		keys = []string{leaseKey(n), leaseKey(0)}
	}
	for _, key := range keys {
		l.asked = time.Now()
		m := b.begin(ctx, key)
		if <-m.begun; m.beginErr != nil {
			return notices, m.beginErr
		}
		notices = append(notices, contract.Staged{Key: key, Handle: m.id})
		l.granted, l.expires = time.Now(), l.asked.Add(l.life)
		// A gateway may tell its own time, so the first lease goes by the earlier clock. If ours is slow, that costs one lease.
		if !m.begunAt.IsZero() && (n > 0 || m.begunAt.Before(l.asked)) {
			l.expires = m.begunAt.Add(l.life)
		}
	}
	return notices, nil
}

// end stops the lease's removals, and reports whether none can take effect any more. After a success it waits for that.
func (l *lease) end(ctx context.Context, result error) bool {
	isQuiet := func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.ended = true
		return l.unanswered == 0
	}
	if request.IsUnanswered(result) {
		isQuiet()
		return false // An outage is not waited for twice.
	}
	if isQuiet() || errors.Is(result, errRefusedAsLate) {
		return true
	}
	return (result == nil || errors.Is(result, backend.ErrFenceClosed)) && outwait(ctx, l.granted, l.life, isQuiet) == nil
}

// outwait returns when a lease that was granted by some time has expired, or as soon as it is over.
func outwait(ctx context.Context, granted time.Time, life time.Duration, isOver func() bool) (err error) {
	for err == nil && time.Since(granted) < life+leaseMargin && !isOver() {
		watchdog.Feed(ctx) // The wait may be longer than the job's timeout.
		err = request.Sleep(ctx, request.ReviewInterval)
	}
	return err
}

func (b *Bucket) CloseFences(ctx context.Context) error {
	var notices []contract.Staged
	var longest time.Duration
	for n := range backend.MostFences {
		found, err := b.ListStaged(ctx, leaseKey(n))
		if err != nil || n == 0 && len(found) == 0 {
			return err
		}
		if len(found) > 0 {
			notices, longest = append(notices, found...), leaseLife(n)
		}
	}
	if err := outwait(ctx, time.Now(), longest, func() bool { return false }); err != nil {
		return err
	}
	_ = b.Discard(ctx, notices) // Not every job may abort uploads.
	return nil
}

// errRefusedAsLate is the store's own word that a lease is over, so it holds for all of its requests.
var errRefusedAsLate = fmt.Errorf("%w, by the store's clock", backend.ErrFenceClosed)

// fenced sends a removal under the lease of ctx, if there is one.
func (b *Bucket) fenced(ctx context.Context, remove func(*s3.Client) error) error {
	l, ok := ctx.Value(backend.FenceKey{}).(*lease)
	if !ok {
		return remove(b.api)
	}
	err := remove(s3.New(b.api.Options(), func(o *s3.Options) {
		o.HTTPClient, o.HTTPSignerV4, o.AuthSchemes = leasedClient{o.HTTPClient, l}, l, nil
	}))
	answer, isRefused := errors.AsType[smithy.APIError](err)
	switch meaning := classify(err); {
	case errors.Is(err, backend.ErrFenceClosed):
		return request.Final(backend.ErrFenceClosed)
	case isRefused && !errors.Is(meaning, errExpired) && strings.Contains(answer.ErrorMessage(), "expired"): // Stores differ in the code.
		return request.Final(errRefusedAsLate)
	case errors.Is(meaning, fs.ErrPermission):
		return request.Final(fmt.Errorf("%w (the bucket's policy must allow s3:DeleteObject, also in a presigned request)", meaning))
	}
	return err
}

// SignHTTP presigns a request, since no other signature has an end of our choosing.
func (l *lease) SignHTTP(ctx context.Context, c aws.Credentials, r *http.Request, _, service, region string, _ time.Time, options ...func(*v4.SignerOptions)) error {
	// The server that gets it may be behind the one that told the time. A policy may limit a signature's age to a minute.
	valid := l.life + 30*time.Second
	query := r.URL.Query()
	query.Set("X-Amz-Expires", strconv.Itoa(int(valid.Seconds())))
	r.URL.RawQuery = query.Encode()
	r.Header.Del("X-Amz-Content-Sha256")
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableHeaderHoisting, o.DisableURIPathEscaping = true, true })
	signed, _, err := signer.PresignHTTP(ctx, c, r, "UNSIGNED-PAYLOAD", service, region, l.expires.Add(-valid), options...)
	if err == nil {
		r.URL, err = url.Parse(signed)
	}
	return err
}

// leasedClient counts a lease's removals, and sends none that it knows to be late.
type leasedClient struct {
	s3.HTTPClient
	*lease
}

func (c leasedClient) Do(r *http.Request) (*http.Response, error) {
	c.mu.Lock()
	isLate := c.ended || time.Since(c.asked) > c.life
	if !isLate {
		c.unanswered++
	}
	c.mu.Unlock()
	if isLate {
		return nil, backend.ErrFenceClosed
	}
	reply, err := c.HTTPClient.Do(r)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		err = failure.Err // The URL has the session's token.
	}
	// A gateway that has given up on the store may have passed the request on.
	if err == nil && reply.StatusCode != http.StatusBadGateway && reply.StatusCode != http.StatusGatewayTimeout {
		c.mu.Lock()
		c.unanswered--
		c.mu.Unlock()
	}
	return reply, err
}
