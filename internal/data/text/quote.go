package text

// A line end within quotes ends no row, and a reader that begins in the middle of a file does not know whether it is within quotes.
// So it reads on both ways. In a valid file the true way never fails, and the false one nearly always does at the first quote. If neither fails, the
// reader goes through the file from its start. In a file that is not valid the true way may fail, so the reader of the range before checks the choice.

import (
	"bytes"
	"errors"
)

// hasQuote reports whether a line has one. The lines between two drops must be asked about in order.
func (c *cutter) hasQuote(line extent) bool {
	if int(line.to) <= c.unquoted {
		return false
	}
	from := max(int(line.from), c.unquoted)
	next := bytes.IndexByte(c.text[from:], c.Quote)
	if c.unquoted = from + next; next < 0 {
		c.unquoted = len(c.text)
	}
	return c.unquoted < int(line.to)
}

// opens reports whether the quote at an offset begins a cell of the row that begins at another. Spaces may come before it.
func (s *Syntax) opens(text []byte, row, at int) bool {
	for at > row && text[at-1] == ' ' && s.Delimiter != ' ' {
		at--
	}
	return at == row || text[at-1] == s.Delimiter
}

// closing returns the offset of the quote that ends a value which goes on at some offset, or -1. It may be the first of a pair if it is the last byte.
func (s *Syntax) closing(text []byte, from int) int {
	for start := from; ; {
		next := bytes.IndexByte(text[from:], s.Quote)
		if next < 0 {
			return -1
		}
		at := from + next
		if from = at + 1; s.Escape == s.Quote {
			if from == len(text) || text[from] != s.Quote {
				return at
			}
			from++
		} else if escapes := at - start - len(bytes.TrimRight(text[start:at], string(s.Escape))); escapes%2 == 0 {
			return at
		}
	}
}

// quotedRowEnd returns the offset of the line end that ends a row. It goes on from an offset, which may be within quotes.
func (c *cutter) quotedRowEnd(row, at int, within bool) (int, error) {
	end, err := c.lineEnd(row, at)
	for err == nil {
		if !within {
			next := bytes.IndexByte(c.text[at:end], c.Quote)
			if next < 0 {
				break
			}
			within, at = c.opens(c.text, row, at+next), at+next+1
			continue
		}
		closing := c.closing(c.text[:end], at)
		if closing < 0 {
			if closing, err = c.closingLater(at); err == nil {
				end, err = c.lineEnd(row, closing)
			}
		}
		within, at = false, closing+1
	}
	return end, err
}

// closingLater is closing for a value that has a line end.
func (c *cutter) closingLater(from int) (int, error) {
	for {
		text := c.text[:min(len(c.text), from+longestQuoted+2)]
		closing := c.closing(text, from)
		switch {
		case closing >= 0 && closing <= from+longestQuoted && (closing+1 < len(text) || c.ended):
			return closing, nil
		case c.ended || len(text) == from+longestQuoted+2:
			line, _, _ := bytes.Cut(text[from:], []byte{c.LineEnd})
			return 0, flawAt(from, "a quote is not closed, or not within %d MiB, which is the limit for a value of several lines. %w", longestQuoted>>20, c.quoteAdvice(line))
		}
		if err := c.hold(min(len(text)+max(len(text)-from, 1), from+longestQuoted+2)); err != nil {
			return 0, err
		}
	}
}

// Each of these is a sentence that follows another.
var (
	errEscapedQuote = errors.New("If a backslash escapes a quote here, " + advise("escape=backslash"))
	errPlainQuote   = errors.New("If quotes are ordinary characters here, " + advise("quote=none"))
)

// quoteAdvice is for text whose quotes are out of place.
func (s *Syntax) quoteAdvice(text []byte) error {
	if s.mayEscapeQuote(text) {
		return errEscapedQuote
	}
	return errPlainQuote
}

func (s *Syntax) mayEscapeQuote(text []byte) bool {
	return s.Quote != 0 && s.Escape == s.Quote && bytes.Contains(text, []byte{'\\', s.Quote})
}

var errUnsure = errors.New("a line end may or may not be within quotes")

// rowAfter returns where the first row begins that follows a line end at or after an offset. It goes only by the text from there on.
func (c *cutter) rowAfter(offset int) (int, error) {
	end, err := c.lineEnd(offset, offset)
	outside := min(end+1, len(c.text))
	if err != nil || c.Quote == 0 || end == len(c.text) {
		return outside, err
	}
	defer func() { c.unquoted = 0 }()
	inside, valid, err := c.readsAsQuoted(outside)
	if err != nil || !valid {
		return outside, err
	}
	if valid, err = c.readsAsRows(outside, inside); err == nil && valid {
		err = errUnsure
	}
	return inside, err
}

