// Package broadcast has a set that a rank holds whole, and the lookup in it, which asks no other rank.
//
//	broadcast.go  making the table
//	find.go       numbering the keys of a batch
//	bits.go       bitmaps that spare integer keys the hash table
package broadcast

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/huge"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
)

// A Table is all rows of a set, but for those whose key is NULL. Each key has its rows in the order in which they came. Goroutines may share it.
type Table struct {
	partners pair.Partners
	// schema is that of the set's rows, and held, which may be nil, that of what is kept of them.
	schema, held *columnar.Schema
	key          []int
	seed         uint64 // No result depends on it.
	size         int64
	padded       bool
	// bare says that lookups ask only whether a key is there. It then keeps no rows, and need not number its keys.
	bare bool

	// Either dense or keys numbers the keys. sieve, which may be nil, goes before keys.
	dense *dense
	keys  *index.Set
	sieve *sieve
	// others has the words of the key's other columns, by part and by number, if dense tells all keys apart by one.
	others [][]uint64
}

// An Overflow says that a table had outgrown its room after so many Rows of its source, and then took so many Bytes.
type Overflow struct{ Rows, Bytes int64 }

func (o *Overflow) Error() string {
	return fmt.Sprintf("a table that every worker is to hold does not fit: its first %d rows take %d bytes", o.Rows, o.Bytes)
}

// Build reads rows once, with one consumer, and indexes them. They have the set's Schema. Its error may be an *Overflow.
func Build(ctx context.Context, rows op.Rows, set *plan.Set, room int64) (*Table, error) {
	against, err := columnar.ParseSchema(set.Against)
	if err != nil {
		return nil, err
	}
	b := newBuilder(rows.Schema(), against, set, room)
	var read atomic.Int64
	err = rows.Read(ctx, op.Want{Last: true, Progress: func(rows int64) { read.Add(rows) }}, op.Consumer{Take: b.add})
	if errors.Is(err, errNoRoom) {
		return nil, &Overflow{Rows: max(read.Load(), 1), Bytes: b.size}
	}
	if err != nil {
		return nil, err
	}
	return b.Table, b.finish()
}

// Size returns the most bytes that it takes, with the index for a lookup by ranges.
func (t *Table) Size() int64 { return t.size }

// A builder has what is needed only until a table is complete.
type builder struct {
	*Table
	room   int64
	format *key.Format
	keyOf  []int32 // by row
	// words has each row's value in each of the key's columns that is a word. If there is no other column, rows are numbered at the end.
	words           [][]uint64
	batchKeys, part key.Keys
	kept            *columnar.Batch
	passing, rows   []int32
}

var errNoRoom = errors.New("no room")

func newBuilder(schema, against *columnar.Schema, set *plan.Set, room int64) *builder {
	t := &Table{schema: schema, key: set.Key, seed: rand.Uint64(), padded: true, bare: set.Combines}
	b := &builder{Table: t, room: room, kept: columnar.NewBatch(schema), words: make([][]uint64, len(set.Key))}
	b.format = key.Of(schema, set.Key, against, against.LeavesOf(nil), t.seed)
	var columns []int
	if len(set.Held) > 0 {
		t.held, columns = schema.Select(set.Held...), schema.LeavesOf(set.Held)
		t.padded = !slices.ContainsFunc(t.held.Types(), func(t columnar.Type) bool { return !t.Nullable })
	}
	// Memory that is never touched costs nothing, whereas growing copies.
	const margin = 1.25
	expected := min(margin*set.Rows, float64(room)/plan.Footprint(1, set.RowBytes))
	t.partners.Rows = columnar.NewRowStore(columnar.PlainLayout(schema, columns))
	t.partners.Rows.Expect(int(expected), int(expected*set.RowBytes), int(room/2))
	for part := range set.Key {
		if b.format.IsWord(part) {
			b.words[part] = huge.Make[uint64](0, int(expected))
		} else if t.keys == nil {
			t.keys, b.keyOf = index.NewSet(int(expected)), make([]int32, 0, int(expected))
		}
	}
	return b
}

// keyed returns the rows of a batch that can match. If there is a hash table, batchKeys then has their keys.
func (b *builder) keyed(in op.Batch) *columnar.Batch {
	all := b.keys == nil && len(in.Rejected) == 0
	for part := range b.key {
		all = all && !slices.Contains(b.readWords(in.Batch, part).Null, true)
	}
	if all {
		return in.Batch
	}
	in.Keys(b.format, &b.batchKeys)
	null := b.batchKeys.Null
	if !slices.Contains(null, true) {
		return in.Batch
	}
	b.rows = slices.DeleteFunc(append(b.rows[:0], stream.Passing(in, &b.passing)...), func(row int32) bool { return null[row] })
	b.kept.Reset()
	b.kept.Gather(in.Batch, b.rows)
	b.format.Read(b.kept, &b.batchKeys)
	return b.kept
}

func (b *builder) readWords(batch *columnar.Batch, part int) *key.Keys {
	b.format.ReadWords(part, &batch.Columns[b.schema.Fields[b.key[part]].First], &b.part)
	return &b.part
}

