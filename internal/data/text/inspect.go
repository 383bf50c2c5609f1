package text

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
)

// A Table is what samples of some files show.
type Table struct {
	Schema *columnar.Schema
	// Unreadable says, by its name, why a job must not read a field.
	Unreadable map[string]error
	Files      []*Summary
	// LeafBytes has, by their names, the mean size of the leaves in a row of a batch. It may lack any.
	LeafBytes map[string]float64
}

// A Summary is what is known of one file.
type Summary struct {
	*Layout
	// RowText is the mean length of a row.
	RowText float64
	// Sure has positions before which the file is sure to have so many rows, in order.
	Sure []Prefix

	url   string
	shape *shape
	findings
}

// findings are what a file's beginning shows besides its layout and its types.
type findings struct {
	habits habits
	// firstLine is that of the table. isHeaderGuessed says that it is taken for a header only since all cells are text.
	firstLine       string
	isHeaderGuessed bool
	leftOut         int
}

// LeftOut returns the number of lines above its table if some were found to be a title or a comment, and otherwise zero.
func (s *Summary) LeftOut() int { return s.leftOut }

// isEmpty reports whether it is a file of CSV or TSV that has not even a header.
func (s *Summary) isEmpty() bool { return s.Width == 0 }

// A Prefix is the first Positions of a file, which have at least so many Rows.
type Prefix struct{ Positions, Rows int64 }

// An observer returns what some rows of one file show of its columns. It first gets those with which the file begins, and may then still move the layout's Header.
type observer interface {
	observe(text []byte, rows []extent) (*shape, error)
}

// The types go by as many of a file's first rows as DuckDB's do, and by some windows further on, since a sorted file has its odd values together.
// Of many files only some are read so far.
const (
	sampleRows, sampleBytes = 20480, 16 << 20
	windows, windowBytes    = 8, 32 << 10
	deepFiles, filesAtOnce  = 16, 64
)

// Inspect reads the beginning of each file of a table. Their formats must mix.
func Inspect(ctx context.Context, files []Stored, formats []Format, o *Options) (*Table, error) {
	t := &Table{Files: make([]*Summary, len(files)), Unreadable: map[string]error{}, LeafBytes: map[string]float64{}}
	err := forEachFile(ctx, len(files), func(i int, isDeep bool) (err error) {
		t.Files[i], err = summarizeAnyEscape(ctx, files[i], formats[i], o, isDeep)
		return err
	})
	if err != nil {
		return nil, err
	}
	shared := sharedHabits(t.Files)
	err = forEachFile(ctx, len(files), func(i int, isDeep bool) error {
		like := o.like(shared, t.Files[i])
		if like == nil {
			return nil
		}
		summary, err := summarize(ctx, files[i], formats[i], like, isDeep)
		if _, isInvalid := errors.AsType[*Error](err); isInvalid && like.null == o.null { // This file shows other quotes.
			return nil
		}
		t.Files[i] = summary
		return err
	})
	if err == nil {
		err = t.declare(o)
	}
	if err == nil {
		err = t.weigh(ctx, files)
	}
	if err == nil && !o.isLastLineWhole {
		err = t.suspectCuts(ctx, files)
	}
	if err != nil {
		return nil, err
	}
	for _, f := range t.Files {
		f.MayBeDump = o.mayBeDump(shared, f)
	}
	return t, nil
}

// forEachFile calls a function for some at once, and tells it which to read far. It returns the error of the first file that has one.
func forEachFile(ctx context.Context, files int, do func(file int, isDeep bool) error) error {
	errs := make([]error, files)
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(filesAtOnce)
	for i := 0; i < files && reading.Err() == nil; i++ {
		reads.Go(func() error {
			errs[i] = do(i, i*deepFiles/files != (i+1)*deepFiles/files || i == 0)
			return errs[i]
		})
	}
	_ = reads.Wait() // Its error is among the others.
	return cmp.Or(cmp.Or(errs...), ctx.Err())
}

// declare gives the table its Schema.
func (t *Table) declare(o *Options) error {
	if err := checkAlike(t.Files); err != nil {
		return err
	}
	all := newShape("")
	for _, f := range t.Files {
		all.unite(f.shape)
		f.shape, f.firstLine = nil, ""
	}
	if err := all.state(o, t.Files[0].Format); err != nil {
		return fmt.Errorf("%s: %w", t.Files[0].url, err)
	}
	d, v := columnar.Declared{Type: "struct"}, verdict{format: t.Files[0].Format, dates: o.dates, readings: map[string]Reading{}, unreadable: map[string]error{}}
	for _, column := range all.children {
		d.Fields = append(d.Fields, v.declare(column, memberPath{column.name}))
	}
	if len(d.Fields) == 0 && t.Files[0].Format.isDelimited() {
		return &Error{File: t.Files[0].url, Cause: errEmpty}
	} else if len(d.Fields) == 0 {
		return fmt.Errorf("%s has no keys, so it has no columns: %s", t.Files[0].url, advise("types=NAME:TYPE,..."))
	}
	var err error
	if t.Schema, _, err = d.Fit(nil); err != nil {
		return fmt.Errorf("%s: %w", t.Files[0].url, err)
	}
	for name, why := range v.unreadable {
		t.Unreadable[name] = fmt.Errorf("%s: %w", t.Files[0].url, why)
	}
	for _, f := range t.Files {
		f.Readings = v.readings
	}
	return nil
}

