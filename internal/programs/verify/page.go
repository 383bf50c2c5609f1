package verify

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/format"
	"github.com/pierrec/lz4/v4"
)

// A page is a decoded dictionary page or data page. Its slots are its values
// and its NULLs. A row may go on in the next page: version 2 forbids that, but
// some of Arrow's writers do it.
type page struct {
	isDictionary bool
	slots        int
	header       *format.PageHeader  // nil for all pieces of a page but the first
	place        format.PageLocation // in the file, without its first row
	// One level for each slot. There are none if the leaf's greatest is zero.
	repetitions, definitions []byte
	// The values, as places in the dictionary if isIndexed and else themselves.
	isIndexed bool
	indices   []int32
	values    values

	plain []byte // the page, decompressed
	rest  frontCoded
}

func (p *page) levels(slot int) (repetition, definition int) {
	if len(p.repetitions) > 0 {
		repetition = int(p.repetitions[slot])
	}
	if len(p.definitions) > 0 {
		definition = int(p.definitions[slot])
	}
	return repetition, definition
}

// nextPage decodes the page at an offset into s.page, and returns the offset after it.
func (s *scanner) nextPage(offset int64, l leaf, codec format.CompressionCodec) (int64, error) {
	if s.page.rest.slots > 0 {
		s.page.header = nil
		s.page.nextPiece(l)
		return offset, nil
	}
	header, length, err := s.readHeader(offset)
	if err != nil {
		return 0, err
	}
	const slotBytes = 14 // for its levels, its index and its term, at least
	slots, stored := int64(header.DataPageHeader.V.NumValues)+int64(header.DataPageHeaderV2.V.NumValues), int64(header.CompressedPageSize)
	read := func() error {
		body, err := s.bytes(offset+length, stored)
		if err != nil {
			return err
		}
		if header.CRC != 0 && crc32.ChecksumIEEE(body) != uint32(header.CRC) {
			return errors.New("a page fails its checksum")
		}
		s.page.header, s.page.place = &header, format.PageLocation{Offset: offset, CompressedPageSize: int32(length + stored)}
		return s.page.decode(&header, body, l, codec)
	}
	need := stored + (slots+int64(header.DictionaryPageHeader.V.NumValues))*slotBytes
	if codec != format.Uncompressed {
		need += int64(header.UncompressedPageSize)
	}
	if s.memory == 0 || need <= max(s.pageRoom+s.pageRoom/16, s.ahead) {
		return offset + length + stored, read()
	}
	s.page, s.hashes, s.pageRoom = page{}, nil, need // The buffers of smaller pages need not be held beside these.
	return offset + length + stored, withRoom(s.memory, "a page", need, func() error {
		resize(&s.hashes, int(slots))
		return read()
	})
}

// readHeader tries ever more bytes, since nothing tells a header's length but reading it.
func (s *scanner) readHeader(offset int64) (format.PageHeader, int64, error) {
	const longest = 64 << 20
	for n := int64(256); ; n *= 8 {
		data, err := s.bytes(offset, min(n, s.object.Size-offset))
		var header format.PageHeader
		if err != nil {
			return header, 0, err
		}
		length, err := decodeThrift(data, &header)
		if err == nil || n >= longest || int64(len(data)) < n {
			return header, int64(length), err
		}
	}
}

func (p *page) decode(h *format.PageHeader, body []byte, l leaf, codec format.CompressionCodec) (err error) {
	size := int(h.UncompressedPageSize)
	p.isDictionary, p.isIndexed, p.slots = h.Type == format.DictionaryPage, false, 0
	p.repetitions, p.definitions = p.repetitions[:0], p.definitions[:0]
	switch h.Type {
	case format.DictionaryPage:
		body, err = p.decompress(codec, body, size)
		if err != nil {
			return err
		}
		return p.values.decode(format.Plain, body, l.valueType, int(h.DictionaryPageHeader.V.NumValues))
	case format.DataPage:
		v1 := &h.DataPageHeader.V
		p.slots = int(v1.NumValues)
		body, err = p.decompress(codec, body, size)
		if err != nil {
			return err
		}
		body, err = cutLevels(&p.repetitions, body, v1.RepetitionLevelEncoding, l.maxRepetition, p.slots)
		if err != nil {
			return err
		}
		body, err = cutLevels(&p.definitions, body, v1.DefinitionLevelEncoding, len(l.nullDepths), p.slots)
		if err != nil {
			return err
		}
		return p.decodeValues(v1.Encoding, body, l)
	case format.DataPageV2:
		v2 := &h.DataPageHeaderV2.V
		p.slots = int(v2.NumValues)
		middle, end := int(v2.RepetitionLevelsByteLength), int(v2.RepetitionLevelsByteLength+v2.DefinitionLevelsByteLength)
		err := errors.Join(decodeLevels(&p.repetitions, body[:middle], l.maxRepetition, p.slots),
			decodeLevels(&p.definitions, body[middle:end], len(l.nullDepths), p.slots))
		if err != nil {
			return err
		}
		if v2.IsCompressed.Valid && !v2.IsCompressed.V {
			codec = format.Uncompressed
		}
		body, err = p.decompress(codec, body[end:], size-end)
		if err != nil {
			return err
		}
		return p.decodeValues(v2.Encoding, body, l)
	}
	return fmt.Errorf("a page is of type %v", h.Type)
}

