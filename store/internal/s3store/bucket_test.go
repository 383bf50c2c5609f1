package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// A script stands in for the server. It gets one request at a time.
type script struct {
	mu     sync.Mutex
	answer func(*http.Request) (*http.Response, error)
}

func (s *script) Do(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.answer(r)
}

// scripted tests a bucket on a fake clock.
func scripted(t *testing.T, answer func(*http.Request) (*http.Response, error), test func(*testing.T, *Bucket)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, newBucket(request.NewClient(contract.Limits{}), s3.New(s3.Options{
			Region: "here", BaseEndpoint: new("http://store"), UsePathStyle: true, RetryMaxAttempts: 1,
			Credentials: aws.AnonymousCredentials{}, HTTPClient: &script{answer: answer},
		}), "test", ""))
	})
}

// replyOf takes the names and values of headers in turn.
func replyOf(status int, body string, headers ...string) (*http.Response, error) {
	w := httptest.NewRecorder()
	for i := 0; i < len(headers); i += 2 {
		w.Header().Set(headers[i], headers[i+1])
	}
	w.WriteHeader(status)
	w.Body.WriteString(body)
	return w.Result(), nil
}

func errorOf(status int, code string) (*http.Response, error) {
	return replyOf(status, "<Error><Code>"+code+"</Code></Error>")
}

// nonAnswers are what a gateway may send in the place of the store's reply.
var nonAnswers = map[string]func() (*http.Response, error){
	"no body":           func() (*http.Response, error) { return replyOf(200, "", "Content-Length", "0") },
	"only a first line": func() (*http.Response, error) { return replyOf(200, `<?xml version="1.0"?>`) },
	"its own page":      func() (*http.Response, error) { return replyOf(200, "<html>Wait</html>", "Content-Length", "17") },
	"its own HTML":      func() (*http.Response, error) { return replyOf(200, "<html>Wait</html>", "Content-Type", "text/html") },
	"its own 404":       func() (*http.Response, error) { return replyOf(404, "no such backend") },
}

func TestAListingEndsOnlyWhereTheStoreSaysSo(t *testing.T) {
	const entries = "<Contents><Key>k</Key></Contents><Upload><Key>k</Key></Upload><Part><PartNumber>1</PartNumber></Part>"
	const next = "<NextContinuationToken>2nd</NextContinuationToken><NextKeyMarker>2nd</NextKeyMarker><NextPartNumberMarker>2nd</NextPartNumberMarker>"
	for name, nonAnswer := range nonAnswers {
		asked := 0
		scripted(t, func(r *http.Request) (*http.Response, error) {
			if !strings.Contains(r.URL.RawQuery, "2nd") {
				return replyOf(200, "<Page><IsTruncated>true</IsTruncated>"+next+entries+"</Page>")
			}
			if asked++; asked%2 == 1 {
				return nonAnswer()
			}
			return replyOf(200, "<Page><IsTruncated>false</IsTruncated>"+strings.ReplaceAll(entries, ">k<", ">l<")+"</Page>")
		}, func(t *testing.T, b *Bucket) {
			objects, err1 := b.List(t.Context(), "")
			uploads, err2 := b.ListStaged(t.Context(), "")
			parts, err3 := (&multipart{bucket: b, key: "k", id: "id"}).listParts(t.Context())
			if err := errors.Join(err1, err2, err3); err != nil || len(objects) != 2 || len(uploads) != 2 || len(parts) != 2 {
				t.Errorf("after %s, it has %d objects, %d uploads and %d parts of two each, and the error %v", name, len(objects), len(uploads), len(parts), err)
			}
		})
	}
}

