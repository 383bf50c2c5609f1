// Package text reads tables that are stored as text, plain or compressed, into columnar batches.
//
//	Inspect    the beginnings of a table's files -> its schema, and a Layout for each
//	File.Scan  a range of a file's positions -> chunks of whole rows, in order
//	Chunk      its rows -> batches, on any goroutine
//
// A text file has no footer, so nobody knows its rows. It has as many positions as it is estimated to have rows, spread
// evenly over its stored bytes. A range of positions has the rows that follow the line ends which are stored there.
// However a file is divided, each row is then in one range, or the reader of some range fails. See journal/text-files.md.
package text

import (
	"errors"
	"fmt"
	"math/bits"

	"lockstep/store"
)

// A Format is a way to write rows as text.
type Format string

// The formats.
const (
	CSV       Format = "csv"
	TSV       Format = "tsv"
	JSONLines Format = "jsonl"
	VCF       Format = "vcf"
	BED       Format = "bed"
	GTF       Format = "gtf"
	GFF3      Format = "gff3"
)

// A grammar is what this package knows of one format.
type grammar struct {
	// begin reads what precedes the rows, and completes the layout. It returns what learns the file's columns.
	begin func(*cutter, *Layout, *Options) (observer, error)
	// parser returns what fills some columns from the rows of a file, which has that header.
	parser func(f *File, columns []*column) parser
	// passesOver, if not nil, reports whether a line is no row, although it is not empty and no comment.
	passesOver func(*cutter, []byte) bool
	// isTyped says that the values do not decide the types, so that a small sample will do.
	isTyped bool
	// endsLines says that its writers end the last line too, so that a file without that end is cut short.
	endsLines bool
	// options are those that it has besides format and types.
	options string
}

const ofDelimited = "comment dates delim empty escape header lastline names null quote skip"

var grammars = map[Format]grammar{
	CSV:       {begin: beginDelimited, parser: newDelimited, passesOver: isPadding, options: ofDelimited},
	TSV:       {begin: beginDelimited, parser: newDelimited, passesOver: isPadding, options: ofDelimited},
	JSONLines: {begin: beginJSON, parser: newObjects, passesOver: func(_ *cutter, line []byte) bool { return isBlank(line) }, options: "dates"},
	VCF:       {begin: beginVCF, parser: newRecords, isTyped: true, endsLines: true, options: "lastline"},
	BED:       {begin: beginFeatures, parser: newDelimited, passesOver: isBrowserLine, endsLines: true, options: "lastline names"},
	GTF:       {begin: beginFeatures, parser: newDelimited, passesOver: isBrowserLine, isTyped: true, endsLines: true, options: "lastline names"},
	GFF3:      {begin: beginFeatures, parser: newDelimited, passesOver: isNoFeature, isTyped: true, endsLines: true, options: "lastline names"},
}

// Mixes reports whether files of two formats can be one table.
func (f Format) Mixes(other Format) bool { return f == other || f.isDelimited() && other.isDelimited() }

func (f Format) isDelimited() bool { return f == CSV || f == TSV }

// A Packing is a way to compress text. A file's first bytes tell which it has.
type Packing string

// The packings. Bgzip is a series of small gzip members that state their lengths, so it can be entered anywhere.
const (
	Plain Packing = ""
	Gzip  Packing = "gzip"
	Bgzip Packing = "bgzip"
)

// A Layout is what a worker must be told to read a file. Its header it reads itself.
type Layout struct {
	Format  Format
	Packing Packing `json:",omitempty"`
	// Positions is zero only if the file has no rows.
	Positions int64
	// Sample is how many of them have as much text as a sample should read at one place.
	Sample int64
	// Header is the bytes of text before the rows. They are all stored before the offset Body.
	Header, Body int64 `json:",omitempty"`
	Syntax
	// NeedsLastEnd says that a last line with no end fails the job.
	NeedsLastEnd bool `json:",omitempty"`
	// Readings has the columns, by the key of their path, whose values are not read in the usual way.
	Readings map[string]Reading `json:",omitempty"`
}

