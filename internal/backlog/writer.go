// Package backlog keeps a job going while whoever reads its output does not.
package backlog

import (
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// Patience is for a reader that sets the pace as long as it runs. It is well short of the silence for which a process is replaced.
const Patience = 500 * time.Millisecond

// A Writer passes on each write whole and in order, and keeps those for which its reader is not ready. It is safe for concurrent use.
//
// A write waits until the reader has taken one. Usually that is the same one, so a process that is killed loses nothing.
// It does not wait for a reader that has taken nothing for some time.
type Writer struct {
	patience time.Duration
	ended    chan struct{}

	mu      sync.Mutex
	changed sync.Cond
	queue   queue
	given   int  // writes
	taken   int  // of those
	stalled bool // The reader has been at one for longer than patience.
	closed  bool
	err     error
}

// New returns a Writer, which must be closed.
func New(to io.Writer, patience time.Duration) *Writer {
	w := &Writer{patience: patience, ended: make(chan struct{})}
	w.changed.L = &w.mu
	go w.passOn(to)
	return w
}

// Write fails only after Close, or after the reader has failed. It waits for the reader if there is no room.
func (w *Writer) Write(data []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for !w.closed && !w.queue.add(data) {
		w.changed.Wait()
	}
	if w.closed {
		return 0, os.ErrClosed
	}
	w.given++
	w.changed.Broadcast()
	for before := w.taken; w.patience > 0 && w.taken == before && !w.stalled && w.err == nil; {
		w.changed.Wait()
	}
	return len(data), nil
}

func (w *Writer) passOn(to io.Writer) {
	defer close(w.ended)
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.queue.close()
	for w.err == nil && (w.taken < w.given || !w.closed) {
		if w.taken == w.given {
			w.changed.Wait()
		} else if err := w.passOne(to); err != nil {
			w.fail(err)
		}
	}
}

// passOne lets go of the mutex while it waits for the reader.
func (w *Writer) passOne(to io.Writer) error {
	data, err := w.queue.take()
	if err != nil {
		return err
	}
	number := w.taken
	defer time.AfterFunc(w.patience, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.stalled = w.stalled || w.taken == number
		w.changed.Broadcast()
	}).Stop()
	w.mu.Unlock()
	_, err = to.Write(data)
	w.mu.Lock()
	w.taken, w.stalled = w.taken+1, false
	w.changed.Broadcast()
	return err
}

func (w *Writer) fail(err error) {
	if w.err == nil {
		w.closed, w.err = true, err
		w.changed.Broadcast()
	}
}

// Close waits until the reader has taken everything, or says why it has not. If ctx ends first, one write may still be under way.
func (w *Writer) Close(ctx context.Context) error {
	w.mu.Lock()
	w.closed = true
	w.changed.Broadcast()
	w.mu.Unlock()
	select {
	case <-w.ended:
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.taken < w.given {
		w.fail(fmt.Errorf("its reader has not taken the last %d lines", w.given-w.taken))
	}
	return w.err
}
