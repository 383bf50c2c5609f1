package text

// This file finds out how a CSV or TSV file is written. It passes over a line only if that is plainly no row. In doubt it names the option that decides.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
)

// A trial is the first rows of a file, as one syntax divides them.
type trial struct {
	Syntax
	rows []trialRow
	// agreeing is how many have the Width, which is the commonest. broken says that some quote is out of place.
	agreeing int
	broken   bool
}

type trialRow struct {
	at, next int
	cells    []string
}

func (r trialRow) isComment() bool { return strings.HasPrefix(r.cells[0], "#") }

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

// try reads the first rows from an offset on. Its error is the store's.
func (c *cutter) try(s Syntax, from int) (*trial, error) {
	const mostRows, mostBytes, leastRows = 2048, 48 << 10, 8
	t, widths := &trial{Syntax: s}, map[int]int{}
	c.Syntax, c.unquoted = s, 0
	for at, counted := from, 0; counted < leastRows || counted < mostRows && at-from < mostBytes; {
		row, next, err := c.row(at)
		if err != nil {
			if unlessFlaw(err) != nil || s.Quote == 0 && !errors.Is(err, ErrEnd) {
				return nil, err
			}
			t.broken = t.broken || !errors.Is(err, ErrEnd)
			break
		}
		if line := row.of(c.text); len(bytes.Trim(line, " ")) == 0 || c.isComment(line) {
			at = next
			continue
		}
		line := bytes.Clone(row.of(c.text))
		cells, err := s.splitQuoted(nil, line, extent{0, int32(len(line))})
		if len(cells) > mostCells {
			return nil, flawAt(at, "the row has more than %d cells, which is the limit", mostCells)
		}
		r := trialRow{at: at, next: next, cells: make([]string, len(cells), len(cells)+1)}
		for i, cell := range cells {
			r.cells[i] = string(cell.of(line))
		}
		if err != nil {
			r.cells = append(r.cells, string(line))
		}
		if at, t.rows = next, append(t.rows, r); r.isComment() && counted == 0 {
			if from = at; len(t.rows) > mostCells {
				return nil, flawAt(r.at, "more than %d lines begin with #: if they are comments, %s", mostCells, advise("comment=#"))
			}
			continue
		}
		t.broken, counted = t.broken || err != nil, counted+1
		if widths[len(r.cells)]++; cmp.Or(widths[len(r.cells)]-t.agreeing, len(r.cells)-t.Width) > 0 {
			t.Width, t.agreeing = len(r.cells), widths[len(r.cells)]
		}
	}
	if t.Width == 0 && len(t.rows) > 0 { // A header that begins like a comment may be all that there is.
		t.Width, t.agreeing = len(t.rows[len(t.rows)-1].cells), 1
	}
	return t, nil
}

// tryQuotes returns the trial of a delimiter with the usual quotes, unless other ones suit the text better.
func (c *cutter) tryQuotes(s Syntax, o *Options, from int) (best *trial, _ error) {
	ways := [][2]byte{{'"', '"'}, {'"', '\\'}, {'\'', '\''}, {0, 0}}
	if o.quote != nil {
		ways = [][2]byte{{*o.quote, *o.quote}, {*o.quote, '\\'}}
	}
	for _, way := range ways {
		s.Quote, s.Escape = way[0], way[1]
		if best != nil && (s.Quote != 0 && bytes.IndexByte(c.text[from:], s.Escape) < 0 || s.Quote == 0 && c.Format == CSV) {
			continue // A CSV file with a stray quote is more likely cut or damaged.
		}
		t, err := c.try(s, from)
		if err != nil {
			return nil, err
		}
		if best == nil || !t.broken && (best.broken && s.Quote != '\'' || t.agreeing > best.agreeing) {
			best = t
		}
		if !best.broken && best.agreeing == len(best.rows) {
			break
		}
	}
	return best, nil
}

