package text

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
)

// A trial is one whole reading of a file's first lines: a syntax, the rows that it gives, and the line at which the table begins.
type trial struct {
	Syntax
	rows []trialRow
	// agreeing is how many have the Width, which is the commonest.
	agreeing int
	// unclosed is the flaw of a quote at which the rows end early.
	unclosed error
	// dropped counts the lines above the table. doubt asks whether one of them is of it after all.
	dropped int
	doubt   error
}

type trialRow struct {
	at, next  int
	cells     []string
	isComment bool
	// misquoted is the flaw of a quote that is out of place.
	misquoted error
}

func (r trialRow) blanks() int {
	return len(r.cells) - len(slices.DeleteFunc(slices.Clone(r.cells), func(cell string) bool { return cell == "" }))
}

// filled returns the number of its cells up to the last that is not empty.
func (r trialRow) filled() int {
	n := len(r.cells)
	for n > 0 && strings.TrimSpace(r.cells[n-1]) == "" {
		n--
	}
	return n
}

// try reads the first rows from an offset on. Its error is one that no other syntax would mend.
func (c *cutter) try(s Syntax, o *Options, from int) (*trial, error) {
	const mostRows, mostBytes, leastRows = 2048, 48 << 10, 8
	t, widths := &trial{Syntax: s}, map[int]int{}
	c.Syntax, c.unquoted = s, 0
	for at, counted := from, 0; counted < leastRows || counted < mostRows && at-from < mostBytes; {
		row, next, err := c.row(at)
		if errors.Is(err, ErrEnd) {
			break
		} else if t.unclosed = err; err != nil && s.Quote != 0 && unlessFlaw(err) == nil {
			break
		} else if err != nil {
			return nil, err
		}
		line := row.of(c.text)
		if at = next; len(bytes.Trim(line, " ")) == 0 || counted > 0 && c.isComment(line) {
			continue
		}
		r := c.trialRow(row, next)
		if len(r.cells) > mostCells {
			return nil, flawAt(r.at, "the row has more than %d cells, which is the limit", mostCells)
		}
		if t.rows = append(t.rows, r); r.isComment && counted == 0 {
			if from = at; len(t.rows) > mostCells && !c.isComment(line) {
				return nil, flawAt(r.at, "more than %d lines begin with #: if they are comments, %s", mostCells, advise("comment=#"))
			} else if len(t.rows) > mostCells {
				t.rows = append(t.rows[:0], r)
			}
			continue
		}
		counted++
		if widths[len(r.cells)]++; cmp.Or(widths[len(r.cells)]-t.agreeing, len(r.cells)-t.Width) > 0 {
			t.Width, t.agreeing = len(r.cells), widths[len(r.cells)]
		}
	}
	if t.Width == 0 && len(t.rows) > 0 { // A header that begins like a comment may be all that there is.
		t.Width, t.agreeing = len(t.rows[len(t.rows)-1].cells), 1
	}
	t.doubt = (&preamble{trial: t, c: c, o: o}).drop()
	return t, nil
}

func (c *cutter) trialRow(row extent, next int) trialRow {
	line := bytes.Clone(row.of(c.text))
	r := trialRow{at: int(row.from), next: next, isComment: c.isComment(line)}
	cells, err := c.splitQuoted(nil, line, extent{0, int32(len(line))})
	if c.isDump() {
		c.undoEscapes(cells, line)
	}
	r.cells = make([]string, len(cells), len(cells)+1)
	for i, cell := range cells {
		r.cells[i] = string(cell.of(line))
	}
	if f, is := errors.AsType[*flaw](err); is {
		r.cells, r.misquoted = append(r.cells, string(line[f.at:])), &flaw{r.at + f.at, f.cause}
	}
	r.isComment = r.isComment || strings.HasPrefix(r.cells[0], "#")
	return r
}

// misquoted returns the flaw of the table's first quote that is out of place, or nil.
func (t *trial) misquoted() error {
	for _, r := range t.rows {
		if r.misquoted != nil {
			return r.misquoted
		}
	}
	return t.unclosed
}

// isRagged reports whether a row of the table has too few cells or too many.
func (t *trial) isRagged() bool {
	return slices.ContainsFunc(t.rows, func(r trialRow) bool { return len(r.cells) != t.Width && !t.endsInDelimiter(r) })
}

func (t *trial) endsInDelimiter(r trialRow) bool {
	return len(r.cells) == t.Width+1 && r.cells[t.Width] == ""
}

// isSound reports whether it gives a table with no flaw and no doubt.
func (t *trial) isSound() bool { return t.doubt == nil && t.misquoted() == nil && !t.isRagged() }

// wrapped counts the cells that begin and end with a character which is not its quote.
func (t *trial) wrapped(in byte) (n int) {
	for _, r := range t.rows {
		for _, cell := range r.cells {
			if cell = strings.Trim(cell, " "); len(cell) > 1 && cell[0] == in && cell[len(cell)-1] == in {
				n++
			}
		}
	}
	return n
}

// numerals counts the bytes of the cells that have only numbers. A false delimiter joins those to words, or splits them at a comma.
func (t *trial) numerals() (n int) {
	for _, r := range t.rows {
		for _, cell := range r.cells {
			if strings.Trim(cell, "0123456789.,-:/ ") == "" {
				n += len(cell)
			}
		}
	}
	return n
}
