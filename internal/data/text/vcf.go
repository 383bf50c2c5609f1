package text

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/lazy"
)

// The cells of a record. Each sample's follows.
const (
	chromCell = iota
	posCell
	idCell
	refCell
	altCell
	qualCell
	filterCell
	infoCell
	formatCell
	firstSample
)

var vcfFields = [firstSample]string{"chrom", "pos", "id", "ref", "alt", "qual", "filter", "info", "genotypes"}

// sampleMember is the member of a genotype that has its sample's name.
const sampleMember = "sample"

// A declaration is a header's line for a key of INFO or FORMAT.
type declaration struct{ number, kind string }

// reserved has the keys that the specification defines, or that its examples use, so that a header need not.
var reserved = map[int]map[string]declaration{
	infoCell: declarations(map[declaration]string{
		{"0", "Flag"}: "DB H2 H3 SOMATIC VALIDATED 1000G", {"1", "String"}: "AA", {".", "String"}: "CIGAR",
		{"1", "Integer"}: "AN DP END MQ0 NS", {".", "Integer"}: "AC AD ADF ADR", {"1", "Float"}: "BQ MQ", {".", "Float"}: "AF SB",
	}),
	formatCell: declarations(map[declaration]string{
		{"1", "String"}: "GT FT", {"1", "Integer"}: "DP GQ MQ PQ PS", {".", "Integer"}: "AD ADF ADR EC HQ PL PP", {".", "Float"}: "GL GP DS",
	}),
}

func declarations(keys map[declaration]string) map[string]declaration {
	byKey := map[string]declaration{}
	for d, names := range keys {
		for name := range strings.FieldsSeq(names) {
			byKey[name] = d
		}
	}
	return byKey
}

// vcfKinds has the types that can hold each of a header's. Files that disagree get the first that they share.
var vcfKinds = map[string]kinds{"Integer": asInt32 | asInt | asDouble | asString, "Float": asDouble | asString, "Flag": asBool, "Character": asString, "String": asString}

// A vcfHeader is an observer that has the types already.
type vcfHeader struct {
	table *shape
	// structs has the shapes of INFO and of a genotype, by the cell that has their keys.
	structs map[int]*shape
}

func newVCFHeader() *vcfHeader {
	h := &vcfHeader{table: newShape("")}
	for cell, name := range vcfFields[:infoCell] {
		s := h.table.member(name)
		s.kinds, s.isList = asString, cell == altCell || cell == filterCell
	}
	h.table.member("pos").kinds, h.table.member("qual").kinds = asInt, asDouble
	h.structs = map[int]*shape{infoCell: h.table.member("info"), formatCell: h.table.member("genotypes")}
	for cell, s := range h.structs {
		s.form, s.exact, s.isList = columnar.Struct, true, cell == formatCell
	}
	h.structs[formatCell].member(sampleMember).kinds = asString
	return h
}

func (h *vcfHeader) declare(cell int, key string, d declaration) error {
	k := cmp.Or(vcfKinds[d.kind], asString) // as in htslib
	switch {
	case key == "": // It declares nothing.
		return nil
	case cell == formatCell && key == sampleMember:
		return fmt.Errorf("a FORMAT cannot be called %s, which is the member for a sample's name", key)
	case cell == infoCell: // Sums and products of these should not overflow, and they are few.
		k &^= asInt32
	}
	s := h.structs[cell].member(key)
	s.kinds, s.isList = s.kinds&k, s.isList || d.number != "1" && d.number != "0" && k != asBool
	return nil
}

// headerPair matches the next key=value between the angle brackets of a header's line.
var headerPair = lazy.Compile(`([^=,\s]+)\s*=\s*("(?:[^"\\]|\\.)*"|[^,>]*)`)

func (h *vcfHeader) read(line []byte) error {
	for cell, prefix := range map[int]string{infoCell: "##INFO=<", formatCell: "##FORMAT=<"} {
		if rest, has := bytes.CutPrefix(line, []byte(prefix)); has {
			pairs := map[string]string{}
			for _, pair := range slices.Backward(headerPair().FindAllSubmatch(rest, -1)) {
				pairs[string(pair[1])] = strings.TrimSpace(string(pair[2]))
			}
			return h.declare(cell, strings.ToValidUTF8(pairs["ID"], "?"), declaration{pairs["Number"], pairs["Type"]})
		}
	}
	return nil
}

func beginVCF(c *cutter, l *Layout, _ *Options) (observer, error) {
	h := newVCFHeader()
	for {
		at := c.at
		row, next, err := c.line(at)
		if errors.Is(err, ErrEnd) || err == nil && row.to > row.from && c.text[at] != '#' {
			return nil, flawAt(at, "the header has no line that begins with #CHROM, so this is no VCF")
		} else if err != nil {
			return nil, err
		}
		c.at = next
		if line := row.of(c.text); bytes.HasPrefix(line, []byte("#CHROM")) {
			l.Delimiter, l.Width, l.Header, l.NamesAt = '\t', bytes.Count(bytes.TrimRight(line, "\t"), []byte{'\t'})+1, int64(next), int64(at)
			return h, placed(at, checkSamples(line))
		} else if err := h.read(line); err != nil {
			return nil, placed(at, err)
		}
	}
}

func checkSamples(line []byte) error {
	const fixed = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t"
	names := strings.TrimRight(string(line), "\t") + "\t"
	if !strings.HasPrefix(names, fixed) && names+"FORMAT\t" != fixed {
		return fmt.Errorf("the line must begin with %q, with tabs", strings.ReplaceAll(strings.TrimSuffix(fixed, "\tFORMAT\t"), "\t", " "))
	}
	seen := map[string]bool{}
	for name := range strings.FieldsFuncSeq(names[min(len(fixed), len(names)):], func(r rune) bool { return r == '\t' }) {
		if seen[name] {
			return fmt.Errorf("the sample %q comes twice", name)
		}
		seen[name] = true
	}
	return nil
}

// observe adds the reserved keys that some records have.
func (h *vcfHeader) observe(text []byte, rows []extent) (*shape, error) {
	var cells []extent
	for _, row := range rows {
		cells = splitFirst(cells[:0], text, row, firstSample+1)
		for cell, separator := range map[int]string{infoCell: ";", formatCell: ":"} {
			if cell >= len(cells) {
				continue
			}
			for entry := range bytes.SplitSeq(cells[cell].of(text), []byte(separator)) {
				key, _, _ := bytes.Cut(entry, []byte("="))
				if d, is := reserved[cell][string(key)]; is && h.structs[cell].byName[string(key)] == nil {
					_ = h.declare(cell, string(key), d) // It is valid.
				}
			}
		}
	}
	return h.table, nil
}

// splitFirst appends at most so many parts of a row between its tabs. The last has all the rest.
func splitFirst(cells []extent, text []byte, row extent, most int) []extent {
	for ; most > 1; most-- {
		tab := bytes.IndexByte(row.of(text), '\t')
		if tab < 0 {
			break
		}
		cells, row.from = append(cells, extent{row.from, row.from + int32(tab)}), row.from+int32(tab)+1
	}
	return append(cells, row)
}