func TestOnlyTheStoresOwnWholeReplyIsAnObject(t *testing.T) {
	const data = "the twenty bytes of "
	cases := maps.Clone(nonAnswers)
	cases["half, with no length"] = func() (*http.Response, error) { return replyOf(200, data[:10], "ETag", "v") }
	for name, nonAnswer := range cases {
		var isFirst bool
		scripted(t, func(r *http.Request) (*http.Response, error) {
			if isFirst {
				isFirst = false
				return nonAnswer()
			}
			if r.Header.Get("Range") == "bytes=10-19" {
				return replyOf(206, data[10:], "ETag", "v", "Content-Range", "bytes 10-19/20")
			}
			return replyOf(200, data, "ETag", "v", "Content-Length", "20")
		}, func(t *testing.T, b *Bucket) {
			isFirst = true
			if got, err := b.Get(t.Context(), "k"); err != nil || string(got) != data {
				t.Errorf("after %s, Get returned %q and %v", name, got, err)
			}
			isFirst = true
			got := make([]byte, len(data))
			if err := b.ReadAt(t.Context(), contract.Object{Key: "k"}, got, 0); err != nil || string(got) != data {
				t.Errorf("after %s, ReadAt returned %q and %v", name, got, err)
			}
		})
	}
}

func TestAConnectionThatEndsIsNotTheEndOfTheData(t *testing.T) {
	for name, answer := range map[string]func(*http.Request) (*http.Response, error){
		"before the reply": func(*http.Request) (*http.Response, error) { return nil, io.EOF },
		"after its headers": func(*http.Request) (*http.Response, error) {
			reply, _ := replyOf(206, "", "ETag", "v", "Content-Length", "4", "Content-Range", "bytes 0-3/4")
			reply.Body = io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF))
			return reply, nil
		},
	} {
		scripted(t, answer, func(t *testing.T, b *Bucket) {
			err := b.ReadAt(t.Context(), contract.Object{Key: "k"}, make([]byte, 4), 0)
			if !errors.Is(err, contract.ErrSilent) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("a connection that ends %s gives %v", name, err)
			}
		})
	}
}

// completions is a store that answers the completion of one upload as it is told to.
type completions struct {
	// of answers the completion of an id, which is "other" for any new upload.
	of func(id string) (*http.Response, error)
	// busy is how many completions versitygw is in the middle of, each begun on the id that the last gave the upload.
	busy             int
	abortStatus      int
	aborted, visible bool
}

const uuid = "00000000-0000-4000-8000-000000000001"

var stagedRows = contract.Staged{Key: "file", Size: 4, Hash: contract.Hash([]byte("rows")), Handle: uuid + " mark 00ff crc"}

func completed() (*http.Response, error) { return replyOf(200, "<Result><ETag>v</ETag></Result>") }

func (c *completions) answer(r *http.Request) (*http.Response, error) {
	switch id := r.URL.Query().Get("uploadId"); {
	case r.URL.Query().Has("uploads"):
		return replyOf(200, "<Result><UploadId>other</UploadId></Result>")
	case r.Method == http.MethodPost && id != "":
		return c.of(id)
	case r.Method == http.MethodGet && id != "":
		if c.busy == 0 || strings.Count(id, "-1.inprogress") != c.busy {
			return errorOf(404, "NoSuchUpload")
		}
		return replyOf(200, "<Page><IsTruncated>false</IsTruncated></Page>")
	case r.Method == http.MethodDelete && id == uuid:
		if c.aborted = true; c.abortStatus == 404 {
			return errorOf(404, "NoSuchUpload")
		}
		return replyOf(204, "")
	case r.Method != http.MethodHead && r.Method != http.MethodGet:
		return replyOf(200, "", "X-Amz-Request-Id", "1")
	case c.visible, strings.Contains(r.URL.Path, backend.StagedDir):
		return replyOf(200, "rows", "ETag", "v", "Content-Length", "4", "x-amz-meta-"+markName, "mark")
	}
	return errorOf(404, "NoSuchKey")
}

func isLoss(err error) bool {
	return errors.Is(err, contract.ErrNotFound) || errors.Is(err, contract.ErrDamaged)
}

