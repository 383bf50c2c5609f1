package parquet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/parquet-go/parquet-go/format"

	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/columnar/safethrift"
)

// pageStream is the pages of one column of one row group, fetched a window at a
// time. Pages between the dictionary and firstRow may be left out.
type pageStream struct {
	fetcher  *fetcher
	file     *File // that has the bytes
	chunk    *chunk
	firstRow int64
	promised []int64 // rows in each page to come, if an index was used
	spans    []span  // not asked for yet
	window   int64
	expected int64 // bytes that will probably be wanted; any more are fetched on demand
	ahead    future[[]byte]

	view   []byte // the next bytes, in held or in joined
	rest   []byte // those after them, in held
	held   []byte // the latest window
	joined []byte // for what straddles two windows
	err    error  // of Read, which a codec may hide
}

// Statistics in a header can hold two whole cells.
const largestHeader = 64 << 20

var errCutPage = errors.New("a page runs past the end of its column")

// seekByIndex narrows the stream to the pages that hold rows from to to.
func (s *pageStream) seekByIndex(c *chunk, pages []format.PageLocation, from, to, rows int64) {
	first := sort.Search(len(pages), func(i int) bool { return pages[i].FirstRowIndex > from }) - 1
	last := sort.Search(len(pages), func(i int) bool { return pages[i].FirstRowIndex >= to }) - 1
	s.narrow(span{c.from, pages[0].Offset}, span{pages[first].Offset, pages[last].Offset + int64(pages[last].CompressedPageSize)})
	s.firstRow, s.expected = pages[first].FirstRowIndex, c.size()
	for i := first; i <= last; i++ {
		end := rows
		if i+1 < len(pages) {
			end = pages[i+1].FirstRowIndex
		}
		if n := end - pages[i].FirstRowIndex; n > 0 {
			s.promised = append(s.promised, n)
		}
	}
}

// seekByHeaders hops from header to header up to the page that holds a row.
// In a repeated column a header does not tell the rows, so there it is no use.
func (s *pageStream) seekByHeaders(c *chunk, row int64) error {
	probe := newProbe(s.fetcher.ctx, s.file, c.span)
	defer func() { mem.Put(probe.held) }()
	dictionary, at := span{c.from, c.from}, c.from
	for {
		h, n, err := probe.probeHeader()
		if err != nil {
			return err
		}
		slots := int64(pageSlots(&h))
		if slots < 0 || s.firstRow+slots > row {
			s.narrow(dictionary, span{at, c.to})
			return nil
		}
		size := int64(h.CompressedPageSize)
		s.firstRow, at = s.firstRow+slots, at+int64(n)+size
		if h.Type == format.DictionaryPage {
			dictionary.to = at
		}
		switch {
		case at >= c.to:
			return errCutPage
		case size < int64(len(probe.view)):
			probe.view = probe.view[size:]
		default:
			probe.view, probe.rest, probe.spans, probe.window = nil, nil, []span{{at, c.to}}, 0
			if size < cheapFetch/8 { // small pages are cheaper to read than to hop over
				probe.window = cheapFetch
			}
		}
	}
}

// probeBytes hold nearly every header. A hundred requests of smallestFetch would cost a slow link a second.
const probeBytes = 1 << 10

// newProbe returns a stream that fetches nothing ahead, for reading only headers.
func newProbe(ctx context.Context, f *File, s span) *pageStream {
	return &pageStream{fetcher: &fetcher{ctx: ctx, least: probeBytes}, file: f, spans: []span{s}}
}

func (s *pageStream) probeHeader() (format.PageHeader, int, error) {
	if len(s.view) == 0 {
		if err := s.need(probeBytes); err != nil {
			return format.PageHeader{}, 0, err
		}
	}
	return s.header()
}

func (s *pageStream) narrow(dictionary, data span) {
	switch {
	case dictionary.to == data.from:
		s.spans = []span{{dictionary.from, data.to}}
	case dictionary.size() == 0:
		s.spans = []span{data}
	default:
		s.spans = []span{dictionary, data}
	}
}

func pageSlots(h *format.PageHeader) int {
	switch h.Type {
	case format.DataPage:
		return int(h.DataPageHeader.V.NumValues)
	case format.DataPageV2:
		return int(h.DataPageHeaderV2.V.NumValues)
	default:
		return 0
	}
}

func (s *pageStream) prefetch() {
	if len(s.spans) > 0 && s.expected > 0 {
		s.request(min(s.window, s.expected))
	}
}

