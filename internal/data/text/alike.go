package text

// One writer has usually made all files of a table. So what one of them shows holds for those that show nothing, and they may not contradict each other.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/lazy"
)

// dumpNull is the NULL of a database's dump with tabs, and of what Lockstep prints. Such text has no quotes, and writes \\, \t, \n and \r.
const dumpNull = `\N`

// habits are what the sampled rows of CSV or TSV show of their writer.
type habits struct {
	// quotesCells says that some cell is in the file's quotes.
	quotesCells, singleQuotes, escapedQuotes bool
	// dumpNulls says that a cell between tabs is dumpNull. The others say that a backslash begins one of a dump's escapes, or none.
	dumpNulls, dumpEscapes, bareBackslashes bool
}

// see must get rows that are not yet split.
func (h *habits) see(s *Syntax, text []byte, rows []extent) {
	if len(rows) == 0 {
		return
	}
	text = text[rows[0].from:rows[len(rows)-1].to]
	h.quotesCells = h.quotesCells || s.Quote != 0 && (bytes.HasPrefix(text, []byte{s.Quote}) || bytes.Contains(text, []byte{s.Delimiter, s.Quote}) || bytes.Contains(text, []byte{s.LineEnd, s.Quote}))
	h.singleQuotes, h.escapedQuotes = s.Quote == '\'', h.escapedQuotes || s.Quote != 0 && s.Escape == '\\'
	isEdge := func(at int) bool { return at < 0 || at == len(text) || strings.IndexByte("\t\r\n", text[at]) >= 0 }
	for at := 0; s.Delimiter == '\t' && at < len(text); at += 2 {
		next := bytes.IndexByte(text[at:], '\\')
		if next < 0 {
			break
		}
		if at += next; bytes.HasPrefix(text[at:], []byte(dumpNull)) && isEdge(at-1) && isEdge(at+len(dumpNull)) {
			h.dumpNulls = true
		} else if isDrive := at >= 2 && text[at-1] == ':' && isEdge(at-3); at+1 == len(text) || dumpEscapes[text[at+1]] == 0 || isDrive && text[at+1] != '\\' {
			h.bareBackslashes = true // C:\temp has no tab.
		} else {
			h.dumpEscapes = true
		}
	}
}

func sharedHabits(files []*Summary) (all habits) {
	for _, f := range files {
		h := f.habits
		all.singleQuotes, all.escapedQuotes = all.singleQuotes || h.singleQuotes, all.escapedQuotes || h.escapedQuotes
		all.quotesCells = all.quotesCells || h.quotesCells
		all.dumpNulls, all.dumpEscapes, all.bareBackslashes = all.dumpNulls || h.dumpNulls, all.dumpEscapes || h.dumpEscapes, all.bareBackslashes || h.bareBackslashes
	}
	return all
}

// like returns the options with which a file is read as the table's habits say, or nil if it is already. What a user has said stays.
func (o *Options) like(table habits, f *Summary) *Options {
	if !f.Format.isDelimited() || f.isEmpty() {
		return nil
	}
	own, isDump := *o, table.dumpNulls && f.Delimiter == '\t' && !slices.Contains(o.said, "null")
	if isDump {
		own.null = dumpNull
	}
	switch isOpen := o.quote == nil && o.backslash == nil; {
	case isDump && isOpen && !table.bareBackslashes && !f.habits.quotesCells:
		if own.quote, own.backslash = new(byte(0)), new(true); !table.dumpEscapes {
			own.guess = guessedNulls
		}
	case table.singleQuotes && o.quote == nil && !f.habits.quotesCells && !f.habits.singleQuotes:
		own.quote = new(byte('\''))
	case table.escapedQuotes && o.backslash == nil && f.Quote != 0 && f.Escape != '\\':
		own.backslash = new(true)
	case !isDump:
		return nil
	}
	return &own
}

// mayBeDump reports whether a file that is not read as a dump could be one whose sample has no NULL.
func (o *Options) mayBeDump(table habits, f *Summary) bool {
	isSaid := o.quote != nil || o.backslash != nil || slices.Contains(o.said, "null")
	return f.Format.isDelimited() && f.Delimiter == '\t' && !f.isDump() && !isSaid && !table.bareBackslashes && !table.quotesCells
}

