// Package workload generates the benchmarks' data: a large table of variants
// and a smaller one to join it with.
//
// A row is a function of the seed and its number alone. So any process can
// write any file, and writing one twice changes nothing.
package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/store"
)

// Workload names a pair of tables. The empty name means Nightly.
type Workload string

// The workloads.
const (
	Nightly   Workload = "nightly"   // unsorted rows that hardly compress, joined on the sample
	Annotated Workload = "annotated" // calls sorted by position, with a wide annotation, joined on the sample
	Alleles   Workload = "alleles"   // calls and a catalogue, both sorted by position, joined on the allele
)

// Names lists them all.
var Names = []Workload{Nightly, Annotated, Alleles}

// Key returns the columns on which the workload's tables are joined.
func (n Workload) Key() []string {
	if n == Alleles {
		return []string{"chrom", "pos", "ref", "alt"}
	}
	return []string{"sample_id"}
}

// shapes returns the shapes that the workload's keys can have, the default first.
func (n Workload) shapes() []KeyShape {
	switch n {
	case Annotated:
		return []KeyShape{Uniform, Zipf, Half, Right, Both, Medium, Strided, Null}
	case Alleles:
		return []KeyShape{Uniform, Half}
	}
	return Shapes
}

// Spec describes the two tables, which go to Out/variants and Out/samples.
type Spec struct {
	Out      string   `json:"out"`
	Workload Workload `json:"workload,omitempty"`
	Variants int64    `json:"variants"`
	Samples  int64    `json:"samples"`
	Seed     uint64   `json:"seed"`
	// Keys, if empty, is Zipf for Nightly and Uniform for the others.
	Keys KeyShape `json:"keys,omitempty"`
	// Share, if not zero, makes Zipf keys repeat within any so many variants as they do within
	// the 6 million that a worker has in the main job. Small tables would otherwise repeat them more.
	Share int64 `json:"share,omitempty"`
	// FileRows is the most rows in a file. Zero means a million, or as many as
	// keep a table to 4,096 files.
	FileRows int64 `json:"file_rows,omitempty"`
	// VariantFiles and SampleFiles, if not zero, are how many files each table has, whatever FileRows is.
	VariantFiles int64 `json:"variant_files,omitempty"`
	SampleFiles  int64 `json:"sample_files,omitempty"`
	// GroupBytes is about the size of a row group. Zero means 8 MiB.
	GroupBytes int `json:"group_bytes,omitempty"`
	// For the codecs other than Snappy, see join.Args.Codec.
	Codec parquet.Codec `json:"codec,omitempty"`
}

// Check reports whether the tables can be made, and whether their place is free.
func (s Spec) Check(ctx context.Context) error {
	if s.Variants < 0 || s.Samples < 0 || s.FileRows < 0 || s.VariantFiles < 0 || s.SampleFiles < 0 || s.GroupBytes < 0 {
		return errors.New("a count of rows, files or bytes cannot be negative")
	}
	if s.VariantFiles > max(s.Variants, 1) || s.SampleFiles > max(s.Samples, 1) {
		return errors.New("a table cannot have more files than rows")
	}
	if s.Workload != "" && !slices.Contains(Names, s.Workload) {
		return fmt.Errorf("there is no workload %q: choose from %v", s.Workload, Names)
	}
	if shapes := s.Workload.shapes(); s.Keys != "" && !slices.Contains(shapes, s.Keys) {
		return fmt.Errorf("this workload has no key shape %q: choose from %v", s.Keys, shapes)
	}
	if s.Share != 0 && (s.Share < 0 || s.Share > mainShare || s.Samples < 2*s.Share || newKeyGenerator(s).Keys != Zipf) {
		return fmt.Errorf("a share needs zipf keys, at most %d rows, and twice as many samples as it has rows", mainShare)
	}
	if codecs := []parquet.Codec{parquet.Snappy, parquet.Zstd, parquet.Uncompressed}; s.Codec != "" && !slices.Contains(codecs, s.Codec) {
		return fmt.Errorf("there is no codec %q: choose from %v", s.Codec, codecs)
	}
	out, err := store.Open(ctx, s.Out)
	if err != nil {
		return err
	}
	_, err = s.checkPlace(ctx, out)
	return err
}

