package listing

// A file whose store cannot tell its versions apart is also known by its footer, which has the size and the bounds of every
// chunk. To hash the rest would mean reading columns and rows that the job does not want.

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/parquet"
	"lockstep/store"
)

// A Pin is the length and the hashes of a file's footer. A job is known by Hash, and each read checks End.
type Pin struct {
	Bytes int64  `json:"bytes"`
	Hash  uint64 `json:"hash"`
	End   uint64 `json:"end"`
}

// pinWeakFiles gives a Pin to the files that need one, and keeps their footers for Check.
func (l *Listing) pinWeakFiles(ctx context.Context, s *Stores) error {
	weak := slices.DeleteFunc(slices.Clone(l.Files), func(f File) bool { return !store.Object{Version: f.Version}.HasWeakVersion() })
	if l.Text != nil {
		return l.pinText(ctx, s)
	}
	footers, err := l.readFooters(ctx, s, weak)
	if err != nil {
		return err
	}
	l.footers = map[string]*parquet.File{}
	for i, f := range weak {
		l.footers[f.URL] = footers[i]
	}
	for i, f := range l.Files {
		if footer := l.footers[f.URL]; footer != nil {
			l.Files[i].Pin = &Pin{footer.FooterBytes, footer.FooterHash, footer.EndHash}
		}
	}
	return nil
}

// pinnedText is little, since text is fetched in many small reads, and each is checked.
const pinnedText = 4 << 10

// pinText pins each such file of a table of text by the bytes at which a footer would be.
func (l *Listing) pinText(ctx context.Context, s *Stores) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(RequestsAtOnce)
	for i, f := range l.Files {
		length := min(parquet.FooterOffset(f.Size, 0), pinnedText)
		if length <= 0 || !(store.Object{Version: f.Version}).HasWeakVersion() {
			continue
		}
		reads.Go(func() error {
			end := make([]byte, length)
			holder, object, err := s.Object(ctx, f)
			if err == nil {
				err = holder.ReadAt(ctx, object, end, parquet.FooterOffset(f.Size, length))
			}
			l.Files[i].Pin = &Pin{length, xxh3.Hash(end), xxh3.Hash(end)}
			return err
		})
	}
	return reads.Wait()
}

// WithEnds returns objects, whose keys are whole URLs, with a hash of its last bytes after each weak version.
// They may be of any kind, so that is as many as a read checks of a footer.
func WithEnds(ctx context.Context, objects []store.Object) ([]store.Object, error) {
	var stores Stores
	objects = slices.Clone(objects)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(RequestsAtOnce)
	for i, o := range objects {
		if !o.HasWeakVersion() || o.Size == 0 {
			continue
		}
		reads.Go(func() error {
			end := make([]byte, min(o.Size, parquet.FooterEnd))
			holder, object, err := stores.Object(ctx, File{URL: o.Key, Size: o.Size, Version: o.Version})
			if err == nil {
				err = holder.ReadAt(ctx, object, end, o.Size-int64(len(end)))
			}
			objects[i].Version += fmt.Sprintf(", ending in %x", xxh3.Hash(end))
			return err
		})
	}
	return objects, reads.Wait()
}

// pinned stands before the store for one file, and looks at the end of its footer after every read.
type pinned struct {
	store.Store
	Pin
}

func (s pinned) ReadAt(ctx context.Context, o store.Object, p []byte, offset int64) error {
	if err := s.Store.ReadAt(ctx, o, p, offset); err != nil {
		return err
	}
	end := make([]byte, min(s.Bytes, parquet.FooterEnd))
	if at := parquet.FooterOffset(o.Size, int64(len(end))); at >= offset && at+int64(len(end)) <= offset+int64(len(p)) {
		copy(end, p[at-offset:])
	} else if err := s.Store.ReadAt(ctx, o, end, at); err != nil {
		return err
	}
	if xxh3.Hash(end) != s.End {
		return fmt.Errorf("%s: %w", s.URL(o.Key), store.ErrChanged)
	}
	return nil
}