func TestAnUploadThatIsBeingCompletedIsNeverReportedLost(t *testing.T) {
	for _, takes := range []time.Duration{20 * time.Second, time.Hour} {
		for busy := range mostCompletions + 1 {
			var lands time.Time
			c := &completions{busy: busy}
			c.of = func(string) (*http.Response, error) {
				if c.visible = time.Now().After(lands); busy < 2 {
					return completed()
				}
				return errorOf(404, "NoSuchUpload")
			}
			scripted(t, c.answer, func(t *testing.T, b *Bucket) {
				lands = time.Now().Add(takes)
				if err := b.Publish(t.Context(), stagedRows); isLoss(err) || (err == nil) != (takes < request.RetryTimeout) {
					t.Errorf("a completion that takes %s gives %v", takes, err)
				}
			})
		}
	}
}

func TestAnotherServersSlowCompletionIsWaitedForToo(t *testing.T) {
	staged := stagedRows
	staged.Handle = strings.Replace(staged.Handle, uuid, "mine", 1)
	for _, takes := range []time.Duration{20 * time.Second, time.Hour} {
		var lands time.Time
		c := &completions{}
		c.of = func(string) (*http.Response, error) {
			c.visible = time.Now().After(lands)
			return completed()
		}
		scripted(t, c.answer, func(t *testing.T, b *Bucket) {
			lands = time.Now().Add(takes)
			if err := b.Publish(t.Context(), staged); isLoss(err) || (err == nil) != (takes < request.RetryTimeout) {
				t.Errorf("a completion that takes %s gives %v", takes, err)
			}
		})
	}
}

func TestACompletionThatItsServerDidNotLiveToFinishIsBegunAgain(t *testing.T) {
	for killed := 1; killed < mostCompletions; killed++ {
		c := &completions{busy: killed}
		c.of = func(id string) (*http.Response, error) {
			begun := strings.Count(id, ".inprogress")
			if c.visible = c.visible || begun == killed; begun < killed-1 {
				return errorOf(404, "NoSuchUpload")
			}
			return completed()
		}
		scripted(t, c.answer, func(t *testing.T, b *Bucket) {
			if err := b.Publish(t.Context(), stagedRows); err != nil {
				t.Errorf("after %d deaths: %v", killed, err)
			}
		})
	}
}

func TestAListingThatIsNotAnsweredDoesNotShowThatNoCompletionIsRunning(t *testing.T) {
	c := &completions{busy: 2, abortStatus: 404, of: func(string) (*http.Response, error) { return errorOf(404, "NoSuchUpload") }}
	scripted(t, func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodGet && r.URL.Query().Has("uploadId") {
			return errorOf(503, "SlowDown")
		}
		return c.answer(r)
	}, func(t *testing.T, b *Bucket) {
		if err := b.Publish(t.Context(), stagedRows); err == nil || isLoss(err) {
			t.Errorf("Publish returned %v", err)
		}
		if b.Discard(t.Context(), []contract.Staged{stagedRows}) == nil {
			t.Error("Discard has succeeded")
		}
	})
}

func TestDiscardLeavesNothingThatCouldBeCompletedLater(t *testing.T) {
	for name, busy := range map[string]int{
		"its server died just after it had landed":   1,
		"its completion failed just after the abort": 0,
	} {
		c := &completions{busy: busy, visible: busy > 0, abortStatus: 404, of: func(string) (*http.Response, error) { return completed() }}
		isGone := false
		scripted(t, func(r *http.Request) (*http.Response, error) {
			isGone = isGone || c.aborted && r.Method == http.MethodDelete && strings.Count(r.URL.RawQuery, ".inprogress") == busy
			return c.answer(r)
		}, func(t *testing.T, b *Bucket) {
			if err := b.Discard(t.Context(), []contract.Staged{stagedRows}); err != nil || !isGone {
				t.Errorf("if %s, the upload stays, and the error is %v", name, err)
			}
		})
	}
}

