package table

// A file whose store cannot tell its versions apart is known by its bytes. It is read whole as the job
// is submitted, for a hash of each block, and every later read is widened to whole blocks and compared with those.

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/watchdog"
	"lockstep/store"
)

const (
	sumBytes = 8
	// So many requests of about so many bytes are under way while a table is summed.
	sumsAtOnce, sumRequest = 16, 4 << 20
)

// blockOf returns the bytes in a block of a file. Larger blocks widen each read, and more of them lengthen
// each plan, so both grow alike: a gigabyte has a thousand blocks of a megabyte.
func blockOf(size int64) int64 { return 32 * int64(math.Sqrt(float64(size))) }

// sumWeakFiles gives Sums to the files that need them.
func (l *Listing) sumWeakFiles(ctx context.Context, s *stores) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(sumsAtOnce)
	for i, f := range l.Files {
		if f.Size == 0 || !(store.Object{Version: f.Version}).HasWeakVersion() {
			continue
		}
		block := blockOf(f.Size)
		sums, step := make([]byte, (f.Size+block-1)/block*sumBytes), max(sumRequest/block, 1)*block
		l.Files[i].Sums = sums
		for from := int64(0); from < f.Size; from += step {
			reads.Go(func() error {
				holder, object, err := s.object(ctx, f)
				if err != nil {
					return err
				}
				data := make([]byte, min(step, f.Size-from))
				if err := holder.ReadAt(ctx, object, data, from); err != nil {
					return fmt.Errorf("reading %s: %w", f.URL, err)
				}
				copy(sums[from/block*sumBytes:], sumBlocks(block, data))
				watchdog.Renew(ctx)
				return nil
			})
		}
	}
	return reads.Wait()
}

// sumBlocks returns the sums of some parts, taken as one. The last block may be short.
func sumBlocks(block int64, parts ...[]byte) (sums []byte) {
	h, room := xxh3.New(), block
	for _, p := range parts {
		for len(p) > 0 {
			n := min(room, int64(len(p)))
			_, _ = h.Write(p[:n]) // never fails
			if p, room = p[n:], room-n; room == 0 {
				sums, room = binary.LittleEndian.AppendUint64(sums, h.Sum64()), block
				h.Reset()
			}
		}
	}
	if room < block {
		sums = binary.LittleEndian.AppendUint64(sums, h.Sum64())
	}
	return sums
}

// summed stands before the store for one file that has Sums.
type summed struct {
	store.Store
	sums []byte
}

func (s summed) ReadAt(ctx context.Context, o store.Object, p []byte, offset int64) error {
	block, end := blockOf(o.Size), offset+int64(len(p))
	if end > o.Size {
		return fmt.Errorf("%s: %w", s.URL(o.Key), store.ErrShort)
	}
	first, last := offset/block, (end+block-1)/block
	before, after := make([]byte, offset-first*block), make([]byte, min(last*block, o.Size)-end)
	parts := slices.DeleteFunc([][]byte{before, p, after}, func(part []byte) bool { return len(part) == 0 })
	if err := store.ReadParts(ctx, s.Store, o, parts, first*block, func([]byte) {}); err != nil {
		return err
	}
	if !slices.Equal(sumBlocks(block, before, p, after), s.sums[first*sumBytes:last*sumBytes]) {
		return fmt.Errorf("%s: %w", s.URL(o.Key), store.ErrChanged)
	}
	return nil
}
