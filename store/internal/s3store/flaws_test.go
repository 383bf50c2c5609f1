package s3store

import (
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

// serverWith returns a bucket whose server adds a header to each reply. alter may hold a reply up, or change it.
func serverWith(header, value string, alter func(*http.Request, *http.Response) error) *Bucket {
	s := &smallStore{objects: map[string][]byte{}}
	server := func(r *http.Request) (*http.Response, error) {
		reply, err := s.Do(r)
		if err == nil {
			reply.Header.Set(header, value)
			err = alter(r, reply)
		}
		if err != nil {
			return nil, err
		}
		return reply, nil
	}
	api := s3.New(s3.Options{Region: "here", BaseEndpoint: new("http://store"), UsePathStyle: true, RetryMaxAttempts: 1, HTTPClient: doFunc(server)})
	return newBucket(request.NewClient(contract.Limits{}), api, "test", "")
}

func TestSeaweedFSIsNeverSentAPartThatItMayHaveAlready(t *testing.T) {
	for name, first := range map[string]struct {
		takes      time.Duration
		status     int
		code       string
		sent       int64
		isFinished bool
	}{
		"slow":              {15 * time.Second, http.StatusOK, "", 1, true},
		"very slow":         {2 * time.Minute, http.StatusOK, "", 1, true},
		"silent":            {time.Hour, http.StatusOK, "", 1, false},
		"a gateway gave up": {0, http.StatusGatewayTimeout, "", 1, false},
		"a proxy's 503":     {0, http.StatusServiceUnavailable, "", 1, false},
		"a proxy's 500":     {0, http.StatusInternalServerError, "", 1, false},
		"throttled":         {0, http.StatusServiceUnavailable, "SlowDown", 2, true},
	} {
		for _, server := range []string{"SeaweedFS 30GB 4.53", "nginx", ""} {
			synctest.Test(t, func(t *testing.T) {
				var parts atomic.Int64
				b := serverWith("Server", server, func(r *http.Request, reply *http.Response) error {
					if !r.URL.Query().Has("partNumber") || parts.Add(1) > 1 {
						return nil
					}
					if reply.StatusCode = first.status; first.code != "" {
						reply.Body = io.NopCloser(strings.NewReader("<Error><Code>" + first.code + "</Code></Error>"))
					}
					return request.Sleep(r.Context(), first.takes)
				})
				upload, _ := b.Stage(t.Context(), "new")
				_, _ = upload.Write(someRows)
				_, err := upload.Finish()
				isMadeAgain := errors.Is(err, contract.ErrNotFound) && errors.Is(err, contract.ErrSilent)
				if time.Sleep(time.Minute); parts.Load() != first.sent || first.isFinished != (err == nil) || first.isFinished == isMadeAgain {
					t.Errorf("%s, on %q: the part was sent %d times, and the upload has ended with %v", name, server, parts.Load(), err)
				}
			})
		}
	}
}

func TestSeaweedFSsOwnFailureOfAPartIsNoRefusalUnderAnyName(t *testing.T) {
	const hash, random = "e01261864a1a872e2bd074b9baaba73e59f34f06", "_01a3012a041a735fa69f226b1eff419c"
	for server, id := range map[string]string{"SeaweedFS 30GB 4.53": "id", "nginx": hash + random, "": hash} {
		for code, first := range map[string]struct {
			status int
			sent   int64
		}{"InternalError": {500, 1}, "ServiceUnavailable": {503, 1}, "SlowDown": {503, 2}} {
			synctest.Test(t, func(t *testing.T) {
				var parts atomic.Int64
				b := serverWith("Server", server, func(r *http.Request, reply *http.Response) error {
					if r.URL.Query().Has("uploads") {
						reply.Body = io.NopCloser(strings.NewReader("<Result><UploadId>" + id + "</UploadId></Result>"))
					} else if r.URL.Query().Has("partNumber") && parts.Add(1) == 1 {
						failure, _ := errorOf(first.status, code)
						*reply = *failure
						reply.Header = http.Header{"X-Amz-Request-Id": {"1"}}
					}
					return nil
				})
				upload, _ := b.Stage(t.Context(), "new")
				_, _ = upload.Write(someRows)
				_, err := upload.Finish()
				if time.Sleep(time.Minute); parts.Load() != first.sent || errors.Is(err, contract.ErrNotFound) != (first.sent == 1) {
					t.Errorf("after %s from %q, the part was sent %d times, and the upload has ended with %v", code, server, parts.Load(), err)
				}
			})
		}
	}
}

func TestAServerThatIsKnownToReplaceAPartGetsItsHedge(t *testing.T) {
	minIOs := base64.RawURLEncoding.EncodeToString([]byte(uuid + "." + uuid + "x1700000000000000000"))
	for server, id := range map[string]string{"AmazonS3": "id", "MinIO": "id", "VERSITYGW": "id", "nginx": minIOs} {
		synctest.Test(t, func(t *testing.T) {
			var parts atomic.Int64
			b := serverWith("Server", server, func(r *http.Request, reply *http.Response) error {
				if r.URL.Query().Has("uploads") {
					reply.Body = io.NopCloser(strings.NewReader("<Result><UploadId>" + id + "</UploadId></Result>"))
				} else if parts.Add(1) == 1 {
					return request.Sleep(r.Context(), time.Hour)
				}
				return nil
			})
			upload, _ := b.Stage(t.Context(), "new")
			_, _ = upload.Write(someRows)
			if _, err := upload.Finish(); err != nil || parts.Load() != 2 {
				t.Errorf("%s was sent the part %d times: %v", server, parts.Load(), err)
			}
		})
	}
}

func TestLocalStackHoldsOnlyTheOutputOfTests(t *testing.T) {
	for setting, want := range map[string]error{"": contract.ErrLocalStack, "0": contract.ErrLocalStack, "1": nil} {
		t.Setenv(contract.LocalStackVariable, setting)
		synctest.Test(t, func(t *testing.T) {
			b := serverWith("X-Localstack", "true", func(r *http.Request, reply *http.Response) error {
				if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") {
					reply.StatusCode = http.StatusPreconditionFailed
				}
				return nil
			})
			if err := CheckCreateOnce(t.Context(), b, "probe"); !errors.Is(err, want) {
				t.Errorf("with the variable at %q, the verdict is %v", setting, err)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestAnUnknownServersFailuresDoNotFailAWrite(t *testing.T) {
	// Its own answer to a part ends that try. After a gateway's, a Put has the bytes for another upload.
	for _, c := range []struct {
		status        int
		code          string
		wantedUploads int64
	}{{500, "InternalError", 1}, {502, "", 4}} {
		synctest.Test(t, func(t *testing.T) {
			var uploads, failures atomic.Int64
			b := serverWith("Server", "Ceph", func(r *http.Request, reply *http.Response) error {
				if r.URL.Query().Has("uploads") {
					uploads.Add(1)
				} else if r.URL.Query().Has("partNumber") && failures.Add(1) <= 3 {
					failure, _ := errorOf(c.status, c.code)
					*reply = *failure
				}
				return nil
			})
			if err := b.putInParts(t.Context(), "new", [][]byte{someRows}); err != nil || uploads.Load() != c.wantedUploads {
				t.Errorf("after three of status %d, it has taken %d uploads: %v", c.status, uploads.Load(), err)
			}
			time.Sleep(time.Minute)
		})
	}
}
