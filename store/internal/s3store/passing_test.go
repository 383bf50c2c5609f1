package s3store

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/store/contract"
)

func anObject(*http.Request) (*http.Response, error) {
	return replyOf(200, "data", "ETag", "v", "Content-Length", "4")
}

func TestThrottlingPassesWhateverItsStatus(t *testing.T) {
	for _, code := range []string{"ThrottlingException", "KMS.ThrottlingException", "RequestLimitExceeded", "SlowDown", "RequestTimeoutException"} {
		asked := 0
		scripted(t, func(r *http.Request) (*http.Response, error) {
			if asked++; asked < 4 {
				return errorOf(400, code)
			}
			return anObject(r)
		}, func(t *testing.T, b *Bucket) {
			if _, err := b.Get(t.Context(), "k"); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestTheSourceOfCredentialsIsWaitedForUnlessItRefusesOrHasNeverWorked(t *testing.T) {
	answering := func(status int, code string) (err error) {
		scripted(t, func(*http.Request) (*http.Response, error) { return errorOf(status, code) }, func(t *testing.T, source *Bucket) {
			_, err = source.api.ListBuckets(t.Context(), nil)
		})
		return err
	}
	for name, c := range map[string]struct {
		failure           error
		hasWorked, passes bool
	}{
		"throttling":              {answering(400, "Throttling"), false, true},
		"a refusal":               {answering(403, "AccessDenied"), true, false},
		"its own 404":             {answering(404, "NoSuchKey"), true, false},
		"a process that fails":    {errors.New("exit status 1"), true, true},
		"one that has never done": {errors.New("exit status 1"), false, false},
	} {
		scripted(t, anObject, func(t *testing.T, b *Bucket) {
			outage := time.Now().Add(time.Hour)
			b.api = s3.New(b.api.Options(), func(o *s3.Options) {
				o.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
					if since := time.Since(outage); since >= 0 && since < 8*time.Second {
						return aws.Credentials{}, c.failure
					}
					return aws.Credentials{AccessKeyID: "key", SecretAccessKey: "secret"}, nil
				})
			})
			if c.hasWorked {
				if _, err := b.Get(t.Context(), "k"); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(time.Until(outage))
			if _, err := b.Get(t.Context(), "k"); (err == nil) != c.passes || errors.Is(err, contract.ErrNotFound) {
				t.Errorf("after %s it ends with %v", name, err)
			}
		})
	}
}

func TestAGatewaysOwnStatusPasses(t *testing.T) {
	for status, passes := range map[int]bool{421: true, 425: true, 460: true, 499: true, 401: false, 405: false} {
		asked := 0
		scripted(t, func(r *http.Request) (*http.Response, error) {
			if asked++; asked == 1 {
				return replyOf(status, "")
			}
			return anObject(r)
		}, func(t *testing.T, b *Bucket) {
			if _, err := b.Get(t.Context(), "k"); (err == nil) != passes {
				t.Errorf("after status %d: %v", status, err)
			}
		})
	}
}
