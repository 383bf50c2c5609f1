package parquet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/parquet/internal/delta"
	"lockstep/internal/data/parquet/internal/rle"
)

// values decodes a page's values, in one of Parquet's encodings.
type values interface {
	// read appends the next n values to dst, and no levels.
	read(dst *columnar.Column, n int) error
}

// A skipper passes over values of some width, or over strings if that is 0. It checks only that they are there.
type skipper interface{ skip(n, width int) error }

// newValues also returns the length of a variable value: the average where the
// page's own size limits their sum, and else the greatest.
func (c *columnReader) newValues(e format.Encoding, data []byte, slots int) (_ values, length int, err error) {
	physical := c.leaf.Physical
	if c.leaf.Width == 0 {
		length = len(data) / slots
	}
	switch {
	case e == format.Plain || len(data) == 0: // as when all are null
		return newPlain(c.leaf, data), length, nil
	case e == format.RLEDictionary || e == format.PlainDictionary:
		if data[0] > 32 {
			return nil, 0, errors.New("a page's dictionary indexes are too wide")
		}
		c.dictionary.decoder.Reset(data[1:], int(data[0]))
		return &c.dictionary, c.dictionary.longest, nil
	case e == format.RLE && physical == format.Boolean:
		v := &runBooleans{}
		v.decoder.Reset((&mem.Cursor{Rest: data}).Prefixed(), 1)
		return v, 0, nil
	case e == format.ByteStreamSplit && c.leaf.Width > 0 && len(data)%c.leaf.Width == 0:
		return &splitValues{data: data}, 0, nil
	case e == format.DeltaBinaryPacked && (physical == format.Int32 || physical == format.Int64):
		decoder, err := delta.New(data)
		return &deltaIntegers{decoder}, 0, err
	case e == format.DeltaLengthByteArray && physical == format.ByteArray:
		v := &deltaLengths{}
		v.lengths, _, v.in.Rest, err = openLengths(data, slots)
		return v, length, err
	case e == format.DeltaByteArray && (physical == format.ByteArray || physical == format.FixedLenByteArray):
		return newDeltaStrings(data, slots)
	}
	return nil, 0, fmt.Errorf("a page of %v has %s", physical, nameEncoding(e))
}

// nameEncoding names one that a page cannot be read in, which may be newer than the library.
func nameEncoding(e format.Encoding) string {
	const alp, advice = 10, ", which is not supported: write the file again without it"
	switch {
	case e == alp:
		return "the encoding ALP" + advice
	case strings.Contains(e.String(), "?"):
		return fmt.Sprintf("the encoding with the number %d%s", e, advice)
	}
	return "the encoding " + e.String()
}

func newPlain(leaf *columnar.Leaf, data []byte) values {
	switch {
	case leaf.Physical == format.Boolean:
		return &plainBooleans{data: data}
	case leaf.Width == 0:
		return &plainStrings{data}
	default:
		return &plainFixed{mem.Cursor{Rest: data}}
	}
}

func shortPage(in *mem.Cursor) error {
	if in.Failed {
		return errShortPage
	}
	return nil
}

type plainFixed struct{ in mem.Cursor }

func (v *plainFixed) read(dst *columnar.Column, n int) error {
	dst.Data = append(dst.Data, v.in.Take(n*dst.Leaf.Width)...)
	return shortPage(&v.in)
}

func (v *plainFixed) skip(n, width int) error {
	v.in.Take(n * width)
	return shortPage(&v.in)
}

type plainBooleans struct {
	data []byte
	next int // bit
}

func (v *plainBooleans) read(dst *columnar.Column, n int) error {
	if v.next+n > 8*len(v.data) {
		return errShortPage
	}
	rle.UnpackBits(mem.Extend(&dst.Data, n), v.data, v.next)
	v.next += n
	return nil
}

type plainStrings struct{ data []byte }

func (v *plainStrings) read(dst *columnar.Column, n int) error {
	ok := 4*n <= len(v.data)
	if ok {
		dst.Data, v.data, ok = mem.AppendUnprefixed(dst.Data, mem.Extend(&dst.Offsets, n), v.data)
	}
	if !ok {
		return errShortPage
	}
	return nil
}

func (v *plainStrings) skip(n, _ int) error {
	whole, end := wholeStrings(v.data, n)
	if v.data = v.data[end:]; whole < n {
		return errShortPage
	}
	return nil
}

type dictionaryValues struct {
	entries columnar.Column
	longest int
	decoder rle.Decoder
	indexes []int32
	shared  *columnar.Dictionary // entries and one for nulls, once a batch has had indexes into them
	given   bool                 // A batch has referred to shared, and not just copied from it.
	// lent says that shared is Lent. spent has the memory of earlier such ones, to which the latest batch may refer.
	lent  bool
	spent [][]byte
}

