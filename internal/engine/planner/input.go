package planner

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/plan"
)

// List does what a lockstep.Program.Inputs must for some tables.
func List(ctx context.Context, sources []listing.Source) ([]lockstep.Input, any, error) {
	files, listed := make([][]lockstep.Input, len(sources)), make([]*listing.Listing, len(sources))
	var finder listing.Finder
	listings, ctx := errgroup.WithContext(ctx)
	for i, source := range sources {
		listings.Go(func() error {
			l, err := finder.List(ctx, source)
			if err == nil {
				err = l.Settle(ctx)
			}
			if err != nil {
				return err
			}
			listed[i] = l
			for _, f := range l.Files {
				files[i] = append(files[i], lockstep.Input{Name: f.URL, Version: l.VersionOf(f)})
			}
			return nil
		})
	}
	err := listings.Wait()
	return slices.Concat(files...), listed, err
}

// WatchInputs refuses an output that will become a part of an input. Where that depends on the names
// that its files get, checkNames decides.
func WatchInputs(s *lockstep.Saved, sources []listing.Source, partitionBy []string) (reaches []listing.Reach, _ error) {
	for _, source := range sources {
		reaches = append(reaches, source.Reaches(s.Out)...)
	}
	for _, r := range reaches {
		if r.WillFind(listing.Output{Ranks: s.Ranks, PartitionBy: partitionBy}) {
			return nil, fmt.Errorf("the output location %s is inside the input %s, and inputs are never written to", s.Out, r.Input)
		}
	}
	return reaches, nil
}

// checkNames keeps the files of the last round from being published if an input would have one of them.
func (j *job) checkNames() error {
	files := slices.Clone(j.Setting.saved.Files)
	for _, seal := range j.Setting.saved.Seals {
		files = append(files, seal.Files...)
	}
	for _, r := range j.Reaches {
		if at := slices.IndexFunc(files, r.Reads); at >= 0 {
			return fmt.Errorf("the output's file %s would be a part of the input %s, and inputs are never written to: choose another output location", files[at], r.Input)
		}
	}
	return nil
}

// Open reads the footers of some tables. It lists them first, unless List has. A forecast that is not Thorough gets sketches.
func Open(ctx context.Context, s *lockstep.Saved, sources []listing.Source) ([]*table.Table, error) {
	tables := make([]*table.Table, len(sources))
	listed, ok := s.Listing.([]*listing.Listing)
	if !ok {
		listed = make([]*listing.Listing, len(sources))
	}
	inspect := table.Sketch
	if s.Thorough {
		inspect = table.Inspect
	}
	looks, ctx := errgroup.WithContext(ctx)
	for i, source := range sources {
		looks.Go(func() (err error) {
			if listed[i] == nil {
				if listed[i], err = listing.List(ctx, source); err != nil {
					return err
				}
			}
			if err := listed[i].SetOutput(s.Out); err != nil {
				return err
			}
			tables[i], err = inspect(ctx, listed[i])
			return err
		})
	}
	return tables, looks.Wait()
}

// largeFooters returns what those of some tables need of a worker, and the table that keeps the most.
func largeFooters(tables []*Table, memory int64) (need int64, larger *Table) {
	var allKept, mostKept, mostOpening int64
	for _, t := range tables {
		kept, opening := table.LargeFooters(t.Catalog.Footers, memory)
		if allKept, mostOpening = allKept+kept, max(mostOpening, opening); larger == nil || kept > mostKept {
			larger, mostKept = t, kept
		}
	}
	return allKept + mostOpening, larger
}

// fitFooters settles what the tables' footers take beyond their own share of a worker.
func (j *job) fitFooters() {
	memory := j.Setting.saved.Memory
	need, _ := largeFooters(slices.Collect(maps.Values(j.Tables)), memory)
	j.Setting.Footers = max(need-memory/table.ShareOfFooters, 0)
}

// checkTables refuses workers that are too small for the tables that are still to be read, however few rows they are given.
func (j *job) checkTables() error {
	tables, memory := slices.Collect(maps.Values(j.Tables)), j.Setting.realMemory
	return cmp.Or(checkWidth(tables, memory), checkFooters(tables, memory))
}

// checkFooters refuses those that alone would fill a worker.
func checkFooters(tables []*Table, memory int64) error {
	need, larger := largeFooters(tables, memory)
	room := plan.PartitionRoom(memory)
	if float64(need) <= room {
		return nil
	}
	return fmt.Errorf("the footers of %s need about %.0f MiB of memory, and a worker of %d MiB has %.0f MiB for them: "+
		"give the workers more memory, or write the table with fewer row groups in a file", larger.URL, float64(need)/plan.MiB, memory/plan.MiB, room/plan.MiB)
}

// checkWidth refuses tables whose columns would fill a worker with no rows in them: each has a place in
// several schemas, batches and footers, a reader and a writer.
func checkWidth(tables []*Table, memory int64) error {
	// A column takes usedBytes. What is left of columnBytes is for the rest of a worker, and is too little in the smallest.
	const columnBytes, usedBytes = 16 * plan.KiB, 17 * plan.KiB / 2
	var columns int64
	for _, t := range tables {
		columns += int64(t.Columns)
	}
	need := max(columns*columnBytes, memory-plan.Divisible(memory)+columns*usedBytes)
	if need <= memory {
		return nil
	}
	return fmt.Errorf("the tables' %d columns need workers with about %d MiB of memory, and these have %d: give the workers more memory, or choose fewer, as a join does with --left-columns and --right-columns",
		columns, need/plan.MiB+1, memory/plan.MiB)
}

// inputNote is what the report's note "inputs" says of a table.
type inputNote struct {
	Table   string `json:"table"`  // its name
	Source  string `json:"source"` // its URL, or how its list begins
	Read    int    `json:"files_read"`
	Skipped int    `json:"files_skipped"`
	Rows    int64  `json:"rows"`
	Pruned  int64  `json:"rows_pruned,omitempty"`
	// Estimated says that those are only about so many, since the table is text.
	Estimated bool `json:"rows_estimated,omitempty"`
	// NotColumns are name=value directories that the table's root ends in.
	NotColumns []string `json:"not_columns,omitempty"`
}

// skipNote is a line of the report's note "skipped": a file, or a hidden
// directory with all its files.
type skipNote struct {
	Table string `json:"table"`
	listing.Skipped
}

// listedSkips is how many skipped files of a table the report names. Those that
// are not Parquet come first: Spark leaves a hidden checksum beside every file.
const listedSkips = 1000

// inputNotes says which files of some tables are read.
func inputNotes(tables []*Table) map[string]any {
	inputs, skipped := []inputNote{}, []skipNote{}
	for _, scanned := range tables {
		if slices.ContainsFunc(inputs, func(in inputNote) bool { return in.Table == scanned.name }) {
			continue
		}
		t := scanned.in
		in := inputNote{Table: scanned.name, Source: t.Source.String(), Read: len(t.Files), Rows: t.Rows + t.Pruned, Pruned: t.Pruned, Estimated: t.IsText(), NotColumns: t.NotColumns}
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
