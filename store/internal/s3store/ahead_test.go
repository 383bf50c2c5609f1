package s3store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

// serveOne serves an object. The first request gets half of it, and then whatever its handler does.
func serveOne(t *testing.T, size int, rest func(w http.ResponseWriter, half []byte)) (context.Context, contract.Store, contract.Object, []byte) {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("ETag", `"1"`); requests.Add(1) > 1 {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
			return
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(data)))
		_, _ = w.Write(data[:len(data)/2])
		w.(http.Flusher).Flush()
		rest(w, data[len(data)/2:])
	}))
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"ENDPOINT_URL_S3": server.URL, "REGION": "here", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
	ctx := request.WithClient(t.Context(), request.NewClient(contract.Limits{}))
	s, err := Open(ctx, "bucket")
	if err != nil {
		t.Fatal(err)
	}
	return ctx, s, contract.Object{Key: "a/b", Size: int64(len(data)), Version: "1"}, data
}

func sendRest(w http.ResponseWriter, half []byte) { _, _ = w.Write(half) }

func breakOff(http.ResponseWriter, []byte) { panic(http.ErrAbortHandler) }

func callsOf(ctx context.Context) int64 {
	counts := request.ClientOf(ctx).Requests()
	return counts.Reads - counts.Retries
}

func TestAPartIsGivenBeforeTheRestComesAndIsNeverWrittenAgain(t *testing.T) {
	first := make(chan struct{})
	ctx, s, o, data := serveOne(t, 4*aheadPart, func(w http.ResponseWriter, half []byte) {
		<-first
		breakOff(w, half)
	})
	var got []byte
	parts := slices.Collect(slices.Chunk(make([]byte, o.Size), aheadPart+7))
	err := ReadParts(ctx, s, o, slices.Clone(parts), 0, func(part []byte) {
		if got == nil {
			close(first)
		}
		got = append(got, part...)
		clear(part)
	})
	if err != nil || !bytes.Equal(got, data) || !bytes.Equal(slices.Concat(parts...), make([]byte, o.Size)) || callsOf(ctx) != 1 {
		t.Errorf("%d calls gave %d bytes, which are wrong or were written twice: %v", callsOf(ctx), len(got), err)
	}
}

func TestWhatIsReadAheadIsServedOnceAndOnlyAsItsOwnVersion(t *testing.T) {
	ctx, s, o, data := serveOne(t, 4*aheadPart, sendRest)
	ReadAhead(ctx, ctx, contract.Object{Key: s.URL(o.Key), Size: o.Size, Version: o.Version})
	got := make([]byte, o.Size)
	if err := s.ReadAt(ctx, contract.Object{Key: o.Key, Size: o.Size, Version: "2"}, got, 0); !errors.Is(err, contract.ErrChanged) {
		t.Errorf("another version gave %v", err)
	}
	for _, calls := range []int64{2, 4} {
		clear(got)
		err := errors.Join(s.ReadAt(ctx, o, got[100:], 100), s.ReadAt(ctx, o, got[:100], 0))
		if err != nil || !bytes.Equal(got, data) || callsOf(ctx) != calls {
			t.Errorf("the bytes are wrong, or took %d calls for %d: %v", callsOf(ctx), calls, err)
		}
	}
}

func TestASmallObjectThatIsOnItsWayIsNotDownloadedAgain(t *testing.T) {
	asked := make(chan struct{})
	ctx, s, o, data := serveOne(t, 100, func(w http.ResponseWriter, half []byte) {
		close(asked)
		time.Sleep(100 * time.Millisecond) // A read that did not wait would be sent meanwhile.
		sendRest(w, half)
	})
	go ReadAhead(ctx, ctx, contract.Object{Key: s.URL(o.Key), Size: o.Size, Version: o.Version})
	<-asked
	got := make([]byte, o.Size)
	if err := s.ReadAt(ctx, o, got, 0); err != nil || !bytes.Equal(got, data) || callsOf(ctx) != 1 {
		t.Errorf("the bytes are wrong, or took %d calls: %v", callsOf(ctx), err)
	}
}

func TestWhatAnEarlyDownloadLacksComesFromTheStore(t *testing.T) {
	stop := make(chan context.CancelFunc, 1)
	ctx, s, o, data := serveOne(t, 4*aheadPart, func(w http.ResponseWriter, half []byte) {
		(<-stop)()
		breakOff(w, half)
	})
	early, cancel := context.WithCancel(ctx)
	go ReadAhead(early, ctx, contract.Object{Key: s.URL(o.Key), Size: o.Size, Version: o.Version})
	for i := 0; i < 10_000 && request.ClientOf(ctx).Requests().BytesRead < o.Size/2; i++ {
		time.Sleep(time.Millisecond)
	}
	var got []byte
	err := ReadParts(ctx, s, o, slices.Collect(slices.Chunk(make([]byte, o.Size), aheadPart)), 0, func(part []byte) {
		if got = append(got, part...); len(got) == len(data)/2 {
			stop <- cancel
		}
	})
	if err != nil || !bytes.Equal(got, data) {
		t.Errorf("the bytes are wrong: %v", err)
	}
}

func TestAnEarlyDownloadGoesOnButAsksNoMoreOnceItsTimeIsOver(t *testing.T) {
	for name, rest := range map[string]func(http.ResponseWriter, []byte){"whole": sendRest, "broken off": breakOff} {
		t.Run(name, func(t *testing.T) {
			asking, end := context.WithCancel(t.Context())
			ctx, s, o, _ := serveOne(t, 4*aheadPart, func(w http.ResponseWriter, half []byte) {
				<-asking.Done()
				rest(w, half)
			})
			go func() {
				defer end()
				for ctx.Err() == nil && request.ClientOf(ctx).Requests().BytesRead == 0 {
					time.Sleep(time.Millisecond)
				}
			}()
			request.ClientOf(ctx).Reading.UsualWait = time.Minute // no hedges
			ReadAhead(ctx, asking, contract.Object{Key: s.URL(o.Key), Size: o.Size, Version: o.Version})
			if counts := request.ClientOf(ctx).Requests(); (counts.BytesRead >= o.Size) != (name == "whole") {
				t.Errorf("%d of %d bytes were read", counts.BytesRead, o.Size)
			}
		})
	}
}

func TestALargeReadIsPutTogetherFromSeveralConnections(t *testing.T) {
	for size, calls := range map[int]int64{3*request.SmallestPart + 5: 3, request.SmallestPart: 1} {
		ctx, s, o, data := serveOne(t, size+3, breakOff)
		_ = s.ReadAt(ctx, o, make([]byte, 1), 0) // The first request gets no range.
		var got []byte
		parts := slices.Collect(slices.Chunk(make([]byte, size), aheadPart+7))
		err := ReadParts(WithConnections(ctx, 3), s, o, parts, 3, func(part []byte) { got = append(got, part...) })
		if err != nil || !bytes.Equal(got, data[3:]) || callsOf(ctx) != 1+calls {
			t.Errorf("%d of %d bytes came in %d calls: %v", len(got), size, callsOf(ctx)-1, err)
		}
	}
}
