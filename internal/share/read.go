package share

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"lockstep"
	"lockstep/internal/data/arrow"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op/scan"
	"lockstep/internal/engine/where"
	"lockstep/store"
)

// stateName is that of the state in which a rank keeps what the first plan gave it.
const stateName = "lockstep/tables"

// pinned is that state: a description of each table, and the rank's run of each. If an
// Elastic job has changed its size, the rank has any number of such sets of runs, one after another.
type pinned struct{ Tables, Runs []byte }

// holdings are a worker's copy of that state.
type holdings struct {
	mu     sync.Mutex
	tables []description
	runs   []run
}

func (h *holdings) set(state []byte) error {
	p, err := lockstep.Decode[pinned](state)
	var tablesErr, runsErr error
	h.tables, tablesErr = lockstep.Decode[[]description](p.Tables)
	h.runs, runsErr = lockstep.Decode[[]run](p.Runs)
	return errors.Join(err, tablesErr, runsErr)
}

func (h *holdings) load(ctx context.Context, r *lockstep.Round) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.tables != nil {
		return nil
	}
	state, err := r.Load(ctx, stateName)
	if err != nil {
		return err
	}
	return lockstep.Fatal(h.set(state))
}

// find prefers the declared spelling, and then takes any that names the same path.
func (h *holdings) find(name string) int {
	if i := slices.IndexFunc(h.tables, func(t description) bool { return t.Name == name }); i >= 0 {
		return i
	}
	absolute := func(name string) string {
		if path, isList := strings.CutPrefix(name, "@"); isList {
			return "@" + store.Absolute(path)
		}
		return store.AbsoluteGlob(name)
	}
	return slices.IndexFunc(h.tables, func(t description) bool { return absolute(t.Name) == absolute(name) })
}

// part returns the rows of a table that a query chooses.
func (h *holdings) part(table int, q Query) (pieces []scan.Piece) {
	for i := table; i < len(h.runs); i += len(h.tables) {
		pieces = append(pieces, h.runs[i].divide(q.Parts, false)[q.Part].Pieces...)
	}
	return pieces
}

// A Query says what a step reads.
type Query struct {
	URL string
	// Columns is nil for all.
	Columns []string
	Where   string
	// Part chooses one of Parts slices of the rank's share.
	Part, Parts int
}

// A Mistake is an error in a Query.
type Mistake struct{ error }

func (m Mistake) Unwrap() error { return m.error }

// ErrUndeclared is wrapped by the Mistake of reading what the program has not declared.
var ErrUndeclared = errors.New("is not a declared input")

// A Reader reads a rank's share of a table.
type Reader struct {
	// Schema has the chosen columns, in the order in which they were named.
	Schema *columnar.Schema

	description *description
	fields      []int // of the table, that make up Schema
	leaves      []int // of the opener's schema, likewise
	opener      *table.Opener
	filter      *where.Filter
	pieces      []scan.Piece
	memory      int
	// inFirstRound says that no saved round has seen the units of INT96 timestamps.
	inFirstRound bool
}

// Open checks a query, and reads nothing of the table yet. It is no collective. An error that is no Mistake ends the step.
func Open(ctx context.Context, r *lockstep.Round, q Query) (*Reader, error) {
	h := lockstep.Cached[holdings](r)
	if err := h.load(ctx, r); err != nil {
		return nil, err
	}
	i := h.find(q.URL)
	switch {
	case i < 0:
		return nil, Mistake{fmt.Errorf("%s %w", q.URL, ErrUndeclared)}
	case h.tables[i].Refusal != "":
		return nil, lockstep.Refuse(fmt.Errorf("%s cannot be read as a table: %s", q.URL, h.tables[i].Refusal))
	case q.Part < 0 || q.Part >= q.Parts || q.Parts > mostParts:
		return nil, Mistake{fmt.Errorf("there is no part %d of %d: parts count from 0, and there can be %d", q.Part, q.Parts, mostParts)}
	}
	reader, err := h.tables[i].open(q, h.part(i, q), int(r.Memory()))
	if err == nil {
		reader.inFirstRound = r.Number() == 1
	}
	return reader, err
}

// open returns a reader of some rows of the table, for a process with so many bytes of memory.
func (d *description) open(q Query, pieces []scan.Piece, memory int) (*Reader, error) {
	whole, err := columnar.ParseSchema(d.Schema)
	if err != nil {
		return nil, lockstep.Fatal(err)
	}
	reader := &Reader{description: d, pieces: pieces, memory: memory}
	if reader.fields, err = chosenFields(whole, q); err != nil {
		return nil, Mistake{err}
	}
	filter, err := where.Compile(q.Where, whole, nil)
	if err == nil {
		err = filter.CheckMeanings(d.Incomparable)
	}
	if err != nil {
		return nil, Mistake{fmt.Errorf("in the filter of %s, %w", q.URL, err)}
	}
	read := slices.Compact(slices.Sorted(slices.Values(slices.Concat(reader.fields, filter.Fields()))))
	if err := refusal(reader.description.Conflicts, read); err != nil {
		return nil, err
	}
	reader.Schema, reader.opener = whole.Select(reader.fields...), table.NewOpener(whole, read).Declare(reader.description.Declared)
	reader.filter = filter.On(reader.opener.Schema)
	for _, field := range reader.fields {
		at, _ := slices.BinarySearch(read, field)
		reader.leaves = append(reader.leaves, reader.opener.Schema.LeavesOf([]int{at})...)
	}
	return reader, nil
}

