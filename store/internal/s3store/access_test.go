package s3store

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

// at returns a bucket whose requests reach only answer. With no endpoint it is one of Amazon's.
func at(endpoint *string, answer func(*http.Request) (*http.Response, error)) *Bucket {
	options := s3.Options{Region: "us-east-1", BaseEndpoint: endpoint, RetryMaxAttempts: 1, HTTPClient: &script{answer: answer}}
	return newBucket(request.NewClient(contract.Limits{}), s3.New(options), "test", "")
}

func TestABucketOfAmazonsIsFollowedToItsRegionsServerOnce(t *testing.T) {
	const east, west = "test.s3.us-east-1.amazonaws.com", "test.s3.us-west-2.amazonaws.com"
	for _, status := range wrongRegionStatuses {
		var hosts []string
		b := at(nil, func(r *http.Request) (*http.Response, error) {
			if hosts = append(hosts, r.URL.Host); r.URL.Host != west {
				return replyOf(status, "", "X-Amz-Bucket-Region", "us-west-2")
			}
			return replyOf(200, "", "ETag", "v")
		})
		err := errors.Join(b.Put(t.Context(), "a", []byte("a")), b.Put(t.Context(), "b"))
		if err != nil || !slices.Equal(slices.Compact(hosts), []string{east, west}) {
			t.Errorf("after a %d it asked %v: %v", status, hosts, err)
		}
	}
}

func TestAmazonsS3IsSparedTheTestOfAnUpload(t *testing.T) {
	b := at(nil, func(r *http.Request) (*http.Response, error) {
		switch r.Method {
		case http.MethodPost:
			t.Errorf("it was asked for %s", r.URL)
		case http.MethodGet:
			return replyOf(200, "first\n", "ETag", "v", "Content-Length", "6")
		}
		return errorOf(412, "PreconditionFailed")
	})
	if err := CheckCreateOnce(t.Context(), b, "probe"); err != nil {
		t.Error(err)
	}
}

func TestAWishForEqualPartsIsNamedAndNotTakenForDamage(t *testing.T) {
	b := at(new("https://account.r2.cloudflarestorage.com"), func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodPost {
			return replyOf(400, "<Error><Code>InvalidPart</Code><Message>All non-trailing parts must have the same length.</Message></Error>")
		}
		return replyOf(404, "", "X-Amz-Request-Id", "1")
	})
	for _, err := range []error{CheckName(b), b.Publish(t.Context(), contract.Staged{Key: "k", Size: 1, Hash: "h", Handle: "id mark etag sum"})} {
		if !errors.Is(err, contract.ErrEqualParts) || errors.Is(err, contract.ErrDamaged) {
			t.Errorf("the error is %v", err)
		}
	}
}
