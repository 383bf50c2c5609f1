package exchange

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/limits"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

const (
	// These are enough requests at once to fill a link, although each waits for its first byte.
	storeWriters, storeReaders = 8, 16
	// A pointer to a range is its offset, its length, its Sum, and the object's key.
	pointerSize = 24
)

// messageList is safe for concurrent use.
type messageList struct {
	mu       sync.Mutex
	messages []message
}

func (l *messageList) add(m message) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.messages = append(l.messages, m)
	return nil
}

func (l *messageList) take() []message {
	l.mu.Lock()
	defer l.mu.Unlock()
	messages := l.messages
	l.messages = nil
	return messages
}

// sequence lets goroutines that work side by side finish in the order in which they began.
type sequence struct{ last chan struct{} }

// sequenceEntry is one goroutine's place in a sequence.
type sequenceEntry struct{ previous, done chan struct{} }

func (s *sequence) next() sequenceEntry {
	e := sequenceEntry{s.last, make(chan struct{})}
	s.last = e.done
	return e
}

// run calls f once the entry before has run, and lets the next one run if it succeeds.
func (e sequenceEntry) run(ctx context.Context, f func() error) error {
	if e.previous != nil {
		select {
		case <-e.previous:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := f()
	if err == nil {
		close(e.done)
	}
	return err
}

// objectWriter uploads one level's messages as early as it can. A replacement
// must write the same objects, and only the order within a pair is given, so
// there are two rules and neither depends on timing:
//
//   - A receiver that has an object's worth to itself gets an object of its own.
//   - Receivers whose streams have ended share objects, in the order of rotation.
type objectWriter struct {
	x     *Exchange
	via   ShuffleStore
	hop   hop
	size  int
	local func(message) error

	ctx     context.Context
	uploads *errgroup.Group
	writing byteLimit

	mu      sync.Mutex
	pending map[wire.Rank]*pendingRange
	// The first so many of hop.to have ended. Those of them that are not yet in
	// an object are in shared.
	ended      int
	shared     []objectRange
	sharedSize int
}

// pendingRange is what one receiver has yet to be sent.
type pendingRange struct {
	messages []message
	size     int
	ended    bool
	pointers sequence
}

// objectRange is one receiver's part of an object.
type objectRange struct {
	to       wire.Rank
	messages []message
	size     int
	fin      bool
	sequenceEntry
}

func newObjectWriter(ctx context.Context, x *Exchange, via ShuffleStore, h hop, local func(message) error) *objectWriter {
	w := &objectWriter{
		x: x, via: via, hop: h, size: limits.ObjectSize(x.ranks), local: local,
		pending: map[wire.Rank]*pendingRange{}, writing: x.newByteLimit(),
	}
	w.uploads, w.ctx = errgroup.WithContext(ctx)
	w.uploads.SetLimit(storeWriters)
	for _, to := range h.to {
		w.pending[to] = &pendingRange{}
	}
	return w
}

// add takes a message that waits until the level's input has ended.
func (w *objectWriter) add(m message) error {
	next := w.hop.next(m.to)
	if next == w.x.self {
		return w.local(m)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.pending[next]
	if p.ended {
		return errAfterLast(m.to)
	}
	p.messages, p.size = append(p.messages, m), p.size+len(m.data)
	return nil
}

// send takes one of the program's messages, and uploads what the rules allow. With two
// levels they allow nothing before the end, since a range then mixes the messages of many
// pairs, in an order that depends on timing.
func (w *objectWriter) send(m message, fin bool) error {
	if err := w.add(m); err != nil || m.to == w.x.self || w.x.ranks >= twoLevelsFrom {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	p := w.pending[m.to]
	p.ended = fin
	if p.size >= w.size {
		w.upload([]objectRange{w.cut(m.to)})
	}
	w.shareEnded()
	return context.Cause(w.ctx)
}

func (w *objectWriter) cut(to wire.Rank) objectRange {
	p := w.pending[to]
	r := objectRange{to: to, messages: p.messages, size: p.size, fin: p.ended, sequenceEntry: p.pointers.next()}
	p.messages, p.size = nil, 0
	return r
}

func (w *objectWriter) shareEnded() {
	for w.ended < len(w.hop.to) && w.pending[w.hop.to[w.ended]].ended {
		to := w.hop.to[w.ended]
		w.ended++
		if p := w.pending[to]; len(p.messages) > 0 {
			w.sharedSize += p.size
			w.shared = append(w.shared, w.cut(to))
		}
		if len(w.shared) > 0 && (w.sharedSize >= w.size || w.ended == len(w.hop.to)) {
			w.upload(w.shared)
			w.shared, w.sharedSize = nil, 0
		}
	}
}

// finish uploads the rest unless producing it has failed, and ends the streams of pointers.
func (w *objectWriter) finish(produced error) error {
	if produced == nil {
		w.mu.Lock()
		for _, p := range w.pending {
			p.ended = true
		}
		w.shareEnded()
		w.mu.Unlock()
	}
	if err := cmp.Or(w.uploads.Wait(), produced); err != nil {
		return err
	}
	w.x.end(w.hop.to)
	return nil
}

// upload writes an object, and then tells its readers. It waits while too many are under way.
func (w *objectWriter) upload(ranges []objectRange) {
	held := 0
	for _, r := range ranges {
		held += r.size
	}
	ended := w.writing.take(w.ctx, held)
	w.uploads.Go(func() error {
		if ended != nil {
			return ended
		}
		defer w.writing.give(held)
		var parts, pointers [][]byte
		var size int64
		for i := range ranges {
			data, err := encodeRange(ranges[i].messages)
			if err != nil {
				return err
			}
			ranges[i].messages = nil
			parts, pointers = append(parts, data), append(pointers, appendNumbers(nil, uint64(size), uint64(len(data)), Sum(data)))
			size += int64(len(data))
		}
		_, name, _ := strings.Cut(store.Hash(bytes.Join(pointers, nil)), ":")
		key := fmt.Sprintf("%s%d/exchange-%s", w.via.Prefix, w.x.self, name)
		if err := w.via.Store.Put(w.ctx, key, parts...); err != nil {
			return fmt.Errorf("exchanging through the store: %w", err)
		}
		w.via.Wrote(size)
		for i, r := range ranges {
			if err := r.run(w.ctx, func() error { return w.x.put(w.ctx, r.to, append(pointers[i], key...), r.fin) }); err != nil {
				return err
			}
		}
		return nil
	})
}

func encodeRange(messages []message) ([]byte, error) {
	// Only the order within a pair is given; the object must not depend on more.
	slices.SortStableFunc(messages, func(a, b message) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to)) })
	room := 0
	for _, m := range messages {
		room += len(m.data) + 8 + binary.MaxVarintLen32
	}
	data := make([]byte, 0, room)
	for _, m := range messages {
		// A message begins with one number: its sender in the upper half, and its receiver in the lower.
		data = pack(appendNumbers(data, uint64(m.from)<<32|uint64(m.to)), m.data)
		if m.sum != 0 && m.sum != Sum(data[len(data)-len(m.data):]) {
			return nil, &Failure{Diverged: true, Reason: fmt.Sprintf("rank %d changed a batch for rank %d after it had sent it", m.from, m.to)}
		}
	}
	return data, nil
}

// readRanges reads each range that the open operation brings a pointer to, many
// at a time, and delivers each sender's in order.
func (x *Exchange) readRanges(ctx context.Context, via ShuffleStore, deliver func(message) error) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(storeReaders)
	senders, reading := make([]sequence, x.ranks), x.newByteLimit()
	for {
		pointer, err := x.next(ctx)
		if errors.Is(err, io.EOF) {
			return readers.Wait()
		} else if err != nil {
			return cmp.Or(readers.Wait(), err)
		}
		x.release(pointer)
		// Room is taken in the order of delivery, so no range waits for one that has none.
		size := rangeSize(pointer.Data)
		if err := reading.take(ctx, size); err != nil {
			return cmp.Or(readers.Wait(), err)
		}
		entry := senders[pointer.From].next()
		readers.Go(func() error {
			defer reading.give(size)
			data, err := readRange(ctx, via, pointer.Data)
			if err != nil {
				return err
			}
			return entry.run(ctx, func() error { return decodeRange(data, deliver) })
		})
	}
}

