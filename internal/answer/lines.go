package answer

import (
	"bytes"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/expr"
	"lockstep/internal/report/display"
)

// lines is a format with one line for each row.
type lines struct {
	Options
	header []byte
	// before has what comes before each column's value, and end what follows the last.
	before   []string
	end      string
	null     string
	appendTo func(dst, text []byte) []byte
}

func newLines(o Options, schema *columnar.Schema) *lines {
	l, separator := &lines{Options: o, end: "\n"}, ","
	switch o.Format {
	case CSV:
		needsQuotes := [256]bool{',': true, '"': true, '\n': true, '\r': true}
		for _, b := range []byte(";|\t") { // A reader would take these for the delimiter, if there is no comma.
			needsQuotes[b] = len(schema.Fields) == 1
		}
		l.appendTo = func(dst, text []byte) []byte { return appendCSV(dst, text, &needsQuotes) }
	case JSONL:
		l.appendTo, l.null, l.end = func(dst, text []byte) []byte { return append(dst, text...) }, "null", "}\n"
	default:
		l.appendTo, l.null, separator = appendTSV, `\N`, "\t"
	}
	if raw := l.appendTo; o.Width > 0 {
		l.appendTo = func(dst, text []byte) []byte { return display.AppendVisible(dst, raw(nil, text)) }
	}
	for i, f := range schema.Fields {
		before := separator[:min(i, 1)]
		if o.Format == JSONL {
			before = "{,"[min(i, 1):][:1] + string(l.appendTo(nil, expr.AppendJSONString(nil, f.Name))) + ":"
		} else {
			l.header = l.appendTo(append(l.header, before...), []byte(f.Name))
		}
		l.before = append(l.before, before)
	}
	if o.Format != JSONL {
		l.header = append(l.header, l.end...)
	}
	return l
}

func (l *lines) appendRows(dst []byte, columns []*expr.Texts, rows int) []byte {
	for row := range rows {
		for i, column := range columns {
			dst = append(dst, l.before[i]...)
			if text, present := column.At(row); present {
				dst = l.appendTo(dst, text)
			} else {
				dst = append(dst, l.null...)
			}
		}
		dst = append(dst, l.end...)
	}
	return dst
}

var tsvEscapes = [256]byte{'\\': '\\', '\t': 't', '\n': 'n', '\r': 'r'}

// appendCSV follows RFC 4180. It quotes the empty string, since a NULL is nothing at all.
func appendCSV(dst, text []byte, needsQuotes *[256]bool) []byte {
	quotes := len(text) == 0
	for _, b := range text {
		quotes = quotes || needsQuotes[b]
	}
	if !quotes {
		return append(dst, text...)
	}
	return append(append(append(dst, '"'), bytes.ReplaceAll(text, []byte(`"`), []byte(`""`))...), '"')
}

// appendTSV escapes as PostgreSQL's text format does, so that a line is always a row.
func appendTSV(dst, text []byte) []byte {
	start := 0
	for i, b := range text {
		if escape := tsvEscapes[b]; escape != 0 {
			dst, start = append(append(dst, text[start:i]...), '\\', escape), i+1
		}
	}
	return append(dst, text[start:]...)
}
