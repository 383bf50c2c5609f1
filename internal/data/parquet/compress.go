package parquet

// Zstandard pages are written by package zpage, which does not search for matches. The library's search costs
// three times as much, so it is used only where a trial shows that it pays. See journal/zstd-from-known-matches.md.

import (
	"iter"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/codec"
	"lockstep/internal/data/parquet/internal/zpage"
)

const (
	// A smaller page goes to the library, since it would not pay for tables of its own.
	leastDirectPage = 4 << 10
	// So many pages follow the result of a trial.
	pagesForEachTrial = 32
	// The search is used if it leaves less than this part of a page, or of a sample of entries. What it finds in a
	// sample must also outweigh the far repeats that it would miss.
	searchPays, searchPaysInSample = 0.97, 0.93
	// So many entries, or so many bytes of them, are such a sample.
	sampledEntries, sampledBytes = 1024, 256 << 10
)

// A compressor compresses the pages of one column.
type compressor struct {
	codec format.CompressionCodec
	// The rest is for Zstandard. Plain pages are unlike those of indexes or deltas, so each kind has its own trials.
	column       *zpage.Column
	plain, coded trials
}

type trials struct {
	left     int // pages until the next
	searches bool
}

// begin starts a frame in the scratch.
func (z *compressor) begin(s *pageScratch, levels []byte, size int) *zpage.Frame {
	if z.column == nil { // A wide table has thousands of columns, whose pages are all too small to come here.
		z.column = new(zpage.Column)
	}
	return zpage.Begin(s.packed[:0], z.column, levels, size)
}

// compressData compresses a page into the scratch. Its body begins with so many bytes of levels.
func (z *compressor) compressData(s *pageScratch, leaf *columnar.Leaf, body []byte, levels int, encoding format.Encoding) {
	t, isPlain := &z.coded, encoding == format.Plain && leaf.Physical != format.Boolean
	if isPlain {
		t = &z.plain
	}
	if z.codec != format.Zstd || len(body) < leastDirectPage || len(body) > zpage.LargestPage {
		s.packed = codec.Compress(z.codec, s.packed[:0], body)
		return
	}
	if t.left--; t.searches && t.left >= 0 {
		s.packed = codec.Compress(z.codec, s.packed[:0], body)
		return
	}
	f := z.begin(s, body[:levels], len(body))
	if isPlain {
		f.Plain(body[levels:], leaf.Width)
	} else {
		f.Bytes(body[levels:])
	}
	if s.packed = f.End(); t.left < 0 {
		s.searched = codec.Compress(z.codec, s.searched[:0], body)
		t.left, t.searches = pagesForEachTrial-1, float64(len(s.searched)) < searchPays*float64(len(s.packed))
		if len(s.searched) < len(s.packed) {
			s.packed, s.searched = s.searched, s.packed
		}
	}
}

// compressEntries compresses some entries into the scratch. pieces has their size bytes in the plain encoding.
func (z *compressor) compressEntries(s *pageScratch, entries *columnar.Column, size int, pieces iter.Seq[[]byte]) {
	if z.codec != format.Zstd || size > zpage.LargestPage || entries.Slots() <= sampledEntries || NeedsSearch(entries) {
		s.packed = codec.CompressPieces(z.codec, s.packed[:0], size, pieces)
		return
	}
	f := z.begin(s, nil, size)
	for piece := range pieces {
		f.Plain(piece, entries.Leaf.Width)
	}
	s.packed = f.End()
}

// NeedsSearch reports whether Zstandard must search in values like the first of these, as it must in prose. They are flat, with no NULL.
func NeedsSearch(values *columnar.Column) bool {
	n, size := fit(plainBytes(values), 0, min(values.Slots(), sampledEntries), sampledBytes)
	if size > sampledBytes {
		return true
	}
	sample := values.Present(0, n, nil)
	plain := appendPlain(nil, &sample)
	f := zpage.Begin(nil, new(zpage.Column), nil, len(plain))
	f.Plain(plain, values.Leaf.Width)
	return float64(len(codec.Compress(format.Zstd, nil, plain))) < searchPaysInSample*float64(len(f.End()))
}