// checkNoDump fails at the first of a column's cells that a dump would have for another value. It takes the first of each row's cells.
func (s *Syntax) checkNoDump(text []byte, cells []extent) error {
	for i := 0; i < len(cells); i += s.Width {
		cell := cells[i]
		var h habits
		h.see(s, text, cells[i:i+1])
		isQuoted := s.Quote != 0 && cell.from > 0 && text[cell.from-1] == s.Quote
		if (h.dumpNulls || h.dumpEscapes) && !h.bareBackslashes && !isQuoted && !ownsItsBackslashes(cell.of(text)) {
			return flawAt(cell.from, "a backslash in the value %#q may be an escape, as in a database's dump or in what Lockstep prints. If it is, %s, and otherwise #escape=none",
				brief(cell.of(text)), advise("quote=none&escape=backslash"))
		}
	}
	return nil
}

// windowsPath begins as only a path does, or leads through folders to a file with a suffix.
var windowsPath = lazy.Compile(`^(\.\.?|%\w+%|\\\\[\w.$-]+)(\\[^\\]+)+\\?$|^[\w-]*(\\[\w-]+)+(\.\w+)+$`)

// ownsItsBackslashes reports whether a value is a path of Windows or JSON, and would be neither with its escapes undone.
func ownsItsBackslashes(value []byte) bool {
	// JSON has no bare tab or line end in a string, so a dump of it has only doubled backslashes there.
	return windowsPath().Match(value) || json.Valid(value) && bytes.Contains(bytes.ReplaceAll(value, []byte(`\\`), nil), []byte(`\`))
}

// With guessedNulls, nothing but its NULLs speaks for a dump, and writers of CSV can spell them so too.
const guessedQuote, guessedNulls = "quote", "nulls"

// checkGuess fails at a cell that the usual quotes and escapes would give another value, unless the sample has shown which is meant.
func (s *Syntax) checkGuess(cells []extent, text []byte) error {
	for _, cell := range cells {
		value := cell.of(text)
		isWrapped := len(value) > 1 && value[0] == '"' && value[len(value)-1] == '"'
		switch {
		case !s.isDump() && isWrapped && (cell.from == 0 || text[cell.from-1] != s.Quote):
			return flawAt(cell.from, "this value is in double quotes, which the first rows do not seem to use: %s, or #quote=%%27 for single ones, or #quote=none", advise("quote=%%22"))
		case s.isDump() && (isWrapped || s.hasUnprovenEscape(value)):
			return flawAt(cell.from, "the text has \\N as a database's dump does, but the value %q may be of none. If it is a dump, %s, and otherwise #null=%%5CN",
				brief(value), advise("quote=none&escape=backslash"))
		}
	}
	return nil
}

func (s *Syntax) hasUnprovenEscape(value []byte) bool {
	if string(value) == dumpNull {
		return false
	}
	for at := 0; at < len(value); at++ {
		if value[at] != s.Escape {
			continue
		}
		if at++; s.Guess == guessedNulls || at == len(value) || dumpEscapes[value[at]] == 0 {
			return true
		}
	}
	return false
}

// checkAlike refuses files that seem to be read in different ways. It is likely that one is judged wrongly, and that would lose or add a row.
func checkAlike(files []*Summary) error {
	files = slices.DeleteFunc(slices.Clone(files), func(f *Summary) bool { return !f.Format.isDelimited() || f.isEmpty() })
	byHeader := map[string]*Summary{}
	for _, f := range files {
		if with, without := f, files[0]; with.NamesAt < 0 != (without.NamesAt < 0) {
			if with.NamesAt < 0 {
				with, without = without, with
			}
			return fmt.Errorf("%s seems to have a header, and %s none: %s, or #header=false", with.url, without.url, advise("header=true"))
		}
		if other := byHeader[f.firstLine]; other != nil && other.Delimiter != f.Delimiter && max(f.Width, other.Width) > 1 {
			return fmt.Errorf("%s and %s begin alike, but seem to have different delimiters: %s, or #%s", other.url, f.url, advise("%s", delimOption(other.Delimiter)), delimOption(f.Delimiter))
		}
		byHeader[f.firstLine] = f
		isShared := func(column *shape) bool { return files[0].shape.byName[columnar.LowerName(column.name)] != nil }
		if (f.isHeaderGuessed || files[0].isHeaderGuessed) && !slices.ContainsFunc(f.shape.children, isShared) {
			return fmt.Errorf("the first rows of %s and %s have no name in common, so they may be no headers: %s, or #header=true", files[0].url, f.url, advise("header=false"))
		}
	}
	return nil
}
