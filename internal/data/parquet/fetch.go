package parquet

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go/format"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/columnar/safethrift"
)

// fetcher decides which of a file's bytes a Reader needs, and gets them one
// step ahead of it. Row groups that are small and mostly wanted come whole,
// several to a request. Any other is streamed column by column, from the page
// that holds the first wanted row.
type fetcher struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	file          *File
	from, to      int64 // rows
	leaves        []int
	window, waste int64
	least         int64 // of a column's window: see leastWindow
	atOnce        int   // columns that wait for the store together
	lateBytes     int64 // of a part that is late, at most
	waitBytes     int64 // see ReadOptions
	exact         bool  // see ReadOptions
	// spare is the window that each column may have in the room which the pages leave. Only the Reader's columns use it.
	spare int64
}

const (
	smallestFetch  = 16 << 10
	cheapFetch     = 512 << 10      // costs about as much in waiting as in bytes, so is not worth avoiding
	leastHop       = cheapFetch / 8 // a smaller page is never worth a request to pass over
	windowsAtOnce  = 4              // of one column: one in hand, one on its way, and the first of the next row groups
	latePart       = 4              // of the room for pages is what streams would take beside it, for windows and arriving pages
	largestIndexes = 16 << 20
	// These are for ReadOptions.Near.
	nearWindow, nearColumnWindow = 2 << 20, 512 << 10
)

// leastWindow returns smallestFetch, unless there are too many columns for that: their windows may take an eighth of the room for pages.
func leastWindow(columns, pageBytes int) int64 {
	const headerBytes = 128
	return int64(min(max(pageBytes/8/windowsAtOnce/max(columns, 1), headerBytes), smallestFetch))
}

// columnsAtOnce returns how many columns may wait for the store together. Each passes a few hundred KB through memory that is not counted.
func columnsAtOnce(pageBytes int) int {
	const least, most, roomForEach = 8, 32, 1 << 20 // A worker has no more connections than the most.
	return min(max(pageBytes/roomForEach, least), most)
}

// A future waits for the result of work in the background.
type future[T any] func() (T, error)

func start[T any](owner *sync.WaitGroup, work func() (T, error)) future[T] {
	wait := sync.OnceValues(work)
	owner.Go(func() { _, _ = wait() })
	return wait
}

// part is whole row groups in blocks, or else one row group's streams.
type part struct {
	end     int        // the group after it
	blocks  []response // in the order of the file
	held    bool       // its blocks are the File's
	late    bool       // they are more than a window, and so are not fetched ahead
	streams []*pageStream
}

// A response is what one request fetched.
type response struct {
	span
	data []byte
}

func (p *part) stream(column int, c *chunk) *pageStream {
	if p.streams != nil {
		return p.streams[column]
	}
	b := p.blocks[slices.IndexFunc(p.blocks, func(b response) bool { return b.holds(c.span) })]
	return &pageStream{chunk: c, view: b.data[c.from-b.from : c.to-b.from]}
}

func (p *part) release() {
	if p == nil || p.held {
		return
	}
	for _, b := range p.blocks {
		mem.Put(b.data)
	}
	for _, s := range p.streams {
		s.release()
	}
}

func (f *fetcher) startPart(group int) future[*part] {
	return start(&f.running, func() (*part, error) {
		g := &f.file.Groups[group]
		if !slices.ContainsFunc(f.leaves, func(leaf int) bool { return !f.file.holds(g.chunk(leaf).span) }) {
			return &part{end: group + 1, blocks: f.file.held, held: true}, nil
		}
		whole, end := f.wholeGroups(group)
		p := &part{late: end == group}
		if p.late {
			if whole, end = f.smallChunks(g), group+1; whole.size() == 0 {
				return f.streamGroup(group)
			}
		}
		if p.end, p.blocks = end, []response{{span: whole}}; f.exact {
			p.blocks = f.runs(f.file.Groups[group:end])
		}
		if p.late {
			return p, nil
		}
		return p, f.fetchBlocks(p)
	})
}

func (f *fetcher) fetchBlocks(p *part) error {
	var requests errgroup.Group
	requests.SetLimit(f.atOnce)
	for i := range p.blocks {
		requests.Go(func() (err error) {
			p.blocks[i].data, err = f.file.fetch(f.ctx, p.blocks[i].span)
			return err
		})
	}
	return requests.Wait()
}

// smallChunks returns where the chosen columns of a row group are, if they are not worth a request each and fit in lateBytes together.
func (f *fetcher) smallChunks(g *Group) (whole span) {
	for _, leaf := range f.leaves {
		whole = whole.cover(g.chunk(leaf).span)
	}
	from, to, bytes := f.wanted(g)
	fetched := bytes
	if !f.exact {
		fetched = whole.size()
	}
	if fetched > min(f.lateBytes, 2*leastHop*int64(len(f.leaves)), 2*g.portion(bytes, to-from)+f.waste) {
		return span{}
	}
	return whole
}

