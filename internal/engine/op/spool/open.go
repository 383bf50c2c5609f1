package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// A Size is some rows, with their Bytes in memory and those that are Stored.
type Size struct{ Rows, Bytes, Stored int64 }

// Sizes returns what some sinks have added to each of a spool's parts. ctx and its errors are as for lockstep.Scratch.ReadAt.
func Sizes(ctx context.Context, wheres [][]byte, parts int) ([]Size, error) {
	sizes := make([]Size, max(parts, 1))
	return sizes, eachSection(ctx, wheres, func(e entry, _ listing.Section) {
		s := &sizes[e.part]
		s.Rows, s.Bytes, s.Stored = s.Rows+e.Rows, s.Bytes+e.Bytes, s.Stored+e.Stored
	})
}

// Open returns one part of a spool as a table, or only a span of its rows if that is not nil. The rows are in the order
// of their positions, and then of wheres. The table may have no files, and has no statistics to prune it by. ctx is as in Sizes.
func Open(ctx context.Context, wheres [][]byte, schema *columnar.Schema, part int, span *split.Span) (*table.Table, error) {
	type found struct {
		entry
		section listing.Section
	}
	var all []found
	err := eachSection(ctx, wheres, func(e entry, s listing.Section) {
		if e.part == int64(part) {
			all = append(all, found{e, s})
		}
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(all, func(a, b found) int { return cmp.Compare(a.position, b.position) })
	var files []listing.File
	var row, skipped int64
	for _, f := range all {
		if span != nil && row+f.Rows <= span.From {
			skipped += f.Rows
		} else if span == nil || row < span.To {
			files = append(files, listing.File{URL: fmt.Sprintf("%s#%d", f.section.Object.URL(ctx), f.section.At), Size: f.Stored, Section: &f.section})
		}
		row += f.Rows
	}
	t, err := table.OfSections(ctx, schema, files)
	if err == nil && span != nil {
		narrow(t, span.From-skipped, span.To-skipped)
	}
	return t, err
}

// narrow leaves a table only some of its rows. A row group at either end stands for the rows that are left of it.
func narrow(t *table.Table, from, to int64) {
	t.Rows, t.Bytes = 0, 0
	for i, f := range t.Files {
		var kept []parquet.Group
		for _, g := range f.Groups {
			first, end := max(from, 0), min(to, g.Rows)
			if from, to = from-g.Rows, to-g.Rows; first < end {
				g.First, g.Rows, g.Bytes, g.Size = g.First+first, end-first, max(g.Bytes*(end-first)/g.Rows, 1), max(g.Size*(end-first)/g.Rows, 1)
				kept, t.Rows, t.Bytes = append(kept, g), t.Rows+g.Rows, t.Bytes+float64(g.Size)
			}
		}
		t.Files[i].Groups = kept
	}
}

// eachSection calls do in the order in which they were begun.
func eachSection(ctx context.Context, wheres [][]byte, do func(entry, listing.Section)) error {
	var objects []location
	for _, where := range wheres {
		for in := (mem.Cursor{Rest: where}); len(in.Rest) > 0; {
			if objects = append(objects, takeLocation(&in)); in.Failed {
				return errors.New("a rank's report of a spool is cut short")
			}
		}
	}
	tails, err := readTails(ctx, objects)
	if err != nil {
		return err
	}
	for i, l := range objects {
		base, at := l.end-int64(len(tails[i])), l.tailAt
		for directory := (mem.Cursor{Rest: tails[i][l.directoryAt-base:]}); len(directory.Rest) > 0 && !directory.Failed; {
			e := takeEntry(&directory)
			s := listing.Section{Object: l.Scratch, At: at, Bytes: e.indexBytes}
			if at >= base {
				s.Index = tails[i][at-base:][:s.Bytes]
			}
			do(e, s)
			at += s.Bytes
		}
	}
	return nil
}

// keptBytes bounds the tails that a coordinator keeps. Each step opens another part of the same objects, and a plan
// can keep nothing in memory for the next. An object never changes, and no other of any job has its key.
const keptBytes = 128 * plan.MiB

var kept tailCache

type tailCache struct {
	mu    sync.Mutex
	byKey map[string][]byte
	bytes int
}

func (c *tailCache) get(key string) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byKey[key]
}

func (c *tailCache) put(key string, tail []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byKey == nil || c.bytes+len(tail) > keptBytes {
		c.byKey, c.bytes = map[string][]byte{}, 0
	}
	c.byKey[key], c.bytes = tail, c.bytes+len(tail)
}

// readTails returns that of each object, or only its directory if the tails of a few such spools could not be kept together.
func readTails(ctx context.Context, objects []location) ([][]byte, error) {
	const spoolsAtOnce, requestsAtOnce = 4, 64
	var bytes int64
	for _, l := range objects {
		bytes += l.end - l.tailAt
	}
	tails := make([][]byte, len(objects))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(requestsAtOnce)
	for i, l := range objects {
		if tails[i] = l.tail; len(l.tail) == 0 {
			tails[i] = kept.get(l.Key)
		}
		if tails[i] != nil {
			continue
		}
		from := l.tailAt
		if bytes > keptBytes/spoolsAtOnce {
			from = l.directoryAt
		}
		reads.Go(func() error {
			tails[i] = make([]byte, l.end-from)
			err := l.ReadAt(ctx, tails[i], from)
			if err == nil {
				kept.put(l.Key, tails[i])
			}
			return err
		})
	}
	return tails, reads.Wait()
}
