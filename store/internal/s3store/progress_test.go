package s3store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

// trickle is a reply's body that brings a piece each second, and breaks off after so many.
type trickle struct {
	ctx           context.Context
	piece, pieces int
}

func (b *trickle) Read(p []byte) (int, error) {
	if b.pieces--; b.pieces < 0 {
		return 0, io.ErrUnexpectedEOF
	}
	if err := request.Sleep(b.ctx, time.Second); err != nil {
		return 0, err
	}
	return min(len(p), b.piece), nil
}

// readTrickling reads an object from a store whose replies each break off after some pieces, and at the byte sound.
func readTrickling(t *testing.T, size, sound, piece, pieces int) (took time.Duration, err error) {
	scripted(t, func(r *http.Request) (*http.Response, error) {
		var from int
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &from)
		reply, err := replyOf(206, "", "ETag", "v", "Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, size-1, size))
		reply.Body = io.NopCloser(&trickle{r.Context(), piece, min(pieces, (sound-from)/piece)})
		return reply, err
	}, func(t *testing.T, b *Bucket) {
		b.client.SetLimits(contract.Limits{LinkRate: int64(piece)})
		start := time.Now()
		err = b.ReadAt(t.Context(), contract.Object{Key: "key"}, make([]byte, size), 0)
		took = time.Since(start)
	})
	return took, err
}

func TestARangedReadThatGetsOnOutlastsAnyNumberOfFailures(t *testing.T) {
	const size = 400 * request.ProgressBytes
	for _, secondsApart := range []int{3, 70} {
		if took, err := readTrickling(t, size, size, request.ProgressBytes, secondsApart); err != nil {
			t.Errorf("with failures %d s apart, it ended after %s: %v", secondsApart, took, err)
		}
	}
}

func TestARangedReadFailsAMinuteAfterItsLastProgress(t *testing.T) {
	const size = 400 * request.ProgressBytes
	for _, c := range []struct {
		sound, piece int
		progress     time.Duration
	}{{100 * request.ProgressBytes, request.ProgressBytes, 100 * time.Second}, {size, 1, 0}} {
		took, err := readTrickling(t, size, c.sound, c.piece, 2)
		if least := c.progress + request.RetryTimeout; !request.IsUnanswered(err) || took < least || took > least+time.Minute {
			t.Errorf("with pieces of %d bytes up to byte %d, it ended after %s: %v", c.piece, c.sound, took, err)
		}
	}
}

// pausing is a reply's body that brings some bytes at once, and the rest after a pause.
type pausing struct {
	ctx   context.Context
	first int
	pause time.Duration
}

func (b *pausing) Read(p []byte) (int, error) {
	if n := min(b.first, len(p)); n > 0 {
		b.first -= n
		return n, nil
	}
	if err := request.Sleep(b.ctx, b.pause); err != nil {
		return 0, err
	}
	b.pause = 0
	return len(p), nil
}

func TestARangedReadEndsIfEveryReplyStallsAndSucceedsIfItOnlyPauses(t *testing.T) {
	const size = 1 << 20
	for _, first := range []int{0, 1, 100} {
		for _, pause := range []time.Duration{3 * time.Second, 20 * time.Second, time.Hour} {
			scripted(t, func(r *http.Request) (*http.Response, error) {
				reply, err := replyOf(206, "", "ETag", "v", "Content-Range", fmt.Sprint(strings.Replace(r.Header.Get("Range"), "=", " ", 1), "/", size))
				reply.Body = io.NopCloser(&pausing{r.Context(), first, pause})
				return reply, err
			}, func(t *testing.T, b *Bucket) {
				ctx, cancel := context.WithTimeout(t.Context(), 2*request.RetryTimeout)
				defer cancel()
				err := b.ReadAt(ctx, contract.Object{Key: "key"}, make([]byte, size), 0)
				if pause < request.LongestSilence && err != nil || pause > request.LongestSilence && !(errors.Is(err, contract.ErrSilent) && errors.Is(err, contract.ErrUnavailable)) {
					t.Errorf("with a pause of %s after %d bytes of each reply, it ended with %v", pause, first, err)
				}
			})
		}
	}
}

func TestACallOutlastsBodiesThatStallForUnderAMinute(t *testing.T) {
	const size = 1 << 20
	for outage := 5 * time.Second; outage < request.RetryTimeout; outage += 5 * time.Second {
		var over time.Time
		pause := func() time.Duration {
			if time.Now().Before(over) {
				return time.Hour
			}
			return 0
		}
		scripted(t, func(r *http.Request) (*http.Response, error) {
			reply, err := replyOf(206, "", "ETag", "v", "Content-Range", fmt.Sprint(strings.Replace(r.Header.Get("Range"), "=", " ", 1), "/", size))
			reply.Body = io.NopCloser(&pausing{r.Context(), 100, pause()})
			return reply, err
		}, func(t *testing.T, b *Bucket) {
			over = time.Now().Add(outage)
			if err := b.ReadAt(t.Context(), contract.Object{Key: "key"}, make([]byte, size), 0); err != nil {
				t.Errorf("a ranged read did not outlast %s: %v", outage, err)
			}
			over = time.Now().Add(outage)
			part := request.WithoutValue(b.client.Uploading, func(ctx context.Context, w *request.Watch) error {
				return errors.Join(w.Moved(size/2), request.Sleep(ctx, pause()))
			})
			part.Size = size
			if _, err := part.Run(t.Context()); err != nil {
				t.Errorf("a part did not outlast %s: %v", outage, err)
			}
		})
	}
}
