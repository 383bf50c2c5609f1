package python

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"

	"lockstep"
	"lockstep/internal/joblog"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// Python infers a file's types from its values, so the files of one output may differ, and
// readers take the first file's columns for all. Ranks report only a hash of their files'
// types, since a table may have thousands of columns. If the hashes differ, the job has one
// more round, in which Python judges whether reading the files together would lose anything.

// filesName is that of the state in which a rank describes the files that it has written.
const filesName = "files"

// writtenFile stands for all files of a rank that have the same Contents, which only Python reads.
type writtenFile struct {
	Contents []byte
	// Name sorts as that of the first of them does.
	Name string
	Rank lockstep.Rank
}

// write is given a file, its types and its contents.
func (s *session) write(ctx context.Context, call message) error {
	rows, position := call.number, int64(joblog.NoPosition)
	if rows == 0 {
		position = 0 // Its types were inferred from nothing. Files with a position come after the others.
	} else {
		s.types = append(s.types, store.Hash(call.parts[1]))
		name := joblog.FileKey(0, "", position, wire.Rank(s.Rank()), wire.Attempt{Round: wire.Round(s.Number())}, s.writes, "")
		s.files = distinct(s.files, []writtenFile{{call.parts[2], name, s.Rank()}})
	}
	s.writes++
	file, err := s.OutputAt(ctx, position, ".parquet")
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := file.Write(call.first()); err != nil {
		return err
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

func (s *session) earlierFiles(ctx context.Context) ([]writtenFile, error) {
	data, err := s.Load(ctx, filesName)
	if err != nil {
		return nil, err
	}
	return lockstep.Decode[[]writtenFile](data)
}

// saveFiles adds this step's files to the rank's state.
func (s *session) saveFiles(ctx context.Context) error {
	if len(s.files) == 0 || s.Replaying() {
		return nil
	}
	earlier, err := s.earlierFiles(ctx)
	if err == nil {
		s.Save(filesName, lockstep.Encode(distinct(earlier, s.files)))
	}
	return err
}

// compareFiles is the step of the round that is added if the files' types differ.
func (s *session) compareFiles(ctx context.Context) error {
	files, err := s.earlierFiles(ctx)
	if err == nil {
		files, err = lockstep.Reduce(ctx, s.Round, 0, files, distinct)
	}
	if err != nil || s.Rank() != 0 {
		return err
	}
	question := message{name: "compare_files"}
	for _, f := range files {
		question.parts = append(question.parts, []byte(strconv.Itoa(int(f.Rank))), f.Contents)
	}
	verdict, err := s.ask(question)
	if err == nil && len(verdict.first()) > 0 {
		err = lockstep.Fatal(errors.New(string(verdict.first())))
	}
	return err
}
