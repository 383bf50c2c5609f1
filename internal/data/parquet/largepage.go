package parquet

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/codec"
	"lockstep/internal/data/columnar/mem"
)

// DuckDB puts up to 100 MB in a page. Expanded whole, that is all fresh memory, in each rank
// that wants some of its rows. So plain pages of over largePage bytes are expanded as they are read,
// and so are smaller ones if there are too many columns to hold them.
const largePage = 4 << 20

// streamBytes returns about what such a page takes. Zstandard and Brotli keep a window of megabytes.
func streamBytes(c format.CompressionCodec) int {
	if c == format.Zstd || c == format.Brotli {
		return largePage
	}
	return 256 << 10
}

// errNotStreamed makes a Reader start again, with whole pages. Those also show what damage there is.
var errNotStreamed = errors.New("a page could not be expanded as it was read")

func (c *columnReader) streams(h *format.PageHeader) bool {
	page := &h.DataPageHeader.V
	return int(h.UncompressedPageSize) > max(c.wholePage, streamBytes(c.chunk.codec)) && codec.Streams(c.chunk.codec) && h.CRC == 0 && // which only all of it could match
		h.Type == format.DataPage && page.Encoding == format.Plain && c.leaf.Physical != format.Boolean &&
		(c.leaf.MaxRep == 0 || page.RepetitionLevelEncoding == format.RLE) && (c.leaf.MaxDef == 0 || page.DefinitionLevelEncoding == format.RLE)
}

// streamedValues are those of such a page.
type streamedValues struct {
	column     *columnReader
	compressed io.LimitedReader
	stream     codec.Stream
	expanded   io.LimitedReader
	strings    *bufio.Reader // of expanded
}

func (c *columnReader) openStreamed(h *format.PageHeader) (err error) {
	v, slots := &streamedValues{column: c, compressed: io.LimitedReader{R: c.in, N: int64(h.CompressedPageSize)}}, pageSlots(h)
	if v.stream, err = codec.NewStream(c.chunk.codec, &v.compressed); err != nil {
		return v.explain(err)
	}
	v.expanded = io.LimitedReader{R: v.stream, N: int64(h.UncompressedPageSize)}
	rep, repErr := v.levels(c.leaf.MaxRep)
	def, defErr := v.levels(c.leaf.MaxDef)
	if err := cmp.Or(repErr, defErr, c.open(rep, def, nil, format.Plain, slots)); err != nil {
		return v.explain(err)
	}
	if c.leaf.Width == 0 {
		v.strings, c.slotSize = bufio.NewReaderSize(&v.expanded, 32<<10), c.slotSize+int(v.expanded.N)/slots
	}
	c.values = v
	return nil
}

func (v *streamedValues) explain(err error) error {
	if err == nil || errors.Is(err, ErrLargePages) {
		return err
	}
	return cmp.Or(v.column.in.err, errNotStreamed)
}

func (v *streamedValues) levels(limit uint8) ([]byte, error) {
	var size uint32
	if limit == 0 {
		return nil, nil
	}
	if err := binary.Read(&v.expanded, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(&v.expanded, int64(size)))
}

func (v *streamedValues) read(dst *columnar.Column, n int) error {
	if v.strings != nil {
		return v.explain(v.readStrings(dst, n))
	}
	_, err := io.ReadFull(&v.expanded, mem.Extend(&dst.Data, n*dst.Leaf.Width))
	return v.explain(err)
}

// skip is only for values of one width.
func (v *streamedValues) skip(n, width int) error {
	size := n * width
	v.expanded.N -= int64(size)
	return v.explain(v.stream.Skip(size))
}

// readStrings holds a step to the room that there is for pages, since the longest values may all lie together.
func (v *streamedValues) readStrings(dst *columnar.Column, n int) error {
	for room := v.column.claim.spare(); n > 0; {
		head, err := v.strings.Peek(4)
		if err != nil {
			return err
		}
		first := int(binary.LittleEndian.Uint32(head))
		held, _ := v.strings.Peek(v.strings.Buffered())
		whole, end := wholeStrings(held, n)
		switch room -= max(end, first); {
		case int64(first) > v.expanded.N+int64(len(held)):
			return errShortPage
		case room < 0:
			return ErrLargePages
		case whole > 0:
			err = (&plainStrings{held}).read(dst, whole)
			_, _ = v.strings.Discard(end)
		default:
			_, _ = v.strings.Discard(4)
			_, err = io.ReadFull(v.strings, mem.Extend(&dst.Data, first))
			dst.Offsets, whole = append(dst.Offsets, len(dst.Data)), 1
		}
		if n -= whole; err != nil {
			return err
		}
	}
	return nil
}

// wholeStrings returns how many plain strings data has all of, up to limit, and where they end.
func wholeStrings(data []byte, limit int) (n, end int) {
	for ; n < limit && end+4 <= len(data); n++ {
		next := end + 4 + int(binary.LittleEndian.Uint32(data[end:]))
		if next > len(data) {
			break
		}
		end = next
	}
	return n, end
}

// close reads on to the end of the page, where a codec has its checksum.
func (v *streamedValues) close() error {
	defer v.stream.Close()
	v.column.values = nil
	rest, err := io.Copy(io.Discard, io.LimitReader(v.stream, max(v.expanded.N, 0)+1))
	switch {
	case err != nil:
	case rest != v.expanded.N || v.compressed.N > 0:
		err = errShortPage
	case v.column.exact && v.column.leaf.MaxRep == 0 && (rest > 0 || v.strings != nil && v.strings.Buffered() > 0): // Lists may have been skipped.
		err = errLeftOver
	}
	return v.explain(err)
}
