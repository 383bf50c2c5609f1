package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/parquet"
)

// Checked are the files of a listing, which are the table's committed ones.
type Checked struct {
	Files   []File
	Footers []*parquet.File // by file
	Skipped []Skipped
}

// Check reads the footers of some of the listing's Files, and refuses them unless they are what their writers committed.
func (l *Listing) Check(ctx context.Context, s *Stores, listed []File) (Checked, error) {
	committed := l.committed
	var records errgroup.Group
	if committed == nil {
		records.Go(func() (err error) {
			committed, err = l.readCommits(ctx, s)
			return err
		})
	}
	footers, err := l.readFooters(ctx, s, listed)
	if err := cmp.Or(records.Wait(), err); err != nil {
		return Checked{}, err
	}
	var skipped []Skipped
	files := make([]File, 0, len(listed))
	for i, f := range listed {
		if footers[i] == nil {
			skipped = append(skipped, Skipped{f.URL, 1, NotParquet})
		} else {
			files = append(files, f)
		}
	}
	skipped = append(skipped, l.Skipped...)
	footers = slices.DeleteFunc(footers, func(f *parquet.File) bool { return f == nil })
	if len(files) == 0 && l.Source.Declared() == "" {
		return Checked{}, noFiles(l.Source.String())
	}
	if err := cmp.Or(checkDistinct(files), checkFiles(files, footers), committed.check(files, footers), l.setDeleted(files, footers)); err != nil {
		return Checked{}, err
	}
	return Checked{files, footers, skipped}, checkCopies(ctx, s, files, footers)
}

// checkDistinct refuses a file that is reached twice, by one name or through a symbolic link.
func checkDistinct(files []File) error {
	seen := map[string]string{}
	for _, f := range files {
		target := canonical(f.URL)
		if first, twice := seen[target]; twice {
			return fmt.Errorf("one file is listed twice, as %s and as %s, which would double its rows", first, f.URL)
		}
		seen[target] = f.URL
	}
	return nil
}

// readFooters returns each file's footer, or nil if it is not Parquet.
func (l *Listing) readFooters(ctx context.Context, s *Stores, files []File) ([]*parquet.File, error) {
	if l.Text != nil {
		return slices.Repeat([]*parquet.File{blankFooter}, len(files)), nil
	}
	footers := make([]*parquet.File, len(files))
	var series parquet.Series
	// All that are under way are refused if the store's limit is reached, so no more are than it takes to be quick.
	const turns, least = 4, 24
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(min(max(len(files)/turns, least), RequestsAtOnce))
	for i := 0; i < len(files) && readCtx.Err() == nil; i++ {
		if footers[i] = l.footers[files[i].URL]; footers[i] != nil {
			continue
		}
		reads.Go(func() (err error) {
			footers[i], err = readFooter(readCtx, s, &series, files[i])
			return err
		})
	}
	return footers, errors.Join(reads.Wait(), ctx.Err())
}

func (f File) isMeantAsParquet() bool { return f.named || f.hasParquetSuffix() }

func (f File) hasParquetSuffix() bool {
	return slices.Contains([]string{".parquet", ".parq", ".pq"}, strings.ToLower(path.Ext(f.URL)))
}

// SkipOthers sets aside the files that are plainly not Parquet by both name and content, such as a log, so
// that a change of theirs is none of the table's. Names without a suffix are left to Check: whole tables have them.
func (l *Listing) SkipOthers(ctx context.Context) error {
	isPlain := func(f File) bool { return l.Text != nil || f.isMeantAsParquet() || path.Ext(f.URL) == "" }
	others, err := areOthers(ctx, slices.DeleteFunc(slices.Clone(l.Files), isPlain))
	if err != nil {
		return err
	}
	files := make([]File, 0, len(l.Files))
	var skipped []Skipped
	for _, f := range l.Files {
		isOther := false
		if !isPlain(f) {
			isOther, others = others[0], others[1:]
		}
		if isOther {
			skipped = append(skipped, Skipped{f.URL, 1, NotParquet})
		} else {
			files = append(files, f)
		}
	}
	l.Files, l.Skipped = files, append(skipped, l.Skipped...)
	return nil
}

// areOthers reports of each file whether it neither begins nor ends as Parquet does.
func areOthers(ctx context.Context, files []File) ([]bool, error) {
	var s Stores
	others := make([]bool, len(files))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(RequestsAtOnce)
	for i, f := range files {
		reads.Go(func() error {
			holder, object, err := s.Object(ctx, f)
			if err != nil {
				return err
			}
			object.Version = "" // It may have grown since it was listed.
			resembles, err := parquet.Resembles(ctx, holder, object)
			if err != nil {
				return fmt.Errorf("reading %s: %w", f.URL, err)
			}
			others[i] = !resembles
			return nil
		})
	}
	return others, reads.Wait()
}

// CheckFewOthers is for a listing that may be no table at all. It spares Check from opening thousands of images.
func (l *Listing) CheckFewOthers(ctx context.Context) error {
	const many, sample = 1000, 16
	others := slices.DeleteFunc(slices.Clone(l.Files), File.isMeantAsParquet)
	if len(others) <= many || l.Text != nil {
		return nil
	}
	footers, err := l.readFooters(ctx, new(Stores), others[:sample])
	if err != nil || slices.ContainsFunc(footers, func(f *parquet.File) bool { return f != nil }) {
		return err
	}
	return fmt.Errorf("it has %d files that do not seem to be Parquet, such as %s: declare a glob that leaves them out", len(others), others[0].URL)
}

// readFooter returns nil for a file that is plainly something other than
// Parquet. One that was meant to be Parquet is an error, or its rows would be lost.
func readFooter(ctx context.Context, s *Stores, series *parquet.Series, f File) (*parquet.File, error) {
	holder, object, err := s.Object(ctx, f)
	if err != nil {
		return nil, err
	}
	footer, unreadable := series.Open(ctx, holder, object)
	_, corrupt := errors.AsType[*parquet.CorruptError](unreadable)
	if !corrupt {
		return footer, unreadable
	}
	if f.isMeantAsParquet() {
		return nil, notParquet(f, unreadable)
	}
	resembles, err := parquet.Resembles(ctx, holder, object)
	if resembles {
		return nil, unreadable
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", f.URL, err)
	}
	return nil, nil
}