func TestAGatewaysReplyDoesNotSayThatAnObjectWasWrittenOrIsGone(t *testing.T) {
	for name, nonAnswer := range nonAnswers {
		var lying string
		var carriedOut bool
		scripted(t, func(r *http.Request) (*http.Response, error) {
			if r.Method == lying {
				lying = ""
				return nonAnswer()
			}
			carriedOut = carriedOut || r.Method == http.MethodPut || r.Method == http.MethodDelete
			return replyOf(200, "", "ETag", "v", "Content-Length", "0")
		}, func(t *testing.T, b *Bucket) {
			methods := []string{http.MethodHead}
			if name == "its own HTML" || name == "its own 404" { // The store's reply to a write has no body either.
				methods = append(methods, http.MethodDelete, http.MethodPut)
			}
			for _, method := range methods {
				var err error
				if lying, carriedOut = method, false; method == http.MethodPut {
					err = b.Create(t.Context(), "k", nil)
				} else {
					err = b.RemoveVersion(t.Context(), contract.Object{Key: "k", Version: "v"})
				}
				if err != nil || !carriedOut {
					t.Errorf("after %s to a %s, it returned %v, and carriedOut is %t", name, method, err, carriedOut)
				}
			}
		})
	}
}

// readsOf is a store in which the upload has landed, and that answers the reads of its object as it is told to.
func readsOf(answer func(isOther bool) (*http.Response, error)) func(*http.Request) (*http.Response, error) {
	c := &completions{visible: true, of: func(string) (*http.Response, error) { return completed() }}
	return func(r *http.Request) (*http.Response, error) {
		if r.Header.Get("Range") != "" {
			return answer(!strings.HasSuffix(r.URL.Path, stagedRows.Key))
		}
		return c.answer(r)
	}
}

func rowsRead() (*http.Response, error) { return replyOf(200, "rows", "ETag", "v") }

func TestAFileThatTheStoreAloneFailsToReturnIsDamaged(t *testing.T) {
	for name, test := range map[string]struct {
		lasts            time.Duration
		othersFail, lost bool
	}{
		"it alone fails":       {time.Hour, false, true},
		"it fails for a while": {request.RetryTimeout * 3 / 2, false, false},
		"all reads fail":       {time.Hour, true, false},
	} {
		var ends time.Time
		scripted(t, readsOf(func(isOther bool) (*http.Response, error) {
			if time.Now().After(ends) || isOther && !test.othersFail {
				return rowsRead()
			}
			return errorOf(500, "InternalError")
		}), func(t *testing.T, b *Bucket) {
			ends = time.Now().Add(test.lasts)
			if err := b.Publish(t.Context(), stagedRows); isLoss(err) != test.lost || (err == nil) != (test.lasts < time.Hour) {
				t.Errorf("when %s, it ends with %v", name, err)
			}
		})
	}
}

func TestAFileWhoseRepliesAloneBreakOffIsNamedAndCostsNoRound(t *testing.T) {
	scripted(t, readsOf(func(isOther bool) (*http.Response, error) {
		if isOther {
			return rowsRead()
		}
		return nil, io.EOF
	}), func(t *testing.T, b *Bucket) {
		err := b.Publish(t.Context(), stagedRows)
		if isLoss(err) || errors.Is(err, contract.ErrSilent) || !strings.Contains(fmt.Sprint(err), "remove it") {
			t.Errorf("it ends with %v", err)
		}
	})
}

// MinIO breaks off every reply that reaches a flipped bit, as a faulty link might. Its answer to a copy is whole.
func TestAFileWhoseRepliesBreakOffIsDamagedOnlyIfTheStoreCannotCopyItEither(t *testing.T) {
	for name, test := range map[string]struct {
		copying func() (*http.Response, error)
		lost    bool
	}{
		"says that it is unreadable": {func() (*http.Response, error) { return errorOf(503, "SlowDownRead") }, true},
		"copies it":                  {completed, false},
		"is busy":                    {func() (*http.Response, error) { return errorOf(503, "SlowDown") }, false},
		"fails at any copy":          {func() (*http.Response, error) { return errorOf(500, "InternalError") }, false},
		"does not copy":              {func() (*http.Response, error) { return errorOf(501, "NotImplemented") }, false},
		"is cut off again":           {func() (*http.Response, error) { return nil, io.ErrUnexpectedEOF }, false},
	} {
		reads := readsOf(func(isOther bool) (*http.Response, error) {
			if isOther {
				return rowsRead()
			}
			return nil, io.ErrUnexpectedEOF
		})
		scripted(t, func(r *http.Request) (*http.Response, error) {
			if r.Header.Get("X-Amz-Copy-Source") == "test/file" && r.Header.Get("X-Amz-Copy-Source-Range") == "bytes=0-3" {
				return test.copying()
			}
			return reads(r)
		}, func(t *testing.T, b *Bucket) {
			if err := b.Publish(t.Context(), stagedRows); err == nil || isLoss(err) != test.lost || errors.Is(err, contract.ErrUnreadable) != test.lost {
				t.Errorf("when the store %s, it ends with %v", name, err)
			}
		})
	}
}

