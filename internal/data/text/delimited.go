package text

import (
	"bytes"
	"fmt"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// delimited is the parser of rows that have a cell for each column. It finds the cells of some rows, and then fills one column after another.
type delimited struct {
	*Syntax
	columns []*column
	// cellOf has the cell of each column, or -1 if the file lacks it.
	cellOf     []int
	cells      []extent
	format     Format
	attributes attributes
}

func newDelimited(f *File, fields []*column) parser {
	d, places := &delimited{Syntax: &f.Syntax, format: f.Format, columns: wanted(fields)}, make(map[string]int, len(f.names))
	for cell, name := range f.names {
		places[columnar.LowerName(name)] = cell + 1
	}
	for _, c := range d.columns {
		d.cellOf = append(d.cellOf, places[columnar.LowerName(c.name)]-1)
	}
	return d
}

func (d *delimited) parse(text []byte, rows []extent) (err error) {
	if d.cells, err = d.splitAll(d.cells[:0], text, rows); err != nil {
		return err
	}
	if at := slices.IndexFunc(rows, func(row extent) bool { return d.Empty == "" && d.isEmpty(row.of(text)) }); at >= 0 {
		return flawAt(rows[at].from, "the row has only delimiters, as a spreadsheet's empty rows do: %s, or #empty=keep for a row of NULLs", advise("empty=skip"))
	}
	for i, c := range d.columns {
		switch cell := d.cellOf[i]; {
		case cell < 0:
			for range rows {
				c.null(0)
			}
		case c.form != columnar.Value || d.format == GFF3 && cell < attributesCell && c.scalar == nil:
			err = d.addEach(c, text, d.cells[cell:], len(rows))
		case c.scalar == nil:
			before := len(c.out.Data)
			if d.addStrings(c.out, text, d.cells[cell:], rows); d.MayBeDump && bytes.IndexByte(c.out.Data[before:], '\\') >= 0 {
				err = d.checkNoDump(text, d.cells[cell:])
			}
		default:
			err = d.addScalars(c, text, d.cells[cell:], len(rows))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

const keepEmpty, skipEmpty = "keep", "skip"

// isEmpty reports whether a row has only delimiters.
func (s *Syntax) isEmpty(row []byte) bool {
	return len(row) > 0 && row[0] == s.Delimiter && mem.Count(row, s.Delimiter) == len(row)
}

// isPadding reports whether a line has only spaces, and is too short for a row, or is empty and to be skipped.
func isPadding(c *cutter, line []byte) bool {
	return c.Width > 1 && c.Delimiter != ' ' && line[0] == ' ' && mem.Count(line, ' ') == len(line) || c.Empty == skipEmpty && c.isEmpty(line)
}

func (s *Syntax) isNull(cell []byte) bool { return len(cell) == 0 || string(cell) == s.Null }

// addStrings takes the first of each row's cells.
func (d *delimited) addStrings(out *columnar.Column, text []byte, cells, rows []extent) {
	levels, offsets, at := mem.Extend(&out.Def, len(rows)), mem.Extend(&out.Offsets, len(rows)), len(out.Data)
	data := mem.Grow(out.Data, int(rows[len(rows)-1].to-rows[0].from)+mem.ShortValue)
	data = data[:cap(data)]
	for i := range levels {
		cell := cells[i*d.Width]
		if levels[i] = 0; !d.isNull(cell.of(text)) {
			mem.CopyValue(data[at:], text[cell.from:], int(cell.to-cell.from))
			levels[i], at = 1, at+int(cell.to-cell.from)
		}
		offsets[i] = at
	}
	out.Data = data[:at]
}

func (d *delimited) addScalars(c *column, text []byte, cells []extent, rows int) error {
	width := c.leaf.Width
	levels, slots := mem.Extend(&c.out.Def, rows), mem.Extend(&c.out.Data, rows*width)
	takesShort := c.leaf.Kind == columnar.Int && width == 8 && (d.Null == "" || d.Null[0]-'0' > 9)
	for i := range levels {
		cell, slot := cells[i*d.Width], slots[i*width:][:width]
		if takesShort && int(cell.from)+8 <= len(text) {
			length, n := leadingDigits(little.Uint64(text[cell.from:]))
			if length == cell.to-cell.from && length > 0 && (text[cell.from] != '0' || length == 1) {
				levels[i] = 1
				little.PutUint64(slot, n)
				continue
			}
		}
		if value := cell.of(text); d.isNull(value) {
			levels[i] = 0
			clear(slot)
		} else if levels[i] = 1; !c.scalar(slot, value) {
			return placed(cell.from, c.misfit(value))
		}
	}
	return nil
}

// addEach is for the columns whose cells take more than that: attributes, lists, which may end in a comma, and strings with escapes.
func (d *delimited) addEach(c *column, text []byte, cells []extent, rows int) (err error) {
	for i := range rows {
		cell := cells[i*d.Width]
		switch value := cell.of(text); {
		case d.isNull(value):
			c.null(0)
		case c.form == columnar.Map:
			err = d.attributes.add(c, value, d.format)
		case c.form == columnar.List:
			err = c.addDotted(bytes.TrimSuffix(value, []byte{','}), ',', 0)
		default:
			err = c.add(unescaped(value), 0)
		}
		if err != nil {
			return placed(cell.from, err)
		}
	}
	return nil
}

// splitAll appends the cells of some rows.
func (s *Syntax) splitAll(cells []extent, text []byte, rows []extent) (_ []extent, err error) {
	quoted := s.Quote != 0 && len(rows) > 0 && bytes.IndexByte(text[rows[0].from:rows[len(rows)-1].to], s.Quote) >= 0
	for i := 0; i < len(rows) && err == nil; i++ {
		cells, err = s.split(cells, text, rows[i], quoted && bytes.IndexByte(rows[i].of(text), s.Quote) >= 0)
	}
	return cells, err
}

// split appends the cells of a row, which must be as many as the file's Width. It may have a delimiter after the last.
func (s *Syntax) split(cells []extent, text []byte, row extent, quoted bool) (_ []extent, err error) {
	first := len(cells)
	if quoted {
		cells, err = s.splitQuoted(cells, text, row)
	} else {
		cells = s.splitPlain(cells, text, row, s.Width+2)
	}
	n, last := len(cells)-first, len(cells)-1
	switch {
	case err != nil:
		return cells, err
	case n == s.Width, n == s.Width+1 && cells[last].from == row.to:
		if cells = cells[:first+s.Width]; s.Guess != "" {
			err = s.checkGuess(cells[first:], text)
		}
		if err == nil && s.isDump() {
			s.undoEscapes(cells[first:], text)
		}
		return cells, err
	case s.mayEscapeQuote(row.of(text)):
		return cells, flawAt(row.from, "the row does not have the %d cells of the others. %w", s.Width, errEscapedQuote)
	case n > s.Width:
		return cells, flawAt(row.from, "the row has more cells than the %d of the others: %q", s.Width, brief(row.of(text)))
	case text[row.from] == '#' && s.Comment == "":
		return cells, flawAt(row.from, "the row has %d of %d cells: %q. If it is a comment, %s", n, s.Width, brief(row.of(text)), advise("comment=#"))
	}
	return cells, flawAt(row.from, "the row has %d of %d cells: %q", n, s.Width, brief(row.of(text)))
}

// splitPlain appends the cells of a row that has no quotes. It may stop once there are so many.
func (s *Syntax) splitPlain(cells []extent, text []byte, row extent, most int) []extent {
	if !s.Runs {
		return splitAt(cells, text, row, s.Delimiter, s.Delimiter, most)
	}
	for at, limit := row.from, len(cells)+most; at < row.to && len(cells) < limit; at++ {
		from := at
		for at < row.to && text[at] > ' ' {
			at++
		}
		if at > from {
			cells = append(cells, extent{from, at})
		}
	}
	return cells
}

// readNames returns the names in the row that begins at an offset.
func (c *cutter) readNames(at int) ([]string, error) {
	row, _, err := c.line(at)
	if err == nil && c.Quote != 0 {
		var end int
		end, err = c.quotedRowEnd(at, at, false)
		row = c.trimmed(at, end)
	}
	if err != nil {
		return nil, err
	}
	if err := checkEncoding(c.text, row); err != nil {
		return nil, err
	}
	line := bytes.Clone(row.of(c.text))
	cells, err := c.split(nil, line, extent{0, int32(len(line))}, c.Quote != 0)
	names := make([]string, len(cells))
	for i, cell := range cells {
		names[i] = string(cell.of(line))
	}
	if c.Format != VCF {
		names = c.cellNames(trimmed(names))
	}
	return names, placed(at, err)
}

// cellNames gives each cell a name of its own, as DuckDB does, from those that some have.
func (s *Syntax) cellNames(given []string) []string {
	names, taken, repeats := slices.Concat(given, make([]string, s.Width))[:s.Width], map[string]bool{}, map[string]int{}
	for i, name := range names {
		if name == "" {
			name = fmt.Sprintf("column%0*d", len(fmt.Sprint(s.Width-1)), i)
		}
		for key := columnar.LowerName(name); taken[key]; key = columnar.LowerName(name) {
			repeats[key]++
			name = fmt.Sprintf("%s_%d", name, repeats[key])
		}
		names[i], taken[columnar.LowerName(name)] = name, true
	}
	return names
}
