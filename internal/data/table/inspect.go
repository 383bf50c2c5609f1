package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
)

// Table is what the footers of a table's files say.
type Table struct {
	// Opener has the table's schema, and all of its footers at hand.
	*Opener
	Source Source
	// Columns says what the values of each field mean.
	Columns []*Column
	// Own has the partition columns as they were before MatchTypes gave them other types. It is nil if there are none.
	Own *columnar.Schema
	// Files are the Parquet files, in the order of their rows.
	Files   []DataFile
	Skipped []Skipped
	// NotColumns are the name=value directories that the root ends in, unless the table has such a column.
	NotColumns []string
	Rows       int64
	// Pruned is the rows that Prune has left out, which Rows does not count.
	Pruned int64
	// Bytes is an estimate of the rows' size in memory, which Peek may raise.
	Bytes float64
	// SortedBy names a column by which Peek found the rows in order, if any.
	SortedBy string
	// Unique has the fields of strings that Peek found not to repeat.
	Unique []int
	// Sketched says that Sketch has made up most of its Files.
	Sketched bool
}

// DataFile is a file of a table.
type DataFile struct {
	File
	// Groups are those that have rows, and are not pruned. Their sizes count only the chosen fields. They may be shared, so none is ever changed.
	Groups []parquet.Group

	footer *parquet.File
}

// Inspect reads the footers of the listed files, and refuses them unless they are what their writers committed.
func Inspect(ctx context.Context, l *Listing) (*Table, error) { return l.inspect(ctx, l.Files) }

func (l *Listing) inspect(ctx context.Context, listed []File) (*Table, error) {
	opener := &Opener{footers: map[string]*footer{}}
	committed := l.committed
	var records errgroup.Group
	if committed == nil {
		records.Go(func() (err error) {
			committed, err = l.readCommits(ctx, &opener.stores)
			return err
		})
	}
	footers, err := l.readFooters(ctx, &opener.stores, listed)
	if err := cmp.Or(records.Wait(), err); err != nil {
		return nil, err
	}
	t := &Table{Opener: opener, Source: l.Source}
	files := make([]File, 0, len(listed))
	for i, f := range listed {
		if footers[i] == nil {
			t.Skipped = append(t.Skipped, Skipped{f.URL, 1, NotParquet})
		} else {
			files = append(files, f)
		}
	}
	t.Skipped = append(t.Skipped, l.Skipped...)
	footers = slices.DeleteFunc(footers, func(f *parquet.File) bool { return f == nil })
	if len(files) == 0 && l.Source.Declared() == "" {
		return nil, noParquet(l.Source.String(), t.Skipped)
	}

	if err := cmp.Or(checkDistinct(files), checkFiles(files, footers), committed.check(files, footers), l.setDeleted(files, footers)); err != nil {
		return nil, err
	}
	if err := checkCopies(ctx, &opener.stores, files, footers); err != nil {
		return nil, err
	}
	if l.Source.Declared() != "" {
		err = t.fitFiles(files, footers)
	} else {
		err = t.uniteFiles(ctx, files, footers, l.declared)
	}
	if err != nil {
		return nil, err
	}

	t.Files = make([]DataFile, 0, len(files))
	for i, f := range files {
		t.add(DataFile{f, footers[i].Without(f.Deleted).Groups, footers[i]})
		opener.footers[f.URL] = &footer{file: footers[i]}
	}
	for _, p := range l.above {
		if t.Schema.Find(p.Name) < 0 {
			t.NotColumns = append(t.NotColumns, p.Name+"="+p.Value)
		}
	}
	return t, nil
}

// uniteFiles gives t the columns of its files and their paths.
func (t *Table) uniteFiles(ctx context.Context, files []File, footers []*parquet.File, declared declaration) error {
	contradicted, err := leaveStoredPartitions(ctx, files, footers)
	if err != nil {
		return err
	}
	maps.Copy(contradicted, declared.unreadable)
	partitions, guessed, err := partitionColumns(files, footers, declared)
	if err != nil {
		return err
	}
	stored, conflicts, err := parquet.Union(footers)
	if err != nil {
		return err
	}
	// As in Spark and DuckDB, the path overrules a column of the same name in some of the files.
	t.whole, err = declared.apply(stored.With(partitions), files, footers)
	if err != nil {
		return err
	}
	t.Schema = t.whole
	t.Columns, err = describe(t.Schema, partitions, files, footers)
	if err != nil {
		return err
	}
	for field, conflict := range conflicts {
		if name := stored.Fields[field].Name; conflict != nil && partitions.Find(name) < 0 {
			t.Columns[t.Schema.Find(name)].conflict = conflict
		}
	}
	for name, conflict := range contradicted {
		t.Columns[t.Schema.Find(name)].conflict = conflict
	}
	for _, name := range guessed {
		t.Columns[t.Schema.Find(name)].guessed = true
	}
	return nil
}

