package text

// BED, GTF and GFF3 have a feature of a genome on each line. They are read as a TSV is, with the names and the types of their specifications.

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode"

	"lockstep/internal/data/columnar"
	"lockstep/internal/lazy"
)

var featureNames = map[Format][]string{
	BED:  {"chrom", "chromStart", "chromEnd", "name", "score", "strand", "thickStart", "thickEnd", "itemRgb", "blockCount", "blockSizes", "blockStarts"},
	GTF:  {"seqname", "source", "feature", "start", "end", "score", "strand", "frame", "attributes"},
	GFF3: {"seqid", "source", "type", "start", "end", "score", "strand", "phase", "attributes"},
}

// featureKinds are by cell. Where they are zero the values decide: many tools put columns of their own in those places.
var featureKinds = map[Format][]kinds{
	BED:  {asString, asInt, asInt, asString, 0, asString, 0, 0, asString},
	GTF:  gffKinds,
	GFF3: gffKinds,
}

var gffKinds = []kinds{asString, asString, asString, asInt, asInt, asDouble, asString, asInt, asString}

const (
	leastBEDCells                              = 3
	blockCountCell, blockSizesCell, blockCells = 9, 10, 2
	attributesCell                             = 8
)

func beginFeatures(c *cutter, l *Layout, o *Options) (observer, error) {
	l.Delimiter, l.Comment, l.Null, l.Width = '\t', "#", ".", len(gffKinds)
	if l.Format == BED {
		if err := c.beginBED(); err != nil {
			return nil, err
		}
	}
	if len(o.names) > l.Width {
		return nil, flawAt(c.at, "%d names are given, but the rows have %d cells", len(o.names), l.Width)
	}
	standard := featureNames[l.Format]
	l.Names = slices.Concat(o.names, standard[min(len(o.names), len(standard), l.Width):min(len(standard), l.Width)])
	return &featureObserver{l}, nil
}

// isName reports whether a cell could name a column of positions.
func isName(cell []byte) bool {
	return bytes.ContainsFunc(cell, unicode.IsLetter) && cell[0]-'0' > 9 && !isWord(cell, placeholders...) && !isNumber(cell)
}

func isNumber(cell []byte) bool {
	_, is := parseFloat(cell, true)
	return is
}

// beginBED finds the delimiter and the width in the first row. That is a header if its positions are two different names.
func (c *cutter) beginBED() error {
	c.Width = leastBEDCells
	for at := c.at; ; {
		row, next, err := c.line(at)
		if errors.Is(err, ErrEnd) {
			return nil
		} else if err != nil {
			return err
		}
		if at = next; !c.isRow(row.of(c.text)) {
			continue
		}
		if bytes.IndexByte(row.of(c.text), '\t') < 0 {
			c.Delimiter, c.Runs = ' ', true
		}
		cells := c.splitPlain(nil, c.text, row, mostCells)
		if len(cells) < leastBEDCells {
			return flawAt(row.from, "the row has %d cells, and BED has at least %d: %q", len(cells), leastBEDCells, brief(row.of(c.text)))
		}
		if len(bytes.Trim(c.text[cells[0].to:row.to], "\t")) == 0 { // A spreadsheet gives a title all the tabs of a row.
			if len(cells) == leastBEDCells && !bytes.Contains(cells[0].of(c.text), []byte{' '}) {
				return flawAt(row.from, "the first row has no positions. If it is a title, put # before it, and otherwise move it down")
			}
			c.at, c.Header, c.leftOut = next, int64(next), c.linesBefore(next)
			continue
		}
		start, end := cells[1].of(c.text), cells[2].of(c.text)
		if c.Width = len(cells); isName(start) && isName(end) && !bytes.Equal(start, end) {
			c.at, c.Header = next, int64(next)
		}
		return nil
	}
}

func isBlank(line []byte) bool {
	return len(line) == 0 || line[0] <= ' ' && len(bytes.TrimSpace(line)) == 0
}

// isBrowserLine reports whether a line is for a genome browser.
func isBrowserLine(_ *cutter, line []byte) bool {
	return isBlank(line) || (line[0] == 't' || line[0] == 'b') && browserLine().Match(line)
}

var browserLine = lazy.Compile(`^(track|browser) |^track$|^track\t\w+=|^browser\t(position|hide|dense|pack|squish|full)\b`)

// A section is the part of a GFF3 file that a reader is in. Sequences may follow the features.
type section uint8