// weigh finds the LeafBytes. What is not valid is for the job to find, and only if it reads that column.
func (t *Table) weigh(ctx context.Context, files []Stored) error {
	first := slices.IndexFunc(t.Files, func(f *Summary) bool { return f.Positions > 0 })
	if first < 0 {
		return nil
	}
	f, err := Open(ctx, files[first], t.Files[first].Layout, nil)
	if err != nil {
		return err
	}
	c := f.cut(ctx, span{to: f.Object.Size, window: 2 * smallestRead})
	c.in.sure = 0
	scan := &Scan{ctx: ctx, options: ScanOptions{Schema: t.Schema, Leaves: t.Schema.LeavesOf(nil), ChunkBytes: windowBytes}, cutter: c}
	defer scan.Close()
	chunk, err := scan.Next()
	if err != nil {
		return ctx.Err()
	}
	defer chunk.Close()
	b := columnar.NewBatch(t.Schema)
	if rows, err := chunk.Read(ctx, b, chunk.Rows(), sampleBytes); err == nil {
		for i := range b.Columns {
			t.LeafBytes[t.Schema.Leaves[i].Name()] = float64(b.Columns[i].RangeSize(0, rows)) / float64(rows)
		}
	}
	return ctx.Err()
}

// summarizeAnyEscape is summarize, also for a file whose first escaped quote comes after the rows that its syntax goes by.
func summarizeAnyEscape(ctx context.Context, s Stored, format Format, o *Options, isDeep bool) (*Summary, error) {
	summary, err := summarize(ctx, s, format, o, isDeep)
	if invalid, is := errors.AsType[*Error](err); !is || !errors.Is(invalid.Cause, errEscapedQuote) || o.backslash != nil {
		return summary, err
	}
	escaped := *o
	escaped.backslash = new(true)
	return summarize(ctx, s, format, &escaped, isDeep)
}

func summarize(ctx context.Context, s Stored, format Format, o *Options, isDeep bool) (_ *Summary, err error) {
	f := &File{Stored: s, grammar: grammars[format], Layout: &Layout{Format: format, Syntax: Syntax{LineEnd: '\n', NamesAt: -1}}}
	if err := o.suit(format); err != nil {
		return nil, &Error{File: s.URL, Cause: err}
	}
	f.NeedsLastEnd = f.grammar.endsLines && !o.isLastLineWhole
	if f.Packing, err = packingOf(ctx, s); err != nil {
		return nil, err
	}
	c := f.cut(ctx, span{to: s.Object.Size, window: 8 * lastStep})
	defer c.close()
	summary := &Summary{Layout: f.Layout, url: s.URL}
	c.in.sure, c.passed, c.findings = 0, []progress{}, &summary.findings
	seer, err := c.begin(o)
	if empty, is := errors.AsType[*Error](err); is && errors.Is(empty.Cause, errEmpty) && s.IsFinished != nil && s.IsFinished() {
		summary.shape, summary.Syntax = newShape(""), Syntax{LineEnd: '\n', NamesAt: -1}
		return summary, nil
	}
	if err == nil {
		err = summary.sample(c, seer, isDeep)
	}
	if err != nil || !isDeep || f.grammar.isTyped || c.ended || f.Sequential() {
		return summary, c.explain(ctx, 0, err)
	}
	return summary, summary.sampleWindows(ctx, f, seer, c.in.reached())
}

// begin reads what precedes the rows of any format.
func (c *cutter) begin(o *Options) (observer, error) {
	const byteOrderMark = "\ufeff"
	if err := c.hold(firstStep); err != nil {
		return nil, err
	}
	if bytes.HasPrefix(c.text, []byte(byteOrderMark)) {
		c.at = len(byteOrderMark)
	}
	if at := bytes.IndexByte(c.text[:min(len(c.text), 1024)], 0); at >= 0 {
		return nil, flawAt(at, "it has a zero byte, so it is binary or in UTF-16: save it as text in UTF-8")
	}
	if err := c.findLineEnd(); err != nil {
		return nil, err
	}
	c.Header = int64(c.at)
	return c.grammar.begin(c, c.Layout, o)
}

