package text

// This file finds out how a CSV or TSV file is written, by comparing whole readings of its first lines.
// A reading that drops a line, or has one column, wins only if no rival is plausible. In doubt the error names the option that decides.

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"lockstep/internal/lazy"
)

var errEmpty = errors.New("it is empty, as a failed export leaves a file: remove it, or write it again")

func beginDelimited(c *cutter, l *Layout, o *Options) (observer, error) {
	from, err := c.at, error(nil)
	for line := 0; o.skip != nil && line < *o.skip && err == nil; line++ {
		_, from, err = c.line(from)
	}
	if err != nil && !errors.Is(err, ErrEnd) {
		return nil, err
	}
	t, err := c.chooseReading(o, from)
	if err != nil {
		return nil, err
	}
	if c.Syntax, c.unquoted = t.Syntax, 0; len(t.rows) == 0 {
		return nil, &Error{File: c.URL, Cause: errEmpty}
	}
	if l.isDump() && l.Null == dumpNull {
		l.Null = "" // Once the escapes are undone, that is text.
	}
	if !slices.Contains(o.said, "quote") && (l.Quote == '\'' || l.isDump()) {
		l.Guess = cmp.Or(o.guess, guessedQuote)
	}
	first := t.rows[0]
	c.firstLine = string(c.text[first.at:min(first.next, first.at+windowBytes)])
	l.Names, l.NamesAt, c.at = o.names, -1, first.at
	if len(o.names) > l.Width {
		return nil, flawAt(first.at, "%d names are given, but the rows have %d cells", len(o.names), l.Width)
	}
	if len(first.cells) != l.Width && len(t.rows) > 1 && first.filled() != l.Width {
		return nil, flawAt(first.at, "the first row has %d cells, and most have %d. If it is a title, %s. If it lacks a name, add &names=A,B,... to that",
			len(first.cells), l.Width, advise("skip=%d", c.linesBefore(first.next)))
	}
	if o.skip == nil && !isBlank(c.text[c.Header:first.at]) {
		c.leftOut = c.linesBefore(first.at)
	}
	// Whether the first row is a header shows only beside the types of the others.
	return &cellObserver{c: c, trial: t, header: o.header}, nil
}

// chooseReading returns the one that is meant, or the flaw or the doubt of the likeliest.
func (c *cutter) chooseReading(o *Options, from int) (*trial, error) {
	delimiters := map[Format]string{CSV: ",\t;|", TSV: "\t,;|"}[c.Format]
	if o.delimiter != nil {
		delimiters = string(*o.delimiter)
	}
	var usual *trial
	var sound, flawed []*trial // of several columns
	s := Syntax{LineEnd: c.LineEnd, Comment: o.comment, Null: o.null, Empty: o.empty}
	for _, s.Delimiter = range []byte(delimiters) {
		if usual != nil && (bytes.IndexByte(c.text[from:], s.Delimiter) < 0 || c.Format == TSV && usual.Width > 1) {
			continue
		}
		t, err := c.tryQuotes(s, o, from)
		if err != nil {
			return nil, err
		}
		switch usual = cmp.Or(usual, t); {
		case t.Width <= 1:
		case t.isSound():
			sound = append(sound, t)
		case c.Format == CSV || t.dropped <= usual.dropped: // One column of a TSV file may well have commas below its name.
			flawed = append(flawed, t)
		}
	}
	// One flaw is likelier than a line that fits the table by chance.
	sound = slices.DeleteFunc(sound, func(t *trial) bool {
		return slices.ContainsFunc(flawed, func(rival *trial) bool {
			return rival.dropped < t.dropped && len(rival.rows) > 0 && len(rival.rows[0].cells) == rival.Width && (!rival.isRagged() || rival.misquoted() != nil)
		})
	})
	if len(sound) > 0 {
		return chooseSound(sound)
	}
	if len(flawed) > 0 {
		usual = slices.MinFunc(flawed, func(a, b *trial) int { return cmp.Or(a.dropped-b.dropped, b.agreeing-a.agreeing, b.Width-a.Width) })
	}
	return usual, cmp.Or(usual.misquoted(), usual.doubt)
}

// chooseSound takes the reading that drops the fewest lines. Among several it takes the widest, if that has tabs or explains the others.
func chooseSound(all []*trial) (*trial, error) {
	best := slices.MinFunc(all, func(a, b *trial) int { return cmp.Or(a.dropped-b.dropped, b.Width-a.Width) })
	for _, rival := range all {
		if rival != best && rival.dropped == best.dropped && best.Delimiter != '\t' && !best.explains(rival) {
			return nil, flawAt(best.rows[0].at, "the rows may have %d cells or %d, by their delimiter: %s, or #%s",
				best.Width, rival.Width, advise("%s", delimOption(best.Delimiter)), delimOption(rival.Delimiter))
		}
	}
	return best, nil
}