const (
	// unknownSection is that of a reader that has begun in the middle, and has seen only comments. It takes letters alone for a sequence, and the reader before checks that.
	unknownSection section = iota
	featureSection
	sequenceSection
)

func isSequence(line []byte) bool {
	return !slices.ContainsFunc(line, func(b byte) bool { return (b|0x20)-'a' >= 26 && b != '*' && b != '-' && b != ' ' })
}

// withoutLongSequence takes back what some text has gained from an offset on, if that only lengthens a long line of a sequence.
// No row needs it, and a chromosome on one line would not fit in memory.
func withoutLongSequence(text []byte, gained int) []byte {
	const kept = 64 << 10 // No feature begins with so many letters.
	if gained < kept || !isSequence(text[gained-kept:]) {
		return text
	}
	if line := text[bytes.LastIndexAny(text[:gained], "\r\n")+1 : gained]; !isSequence(line) {
		return text
	}
	return text[:gained]
}

// hasOnlySequencesLeft reports whether a sample has passed a GFF3 file's features, and enough text to estimate from.
func (c *cutter) hasOnlySequencesLeft() bool {
	return c.section == sequenceSection && !c.ended && c.at > windowBytes
}

// isNoFeature must be asked about each line of a GFF3 file in order.
func isNoFeature(c *cutter, line []byte) bool {
	switch {
	case isBrowserLine(c, line):
		return true
	case line[0] == '>', bytes.HasPrefix(line, []byte("##FASTA")), isSequence(line) && (c.section == sequenceSection || c.section == unknownSection && c.span.from > 0):
		c.section = sequenceSection
		return true
	case line[0] != '#':
		c.section = featureSection
	}
	return false
}

// checkSection fails if the reader of the next range would take a short row for a sequence.
func (c *cutter) checkSection() error {
	if c.section == unknownSection && c.span.from == 0 {
		c.section = featureSection
	}
	for at := c.at; c.section == featureSection; {
		row, next, err := c.line(at)
		if err != nil {
			return unlessFlaw(err)
		}
		if line := row.of(c.text); c.isRow(line) && isSequence(line) {
			return flawAt(at, "the row has 1 of %d cells: %q", c.Width, brief(line))
		} else if c.isRow(line) {
			break
		}
		at = next
	}
	return nil
}

type featureObserver struct{ *Layout }

var integers = lazy.Compile(`^(\d+,)*\d*$`)

func (o *featureObserver) observe(text []byte, rows []extent) (_ *shape, err error) {
	fixed, columns := slices.Concat(featureKinds[o.Format], make([]kinds, o.Width)), slices.Repeat([]kinds{anyKind}, o.Width)
	hasBlocks := o.Width >= blockSizesCell+blockCells
	var cells []extent
	for _, row := range rows {
		if cells, err = o.split(cells[:0], text, row, false); err != nil {
			return nil, err
		}
		for i, cell := range cells {
			if value := cell.of(text); fixed[i] == 0 {
				o.see(&columns[i], value)
				hasBlocks = hasBlocks && (i < blockCountCell || i >= blockSizesCell+blockCells || o.isNull(value) || integers().Match(value))
			}
		}
	}
	shown := newShape("")
	for i, name := range o.cellNames(o.Names) {
		s := shown.member(name)
		switch {
		case o.Format != BED && i == attributesCell:
			s.form = columnar.Map
		case hasBlocks && i >= blockSizesCell && i < blockSizesCell+blockCells:
			s.kinds, s.isList = asInt|asString, true
		case fixed[i] != 0:
			s.kinds, s.lenient = fixed[i], true
		default:
			s.kinds = columns[i] &^ asBool
			if columns[i] == anyKind {
				s.kinds = anyKind
			}
		}
	}
	return shown, nil
}

// attributes gathers those of one feature. The values of a key that comes again are joined by commas, as GFF3 writes them.
type attributes struct {
	keys, values [][]byte
	joined       []byte
}

func (a *attributes) put(key, value []byte) {
	at := slices.IndexFunc(a.keys, func(other []byte) bool { return bytes.Equal(other, key) })
	if at < 0 {
		a.keys, a.values = append(a.keys, key), append(a.values, value)
		return
	}
	if earlier := a.values[at]; len(earlier) == 0 || len(a.joined) == 0 || &earlier[len(earlier)-1] != &a.joined[len(a.joined)-1] {
		a.joined = append(a.joined, earlier...)
	}
	a.joined = append(append(a.joined, ','), value...)
	a.values[at] = a.joined[len(a.joined)-len(a.values[at])-1-len(value):]
}

