package s3store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// A smallStore holds objects and one upload of one part, and lists four keys to a page.
type smallStore struct {
	mu         sync.Mutex
	objects    map[string][]byte
	part, mark string
}

func (s *smallStore) Do(r *http.Request) (*http.Response, error) {
	var sent []byte
	if r.Body != nil {
		var err error
		if sent, err = io.ReadAll(r.Body); err != nil {
			return nil, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	key, query := strings.TrimPrefix(r.URL.Path, "/test/"), r.URL.Query()
	data, exists := s.objects[key]
	switch {
	case query.Has("list-type"):
		return s.page(query.Get("continuation-token"), "Contents", "NextContinuationToken")
	case query.Has("uploads") && r.Method == http.MethodGet:
		return s.page(query.Get("key-marker"), "Upload", "NextKeyMarker")
	case query.Has("uploads"):
		s.mark = r.Header.Get("X-Amz-Meta-" + markName)
		return replyOf(200, "<Result><UploadId>id</UploadId></Result>", "Server", "MinIO")
	case query.Has("partNumber"):
		s.part = string(sent)
		return replyOf(200, "", "ETag", "part")
	case query.Has("uploadId") && r.Method == http.MethodPost && bytes.Contains(sent, []byte("part")):
		s.objects[key] = []byte(s.part)
		return completed()
	case query.Has("uploadId") && r.Method == http.MethodPost:
		return errorOf(400, "InvalidPart")
	case query.Has("uploadId"):
		return replyOf(200, "<Page><IsTruncated>false</IsTruncated></Page>")
	case query.Has("delete"):
		delete(s.objects, "old")
		return completed()
	case r.Method == http.MethodPut && exists && r.Header.Get("If-None-Match") != "":
		return errorOf(412, "PreconditionFailed")
	case r.Method == http.MethodPut:
		s.objects[key] = sent
		return replyOf(200, "", "ETag", "v")
	case r.Method == http.MethodDelete:
		delete(s.objects, key)
		return replyOf(204, "")
	case !exists:
		return errorOf(404, "NoSuchKey")
	}
	var from, to int
	if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &to); err == nil {
		return replyOf(206, string(data[from:to+1]), "ETag", "v", "Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, to, len(data)))
	}
	return replyOf(200, string(data), "ETag", "v", "Content-Length", fmt.Sprint(len(data)), "X-Amz-Meta-"+markName, s.mark)
}

func (s *smallStore) page(after, entry, next string) (*http.Response, error) {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(s.objects)), func(key string) bool { return key <= after })
	page := fmt.Appendf(nil, "<Page><IsTruncated>%t</IsTruncated>", len(keys) > 4)
	keys = keys[:min(len(keys), 4)]
	for _, key := range keys {
		page = fmt.Appendf(page, "<%s><Key>%s</Key></%[1]s>", entry, key)
	}
	return replyOf(200, fmt.Sprintf("%s<%s>%s</%[2]s></Page>", page, next, keys[len(keys)-1]))
}

// someRows are 256 KiB, in which no stretch looks like another.
var someRows = func() (rows []byte) {
	for i := range 32 << 10 {
		rows = fmt.Appendf(rows, "%8d", i)
	}
	return rows
}()

const listedObjects = 11

// everyCall makes each kind of call, and says whether it has had its effect.
var everyCall = map[string]func(context.Context, *Bucket, *smallStore) (isRight bool, _ error){
	"Get": func(ctx context.Context, b *Bucket, _ *smallStore) (bool, error) {
		data, err := b.Get(ctx, "old")
		return bytes.Equal(data, someRows), err
	},
	"ReadAt": func(ctx context.Context, b *Bucket, _ *smallStore) (bool, error) {
		data := make([]byte, len(someRows)/2)
		err := b.ReadAt(ctx, contract.Object{Key: "old", Version: "v"}, data, 0)
		return bytes.HasPrefix(someRows, data), err
	},
	"List": func(ctx context.Context, b *Bucket, _ *smallStore) (bool, error) {
		objects, err := b.List(ctx, "")
		return len(objects) == listedObjects, err
	},
	"ListStaged": func(ctx context.Context, b *Bucket, _ *smallStore) (bool, error) {
		uploads, err := b.ListStaged(ctx, "")
		return len(uploads) == listedObjects, err
	},
	"Create": func(ctx context.Context, b *Bucket, s *smallStore) (bool, error) {
		err := b.Create(ctx, "new", someRows)
		return s.holds("new"), err
	},
	"Publish": func(ctx context.Context, b *Bucket, s *smallStore) (bool, error) {
		upload, _ := b.Stage(ctx, "new")
		_, _ = upload.Write(someRows)
		staged, err := upload.Finish()
		if err == nil {
			err = b.Publish(ctx, staged)
		}
		return s.holds("new"), err
	},
	"Remove": func(ctx context.Context, b *Bucket, s *smallStore) (bool, error) {
		err := b.Remove(ctx, []string{"old"})
		return !s.holds("old"), err
	},
	"RemoveVersion": func(ctx context.Context, b *Bucket, s *smallStore) (bool, error) {
		err := b.RemoveVersion(ctx, contract.Object{Key: "old", Version: "v"})
		return !s.holds("old"), err
	},
}