// Generate writes both tables from this process, on all of its cores.
func Generate(ctx context.Context, s Spec) error {
	out, err := store.Open(ctx, s.Out)
	if err != nil {
		return err
	}
	if err := s.begin(ctx, out); err != nil {
		return err
	}
	err = s.write(ctx, out, s.files(), func(int64) {})
	if err := errors.Join(err, s.discardStaged(context.WithoutCancel(ctx), out)); err != nil {
		return err
	}
	return s.finish(ctx, out)
}

// discardStaged destroys the tables' unfinished uploads, and those of no job
// that writes beside them.
func (s Spec) discardStaged(ctx context.Context, out store.Store) error {
	var err error
	for _, t := range s.tables() {
		err = errors.Join(err, store.DiscardUnder(ctx, out, t.name+"/"))
	}
	return err
}

// A file is a range of a table's rows.
type file struct {
	table
	key      string
	from, to int64
}

// files lists what is to be written. A table with no rows has one file.
func (s Spec) files() []file {
	var files []file
	for _, t := range s.tables() {
		count, firstRow := s.cut(t)
		for i := range count {
			key := fmt.Sprintf("%s/part-%05d.parquet", t.name, i)
			files = append(files, file{t, key, firstRow(i), firstRow(i + 1)})
		}
	}
	return files
}

// cut returns how many files a table has, and the row at which each begins.
func (s Spec) cut(t table) (count int64, firstRow func(file int64) int64) {
	if count := map[string]int64{"variants": s.VariantFiles, "samples": s.SampleFiles}[t.name]; count > 0 {
		return count, func(file int64) int64 { return file*(t.rows/count) + min(file, t.rows%count) }
	}
	size := cmp.Or(s.FileRows, max(1_000_000, t.rows/4096+1))
	return (max(t.rows, 1)-1)/size + 1, func(file int64) int64 { return min(file*size, t.rows) }
}

func (s Spec) write(ctx context.Context, out store.Store, files []file, advance func(rows int64)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, f := range files {
		group.Go(func() error {
			err := s.writeFile(ctx, out, f)
			if errors.Is(err, store.ErrNotFound) { // The same gen, run beside this one, has discarded the upload as it ended.
				err = s.writeFile(ctx, out, f)
			}
			if err != nil {
				return fmt.Errorf("writing %s: %w", out.URL(f.key), err)
			}
			advance(f.to - f.from)
			return nil
		})
	}
	return group.Wait()
}

var errAnotherFile = errors.New("another file has that name: remove the tables, and begin again")

func (s Spec) writeFile(ctx context.Context, out store.Store, f file) error {
	const batchRows = 4096
	upload, err := out.Stage(ctx, f.key)
	if err != nil {
		return err
	}
	defer upload.Abort()
	w, err := parquet.NewWriter(upload, f.schema, parquet.WriteOptions{Codec: s.Codec, GroupBytes: cmp.Or(s.GroupBytes, 8<<20), Basic: true})
	if err != nil {
		return err
	}
	batch := columnar.NewBatch(f.schema)
	for from := f.from; from < f.to; from += batchRows {
		batch.Reset()
		for row := from; row < min(from+batchRows, f.to); row++ {
			f.append(batch.Columns, row)
		}
		if err := cmp.Or(ctx.Err(), w.Write(batch)); err != nil {
			return err
		}
	}
	if err := w.Close(); err != nil {
		return err
	}
	staged, err := upload.Finish()
	if err != nil {
		return err
	}
	// A worker may outlive its command. Any later gen discards what is staged before it looks for others' files.
	text, err := out.Get(ctx, f.mark())
	if err == nil && !bytes.Equal(text, s.markText()) {
		return errors.Join(isAnothers(out, f.key), out.Discard(ctx, []store.Staged{staged}))
	} else if err == nil {
		err = out.Publish(ctx, staged)
	}
	if !errors.Is(err, store.ErrExists) && !errors.Is(err, store.ErrNotFound) {
		return err
	}
	// An earlier worker or command may have written the same bytes.
	switch store.ReadBack(ctx, out, staged) {
	case store.Sound:
		return out.Discard(ctx, []store.Staged{staged})
	case store.Damaged:
		return errAnotherFile
	}
	if there, _ := out.List(ctx, f.key); len(there) > 0 && there[0].Size != staged.Size { // Otherwise err says enough.
		return errAnotherFile
	}
	return err
}