// rangeSize returns the length that a pointer gives, or zero if it is no pointer.
func rangeSize(pointer []byte) int {
	if len(pointer) < pointerSize {
		return 0
	}
	return int(binary.LittleEndian.Uint64(pointer[8:]))
}

func readRange(ctx context.Context, via ShuffleStore, pointer []byte) ([]byte, error) {
	if len(pointer) < pointerSize {
		return nil, errMixedCollectives
	}
	le := binary.LittleEndian
	key, data := string(pointer[pointerSize:]), make([]byte, rangeSize(pointer))
	// Only its writer can make an object again, so a loss is a Failure, which redoes the round.
	switch err := store.ReadOwn(ctx, via.Store, key, data, int64(le.Uint64(pointer))); {
	case errors.Is(err, store.ErrNotFound):
		return nil, &Failure{Lost: key, Reason: via.Store.URL(key) + " is gone"}
	case errors.Is(err, store.ErrShort), errors.Is(err, store.ErrUnreadable), err == nil && Sum(data) != le.Uint64(pointer[16:]):
		return nil, &Failure{Lost: key, Reason: via.Store.URL(key) + " is corrupt"}
	case err != nil:
		return nil, fmt.Errorf("exchanging through the store: %w", err)
	}
	return data, nil
}

func decodeRange(data []byte, deliver func(message) error) error {
	for len(data) > 0 {
		if len(data) < 8 {
			return errMixedCollectives
		}
		ends := binary.LittleEndian.Uint64(data)
		batch, rest, err := unpack(data[8:])
		if err == nil {
			err = deliver(message{from: wire.Rank(ends >> 32), to: wire.Rank(uint32(ends)), data: batch})
		}
		if err != nil {
			return err
		}
		data = rest
	}
	return nil
}
