package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/text"
)

// NotText is the reason for skipping a file beside those of a table of text, such as an index.
const NotText = "not named like the table's other files"

// cutOptions returns a source without the options that follow its URL, or those of its lines, and these.
func (s Source) cutOptions() (_ Source, options []string) {
	var given string
	s.URL, given = text.CutOptions(s.URL)
	options, s.List = append(options, given), slices.Clone(s.List)
	for i, line := range s.List {
		name, _, _ := strings.Cut(line, "\t")
		url, given := text.CutOptions(name)
		s.List[i], options = url+line[len(name):], append(options, given)
	}
	return s, slices.Compact(slices.DeleteFunc(options, func(o string) bool { return o == "" }))
}

// FormatOf returns that of a file of a table of text.
func (l *Listing) FormatOf(f File) text.Format { return cmp.Or(l.Text.Format, text.FormatOf(f.URL)) }

// chooseText decides whether the table is text, and then skips the files that are not.
func (l *Listing) chooseText(ctx context.Context, options []string) (err error) {
	if len(options) > 1 {
		return fmt.Errorf("%s has the options %s and %s, but they hold for all of a table's files: give them once", l.Source, options[0], options[1])
	}
	if l.Text, err = text.ParseOptions(strings.Join(options, "")); err != nil {
		return fmt.Errorf("in %s, %w", l.Source, err)
	}
	// In a directory, a .txt or a .json is more often a note than a table.
	isNote := func(f File) bool {
		return l.Text.Format == "" && !f.named && note.MatchString(f.URL)
	}
	first := slices.IndexFunc(l.Files, func(f File) bool { return l.FormatOf(f) != "" && !isNote(f) })
	if first < 0 && (l.Text.Given || slices.ContainsFunc(l.searches, func(at searchPath) bool { return note.MatchString(at.glob) })) {
		first, isNote = slices.IndexFunc(l.Files, isNote), func(File) bool { return false }
	}
	isText := first >= 0 && l.Source.Declared() == "" && len(l.deleted) == 0
	if isText {
		isText, err = l.lacksParquet(ctx, l.Files[first])
	}
	if !isText && err == nil && l.Text.Given {
		err = fmt.Errorf("%s has options for text, but is Parquet, or its name does not say which text: add &format=csv or the like", l.Source)
	}
	if !isText || err != nil {
		l.Text = nil
		return err
	}
	return l.keepText(l.Files[first], isNote)
}

// lacksParquet reports whether neither a file that is named like text, nor any of the others, is Parquet. Of very many others it opens only some.
func (l *Listing) lacksParquet(ctx context.Context, named File) (bool, error) {
	const mostOpened = 16
	suspects := []File{named}
	for _, f := range l.Files {
		if f.hasParquetSuffix() {
			return false, nil
		} else if text.FormatOf(f.URL) == "" && len(suspects) < mostOpened && !companion.MatchString(f.URL) {
			suspects = append(suspects, f)
		}
	}
	others, err := areOthers(ctx, suspects)
	return !slices.Contains(others, false), err
}

var (
	note = re(`(?i)\.(txt|json)$`)
	// companion matches the files that tools keep beside text, and packed matches text that is compressed in a way that cannot be read.
	companion = re(`(?i)\.(tbi|csi|gzi|idx|md5|sha\d+|crc)$`)
	packed    = re(`(?i)\.(zst|zstd|bz2|xz|lz4|zip|snappy)$`)
)

// keepText leaves the files that are in the format of one. It refuses another that may have rows of the table.
func (l *Listing) keepText(like File, isNote func(File) bool) error {
	var files []File
	var skipped []Skipped
	for _, f := range l.Files {
		format, stem := l.FormatOf(f), strings.TrimSuffix(f.URL, path.Ext(f.URL))
		switch {
		case companion.MatchString(f.URL) && !f.named:
			skipped = append(skipped, Skipped{f.URL, 1, NotText})
		case !f.named && temporaryName.MatchString(f.URL) && text.FormatOf(stem) != "":
			return leftOver(f)
		case format.Mixes(l.FormatOf(like)) && !isNote(f):
			files = append(files, f)
		case f.named, format != "" && !isNote(f), packed.MatchString(f.URL) && text.FormatOf(stem) != "", strings.HasSuffix(f.URL, ".bcf"):
			return fmt.Errorf("%s is not in the format of %s, and one table has one: choose its files by a glob or in an @FILE", f.URL, like.URL)
		default:
			skipped = append(skipped, Skipped{f.URL, 1, NotText})
		}
	}
	l.Files, l.Skipped = files, append(skipped, l.Skipped...)
	return checkUnpacked(files)
}

// checkUnpacked refuses a file that was found beside its compressed copy.
func checkUnpacked(files []File) error {
	for _, f := range files {
		ext := path.Ext(f.URL)
		at, found := slices.BinarySearchFunc(files, strings.TrimSuffix(f.URL, ext), func(f File, url string) int { return cmp.Compare(f.URL, url) })
		if found && strings.HasSuffix(ext, "gz") && !f.named {
			return fmt.Errorf("%s is named like a compressed copy of %s, and would double those rows: remove one, or choose the files by a glob or in an @FILE", f.URL, files[at].URL)
		}
	}
	return nil
}

// blankFooter stands for the footer that a text file lacks. It claims nothing, but that there may be rows.
var blankFooter = &parquet.File{Schema: new(columnar.Schema), Rows: 1}

// RefuseText returns an error for a table of text, and nil for any other.
func RefuseText(ctx context.Context, source Source) error {
	if l, err := List(ctx, source); err != nil || l.Text == nil {
		return nil
	}
	return fmt.Errorf("%s is text, and only joins of Parquet tables can be verified", source)
}

// notParquet adds to the error of a file that is not Parquet, if a name could have said what it is.
func notParquet(f File, unreadable error) error {
	switch {
	case text.FormatOf(f.URL) != "":
		return fmt.Errorf("%s is text, and the table's other files are Parquet: give them as two tables", f.URL)
	case f.hasParquetSuffix():
		return unreadable
	}
	return errors.Join(unreadable, errors.New("if it is text, add #format=csv or the like to its name"))
}
