package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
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
	purposeOf := l.purposes()
	first := slices.IndexFunc(l.Files, func(f File) bool { return l.FormatOf(f) != "" && purposeOf(f) == forRows })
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
	return l.keepText(l.Files[first], purposeOf)
}

// A purpose is what a file that was found is for.
type purpose uint8

const (
	forRows purpose = iota
	forNotes
	forEither
)

// purposes returns what tells the files that lie beside a table from its own. A file that was named is its own.
// In a directory, a .txt or a .json is more often a note than a table, unless it is asked for, or is named like the table's files.
func (l *Listing) purposes() func(File) purpose {
	globbed := func(n text.Name) bool {
		return n.Suffix != "" && slices.ContainsFunc(l.searches, func(at searchPath) bool { return strings.Contains(strings.ToLower(path.Ext(at.glob)), n.Suffix) })
	}
	isDocument := func(f File) bool {
		return !f.named && (document.MatchString(path.Base(f.URL)) || notice.MatchString(path.Base(f.URL)) && !globbed(text.ParseName(f.URL)))
	}
	isDoubtful := func(f File, n text.Name) bool {
		return (n.Suffix == "txt" || n.Suffix == "json") && n.Packing == "" && !f.named && !sparkPart.MatchString(path.Base(f.URL))
	}
	series := func(n text.Name) string { return digitRun().ReplaceAllString(path.Base(n.Stem), "0") + "." + n.Suffix }
	suffixes, sureSeries, hasOnlyDocuments := map[string]bool{}, map[string]bool{}, true
	for _, f := range l.Files {
		if n := text.ParseName(f.URL); text.FormatOf(f.URL) != "" && !isDoubtful(f, n) && !isDocument(f) {
			suffixes[n.Suffix], sureSeries[series(n)] = true, true
		}
		hasOnlyDocuments = hasOnlyDocuments && isDocument(f)
	}
	return func(f File) purpose {
		switch n := text.ParseName(f.URL); {
		case isDocument(f) && (!hasOnlyDocuments || !l.Text.Given && !globbed(n)):
			return forNotes
		case !isDoubtful(f, n), sureSeries[series(n)], n.Format().Mixes(l.Text.Format), len(suffixes) == 0 && (l.Text.Given || globbed(n)):
			return forRows
		case description.MatchString(path.Base(n.Stem)):
			return forNotes
		case globbed(n):
			return forRows
		case suffixes[n.Suffix]:
			return forEither
		}
		return forNotes
	}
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
	// document and notice match the names of files that are for people, though a table could be called like a notice.
	document = re(`(?i)\.(md|rst|html?|pdf|docx?|png|svg|jpe?g)$|^(readme|md5sums?|sha\d+sums?)(\.txt|\.json)?$`)
	notice   = re(`(?i)^(licen[cs]e|changelog)(\.txt)?$`)
	// description matches what an export writes about its files, and companion the files that tools keep beside text.
	description = re(`(?i)manifest|metadata|schema`)
	companion   = re(`(?i)\.(tbi|csi|gzi|idx|md5|sha\d+|crc)$`)
	sparkPart   = re(`^part-\d+`)
	digitRun    = re(`\d+`)
)

// keepText leaves the files that are in the format of one. It refuses another that may have rows of the table.
func (l *Listing) keepText(like File, purposeOf func(File) purpose) error {
	var files []File
	var skipped []Skipped
	for _, f := range l.Files {
		format, name := l.FormatOf(f), text.ParseName(f.URL)
		switch {
		case companion.MatchString(f.URL) && !f.named, purposeOf(f) == forNotes:
			skipped = append(skipped, Skipped{f.URL, 1, NotText})
		case purposeOf(f) == forEither:
			return fmt.Errorf("%s may be a note, or have rows as %s does: choose the table's files by a glob, such as *.%s* for both", f.URL, like.URL, name.Suffix)
		case !f.named && temporaryName.MatchString(f.URL) && text.FormatOf(name.Stem) != "":
			return leftOver(f)
		case format.Mixes(l.FormatOf(like)):
			files = append(files, f)
		case f.named, format != "", name.Format() != "", name.Suffix == "bcf":
			return fmt.Errorf("%s is not in the format of %s, and one table has one: choose its files by a glob or in an @FILE", f.URL, like.URL)
		default:
			skipped = append(skipped, Skipped{f.URL, 1, NotText})
		}
	}
	l.Files, l.Skipped = files, append(skipped, l.Skipped...)
	return cmp.Or(checkUnpacked(files), checkSameEverywhere(files))
}

// checkUnpacked refuses a file that was found beside itself in another packing.
func checkUnpacked(files []File) error {
	seen := map[text.Name]File{}
	for _, f := range files {
		name := text.ParseName(f.URL)
		packing := name.Packing
		name.Packing = ""
		if other, is := seen[name]; is && !(f.named && other.named) && packing != text.ParseName(other.URL).Packing {
			return fmt.Errorf("%s is named like a compressed copy of %s, and would double those rows: remove one, or choose the files by a glob or in an @FILE", f.URL, other.URL)
		}
		seen[name] = f
	}
	return nil
}

// checkSameEverywhere refuses a name that means another file in each process, such as /dev/stdin. Any text that is there could pass for the table.
func checkSameEverywhere(files []File) error {
	passed := map[string]bool{}
	for _, f := range files {
		if path.IsAbs(f.URL) && isOfProcess(f.URL, passed) {
			return fmt.Errorf("%s means another file in each process, so the workers cannot read it: give the file's own name, or save the text to one", f.URL)
		}
	}
	return nil
}

// isOfProcess reports whether the way to a local file leads through a process's own directory. It passes no name twice.
func isOfProcess(name string, passed map[string]bool) bool {
	for ; name != "/" && !passed[name]; name = path.Dir(name) {
		if passed[name] = true; slices.Contains([]string{"/proc/self", "/proc/thread-self", "/dev/fd", "/dev/stdin"}, name) {
			return true
		}
		target, err := os.Readlink(name)
		if err == nil && !path.IsAbs(target) {
			target = path.Join(canonical(path.Dir(name)), target)
		}
		if err == nil && isOfProcess(path.Join("/", target), passed) {
			return true
		}
	}
	return false
}

// IsFinished reports whether a file lies beside a _SUCCESS, as Spark's do.
func (s *Stores) IsFinished(ctx context.Context, f File) bool {
	mark, _ := s.stat(ctx, f.URL[:strings.LastIndex(f.URL, "/")]+"/_SUCCESS") // Without it, the file is refused.
	return mark != nil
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