func (p *page) decodeValues(encoding format.Encoding, body []byte, l leaf) (err error) {
	n := p.slots
	if len(l.nullDepths) > 0 {
		n = bytes.Count(p.definitions, []byte{byte(len(l.nullDepths))})
	}
	p.isIndexed = encoding == format.RLEDictionary || encoding == format.PlainDictionary
	if encoding == format.DeltaByteArray && n > 0 {
		return p.openFrontCoded(body, l, n)
	}
	if !p.isIndexed {
		return p.values.decode(encoding, body, l.valueType, n)
	}
	p.indices, err = new(rle.DictionaryEncoding).DecodeInt32(p.indices, body)
	return cutTo(&p.indices, n, err)
}

// cutLevels decodes the levels at the front of a version 1 page, and returns what follows them.
func cutLevels(levels *[]byte, body []byte, encoding format.Encoding, greatest, n int) ([]byte, error) {
	if greatest == 0 {
		return body, nil
	}
	if encoding == format.BitPacked {
		width := bits.Len(uint(greatest))
		clear(resize(levels, n))
		for bit := range n * width {
			(*levels)[bit/width] = (*levels)[bit/width]<<1 | body[bit/8]>>(7-bit%8)&1
		}
		return body[(n*width+7)/8:], nil
	}
	end := 4 + int(binary.LittleEndian.Uint32(body))
	return body[end:], decodeLevels(levels, body[4:end], greatest, n)
}

func decodeLevels(levels *[]byte, data []byte, greatest, n int) (err error) {
	if greatest == 0 {
		return nil
	}
	*levels, err = (&rle.Encoding{BitWidth: bits.Len(uint(greatest))}).DecodeLevels(*levels, data)
	return cutTo(levels, n, err)
}

// cutTo leaves the first n of what a decoder gave. The decoder does not know n,
// so it may go on into padding, and an error counts only if it came too early.
func cutTo[T any](decoded *[]T, n int, err error) error {
	if len(*decoded) < n {
		return errors.Join(fmt.Errorf("a page has %d values, not %d", len(*decoded), n), err)
	}
	*decoded = (*decoded)[:n]
	return nil
}

func (p *page) decompress(codec format.CompressionCodec, body []byte, size int) (_ []byte, err error) {
	if codec == format.Uncompressed || size == 0 {
		return body[:size], nil
	}
	resize(&p.plain, size)
	switch codec {
	case format.Lz4, format.Lz4Raw:
		if codec == format.Lz4Raw || !decodeHadoopFrames(p.plain, body) {
			var n int
			n, err = lz4.UncompressBlock(body, p.plain)
			p.plain = p.plain[:n]
		}
	default:
		p.plain, err = parquet.LookupCompressionCodec(codec).Decode(p.plain, body)
	}
	if err == nil && len(p.plain) != size {
		err = fmt.Errorf("a page has %d bytes, not %d", len(p.plain), size)
	}
	return p.plain, err
}

// decodeHadoopFrames fills plain from LZ4 blocks as Hadoop frames them, and reports
// whether it could. Other writers mean one bare block by the same codec.
func decodeHadoopFrames(plain, body []byte) bool {
	// A frame is its plain size, and then blocks, each after its own size.
	for left := 0; len(body) >= 4; {
		size := int(binary.BigEndian.Uint32(body))
		body = body[4:]
		if left <= 0 {
			left = size
			continue
		}
		if size > len(body) {
			return false
		}
		n, err := lz4.UncompressBlock(body[:size], plain)
		if err != nil {
			return false
		}
		plain, body, left = plain[n:], body[size:], left-n
	}
	return len(plain) == 0
}