func (t *Table) add(f DataFile) {
	t.Files = append(t.Files, f)
	for _, g := range f.Groups {
		t.Rows, t.Bytes = t.Rows+g.Rows, t.Bytes+float64(g.Size)
	}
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

// Choose narrows t to some fields, given in order. Whole is its schema, in which
// more fields may have been made nullable.
func (t *Table) Choose(ctx context.Context, whole *columnar.Schema, fields []int) error {
	for _, field := range fields {
		if err := t.Columns[field].conflict; err != nil {
			return err
		}
	}
	t.choose(whole, fields)
	if t.readsAll() {
		return nil
	}
	all := t.Columns
	t.Columns, t.Bytes = nil, 0
	for _, field := range fields {
		t.Columns = append(t.Columns, all[field])
	}
	return t.eachView(ctx, func(part *DataFile, v *parquet.View) {
		part.Groups = slices.Clone(part.Groups)
		for i := range part.Groups {
			g := &part.Groups[i]
			bytes, size := v.Weigh(g)
			g.Bytes, g.Size = bytes, max(size, g.Rows) // a partition column is in no file
			t.Bytes += float64(g.Size)
		}
	})
}

// eachView calls do for each file in turn. Working a view out takes far longer than reading its statistics, so neighbours that are alike share that.
func (t *Table) eachView(ctx context.Context, do func(*DataFile, *parquet.View)) (err error) {
	var v *parquet.View
	for i := range t.Files {
		f := &t.Files[i]
		if i > 0 {
			v = v.Of(f.footer)
		}
		if v == nil || !slices.Equal(f.Partition, t.Files[i-1].Partition) {
			if v, err = t.view(f.footer, f.File); err != nil {
				return err
			}
		}
		do(f, v.Without(f.Deleted))
	}
	return ctx.Err()
}

// readFooters returns each file's footer, or nil if it is not Parquet.
func (l *Listing) readFooters(ctx context.Context, s *stores, files []File) ([]*parquet.File, error) {
	footers := make([]*parquet.File, len(files))
	var series parquet.Series
	// All that are under way are refused if the store's limit is reached, so no more are than it takes to be quick.
	const turns, least = 4, 24
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(min(max(len(files)/turns, least), requestsAtOnce))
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

func (f File) isMeantAsParquet() bool {
	return f.named || slices.Contains([]string{".parquet", ".parq", ".pq"}, strings.ToLower(path.Ext(f.URL)))
}

// SkipOthers sets aside the files that are plainly not Parquet by both name and content, such as a log, so
// that a change of theirs is none of the table's. Names without a suffix are left to Inspect: whole tables have them.
func (l *Listing) SkipOthers(ctx context.Context) error {
	var s stores
	others := make([]bool, len(l.Files))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(requestsAtOnce)
	for i, f := range l.Files {
		if f.isMeantAsParquet() || path.Ext(f.URL) == "" {
			continue
		}
		reads.Go(func() error {
			holder, object, err := s.object(ctx, f)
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
	if err := reads.Wait(); err != nil {
		return err
	}
	files := make([]File, 0, len(l.Files))
	var skipped []Skipped
	for i, f := range l.Files {
		if others[i] {
			skipped = append(skipped, Skipped{f.URL, 1, NotParquet})
		} else {
			files = append(files, f)
		}
	}
	l.Files, l.Skipped = files, append(skipped, l.Skipped...)
	return nil
}

// CheckFewOthers is for a listing that may be no table at all. It spares Inspect from opening thousands of images or CSV files.
func (l *Listing) CheckFewOthers(ctx context.Context) error {
	const many, sample = 1000, 16
	others := slices.DeleteFunc(slices.Clone(l.Files), File.isMeantAsParquet)
	if len(others) <= many {
		return nil
	}
	footers, err := l.readFooters(ctx, new(stores), others[:sample])
	if err != nil || slices.ContainsFunc(footers, func(f *parquet.File) bool { return f != nil }) {
		return err
	}
	return fmt.Errorf("it has %d files that do not seem to be Parquet, such as %s: declare a glob that leaves them out", len(others), others[0].URL)
}

// readFooter returns nil for a file that is plainly something other than
// Parquet. One that was meant to be Parquet is an error, or its rows would be lost.
func readFooter(ctx context.Context, s *stores, series *parquet.Series, f File) (*parquet.File, error) {
	holder, object, err := s.object(ctx, f)
	if err != nil {
		return nil, err
	}
	footer, unreadable := series.Open(ctx, holder, object)
	_, corrupt := errors.AsType[*parquet.CorruptError](unreadable)
	if !corrupt {
		return footer, unreadable
	}
	if f.isMeantAsParquet() {
		return nil, cmp.Or(refuseText(f.URL), unreadable)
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
