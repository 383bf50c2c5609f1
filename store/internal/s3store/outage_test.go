package s3store

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

const jobsPatience = 20 * time.Minute

func slowDown() (*http.Response, error) { return errorOf(503, "SlowDown") }

func notListening() (*http.Response, error) {
	return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
}

func TestAPatientCallerWaitsAnOutageOutAndTellsOfIt(t *testing.T) {
	const lasts = 150 * time.Second
	for name, outage := range map[string]struct {
		reply     func() (*http.Response, error)
		unreached bool
	}{
		"503":     {slowDown, false},
		"500":     {func() (*http.Response, error) { return errorOf(500, "InternalError") }, false},
		"refused": {notListening, true},
		"hung up": {func() (*http.Response, error) { return nil, io.EOF }, true},
	} {
		for operation, do := range map[string]func(context.Context, *Bucket) error{
			"Get":     func(ctx context.Context, b *Bucket) error { _, err := b.Get(ctx, stagedRows.Key); return err },
			"Put":     func(ctx context.Context, b *Bucket) error { return b.Put(ctx, "k") },
			"ReadOwn": func(ctx context.Context, b *Bucket) error { return b.ReadOwn(ctx, stagedRows.Key, make([]byte, 4), 0) },
			"Publish": func(ctx context.Context, b *Bucket) error { return b.Publish(ctx, stagedRows) },
		} {
			var ends time.Time
			works := readsOf(func(bool) (*http.Response, error) { return rowsRead() })
			scripted(t, func(r *http.Request) (*http.Response, error) {
				if time.Now().Before(ends) {
					return outage.reply()
				}
				return works(r)
			}, func(t *testing.T, b *Bucket) {
				b.client.AssumeReachable()
				ends = time.Now().Add(lasts)
				meanwhile := make(chan contract.Contact, 1)
				time.AfterFunc(lasts/2, func() { meanwhile <- b.client.Contact() })
				if err := do(request.WithPatience(t.Context(), jobsPatience), b); err != nil || time.Since(ends) > 5*time.Second {
					t.Errorf("%s, %s: it ends %v after the outage, with %v", name, operation, time.Since(ends), err)
				}
				if during, after := <-meanwhile, b.client.Contact(); during.Failure == "" || during.Unreached != outage.unreached || after.Failure != "" {
					t.Errorf("%s, %s: it tells %+v, and then %+v", name, operation, during, after)
				}
			})
		}
	}
}

func TestSilenceIsToldOfBeforeACallFailsUnlessOthersAreAnswered(t *testing.T) {
	scripted(t, func(*http.Request) (*http.Response, error) { return errorOf(404, "NoSuchKey") }, func(t *testing.T, b *Bucket) {
		ctx, giveUp := context.WithCancel(t.Context())
		ended := make(chan error)
		unanswered := request.Call[any]{Kind: b.client.Writing, Try: func(ctx context.Context, _ *request.Watch) (any, error) { <-ctx.Done(); return nil, ctx.Err() }}
		go func() { _, err := unanswered.Run(ctx); ended <- err }()
		for _, othersAnswered := range []bool{false, true, false} {
			for range 5 {
				if othersAnswered {
					_, _ = b.Get(ctx, "k")
				}
				time.Sleep(request.NoticeAfter / 4)
			}
			if c := b.client.Contact(); c.Silent == othersAnswered || !c.Waits {
				t.Errorf("while others are answered: %v, it tells %+v", othersAnswered, c)
			}
		}
		giveUp()
		if <-ended; b.client.Contact().Silent || b.client.Contact().Waits {
			t.Error("it still waits, or is silent, with no call")
		}
	})
}

func TestPatienceIsNotForAStoreThatNeverAnsweredOrIsFull(t *testing.T) {
	for name, c := range map[string]struct {
		answeredBefore bool
		reply          func() (*http.Response, error)
		want           time.Duration
	}{
		"a wrong endpoint": {false, notListening, request.RetryTimeout},
		"a full disk":      {true, func() (*http.Response, error) { return errorOf(507, "InsufficientStorage") }, request.RetryTimeout},
		"an outage":        {true, notListening, 3 * request.RetryTimeout},
	} {
		scripted(t, func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodGet {
				return errorOf(404, "NoSuchKey")
			}
			return c.reply()
		}, func(t *testing.T, b *Bucket) {
			ctx, began := request.WithPatience(t.Context(), 3*request.RetryTimeout), time.Now()
			if c.answeredBefore {
				_, _ = b.Get(ctx, "k")
			}
			if err := b.Put(ctx, "k"); !errors.Is(err, contract.ErrUnavailable) || (time.Since(began)-c.want).Abs() > 2*request.LongestPause {
				t.Errorf("%s: it ends after %v, with %v", name, time.Since(began), err)
			}
		})
	}
}

func TestWorkThatIsGivenUpInAnOutageSaysWhatTheStoreSaid(t *testing.T) {
	scripted(t, func(*http.Request) (*http.Response, error) { return slowDown() }, func(t *testing.T, b *Bucket) {
		_, err := watchdog.Run(t.Context(), "it", 5*time.Second, func(ctx context.Context) ([]byte, error) { return b.Get(ctx, "k") })
		if !errors.Is(err, watchdog.ErrStalled) || !strings.Contains(err.Error(), "s3://test/k") || !strings.Contains(err.Error(), "503 SlowDown") {
			t.Error(err)
		}
	})
}

func TestAHostThatDNSDoesNotKnowIsNoOutageUnlessItHasAnswered(t *testing.T) {
	for name, c := range map[string]struct{ notFound, hasAnswered, isOutage bool }{
		"a misspelt name":           {notFound: true},
		"a container that has gone": {notFound: true, hasAnswered: true, isOutage: true},
		"DNS that is down":          {isOutage: true},
	} {
		scripted(t, func(*http.Request) (*http.Response, error) {
			return nil, &net.OpError{Op: "dial", Err: &net.DNSError{Name: "mnio", IsNotFound: c.notFound}}
		}, func(t *testing.T, b *Bucket) {
			if c.hasAnswered {
				b.client.AssumeReachable()
			}
			began := time.Now()
			_, err := b.Get(t.Context(), "k")
			took, mayPass := time.Since(began), request.IsUnanswered(err) || errors.As(err, new(*net.OpError))
			if err == nil || mayPass != c.isOutage || (took > 5*time.Second) != c.isOutage || !strings.Contains(err.Error(), "mnio") {
				t.Errorf("with %s it ends after %s with %v", name, took, err)
			}
		})
	}
}
