package s3store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// oneKeyOnMinIO ignores the condition of a removal, and refuses one that has expired by its own clock, which is 7 minutes slow.
type oneKeyOnMinIO struct {
	mu      sync.Mutex
	version string
	uploads map[string]string // their keys, by id
	// misdated is added to the time that its replies give, and corrected to its clock.
	misdated, corrected time.Duration
}

func withOldKey() *oneKeyOnMinIO { return &oneKeyOnMinIO{version: "old", uploads: map[string]string{}} }

// swap gives the key another version, and returns the one that it had.
func (s *oneKeyOnMinIO) swap(version string) (was string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was, s.version = s.version, version
	return was
}

func isRemoval(r *http.Request) bool {
	return r.Method == http.MethodDelete && !r.URL.Query().Has("uploadId") || r.URL.Query().Has("delete")
}

func refusalOfKey(message string) (*http.Response, error) {
	return replyOf(200, "<DeleteResult><Error><Key>k</Key><Code>AccessDenied</Code><Message>"+message+"</Message></Error></DeleteResult>")
}

func (s *oneKeyOnMinIO) Do(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, query := time.Now().Add(s.corrected-7*time.Minute), r.URL.Query()
	signed, _ := time.Parse("20060102T150405Z", query.Get("X-Amz-Date"))
	switch valid, err := time.ParseDuration(query.Get("X-Amz-Expires") + "s"); {
	case err == nil && now.Sub(signed) > valid && query.Has("delete"): // as MinIO, which checks the signature for each key
		return refusalOfKey("Request has expired")
	case err == nil && now.Sub(signed) > valid:
		return replyOf(403, "<Error><Code>AccessDenied</Code><Message>Request has expired</Message></Error>")
	case isRemoval(r):
		s.version = ""
		return replyOf(200, "<DeleteResult/>")
	case r.Method == http.MethodDelete:
		delete(s.uploads, query.Get("uploadId"))
		return replyOf(204, "")
	case r.Method == http.MethodPost:
		id := rand.Text()
		s.uploads[id] = strings.TrimPrefix(r.URL.Path, "/test/")
		return replyOf(200, "<R><UploadId>"+id+"</UploadId></R>", "Date", now.Add(s.misdated).UTC().Format(http.TimeFormat))
	case query.Has("uploads"):
		var page strings.Builder
		for id, key := range s.uploads {
			if key == query.Get("prefix") {
				fmt.Fprintf(&page, "<Upload><Key>%s</Key><UploadId>%s</UploadId></Upload>", key, id)
			}
		}
		return replyOf(200, "<R><IsTruncated>false</IsTruncated>"+page.String()+"</R>")
	case s.version != "":
		return replyOf(200, "", "ETag", s.version, "Content-Length", "0")
	}
	return replyOf(404, "", "X-Amz-Request-Id", "1")
}

// open returns a store whose removals go to the server by way of another client, if that is given.
func (s *oneKeyOnMinIO) open(way doFunc) contract.Store {
	account := func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: "key", SecretAccessKey: "secret", SessionToken: "session-token"}, nil
	}
	return newBucket(request.NewClient(contract.Limits{}), s3.New(s3.Options{
		Region: "here", BaseEndpoint: new("http://store"), UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: aws.CredentialsProviderFunc(account), HTTPClient: doFunc(func(r *http.Request) (*http.Response, error) {
			if way != nil && isRemoval(r) {
				return way(r)
			}
			return s.Do(r)
		}),
	}), "test", "")
}

func (s *oneKeyOnMinIO) after(delay func()) doFunc {
	return func(r *http.Request) (*http.Response, error) {
		delay()
		return s.Do(r)
	}
}

func removeOld(ctx context.Context, b contract.Store) error {
	return b.WithFence(ctx, func(ctx context.Context) error {
		return b.RemoveVersion(ctx, contract.Object{Key: "k", Version: "old"})
	})
}

func removeKey(ctx context.Context, b contract.Store) error {
	return b.WithFence(ctx, func(ctx context.Context) error { return b.Remove(ctx, []string{"k"}) })
}

func TestARemovalThatArrivesLateSparesTheNextVersionHoweverTheOldOneWent(t *testing.T) {
	for name, goes := range map[string]func(context.Context, *oneKeyOnMinIO) error{
		"removed": func(ctx context.Context, s *oneKeyOnMinIO) error { return removeOld(ctx, s.open(nil)) },
		"emptied": func(_ context.Context, s *oneKeyOnMinIO) error { s.swap(""); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, written := withOldKey(), make(chan struct{})
				go func() { _ = removeOld(t.Context(), s.open(s.after(func() { <-written }))) }()
				time.Sleep(time.Second / 2)
				gone := time.Now()
				if err := errors.Join(goes(t.Context(), s), s.open(nil).CloseFences(t.Context())); err != nil || time.Since(gone) > firstLease+leaseMargin+request.ReviewInterval {
					t.Errorf("the wait ends %v after the object went: %v", time.Since(gone), err)
				}
				s.swap("new")
				close(written)
				if time.Sleep(time.Minute); s.swap("") != "new" {
					t.Error("the next version has been removed")
				}
			})
		})
	}
}

