package text

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/zeebo/xxh3"
)

// A bookmark is all that it takes to go on inflating a gzip file from the beginning of a deflate block.
// Without them, each round would inflate all that earlier rounds have, and a file could take more than a worker's life to reach its end.
type bookmark struct {
	blockStart
	Window []byte
}

type blockStart struct {
	// Bit is where the block begins in the file. After is the place of the block before.
	Bit, After int64
	// Sum and Length are as in the trailer of its gzip member, of the text so far.
	Sum, Length uint32
}

func (b *blockStart) place() int64 { return b.Bit / 8 }

// nearby is so many stored bytes that inflating them takes about as long as a request.
const nearby = 1 << 20

// bookmarks are the latest that this worker's readers of one file have left.
type bookmarks struct {
	mu   sync.Mutex
	kept []*bookmark
}

func (b *bookmarks) add(mark *bookmark) {
	const most = 64
	b.mu.Lock()
	defer b.mu.Unlock()
	b.kept = append(slices.DeleteFunc(b.kept, func(other *bookmark) bool { return other.Bit == mark.Bit }), mark)
	b.kept = b.kept[max(len(b.kept)-most, 0):]
}

func (b *bookmarks) before(offset int64) (best *bookmark) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, mark := range b.kept {
		if mark.After < offset && (best == nil || mark.Bit > best.Bit) {
			best = mark
		}
	}
	return best
}

// Hints are small objects that a job's workers leave for each other. One that is lost costs only time, so nothing about them fails.
type Hints interface {
	Put(ctx context.Context, group, name string, data []byte)
	List(ctx context.Context, group string) (names []string)
	Get(ctx context.Context, group, name string) []byte
}

func (f *File) hintGroup() string {
	return fmt.Sprintf("gzip-%x", xxh3.HashString128(fmt.Sprint(f.URL, " ", f.Object)).Bytes())
}

// keep gives the job a bookmark, named by its After, with a checksum.
func (f *File) keep(ctx context.Context, mark *bookmark) {
	if f.Hints != nil {
		data, _ := binary.Append(nil, little, mark.blockStart) // It has only numbers.
		data = append(data, mark.Window...)
		f.Hints.Put(ctx, f.hintGroup(), fmt.Sprint(mark.After), little.AppendUint64(data, xxh3.Hash(data)))
	}
}

// bookmarkBefore returns the last one that leaves out no text whose place is at or above an offset, or nil.
func (f *File) bookmarkBefore(ctx context.Context, offset int64) *bookmark {
	own, reached := f.marks.before(offset), int64(0)
	if own != nil {
		reached = own.place()
	}
	if f.Hints == nil || offset-reached <= nearby {
		return own
	}
	best := reached
	for _, name := range f.Hints.List(ctx, f.hintGroup()) {
		if after, err := strconv.ParseInt(name, 10, 64); err == nil && after < offset {
			best = max(best, after)
		}
	}
	if best == reached {
		return own
	}
	mark, data := new(bookmark), f.Hints.Get(ctx, f.hintGroup(), fmt.Sprint(best))
	n, err := binary.Decode(data, little, &mark.blockStart)
	if end := len(data) - 8; err != nil || end < n || little.Uint64(data[end:]) != xxh3.Hash(data[:end]) || mark.After != best {
		return own
	}
	mark.Window = data[n : len(data)-8]
	return mark
}
