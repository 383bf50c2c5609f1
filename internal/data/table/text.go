package table

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lockstep/internal/data/annotation"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/text"
	"lockstep/internal/worker"
)

// IsText reports whether its files are. Its Rows and their Groups then count positions, which are as many as the rows only by an estimate.
func (t *Table) IsText() bool { return t.text != nil }

// inspectText gives t its columns and its files.
func (t *Table) inspectText(ctx context.Context, l *listing.Listing, checked listing.Checked) (err error) {
	files, options := checked.Files, *l.Text
	stored, formats := make([]text.Stored, len(files)), make([]text.Format, len(files))
	for i, f := range files {
		if stored[i], err = t.stored(ctx, f); err != nil {
			return err
		}
		formats[i], stored[i].IsFinished = l.FormatOf(f), func() bool { return t.stores.IsFinished(ctx, f) }
	}
	options.Declared = map[string]string{}
	for _, spec := range l.Declaration.Typed {
		for name, named := range columnar.NamedTypes {
			if named.Kind == spec.Kind && named.Width == spec.Width {
				options.Declared[spec.Name] = name
			}
		}
	}
	if t.text, err = text.Inspect(ctx, stored, formats, &options); err != nil {
		return err
	}
	partitions, guessed, err := partitionColumns(files, checked.Footers, l.Declaration)
	if err != nil {
		return err
	}
	if t.whole, err = applyDeclaration(l.Declaration, t.text.Schema.With(partitions), files, checked.Footers); err != nil {
		return err
	}
	t.Schema, t.guessed = t.whole, guessed
	for _, field := range t.Schema.Fields {
		c := annotation.Named(field.Name)
		c.SetConflict(cmp.Or(l.Declaration.Unreadable[field.Name], t.text.Unreadable[field.Name]))
		t.Columns = append(t.Columns, c)
	}
	rowBytes := t.textBytes(t.Schema.LeavesOf(nil))
	for i, f := range files {
		f.Text = t.text.Files[i].Layout
		t.add(DataFile{f, groupsOf(f, t.text.Files[i].RowText, rowBytes), checked.Footers[i]})
		if lines := t.text.Files[i].LeftOut(); lines > 0 {
			t.Skipped = append(t.Skipped, listing.Skipped{URL: f.URL, Reason: fmt.Sprintf("the title or comments above its table, up to line %d", lines)})
		}
	}
	return nil
}

// groupsOf cuts a file into parts that stand for row groups, by which a plan spreads its samples and counts the cores that it can use.
func groupsOf(f listing.File, rowText, rowBytes float64) (groups []parquet.Group) {
	const groupText, mostGroups = 2 << 20, 4096
	positions := f.Text.Positions
	n := min(int64(float64(positions)*rowText/groupText)+1, mostGroups, positions)
	for i := range n {
		from, to := i*positions/n, (i+1)*positions/n
		g := parquet.Group{First: from, Rows: to - from, Offset: f.Text.Offset(from, f.Size), End: f.Text.Offset(to, f.Size), Size: int64(float64(to-from) * rowBytes)}
		g.Bytes = g.End - g.Offset
		groups = append(groups, g)
	}
	return groups
}

// textBytes returns the mean size in memory of some leaves of the Schema in a row.
func (t *Table) textBytes(leaves []int) (bytes float64) {
	for _, leaf := range leaves {
		bytes += cmp.Or(t.text.LeafBytes[t.Schema.Leaves[leaf].Name()], columnar.OffsetSize)
	}
	return bytes
}

// weighText makes the sizes of its groups count only what is read.
func (t *Table) weighText() error {
	conversion, err := t.conversion(listing.File{})
	if err != nil {
		return err
	}
	var rowBytes float64
	for leaf := range conversion.FileLeaves {
		rowBytes += cmp.Or(t.text.LeafBytes[t.whole.Leaves[leaf].Name()], columnar.OffsetSize)
	}
	for i := range t.Files {
		groups := slices.Clone(t.Files[i].Groups)
		for j := range groups {
			groups[j].Size = int64(float64(groups[j].Rows) * max(rowBytes, 1))
			t.Bytes += float64(groups[j].Size)
		}
		t.Files[i].Groups = groups
	}
	return nil
}

// pruneText is Prune for a table that has all its fields. It goes by the partition values, so a file stays or goes whole.
func (t *Table) pruneText(mayPass func(int, Bounded) []bool) error {
	for i := range t.Files {
		f := &t.Files[i]
		constants, err := t.constants(f.File)
		if err != nil {
			return err
		}
		if len(constants) > 0 {
			t.keep(f, slices.Repeat(mayPass(1, partitionBounds(constants)), len(f.Groups)))
		}
	}
	return nil
}

// partitionBounds are a text file's partition values, by field, as the Bounded of one row group.
type partitionBounds map[int][]byte

func (p partitionBounds) Bounds(field int) []columnar.Bounds {
	value, isKnown := p[field]
	return []columnar.Bounds{{Nulls: value == nil, Values: !isKnown || value != nil, NaNs: !isKnown, Least: value, Greatest: value}}
}

