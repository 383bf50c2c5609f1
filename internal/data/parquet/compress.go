package parquet

// Zstandard pages, and Snappy's of strings, are written by package zpage, which does not search for matches. The library's search costs
// three times as much, so it is used only where a trial shows that it pays. See journal/zstd-from-known-matches.md.

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/codec"
	"lockstep/internal/data/parquet/internal/zpage"
)

const (
	// A smaller page goes to the library, since it would not pay for tables of its own.
	leastDirectPage = 4 << 10
	// At least so many pages follow the result of a trial, and at most so many if they shrink as much as its page did.
	leastForEachTrial, mostForEachTrial, trialDrift = 32, 512, 0.1
	// The search is used if it leaves less than this part of a page, or of a sample of entries. What it finds in a
	// sample must also outweigh the far repeats that it would miss.
	searchPays, searchPaysInSample = 0.97, 0.93
	// So many entries, or so many bytes of them, are such a sample.
	sampledEntries, sampledBytes = 1024, 256 << 10
)

// A compressor compresses the pages of one column.
type compressor struct {
	codec format.CompressionCodec
	// matchesSnappy is false for Snappy that should be like other writers', and for any other codec.
	matchesSnappy bool
	// Plain pages are unlike those of indexes or deltas, so each kind has its own trials.
	column       *zpage.Column
	plain, coded trials
}

type trials struct {
	age      int     // in pages, or 0 before the first
	ratio    float64 // of the last one's page
	usual    int     // size of the latest pages
	searches bool
}

// areDue takes the sizes of the latest page. A short one, as at the end of a chunk, would favour the search.
func (t *trials) areDue(size, packed int) bool {
	t.usual = max(size, t.usual-t.usual/8)
	hasDrifted := math.Abs(float64(packed)/float64(size)-t.ratio) > trialDrift*t.ratio
	return 4*size >= 3*t.usual && (t.age == 0 || t.age >= mostForEachTrial || t.age >= leastForEachTrial && hasDrifted)
}

// begin starts a frame in the memory of dst.
func (z *compressor) begin(dst, levels []byte, size int) *zpage.Frame {
	if z.column == nil { // A wide table has thousands of columns, whose pages are all too small to come here.
		z.column = new(zpage.Column)
	}
	return zpage.Begin(dst[:0], z.column, levels, size)
}

// compressData compresses a page into the scratch. Its levels are in the scratch's body.
func (z *compressor) compressData(s *pageScratch, leaf *columnar.Leaf, values []byte, encoding format.Encoding) {
	t, isPlain, levels := &z.coded, encoding == format.Plain && leaf.Physical != format.Boolean, s.body
	if isPlain {
		t = &z.plain
	}
	size := len(levels) + len(values)
	search := func(dst *[]byte) {
		whole := values
		if len(levels) > 0 {
			s.body = append(levels, values...) //nolint:gocritic // levels is the start of it
			whole = s.body
		}
		*dst = codec.Compress(z.codec, (*dst)[:0], whole)
	}
	match := func(dst *[]byte) {
		if z.codec == format.Snappy {
			*dst = zpage.AppendSnappy(binary.AppendUvarint((*dst)[:0], uint64(size)), levels, values)
			return
		}
		f := z.begin(*dst, levels, size)
		if isPlain {
			f.Plain(values, leaf.Width)
		} else {
			f.Bytes(values)
		}
		*dst = f.End()
	}
	knowsMatches := z.codec == format.Zstd || z.matchesSnappy && isPlain && leaf.Width == 0
	if !knowsMatches || size < leastDirectPage || size > zpage.LargestPage {
		search(&s.packed)
		return
	}
	usual, other := match, search
	if t.searches {
		usual, other = search, match
	}
	if usual(&s.packed); t.areDue(size, len(s.packed)) {
		other(&s.other)
		searched, matched := len(s.other), len(s.packed)
		if t.searches {
			searched, matched = matched, searched
		}
		if len(s.other) < len(s.packed) {
			s.packed, s.other = s.other, s.packed
		}
		t.age, t.ratio, t.searches = 0, float64(len(s.packed))/float64(size), float64(searched) < searchPays*float64(matched)
	}
	t.age++
}

// compressEntries compresses some entries into the scratch. pieces has their size bytes in the plain encoding.
func (z *compressor) compressEntries(s *pageScratch, entries *columnar.Column, size int, pieces iter.Seq[[]byte]) {
	knowsMatches := z.codec == format.Zstd || z.matchesSnappy && entries.Leaf.Width == 0
	if !knowsMatches || size > zpage.LargestPage || entries.Slots() <= sampledEntries || needsSearch(z.codec, entries) {
		s.packed = codec.CompressPieces(z.codec, s.packed[:0], size, pieces)
		return
	}
	if z.codec == format.Snappy {
		s.packed = binary.AppendUvarint(s.packed[:0], uint64(size))
		for piece := range pieces {
			s.packed = zpage.AppendSnappy(s.packed, nil, piece)
		}
		return
	}
	f := z.begin(s.packed, nil, size)
	for piece := range pieces {
		f.Plain(piece, entries.Leaf.Width)
	}
	s.packed = f.End()
}

// NeedsSearch reports whether Zstandard must search in values like the first of these, as it must in prose. They are flat, with no NULL.
func NeedsSearch(values *columnar.Column) bool { return needsSearch(format.Zstd, values) }

func needsSearch(c format.CompressionCodec, values *columnar.Column) bool {
	n, size := fit(plainBytes(values), 0, min(values.Slots(), sampledEntries), sampledBytes)
	if size > sampledBytes {
		return true
	}
	sample := values.Present(0, n, nil)
	plain := appendPlain(nil, &sample)
	var matched []byte
	if c == format.Snappy {
		matched = zpage.AppendSnappy(nil, nil, plain)
	} else {
		f := zpage.Begin(nil, new(zpage.Column), nil, len(plain))
		f.Plain(plain, values.Leaf.Width)
		matched = f.End()
	}
	return float64(len(codec.Compress(c, nil, plain))) < searchPaysInSample*float64(len(matched))
}
