package text

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"lockstep/internal/data/columnar/mem"
)

// An extent is a row or a cell, as a range of some text.
type extent struct{ from, to int32 }

func (e extent) of(text []byte) []byte { return text[e.from:e.to] }

// A cutter finds the rows in a file's text.
type cutter struct {
	*File
	in   source
	span span
	// longest bounds a row.
	longest int

	// text has what was unpacked, less the first so many bytes. The next row begins at an offset in it.
	text    []byte
	dropped int64
	at      int
	// stop is where the text of the next range begins, or unseen. A row that begins just there is still of this range.
	stop  int
	ended bool // text has the file's end
	step  int
	// unquoted is an offset of text before which, from the last row on, no quote is.
	unquoted   int
	passesOver func(*cutter, []byte) bool
	section    section
	// passed has, if it is not nil, how far the unpacker had reached with each length of the text.
	passed    []progress
	*findings // nil unless it is for Inspect
}

type progress struct{ text, stored int64 }

const (
	unseen = math.MaxInt
	// The text that is unpacked at a time grows from the first step to the last, so that a look at a few rows is cheap.
	firstStep, lastStep = 16 << 10, 1 << 20
)

func (f *File) cut(ctx context.Context, s span) *cutter {
	return &cutter{File: f, passesOver: f.grammar.passesOver, in: f.open(ctx, s), span: s, longest: LongestRow, stop: unseen, step: firstStep}
}

// hold makes the text have so many bytes, unless the file ends first.
func (c *cutter) hold(n int) (err error) {
	for len(c.text) < n && !c.ended {
		if len(c.text) > mostHeld {
			return flawAt(0, "no row follows within %d MiB, which is the limit for a header or for comments", mostHeld>>20)
		}
		var place int64
		before := len(c.text)
		c.text, place, err = c.in.more(c.text, c.step, c.span.to)
		if c.ended = errors.Is(err, ErrEnd); err != nil && !c.ended {
			return err
		}
		if c.Format == GFF3 {
			c.text = withoutLongSequence(c.text, before)
		}
		if c.step = min(2*c.step, lastStep); place >= c.span.to && c.stop == unseen && !c.ended {
			c.stop, c.step = before, firstStep
		}
		if c.passed != nil {
			c.passed = append(c.passed, progress{c.dropped + int64(len(c.text)), c.in.reached()})
		}
	}
	return nil
}

// lineEnd returns the offset of the first line end from some offset on, or else the end of the file.
func (c *cutter) lineEnd(row, from int) (int, error) {
	for {
		end := bytes.IndexByte(c.text[from:], c.LineEnd)
		if from += end; end < 0 {
			from = len(c.text)
		}
		if from-row > c.longest {
			return 0, c.tooLong(row)
		}
		if end >= 0 || c.ended {
			return from, nil
		}
		if err := c.hold(from + 1); err != nil {
			return 0, err
		}
	}
}

func (c *cutter) tooLong(row int) error {
	if c.longest < LongestRow {
		return flawAt(row, "the row is longer than the %d KiB that a worker has room for: give the workers more memory", c.longest>>10)
	}
	return flawAt(row, "the row is longer than %d MiB, which is the limit", LongestRow>>20)
}

// line returns the line that begins at an offset, without its end, and the offset of the next. At the end of the file it returns ErrEnd.
func (c *cutter) line(from int) (_ extent, next int, _ error) {
	end, err := c.lineEnd(from, from)
	if err == nil && from == len(c.text) {
		err = ErrEnd
	} else if err == nil && end == len(c.text) {
		err = c.checkLastLine(from)
	}
	return c.trimmed(from, end), min(end+1, len(c.text)), err
}

func (c *cutter) trimmed(from, end int) extent {
	for end > from && (c.text[end-1] == '\r' || c.text[end-1] == '\n') {
		end--
	}
	return extent{int32(from), int32(max(end, from))}
}

// row is line for a row, which may go on to further lines within quotes.
func (c *cutter) row(from int) (row extent, next int, err error) {
	row, next, err = c.line(from)
	if err != nil || c.Quote == 0 || !c.hasQuote(row) || c.isComment(row.of(c.text)) {
		return row, next, err
	}
	end, err := c.quotedRowEnd(from, from, false)
	return c.trimmed(from, end), min(end+1, len(c.text)), err
}

func (c *cutter) isComment(line []byte) bool {
	return c.Comment != "" && len(line) >= len(c.Comment) && string(line[:len(c.Comment)]) == c.Comment
}

// isRow is false for the lines that a format passes over. If there is only one column, an empty line is its NULL.
func (c *cutter) isRow(line []byte) bool {
	return (len(line) > 0 || c.Width == 1) && (c.passesOver == nil || !c.passesOver(c, line)) && !c.isComment(line)
}

// enter moves to the range's first row.
func (c *cutter) enter(ctx context.Context) (err error) {
	if c.span.from == 0 {
		return c.skip(c.Header)
	}
	if c.at, err = c.rowAfter(0); errors.Is(err, errUnsure) {
		return c.enterFromStart(ctx)
	}
	return err
}

// skip moves on by so many bytes of text.
func (c *cutter) skip(bytes int64) error {
	for int64(len(c.text)) < bytes && !c.ended {
		c.dropped, bytes, c.text = c.dropped+int64(len(c.text)), bytes-int64(len(c.text)), c.text[:0]
		if err := c.hold(1); err != nil {
			return err
		}
	}
	c.at = int(min(bytes, int64(len(c.text))))
	return nil
}

