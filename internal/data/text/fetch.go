package text

import (
	"context"
	"io"
	"strings"
	"sync"

	"lockstep/internal/data/columnar/mem"
)

// A fetcher reads a file's stored bytes from some offset on. From a bucket it asks ahead for those that are sure to be needed.
type fetcher struct {
	Stored
	// ctx is cancelled when it is closed, and outer is not. It then waits for what is pending.
	ctx, outer context.Context
	pending    sync.WaitGroup
	cancel     func()
	// at is the offset of the next byte that is read, and asked that of the first that is in no window.
	at, asked int64
	// sure is where the bytes end that will be needed. Requests beyond it begin small, and double.
	sure, beyond int64
	largest      int64
	windows      []*window
	// err is the store's. A decompressor would pass it off as damage.
	err error
}

type window struct {
	data, unread []byte
	ready        chan struct{}
	err          error
}

const (
	windowsAhead = 4
	smallestRead = 64 << 10
)

func newFetcher(ctx context.Context, s Stored, from, sure int64, window int) *fetcher {
	own, cancel := context.WithCancel(ctx)
	return &fetcher{Stored: s, ctx: own, outer: ctx, cancel: cancel, at: from, asked: from, sure: sure + smallestRead, beyond: 2 * smallestRead, largest: int64(max(window/2, smallestRead))}
}

func (f *fetcher) Read(p []byte) (n int, _ error) {
	switch {
	case f.err != nil:
	case f.at >= f.Object.Size:
		return 0, io.EOF
	case strings.HasPrefix(f.URL, "s3://"):
		n, f.err = f.readWindow(p)
	default:
		n = int(min(int64(len(p)), f.Object.Size-f.at))
		f.err = f.Store.ReadAt(f.ctx, f.Object, p[:n], f.at)
	}
	if f.err != nil {
		return 0, f.err
	}
	f.at += int64(n)
	return n, nil
}

func (f *fetcher) readWindow(p []byte) (int, error) {
	for end := min(f.sure, f.Object.Size); len(f.windows) < windowsAhead && f.asked < end; {
		f.ask(min(f.largest, end-f.asked))
	}
	if len(f.windows) == 0 {
		f.ask(min(f.beyond, f.largest, f.Object.Size-f.asked))
		f.beyond = min(4*f.beyond, f.largest)
	}
	w := f.windows[0]
	if <-w.ready; w.err != nil {
		return 0, w.err
	}
	n := copy(p, w.unread)
	if w.unread = w.unread[n:]; len(w.unread) == 0 {
		mem.Put(w.data)
		f.windows = f.windows[1:]
	}
	return n, nil
}

func (f *fetcher) ask(bytes int64) {
	w, offset := &window{data: mem.Get(int(bytes)), ready: make(chan struct{})}, f.asked
	w.unread, f.windows, f.asked = w.data, append(f.windows, w), offset+bytes
	f.pending.Go(func() {
		defer close(w.ready)
		w.err = f.Store.ReadAt(f.ctx, f.Object, w.data, offset)
	})
}

// close ends its requests, and waits for them.
func (f *fetcher) close() {
	f.cancel()
	f.pending.Wait()
}