// tryDelimiters returns the trial in which the most rows agree on having several cells, or else one with a single column.
func (c *cutter) tryDelimiters(o *Options, from int) (best *trial, _ error) {
	delimiters := map[Format]string{CSV: ",\t;|", TSV: "\t,;|"}[c.Format]
	if o.delimiter != nil {
		delimiters = string(*o.delimiter)
	}
	s := Syntax{LineEnd: c.LineEnd, Comment: o.comment, Null: o.null, Empty: o.empty}
	for _, s.Delimiter = range []byte(delimiters) {
		if best != nil && (bytes.IndexByte(c.text[from:], s.Delimiter) < 0 || c.Format == TSV && best.Width > 1) {
			continue
		}
		t, err := c.tryQuotes(s, o, from)
		if err != nil {
			return nil, err
		}
		if best == nil || t.Width > 1 && !t.broken && (c.Format == CSV || len(t.rows[0].cells) == t.Width) &&
			(best.Width == 1 || best.broken || cmp.Or(t.agreeing-best.agreeing, t.Width-best.Width) > 0) {
			best = t
		}
	}
	return best, nil
}

func beginDelimited(c *cutter, l *Layout, o *Options) (observer, error) {
	from, err := c.at, error(nil)
	for line := 0; o.skip != nil && line < *o.skip && err == nil; line++ {
		_, from, err = c.line(from)
	}
	if err != nil && !errors.Is(err, ErrEnd) {
		return nil, err
	}
	t, err := c.tryDelimiters(o, from)
	if err != nil {
		return nil, err
	}
	if c.Syntax, c.unquoted = t.Syntax, 0; len(t.rows) == 0 {
		if _, _, err := c.row(from); err != nil && !errors.Is(err, ErrEnd) {
			return nil, err
		}
		return nil, &Error{File: c.URL, Cause: errors.New("it is empty, as a failed export leaves a file: remove it, or write it again")}
	}
	titled := false
	if o.skip == nil {
		if titled, err = t.dropPreamble(c.text); err != nil {
			return nil, err
		}
	}
	t.allowLastDelimiter()
	first := t.rows[0]
	l.Syntax, l.Names, l.NamesAt, c.at = t.Syntax, o.names, -1, first.at
	if len(o.names) > l.Width {
		return nil, flawAt(first.at, "%d names are given, but the rows have %d cells", len(o.names), l.Width)
	}
	if len(first.cells) != l.Width && len(t.rows) > 1 && !t.broken && first.filled() != l.Width {
		return nil, flawAt(first.at, "the first row has %d cells, and most have %d. If it is a title, %s. If it lacks a name, add &names=A,B,... to that",
			len(first.cells), l.Width, advise("skip=%d", bytes.Count(c.text[:first.next], []byte{l.LineEnd})))
	}
	// Whether the first row is a header shows only beside the types of the others.
	return &cellObserver{c: c, first: first, header: o.header, titled: titled}, nil
}

// dropPreamble drops the comments, the titles and the empty rows that come before the header, and reports whether there was a title.
func (t *trial) dropPreamble(text []byte) (titled bool, _ error) {
	for ; len(t.rows) > 1; t.rows = t.rows[1:] {
		row, next := t.rows[0], t.rows[1]
		switch isAlone := t.Width > 1 && row.filled() <= 1; {
		case row.isComment() && (len(row.cells) != t.Width || isAlone || strings.HasPrefix(row.cells[0], "##") || t.Width == 1 && strings.HasPrefix(row.cells[0], "# ")):
		case row.isComment() && strings.HasPrefix(row.cells[0], "# ") && (next.isComment() || t.isHeader(next, t.rows[2:])):
		case row.cells[0] == "sep=": // as spreadsheets write it
		case isAlone && (len(row.cells) == 1 || row.filled() == 0 || next.filled() == 0 || next.at > row.next):
			titled = true
		case isAlone && next.filled() > 1 && (t.Width > 2 || t.isHeader(next, t.rows[2:])):
			return false, flawAt(row.at, "the first row has only one value, as a title does. If it is one, %s, and otherwise #skip=0",
				advise("skip=%d", bytes.Count(text[:row.next], []byte{t.LineEnd})))
		case row.blanks() >= 2 && row.cells[0] != "" && next.blanks() == 0 && t.isHeader(next, t.rows[2:]):
			return false, flawAt(row.at, "the header seems to have two rows. To take the second, %s, and otherwise #skip=0", advise("skip=%d", bytes.Count(text[:row.next], []byte{t.LineEnd})))
		default:
			return titled, nil
		}
	}
	return titled, nil
}

// allowLastDelimiter narrows the rows by a cell that the first lacks, if it is empty in all others.
func (t *trial) allowLastDelimiter() {
	if len(t.rows[0].cells) == t.Width-1 && !slices.ContainsFunc(t.rows, func(r trialRow) bool { return r.filled() >= t.Width }) {
		t.Width--
	}
}

