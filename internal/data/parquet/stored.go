package parquet

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
)

// copiedWriters are those whose pages every reader of `make interop` is shown to read. Our own reader
// forgives more than others do, such as fastparquet's padding, so nobody else's are copied.
var copiedWriters = []string{"lockstep version", "parquet-cpp-arrow version", "DuckDB", "Polars"}

// MayCopy reports whether the footer leaves it open that a Writer with some codec copies a chunk of a row group.
func (v *View) MayCopy(g *Group, codec Codec) bool {
	if g.deleted > 0 || g.Rows > maxGroupRows || !slices.ContainsFunc(copiedWriters, func(name string) bool { return strings.HasPrefix(v.File.Writer, name) }) {
		return false
	}
	for leaf := range v.Schema.Leaves {
		if own, ok := v.conversion.Unchanged(leaf); ok && g.chunk(own).codec == codecs[cmp.Or(codec, Snappy)] {
			return true
		}
	}
	return false
}

// GroupsOf returns the row groups that have exactly the rows from to to, or nil.
func (f *File) GroupsOf(from, to int64) []Group {
	if from < 0 || from >= to {
		return nil
	}
	groups := f.Groups[f.groupOf(from) : f.groupOf(to-1)+1]
	if last := &groups[len(groups)-1]; groups[0].First != from || last.First+last.Rows != to {
		return nil
	}
	return groups
}

// Stored is one row group of a View, in memory as its file has it.
type Stored struct {
	ctx     context.Context
	view    *View
	file    *File // the view's, holding the bytes
	group   *Group
	options ReadOptions
}

// ReadStored is Read for all fields of one row group, which is fetched whole. The reader's Stored then has it.
func (v *View) ReadStored(ctx context.Context, g *Group, o ReadOptions) *ViewReader {
	bytes, _ := v.Weigh(g)
	o.Fields, o.Window = nil, max(o.Window, int(bytes))
	r := v.Read(ctx, g.First, g.First+g.Rows, o)
	r.stored = &Stored{ctx: ctx, view: v, group: g, options: o}
	return r
}

// Stored waits for the row group of a reader that ReadStored has made, and is nil for any other. It is
// called before Next, and its result is valid until Close.
func (r *ViewReader) Stored() *Stored {
	if r.stored == nil || r.file == nil {
		return nil
	}
	p, err := r.file.ahead()
	if err != nil || p.streams != nil { // Next reports the first, and the second is for columns that lie far apart.
		return nil
	}
	// Even if the reader has to start again, it decodes the very bytes that are copied.
	holder := *r.source
	holder.held, r.kept, p.held = p.blocks, *p, true
	r.stored.file, r.file.fetcher.file = &holder, holder.whole()
	return r.stored
}

// storedChunk is a chunk whose pages are like those that a Writer makes.
type storedChunk struct {
	leaf  int // of the file
	bytes int64
	pages []storedPage
	// indexed and plain say which kinds of data pages it has.
	indexed, plain bool
}

type storedPage struct {
	body     []byte
	expanded int
	values   int
	encoding format.Encoding // of a data page
	nulls    int             // among the rows that have been written
}

// chunk returns the chunk of one of the view's leaves, or nil unless its pages could be those of a given
// leaf and codec. It reads only their headers, and leaves any damage for the reader to report.
func (s *Stored) chunk(leaf int, as *columnar.Leaf, codec format.CompressionCodec) *storedChunk {
	own, ok := s.view.conversion.Unchanged(leaf)
	if !ok || !s.file.Schema.Leaves[own].HasPagesOf(as) || s.group.chunk(own).codec != codec {
		return nil
	}
	c := &storedChunk{leaf: own}
	in := (&part{blocks: s.file.held}).stream(0, new(s.group.chunk(own)))
	rows := int64(0)
	for !in.ended() {
		h, _, err := in.header()
		if err != nil {
			return nil
		}
		body, err := in.take(int(h.CompressedPageSize))
		// A page that is larger than our own could not be read by the smallest workers.
		if size := int(h.UncompressedPageSize); err != nil || size == 0 || size > maxUselessBytes || codec == format.Uncompressed && size != len(body) {
			return nil
		}
		if !c.add(&h, body, as) {
			return nil
		}
		rows, c.bytes = rows+int64(pageSlots(&h)), c.bytes+int64(len(body))
	}
	if rows != s.group.Rows {
		return nil
	}
	return c
}

// add reports whether a page is next in this order: perhaps a dictionary and pages that use it, and then plain pages.
func (c *storedChunk) add(h *format.PageHeader, body []byte, leaf *columnar.Leaf) bool {
	isIndexed := func(e format.Encoding) bool { return e == format.RLEDictionary || e == format.PlainDictionary }
	p, data := storedPage{body: body, expanded: int(h.UncompressedPageSize), values: pageSlots(h)}, &h.DataPageHeader.V
	switch first := len(c.pages) == 0; {
	case h.Type == format.DictionaryPage && first:
		p.values = int(h.DictionaryPageHeader.V.NumValues)
	case h.Type != format.DataPage, leaf.MaxDef > 0 && data.DefinitionLevelEncoding != format.RLE:
		return false
	case isIndexed(data.Encoding) && !first && !c.plain:
		c.indexed, p.encoding = true, format.RLEDictionary
	case data.Encoding == format.Plain && (first || c.indexed || c.plain):
		c.plain, p.encoding = true, format.Plain
	default:
		return false
	}
	c.pages = append(c.pages, p)
	return p.values > 0
}

// decode passes a chunk's first rows to a columnWriter.
func (s *Stored) decode(c *storedChunk, rows int, to *columnWriter) error {
	r := s.file.read(s.ctx, s.group.First, s.group.First+int64(rows), []int{c.leaf}, s.options)
	defer r.Close()
	b := &columnar.Batch{Columns: []columnar.Column{{Leaf: to.leaf}}}
	for ; rows > 0; rows -= b.Rows() {
		if err := r.Next(b); err != nil {
			return err
		}
		to.write(&b.Columns[0], 0, b.Rows())
	}
	return nil
}