// mostAttributes bounds the search for a key, and what is copied to join values.
const mostAttributes = 4096

// add appends a cell to a map.
func (a *attributes) add(c *column, cell []byte, format Format) (err error) {
	a.keys, a.values, a.joined = a.keys[:0], a.values[:0], a.joined[:0]
	next := map[Format]func([]byte) (key, value, rest []byte, _ error){GTF: nextInGTF, GFF3: nextInGFF3}[format]
	for n := 0; err == nil; n++ {
		for len(cell) > 0 && (cell[0] == ' ' || cell[0] == ';') {
			cell = cell[1:]
		}
		if len(cell) == 0 || cell[0] == '#' && format == GTF {
			break
		}
		var key, value []byte
		if key, value, cell, err = next(cell); n == mostAttributes || len(a.joined) > LongestRow {
			err = fmt.Errorf("the row has more than %d attributes, which is the limit", mostAttributes)
		}
		a.put(key, value)
	}
	if err != nil {
		return fmt.Errorf("%w. To have the attributes as they are, %s", err, advise("types=%s:string", inOption(c.path)))
	}
	if len(a.keys) == 0 {
		c.empty(0)
	}
	for part, texts := range [][][]byte{a.keys, a.values} {
		for i := 0; i < len(texts) && c.children[part].isWanted(); i++ {
			_ = c.children[part].add(texts[i], uint8(min(i, 1))) // Any string fits.
		}
	}
	return nil
}

// nextInGTF reads key value, or key "value", which further quoted values may follow.
func nextInGTF(cell []byte) (key, value, rest []byte, _ error) {
	end := 0
	for end < len(cell) && cell[end] != ' ' && cell[end] != ';' {
		end++
	}
	key, rest = cell[:end], cell[end:]
	for len(rest) > 0 && rest[0] == ' ' {
		rest = rest[1:]
	}
	if len(rest) == 0 || rest[0] != '"' {
		if value, rest, _ = bytes.Cut(rest, []byte{';'}); bytes.IndexByte(key, '=') >= 0 {
			return nil, nil, nil, fmt.Errorf("the attribute %q is written as in GFF3: %s", brief(key), advise("format=gff3"))
		}
		return key, trimSpaces(value), rest, nil
	}
	value, rest, isClosed := bytes.Cut(rest[1:], []byte{'"'})
	for isClosed && len(rest) > 0 && rest[0] != ';' {
		further := bytes.TrimLeft(rest, " ,")
		if len(further) == len(rest) || !bytes.HasPrefix(further, []byte{'"'}) {
			isClosed = afterGTFValue().Match(rest)
			break
		}
		further, rest, isClosed = bytes.Cut(further[1:], []byte{'"'})
		value = slices.Concat(value, []byte{','}, further)
	}
	if !isClosed {
		return nil, nil, nil, fmt.Errorf("the quotes of the attribute %q do not pair", brief(key))
	}
	return key, value, rest, nil
}

// afterGTFValue matches what may follow a quoted value: its end, a comment, or another quoted attribute that lacks the semicolon before it.
var afterGTFValue = lazy.Compile(`^ +($|[;#]|\w+ +"[^";]*"($|[; ]))`)

// nextInGFF3 reads key=value.
func nextInGFF3(cell []byte) (key, value, rest []byte, err error) {
	entry, rest, _ := bytes.Cut(cell, []byte{';'})
	key, value, hasValue := bytes.Cut(entry, []byte{'='})
	if !hasValue && bytes.IndexByte(key, '"') >= 0 {
		return nil, nil, nil, fmt.Errorf("the attribute %q is written as in GTF: %s", brief(key), advise("format=gtf"))
	}
	return unescaped(key), unescaped(value), rest, nil
}

// unescaped undoes each %XX in place, unless the result is not UTF-8. Any other % stands for itself.
func unescaped(value []byte) []byte {
	if bytes.IndexByte(value, '%') < 0 {
		return value
	}
	plain := make([]byte, 0, len(value))
	for at := 0; at < len(value); at++ {
		b := value[at]
		if b == '%' && at+2 < len(value) {
			if n, err := strconv.ParseUint(string(value[at+1:at+3]), 16, 8); err == nil {
				b, at = byte(n), at+2
			}
		}
		plain = append(plain, b)
	}
	if checkEncoding(plain, extent{0, int32(len(plain))}) != nil {
		return value
	}
	return value[:copy(value, plain)]
}
