package planner

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/plan"
	"lockstep/internal/exactjson"
)

// Inputs is the join's lockstep.Program.Inputs. It names the files of both tables.
func Inputs(ctx context.Context, encoded []byte) ([]lockstep.Input, any, error) {
	var args Args
	if err := exactjson.Unmarshal(encoded, &args); err != nil {
		return nil, nil, fmt.Errorf("reading the join's arguments: %w", err)
	}
	var files [2][]lockstep.Input
	var listed [2]*table.Listing
	listings, ctx := errgroup.WithContext(ctx)
	for i, source := range sources(&args) {
		listings.Go(func() error {
			listing, err := table.List(ctx, source)
			if err == nil {
				err = listing.SkipOthers(ctx)
			}
			if err != nil {
				return err
			}
			listed[i] = listing
			for _, f := range listing.Files {
				files[i] = append(files[i], lockstep.Input{Name: f.URL, Version: f.Version})
			}
			return nil
		})
	}
	err := listings.Wait()
	return append(files[left], files[right]...), listed, err
}

// sources returns the left and the right table's names.
func sources(a *Args) [2]table.Source {
	return [2]table.Source{{URL: a.Left, List: a.LeftList}, {URL: a.Right, List: a.RightList}}
}

// watchInputs refuses an output that will become a part of an input. Where that depends on the names
// that its files get, checkNames decides.
func (p *planner) watchInputs(sources [2]table.Source) error {
	s := p.saved
	p.Reaches = append(sources[left].Reaches(s.Out), sources[right].Reaches(s.Out)...)
	for _, r := range p.Reaches {
		if r.WillFind(table.Output{Ranks: s.Ranks, PartitionBy: p.Job.PartitionBy}) {
			return fmt.Errorf("the output location %s is inside the input %s, and inputs are never written to", s.Out, r.Input)
		}
	}
	return nil
}

// checkNames keeps the files of the last round from being published if an input would have one of them.
func (p *planner) checkNames() error {
	for _, r := range p.Reaches {
		if at := slices.IndexFunc(p.saved.Files, r.Reads); at >= 0 {
			return fmt.Errorf("the output's file %s would be a part of the input %s, and inputs are never written to: choose another output location", p.saved.Files[at], r.Input)
		}
	}
	return nil
}

// inspect reads the footers of the left and the right table. It lists them first, unless inputs has.
func inspect(ctx context.Context, sources [2]table.Source, s *lockstep.Saved) (tables [2]*table.Table, err error) {
	listed, _ := s.Listing.([2]*table.Listing)
	looks, ctx := errgroup.WithContext(ctx)
	for i, source := range sources {
		looks.Go(func() (err error) {
			if listed[i] == nil {
				if listed[i], err = table.List(ctx, source); err != nil {
					return err
				}
			}
			if err := listed[i].SetOutput(s.Out); err != nil {
				return err
			}
			tables[i], err = table.Inspect(ctx, listed[i])
			return err
		})
	}
	err = looks.Wait()
	return tables, err
}

// fitFooters returns what the tables' footers take beyond their own share of a worker. It refuses those that alone would fill one.
func fitFooters(tables [2]*table.Table, memory int64) (int64, error) {
	leftKept, leftOpening := tables[left].FitFooters(memory)
	rightKept, rightOpening := tables[right].FitFooters(memory)
	need, room, larger := float64(leftKept+rightKept+max(leftOpening, rightOpening)), plan.PartitionRoom(memory), tables[left]
	if need <= room {
		return max(int64(need)-memory/table.ShareOfFooters, 0), nil
	}
	if rightKept > leftKept {
		larger = tables[right]
	}
	return 0, fmt.Errorf("the footers of %s need about %.0f MiB of memory, and a worker of %d MiB has %.0f MiB for them: "+
		"give the workers more memory, or write the table with fewer row groups in a file", larger.Source, need/plan.MiB, memory/plan.MiB, room/plan.MiB)
}

// checkWidth refuses tables whose columns would fill a worker with no rows in them: each has a place in
// several schemas, batches and footers, a reader and a writer.
func checkWidth(tables [2]*table.Table, memory int64) error {
	const columnBytes = 16 * plan.KiB
	columns := int64(len(tables[left].Schema.Leaves) + len(tables[right].Schema.Leaves))
	if columns*columnBytes <= memory {
		return nil
	}
	return fmt.Errorf("the tables' %d columns need workers with about %d MiB of memory, and these have %d: give the workers more memory, or choose fewer with --left-columns and --right-columns",
		columns, columns*columnBytes/plan.MiB+1, memory/plan.MiB)
}

// inputNote is what the report's note "inputs" says of a table.
type inputNote struct {
	Table   string `json:"table"`  // left or right
	Source  string `json:"source"` // its URL, or how its list begins
	Read    int    `json:"files_read"`
	Skipped int    `json:"files_skipped"`
	Rows    int64  `json:"rows"`
	Pruned  int64  `json:"rows_pruned,omitempty"`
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
		in := inputNote{Table: tableNames[i], Source: t.Source.String(), Read: len(t.Files), Rows: t.Rows + t.Pruned, Pruned: t.Pruned, NotColumns: t.NotColumns}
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
