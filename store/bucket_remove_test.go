package store

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/internal/watchdog"
)

// oneKeyOnMinIO ignores the condition of a removal, and refuses a signature that is 15 minutes old by its own clock.
type oneKeyOnMinIO struct {
	mu      sync.Mutex
	version string
	// misdated is added to the time that its replies give.
	misdated time.Duration
}

// swap returns the key's version, and lets change give it another.
func (s *oneKeyOnMinIO) swap(change func(string) string) (was string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was, s.version = s.version, change(s.version)
	return was
}

// A wayToMinIO holds up each removal on its way.
type wayToMinIO struct {
	*oneKeyOnMinIO
	delay func()
}

func (s wayToMinIO) Do(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodDelete {
		s.delay()
	}
	now := time.Now().Add(-7 * time.Minute)
	if signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")); now.Sub(signed) > 15*time.Minute {
		return errorOf(403, "RequestTimeTooSkewed")
	}
	if r.Method == http.MethodDelete {
		s.swap(func(string) string { return "" })
		return replyOf(204, "")
	}
	if r.URL.Query().Has("list-type") {
		return replyOf(200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>", "Server", "MinIO", "Date", now.UTC().Format(http.TimeFormat))
	}
	if version := s.swap(func(v string) string { return v }); version != "" {
		return replyOf(200, "", "ETag", version, "Content-Length", "0", "Server", "MinIO", "Date", now.Add(s.misdated).UTC().Format(http.TimeFormat))
	}
	return replyOf(404, "", "X-Amz-Request-Id", "1")
}

func (s *oneKeyOnMinIO) open(delay func()) Store {
	account := func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: "key", SecretAccessKey: "secret"}, nil
	}
	return newBucket(NewClient(Limits{}), s3.New(s3.Options{
		Region: "here", BaseEndpoint: new("http://store"), UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: aws.CredentialsProviderFunc(account), HTTPClient: wayToMinIO{s, delay},
	}), "test", "")
}

// removeOld returns once the key may be written again.
func (s *oneKeyOnMinIO) removeOld(ctx context.Context, delay func()) error {
	b := s.open(delay)
	if err := b.RemoveVersion(ctx, Object{Key: "k", Version: "old"}); err != nil {
		return err
	}
	return OutlastRemovals(ctx, b, time.Now())
}

func TestARemovalThatArrivesLateAtMinIOSparesTheNextVersionThoughTheOldOneWentInAnotherWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, written := &oneKeyOnMinIO{version: "old"}, make(chan struct{})
		go func() { _ = s.removeOld(t.Context(), func() { <-written }) }()
		time.Sleep(time.Second / 2)
		s.swap(func(string) string { return "" })
		next := s.open(func() {})
		_, err := next.List(t.Context(), "k")
		gone := time.Now()
		time.Sleep(time.Second)
		if err := cmp.Or(err, OutlastRemovals(t.Context(), next, gone)); err != nil || time.Since(gone) > removalLife+reviewInterval {
			t.Errorf("the wait ends %v after the object went: %v", time.Since(gone), err)
		}
		s.swap(func(string) string { return "new" })
		close(written)
		if time.Sleep(time.Minute); s.swap(func(v string) string { return v }) != "new" {
			t.Error("the next version has been removed")
		}
	})
}

func TestARemovalThatArrivesLateAtMinIOSparesTheNextVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, written := &oneKeyOnMinIO{version: "old"}, make(chan struct{})
		go func() { _ = s.removeOld(t.Context(), func() { <-written }) }()
		time.Sleep(time.Second / 2)
		if err := s.removeOld(t.Context(), func() {}); err != nil {
			t.Error(err)
		}
		s.swap(func(string) string { return "new" })
		close(written)
		if time.Sleep(time.Minute); s.swap(func(v string) string { return v }) != "new" {
			t.Error("the next version has been removed")
		}
	})
}

func TestAnObjectIsRemovedFromMinIOThoughEveryRemovalIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &oneKeyOnMinIO{version: "old"}
		err := s.removeOld(t.Context(), func() { time.Sleep(3 * time.Second) })
		if time.Sleep(time.Minute); err != nil || s.swap(func(v string) string { return v }) != "" {
			t.Errorf("the object stays: %v", err)
		}
	})
}

func TestAnObjectIsRemovedFromMinIOThoughAGatewayMisdatesItsReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &oneKeyOnMinIO{version: "old", misdated: -10 * time.Minute}
		if err := s.removeOld(t.Context(), func() {}); err != nil || s.version != "" {
			t.Errorf("the object stays: %v", err)
		}
	})
}

func TestTheWaitAfterARemovalFromMinIOIsNotTakenForAHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &oneKeyOnMinIO{version: "old"}
		_, err := watchdog.Run(t.Context(), "removing", removalLife/2, func(ctx context.Context) (any, error) {
			return nil, s.removeOld(ctx, func() {})
		})
		if err != nil {
			t.Error(err)
		}
	})
}

// Not every store sends a request id, and many servers and proxies give a reply the type text/html if it has no other.
func TestARemovalThatIsAnsweredWithNoContentIsNoPageWhateverItsType(t *testing.T) {
	scripted(t, func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodDelete {
			return replyOf(204, "", "Content-Type", "text/html; charset=UTF-8", "Content-Length", "0")
		}
		return replyOf(200, "", "ETag", "v")
	}, func(t *testing.T, b *bucket) {
		if err := b.RemoveVersion(t.Context(), Object{Key: "k", Version: "v"}); err != nil {
			t.Error("removing an object:", err)
		}
		if err := b.Discard(t.Context(), []Staged{{Key: "k", Handle: "id"}}); err != nil {
			t.Error("aborting an upload:", err)
		}
	})
}