func TestARemovalThatArrivesLateSparesARestoredObjectHoweverLongItsLease(t *testing.T) {
	for n := range backend.MostFences {
		synctest.Test(t, func(t *testing.T) {
			s, held := withOldKey(), make(chan *http.Request, 1)
			ctx, die := context.WithCancel(t.Context())
			b, looks := s.open(func(r *http.Request) (*http.Response, error) {
				held <- r
				die()
				return nil, context.Canceled
			}), 0
			_ = b.WithFence(ctx, func(ctx context.Context) error {
				if looks++; looks <= n {
					time.Sleep(leaseLife(looks-1) + time.Second)
				}
				return b.Remove(ctx, []string{"k"})
			})
			err := s.open(nil).CloseFences(t.Context())
			if _, _ = s.Do(<-held); err != nil || looks != n+1 || s.swap("") != "old" || len(s.uploads) > 0 {
				t.Errorf("after %d looks it has gone, or %v stays: %v", looks, s.uploads, err)
			}
		})
	}
}

func TestARemoverOutwaitsItsOwnTryThatWasNotAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, held := withOldKey(), make(chan *http.Request, 1)
		err := removeOld(t.Context(), s.open(func(r *http.Request) (*http.Response, error) {
			if len(held) > 0 {
				return s.Do(r)
			}
			held <- r
			return replyOf(504, "")
		}))
		s.swap("old")
		if _, _ = s.Do(<-held); err != nil || s.swap("") != "old" {
			t.Errorf("the restored object has gone: %v", err)
		}
	})
}

func TestNobodyWaitsForARemovalThatHasBeenAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := withOldKey(), time.Now()
		if err := errors.Join(removeOld(t.Context(), s.open(nil)), s.open(nil).CloseFences(t.Context())); err != nil || time.Since(began) > 0 {
			t.Errorf("it took %v: %v", time.Since(began), err)
		}
	})
}

func TestAnObjectIsRemovedThoughEveryRemovalIsSlow(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, 25 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := withOldKey()
			err := removeOld(t.Context(), s.open(s.after(func() { time.Sleep(delay) })))
			if time.Sleep(time.Minute); err != nil || s.swap("") != "" {
				t.Errorf("the object stays: %v", err)
			}
		})
	}
}

func TestAnObjectIsRemovedThoughAGatewayMisdatesItsReplies(t *testing.T) {
	for _, remove := range []func(context.Context, contract.Store) error{removeOld, removeKey} {
		synctest.Test(t, func(t *testing.T) {
			s, began := withOldKey(), time.Now()
			s.misdated = -10 * time.Minute
			if err := remove(t.Context(), s.open(nil)); err != nil || s.version != "" || time.Since(began) > time.Second {
				t.Errorf("after %v the object is %q: %v", time.Since(began), s.version, err)
			}
		})
	}
}

func TestOneWrongClockNeitherLengthensALeaseNorStopsARemoval(t *testing.T) {
	for name, c := range map[string]struct{ misdated, corrected time.Duration }{
		"the gateway's is fast": {5 * time.Minute, 7 * time.Minute},
		"ours is fast":          {0, 0},
		"ours is slow":          {0, 2 * time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, held := withOldKey(), make(chan *http.Request, backend.MostFences)
			s.misdated, s.corrected = c.misdated, c.corrected
			ctx, die := context.WithCancel(t.Context())
			_ = removeKey(ctx, s.open(func(r *http.Request) (*http.Response, error) {
				reply, err := s.Do(r)
				if s.swap("old") != "" {
					return reply, err
				}
				held <- r // The first that the store accepts arrives again, late.
				die()
				return nil, context.Canceled
			}))
			if err := s.open(nil).CloseFences(t.Context()); err != nil || len(held) == 0 {
				t.Fatalf("%s: %d removals were accepted: %v", name, len(held), err)
			}
			if _, _ = s.Do(<-held); s.swap("") != "old" {
				t.Errorf("%s: the restored object has gone", name)
			}
		})
	}
}

func TestAPolicyAgainstPresignedRemovalsIsNamedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, b := time.Now(), withOldKey().open(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost {
				return refusalOfKey("Access Denied")
			}
			return errorOf(403, "AccessDenied")
		})
		for _, err := range []error{removeOld(t.Context(), b), removeKey(t.Context(), b)} {
			if !errors.Is(err, fs.ErrPermission) || !strings.Contains(err.Error(), "presigned") || time.Since(began) > 0 {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
	})
}

func TestTheWaitForAFenceIsNotTakenForAHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := withOldKey()
		s.uploads["id"] = leaseKey(0)
		_, err := watchdog.Run(t.Context(), "waiting", time.Second, func(ctx context.Context) (any, error) {
			return nil, s.open(nil).CloseFences(ctx)
		})
		if err != nil {
			t.Error(err)
		}
	})
}

func TestTheErrorOfAPresignedRequestDoesNotShowItsToken(t *testing.T) {
	r, _ := http.NewRequestWithContext(t.Context(), http.MethodDelete, "http://store/k?token=secret", nil)
	_, err := leasedClient{doFunc(func(r *http.Request) (*http.Response, error) {
		return nil, &url.Error{Op: r.Method, URL: r.URL.String(), Err: errors.New("reset")}
	}), &lease{life: time.Hour, asked: time.Now()}}.Do(r)
	if err == nil || strings.Contains(err.Error(), "secret") {
		t.Error(err)
	}
}