// readsAsQuoted reports whether the text is valid if an offset is within quotes, and returns where the next row then begins.
func (c *cutter) readsAsQuoted(from int) (next int, valid bool, _ error) {
	end, err := c.quotedRowEnd(from, from, true)
	if err != nil {
		return 0, false, unlessFlaw(err)
	}
	rest := append([]byte{c.Quote}, c.trimmed(from, end).of(c.text)...)
	if cells, err := c.splitQuoted(nil, rest, extent{0, int32(len(rest))}); err != nil || len(cells) > c.Width+1 {
		return 0, false, nil
	}
	next = min(end+1, len(c.text))
	valid, err = c.readsAsRows(next, next)
	return next, valid, err
}

// readsAsRows reports whether the text is valid if a row begins at an offset, as far as some rows beyond another.
func (c *cutter) readsAsRows(from, beyond int) (bool, error) {
	const witnesses = 32
	var cells []extent
	c.unquoted = 0
	for seen := 0; seen < witnesses; {
		row, next, err := c.row(from)
		if err != nil {
			return errors.Is(err, ErrEnd), unlessFlaw(err)
		}
		if line := bytes.Clone(row.of(c.text)); c.isRow(line) {
			if cells, err = c.split(cells[:0], line, extent{0, int32(len(line))}, true); err != nil {
				return false, nil
			}
		}
		if from = next; from > beyond {
			seen++
		}
	}
	return true, nil
}

func unlessFlaw(err error) error {
	if _, is := errors.AsType[*flaw](err); is || errors.Is(err, ErrEnd) {
		return nil
	}
	return err
}

// splitQuoted appends a row's cells, without their quotes. It undoes escapes in place. It stops once they are too many.
func (s *Syntax) splitQuoted(cells []extent, text []byte, row extent) ([]extent, error) {
	text = text[:row.to]
	for at, limit := int(row.from), len(cells)+max(s.Width, mostCells)+2; len(cells) < limit; at++ {
		first := s.afterSpaces(text, at)
		if first == len(text) || text[first] != s.Quote || s.Quote == 0 {
			from := at
			for at < len(text) && text[at] != s.Delimiter {
				at++
			}
			cells = append(cells, extent{int32(from), int32(at)})
		} else {
			closing := s.closing(text, first+1)
			if at = s.afterSpaces(text, closing+1); closing < 0 || at < len(text) && text[at] != s.Delimiter {
				return cells, flawAt(first, "a quoted value has more text after its closing quote. %w", s.quoteAdvice(text[first:]))
			}
			cells = append(cells, extent{int32(first + 1), int32(first + 1 + s.unescape(text[first+1:closing]))})
		}
		if at == len(text) {
			break
		}
	}
	return cells, nil
}

func (s *Syntax) afterSpaces(text []byte, at int) int {
	for at < len(text) && text[at] == ' ' && s.Delimiter != ' ' {
		at++
	}
	return at
}

// unescape returns the new length of a value.
func (s *Syntax) unescape(value []byte) int {
	n := bytes.IndexByte(value, s.Escape)
	if n < 0 {
		return len(value)
	}
	for at := n; at < len(value); at, n = at+1, n+1 {
		if value[at] == s.Escape && at+1 < len(value) && (value[at+1] == s.Quote || value[at+1] == s.Escape) {
			at++
		}
		value[n] = value[at]
	}
	return n
}

// dumpEscapes has what a backslash and another character stand for in a dump.
var dumpEscapes = [256]byte{'\\': '\\', 't': '\t', 'n': '\n', 'r': '\r'}

// isDump reports whether its cells have those.
func (s *Syntax) isDump() bool { return s.Quote == 0 && s.Escape != 0 }

// undoEscapes undoes those of a dump in place. A NULL becomes empty.
func (s *Syntax) undoEscapes(cells []extent, text []byte) {
	for i := range cells {
		value, n := cells[i].of(text), 0
		if bytes.IndexByte(value, s.Escape) < 0 {
			continue
		} else if string(value) == dumpNull {
			value = nil
		}
		for at := 0; at < len(value); at, n = at+1, n+1 {
			b := value[at]
			if b == s.Escape && at+1 < len(value) && dumpEscapes[value[at+1]] != 0 {
				at, b = at+1, dumpEscapes[value[at+1]]
			}
			value[n] = b
		}
		cells[i].to = cells[i].from + int32(n)
	}
}