// mostParts keeps the cuts of a share, which are all made to find one, within a few megabytes.
const mostParts = 100_000

func chosenFields(s *columnar.Schema, q Query) (fields []int, _ error) {
	if q.Columns == nil {
		for field := range s.Fields {
			fields = append(fields, field)
		}
	}
	for _, name := range q.Columns {
		field, err := key.FindColumn(s, q.URL, name)
		if err != nil {
			return nil, err
		}
		if slices.Contains(fields, field) {
			return nil, fmt.Errorf("column %q of %s is chosen twice", name, q.URL)
		}
		fields = append(fields, field)
	}
	if fields == nil {
		return nil, fmt.Errorf("no column of %s is chosen", q.URL)
	}
	return fields, nil
}

// refusal returns the first reason that there is for any of some fields.
func refusal(reasons map[int]string, fields []int) error {
	for _, field := range fields {
		if reason, found := reasons[field]; found {
			return lockstep.Refuse(errors.New(reason))
		}
	}
	return nil
}

// Metadata returns the footer metadata under which the batches mean to pyarrow what they did in the table.
func (r *Reader) Metadata() (map[string]string, error) {
	d := r.description
	if err := refusal(d.Undescribed, r.fields); err != nil || d.Metadata[arrow.Key] == "" {
		return d.Metadata, err
	}
	described, err := arrow.Decode(d.Metadata[arrow.Key])
	if err != nil {
		return nil, lockstep.Fatal(err)
	}
	absent := slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(d.Conflicts)), maps.Keys(d.Undescribed))))
	var chosen []arrow.Field
	for _, field := range r.fields {
		absentBefore, _ := slices.BinarySearch(absent, field)
		chosen = append(chosen, described[field-absentBefore])
	}
	metadata := maps.Clone(d.Metadata)
	delete(metadata, arrow.Key)
	metadata[arrow.Key] = arrow.Encode(chosen, metadata)
	return metadata, nil
}

// BatchBytes is about the most that a batch takes in memory, unless it has only one row.
func (r *Reader) BatchBytes() int { return min(r.memory/128, 4<<20) }

// options keep a scan within about a quarter of the worker's memory, and far less unless the files' pages are large.
func (r *Reader) options() scan.Options {
	const ahead = 3 // One segment is decoded while the others wait for their first byte. Each holds three windows.
	window := min(r.memory/256, 8<<20)
	return scan.Options{SegmentBytes: window * 3 / 4, Ahead: ahead, Prune: r.filter, ReadOptions: parquet.ReadOptions{
		BatchBytes: r.BatchBytes(), Window: window, PageBytes: r.memory / 8, RowBytes: r.memory / 32, Encoded: true,
	}}
}

var errStopped = errors.New("the reader was stopped")

// Batches yields the rows that pass the filter, in the table's order. A batch is never empty, may have dictionary
// vectors, and is valid until the next. Where batches end depends only on the job and the query.
func (r *Reader) Batches(ctx context.Context) iter.Seq2[*columnar.Batch, error] {
	return func(yield func(*columnar.Batch, error) bool) {
		sc := scan.Start(ctx, (&scan.Table{Opener: r.opener}).Inputs(r.pieces), r.options())
		defer sc.Close()
		read, out := columnar.NewBatch(r.opener.Schema), columnar.NewBatch(r.Schema)
		var rejected, passed []int32
		_, err := sc.EachBatch(ctx, read, func(int64) error {
			rejected = r.filter.Reject(rejected[:0], read)
			if passed = others(passed[:0], rejected, read.Rows()); len(passed) == 0 {
				return nil
			}
			out.Reset()
			for i, leaf := range r.leaves {
				if column := &read.Columns[leaf]; len(rejected) == 0 {
					out.Columns[i].AppendSlots(column, 0, column.Slots())
				} else {
					out.Columns[i].Gather(column, passed)
				}
			}
			if err := r.rebase(out); err != nil {
				return err
			}
			if !yield(out, nil) {
				return errStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, cmp.Or(context.Cause(ctx), err))
		}
	}
}

// others appends the numbers below n that are not among some sorted ones.
func others(rows, sorted []int32, n int) []int32 {
	for row := range int32(n) {
		if len(sorted) > 0 && sorted[0] == row {
			sorted = sorted[1:]
		} else {
			rows = append(rows, row)
		}
	}
	return rows
}