func TestAnObjectOfOnesOwnIsUnreadableOnlyIfAStoreThatWorksSaysSo(t *testing.T) {
	for name, test := range map[string]struct {
		refused    string // the methods of the requests that get SlowDownRead
		unreadable bool
	}{
		"the copy alone fails":             {"PUT", true},
		"only replies break off":           {"", false},
		"the store is down":                {"POST PUT DELETE", false},
		"it goes down during the copy":     {"PUT DELETE", false},
		"only the object's disks are down": {"HEAD PUT", false},
	} {
		reads := readsOf(func(bool) (*http.Response, error) { return nil, io.ErrUnexpectedEOF })
		scripted(t, func(r *http.Request) (*http.Response, error) {
			if strings.Contains(test.refused, r.Method) {
				return errorOf(503, "SlowDownRead")
			}
			return reads(r)
		}, func(t *testing.T, b *Bucket) {
			if err := ReadOwn(t.Context(), b, stagedRows.Key, make([]byte, 4), 0); err == nil || errors.Is(err, contract.ErrUnreadable) != test.unreadable {
				t.Errorf("when %s, it ends with %v", name, err)
			}
		})
	}
}

func TestAWholeObjectIsHeldBackOnlyIfEveryTrySaysSoAndFindsItsHeaders(t *testing.T) {
	for name, test := range map[string]struct {
		code     string
		down     func(since time.Duration) bool // whether its headers cannot be read either
		heldBack bool
	}{
		"its data is damaged":       {"SlowDownRead", func(time.Duration) bool { return false }, true},
		"it is throttled":           {"SlowDown", func(time.Duration) bool { return false }, false},
		"its disks are down":        {"SlowDownRead", func(time.Duration) bool { return true }, false},
		"its disks are coming back": {"SlowDownRead", func(d time.Duration) bool { return d < request.RetryTimeout/2 }, false},
		"its disks are going down":  {"SlowDownRead", func(d time.Duration) bool { return d > request.RetryTimeout/2 }, false},
	} {
		var began time.Time
		scripted(t, func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPut {
				return errorOf(412, "PreconditionFailed")
			}
			if r.Method == http.MethodHead && !test.down(time.Since(began)) {
				return replyOf(200, "", "ETag", "v")
			}
			return errorOf(503, test.code)
		}, func(t *testing.T, b *Bucket) {
			began = time.Now()
			if _, err := b.Get(t.Context(), "k"); !errors.Is(err, contract.ErrUnavailable) || errors.Is(err, contract.ErrHeldBack) != test.heldBack {
				t.Errorf("when %s, it ends with %v", name, err)
			}
			began = time.Now()
			if err := b.Create(t.Context(), "k", nil); err == nil || errors.Is(err, contract.ErrExists) != test.heldBack {
				t.Errorf("when %s, creating it again ends with %v", name, err)
			}
		})
	}
}