var decimalComma = lazy.Compile(`^ *-?\d+,\d+ *$`)

// explains reports whether a rival's delimiter is plainly a part of its values: commas divide numbers that the rival joins, or semicolons divide numbers with a decimal comma.
func (t *trial) explains(rival *trial) bool {
	if t.Delimiter == ',' {
		return rival.Delimiter != '\t' && t.numerals() > rival.numerals()
	}
	hasOtherComma := func(cell string) bool { return strings.Contains(cell, ",") && !decimalComma.MatchString(cell) }
	return t.Delimiter == ';' && rival.Delimiter == ',' && !slices.ContainsFunc(t.rows, func(r trialRow) bool { return slices.ContainsFunc(r.cells, hasOtherComma) })
}

func delimOption(delimiter byte) string {
	return "delim=" + cmp.Or(map[byte]string{'\t': "tab", ' ': "space"}[delimiter], inOption(string(delimiter)))
}

// tryQuotes returns the trial of a delimiter with the usual quotes, unless other ones suit the text better.
func (c *cutter) tryQuotes(s Syntax, o *Options, from int) (best *trial, _ error) {
	quotes := []byte{'"', '\''}
	if o.quote != nil {
		quotes = []byte{*o.quote}
	}
	for _, s.Quote = range quotes {
		for _, s.Escape = range o.escapes(s.Quote) {
			if best != nil && (bytes.IndexByte(c.text[from:], s.Quote) < 0 || s.Escape == '\\' && !bytes.Contains(c.text[from:], []byte{'\\', s.Quote})) {
				continue
			}
			t, err := c.try(s, o, from)
			if err != nil {
				return nil, err
			}
			if best == nil || t.misquoted() == nil && t.quotesBetterThan(best) {
				best = t
			}
		}
	}
	if o.quote != nil || bytes.IndexByte(c.text[from:], best.Quote) < 0 || best.misquoted() == nil && s.Delimiter != '\t' {
		return best, nil
	}
	s.Quote, s.Escape = 0, 0
	bare, err := c.try(s, o, from)
	if err != nil {
		return nil, err
	}
	return c.weighBare(best, bare), nil
}

// quotesBetterThan reports whether a trial whose quotes are all in place beats one with more usual ones.
func (t *trial) quotesBetterThan(usual *trial) bool {
	if t.Quote == usual.Quote {
		return usual.misquoted() != nil || t.agreeing > usual.agreeing
	} else if usual.misquoted() == nil && t.agreeing > usual.agreeing {
		return true
	}
	// A writer that quotes does so in most rows. A value or two in apostrophes are text.
	return t.agreeing >= usual.agreeing && t.wrapped(usual.Quote) == 0 && 2*usual.wrapped(t.Quote) >= max(len(t.rows), 1)
}

// weighBare decides between a trial with quotes and one without. Only text with tabs is commonly written with none.
func (c *cutter) weighBare(quoted, bare *trial) *trial {
	misquoted := quoted.misquoted()
	f, isUnclosed := errors.AsType[*flaw](quoted.unclosed)
	isCut := isUnclosed && c.ended && bytes.IndexByte(c.text[f.at:], c.LineEnd) < 0
	isPlausible := bare.Delimiter == '\t' && !bare.isRagged() && bare.wrapped(quoted.Quote) == 0 && !isCut
	joinsLines := slices.ContainsFunc(quoted.rows, func(r trialRow) bool {
		return r.misquoted == nil && len(r.cells) == quoted.Width && c.linesBetween(r.at, r.next-1) > 0
	})
	switch {
	case isPlausible && !joinsLines && (misquoted != nil || quoted.isRagged()):
		return bare
	case isPlausible && joinsLines && bare.Width > 1:
		quoted.doubt = flawAt(quoted.rows[0].at, "quotes join lines that could each be a row. If they are ordinary characters here, %s, and otherwise #quote=%%22", advise("quote=none"))
	case misquoted != nil && bare.Width > quoted.Width && bare.doubt == nil: // The flaw hides the rows that make this delimiter a rival.
		quoted.Width, quoted.agreeing = bare.Width, bare.agreeing
	}
	return quoted
}

func (c *cutter) linesBetween(from, to int) int {
	return bytes.Count(c.text[from:to], []byte{c.LineEnd})
}

func (c *cutter) linesBefore(offset int) int { return c.linesBetween(0, offset) }