// enterFromStart finds the range's first row by going through all rows before it.
func (c *cutter) enterFromStart(ctx context.Context) error {
	earlier := c.cut(ctx, span{to: c.span.from, window: c.span.window})
	defer earlier.close()
	err := earlier.enter(ctx)
	for err == nil {
		var chunk *Chunk
		if chunk, err = earlier.next(lastStep, math.MaxInt); err == nil {
			chunk.Close()
		}
	}
	if !errors.Is(err, ErrEnd) {
		return earlier.explain(ctx, earlier.dropped, err)
	}
	if earlier.stop == unseen { // The range has no text.
		c.at = len(c.text)
		return nil
	}
	c.at = earlier.at - earlier.stop
	return c.hold(c.at)
}

// next returns the rows that come next: so many, or as many as have so many bytes. After the range's last it returns ErrEnd.
// Where a chunk ends depends on the text alone.
func (c *cutter) next(bytes, rows int) (*Chunk, error) {
	chunk, first := &Chunk{file: c.File, from: c.span.from, rows: extents.Get().(*[]extent)}, c.at
	found := (*chunk.rows)[:0]
	for c.at-first < bytes && len(found) < rows && c.at <= c.stop {
		row, next, err := c.row(c.at)
		if errors.Is(err, ErrEnd) {
			break
		} else if err != nil {
			return nil, err
		}
		if c.at = next; c.isRow(row.of(c.text)) {
			found = append(found, row)
		}
	}
	if *chunk.rows = found; c.at == first {
		return nil, ErrEnd
	}
	if err := c.checkZeros(first, c.at); err != nil {
		return nil, err
	}
	chunk.text, chunk.dropped = c.text, c.dropped
	c.drop(min(c.at, c.stop), bytes)
	return chunk, nil
}

// drop leaves the text to a chunk, and goes on with a copy of what follows an offset, with room for a chunk of so many bytes.
func (c *cutter) drop(n, room int) {
	rest := c.text[n:]
	if c.stop != unseen || c.ended {
		room = 0
	}
	c.text = append(mem.Get(len(rest) + min(room+2*lastStep, 2*len(c.text)))[:0], rest...)
	c.forget(n)
}

// forget is told that the text has lost so many bytes at its beginning.
func (c *cutter) forget(n int) {
	c.dropped, c.at, c.unquoted = c.dropped+int64(n), c.at-n, 0
	if c.stop != unseen {
		c.stop -= n
	}
}

// leave checks, after the range's last row, that the reader of the next range begins with the row that follows.
func (c *cutter) leave() error {
	if c.stop != unseen && c.Format == GFF3 {
		return c.checkSection()
	}
	if c.stop == unseen || c.Quote == 0 {
		return nil
	}
	next, err := c.rowAfter(c.stop)
	if errors.Is(err, errUnsure) {
		return nil
	}
	if err == nil && next != c.at {
		err = flawAt(c.at, "the rows from here on are not valid: their quotes do not pair, or they do not have %d cells", c.Width)
	}
	return err
}

func (c *cutter) close() {
	c.in.close()
	mem.Put(c.text)
	c.text = nil
}

// explain makes an Error of a flaw in text of which so many bytes were dropped.
func (c *cutter) explain(ctx context.Context, dropped int64, err error) error {
	return c.File.explain(ctx, c.span.from, dropped, err)
}

// explain makes an Error of a flaw in the text that begins so many bytes after that of a stored offset.
func (f *File) explain(ctx context.Context, from, dropped int64, err error) error {
	flawed, is := errors.AsType[*flaw](err)
	if !is {
		return err
	}
	if damage := f.findDamage(ctx); damage != nil {
		return damage
	}
	offset := dropped + int64(flawed.at)
	place := fmt.Sprintf("byte %d", from+offset)
	if line := f.lineAt(ctx, from, offset); line > 0 {
		place = fmt.Sprintf("line %d", line)
	} else if f.Packing != Plain {
		place = fmt.Sprintf("%d bytes of text after the first block from byte %d on", offset, from)
	}
	return &Error{f.URL, place, flawed.cause}
}

// So much of a file is read for the sake of a message: a few seconds' worth.
const mostStoredForMessage, mostTextForMessage = 128 << 20, 1 << 30

// lineAt counts the lines up to such a place. It returns 0 if that would take long.
func (f *File) lineAt(ctx context.Context, from, offset int64) int64 {
	if from > mostStoredForMessage || offset > mostTextForMessage {
		return 0
	}
	in := f.open(ctx, span{to: from, window: 4 * lastStep})
	defer in.close()
	var text []byte
	for line, all := int64(1), 0; all < mostTextForMessage; all += len(text) {
		var place int64
		var err error
		if text, place, err = in.more(text[:0], lastStep, from); err != nil && !errors.Is(err, ErrEnd) {
			return 0
		}
		if place >= from {
			if offset <= int64(len(text)) || err != nil {
				return line + int64(bytes.Count(text[:min(offset, int64(len(text)))], []byte{f.LineEnd}))
			}
			offset -= int64(len(text))
		}
		line += int64(bytes.Count(text, []byte{f.LineEnd}))
	}
	return 0
}
