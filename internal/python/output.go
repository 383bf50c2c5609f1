package python

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/parquet"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// Python infers a file's types from its values, so the files of one output may differ. Ranks report only a hash of
// their files' types, since a table may have thousands of columns. If the hashes differ, the job discards all files,
// and Python writes them again in one schema: see rewrite.go. A staged file cannot be read, so each is also Put.

// filesName is that of the state in which a rank keeps its ownFiles.
const filesName = "files"

// ownFiles describes the files that a rank has written.
type ownFiles struct {
	Kinds []writtenFile
	// Copies has each of them, in order.
	Copies []lockstep.Object
}

// writtenFile stands for all files of a rank that have the same Contents, which only Python reads.
type writtenFile struct {
	Contents []byte
	// Name sorts as that of the first of them does.
	Name string
	Rank lockstep.Rank
}

// positionOf puts a file with no rows after the others, since its types were inferred from nothing.
func positionOf(rows int64) int64 {
	if rows == 0 {
		return 0
	}
	return joblog.NoPosition
}

// write is given a file, its types and its contents.
func (s *session) write(ctx context.Context, call message) error {
	if s.Replaying() {
		return nil
	}
	name := joblog.FileKey(0, "", positionOf(call.number), wire.Rank(s.Rank()), wire.Attempt{Round: wire.Round(s.Number())}, len(s.files.Copies), "")
	s.types = append(s.types, store.Hash(call.parts[1]))
	s.files.Kinds = distinct(s.files.Kinds, []writtenFile{{call.parts[2], name, s.Rank()}})
	var staging errgroup.Group
	staging.Go(func() error { return s.stage(ctx, call.number, call.first()) })
	duplicate, err := s.Put(ctx, call.first())
	s.files.Copies = append(s.files.Copies, duplicate)
	return cmp.Or(staging.Wait(), err)
}

func (s *session) stage(ctx context.Context, rows int64, data []byte) error {
	file, err := s.OutputAt(ctx, positionOf(rows), ".parquet")
	if err != nil {
		return err
	}
	defer file.Discard()
	for _, part := range parquet.WithFooterChecksum(data) {
		if _, err := file.Write(part); err != nil {
			return err
		}
	}
	return file.Commit(rows)
}

// distinct returns the first file with each contents, in the order of their names.
func distinct(a, b []writtenFile) []writtenFile {
	first := map[string]writtenFile{}
	for _, f := range slices.Concat(a, b) {
		if known, ok := first[string(f.Contents)]; !ok || f.Name < known.Name {
			first[string(f.Contents)] = f
		}
	}
	return slices.SortedFunc(maps.Values(first), func(a, b writtenFile) int { return cmp.Compare(a.Name, b.Name) })
}

func (s *session) earlierFiles(ctx context.Context) (ownFiles, error) {
	data, err := s.Load(ctx, filesName)
	if err != nil {
		return ownFiles{}, err
	}
	return lockstep.Decode[ownFiles](data)
}

// saveFiles adds this step's files to the rank's state.
func (s *session) saveFiles(ctx context.Context) error {
	if len(s.files.Copies) == 0 {
		return nil
	}
	earlier, err := s.earlierFiles(ctx)
	if err == nil {
		s.Save(filesName, lockstep.Encode(ownFiles{distinct(earlier.Kinds, s.files.Kinds), append(earlier.Copies, s.files.Copies...)}))
	}
	return err
}
