package text

import (
	"slices"
	"strings"

	"lockstep/internal/data/columnar/mem"
)

// A preamble is the comments, the titles and the empty rows that a trial has above its table. A line is dropped only if it is plainly no row and no header.
type preamble struct {
	*trial
	c *cutter
	o *Options
	// last is the line that was dropped last, if that is a comment by its # alone.
	last *trialRow
}

// drop takes it off the rows, and returns the doubt that is left, or nil.
func (p *preamble) drop() error {
	doubt := p.dropComments()
	if doubt == nil && p.o.skip == nil {
		doubt = p.dropTitles()
	}
	if len(p.rows) == 0 {
		p.Width = 0
	} else if p.lacksLastDelimiter(p.rows[0]) {
		p.Width--
	}
	return doubt
}

// lacksLastDelimiter reports whether a row lacks only a cell that is empty in all others.
func (p *preamble) lacksLastDelimiter(row trialRow) bool {
	return len(row.cells) == p.Width-1 && !slices.ContainsFunc(p.rows, func(r trialRow) bool { return r.filled() >= p.Width })
}

func (p *preamble) text(row trialRow) string {
	return strings.TrimSpace(string(p.c.text[row.at:row.next]))
}

// isProse reports whether a comment has several words, as a header seldom has.
func (p *preamble) isProse(row trialRow) bool {
	return strings.Contains(strings.TrimLeft(p.text(row), "# "), " ")
}

func (p *preamble) isStatedComment(row trialRow) bool {
	return p.c.isComment(p.c.text[row.at:row.next])
}

func (p *preamble) dropComments() error {
	for ; len(p.rows) > 0 && p.rows[0].isComment; p.rows = p.rows[1:] {
		row := p.rows[0]
		if p.isStatedComment(row) {
			if len(p.rows) > 1 && !p.isStatedComment(p.rows[1]) && p.o.header == nil && p.mayBeHeader(row) && !p.isProse(row) && p.likeness(1).isOpen() {
				return flawAt(row.at, "the header may be this comment, or the next line. If it is this, %s, and otherwise #header=true", advise("header=false&names=A,B,..."))
			}
			continue
		}
		if len(p.rows) == 1 || p.o.skip != nil {
			break
		}
		switch p.roleOf(row, p.rows[1]) {
		case ofTable:
			return nil
		case eitherRole:
			return flawAt(row.at, "the line may be a comment, or begin the table. If it is a comment, %s, and otherwise #skip=%d",
				advise("skip=%d", p.c.linesBefore(row.next)), p.c.linesBefore(row.at))
		}
		p.dropped, p.last = p.dropped+1, &row
	}
	return nil
}

func (p *preamble) mayBeHeader(row trialRow) bool {
	return len(row.cells) == p.Width || row.filled() == p.Width || p.lacksLastDelimiter(row)
}

// A role is what a line is that begins with #.
type role uint8

const (
	ofComment role = iota
	ofTable
	eitherRole
)

// roleOf judges the first of the rows. Headers are written as #id, as "# id" by numpy, and seldom as ##id.
func (p *preamble) roleOf(row, next trialRow) role {
	isDouble, isSpaced := strings.HasPrefix(row.cells[0], "##"), strings.HasPrefix(row.cells[0], "# ") || row.cells[0] == "#" && p.Width == 1
	isPadded, isProse := p.Width > 1 && row.filled() <= 1, p.isProse(row)
	lacksRowName := p.Width > 2 && len(row.cells) == p.Width-1 && !isProse
	if !p.mayBeHeader(row) && !lacksRowName || next.isComment && (isDouble || isSpaced || isPadded || lacksRowName) {
		return ofComment
	}
	if p.o.header != nil && !*p.o.header {
		return eitherRole
	}
	below := p.likeness(1)
	switch {
	case !p.mayBeHeader(row):
		return choose(below == likeAny, eitherRole, ofComment)
	case isPadded:
		return choose(below == likeHeader || below != likeRow && (isProse || p.Width > 2), ofComment, eitherRole)
	case !isDouble && !isSpaced:
		return choose(below == likeHeader, eitherRole, ofTable)
	case below == likeHeader:
		return choose(isDouble || isProse || p.Width == 1, ofComment, eitherRole)
	case below == likeRow:
		return choose(isProse && p.Width == 1, ofComment, ofTable)
	}
	return choose(below == likeAny && isSpaced && !isProse && p.Width > 1, ofTable, eitherRole)
}

