package text

import (
	"errors"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/lazy"
)

// A likeness is what a row seems to be, by the types of those below it.
type likeness uint8

const (
	likeAny    likeness = iota // They have only text.
	likeRow                    // It fits them.
	likeBoth                   // It fits some.
	likeHeader                 // It fits none.
)

// isOpen reports whether it proves nothing.
func (l likeness) isOpen() bool { return l == likeAny || l == likeBoth }

// placeholders prove nothing about a type. Columns of numbers have the other chromosomes, and marks of a missing value. T is a base as often as a truth.
var placeholders = strings.Fields(`X Y M MT T F NA N/A n/a na NULL null None <NA> . - ? \N #N/A`)

// likeness judges one of its rows.
func (t *trial) likeness(row int) likeness {
	see := func(column kinds, cell string) kinds {
		if column != asString && !slices.Contains(placeholders, strings.TrimSpace(cell)) {
			t.see(&column, []byte(cell))
		}
		return column
	}
	columns := slices.Repeat([]kinds{anyKind}, t.Width)
	for _, r := range t.rows[row+1:] {
		for i := 0; i < t.Width && (len(r.cells) == t.Width || t.endsInDelimiter(r)); i++ {
			columns[i] = see(columns[i], r.cells[i])
		}
	}
	var fits, misfits bool
	for i, cell := range t.rows[row].cells[:min(len(t.rows[row].cells), t.Width)] {
		if isTyped := columns[i] != anyKind && columns[i] != asString; see(anyKind, cell) != anyKind && (isTyped || row == len(t.rows)-1) {
			with := see(columns[i], cell)
			fits, misfits = fits || with != asString, misfits || isTyped && with == asString
		}
	}
	return map[[2]bool]likeness{{true, false}: likeRow, {true, true}: likeBoth, {false, true}: likeHeader}[[2]bool{fits, misfits}]
}

var digitRun = lazy.Compile(`\d+`)

// recurs reports whether a cell of its first row seems one of its column's values: it comes again, or they all differ only in numbers, as ids do.
func (t *trial) recurs() bool {
	for i, first := range t.rows[0].cells {
		stem, isSeries := digitRun().ReplaceAllString(first, "0"), len(t.rows) > 1
		for _, r := range t.rows[1:] {
			if i < len(r.cells) && r.cells[i] == first && first != "" {
				return true
			}
			isSeries = isSeries && first != "" && i < len(r.cells) && digitRun().ReplaceAllString(r.cells[i], "0") == stem
		}
		if isSeries {
			return true
		}
	}
	return false
}

// isValue reports whether a cell is more than text. A row with no such cell is not like others, and that is quick to see.
func isValue(cell string) bool { return cellKinds.fitting([]byte(cell)) != asString }

// cellKinds are the candidates for a cell.
const cellKinds = anyKind &^ (asInt32 | asUUID)

func (s *Syntax) see(column *kinds, cell []byte) {
	if *column != asString && !s.isNull(cell) {
		*column = (*column & cellKinds).fitting(cell)
	}
}

// A cellObserver learns the types of a file's cells. The first row that it sees may be the header.
type cellObserver struct {
	c      *cutter
	trial  *trial
	header *bool
	// columns is nil until then.
	columns []kinds
	cells   []extent
}

func (o *cellObserver) observe(text []byte, rows []extent) (shown *shape, err error) {
	l, isHead := o.c.Layout, o.columns == nil
	columns := slices.Clone(o.columns)
	if o.c.habits.see(&l.Syntax, text, rows); isHead {
		columns = slices.Repeat([]kinds{anyKind}, l.Width)
		if len(rows) > 0 && int(rows[0].from) == o.trial.rows[0].at {
			rows = rows[1:]
		}
	}
	hasNull := make([]bool, l.Width)
	for _, row := range rows {
		isEmpty := l.isEmpty(row.of(text))
		if o.cells, err = l.splitAll(o.cells[:0], text, []extent{row}); err != nil {
			o.c.habits.escapedQuotes = o.c.habits.escapedQuotes || errors.Is(err, errEscapedQuote)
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
// It asks if only placeholders make it so, or if its strings are like theirs.
func (o *cellObserver) decide(columns []kinds) error {
	l, first, with, misfits := o.c.Layout, o.trial.rows[0], slices.Clone(columns), false
	for i, cell := range first.cells[:min(len(first.cells), l.Width)] {
		l.see(&with[i], []byte(cell))
		misfits = misfits || columns[i] != anyKind && columns[i] != asString && with[i] == asString
	}
	isHeader := misfits || !slices.ContainsFunc(with, func(k kinds) bool { return k != asString && k != anyKind })
	switch {
	case o.header != nil:
		isHeader = *o.header
	case isHeader && slices.ContainsFunc(first.cells, isValue) && !first.isComment && o.trial.likeness(0) == likeRow:
		return flawAt(first.at, "the first row may be a header, but has numbers where the others do: %s, or #header=true", advise("header=false"))
	case isHeader && !misfits && o.trial.recurs():
		return flawAt(first.at, "the first row may be a header, but is like the rows below it: %s, or #header=true", advise("header=false"))
	}
	if !isHeader {
		l.Header, o.columns, o.c.names = int64(first.at), with, l.cellNames(l.Names)
		copy(columns, with)
		return nil
	}
	header := trimmed(first.cells)
	l.Header, l.NamesAt, o.columns = int64(first.next), int64(first.at), columns
	o.c.names, o.c.isHeaderGuessed = l.cellNames(slices.Concat(l.Names, header[min(len(l.Names), len(header)):])), o.header == nil && !misfits
	if l.Names != nil {
		l.Names = o.c.names
	}
	return nil
}

func trimmed(cells []string) (names []string) {
	for _, cell := range cells {
		names = append(names, strings.TrimSpace(cell))
	}
	return names
}
