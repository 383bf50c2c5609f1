package parquet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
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
	asked    int64 // the bytes of that
	// A stream hops from header to header until it comes to a page that is wanted. It asks for stride bytes at a time, and none ahead.
	hops         bool
	stride       int64
	worthHopping int    // a smaller page is passed by fetching several
	endRow       int64  // of the wanted ones, if only the headers show which pages have them
	links        []link // of recuts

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

// begin waits for the first bytes.
func (s *pageStream) begin() error {
	if s.hops {
		s.stride = probeBytes
		s.request(s.stride)
	} else {
		s.request(min(s.window, s.expected))
	}
	_, err := s.ahead()
	return err
}

func (s *pageStream) release() {
	mem.Put(s.held)
	mem.Put(s.joined)
}

// pass leaves out the next n bytes, and fetches none of them that it has not asked for.
func (s *pageStream) pass(n int) error {
	if s.stride = probeBytes; s.hops && n < s.worthHopping {
		s.stride = min(s.wide(), 16*max(int64(n), smallestFetch))
	}
	for n > len(s.view) {
		n, s.view, s.rest = n-len(s.view), s.rest, nil
		switch {
		case len(s.view) > 0:
		case s.ahead != nil:
			if err := s.receive(); err != nil {
				return err
			}
		case len(s.spans) == 0:
			return errCutPage
		default:
			n -= int(s.cut(min(int64(n), s.spans[0].size())).size())
		}
	}
	s.view = s.view[n:]
	return nil
}

// putOff is pass for the bytes that lie at some offset in the chunk. It returns a stream that can still read them.
func (s *pageStream) putOff(offset, n int) (*pageStream, error) {
	later := &pageStream{fetcher: s.fetcher, file: s.file, view: s.view[:min(n, len(s.view))]}
	if from := s.chunk.from + int64(offset); s.fetcher != nil {
		later.held = append(mem.Get(len(later.view))[:0], later.view...)
		later.view, later.chunk = later.held, &chunk{span: span{from, from + int64(n)}}
		if len(later.view) < n {
			later.spans = []span{{from + int64(len(later.view)), later.chunk.to}}
		}
	}
	return later, s.pass(n)
}

// unfetch frees what a stream that was put off has in hand.
func (s *pageStream) unfetch() {
	if s.held != nil {
		mem.Put(s.held)
		s.held, s.view, s.spans = nil, nil, []span{s.chunk.span}
	}
}

// probeBytes hold nearly every header. A hundred requests of smallestFetch would cost a slow link a second.
const probeBytes = 1 << 10

// newProbe returns a stream that fetches nothing ahead, for reading only headers.
func newProbe(ctx context.Context, f *File, s span) *pageStream {
	return &pageStream{fetcher: &fetcher{ctx: ctx}, file: f, spans: []span{s}, hops: true, stride: probeBytes}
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

// expect goes by the page whose header has just been taken, which begins at some row. A dictionary makes a chunk's mean a poor guide.
func (s *pageStream) expect(h *format.PageHeader, row int64, isWhole bool) {
	if s.endRow == 0 {
		return
	}
	pages := float64(s.endRow-row) / float64(pageSlots(h))
	if isWhole {
		pages = math.Ceil(pages)
	}
	wanted := int64(min(pages*float64(h.CompressedPageSize), float64(s.chunk.size())))
	if wanted -= int64(len(s.view)+len(s.rest)) + s.asked; wanted > 0 {
		wanted += smallestFetch
	}
	s.expected = wanted
}

// wide returns the bytes that it fetches at a time.
func (s *pageStream) wide() int64 { return max(s.window, s.fetcher.spare) }

func (s *pageStream) prefetch() {
	if len(s.spans) > 0 && s.expected > 0 && !s.hops {
		s.request(min(s.wide(), s.expected))
	}
}

// cut takes the next bytes from those that are not asked for yet.
func (s *pageStream) cut(size int64) span {
	next := s.spans[0]
	if next.size() > size {
		next.to = next.from + size
		s.spans[0].from = next.to
	} else {
		s.spans = s.spans[1:]
	}
	s.expected -= next.size()
	return next
}

func (s *pageStream) request(size int64) {
	if rest := s.spans[0].size(); rest <= size+size/4 { // rather than leave a scrap for another request
		size = rest
	}
	f, file, next := s.fetcher, s.file, s.cut(size)
	s.asked, s.ahead = next.size(), start(&f.running, func() ([]byte, error) { return file.fetch(f.ctx, next) })
}

// receive makes the window that was asked for the rest. Nothing may refer to the one before.
func (s *pageStream) receive() (err error) {
	mem.Put(s.held)
	s.held, err = s.ahead()
	s.rest, s.ahead, s.asked = s.held, nil, 0
	return err
}

// more reports whether there are bytes beyond the view.
func (s *pageStream) more() bool { return len(s.rest) > 0 || s.ahead != nil || len(s.spans) > 0 }

func (s *pageStream) ended() bool { return len(s.view) == 0 && !s.more() }

// need makes the view n bytes long or more, unless the stream ends first.
func (s *pageStream) need(n int) error {
	if len(s.view) >= n || !s.more() {
		return nil
	}
	if n+probeBytes > cap(s.joined) {
		larger := append(mem.Get(n + probeBytes)[:0], s.view...)
		mem.Put(s.joined)
		s.joined = larger
	} else {
		s.joined = append(s.joined[:0], s.view...)
	}
	for len(s.joined) < n && s.more() {
		missing := int64(n - len(s.joined))
		if len(s.rest) == 0 && s.ahead == nil && missing > s.wide() {
			if err := s.fetchJoined(missing); err != nil {
				return err
			}
			continue
		}
		if len(s.rest) == 0 {
			if s.ahead == nil {
				s.request(max(missing+probeBytes, s.onDemand()))
			}
			// A small first window is followed once its header has told how much the first page needs.
			follows := s.held != nil || s.window >= 2*leastHop
			if err := s.receive(); err != nil {
				return err
			}
			if follows && missing-int64(len(s.rest)) <= s.wide() {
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

// onDemand returns how many bytes to ask for when some are needed that were not asked for ahead.
func (s *pageStream) onDemand() int64 {
	switch {
	case s.hops:
		return s.stride
	case s.expected > 0:
		return min(s.wide(), s.expected)
	}
	return min(s.wide(), s.fetcher.worthSeeking(), cheapFetch)
}

// fetchJoined adds the rest of a page that is larger than a window to joined, in one request, which brings the next header too.
// So the next such page takes one request as well, and nothing is fetched ahead.
func (s *pageStream) fetchJoined(n int64) error {
	next := s.cut(n + probeBytes)
	if err := s.file.store.ReadAt(s.fetcher.ctx, s.file.object, mem.Extend(&s.joined, int(next.size())), next.from); err != nil {
		return fetchError{err}
	}
	return nil
}

// forget lets go of the last page, if that had a buffer to itself.
func (s *pageStream) forget() {
	if page := s.joined; len(s.view) == 0 {
		s.view, s.joined = nil, nil
		mem.Put(page)
	} else if len(s.rest) == 0 && len(s.view) <= probeBytes && len(page) > 0 { // The next header may be in it.
		s.joined = append(mem.Get(2 * probeBytes)[:0], s.view...)
		s.view = s.joined
		mem.Put(page)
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
	s.enterLink(int64(n) + int64(h.CompressedPageSize))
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