// reclaim is for when no batch refers to an earlier dictionary.
func (v *dictionaryValues) reclaim() {
	for _, data := range v.spent {
		mem.Put(data)
	}
	v.spent = nil
}

func (v *dictionaryValues) release(leaf *columnar.Leaf) {
	if v.given {
		if v.lent {
			v.spent = append(v.spent, v.entries.Data)
		}
		v.entries = columnar.Column{}
	}
	mem.Put(v.entries.Data)
	v.entries.Data, v.longest, v.shared, v.given, v.lent = nil, 0, nil, false, false
	v.entries.Reset(leaf)
}

// takeStrings makes n entries of a page, by moving them together within its memory.
func (v *dictionaryValues) takeStrings(page []byte, n int) error {
	if 4*n > len(page) {
		return errShortPage
	}
	offsets := slices.Grow(v.entries.Offsets, n+1)[:n+1] // with room for the entry of NULLs
	from, to, longest := 0, 0, 0
	for i := range n {
		if from += 4; from > len(page) {
			return errShortPage
		}
		length := int(binary.LittleEndian.Uint32(page[from-4:]))
		switch {
		case length > len(page)-from:
			return errShortPage
		case from-to >= mem.ShortValue:
			mem.CopyValue(page[to:], page[from:], length)
		default:
			copy(page[to:], page[from:from+length])
		}
		from, to, longest = from+length, to+length, max(longest, length)
		offsets[i+1] = to
	}
	v.entries.Data, v.entries.Offsets, v.longest = page[:to], offsets, longest
	return nil
}

func (v *dictionaryValues) read(dst *columnar.Column, n int) error {
	indexes := mem.Resize(&v.indexes, n)
	if err := v.decode(indexes); err != nil {
		return err
	}
	dst.GatherValues(&v.entries, indexes)
	return nil
}

func (v *dictionaryValues) skip(n, _ int) error { return v.decoder.Skip(n) }

// readIndexes appends the next values to dst as entries, with a slot for each of levels if there are nulls.
func (v *dictionaryValues) readIndexes(dst *columnar.Column, levels []byte, present int) error {
	if v.shared == nil {
		v.shared = &columnar.Dictionary{Entries: v.entries, Longest: v.longest, Lent: v.lent}
		if v.entries.Leaf.MaxDef > 0 {
			v.shared.Entries.AppendBytes(make([]byte, v.entries.Leaf.Width))
			v.entries.Data = v.shared.Entries.Data[:len(v.entries.Data)] // not to be held twice
		}
	}
	indexes := mem.Extend(&dst.Indexes, max(len(levels), present))
	if err := v.decode(indexes[:present]); err != nil {
		return err
	}
	dst.SpreadIndexes(levels, present, int32(v.entries.Slots()))
	dst.SettleIndexes(v.shared, len(indexes))
	v.given = v.given || dst.Dictionary == v.shared
	return nil
}

func (v *dictionaryValues) decode(indexes []int32) error {
	if err := rle.Read(&v.decoder, indexes); err != nil {
		return err
	}
	if !mem.AllBelow(indexes, v.entries.Slots()) {
		return errors.New("a page refers to a value that is not in its dictionary")
	}
	return nil
}

type runBooleans struct{ decoder rle.Decoder }

func (v *runBooleans) read(dst *columnar.Column, n int) error {
	out := mem.Extend(&dst.Data, n)
	if err := rle.Read(&v.decoder, out); err != nil || mem.AllAtMost(out, 1) {
		return err
	}
	return errors.New("a boolean is neither true nor false")
}

// splitValues has all first bytes, then all second bytes, and so on.
type splitValues struct {
	data []byte
	next int
}

func (v *splitValues) read(dst *columnar.Column, n int) error {
	width := dst.Leaf.Width
	total := len(v.data) / width
	if v.next+n > total {
		return errShortPage
	}
	out := mem.Extend(&dst.Data, n*width)
	for place := range width {
		for i, b := range v.data[place*total+v.next:][:n] {
			out[i*width+place] = b
		}
	}
	v.next += n
	return nil
}

func (v *splitValues) skip(n, width int) error {
	if v.next += n; v.next > len(v.data)/width {
		return errShortPage
	}
	return nil
}

type deltaIntegers struct{ decoder delta.Decoder }

func (v *deltaIntegers) read(dst *columnar.Column, n int) error {
	out := mem.Extend(&dst.Data, n*dst.Leaf.Width)
	if dst.Leaf.Width == 4 {
		return delta.Read(&v.decoder, mem.View[int32](out))
	}
	return delta.Read(&v.decoder, mem.View[int64](out))
}

