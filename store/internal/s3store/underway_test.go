package s3store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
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

// A slowCompletion is a store that is completing one upload until it lands, and knows no such upload when it is asked meanwhile.
type slowCompletion struct {
	lands time.Time
	// first, if not nil, answers the request that has begun it. Otherwise that was another process's.
	first    func(r *http.Request, body *io.PipeWriter) error
	isListed bool
	server   string
	// others is what it says to other completions.
	others func() (*http.Response, error)
	asked  atomic.Int64
}

var slowFile = contract.Staged{Key: "file", Size: 4, Hash: "hash", Handle: "id mark etag sum"}

func noSuchUpload() (*http.Response, error) { return errorOf(404, "NoSuchUpload") }

func (s *slowCompletion) Do(r *http.Request) (*http.Response, error) {
	reply, err := s.answer(r)
	reply.Header.Set("Server", s.server)
	return reply, err
}

func (s *slowCompletion) answer(r *http.Request) (*http.Response, error) {
	hasLanded := time.Now().After(s.lands)
	switch {
	case r.URL.Query().Has("uploads") && s.isListed && !hasLanded:
		return replyOf(200, "<Page><IsTruncated>false</IsTruncated><Upload><Key>file</Key><UploadId>id</UploadId></Upload></Page>")
	case r.URL.Query().Has("uploads"):
		return replyOf(200, "<Page><IsTruncated>false</IsTruncated></Page>")
	case r.Method == http.MethodPost && s.asked.Add(1) == 1 && s.first != nil:
		reply, _ := replyOf(200, "", "X-Amz-Request-Id", "1")
		body, w := io.Pipe()
		reply.Body = body
		go func() { w.CloseWithError(s.first(r, w)) }()
		return reply, nil
	case r.Method == http.MethodPost && s.others != nil:
		return s.others()
	case r.URL.Query().Has("uploadId"):
		return noSuchUpload()
	case hasLanded:
		return replyOf(200, "", "ETag", "v", "Content-Length", "4", "X-Amz-Meta-"+markName, "mark")
	}
	return errorOf(404, "NoSuchKey")
}

// bucket returns one on Amazon's S3 if endpoint is nil.
func (s *slowCompletion) bucket(endpoint *string) *Bucket {
	api := s3.New(s3.Options{Region: "us-east-1", BaseEndpoint: endpoint, RetryMaxAttempts: 1, HTTPClient: s})
	return newBucket(request.NewClient(contract.Limits{}), api, "test", "")
}

// spaces sends one for each of so many seconds.
func spaces(r *http.Request, body io.Writer, seconds int) error {
	for range seconds {
		_, _ = io.WriteString(body, " ")
		if err := request.Sleep(r.Context(), time.Second); err != nil {
			return err
		}
	}
	return nil
}

func TestACompletionThatSendsWhiteSpaceIsNeitherHedgedNorCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &slowCompletion{lands: time.Now().Add(599 * time.Second), first: func(r *http.Request, body *io.PipeWriter) error {
			err := spaces(r, body, 600)
			_, _ = io.WriteString(body, "<Result><ETag>v</ETag></Result>")
			return err
		}}
		if err := s.bucket(nil).Publish(t.Context(), slowFile); err != nil || s.asked.Load() != 1 {
			t.Errorf("it was asked %d times: %v", s.asked.Load(), err)
		}
	})
}

func TestAnUploadIsNotGoneWhileATryThatWasGivenUpMayComplete(t *testing.T) {
	for name, ends := range map[string]func(*http.Request) error{
		"breaks":       func(*http.Request) error { return io.ErrUnexpectedEOF },
		"just ends":    func(*http.Request) error { return nil },
		"falls silent": func(r *http.Request) error { return request.Sleep(r.Context(), time.Hour) },
	} {
		for _, takes := range []time.Duration{4 * time.Minute, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				s := &slowCompletion{lands: time.Now().Add(takes), first: func(r *http.Request, body *io.PipeWriter) error {
					return errors.Join(spaces(r, body, 3), ends(r))
				}}
				err := s.bucket(nil).Publish(backend.BeforeListing(t.Context()), slowFile)
				if hasLanded := time.Now().After(s.lands); hasLanded != (takes < time.Hour) || hasLanded != (err == nil) || hasLanded == isLoss(err) {
					t.Errorf("if its reply %s and it takes %s, Publish returns %v, and it has landed: %t", name, takes, err, hasLanded)
				}
			})
		}
	}
}

func TestAnotherProcesssCompletionIsWaitedFor(t *testing.T) {
	calls := map[string]func(context.Context, *Bucket) error{
		"Publish": func(ctx context.Context, b *Bucket) error { return b.Publish(ctx, slowFile) },
		"Discard": func(ctx context.Context, b *Bucket) error { return b.Discard(ctx, []contract.Staged{slowFile}) },
	}
	for name, c := range map[string]struct {
		endpoint *string
		isListed bool
		others   func() (*http.Response, error)
	}{
		"that the store lists": {new("http://store"), true, nil},
		"that a server hides":  {new("http://store"), false, nil},
		"that Amazon hides":    {nil, false, nil},
		"that conflicts":       {nil, true, func() (*http.Response, error) { return errorOf(409, "ConditionalRequestConflict") }},
		"that has the parts":   {nil, true, func() (*http.Response, error) { return errorOf(400, "InvalidPart") }},
	} {
		for what, call := range calls {
			synctest.Test(t, func(t *testing.T) {
				s := &slowCompletion{lands: time.Now().Add(4 * time.Minute), isListed: c.isListed, others: c.others}
				if c.isListed && c.endpoint != nil {
					s.server = "MinIO" // so that only the listing holds it back
				}
				ctx := backend.WithOtherPublishers(backend.WithRecheck(t.Context(), backend.RecheckNever), time.Now())
				if err := call(ctx, s.bucket(c.endpoint)); err != nil || time.Now().Before(s.lands) {
					t.Errorf("%s returns %v, %s before a completion %s lands", what, err, time.Until(s.lands), name)
				}
			})
		}
	}
}

func TestAnUploadThatStaysListedIsNeverCalledGoneAndOneThatIsNotSoonIs(t *testing.T) {
	for _, isListed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s, began := &slowCompletion{lands: time.Now().Add(time.Hour), isListed: isListed, server: "MinIO"}, time.Now()
			err := s.bucket(new("http://store")).Publish(backend.WithOtherPublishers(t.Context(), began), slowFile)
			if took := time.Since(began); err == nil || isLoss(err) == isListed || isListed == (took < time.Minute) {
				t.Errorf("listed: %t, it returns %v after %s", isListed, err, took)
			}
		})
	}
}

func TestAnErrorInTheBodyOfA200MeansWhatItsCodeSays(t *testing.T) {
	for code, want := range map[string]error{
		"SlowDown": request.ErrThrottled, "ServiceUnavailable": request.ErrThrottled, "InvalidPart": errInvalid, "NoSuchUpload": contract.ErrNotFound,
		"PreconditionFailed": errPrecondition, "ConditionalRequestConflict": errConflict, "AccessDenied": fs.ErrPermission, "InternalError": errInternal,
	} {
		scripted(t, func(*http.Request) (*http.Response, error) {
			return replyOf(200, fmt.Sprintf("%s<Error><Code>%s</Code></Error>", strings.Repeat(" ", 9), code), "X-Amz-Request-Id", "1")
		}, func(t *testing.T, b *Bucket) {
			if err := (&multipart{bucket: b, key: "k", id: "id"}).askToComplete(t.Context(), 1, nil); !errors.Is(err, want) {
				t.Errorf("%s gives %v", code, err)
			}
		})
	}
}