// runs returns an empty response for each run of chosen columns that lie side by side.
func (f *fetcher) runs(groups []Group) (runs []response) {
	var chunks []span
	for _, g := range groups {
		for _, leaf := range f.leaves {
			chunks = append(chunks, g.chunk(leaf).span)
		}
	}
	slices.SortFunc(chunks, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	// Some writers put a copy of a column's metadata after it.
	const metadataBytes = 256
	for _, c := range chunks {
		last := len(runs) - 1
		if last >= 0 && c.from <= runs[last].to+metadataBytes {
			runs[last].span = runs[last].cover(c)
		} else {
			runs = append(runs, response{span: c})
		}
	}
	return runs
}

// wanted returns the rows to be read, counted from the start of g, and the bytes in the chosen columns.
func (f *fetcher) wanted(g *Group) (from, to, bytes int64) {
	for _, leaf := range f.leaves {
		bytes += g.chunk(leaf).size()
	}
	return max(f.from-g.First, 0), min(f.to-g.First, g.Rows), bytes
}

// portion returns the share of bytes that falls to some of g's rows.
func (g *Group) portion(bytes, rows int64) int64 {
	return int64(float64(bytes) * float64(rows) / float64(g.Rows))
}

// wholeGroups returns the groups from the given one on that are best fetched in one request.
func (f *fetcher) wholeGroups(group int) (whole span, end int) {
	groups := f.file.Groups
	var chosen, useful int64 // bytes in the chosen columns: of all rows, and of the wanted ones
	for end = group; end < len(groups) && groups[end].First < f.to; end++ {
		g, wider := &groups[end], whole
		for _, leaf := range f.leaves {
			wider = wider.cover(g.chunk(leaf).span)
		}
		from, to, bytes := f.wanted(g)
		useful += g.portion(bytes, to-from)
		chosen += bytes
		fetched := wider.size()
		if f.exact {
			fetched = chosen
		}
		if fetched > f.window*3/2 || fetched > useful*3/2+f.waste {
			break
		}
		whole = wider
	}
	return whole, end
}

func (f *fetcher) streamGroup(group int) (*part, error) {
	g := &f.file.Groups[group]
	from, to, bytes := f.wanted(g)
	indexes, err := f.pageIndexes(g, to-from)
	if err != nil {
		return nil, err
	}
	p := &part{end: group + 1, streams: make([]*pageStream, len(f.leaves))}
	var columns errgroup.Group
	columns.SetLimit(f.atOnce)
	for i, leaf := range f.leaves {
		c := new(g.chunk(leaf))
		s := &pageStream{fetcher: f, file: f.file, chunk: c, spans: []span{c.span}}
		s.window = max(f.least, f.window/int64(2*len(f.leaves)), int64(float64(f.window)*float64(c.size())/float64(bytes)))
		p.streams[i] = s
		columns.Go(func() (err error) {
			if chain := f.file.recutsOf(g, leaf, from, to); chain.links != nil {
				err = s.seekInRecuts(chain, from, to)
			} else if pages := indexes[i]; len(pages) > 0 {
				s.seekByIndex(c, pages, from, to, g.Rows)
			} else {
				s.expected = g.portion(c.size(), to) + smallestFetch
				if f.file.Schema.Leaves[leaf].MaxRep == 0 { // Otherwise a header does not tell the rows.
					s.endRow, s.hops, s.worthHopping = to, g.portion(c.size(), from) > f.worthSeeking(), f.worthHopping(c, bytes)
				}
			}
			if err == nil {
				err = s.begin()
			}
			return err
		})
	}
	return p, columns.Wait()
}

// worthHopping returns the size from which a page of one of some chunks is not fetched only to pass over it.
// Hops come one after another, and all columns wait for the slowest. So it goes by the chunk's part of their bytes, and all decide alike.
func (f *fetcher) worthHopping(c *chunk, all int64) int {
	turns := max(float64(len(f.leaves))/float64(f.atOnce), 1)
	return max(int(turns*float64(f.waitBytes)*float64(c.size())/float64(all)), leastHop)
}

// worthSeeking returns how many bytes of a column must lie before the wanted rows for hopping to be tried.
func (f *fetcher) worthSeeking() int64 {
	return max(4*cheapFetch/int64(len(f.leaves)), 2*leastHop)
}

// pageIndexes returns where each chosen column's pages are, if the file says and only some rows are wanted.
func (f *fetcher) pageIndexes(g *Group, rows int64) ([][]format.PageLocation, error) {
	indexes := make([][]format.PageLocation, len(f.leaves))
	var all span
	for _, leaf := range f.leaves {
		if index := g.chunk(leaf).index; index.size() > 0 {
			all = all.cover(index)
		}
	}
	if rows == g.Rows || all.size() == 0 || all.size() > largestIndexes {
		return indexes, nil
	}
	data, err := f.file.fetch(f.ctx, all)
	if err != nil {
		return nil, err
	}
	defer mem.Put(data)
	for i, leaf := range f.leaves {
		c := new(g.chunk(leaf))
		if c.index.size() == 0 {
			continue
		}
		var index format.OffsetIndex
		// Some writers have got the index wrong, and we can do without.
		_, err := safethrift.Decode(data[c.index.from-all.from:c.index.to-all.from], &index)
		if err == nil && consistent(index.PageLocations, c, g.Rows) {
			indexes[i] = index.PageLocations
		}
	}
	return indexes, nil
}

func consistent(pages []format.PageLocation, c *chunk, rows int64) bool {
	rest, row := c.span, int64(0)
	for _, p := range pages {
		at := span{p.Offset, p.Offset + int64(p.CompressedPageSize)}
		if !rest.holds(at) || p.FirstRowIndex < row || p.FirstRowIndex > rows {
			return false
		}
		rest.from, row = at.to, p.FirstRowIndex
	}
	return len(pages) == 0 || pages[0].FirstRowIndex == 0
}
