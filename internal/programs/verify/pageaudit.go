package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// A pageAudit compares each page of a chunk with what its header and the page index claim. Readers skip pages by those.
type pageAudit struct {
	valueType
	offsets format.OffsetIndex
	bounds  format.ColumnIndex

	dictionary values
	pages      int      // data pages so far
	rows       int64    // likewise
	claims     []*audit // on the last page, which may come in pieces
	err        error
}

// pageAudits returns one for each leaf of a row group.
func (s *scanner) pageAudits(g rowGroup) ([]pageAudit, error) {
	audits := make([]pageAudit, len(g.Columns))
	var offsets, bounds []indexPart
	for i, c := range g.Columns {
		audits[i].valueType = s.leaves[i].valueType
		offsets = append(offsets, indexPart{c.OffsetsAt, int64(c.OffsetsSize), &audits[i].offsets})
		bounds = append(bounds, indexPart{c.BoundsAt, int64(c.BoundsSize), &audits[i].bounds})
	}
	return audits, cmp.Or(s.readIndex(offsets), s.readIndex(bounds))
}

type indexPart struct {
	at, size int64
	into     any
}

// readIndex reads parts that lie together with one request, and leaves the buffer where it is.
func (s *scanner) readIndex(parts []indexPart) error {
	parts = slices.DeleteFunc(parts, func(p indexPart) bool { return p.size == 0 })
	if len(parts) == 0 {
		return nil
	}
	from, to := s.object.Size, int64(0)
	for _, p := range parts {
		if p.at < 0 || p.size < 0 || p.at > s.object.Size-p.size {
			return errors.New("its page index lies outside the file")
		}
		from, to = min(from, p.at), max(to, p.at+p.size)
	}
	data := make([]byte, to-from)
	if err := s.store.ReadAt(s.ctx, s.object, data, from); err != nil {
		return transientError{err}
	}
	for _, p := range parts {
		if _, err := decodeThrift(data[p.at-from:][:p.size], p.into); err != nil {
			return fmt.Errorf("its page index is damaged: %w", err)
		}
	}
	return nil
}

func (a *pageAudit) addPage(p *page) {
	if p.isDictionary {
		if a.bounds.NullPages != nil {
			a.dictionary = values{words: slices.Clone(p.values.words), spans: slices.Clone(p.values.spans), data: slices.Clone(p.values.data)}
		}
		return
	}
	if p.header != nil {
		a.endPage()
		a.beginPage(p)
	}
	for _, claim := range a.claims {
		claim.addPage(p)
	}
	a.rows += int64(p.slots)
	for _, repetition := range p.repetitions {
		a.rows -= int64(min(repetition, 1))
	}
}

func (a *pageAudit) beginPage(p *page) {
	n, place := a.pages, p.place
	a.pages, place.FirstRowIndex = n+1, a.rows
	if listed := a.offsets.PageLocations; n < len(listed) && listed[n] != place {
		a.err = cmp.Or(a.err, errors.New("its page index misplaces a page"))
	}
	if v2 := p.header.DataPageHeaderV2; v2.Valid {
		a.claims = append(a.claims, newAudit(statistics{Nulls: thrift.New(int64(v2.V.NumNulls))}, a.valueType))
	}
	if n >= len(a.bounds.NullPages) {
		return
	}
	claimed := statistics{Min: a.bounds.MinValues[n], Max: a.bounds.MaxValues[n]}
	if n < len(a.bounds.NullCounts) {
		claimed.Nulls = thrift.New(a.bounds.NullCounts[n])
	}
	if a.bounds.NullPages[n] {
		claimed = statistics{Nulls: thrift.New(int64(p.slots + p.rest.slots))}
	}
	claim := newAudit(claimed, a.valueType)
	claim.addPage(&page{isDictionary: true, values: a.dictionary})
	a.claims = append(a.claims, claim)
}

func (a *pageAudit) endPage() {
	for _, claim := range a.claims {
		if err := claim.verdict(); err != nil && a.err == nil {
			a.err = fmt.Errorf("page %d: %w", a.pages, err)
		}
	}
	a.claims = nil
}

func (a *pageAudit) verdict() error {
	a.endPage()
	for _, listed := range []int{len(a.offsets.PageLocations), len(a.bounds.NullPages)} {
		if listed != 0 && listed != a.pages {
			return fmt.Errorf("its page index has %d pages, not %d", listed, a.pages)
		}
	}
	return a.err
}
