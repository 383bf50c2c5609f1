package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lockstep/store"
)

// readAhead is large enough to hide a store's latency behind the transfer.
const readAhead = 8 << 20

// readAheadIn returns less for a small worker, which reads an input and the output at once. A memory of zero is no limit.
func readAheadIn(memory int64) int64 {
	const share = 64
	if memory == 0 {
		return readAhead
	}
	return min(readAhead, memory/share)
}

// A readBuffer holds a stretch of an object. It serves any offset, and is cheapest
// when it moves forward.
type readBuffer struct {
	store  store.Store
	object store.Object
	ctx    context.Context
	until  int64 // where reading ahead stops
	ahead  int64 // how far it goes at once

	data []byte
	at   int64

	hash   *xxh3.Hasher // if not nil, takes in the object's bytes as they pass
	hashed int64
}

// transientError marks a failure of the store or the network, which says nothing about the
// bytes of a file.
type transientError struct{ error }

func (e transientError) Unwrap() error { return e.error }

// bytes returns n bytes from an offset. They are valid until the next call.
func (w *readBuffer) bytes(offset, n int64) ([]byte, error) {
	if offset < 0 || n < 0 || offset+n > w.object.Size {
		return nil, errors.New("it points outside itself")
	}
	if !w.holds(offset, n) {
		if err := w.hashUpTo(offset); err != nil {
			return nil, err
		}
	}
	// Hashing may have moved the buffer.
	if !w.holds(offset, n) {
		if err := w.move(offset, max(offset+n, min(offset+w.ahead, w.until))); err != nil {
			return nil, err
		}
	}
	return w.data[offset-w.at:][:n:n], nil
}

func (w *readBuffer) holds(offset, n int64) bool {
	return offset >= w.at && offset+n <= w.at+int64(len(w.data))
}

// move fetches the bytes between two offsets, but for those at the front that it holds.
func (w *readBuffer) move(from, to int64) error {
	kept := 0
	if w.holds(from, 1) {
		kept = copy(w.data, w.data[from-w.at:])
	}
	w.data, w.at = slices.Grow(w.data[:kept], int(to-from)-kept)[:to-from], from
	if kept == len(w.data) {
		return nil
	}
	if err := w.store.ReadAt(w.ctx, w.object, w.data[kept:], from+int64(kept)); err != nil {
		w.data = w.data[:0]
		return transientError{err}
	}
	return nil
}

// hashUpTo brings the hash up to an offset, and fetches what reading has passed over.
func (w *readBuffer) hashUpTo(offset int64) error {
	for w.hash != nil && w.hashed < offset {
		if !w.holds(w.hashed, 1) {
			if err := w.move(w.hashed, min(w.hashed+w.ahead, w.object.Size)); err != nil {
				return err
			}
		}
		n, _ := w.hash.Write(w.data[w.hashed-w.at:]) // never fails
		w.hashed += int64(n)
	}
	return nil
}

// finishHash returns the whole object's hash, as _SUCCESS spells it.
func (w *readBuffer) finishHash() (string, error) {
	err := w.hashUpTo(w.object.Size)
	return fmt.Sprintf("xxh128:%x", w.hash.Sum128().Bytes()), err
}