// MinIO checks a large object a block at a time, and breaks its reply off at one that is damaged.
func TestAWholeObjectThatBreaksOffIsHeldBackOnlyIfThatVeryByteIsWithheld(t *testing.T) {
	for name, test := range map[string]struct {
		sent     []string // the single bytes that arrive
		heldBack bool
	}{
		"its data is damaged":        {[]string{"bytes=3-3"}, true},
		"a link cuts long replies":   {[]string{"bytes=3-3", "bytes=4-4"}, false},
		"a link cuts all, by a half": {nil, false},
	} {
		scripted(t, func(r *http.Request) (*http.Response, error) {
			switch wanted := r.Header.Get("Range"); {
			case wanted == "":
				return replyOf(200, "half", "ETag", "v", "Content-Length", "8")
			case slices.Contains(test.sent, wanted):
				return replyOf(206, "f", "ETag", "v", "Content-Length", "1")
			}
			return replyOf(206, "", "ETag", "v", "Content-Length", "1")
		}, func(t *testing.T, b *Bucket) {
			if _, err := b.Get(t.Context(), "k"); err == nil || errors.Is(err, contract.ErrHeldBack) != test.heldBack {
				t.Errorf("when %s, it ends with %v", name, err)
			}
		})
	}
}

// Replies break off for good, and the store is down for a while from the first request to copy.
func TestAnObjectOfOnesOwnIsNotBlamedForAnOutageOfAnyLength(t *testing.T) {
	for _, code := range []string{"SlowDownRead", "SlowDown"} {
		for _, lasts := range []time.Duration{request.RetryTimeout / 2, request.RetryTimeout + time.Second*4, request.RetryTimeout * 3 / 2, time.Hour} {
			var ends time.Time
			reads := readsOf(func(bool) (*http.Response, error) { return nil, io.ErrUnexpectedEOF })
			scripted(t, func(r *http.Request) (*http.Response, error) {
				if r.Method == http.MethodPut {
					ends = cmp.Or(ends, time.Now().Add(lasts))
				}
				if time.Now().Before(ends) {
					return errorOf(503, code)
				}
				return reads(r)
			}, func(t *testing.T, b *Bucket) {
				if err := ReadOwn(t.Context(), b, stagedRows.Key, make([]byte, 4), 0); err == nil || isLoss(err) {
					t.Errorf("after %s of %s, it ends with %v", lasts, code, err)
				}
			})
		}
	}
}

// The store may fail altogether after it has shown that it works, and MinIO then calls everything unreadable.
func TestAFileIsNotBlamedForAnOutageThatBeginsWhileItIsRead(t *testing.T) {
	for name, test := range map[string]struct {
		status int
		code   string
		lasts  time.Duration
	}{
		"500 for long":             {500, "InternalError", time.Hour},
		"500 for a while":          {500, "InternalError", request.RetryTimeout * 3 / 2},
		"SlowDownRead for long":    {503, "SlowDownRead", time.Hour},
		"SlowDownRead for a while": {503, "SlowDownRead", request.RetryTimeout * 5 / 2},
	} {
		t.Run(name, func(t *testing.T) {
			var ends time.Time
			reads := readsOf(func(isOther bool) (*http.Response, error) {
				if !isOther {
					return nil, io.ErrUnexpectedEOF
				}
				ends = cmp.Or(ends, time.Now().Add(test.lasts))
				return rowsRead()
			})
			scripted(t, func(r *http.Request) (*http.Response, error) {
				if time.Now().Before(ends) && !r.URL.Query().Has("delete") {
					return errorOf(test.status, test.code)
				}
				return reads(r)
			}, func(t *testing.T, b *Bucket) {
				if err := b.Publish(t.Context(), stagedRows); err == nil || isLoss(err) || test.lasts == time.Hour && !errors.Is(err, contract.ErrUnavailable) {
					t.Errorf("it ends with %v", err)
				}
			})
		})
	}
}

// MinIO ignores the condition of a removal, and LocalStack refuses it.
func TestARemovalThatIsRepeatedLooksAtTheVersionAgain(t *testing.T) {
	for _, refusesConditions := range []bool{false, true} {
		version := "old"
		scripted(t, func(r *http.Request) (*http.Response, error) {
			switch {
			case r.Method == http.MethodHead:
				return replyOf(200, "", "ETag", version, "Content-Length", "0")
			case refusesConditions && r.Header.Get("If-Match") != "":
				return errorOf(501, "NotImplemented")
			case version == "old": // The reply is lost, and a later job writes the key.
				version = "new"
				return nil, io.EOF
			}
			t.Error("the later version has been removed")
			return replyOf(204, "")
		}, func(t *testing.T, b *Bucket) {
			if err := b.RemoveVersion(t.Context(), contract.Object{Key: "k", Version: "old"}); !errors.Is(err, contract.ErrChanged) {
				t.Errorf("it ends with %v", err)
			}
		})
	}
}

