package text

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sort"
	"sync"
	"unicode/utf8"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/store"
)

// A File is a text file that is ready to be scanned. Goroutines may share it.
type File struct {
	Stored
	*Layout
	grammar grammar
	// names are those of its cells.
	names []string
	marks bookmarks
}

// Open reads a file's header. Held is as in ScanOptions.
func Open(ctx context.Context, s Stored, l *Layout, held store.Store) (*File, error) {
	f := &File{Stored: s, Layout: l, grammar: grammars[l.Format]}
	if l.Names != nil || l.NamesAt < 0 {
		f.names = f.cellNames(l.Names)
		return f, nil
	}
	c := f.cut(ctx, span{to: l.Body, window: 4 * lastStep, held: held})
	defer c.close()
	err := c.skip(l.NamesAt)
	if err == nil {
		f.names, err = c.readNames(c.at)
	}
	if err != nil {
		return nil, c.explain(ctx, c.dropped, err)
	}
	return f, nil
}

// ScanOptions shape a Scan.
type ScanOptions struct {
	// Leaves are those of the table's Schema that are read, in the order of a batch's columns. Nothing else is parsed.
	Schema *columnar.Schema
	Leaves []int
	// ChunkBytes is about the text of a chunk.
	ChunkBytes int
	// Window is the stored bytes to fetch at a time, of which a scan holds two. RowBytes, unless it is zero, bounds a row, as text and in a batch.
	Window, RowBytes int
	// Held, if not nil, stands before the store.
	Held store.Store
}

// A Scan gives the rows of a range of positions. It is for one goroutine, and must be closed.
type Scan struct {
	ctx     context.Context
	options ScanOptions
	cutter  *cutter
	entered bool
	// parsers has those that chunks have done with. For thousands of columns, one takes longer to make than a chunk to read.
	parsers sync.Pool
}

// Scan begins one.
func (f *File) Scan(ctx context.Context, from, to int64, o ScanOptions) *Scan {
	c := f.cut(ctx, span{f.Offset(from, f.Object.Size), f.Offset(to, f.Object.Size), o.Window, o.Held})
	c.longest = min(cmp.Or(o.RowBytes, LongestRow), LongestRow)
	return &Scan{ctx: ctx, options: o, cutter: c}
}

// Next returns the next chunk, which has rows, or ErrEnd.
func (s *Scan) Next() (chunk *Chunk, err error) {
	c := s.cutter
	if !s.entered {
		s.entered, err = true, c.enter(s.ctx)
	}
	for err == nil {
		if s.wantsOnlySites() {
			chunk, err = c.nextSites(s.options.ChunkBytes)
		} else {
			chunk, err = c.next(s.options.ChunkBytes, s.options.ChunkBytes)
		}
		if err == nil && chunk.Rows() > 0 {
			chunk.options, chunk.parsers = &s.options, &s.parsers
			return chunk, nil
		} else if err == nil {
			chunk.Close()
		}
	}
	if errors.Is(err, ErrEnd) {
		err = cmp.Or(c.leave(), err)
	}
	return nil, c.explain(s.ctx, c.dropped, err)
}

// Close ends the scan. Its chunks stay valid.
func (s *Scan) Close() { s.cutter.close() }

// A Chunk is some whole rows as text, which can be read once. It must be closed.
type Chunk struct {
	file *File
	text []byte
	rows *[]extent
	// The text begins so many bytes after that of a stored offset.
	from, dropped int64
	// origins, if the rows have been moved together, has that offset for each.
	origins []int64
	options *ScanOptions

	parsers *sync.Pool

	read int // rows so far
	*filling
}

// A filling is a parser with its wanted leaves.
type filling struct {
	parser
	leaves []*column
}

var extents = sync.Pool{New: func() any { return new([]extent) }}

// A parser appends some rows to its columns. It may change their text. Its error is a flaw.
type parser interface {
	parse(text []byte, rows []extent) error
}

// Rows returns how many it has.
func (c *Chunk) Rows() int { return len(*c.rows) }

// Bytes returns the length of their text.
func (c *Chunk) Bytes() int { return len(c.text) }

// Close frees its text.
func (c *Chunk) Close() {
	if c.rows != nil {
		mem.Put(c.text)
		extents.Put(c.rows)
		c.text, c.rows = nil, nil
	}
}

