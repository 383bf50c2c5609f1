package text

import (
	"errors"
	"slices"

	"lockstep/internal/data/columnar/mem"
)

// wantsOnlySites reports whether a scan is of a VCF that has samples, and wants nothing of them.
func (s *Scan) wantsOnlySites() bool {
	c, o := s.cutter, &s.options
	if c.Format != VCF || c.Width <= firstSample {
		return false
	}
	field := o.Schema.FindExactly(vcfFields[formatCell])
	return field < 0 || !slices.ContainsFunc(o.Leaves, func(leaf int) bool { return o.Schema.Fields[field].First <= leaf && leaf < o.Schema.Fields[field].End })
}

// nextSites is next for records without their samples, which may be all but a thousandth of their text. So that passes through a
// buffer that stays in the cache, and a chunk has enough rows for a row group.
func (c *cutter) nextSites(bytes int) (*Chunk, error) {
	const mostText = 256 << 20
	chunk := &Chunk{file: c.File, from: c.span.from, rows: extents.Get().(*[]extent), origins: []int64{}}
	var cells []extent
	*chunk.rows = (*chunk.rows)[:0]
	first := c.dropped + int64(c.at)
	for len(chunk.text) < bytes && c.dropped+int64(c.at)-first < mostText && c.at <= c.stop {
		row, next, err := c.line(c.at)
		if errors.Is(err, ErrEnd) {
			break
		} else if err != nil {
			return nil, err
		}
		if err := c.checkZeros(c.at, next); err != nil {
			return nil, err
		}
		if c.at = next; c.isRow(row.of(c.text)) {
			if _, err := checkWidth(c.text, row, c.Width); err != nil {
				return nil, placed(row.from, err)
			}
			cells = splitFirst(cells[:0], c.text, row, firstSample)
			site := extent{row.from, cells[infoCell].to + 1}.of(c.text) // The tab keeps its last bytes from making a character with the next row's first.
			copy(mem.Extend(&chunk.text, len(site)), site)
			*chunk.rows = append(*chunk.rows, extent{int32(len(chunk.text) - len(site)), int32(len(chunk.text) - 1)})
			chunk.origins = append(chunk.origins, c.dropped+int64(row.from))
		}
		if n := min(c.at, c.stop); len(c.text)-n < min(n, max(2*int(row.to-row.from), firstStep)) {
			c.text = append(c.text[:0], c.text[n:]...)
			c.forget(n)
		}
	}
	if c.dropped+int64(c.at) == first {
		return nil, ErrEnd
	}
	return chunk, nil
}