// openLengths starts on a delta-coded sequence, and finds its greatest value and what follows it.
func openLengths(data []byte, slots int) (d delta.Decoder, longest int, rest []byte, err error) {
	d, err = delta.New(data)
	if err != nil {
		return d, 0, nil, err
	}
	if d.Len() > slots {
		return d, 0, nil, errors.New("a page has more lengths than values")
	}
	longest, rest, err = d.LookAhead()
	return d, longest, rest, err
}

type deltaLengths struct {
	lengths delta.Decoder
	in      mem.Cursor
	scratch []byte
}

func (v *deltaLengths) read(dst *columnar.Column, n int) error {
	lengths := mem.Resize(&v.scratch, 4*n)
	if err := delta.Read(&v.lengths, mem.View[int32](lengths)); err != nil {
		return err
	}
	size := columnar.AppendOffsets(dst, mem.View[uint32](lengths))
	dst.Data = append(dst.Data, v.in.Take(size)...)
	return shortPage(&v.in)
}

// deltaStrings makes each value from a prefix of the last, and a suffix.
type deltaStrings struct {
	prefixes, suffixes delta.Decoder
	in                 mem.Cursor
	last               []byte
	scratch            []int32
}

func newDeltaStrings(data []byte, slots int) (values, int, error) {
	prefixes, longestPrefix, data, err := openLengths(data, slots)
	if err != nil {
		return nil, 0, err
	}
	suffixes, _, data, err := openLengths(data, slots)
	return &deltaStrings{prefixes: prefixes, suffixes: suffixes, in: mem.Cursor{Rest: data}}, longestPrefix + len(data)/slots, err
}

// decode returns the lengths of the next n values' prefixes and suffixes, the bytes of those suffixes, and the size of the values.
func (v *deltaStrings) decode(n, width int) (prefixes, suffixes []int32, data []byte, size int, _ error) {
	lengths := mem.Resize(&v.scratch, 2*n)
	prefixes, suffixes = lengths[:n], lengths[n:]
	if err := errors.Join(delta.Read(&v.prefixes, prefixes), delta.Read(&v.suffixes, suffixes)); err != nil {
		return nil, nil, nil, 0, errShortPage
	}
	last, own := len(v.last), 0
	for i, prefix := range prefixes {
		if prefix < 0 || int(prefix) > last {
			return nil, nil, nil, 0, errors.New("a value shares more than there is of the one before")
		}
		if last = int(prefix) + int(uint32(suffixes[i])); width > 0 && last != width {
			return nil, nil, nil, 0, errors.New("a value does not have its column's width")
		}
		size, own = size+last, own+int(uint32(suffixes[i]))
	}
	data = v.in.Take(own)
	return prefixes, suffixes, data, size, shortPage(&v.in)
}

func (v *deltaStrings) read(dst *columnar.Column, n int) error {
	prefixes, suffixes, data, size, err := v.decode(n, dst.Leaf.Width)
	if err != nil {
		return err
	}
	at := len(dst.Data)
	dst.Data = mem.Grow(dst.Data, size+mem.ShortValue)[:at+size]
	to, last, data := dst.Data[:cap(dst.Data)], v.last, data[:cap(data)]
	for i, prefix := range prefixes {
		end := at + int(prefix) + int(suffixes[i])
		mem.CopyValue(to[at:], last[:cap(last)], int(prefix))
		mem.CopyValue(to[at+int(prefix):], data, int(suffixes[i]))
		last, data, at = to[at:end], data[suffixes[i]:], end
	}
	if v.last = append(v.last[:0], last...); dst.Leaf.Width == 0 {
		end, ends := len(dst.Data)-size, mem.Extend(&dst.Offsets, n)
		for i, prefix := range prefixes {
			end += int(prefix) + int(suffixes[i])
			ends[i] = end
		}
	}
	return nil
}

// skip spells out only the last value. Going backwards, each gives the bytes that all later ones have shared.
func (v *deltaStrings) skip(n, width int) error {
	for ; n > 0; n -= repsAhead {
		prefixes, suffixes, data, _, err := v.decode(min(n, repsAhead), width)
		if err != nil {
			return err
		}
		i := len(prefixes) - 1
		lacking := int(prefixes[i]) + int(suffixes[i])
		for v.last = slices.Grow(v.last, max(lacking-len(v.last), 0))[:lacking]; i >= 0; i-- {
			suffix := data[len(data)-int(suffixes[i]):]
			if data = data[:len(data)-len(suffix)]; int(prefixes[i]) < lacking {
				copy(v.last[prefixes[i]:lacking], suffix)
				lacking = int(prefixes[i])
			}
		}
	}
	return nil
}
