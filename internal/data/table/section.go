package table

import (
	"context"
	"sort"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/annotation"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/huge"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/store"
)

// An Extent is a range of an object.
type Extent struct{ Offset, Bytes int64 }

// SectionIndex returns the index of a Section. It has the number of its extents, the offset and
// the length of each, all as varints, and then the bare file's own index.
func SectionIndex(extents []Extent, bare *parquet.Writer) []byte {
	index := mem.AppendNumbers(nil, int64(len(extents)))
	for _, e := range extents {
		index = mem.AppendNumbers(index, e.Offset, e.Bytes)
	}
	return append(index, bare.Index()...)
}

// ShortIndex is the length up to which an index is better passed on in reports and plans than fetched.
const ShortIndex = 384

// OfSections returns the table of files that are Sections with one schema. There may be none.
func OfSections(ctx context.Context, schema *columnar.Schema, files []listing.File) (*Table, error) {
	t := &Table{Opener: &Opener{Schema: schema, whole: schema, footers: map[string]*footer{}}, Files: make([]DataFile, len(files))}
	for _, field := range schema.Fields {
		t.Columns = append(t.Columns, annotation.Named(field.Name))
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(listing.RequestsAtOnce)
	for i, f := range files {
		reads.Go(func() (err error) {
			t.Files[i].footer, err = openSection(ctx, f, schema)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for i, f := range files {
		if s := f.Section; s.Bytes > ShortIndex {
			f.Section = &listing.Section{Object: s.Object, At: s.At, Bytes: s.Bytes}
		}
		file := &t.Files[i]
		file.File, t.footers[f.URL] = f, &footer{file: file.footer}
		for _, g := range file.footer.Groups {
			file.Groups, t.Rows, t.Bytes = append(file.Groups, g), t.Rows+g.Rows, t.Bytes+float64(g.Size)
		}
	}
	return t, nil
}

func openSection(ctx context.Context, f listing.File, schema *columnar.Schema) (*parquet.File, error) {
	in := mem.Cursor{Rest: f.Section.Index}
	if in.Rest == nil {
		in.Rest = make([]byte, f.Section.Bytes)
		if err := f.Section.Object.ReadAt(ctx, in.Rest, f.Section.At); err != nil {
			return nil, err
		}
	}
	s := &sectionStore{url: f.URL, object: f.Section.Object, starts: []int64{0}}
	for n := in.Number(); n > 0 && !in.Failed; n-- {
		s.offsets, s.starts = append(s.offsets, in.Number()), append(s.starts, s.starts[len(s.starts)-1]+in.Number())
	}
	return parquet.OpenBare(s, store.Object{Size: f.Size}, schema, in.Rest)
}

// loadSection is Load. Only the index says where the bytes are, so it comes first.
func (o *Opener) loadSection(ctx context.Context, f listing.File, from, to int64) (*parquet.View, error) {
	footer, err := o.footer(ctx, f)
	if err == nil {
		footer, err = footer.Holding(ctx, from, huge.Make[byte](0, int(to-from))[:to-from])
	}
	if err != nil {
		return nil, err
	}
	return o.view(footer, f)
}

// A sectionStore has one object, which can only be read: a Section, without what lies between its extents.
type sectionStore struct {
	store.Store
	url    string
	object lockstep.Scratch
	// offsets has where each extent is in the object, and starts where it is in the section, and then the section's size.
	offsets, starts []int64
}

func (s *sectionStore) URL(string) string { return s.url }

func (s *sectionStore) ReadAt(ctx context.Context, _ store.Object, p []byte, offset int64) error {
	const extentsAtOnce = 8 // They may be so small that each takes less time to arrive than to ask for.
	if offset+int64(len(p)) > s.starts[len(s.offsets)] {
		return store.ErrShort
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(extentsAtOnce)
	for i := sort.Search(len(s.offsets), func(i int) bool { return s.starts[i+1] > offset }); len(p) > 0; i++ {
		piece, at := p[:min(int64(len(p)), s.starts[i+1]-offset)], s.offsets[i]+offset-s.starts[i]
		reads.Go(func() error { return s.object.ReadAt(ctx, piece, at) })
		p, offset = p[len(piece):], s.starts[i+1]
	}
	return reads.Wait()
}
