package parquet

// Some readers fail on valid sequences of pages. A columnWriter that finds it has made one writes its earlier pages again.

import (
	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/codec"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/columnar/safethrift"
	"lockstep/internal/data/parquet/internal/delta"
)

// makeNullsPlain frees an uncompressed chunk from a dictionary that only pages of nulls use. That would be
// a page of no bytes, which fastparquet takes for the rest of the chunk.
func (c *columnWriter) makeNullsPlain() {
	c.indexed = false
	c.makePlain(format.RLEDictionary, func([]byte) []byte { return nil })
}

// makeDeltasPlain lets plain values follow in the chunk.
func (c *columnWriter) makeDeltasPlain() {
	c.deltas = false
	c.makePlain(format.DeltaBinaryPacked, func(coded []byte) []byte {
		decoder, _ := delta.New(coded)
		plain := columnar.Column{Leaf: c.leaf, Data: c.scratch.coded[:0]}
		_ = (&deltaIntegers{decoder}).read(&plain, decoder.Len())
		c.scratch.coded = plain.Data
		return plain.Data
	})
}

// makePlain replaces the chunk's pages that have some encoding. It ignores errors in decoding them, since writePage has made them.
func (c *columnWriter) makePlain(from format.Encoding, decode func(values []byte) []byte) {
	var expanded []byte
	s, at := c.scratch, int64(0)
	for i, page := range c.pages {
		var h format.PageHeader
		n, _ := safethrift.Decode(page, &h)
		if data := &h.DataPageHeader.V; data.Encoding == from {
			body := page[n:]
			if c.codec != format.Uncompressed {
				expanded, _ = codec.Expand(c.codec, expanded, body, int(h.UncompressedPageSize))
				body = expanded
			}
			in := mem.Cursor{Rest: body}
			levelsV1(&in, format.RLE, c.leaf.MaxRep, 0)
			levelsV1(&in, format.RLE, c.leaf.MaxDef, 0)
			levels, values := len(body)-len(in.Rest), decode(in.Rest)
			s.body, data.Encoding = append(s.body[:0], body[:levels]...), format.Plain
			c.compressData(s, c.leaf, values, format.Plain)
			c.totals.compressed, c.totals.expanded = c.totals.compressed-int64(len(page)), c.totals.expanded-int64(n+len(body))
			c.pages[i] = c.finishPage(levels+len(values), h)
			mem.Put(page)
		}
		c.locations[i].Offset, c.locations[i].CompressedPageSize = at, int32(len(c.pages[i]))
		at += int64(len(c.pages[i]))
	}
}