// Read replaces b's rows with the next: at most so many, and not many more than take so many bytes. It returns how many, or ErrEnd.
func (c *Chunk) Read(ctx context.Context, b *columnar.Batch, rows, bytes int) (int, error) {
	schema, leaves := c.options.Schema, c.options.Leaves
	if c.read == c.Rows() {
		return 0, ErrEnd
	}
	if c.read == 0 {
		c.takeParser()
	}
	for i, leaf := range leaves {
		b.Columns[i].Reset(&schema.Leaves[leaf])
	}
	for _, leaf := range c.leaves {
		leaf.out = &b.Columns[leaf.place]
	}
	first, size := c.read, 0
	for c.read < min(c.Rows(), first+rows) && size < bytes {
		run, before := c.run(first+rows), size
		err := c.parseRun(run)
		if err == nil {
			size = b.Size()
			err = c.checkSize(run, size-before)
		}
		if err != nil {
			return 0, c.explain(ctx, err)
		}
		c.read += len(run)
	}
	for i := range b.Columns {
		if column := &b.Columns[i]; mem.Count(column.Def, column.Leaf.MaxDef) == len(column.Def) {
			column.Def = column.Def[:0]
		}
	}
	if c.read == c.Rows() {
		c.parsers.Put(c.filling)
		c.filling = nil
	}
	return c.read - first, nil
}

// parseRun lets text that is not UTF-8 pass if no string that is wanted has it. In JSON it could hide in a key or an escape.
func (c *Chunk) parseRun(run []extent) error {
	invalid := checkEncoding(c.text, extent{run[0].from, run[len(run)-1].to})
	if invalid == nil {
		return c.parse(c.text, run)
	} else if c.file.Format == JSONLines {
		return invalid
	}
	firstSlots := make([]int, len(c.leaves))
	for i, leaf := range c.leaves {
		firstSlots[i] = len(leaf.out.Def)
	}
	if c.parse(c.text, run) != nil {
		return invalid
	}
	for i, leaf := range c.leaves {
		for slot := firstSlots[i]; leaf.leaf.Kind == columnar.String && slot < len(leaf.out.Def); slot++ {
			if !utf8.Valid(leaf.out.Bytes(slot)) {
				return invalid
			}
		}
	}
	return nil
}

func (c *Chunk) takeParser() {
	if c.filling, _ = c.parsers.Get().(*filling); c.filling == nil {
		fields := columnsOf(c.options.Schema, c.options.Leaves, c.file.Layout)
		c.filling = &filling{c.file.grammar.parser(c.file, fields), leavesOf(fields)}
	}
}

func (c *Chunk) explain(ctx context.Context, err error) error {
	dropped := c.dropped
	if flawed, is := errors.AsType[*flaw](err); is && c.origins != nil {
		row := sort.Search(c.Rows(), func(i int) bool { return int((*c.rows)[i].from) > flawed.at }) - 1
		dropped = c.origins[row] - int64((*c.rows)[row].from)
	}
	return c.file.explain(ctx, c.from, dropped, err)
}

// checkSize is given the bytes that a run takes in a batch. A long row is a run by itself.
func (c *Chunk) checkSize(run []extent, bytes int) error {
	if len(run) > 1 || c.options.RowBytes == 0 || bytes <= c.options.RowBytes {
		return nil
	}
	return flawAt(run[0].from, "the row takes %d KiB, and a worker has room for %d: give the workers more memory", bytes>>10, c.options.RowBytes>>10)
}

// run returns the next rows before some row whose text stays in a core's first cache while one column after another is taken from it.
func (c *Chunk) run(before int) []extent {
	const cached = 16 << 10
	rest, n := (*c.rows)[c.read:min(before, c.Rows())], 1
	for n < len(rest) && rest[n].to-rest[0].from <= cached {
		n++
	}
	return rest[:n]
}

func checkEncoding(text []byte, part extent) error {
	if utf8.Valid(part.of(text)) {
		return nil
	}
	at := int(part.from)
	for r, n := utf8.DecodeRune(text[at:part.to]); r != utf8.RuneError || n > 1; r, n = utf8.DecodeRune(text[at:part.to]) {
		at += n
	}
	return flawAt(at, "the text is not UTF-8, at the byte %#x: save the file as UTF-8", text[at])
}

// brief returns the beginning of a value, for a message.
func brief(value []byte) string {
	const most = 60
	if len(value) > most {
		return string(bytes.ToValidUTF8(value[:most], nil)) + "..."
	}
	return string(value)
}