// cellKinds are the candidates for a cell.
const cellKinds = anyKind &^ (asInt32 | asUUID)

// isHeader reports whether a row has a value that does not fit the type of those below it.
func (t *trial) isHeader(row trialRow, below []trialRow) bool {
	columns := slices.Repeat([]kinds{anyKind}, t.Width)
	for _, r := range below {
		for i := 0; i < t.Width && len(r.cells) == t.Width; i++ {
			t.see(&columns[i], []byte(r.cells[i]))
		}
	}
	return t.misfits(row, columns)
}

func (s *Syntax) see(column *kinds, cell []byte) {
	if *column != asString && !s.isNull(cell) {
		*column = (*column & cellKinds).fitting(cell)
	}
}

func (s *Syntax) misfits(row trialRow, columns []kinds) bool {
	for i, cell := range row.cells[:min(len(row.cells), len(columns))] {
		k := columns[i]
		if s.see(&k, []byte(cell)); columns[i] != anyKind && columns[i] != asString && k == asString {
			return true
		}
	}
	return false
}

// A cellObserver learns the types of a file's cells. The first row that it sees may be the header.
type cellObserver struct {
	c      *cutter
	first  trialRow
	header *bool
	titled bool
	// columns is nil until then.
	columns []kinds
	cells   []extent
}

func (o *cellObserver) observe(text []byte, rows []extent) (shown *shape, err error) {
	l, isHead := o.c.Layout, o.columns == nil
	columns := slices.Clone(o.columns)
	if isHead {
		columns = slices.Repeat([]kinds{anyKind}, l.Width)
		if len(rows) > 0 && int(rows[0].from) == o.first.at {
			rows = rows[1:]
		}
	}
	hasNull := make([]bool, l.Width)
	for _, row := range rows {
		isEmpty := l.isEmpty(row.of(text))
		if o.cells, err = l.splitAll(o.cells[:0], text, []extent{row}); err != nil {
			return nil, err
		}
		for i, cell := range o.cells {
			if hasNull[i] = hasNull[i] || cell.from == cell.to && !isEmpty; isHead || columns[i] != anyKind { // A column that is empty at first has strings.
				l.see(&columns[i], cell.of(text))
			}
		}
	}
	if isHead && l.Empty == "" && !slices.Contains(hasNull, false) { // Where each value may be missing, all may be.
		l.Empty = keepEmpty
	}
	if isHead {
		if err := o.decide(columns); err != nil {
			return nil, err
		}
	}
	shown = &shape{form: columnar.Struct}
	for i, name := range o.c.names {
		shown.member(name).kinds = columns[i]
	}
	return shown, nil
}

// decide takes the first row for a header, as DuckDB does, if it does not fit the others' types, or if it and they have only strings.
func (o *cellObserver) decide(columns []kinds) error {
	l, with := o.c.Layout, slices.Clone(columns)
	for i, cell := range o.first.cells[:min(len(o.first.cells), l.Width)] {
		l.see(&with[i], []byte(cell))
	}
	isHeader := l.misfits(o.first, columns) || !slices.ContainsFunc(with, func(k kinds) bool { return k != asString && k != anyKind })
	switch {
	case o.header != nil:
		isHeader = *o.header
	case o.titled && !isHeader:
		return flawAt(o.first.at, "the lines before this one are no rows, and it is no header. To leave them out, %s", advise("header=false"))
	}
	if !isHeader {
		l.Header, o.columns, o.c.names = int64(o.first.at), with, l.cellNames(l.Names)
		copy(columns, with)
		return nil
	}
	l.Header, l.NamesAt, o.columns, o.c.names = int64(o.first.next), int64(o.first.at), columns, l.cellNames(l.Names)
	if l.Names == nil {
		o.c.names = l.cellNames(trimmed(o.first.cells))
	}
	return nil
}

func trimmed(cells []string) (names []string) {
	for _, cell := range cells {
		names = append(names, strings.TrimSpace(cell))
	}
	return names
}

// checkHeaders refuses files of which only some seem to have a header. It is likely that one is judged wrongly, and that would lose or add a row.
func checkHeaders(files []*Summary) error {
	for _, f := range files {
		if with, without := f, files[0]; with.NamesAt < 0 != (without.NamesAt < 0) {
			if with.NamesAt < 0 {
				with, without = without, with
			}
			return fmt.Errorf("%s seems to have a header, and %s none: %s, or #header=false", with.url, without.url, advise("header=true"))
		}
	}
	return nil
}
