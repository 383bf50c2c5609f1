// Package table makes one table of the files of a listing: which columns it has, and how each file's rows become its rows.
// A column is never left out silently: it is read, or a job that needs it is refused.
//
//	Inspect  the table's schema, rows and annotations, from its files' footers, or from samples of text
//	Prune    leaves out row groups, and Choose columns
//	Peek     estimates for a plan, from some rows
//	Opener   one file's rows, in the table's schema
package table

import (
	"context"
	"iter"
	"maps"
	"slices"

	"lockstep/internal/data/annotation"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/hive"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/text"
)

// Table is what the footers of a table's files say.
type Table struct {
	// Opener has the table's schema, and all of its footers at hand.
	*Opener
	Source listing.Source
	// Columns says what the values of each field mean.
	Columns []*annotation.Column
	// Own has the partition columns as they were before MatchTypes gave them other types. It is nil if there are none.
	Own *columnar.Schema
	// Files are in the order of their rows.
	Files   []DataFile
	Skipped []listing.Skipped
	// NotColumns are the name=value directories that the root ends in, unless the table has such a column.
	NotColumns []string
	Rows       int64
	// Pruned is the rows that Prune has left out, which Rows does not count.
	Pruned int64
	// Bytes is an estimate of the rows' size in memory, which Peek may raise.
	Bytes float64
	// SortedBy names a column by which Peek found the rows in order, if any.
	SortedBy string
	// Unique has the fields of strings that Peek found not to repeat, and Prose those of them that parquet.NeedsSearch.
	Unique, Prose []int
	// Sketched says that Sketch has made up most of its Files.
	Sketched bool

	sample  *columnar.Batch // of the rows that Peek has read
	guessed []string        // the partition columns whose types follow from their values alone
	text    *text.Table
}

// DataFile is a file of a table.
type DataFile struct {
	listing.File
	// Groups are those that have rows, and are not pruned. Their sizes count only the chosen fields. They may be shared, so none is ever changed.
	Groups []parquet.Group

	footer *parquet.File
}

// Inspect reads the footers of the listed files, and refuses them unless they are what their writers committed.
func Inspect(ctx context.Context, l *listing.Listing) (*Table, error) {
	return inspect(ctx, l, l.Files)
}

func inspect(ctx context.Context, l *listing.Listing, listed []listing.File) (*Table, error) {
	opener := &Opener{footers: map[string]*footer{}}
	checked, err := l.Check(ctx, &opener.stores, listed)
	if err != nil {
		return nil, err
	}
	t, files, footers := &Table{Opener: opener, Source: l.Source, Skipped: checked.Skipped}, checked.Files, checked.Footers
	switch t.Files = make([]DataFile, 0, len(files)); {
	case l.Text != nil:
		err = t.inspectText(ctx, l, checked)
	case l.Source.Declared() != "":
		err = t.fitFiles(files, footers)
	default:
		err = t.uniteFiles(ctx, files, footers, l.Declaration)
	}
	if err != nil {
		return nil, err
	}

	for i := 0; i < len(files) && !t.IsText(); i++ {
		t.add(DataFile{files[i], footers[i].Without(files[i].Deleted).Groups, footers[i]})
		opener.footers[files[i].URL] = &footer{file: footers[i]}
	}
	for _, p := range l.Above {
		if t.Schema.Find(p.Name) < 0 {
			t.NotColumns = append(t.NotColumns, p.Name+"="+p.Value)
		}
	}
	return t, nil
}

// uniteFiles gives t the columns of its files and their paths.
func (t *Table) uniteFiles(ctx context.Context, files []listing.File, footers []*parquet.File, declared listing.Declaration) error {
	contradicted, err := leaveStoredPartitions(ctx, files, footers)
	if err != nil {
		return err
	}
	maps.Copy(contradicted, declared.Unreadable)
	partitions, guessed, err := partitionColumns(files, footers, declared)
	if err != nil {
		return err
	}
	stored, conflicts, err := parquet.Union(footers)
	if err != nil {
		return err
	}
	// As in Spark and DuckDB, the path overrules a column of the same name in some of the files.
	t.whole, err = applyDeclaration(declared, stored.With(partitions), files, footers)
	if err != nil {
		return err
	}
	t.Schema = t.whole
	t.Columns, err = annotation.Describe(t.Schema, partitions, t.annotated(files, footers))
	if err != nil {
		return err
	}
	for field, conflict := range conflicts {
		if name := stored.Fields[field].Name; conflict != nil && partitions.Find(name) < 0 {
			t.Columns[t.Schema.Find(name)].SetConflict(conflict)
		}
	}
	for name, conflict := range contradicted {
		t.Columns[t.Schema.Find(name)].SetConflict(conflict)
	}
	t.guessed = guessed
	return nil
}

// annotated yields the files as package annotation takes them. It needs the table's Schema.
func (t *Table) annotated(files []listing.File, footers []*parquet.File) iter.Seq[annotation.File] {
	return func(yield func(annotation.File) bool) {
		for i, footer := range footers {
			f := annotation.File{Footer: footer, Schema: footer.Schema, Rows: footer.Rows, Metadata: footer.Metadata, IsOwn: hive.RecordOf(footer) != ""}
			for _, p := range files[i].Partition {
				if field := t.Schema.Find(p.Name); field >= 0 {
					value, _ := encodeAs(p, &t.Schema.Leaves[t.Schema.Fields[field].First])
					f.Constants = append(f.Constants, annotation.Constant{Name: p.Name, Value: value})
				}
			}
			if !yield(f) {
				return
			}
		}
	}
}

func (t *Table) add(f DataFile) {
	t.Files = append(t.Files, f)
	for _, g := range f.Groups {
		t.Rows, t.Bytes = t.Rows+g.Rows, t.Bytes+float64(g.Size)
	}
}

// Choose narrows t to some fields, given in order. Whole is its schema, in which
// more fields may have been made nullable.
func (t *Table) Choose(ctx context.Context, whole *columnar.Schema, fields []int) error {
	for _, field := range fields {
		if err := t.Columns[field].Conflict(); err != nil {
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
	if t.IsText() {
		return t.weighText()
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
