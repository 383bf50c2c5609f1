package s3store

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

func TestCompletionsOverlapOnlyIfNoCopyOfAPartCanStillLand(t *testing.T) {
	for _, firstPartTakes := range []time.Duration{0, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := &smallStore{objects: map[string][]byte{}}
			var parts, completing atomic.Int64
			var overlapped atomic.Bool
			slow := func(r *http.Request) (*http.Response, error) {
				reply, err := s.Do(r)
				var wait time.Duration
				switch query := r.URL.Query(); {
				case query.Has("partNumber") && parts.Add(1) == 1:
					wait = firstPartTakes
				case query.Has("uploadId") && r.Method == http.MethodPost:
					wait = 3 * time.Second
					overlapped.CompareAndSwap(false, completing.Add(1) > 1)
					defer completing.Add(-1)
				}
				if err := request.Sleep(r.Context(), wait); err != nil {
					return nil, err
				}
				return reply, err
			}
			api := s3.New(s3.Options{Region: "here", BaseEndpoint: new("http://store"), UsePathStyle: true, RetryMaxAttempts: 1, HTTPClient: doFunc(slow)})
			worker, coordinator := newBucket(request.NewClient(contract.Limits{}), api, "test", ""), newBucket(request.NewClient(contract.Limits{}), api, "test", "")
			ctx := backend.WithRecheck(t.Context(), backend.RecheckNever)
			upload, _ := worker.Stage(ctx, "new")
			_, _ = upload.Write(someRows)
			staged, err := upload.Finish()
			if err == nil {
				err = coordinator.Publish(ctx, staged)
			}
			if err != nil {
				t.Fatal(err)
			}
			if isLate := firstPartTakes > 0; isLate != (parts.Load() > 1) || isLate == overlapped.Load() {
				t.Errorf("a part that took %s was sent %d times, and completions overlapped: %t", firstPartTakes, parts.Load(), overlapped.Load())
			}
			if sent := worker.client.Requests(); sent.BytesWritten-sent.BytesResent != int64(len(someRows)) {
				t.Errorf("of %d bytes, %d count as sent again", sent.BytesWritten, sent.BytesResent)
			}
			time.Sleep(time.Minute) // for the losers
		})
	}
}

func TestAPartThatAGatewayGaveUpOnCanStillLand(t *testing.T) {
	for answer, isLate := range map[struct {
		status int
		code   string
	}]bool{{504, ""}: true, {503, ""}: true, {503, "SlowDown"}: false, {400, "BadDigest"}: false} {
		synctest.Test(t, func(t *testing.T) {
			s := &smallStore{objects: map[string][]byte{}}
			var parts atomic.Int64
			gateway := func(r *http.Request) (*http.Response, error) {
				reply, err := s.Do(r)
				if r.URL.Query().Has("partNumber") && parts.Add(1) == 1 {
					return errorOf(answer.status, answer.code)
				}
				return reply, err
			}
			api := s3.New(s3.Options{Region: "here", BaseEndpoint: new("http://store"), UsePathStyle: true, RetryMaxAttempts: 1, HTTPClient: doFunc(gateway)})
			upload, _ := newBucket(request.NewClient(contract.Limits{}), api, "test", "").Stage(t.Context(), "new")
			_, _ = upload.Write(someRows)
			if staged, err := upload.Finish(); err != nil || strings.HasSuffix(staged.Handle, latePart) != isLate {
				t.Errorf("after %v the handle is %q: %v", answer, staged.Handle, err)
			}
		})
	}
}

func TestACompletionOnLocalStackIsNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &smallStore{objects: map[string][]byte{}}
		var completions atomic.Int64
		localStack := func(r *http.Request) (*http.Response, error) {
			if r.URL.Query().Has("uploadId") && r.Method == http.MethodPost && completions.Add(1) == 1 {
				time.Sleep(4 * time.Second)
			}
			reply, err := s.Do(r)
			if err == nil {
				reply.Header.Set("X-Localstack", "true")
			}
			return reply, err
		}
		api := s3.New(s3.Options{Region: "here", BaseEndpoint: new("http://store"), UsePathStyle: true, RetryMaxAttempts: 1, HTTPClient: doFunc(localStack)})
		ctx := backend.WithRecheck(t.Context(), backend.RecheckNever)
		upload, _ := newBucket(request.NewClient(contract.Limits{}), api, "test", "").Stage(ctx, "new")
		_, _ = upload.Write(someRows)
		staged, err := upload.Finish()
		if err == nil {
			err = newBucket(request.NewClient(contract.Limits{}), api, "test", "").Publish(ctx, staged)
		}
		if time.Sleep(time.Minute); err != nil || completions.Load() != 1 {
			t.Errorf("it was completed %d times: %v", completions.Load(), err)
		}
	})
}

// The key holds somebody else's object of the same size, which only a look at it can tell.
func TestOnlyAmazonsAnswerToTheFirstCompletionIsTakenWithoutALook(t *testing.T) {
	for name, c := range map[string]struct {
		endpoint              *string
		recheck               backend.Recheck
		firstTakes            time.Duration
		firstFails, noListing bool
		again, isSpared       bool
	}{
		"the first try":     {isSpared: true},
		"another store":     {endpoint: new("http://store"), recheck: backend.RecheckNever},
		"with a recheck":    {recheck: backend.RecheckAlways},
		"without a listing": {noListing: true},
		"a hedge":           {firstTakes: 20 * time.Second},
		"a lost answer":     {firstFails: true},
		"a second call":     {again: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var tries atomic.Int64
			answer := func(r *http.Request) (*http.Response, error) {
				switch {
				case r.Method == http.MethodHead:
					return replyOf(200, "", "ETag", "v", "Content-Length", "1", "X-Amz-Meta-"+markName, "another")
				case tries.Add(1) > 1:
				case c.firstFails:
					return errorOf(http.StatusGatewayTimeout, "GatewayTimeout")
				default:
					_ = request.Sleep(r.Context(), c.firstTakes)
				}
				return completed()
			}
			api := s3.New(s3.Options{Region: "us-east-1", BaseEndpoint: c.endpoint, RetryMaxAttempts: 1, HTTPClient: doFunc(answer)})
			b, ctx := newBucket(request.NewClient(contract.Limits{}), api, "test", ""), backend.WithRecheck(t.Context(), c.recheck)
			if !c.noListing {
				ctx = backend.BeforeListing(ctx)
			}
			staged := contract.Staged{Key: "k", Size: 1, Hash: "h", Handle: "id mark etag sum"}
			err := b.Publish(ctx, staged)
			if c.again {
				err = b.Publish(ctx, staged)
			}
			if c.isSpared && err != nil || !c.isSpared && !errors.Is(err, contract.ErrExists) {
				t.Errorf("%s: %v", name, err)
			}
			time.Sleep(time.Minute) // for the losers
		})
	}
}