// A Syntax says how a file's text is divided into rows and cells.
type Syntax struct {
	LineEnd byte
	// Quote is zero if there is none. Escape comes before a quote within quotes, and may be that itself.
	// With no quote it is zero, or begins the escapes of a dump.
	Delimiter, Quote, Escape byte `json:",omitempty"`
	// Guess, unless it is empty, says that only a sample speaks for an unusual Quote or Escape. A cell that speaks against that fails the job.
	Guess string `json:",omitempty"`
	// MayBeDump says that nothing shows whether backslashes are text. A value that a dump could have written with one fails the job.
	MayBeDump bool `json:",omitempty"`
	// Empty is "keep" or "skip" for rows that have only delimiters. Otherwise one fails the job.
	Empty string `json:",omitempty"`
	// Runs says that several delimiters together are one.
	Runs bool `json:",omitempty"`
	// Comment begins the lines that are no rows, and Null is the cell that is NULL besides the empty one.
	Comment, Null string `json:",omitempty"`
	// Width is the cells of a row. Their names are Names, or else in the line at the offset NamesAt, or else, if that is negative, made up.
	Width   int      `json:",omitempty"`
	Names   []string `json:",omitempty"`
	NamesAt int64    `json:",omitempty"`
}

// Sequential reports whether a range can be reached only by decompressing all before it. It is false for nil.
func (l *Layout) Sequential() bool { return l != nil && l.Packing == Gzip }

// SampleEnd returns where a sample of some positions should end. That is where they begin if they take long to reach.
func (l *Layout) SampleEnd(from, to int64) int64 {
	if l.IsFar(from) {
		return from
	}
	return min(to, from+l.Sample)
}

// IsFar reports whether a position takes too long to reach for a sample. It is false for nil.
func (l *Layout) IsFar(position int64) bool { return l.Sequential() && position > 4*l.Sample }

// Offset returns where a position begins in a file of some size.
func (l *Layout) Offset(position, size int64) int64 {
	if position == 0 {
		return 0
	}
	high, low := bits.Mul64(uint64(position), uint64(size-l.Body))
	offset, _ := bits.Div64(high, low, uint64(l.Positions))
	return max(l.Body+int64(offset), 1)
}

// Stored is one version of a file.
type Stored struct {
	URL    string
	Store  store.Store
	Object store.Object
	// Hints may be nil.
	Hints Hints
	// IsFinished, if not nil, reports whether its writer has marked it so. It may then be empty.
	IsFinished func() bool
}

// An Error says that a file is not valid, or is beyond a limit. Trying again will not help.
type Error struct {
	File string
	// Place is a line, or else a byte. It is empty if the cause is the file as a whole.
	Place string
	Cause error
}

func (e *Error) Error() string {
	if e.Place == "" {
		return fmt.Sprintf("%s: %v", e.File, e.Cause)
	}
	return fmt.Sprintf("%s, %s: %v", e.File, e.Place, e.Cause)
}

// ErrEnd says that there is no more. It is not io.EOF, which the error of a broken connection may wrap.
var ErrEnd = errors.New("the text has ended")

// A flaw is an Error that knows only its offset in the text that is at hand.
type flaw struct {
	at    int
	cause error
}

func (f *flaw) Error() string { return f.cause.Error() }

func (f *flaw) Unwrap() error { return f.cause }

func flawAt[T int | int32](at T, format string, args ...any) error {
	return &flaw{int(at), fmt.Errorf(format, args...)}
}

// placed makes a flaw of an error that concerns some offset.
func placed[T int | int32](at T, err error) error {
	if _, is := errors.AsType[*flaw](err); is || err == nil {
		return err
	}
	return &flaw{int(at), err}
}

// The limits.
const (
	// LongestRow is in bytes of text.
	LongestRow = 64 << 20
	// mostHeld bounds the text that a reader holds at once.
	mostHeld = 4 * LongestRow
	// mostCells bounds the columns of a table.
	mostCells = 100_000
	// longestQuoted bounds a quoted value that has a line end. So far a reader must look to know that it does not begin within one.
	longestQuoted = 2 << 20
)
