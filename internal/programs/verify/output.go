package verify

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"lockstep/store"
)

// An outputFile is an object in the output, with what _SUCCESS claims of it.
type outputFile struct {
	Object store.Object `json:"object"`
	Rows   int64        `json:"rows"`
	Hash   string       `json:"hash"` // empty if nothing is claimed
}

// listOutput returns the output's files, having checked that they are exactly
// those that _SUCCESS lists.
func listOutput(ctx context.Context, job Job) ([]outputFile, error) {
	s, err := store.Open(ctx, job.Out)
	if err != nil {
		return nil, err
	}
	objects, err := s.List(ctx, "")
	if err != nil {
		return nil, err
	}
	if len(objects) == 0 {
		return nil, fmt.Errorf("%s holds nothing", job.Out)
	}
	var files []outputFile
	for _, o := range objects {
		// Spark and pyarrow read every file that is not hidden, and OUT/**/*.parquet finds hidden ones too.
		if !isSetAside(o.Key) || parquetName.MatchString(o.Key) {
			files = append(files, outputFile{Object: o})
		}
	}
	if !job.RowsOnly {
		if err := readManifest(ctx, s, files); err != nil {
			return nil, err
		}
	}
	if len(files) == 0 {
		return nil, wrong("%s holds no Parquet file, though even an empty result has one", job.Out)
	}
	return files, nil
}

// readManifest fills in what _SUCCESS claims of files.
func readManifest(ctx context.Context, s store.Store, files []outputFile) error {
	const name = "_SUCCESS"
	data, err := s.Get(ctx, name)
	if errors.Is(err, store.ErrNotFound) {
		return wrong("%s is missing, so the job has not finished", s.URL(name))
	}
	if err != nil {
		return err
	}
	var manifest struct {
		Rows  int64
		Files []struct {
			Name, Hash  string
			Rows, Bytes int64
		}
	}
	if err := json.Unmarshal(data, &manifest); err != nil {
		return wrong("%s is damaged: %v", s.URL(name), err)
	}
	unlisted := make(map[string]*outputFile)
	for i := range files {
		unlisted[files[i].Object.Key] = &files[i]
	}
	var rows int64
	for _, claim := range manifest.Files {
		f := unlisted[claim.Name]
		switch {
		case f == nil:
			return wrong("%s is missing, or is listed twice in %s", s.URL(claim.Name), name)
		case f.Object.Size != claim.Bytes:
			return wrong("%s has %d bytes, but %s says %d", s.URL(claim.Name), f.Object.Size, name, claim.Bytes)
		case claim.Hash == "":
			return wrong("%s has no hash in %s", s.URL(claim.Name), name)
		}
		f.Rows, f.Hash = claim.Rows, claim.Hash
		rows += claim.Rows
		delete(unlisted, claim.Name)
	}
	for key := range unlisted {
		return wrong("%s is not listed in %s", s.URL(key), name)
	}
	if rows != manifest.Rows {
		return wrong("%s says %d rows in all, but lists %d", s.URL(name), manifest.Rows, rows)
	}
	return nil
}

// scanOutput reads every row and byte of one output file.
func (c *check) scanOutput(ctx context.Context, s *scanner, o outputFile) (digest, error) {
	var total digest
	err := s.withFile(ctx, c.out, o.Object, func() error {
		if err := c.checkColumns(s.annotatedFields()); err != nil {
			return err
		}
		inPath, err := c.pathValues(o.Object.Key)
		if err != nil {
			return err
		}
		s.hash = xxh3.New()
		err = s.rowGroups(0, o.Object.Size, func(g rowGroup) error {
			t, err := c.outputDigest(s, g, inPath, o.Hash != "")
			total = total.plus(t)
			return err
		})
		if err != nil {
			return err
		}
		hash, err := s.finishHash()
		switch {
		case err != nil:
			return err
		case total.Rows != s.Rows:
			return fmt.Errorf("it has %d rows, but its footer says %d", total.Rows, s.Rows)
		case o.Hash != "" && total.Rows != o.Rows:
			return fmt.Errorf("it has %d rows, but _SUCCESS says %d", total.Rows, o.Rows)
		case o.Hash != "" && hash != o.Hash:
			return fmt.Errorf("its hash is %s, but _SUCCESS says %s", hash, o.Hash)
		}
		return nil
	})
	if err != nil && !errors.As(err, new(transientError)) && !errors.Is(err, errMemory) {
		err = wrong("%v", err)
	}
	return total, err
}

// outputDigest returns the digest of a row group of the output. If that is the
// join's own and not another engine's, its statistics must be true as well.
func (c *check) outputDigest(s *scanner, g rowGroup, inPath []partitionValue, isOwn bool) (digest, error) {
	arrays, err := s.zeroed(3, g)
	if err != nil {
		return digest{}, err
	}
	sums, left, right, keys := [3][]uint64(arrays), arrays[0], arrays[1], arrays[2]
	for i, value := range inPath {
		t := c.inPath[i].pathType()
		value.addTo([]accumulator{c.inPath[i].into(c, sums, 0, t)}, t)
	}
	pages := make([]pageAudit, len(s.leaves))
	if isOwn {
		if pages, err = s.pageAudits(g); err != nil {
			return digest{}, err
		}
	}
	for i, l := range s.leaves {
		into := c.columns[l.field].into(c, sums, l.index, l.valueType)
		var claimed statistics
		if isOwn {
			claimed, into.pages = g.Columns[i].Chunk.Statistics, &pages[i]
		}
		into.audit = newAudit(claimed, l.valueType)
		if err := s.readChunk(g, i, []accumulator{into}); err != nil {
			return digest{}, err
		}
		if err := cmp.Or(into.audit.verdict(), pages[i].verdict()); err != nil {
			return digest{}, fmt.Errorf("column %q: %w", s.fields[l.field].Name, err)
		}
	}
	total := digest{Rows: g.Rows}
	for i := range left {
		total.Sum = add(total.Sum, withKey(multiply(c.left.rowHash(left[i]), c.right.rowHash(right[i])), keys[i]))
	}
	return total, nil
}
