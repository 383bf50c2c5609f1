package parquet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/codec"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/columnar/safethrift"
	"lockstep/internal/data/parquet/internal/rle"
)

var (
	errShortPage = errors.New("a page has less data than its values need")
	errFewRows   = errors.New("there are fewer rows than the footer says")
)

// nextPage opens the next data page that has values, unless the column has
// ended. It passes over pages of up to *skip slots in all without fetching them.
func (c *columnReader) nextPage(skip *int64) error {
	if v, ok := c.values.(*streamedValues); ok && c.left == 0 {
		if err := v.close(); err != nil {
			return err
		}
	}
	for c.left == 0 && c.unopened > 0 && !c.in.ended() {
		mayPutOff := c.mayPutOff
		c.mayPutOff = false
		h, headerBytes, err := c.in.header()
		if err != nil {
			return err
		}
		slots := pageSlots(&h)
		if slots < 0 || int64(slots) > c.unopened || int64(h.UncompressedPageSize) > c.chunk.expanded || int64(h.CompressedPageSize) > c.chunk.size() {
			return errors.New("a page claims to be larger than its column")
		}
		if slots > 0 && len(c.in.promised) > 0 && c.leaf.MaxRep == 0 {
			if int64(slots) != c.in.promised[0] {
				return errors.New("the index of pages does not match the pages")
			}
			c.in.promised = c.in.promised[1:]
		}
		c.unopened -= int64(slots)
		switch size := int(h.CompressedPageSize); {
		case h.Type == format.DictionaryPage && mayPutOff && size > largeDictionary:
			c.putOff = &laterPage{header: h}
			c.putOff.in, err = c.in.putOff(headerBytes, size)
		case h.Type != format.DictionaryPage && int64(slots) <= *skip:
			*skip -= int64(slots)
			err = c.in.pass(size)
		default:
			err = c.openPage(&h)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Most writers give up a dictionary at 1 MB, and rows from the middle of a chunk then do not need it. So one that
// takes longer to fetch than another request does is put off.
const largeDictionary = 64 << 10

// A laterPage is one whose bytes have been passed over.
type laterPage struct {
	header format.PageHeader
	in     *pageStream
}

func usesDictionary(h *format.PageHeader) bool {
	e := h.DataPageHeader.V.Encoding
	if h.Type == format.DataPageV2 {
		e = h.DataPageHeaderV2.V.Encoding
	}
	return e == format.RLEDictionary || e == format.PlainDictionary
}

// reserveFirst reserves what the chunk's first page will, so that pages which do not fit together are not fetched to find that out.
func (c *columnReader) reserveFirst() error {
	if err := c.in.need(1); err != nil {
		return err
	}
	var h format.PageHeader
	switch _, err := safethrift.Decode(c.in.view, &h); {
	case err != nil || int64(h.UncompressedPageSize) > c.chunk.expanded || h.Type != format.DictionaryPage && pageSlots(&h) <= 0:
		return nil // nextPage will see to it.
	case c.streams(&h):
		return c.reserve(streamBytes(c.chunk.codec), 0)
	default:
		return c.reserve(int(h.UncompressedPageSize), 0)
	}
}

// openPage opens the one whose header has just been taken.
func (c *columnReader) openPage(h *format.PageHeader) error {
	if h.Type == format.DictionaryPage {
		c.putOff = nil
		return c.openWhole(h, c.in)
	}
	if later := c.putOff; later != nil && usesDictionary(h) {
		c.putOff = nil
		err := c.openWhole(&later.header, later.in)
		if later.in.release(); err != nil {
			return err
		}
	} else if later != nil {
		later.in.unfetch()
	}
	c.in.expect(h, c.chunk.slots-c.unopened-int64(pageSlots(h)), !c.streams(h))
	if c.in.hops = false; !c.streams(h) {
		return c.openWhole(h, c.in)
	}
	c.left = pageSlots(h)
	if err := c.reserve(streamBytes(c.chunk.codec), 0); err != nil {
		return err
	}
	return c.openStreamed(h)
}

func (c *columnReader) openWhole(h *format.PageHeader, in *pageStream) error {
	size := int(h.CompressedPageSize)
	if err := c.reserve(int(h.UncompressedPageSize), size); err != nil {
		return err
	}
	if size > len(in.view) && in.more() {
		done, err := c.claim.room.admit(in.fetcher.ctx, size)
		if err != nil {
			return err
		}
		defer done()
	}
	body, err := in.take(size)
	switch {
	case err != nil:
	case h.CRC != 0 && uint32(h.CRC) != crc32.ChecksumIEEE(body):
		err = errors.New("a page does not match its checksum")
	case h.Type == format.DictionaryPage:
		err = c.openDictionary(h, body, in)
	case h.Type == format.DataPage:
		c.left = pageSlots(h)
		err = c.openV1(h, body)
	default:
		c.left = pageSlots(h)
		err = c.openV2(h, body)
	}
	return err
}

// reserve makes sure that the reader has room for a page once it is expanded, and
// until then for its compressed bytes too.
func (c *columnReader) reserve(expanded, compressed int) error {
	holding := len(c.dictionary.entries.Data) + expanded
	if c.overhead > 0 {
		holding += c.overhead + columnar.OffsetSize*len(c.dictionary.entries.Offsets) + len(c.reps)
	}
	return c.claim.hold(holding, compressed*mem.Bit(c.chunk.codec != format.Uncompressed))
}

func (c *columnReader) expand(body []byte, size int) (_ []byte, err error) {
	if c.chunk.codec == format.Uncompressed {
		return body, nil
	}
	const smallPage = 1 << 20
	// For a higher ratio the codec allocates only as it goes. That takes a large page twice over, so a size within the limit is trusted.
	if size > cap(c.expanded) && (size <= max(32*len(body), smallPage) || c.limited && size > largePage) {
		mem.Put(c.expanded)
		c.expanded = mem.Get(size)
	}
	c.expanded, err = codec.Expand(c.chunk.codec, c.expanded, body, size)
	return c.expanded, err
}

func (c *columnReader) forgetCompressed(in *pageStream) {
	if c.chunk.codec != format.Uncompressed {
		in.forget()
	}
}

func (c *columnReader) openDictionary(h *format.PageHeader, body []byte, in *pageStream) error {
	data, err := c.expand(body, int(h.UncompressedPageSize))
	if err != nil {
		return err
	}
	d, entries := &c.dictionary, int(h.DictionaryPageHeader.V.NumValues)
	if e := h.DictionaryPageHeader.V.Encoding; e != format.Plain && e != format.PlainDictionary {
		return fmt.Errorf("a dictionary has %s", nameEncoding(e))
	}
	if entries < 0 || entries > 8*len(data) {
		return errShortPage
	}
	d.release(c.leaf)
	c.forgetCompressed(in)
	if c.leaf.Physical == format.Boolean {
		return newPlain(c.leaf, data).read(&d.entries, entries)
	}
	// A dictionary must not be held twice, so it stays in the page's own buffer.
	if c.chunk.codec == format.Uncompressed {
		data = append(mem.Get(len(data))[:0], data...)
	} else {
		c.expanded = nil
	}
	if c.leaf.Width == 0 {
		return d.takeStrings(data, entries)
	}
	if entries*c.leaf.Width > len(data) {
		return errShortPage
	}
	// Fresh memory for each dictionary costs more than copying numbers does, unless each is in many rows.
	const widestNumber, manyRows = 8, 8
	d.entries.Data, d.lent = data[:entries*c.leaf.Width], c.lends && c.leaf.Width <= widestNumber && manyRows*int64(entries) > c.chunk.slots
	return nil
}

func (c *columnReader) openV1(h *format.PageHeader, body []byte) error {
	data, err := c.expand(body, int(h.UncompressedPageSize))
	if err != nil {
		return err
	}
	c.forgetCompressed(c.in)
	in, page := mem.Cursor{Rest: data}, &h.DataPageHeader.V
	if e := page.DefinitionLevelEncoding; c.leaf.MaxDef > 0 && e > format.ByteStreamSplit {
		return fmt.Errorf("a page's levels have %s", nameEncoding(e))
	} else if e := page.RepetitionLevelEncoding; c.leaf.MaxRep > 0 && e > format.ByteStreamSplit {
		return fmt.Errorf("a page's levels have %s", nameEncoding(e))
	}
	rep := levelsV1(&in, page.RepetitionLevelEncoding, c.leaf.MaxRep, int(page.NumValues))
	def := levelsV1(&in, page.DefinitionLevelEncoding, c.leaf.MaxDef, int(page.NumValues))
	if in.Failed {
		return errShortPage
	}
	if c.leaf.MaxDef == 0 && hasLevels(c.leaf, page, data) {
		return errors.New("a page was written as optional, but the schema calls it required")
	}
	return c.open(rep, def, in.Rest, page.Encoding, int(page.NumValues))
}

var fastparquetPadding = make([]byte, 8)

// hasLevels reports whether a page is surely one of an optional column with no NULL. Footers have no
// checksum, and if one has lost that a column is optional, its levels would be taken for values.
func hasLevels(leaf *columnar.Leaf, page *format.DataPageHeader, data []byte) bool {
	var run [binary.MaxVarintLen64]byte
	in := mem.Cursor{Rest: data}
	if !bytes.Equal(in.Prefixed(), rle.AppendRun(run[:0], 1, int(page.NumValues), 1)) {
		return false
	}
	if page.Encoding != format.Plain || leaf.Physical == format.Boolean {
		// Indexes would begin with a run of no values.
		return page.Encoding == format.RLEDictionary || page.Encoding == format.PlainDictionary
	}
	// Values can look like levels, but are then not followed by a whole page of others.
	if leaf.Width > 0 {
		isPadded := len(data)-len(in.Rest) == len(fastparquetPadding) && bytes.HasSuffix(data, fastparquetPadding)
		return len(in.Rest) == int(page.NumValues)*leaf.Width && !isPadded
	}
	for i := int32(0); i < page.NumValues && !in.Failed; i++ {
		in.Prefixed()
	}
	return !in.Failed && len(in.Rest) == 0
}

// levelsV1 takes a page's levels, and returns them run-length coded.
func levelsV1(in *mem.Cursor, e format.Encoding, limit uint8, slots int) []byte {
	if limit == 0 {
		return nil
	}
	if e != format.BitPacked {
		return in.Prefixed()
	}
	// The oldest writers pack levels from each byte's high end.
	width := bits.Len8(limit)
	packed := in.Take((slots*width + 7) / 8)
	if in.Failed {
		return nil
	}
	levels := make([]byte, slots)
	for i := range slots * width {
		levels[i/width] = levels[i/width]<<1 | packed[i/8]>>(7-i%8)&1
	}
	return rle.Append(nil, levels, width)
}

func (c *columnReader) openV2(h *format.PageHeader, body []byte) (err error) {
	in, page := mem.Cursor{Rest: body}, &h.DataPageHeaderV2.V
	rep, def := in.Take(int(page.RepetitionLevelsByteLength)), in.Take(int(page.DefinitionLevelsByteLength))
	data, size := in.Rest, int(h.UncompressedPageSize)-len(rep)-len(def)
	if in.Failed || size < 0 {
		return errShortPage
	}
	if compressed, said := page.IsCompressed.Get(); compressed || !said {
		data, err = c.expand(data, size)
		if err != nil {
			return err
		}
	}
	return c.open(rep, def, data, page.Encoding, int(page.NumValues))
}

func (c *columnReader) open(rep, def, data []byte, e format.Encoding, slots int) (err error) {
	c.rep.Reset(rep, bits.Len8(c.leaf.MaxRep))
	c.def.Reset(def, bits.Len8(c.leaf.MaxDef))
	c.values, c.slotSize, err = c.newValues(e, data, slots)
	c.slotSize += c.leaf.Width + 1
	if c.leaf.Width == 0 {
		c.slotSize += columnar.OffsetSize
	}
	return err
}
