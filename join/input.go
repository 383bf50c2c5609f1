package join

import (
	"context"
	"fmt"
	"sort"

	"golang.org/x/sync/errgroup"

	"lockstep/join/internal/split"
	"lockstep/join/internal/table"
)

// catalog is an input table, pinned to the versions that its files had when
// the job began.
type catalog struct {
	Files  []table.File // those with rows
	Ends   []int64      // by file: the table's rows up to its end
	Groups []split.Group
}

func newCatalog(t *table.Table) (c catalog) {
	var rows int64
	for _, part := range t.Files {
		for _, g := range part.Groups {
			// Bytes in the file cost link time, and bytes in memory CPU time.
			c.Groups = append(c.Groups, split.Group{Rows: g.Rows, Bytes: (g.Bytes + g.Size) / 2})
			rows += g.Rows
		}
		if len(part.Groups) > 0 {
			c.Files, c.Ends = append(c.Files, part.File), append(c.Ends, rows)
		}
	}
	return c
}

func (c *catalog) rows() int64 {
	if len(c.Ends) == 0 {
		return 0
	}
	return c.Ends[len(c.Ends)-1]
}

// pieces returns the parts of files that spans stand for.
func (c *catalog) pieces(spans []split.Span) (pieces []piece) {
	for _, s := range spans {
		for i := sort.Search(len(c.Ends), func(i int) bool { return c.Ends[i] > s.From }); s.Rows() > 0; i++ {
			p := piece{File: c.Files[i], Span: split.Span{From: s.From, To: min(s.To, c.Ends[i])}}
			if i > 0 {
				p.Base = c.Ends[i-1]
			}
			pieces = append(pieces, p)
			s.From = p.To
		}
	}
	return pieces
}

// sources returns the left and the right table's names.
func (a *Args) sources() [2]table.Source {
	return [2]table.Source{{URL: a.Left, List: a.LeftList}, {URL: a.Right, List: a.RightList}}
}

// inspect lists the left and the right table and reads their footers.
func inspect(ctx context.Context, sources [2]table.Source, out string) (tables [2]*table.Table, err error) {
	looks, ctx := errgroup.WithContext(ctx)
	for i, source := range sources {
		looks.Go(func() error {
			if source.Covers(out) {
				return fmt.Errorf("the output location %s is inside the input %s, and inputs are never written to", out, source)
			}
			listing, err := table.List(ctx, source)
			if err != nil {
				return err
			}
			tables[i], err = table.Inspect(ctx, listing)
			return err
		})
	}
	err = looks.Wait()
	return tables, err
}

// inputNote is what the report's note "inputs" says of a table.
type inputNote struct {
	Table   string `json:"table"`  // left or right
	Source  string `json:"source"` // its URL, or how its list begins
	Read    int    `json:"files_read"`
	Skipped int    `json:"files_skipped"`
	Rows    int64  `json:"rows"`
	// NotColumns are name=value directories that the table's root ends in.
	NotColumns []string `json:"not_columns,omitempty"`
}

// skipNote is a line of the report's note "skipped": a file, or a hidden
// directory with all its files.
type skipNote struct {
	Table string `json:"table"`
	table.Skipped
}

// listedSkips is how many skipped files of a table the report names. Those that
// are not Parquet come first: Spark leaves a hidden checksum beside every file.
const listedSkips = 1000

// inputNotes says which files of the left and the right table are read.
func inputNotes(tables [2]*table.Table) map[string]any {
	inputs, skipped := []inputNote{}, []skipNote{}
	for i, t := range tables {
		in := inputNote{Table: tableNames[i], Source: t.Source.String(), Read: len(t.Files), Rows: t.Rows, NotColumns: t.NotColumns}
		for n, s := range t.Skipped {
			in.Skipped += s.Files
			if n < listedSkips {
				skipped = append(skipped, skipNote{in.Table, s})
			}
		}
		inputs = append(inputs, in)
	}
	return map[string]any{"inputs": inputs, "skipped": skipped}
}