// keepFirstText is KeepFirst. It can go only by the rows that Inspect has seen.
// A gzip file is kept whole or not at all, since only its end shows whether its first rows are damaged.
func (t *Table) keepFirstText(rows int64) {
	for i, f := range t.Files {
		t.Files[i].Groups = nil
		sure, end := t.text.Files[i].Sure, f.Text.Positions
		if rows <= 0 {
			end = 0
		} else if at := slices.IndexFunc(sure, func(p text.Prefix) bool { return p.Rows >= rows }); at >= 0 && !f.Text.Sequential() {
			end = sure[at].Positions
		}
		if len(sure) > 0 && len(f.Groups) > 0 {
			rows -= sure[len(sure)-1].Rows
		}
		for _, g := range f.Groups {
			left := min(max(g.First+g.Rows-end, 0), g.Rows)
			share := float64(left) / float64(g.Rows)
			t.Rows, t.Pruned, t.Bytes = t.Rows-left, t.Pruned+left, t.Bytes-share*float64(g.Size)
			if g.Rows -= left; g.Rows > 0 {
				g.End, g.Size = f.Text.Offset(g.First+g.Rows, f.Size), int64((1-share)*float64(g.Size))
				g.Bytes = g.End - g.Offset
				t.Files[i].Groups = append(t.Files[i].Groups, g)
			}
		}
	}
}

func (o *Opener) stored(ctx context.Context, f listing.File) (text.Stored, error) {
	holder, object, err := o.stores.Object(ctx, f)
	return text.Stored{URL: f.URL, Store: holder, Object: object, Hints: worker.Hints{}}, err
}

// conversion returns how the rows of a text file become those that are read. Its parser gives them the table's types, so that only adds partition values.
func (o *Opener) conversion(f listing.File) (*columnar.Conversion, error) {
	constants, err := o.constants(f)
	if err != nil {
		return nil, err
	}
	whole, err := columnar.NewConversion(columnar.TablePart{Name: f.URL, Schema: o.whole, AllNull: func(int) bool { return false }}, o.whole, constants)
	if err != nil {
		return nil, err
	}
	if o.readsAll() {
		return whole, nil
	}
	return whole.Select(o.chosen...).Members(o.Members), nil
}

// OpenText reads the header of a text file, unless it has lately. Held may be nil.
func (o *Opener) OpenText(ctx context.Context, f listing.File, held *Held) (_ *text.File, err error) {
	known := o.footerOf(f)
	known.mu.Lock()
	defer known.mu.Unlock()
	if known.text != nil {
		return known.text, nil
	}
	stored, err := o.stored(ctx, f)
	if err == nil {
		known.text, err = text.Open(ctx, stored, f.Text, held.orNil())
	}
	return known.text, err
}

// A TextScan gives some positions of a text file as one TextReader after another. It must be closed.
type TextScan struct {
	*text.Scan
	ctx        context.Context
	conversion *columnar.Conversion
	options    parquet.ReadOptions
}

// ScanText begins one, whose readers have about so many bytes of text each. Held may be nil.
func (o *Opener) ScanText(ctx context.Context, f listing.File, held *Held, from, to int64, chunkBytes int, options parquet.ReadOptions) (*TextScan, error) {
	file, err := o.OpenText(ctx, f, held)
	if err != nil {
		return nil, err
	}
	conversion, err := o.conversion(f)
	if err != nil {
		return nil, err
	}
	const rows, bytes, window = 8192, 4 << 20, 16 << 20
	options.BatchRows, options.BatchBytes = cmp.Or(options.BatchRows, rows), cmp.Or(options.BatchBytes, bytes)
	own := text.ScanOptions{
		Schema: o.whole, Leaves: conversion.Converter(options.Fields, false).Leaves,
		ChunkBytes: chunkBytes, Window: cmp.Or(options.Window, window), RowBytes: options.RowBytes, Held: held.orNil(),
	}
	if held != nil {
		own.Window = heldPart
	}
	return &TextScan{file.Scan(ctx, from, to, own), ctx, conversion, options}, nil
}

// Next returns the next reader, or text.ErrEnd.
func (s *TextScan) Next() (*TextReader, error) {
	chunk, err := s.Scan.Next()
	if err != nil {
		return nil, err
	}
	return &TextReader{chunk, s, s.conversion.Converter(s.options.Fields, s.options.Encoded)}, nil
}

// A TextReader is a chunk of text whose batches are in the table's schema. Any goroutine may read it, and must close it.
type TextReader struct {
	*text.Chunk
	scan      *TextScan
	converter *columnar.Converter
}

// Next replaces b's rows with the next ones, or returns text.ErrEnd.
func (r *TextReader) Next(b *columnar.Batch) error {
	s := r.scan
	if err := s.ctx.Err(); err != nil {
		return fmt.Errorf("reading text: %w", err)
	}
	rows := max(1, min(s.options.BatchRows, s.options.BatchBytes/(1+r.converter.AddedBytes)))
	return r.converter.Convert(b, func(own *columnar.Batch) (int, error) {
		return r.Read(s.ctx, own, rows, s.options.BatchBytes)
	})
}