func (b *builder) add(in op.Batch) error {
	batch := b.keyed(in)
	// The test comes first, since the rows may have to move to make room.
	if b.weigh(batch.Rows(), batch.Size()); b.size > b.room || b.partners.Rows.Rows()+batch.Rows() > plan.MaxPartitionRows {
		return errNoRoom
	}
	if b.keys != nil {
		b.keyOf = b.keys.Add(b.keyOf, &b.batchKeys)
	}
	for part := range b.key {
		if b.format.IsWord(part) {
			b.words[part] = append(mem.Grow(b.words[part], batch.Rows()), b.readWords(batch, part).Hashes...)
		}
	}
	return lockstep.Fatal(b.partners.Append(batch))
}

// weigh sets the size to what it would be with some more rows.
func (b *builder) weigh(rows, bytes int) {
	held := b.partners.Rows
	b.size = int64(plan.Footprint(float64(held.Rows()+rows), float64(held.Size()+bytes)))
	if b.keys != nil {
		b.size += int64(b.keys.Keys.Size())
	}
}

func (b *builder) finish() error {
	for part := 0; part < len(b.key) && b.keys == nil && b.dense == nil; part++ {
		b.tryDense(part)
	}
	if b.dense == nil {
		b.hash()
	}
	if b.weigh(0, 0); b.bare {
		return nil
	}
	keys := int(b.partners.Padding)
	if b.padded {
		b.keyOf, keys = append(b.keyOf, b.partners.Padding), keys+1
		if err := b.partners.Append(pair.NullRow(b.schema)); err != nil {
			return lockstep.Fatal(err)
		}
	}
	b.partners.Groups = index.NewGroups(b.keyOf, keys, []index.Range{{To: int32(len(b.keyOf))}})
	b.weigh(0, 0)
	// The bound so far depends on the batches in which the rows came. It says where a lookup's batches end, so every rank must have the same.
	b.partners.Widest = b.partners.Rows.WidestFrom(0)
	return nil
}

// tryDense completes a table of words if one of the key's columns is dense, and is the only one or has no value twice.
func (b *builder) tryDense(part int) {
	d := newDense(b.words[part], index.KeyBytes)
	if d == nil || b.bare && len(b.key) == 1 {
		b.dense = d
		return
	}
	if d.count(); len(b.key) > 1 && int(d.len) < len(b.words[part]) {
		return
	}
	rows := len(b.words[part])
	if len(b.key) == 1 { // Nothing else needs the words, and each number goes where they have been read.
		b.keyOf = mem.View[int32](mem.Bytes(b.words[part]))[:rows]
	} else {
		b.keyOf = make([]int32, rows, rows+1)
	}
	for row, word := range b.words[part] {
		b.keyOf[row] = d.number(word)
	}
	d.part, b.dense, b.partners.Padding, b.others = part, d, d.len, make([][]uint64, len(b.key))
	spare := b.words[part]
	for other, words := range b.words {
		if other != part {
			for row, word := range words {
				spare[b.keyOf[row]] = word
			}
			b.others[other], spare = spare, words
		}
	}
}

// hash completes a table whose keys are not dense.
func (b *builder) hash() {
	b.sieve = finestSieve(b.words)
	if b.keys == nil {
		rows, some := len(b.words[0]), make([][]uint64, len(b.key))
		expected := rows
		if len(b.key) == 1 {
			expected = b.sieve.distinct()
		}
		b.keys, b.keyOf = index.NewSet(expected), make([]int32, 0, rows+1)
		for from := 0; from < rows; from += plan.ChunkRows {
			for part, words := range b.words {
				some[part] = words[from:min(from+plan.ChunkRows, rows)]
			}
			b.format.OfWords(some, &b.batchKeys)
			b.keyOf = b.keys.Add(b.keyOf, &b.batchKeys)
		}
	}
	b.partners.Padding = int32(b.keys.Len())
}

// A Lookup is a plan.Lookup in a Table.
type Lookup struct {
	*pair.Matcher
	table  *Table
	format *key.Format
}

// Lookup returns one for rows of the schema in. The rest is as in pair.New.
func (t *Table) Lookup(l *plan.Lookup, in, out *columnar.Schema, batchBytes int) (*Lookup, error) {
	if l.Pairs && l.Alone.Unmatched && !t.padded {
		return nil, errors.New("a lookup pads rows, but its set has fields that cannot be NULL")
	}
	if t.bare && (l.Pairs || l.Condition != nil) {
		return nil, errors.New("a lookup needs partners, but its set has only keys")
	}
	m, err := pair.New(l, in, t.held, out, batchBytes)
	return &Lookup{m, t, key.Of(in, l.Key, t.schema, t.key, t.seed).KeysOnly()}, err
}

// Of returns some rows with their partners.
func (l *Lookup) Of(in op.Rows) op.Rows {
	all := &l.table.partners
	if l.table.bare {
		all = nil
	}
	return l.Streamed(in, all, func() pair.Finder { return (&finder{Table: l.table, format: l.format}).find })
}
