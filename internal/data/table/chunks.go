package table

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
)

// A Chunk is one that the table reads, of its nth row group.
type Chunk struct {
	parquet.ChunkID
	File  listing.File
	Group int
	// GroupBytes is what the table reads of that.
	GroupBytes int64
	// Least is about how many of its bytes it may take to read any one row.
	Least int64

	file  *parquet.File
	group *parquet.Group
}

// Chunks returns those of at least some bytes, in the row groups that are large. Each Least is all of its chunk, until Measure.
func (t *Table) Chunks(ctx context.Context, leastBytes int64, isLarge func(parquet.Group) bool) (chunks []Chunk, _ error) {
	if t.IsText() || t.Sketched || !slices.ContainsFunc(t.Files, func(f DataFile) bool { return slices.ContainsFunc(f.Groups, isLarge) }) {
		return nil, nil
	}
	number := -1
	err := t.eachView(ctx, func(f *DataFile, v *parquet.View) {
		for i, g := range f.Groups {
			if number++; !isLarge(g) {
				continue
			}
			for _, id := range v.Chunks(&g) {
				if id.Bytes() >= leastBytes {
					chunks = append(chunks, Chunk{id, listing.File{URL: f.URL, Size: f.Size, Version: f.Version, Pin: f.Pin}, number, g.Bytes, id.Bytes(), f.footer, &f.Groups[i]})
				}
			}
		}
	})
	return chunks, err
}

// Measure lowers the Least of some of a table's chunks. It reads the first headers in the largest of each leaf, and takes the others to be alike.
func Measure(ctx context.Context, chunks []Chunk) error {
	largest := map[int]*Chunk{}
	for i, c := range chunks {
		if other := largest[c.Leaf]; other == nil || c.Bytes() > other.Bytes() {
			largest[c.Leaf] = &chunks[i]
		}
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(listing.RequestsAtOnce)
	for _, c := range largest {
		reads.Go(func() (err error) {
			c.Least, err = c.file.LeastFetch(ctx, c.group, c.Leaf)
			if _, isDamaged := errors.AsType[*parquet.CorruptError](err); isDamaged { // which is for the reader of its rows to report
				return nil
			}
			return err
		})
	}
	err := reads.Wait()
	for i, c := range chunks {
		chunks[i].Least = min(c.Least, largest[c.Leaf].Least)
	}
	return err
}

// WriteRecuts is parquet.File.WriteRecuts for a listed file.
func (o *Opener) WriteRecuts(ctx context.Context, f listing.File, s parquet.Stretch, out parquet.RecutWriter, options parquet.ReadOptions, codec parquet.Codec) error {
	footer, err := o.footer(ctx, f)
	if err != nil {
		return err
	}
	return footer.WriteRecuts(ctx, s, out, options, codec)
}