func choose(first bool, a, b role) role {
	if first {
		return a
	}
	return b
}

// dropTitles drops the lines with one value, the empty rows, and the comments between them.
func (p *preamble) dropTitles() error {
	titles, isApart := 0, false
	for ; len(p.rows) > 1; p.rows = p.rows[1:] {
		if err := p.dropComments(); err != nil || len(p.rows) < 2 {
			return err
		}
		row, next := p.rows[0], p.rows[1]
		isAlone, hasGap := p.Width > 1 && row.filled() <= 1, row.filled() == 0 || next.filled() == 0 || next.at > row.next
		if row.cells[0] == "sep=" { // as spreadsheets write it
			continue
		}
		if !isAlone || len(row.cells) > 1 && !hasGap || !hasGap && p.lacksLastDelimiter(row) {
			break
		}
		titles, isApart, p.dropped = titles+1, hasGap, p.dropped+1
	}
	if len(p.rows) == 0 {
		return nil
	}
	if err := p.checkFirstRow(); err != nil {
		return err
	} else if titles > 0 {
		return p.checkTitles(isApart)
	}
	return p.checkLastComment()
}

// checkFirstRow asks about one that is as wide as the others, but has too few values for a header.
func (p *preamble) checkFirstRow() error {
	if len(p.rows) < 2 || len(p.rows[0].cells) == 1 {
		return nil
	}
	row, next := p.rows[0], p.rows[1]
	skip, keep := advise("skip=%d", p.c.linesBefore(row.next)), p.c.linesBefore(row.at)
	switch {
	case row.filled() <= 1 && next.filled() > 1 && (p.Width > 2 || p.likeness(1) >= likeBoth):
		return flawAt(row.at, "the first row has only one value, as a title does. If it is one, %s, and otherwise #skip=%d", skip, keep)
	case row.blanks() >= 2 && row.cells[0] != "" && next.blanks() == 0 && p.likeness(1) >= likeBoth:
		return flawAt(row.at, "the header seems to have two rows. To take the second, %s, and otherwise #skip=%d", skip, keep)
	}
	return nil
}

// isSureDelimiter reports whether a user or the file's name has said it, or it is a tab, which values seldom have.
func (p *preamble) isSureDelimiter() bool {
	return p.o.delimiter != nil || p.Delimiter == '\t' || p.Delimiter == ',' && ParseName(p.c.URL).Suffix == "csv"
}

// checkLastComment asks if it may be the name of the file's one column, whose values have the delimiter, as A|G does.
func (p *preamble) checkLastComment() error {
	if p.last == nil || p.dropped > 1 || len(p.last.cells) > 1 || p.Width == 1 || p.isSureDelimiter() || p.likeness(0) >= likeBoth {
		return nil
	}
	if p.isProse(*p.last) && p.Delimiter != '|' && (p.likeness(0) == likeRow || !p.recurs()) {
		return nil
	}
	return p.askAboutOneCell()
}

// checkTitles asks unless the row below them is plainly the header. A title too may be the name of the file's one column.
// Or it is R's header for one column, which lacks a name for the row names.
func (p *preamble) checkTitles(isApart bool) error {
	like, isSure, isStated := p.likeness(0), p.isSureDelimiter(), p.o.header != nil
	isTitle := isApart && (isSure || p.Delimiter != '|') || isSure && isStated || p.Delimiter == '\t' && p.Width > 2
	switch {
	case like == likeHeader, like == likeBoth && isSure, isTitle && (isStated || like != likeRow && !p.recurs()):
		return nil
	case like == likeRow && (isSure || isTitle):
		return flawAt(p.rows[0].at, "the lines before this one are no rows, and it is no header. To leave them out, %s", advise("header=false"))
	}
	return p.askAboutOneCell()
}

func (p *preamble) askAboutOneCell() error {
	first := p.rows[0]
	return flawAt(first.at, "the line before this one has one cell, and this has %d. If that is a title or a comment, %s. "+
		"If it lacks a name, add &header=false&names=A,B,... to that. If the file has one column, add #%s",
		p.Width, advise("skip=%d", p.c.linesBefore(first.at)), delimOption("\t,"[mem.Bit(p.Delimiter == '\t')]))
}
