package s3store

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// copier is a server with one file, which it keeps as it arrived and as it is on its disk.
type copier struct {
	parts         map[int][]byte
	written, disk []byte
	mark          string
	// copies answers the copy of a range.
	copies      func(c *copier, from, to int) (*http.Response, error)
	mayNotAbort bool

	scratches, sentBack int
}

func copied(data []byte) (*http.Response, error) {
	return replyOf(200, fmt.Sprintf(`<CopyPartResult><ETag>"%x"</ETag></CopyPartResult>`, md5.Sum(data)))
}

func sumsItsDisk(c *copier, from, to int) (*http.Response, error) { return copied(c.disk[from:to]) }

// echoes gives the sum that it has on record for a part or for the whole object, and only otherwise reads its disk.
func echoes(c *copier, from, to int) (*http.Response, error) {
	for _, recorded := range c.parts {
		if bytes.Equal(c.written[from:to], recorded) || to-from == len(c.written) {
			return copied(c.written[from:to])
		}
	}
	return sumsItsDisk(c, from, to)
}

func (c *copier) answer(r *http.Request) (*http.Response, error) {
	isScratch, query := strings.HasSuffix(r.URL.Path, ScratchKey), r.URL.Query()
	var from, last int
	_, _ = fmt.Sscanf(r.Header.Get("Range")+r.Header.Get("X-Amz-Copy-Source-Range"), "bytes=%d-%d", &from, &last)
	switch {
	case query.Has("uploads"):
		if isScratch {
			c.scratches++
		} else {
			c.mark, c.parts = r.Header.Get("x-amz-meta-"+markName), map[int][]byte{}
		}
		return replyOf(200, "<Result><UploadId>id</UploadId></Result>")
	case r.Method == http.MethodDelete && c.mayNotAbort:
		return errorOf(403, "AccessDenied")
	case r.Method == http.MethodDelete && query.Get("uploadId") == "id":
		c.scratches--
		return replyOf(204, "")
	case r.Method == http.MethodDelete:
		return errorOf(404, "NoSuchUpload")
	case isScratch:
		return c.copies(c, from, last+1)
	case r.Method == http.MethodPut:
		n, _ := strconv.Atoi(query.Get("partNumber"))
		c.parts[n], _ = io.ReadAll(r.Body)
		return replyOf(200, "", "ETag", "part")
	case r.Method == http.MethodPost:
		return completed()
	case r.Method == http.MethodHead:
		return replyOf(200, "", "ETag", "v", "Content-Length", strconv.Itoa(len(c.disk)), "x-amz-meta-"+markName, c.mark)
	}
	c.sentBack += last + 1 - from
	return replyOf(206, string(c.disk[from:last+1]), "ETag", "v", "Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, last, len(c.disk)))
}

// publish stages a file, flips a bit of it unless flipped is negative, and publishes it.
func (c *copier) publish(t *testing.T, r backend.Recheck, size, flipped int) (err error) {
	c.written = make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(c.written)
	if c.disk = bytes.Clone(c.written); flipped >= 0 {
		c.disk[flipped] ^= 1
	}
	scripted(t, c.answer, func(t *testing.T, b *Bucket) {
		ctx := backend.WithRecheck(t.Context(), r)
		err = b.Publish(ctx, stageWhole(ctx, t, b, c.written))
		if synctest.Wait(); c.scratches != 0 {
			t.Errorf("%d scratch uploads are left", c.scratches)
		}
	})
	return err
}

func stageWhole(ctx context.Context, t *testing.T, s contract.Store, data []byte) contract.Staged {
	u, err := s.Stage(ctx, "file")
	if err != nil {
		t.Fatal(err)
	}
	_, _ = u.Write(data) // Finish has the error.
	staged, err := u.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return staged
}

func TestOnlyASumThatTheStoreMustReadForSparesTheReading(t *testing.T) {
	const size = 1 << 20
	for name, test := range map[string]struct {
		copier
		spares bool
	}{
		"sums its disk":           {copier{copies: sumsItsDisk}, true},
		"echoes the sums it has":  {copier{copies: echoes}, true},
		"echoes the object's sum": {copier{copies: func(c *copier, _, _ int) (*http.Response, error) { return copied(c.written) }}, false},
		"gives no sum":            {copier{copies: func(*copier, int, int) (*http.Response, error) { return completed() }}, false},
		"does not copy":           {copier{copies: func(*copier, int, int) (*http.Response, error) { return errorOf(501, "NotImplemented") }}, false},
		"has no room":             {copier{copies: func(*copier, int, int) (*http.Response, error) { return errorOf(507, "StorageFull") }}, false},
		"would keep the copy":     {copier{copies: sumsItsDisk, mayNotAbort: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := test.copier
			if err := c.publish(t, "", size, -1); err != nil || (c.sentBack < size) != test.spares {
				t.Errorf("a sound file gives %v, and %d bytes are sent back", err, c.sentBack)
			}
			for _, flipped := range []int{0, 1, size - 1} {
				if err := c.publish(t, "", size, flipped); !errors.Is(err, contract.ErrDamaged) {
					t.Errorf("a flipped bit in byte %d gives %v", flipped, err)
				}
			}
		})
	}
}

func TestEverySpanOfAFileIsRechecked(t *testing.T) {
	for _, test := range []struct{ size, flipped int }{{request.SpanSize + 1, -1}, {request.SpanSize + 2, -1}, {request.SpanSize + 2, request.SpanSize}, {request.SpanSize + 2, request.SpanSize + 1}} {
		c := copier{copies: echoes}
		err := c.publish(t, "", test.size, test.flipped)
		if isSound := test.flipped < 0; isSound && (err != nil || c.sentBack > 1) || !isSound && !errors.Is(err, contract.ErrDamaged) {
			t.Errorf("%+v gives %v, and %d bytes are sent back", test, err, c.sentBack)
		}
	}
}

func TestAStoreThatLeavesCopiesUnansweredIsWaitedForOnce(t *testing.T) {
	c := &copier{disk: []byte{0}, copies: func(*copier, int, int) (*http.Response, error) { return nil, io.ErrUnexpectedEOF }}
	scripted(t, c.answer, func(t *testing.T, b *Bucket) {
		const spans = 10
		s, began := b.takeScratch(t.Context()), time.Now()
		defer s.release(contract.ErrSilent)
		for range firstCopies - 1 {
			<-s.turns
		}
		if s.showsSound(t.Context(), contract.Staged{Key: "file", Size: spans * request.SpanSize, Sums: strings.Repeat("sum ", 1+spans)}) || time.Since(began) > 2*request.RetryTimeout {
			t.Errorf("it is sound, or %s have passed", time.Since(began))
		}
	})
}

func TestNothingIsCopiedOrReadWithoutARecheck(t *testing.T) {
	c := copier{}
	if err := c.publish(t, backend.RecheckNever, 1<<20, 5); err != nil || c.sentBack > 0 {
		t.Errorf("got %v, and %d bytes are sent back", err, c.sentBack)
	}
}

// slowCopies lets a server's copies take their time side by side.
type slowCopies struct {
	s3.HTTPClient
	running, most atomic.Int64
	takes         func(running int64) time.Duration
}

func (s *slowCopies) Do(r *http.Request) (*http.Response, error) {
	if r.Header.Get("X-Amz-Copy-Source") != "" {
		running := s.running.Add(1)
		defer s.running.Add(-1)
		s.most.Store(max(s.most.Load(), running))
		time.Sleep(s.takes(running))
	}
	return s.HTTPClient.Do(r)
}

func TestAThousandLargeFilesTakeACopyForEachSpanAndOverrunNoServer(t *testing.T) {
	const files, size, spans = 1000, 400e6, 4
	sums := fmt.Sprintf("%x", md5.Sum([]byte{0})) + strings.Repeat(fmt.Sprintf(" %x", md5.Sum(nil)), spans)
	for name, takes := range map[string]func(int64) time.Duration{
		"as fast as S3":  func(int64) time.Duration { return request.Seconds(request.SpanSize / request.ConnectionRate) },
		"1 GB/s for all": func(running int64) time.Duration { return request.Seconds(float64(running) * request.SpanSize / 1e9) },
	} {
		c := &copier{disk: []byte{0}, copies: func(*copier, int, int) (*http.Response, error) { return copied(nil) }}
		scripted(t, func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodHead {
				return replyOf(200, "", "ETag", "v", "Content-Length", strconv.Itoa(size), "x-amz-meta-"+markName, "mark")
			}
			return c.answer(r)
		}, func(t *testing.T, b *Bucket) {
			server := &slowCopies{HTTPClient: b.api.Options().HTTPClient, takes: takes}
			b.api = s3.New(b.api.Options(), func(o *s3.Options) { o.HTTPClient = server })
			b.client.SetLimits(contract.Limits{Connections: mostCopies})
			var g errgroup.Group
			g.SetLimit(mostCopies)
			began := time.Now()
			for range files {
				g.Go(func() error {
					return b.Publish(t.Context(), contract.Staged{Key: "file", Size: size, Hash: "hash", Handle: stagedRows.Handle, Sums: sums})
				})
			}
			err, counts := g.Wait(), b.client.Requests()
			t.Logf("%s: %s by the fake clock, %d copies at once, %+v", name, time.Since(began), server.most.Load(), counts)
			time.Sleep(time.Minute)
			if synctest.Wait(); err != nil || c.sentBack > 2*files || c.scratches != 0 || counts.Writes > files*(1+spans)*11/10 {
				t.Errorf("%s: it ends with %v, %d bytes sent back, %d scratch uploads and %+v", name, err, c.sentBack, c.scratches, counts)
			}
		})
	}
}