// sample shows the first rows to an observer, and estimates the file's from them.
func (s *Summary) sample(c *cutter, seer observer, isDeep bool) (err error) {
	mostBytes := windowBytes
	if isDeep && c.grammar.isTyped {
		mostBytes = lastStep
	} else if isDeep {
		mostBytes = sampleBytes
	}
	var rows []extent
	var whole bool
	for first := c.at; len(rows) <= sampleRows && (c.at-first < mostBytes || len(rows) < 2) && c.at-first < LongestRow && !whole && !c.hasOnlySequencesLeft(); {
		row, next, err := c.row(c.at)
		if whole = errors.Is(err, ErrEnd); err != nil && !whole {
			return err
		}
		if c.at = next; !whole && c.isRow(row.of(c.text)) {
			rows = append(rows, row)
		}
	}
	if err := c.checkZeros(0, c.at); err != nil {
		return err
	}
	if s.shape, err = seer.observe(c.text, rows); err != nil {
		return err
	}
	rows = slices.DeleteFunc(rows, func(row extent) bool { return int64(row.from) < s.Header })
	s.RowText = float64(int64(c.at)-s.Header) / float64(max(len(rows), 1))
	s.Sample = int64(lastStep/max(s.RowText, 1)) + 1
	s.estimate(c, rows, whole)
	return nil
}

// estimate gives the file its positions, from the rows that a cutter has passed.
func (s *Summary) estimate(c *cutter, rows []extent, whole bool) {
	// A position is never more than a worker can take at once, however long the first rows are.
	const mostStored = 256 << 10
	size, last := c.Object.Size, c.passed[len(c.passed)-1]
	if s.Body = s.Header; s.Packing != Plain {
		s.Body = c.passed[sort.Search(len(c.passed)-1, func(i int) bool { return c.passed[i].text >= s.Header })].stored
	}
	if s.Positions = int64(len(rows)); whole {
		s.Sure = []Prefix{{s.Positions, s.Positions}}
		return
	}
	stored := last.stored
	if s.Packing == Gzip { // One block may be all that was read.
		stored = c.in.unpacker.(*gunzip).offset()
	}
	text := float64(last.text) * float64(size) / float64(stored)
	s.Positions = max(int64((text-float64(s.Header))/s.RowText), s.Positions, size/mostStored+1)
	for _, p := range c.passed {
		n := sort.Search(len(rows), func(i int) bool { return int64(rows[i].from) > p.text })
		if positions := int64(math.Ceil(float64(p.stored-s.Body)/float64(size-s.Body+1)*float64(s.Positions))) + 1; n > 0 && positions < s.Positions {
			if k := len(s.Sure) - 1; k < 0 || int64(n) >= 2*s.Sure[k].Rows {
				s.Sure = append(s.Sure, Prefix{positions, int64(n)})
			}
		}
	}
}

// sampleWindows shows the observer rows from all over a file, of which the stored bytes before some offset were seen. What is not valid is for the job to find.
func (s *Summary) sampleWindows(ctx context.Context, f *File, seer observer, seen int64) error {
	var chunks [windows]*Chunk
	spanOf := func(i int) span {
		to := seen + (f.Object.Size-seen)*int64(i+1)/windows
		return span{from: max(to-windowBytes, seen), to: to}
	}
	var reads errgroup.Group
	for i := range chunks {
		reads.Go(func() error {
			chunks[i] = f.window(ctx, spanOf(i), false)
			return ctx.Err()
		})
	}
	err := reads.Wait()
	for i, chunk := range chunks {
		known := newShape("")
		if known.unite(s.shape); known.uniteChunk(seer, chunk) {
			s.shape.uniteChunk(seer, f.window(ctx, spanOf(i), true))
		}
	}
	return err
}

// window returns the rows of a small span, or nil. It takes long to be sure that the first does not begin within quotes.
func (f *File) window(ctx context.Context, s span, sure bool) *Chunk {
	c := f.cut(ctx, s)
	defer c.close()
	var err error
	if sure {
		c.at, err = c.rowAfter(0)
	} else {
		_, c.at, err = c.line(0)
	}
	if err != nil {
		return nil
	}
	chunk, _ := c.next(lastStep, sampleRows)
	return chunk
}

// uniteChunk is unite for what a chunk shows, which may be nil. It closes that.
func (s *shape) uniteChunk(seer observer, chunk *Chunk) (changed bool) {
	if chunk == nil {
		return false
	}
	defer chunk.Close()
	shown, err := seer.observe(chunk.text, *chunk.rows)
	return err == nil && s.unite(shown)
}
