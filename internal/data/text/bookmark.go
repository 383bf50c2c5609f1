package text

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/klauspost/compress/flate"
	"github.com/zeebo/xxh3"
)

// A bookmark is all that it takes to go on inflating a gzip file from the beginning of a deflate block.
// Without them, each round would inflate all that earlier rounds have, and a file could take more than a worker's life to reach its end.
type bookmark struct {
	// After is the place of the block before.
	After int64
	// Member is the offset of the first block of its gzip member. Sum is the CRC-32 of the member's text so far.
	Member int64
	Sum    uint32
	flate.InflateCheckpoint

	isWhole bool // it has its Window
}

func (b *bookmark) place() int64 { return b.Member + b.CompressedOffset }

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
	b.kept = append(slices.DeleteFunc(b.kept, func(other *bookmark) bool { return other.After == mark.After }), mark)
	b.kept = b.kept[max(len(b.kept)-most, 0):]
}

func (b *bookmarks) before(offset int64) (best *bookmark) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, mark := range b.kept {
		if mark.After < offset && (best == nil || mark.After > best.After) {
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
		data, _ := json.Marshal(mark) // It has only numbers and bytes.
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
	if end := len(data) - 8; end < 0 || little.Uint64(data[end:]) != xxh3.Hash(data[:end]) || json.Unmarshal(data[:end], mark) != nil || mark.After != best {
		return own
	}
	return mark
}