func (s *smallStore) holds(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return bytes.Equal(s.objects[key], someRows)
}

// A misbehaviour stands between the client and a store that works.
type misbehaviour func(*http.Request, s3.HTTPClient) (*http.Response, error)

type doFunc func(*http.Request) (*http.Response, error)

func (f doFunc) Do(r *http.Request) (*http.Response, error) { return f(r) }

type readFunc func([]byte) (int, error)

func (f readFunc) Read(p []byte) (int, error) { return f(p) }

// paced lets the body of each reply through in pieces, each after a pause, and breaks it off after so many bytes.
func paced(piece int, pause time.Duration, most int) misbehaviour {
	return func(r *http.Request, store s3.HTTPClient) (*http.Response, error) {
		reply, err := store.Do(r)
		if err != nil || r.Method == http.MethodHead {
			return reply, err
		}
		whole, _ := io.ReadAll(reply.Body)
		at := 0
		reply.Body = io.NopCloser(readFunc(func(p []byte) (int, error) {
			switch {
			case at == len(whole):
				return 0, io.EOF
			case at >= most:
				return 0, io.ErrUnexpectedEOF
			case at%piece == 0 && request.Sleep(r.Context(), pause) != nil:
				return 0, r.Context().Err()
			}
			n := copy(p, whole[at:min(at-at%piece+piece, len(whole))])
			at += n
			return n, nil
		}))
		return reply, nil
	}
}

func late(by time.Duration) misbehaviour {
	return func(r *http.Request, store s3.HTTPClient) (*http.Response, error) {
		if err := request.Sleep(r.Context(), by); err != nil {
			return nil, err
		}
		return store.Do(r)
	}
}

func instead(status int, body string, headers ...string) misbehaviour {
	return func(*http.Request, s3.HTTPClient) (*http.Response, error) { return replyOf(status, body, headers...) }
}

const endless = 1 << 30

var faults = map[string]misbehaviour{
	"no reply":            late(time.Hour),
	"headers and no body": paced(endless, time.Hour, endless),
	"a byte now and then": paced(1, 3*time.Second, endless),
	"a body that is cut":  paced(10, 0, 10),
	"200 and nothing":     instead(200, "", "Content-Length", "0"),
	"200 and an error":    instead(200, "<Error><Code>InternalError</Code></Error>", "X-Amz-Request-Id", "1"),
	"200 and a word":      instead(200, "OK", "Content-Type", "text/plain"),
	"200 and no length":   instead(200, ""),
	"202 and nothing":     instead(202, "", "Content-Length", "0"),
	"always the first page, with a new token": func(r *http.Request, store s3.HTTPClient) (*http.Response, error) {
		if r.URL.Query().Has("continuation-token") {
			return late(50*time.Millisecond)(r, doFunc(func(*http.Request) (*http.Response, error) {
				return replyOf(200, "<Page><IsTruncated>true</IsTruncated><Contents><Key>3</Key></Contents><NextContinuationToken>3"+rand.Text()+"</NextContinuationToken></Page>")
			}))
		}
		return store.Do(r)
	},
	"another range": func(r *http.Request, store s3.HTTPClient) (*http.Response, error) {
		if r = r.Clone(r.Context()); r.Header.Get("Range") != "" && !strings.Contains(r.URL.Path, backend.StagedDir) {
			r.Header.Set("Range", fmt.Sprint("bytes=8-", len(someRows)-1))
		}
		return store.Do(r)
	},
	"always the first page": func(r *http.Request, store s3.HTTPClient) (*http.Response, error) {
		r = r.Clone(r.Context())
		r.URL.RawQuery = strings.NewReplacer("continuation-token", "x", "key-marker", "x").Replace(r.URL.RawQuery)
		return late(50*time.Millisecond)(r, store)
	},
}

var nuisances = map[string]misbehaviour{
	"replies after 12 s": late(12 * time.Second),
	"replies after 20 s": late(20 * time.Second),
	"bodies after 20 s":  paced(endless, 20*time.Second, endless),
	"4 kB a second, and long pages": func(r *http.Request, store s3.HTTPClient) (*http.Response, error) {
		return paced(4<<10, time.Second, endless)(r, doFunc(func(r *http.Request) (*http.Response, error) {
			reply, err := store.Do(r)
			if err == nil && r.URL.Query().Has("prefix") {
				reply.Body = io.NopCloser(io.MultiReader(strings.NewReader(strings.Repeat(" ", 160<<10)), reply.Body))
			}
			return reply, err
		}))
	},
	"pages that begin with the last key of the one before": func(r *http.Request, store s3.HTTPClient) (*http.Response, error) {
		r = r.Clone(r.Context())
		r.URL.RawQuery = strings.Replace(r.URL.RawQuery, "continuation-token=3", "continuation-token=2", 1)
		return store.Do(r)
	},
	"credentials that expire early": func(r *http.Request, store s3.HTTPClient) (*http.Response, error) {
		switch {
		case r.Header.Get("X-Amz-Security-Token") != "1":
			return store.Do(r)
		case r.Method == http.MethodHead:
			return replyOf(400, "")
		}
		return errorOf(400, "ExpiredToken")
	},
	"a clock that is an hour ahead": func(r *http.Request, store s3.HTTPClient) (*http.Response, error) {
		now := time.Now().Add(time.Hour).UTC()
		reply, err := errorOf(403, "RequestTimeTooSkewed")
		if signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")); now.Sub(signed).Abs() < 15*time.Minute {
			reply, err = store.Do(r)
		} else if r.Method == http.MethodHead {
			reply.Body = http.NoBody
		}
		if err == nil {
			reply.Header.Set("Date", now.Format(http.TimeFormat))
		}
		return reply, err
	},
}