func TestReadingBackIsNotGivenUpWhileItGetsOn(t *testing.T) {
	const ranges, each = 4, 40 * time.Minute
	piece := strings.Repeat("x", backend.ReadBackRange)
	staged := contract.Staged{Key: "file", Size: ranges * backend.ReadBackRange, Hash: contract.Hash([]byte(strings.Repeat(piece, ranges)))}
	scripted(t, func(r *http.Request) (*http.Response, error) {
		return replyOf(206, piece, "ETag", "v", "Content-Range", fmt.Sprint(strings.Replace(r.Header.Get("Range"), "=", " ", 1), "/", staged.Size))
	}, func(t *testing.T, b *Bucket) {
		// This is an output that takes hours to read, with the pauses between its ranges put together.
		_, err := watchdog.Run(t.Context(), "it", time.Minute, func(ctx context.Context) (_ any, err error) {
			for i := 0; i < ranges && err == nil; i++ {
				for range each / time.Second / 30 {
					watchdog.Feed(ctx)
					time.Sleep(30 * time.Second)
				}
				err = b.ReadBack(ctx, staged)
			}
			return nil, err
		})
		if time.Sleep(each); err != nil {
			t.Error(err)
		}
	})
}

func TestAnUploadThatAlwaysFailsInsideTheStoreIsLostOnlyOnceItCannotLand(t *testing.T) {
	for name, test := range map[string]struct {
		othersFail    bool
		abortStatus   int
		aborted, lost bool
	}{
		"it alone fails":          {false, 204, true, true},
		"all uploads fail":        {true, 204, false, false},
		"it could not be aborted": {false, 404, true, false},
	} {
		c := &completions{abortStatus: test.abortStatus, of: func(id string) (*http.Response, error) {
			if id == "other" && !test.othersFail {
				return completed()
			}
			return errorOf(500, "InternalError")
		}}
		scripted(t, c.answer, func(t *testing.T, b *Bucket) {
			began := time.Now()
			err := b.Publish(t.Context(), stagedRows)
			if synctest.Wait(); err == nil || isLoss(err) != test.lost || c.aborted != test.aborted || time.Since(began) < request.RetryTimeout {
				t.Errorf("when %s, it ends after %s with %v, and aborted is %t", name, time.Since(began), err, c.aborted)
			}
		})
	}
}

func TestOnlyAmazonsOwnStoreIsTrustedWithItsDisks(t *testing.T) {
	for endpoint, want := range map[string]bool{
		"https://s3.eu-west-1.amazonaws.com": true, "https://s3.amazonaws.com": true, "https://s3-fips.dualstack.us-gov-east-1.amazonaws.com": true,
		"https://bucket.vpce-1a2b-5e6f.s3.us-east-1.vpce.amazonaws.com": true, "http://127.0.0.1:9000": false, "https://amazonaws.com.example": false,
		"http://ec2-192-0-2-1.compute-1.amazonaws.com:9000": false, "https://s3-12345.us-east-1.elb.amazonaws.com": false,
	} {
		if isAmazons(&endpoint) != want {
			t.Errorf("%s is trusted: %t", endpoint, !want)
		}
	}
}

func TestDiscardDoesNotReturnWhileAnUploadMayStillLand(t *testing.T) {
	var lands time.Time
	c := &completions{busy: 1, abortStatus: 404}
	c.of = func(string) (*http.Response, error) {
		c.visible = time.Now().After(lands)
		return completed()
	}
	scripted(t, c.answer, func(t *testing.T, b *Bucket) {
		lands = time.Now().Add(20 * time.Second)
		if err := b.Discard(t.Context(), []contract.Staged{stagedRows}); err != nil || !c.visible {
			t.Errorf("it returned %v, %s before the upload lands", err, time.Until(lands))
		}
	})
}