func (s *pageStream) request(size int64) {
	next := s.spans[0]
	if next.size() > size+size/4 { // rather than leave a scrap for another request
		next.to = next.from + size
		s.spans[0].from = next.to
	} else {
		s.spans = s.spans[1:]
	}
	s.expected -= next.size()
	f, file := s.fetcher, s.file
	s.ahead = start(&f.running, func() ([]byte, error) { return file.fetch(f.ctx, next) })
}

// more reports whether there are bytes beyond the view.
func (s *pageStream) more() bool { return len(s.rest) > 0 || s.ahead != nil || len(s.spans) > 0 }

func (s *pageStream) ended() bool { return len(s.view) == 0 && !s.more() }

// need makes the view n bytes long or more, unless the stream ends first.
func (s *pageStream) need(n int) (err error) {
	if len(s.view) >= n || !s.more() {
		return nil
	}
	if n > cap(s.joined) {
		larger := append(mem.Get(n)[:0], s.view...)
		mem.Put(s.joined)
		s.joined = larger
	} else {
		s.joined = append(s.joined[:0], s.view...)
	}
	for len(s.joined) < n && s.more() {
		missing := int64(n - len(s.joined))
		if len(s.rest) == 0 && s.ahead == nil && s.outgrown(missing) {
			if err := s.fetchJoined(missing); err != nil {
				return err
			}
			continue
		}
		if len(s.rest) == 0 {
			if s.ahead == nil {
				s.request(min(max(s.window, cheapFetch), max(missing+s.fetcher.least, min(s.window, cheapFetch))))
			}
			mem.Put(s.held)
			s.held, err = s.ahead()
			if err != nil {
				return err
			}
			s.rest, s.ahead = s.held, nil
			if !s.outgrown(missing - int64(len(s.rest))) {
				s.prefetch()
			}
		}
		if len(s.joined) == 0 && len(s.rest) >= n {
			s.view, s.rest = s.rest, nil
			return nil
		}
		taken := min(n-len(s.joined), len(s.rest))
		s.joined, s.rest = append(s.joined, s.rest[:taken]...), s.rest[taken:]
	}
	s.view = s.joined
	return nil
}

// outgrown reports whether so many bytes would take several windows that are not worth a request each.
func (s *pageStream) outgrown(missing int64) bool {
	return s.fetcher.least < smallestFetch && missing > s.window
}

// fetchJoined adds up to n bytes to joined, in one request.
func (s *pageStream) fetchJoined(n int64) error {
	next := &s.spans[0]
	n = min(n, next.size())
	if err := s.file.store.ReadAt(s.fetcher.ctx, s.file.object, mem.Extend(&s.joined, int(n)), next.from); err != nil {
		return fetchError{err}
	}
	next.from, s.expected = next.from+n, s.expected-n
	if next.size() == 0 {
		s.spans = s.spans[1:]
	}
	s.prefetch()
	return nil
}

// forget lets go of the last page, if that had a buffer to itself.
func (s *pageStream) forget() {
	if len(s.view) == 0 {
		mem.Put(s.joined)
		s.view, s.joined = nil, nil
	}
}

// header takes a page's header, and returns its length too.
func (s *pageStream) header() (h format.PageHeader, n int, err error) {
	for {
		n, err = safethrift.Decode(s.view, &h)
		if !errors.Is(err, safethrift.ErrShort) || !s.more() || len(s.view) > largestHeader {
			break
		}
		if err := s.need(2*len(s.view) + 64); err != nil {
			return h, 0, err
		}
	}
	if err == nil && (h.CompressedPageSize < 0 || h.UncompressedPageSize < 0) {
		err = errors.New("a size is negative")
	}
	if err != nil {
		return h, 0, fmt.Errorf("a page's header is damaged: %w", err)
	}
	s.view = s.view[n:]
	return h, n, nil
}

func (s *pageStream) Read(p []byte) (int, error) {
	if s.err == nil {
		s.err = s.need(1)
	}
	if s.err != nil || len(s.view) == 0 {
		return 0, cmp.Or(s.err, errCutPage)
	}
	n := copy(p, s.view)
	s.view = s.view[n:]
	return n, nil
}

// take returns the next n bytes, which stay valid until the next call.
func (s *pageStream) take(n int) ([]byte, error) {
	if err := s.need(n); err != nil {
		return nil, err
	}
	if len(s.view) < n {
		return nil, errCutPage
	}
	b := s.view[:n]
	s.view = s.view[n:]
	return b, nil
}