// misbehaving makes every call to a store that misbehaves in each way for some requests.
func misbehaving(t *testing.T, ways map[string]misbehaviour, requests int64, judge func(t *testing.T, isRight bool, err error)) {
	for way, misbehave := range ways {
		for name, call := range everyCall {
			t.Run(name+" with "+way, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					s := &smallStore{objects: map[string][]byte{"old": someRows}}
					for i := range listedObjects - 1 {
						s.objects[fmt.Sprint(i)] = nil
					}
					var asked, issued atomic.Int64
					b := newBucket(request.NewClient(contract.Limits{}), s3.New(s3.Options{
						Region: "here", BaseEndpoint: new("http://store"), UsePathStyle: true, RetryMaxAttempts: 1,
						Credentials: aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
							token := fmt.Sprint(issued.Add(1))
							return aws.Credentials{AccessKeyID: "key", SecretAccessKey: "secret", SessionToken: token, CanExpire: true, Expires: time.Now().Add(time.Hour)}, nil
						})),
						HTTPClient: doFunc(func(r *http.Request) (*http.Response, error) {
							if asked.Add(1) > requests {
								return s.Do(r)
							}
							return misbehave(r, s)
						}),
					}), "test", "")
					ctx, cancel := context.WithTimeout(t.Context(), 10*request.RetryTimeout)
					defer cancel()
					isRight, err := call(ctx, b, s)
					judge(t, isRight, cmp.Or(ctx.Err(), err))
					time.Sleep(request.RetryTimeout) // for the tries that have lost
				})
			})
		}
	}
}

func mustSucceed(t *testing.T, isRight bool, err error) {
	if err != nil || !isRight {
		t.Errorf("it is right: %t, and ends with %v", isRight, err)
	}
}

func TestEveryCallOutlastsAFaultThatPasses(t *testing.T) { misbehaving(t, faults, 3, mustSucceed) }

func TestEveryCallSucceedsWithAStoreThatIsSlowOrOdd(t *testing.T) {
	misbehaving(t, nuisances, endless, mustSucceed)
}

func TestEveryCallEndsUnderALastingFaultAndTakesItForNoFact(t *testing.T) {
	misbehaving(t, faults, endless, func(t *testing.T, isRight bool, err error) {
		isFact := isLoss(err) || errors.Is(err, contract.ErrExists) || errors.Is(err, contract.ErrChanged) || errors.Is(err, contract.ErrShort)
		if err == nil && !isRight || isFact || errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it is right: %t, and ends with %v", isRight, err)
		}
	})
}

func TestCredentialsThatHaveExpiredAndCannotBeRenewedFailACallAtOnce(t *testing.T) {
	scripted(t, func(*http.Request) (*http.Response, error) { return errorOf(400, "ExpiredToken") }, func(t *testing.T, b *Bucket) {
		b.api = s3.New(b.api.Options(), func(o *s3.Options) {
			o.Credentials = aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: "key", SecretAccessKey: "secret"}, nil
			}))
		})
		if _, err := b.Get(t.Context(), "k"); !errors.Is(err, errExpired) || b.client.Requests().Reads != 1 {
			t.Errorf("after %d tries it ends with %v", b.client.Requests().Reads, err)
		}
	})
}

// A role is assumed with other credentials, and it is those that have expired.
func TestCredentialsThatCannotBeHadSinceOthersHaveExpiredFailACallAtOnce(t *testing.T) {
	scripted(t, func(*http.Request) (*http.Response, error) { return errorOf(403, "ExpiredToken") }, func(t *testing.T, b *Bucket) {
		source := b.api
		b.api = s3.New(b.api.Options(), func(o *s3.Options) {
			o.Credentials = aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(ctx context.Context) (aws.Credentials, error) {
				_, err := source.ListBuckets(ctx, nil)
				return aws.Credentials{}, err
			}))
		})
		if _, err := b.Get(t.Context(), "k"); !errors.Is(err, errExpired) || errors.Is(err, contract.ErrUnavailable) {
			t.Errorf("after %d tries it ends with %v", b.client.Requests().Reads, err)
		}
	})
}
