// Package bucket holds buckets of a saved set, so that keys can be looked up in them or their rows loaded. Any rank can hold any bucket.
//
//	table.go    some buckets in memory
//	placed.go   those of a set that has no key
//	pool.go     the memory that all sets of a rank share
//	weights.go  their heaviest keys, if they do not fit
//	flags.go    which of their keys have been looked up
//	object.go   their rows or flags in the store, where each bucket can be read alone
//	layout.go   which ranges of buckets a round has, and who is asked for each
//	server.go   one rank's tables in one round, also those that it holds for a rank that is late
//	own.go      the tables that it was given: filling, saving and reporting them
package bucket

import (
	"cmp"
	"fmt"
	"slices"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/op/shuffle"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// A Set says how a set's rows are held.
type Set struct {
	*shuffle.Set
	// Held are the fields that are kept beside the keys. The Layout is theirs, unless the set is Placed.
	Held []int
	// Padded says that a table needs pair.Partners.Padding.
	Padded bool
	// Placed says that the set has a plan.Set.Scale.
	Placed bool
	// Rows and RowBytes are estimates.
	Rows, RowBytes float64
}

// A Table is the rows of a range of buckets, heavy keys' copies included. They lie in order of arrival, which differs from one
// holder to the next. But each key's rows are grouped by pass and morsel, so that every holder gives a lookup the same answer.
type Table struct {
	pair.Partners
	// Keys includes the bare ones.
	Keys *index.Set
	// Matched says of each key whether it has been looked up, once the rows are grouped.
	Matched index.Bitset

	set     *Set
	buckets split.BucketSpan
	passes  []int // whose rows are in
	// footprint counts all rows that came, also those that did not fit.
	footprint int64
	// reserved is what it has taken from its room, which is no less.
	reserved int64
	// weights takes the place of the rows and keys once they have outgrown their room.
	weights keyWeights
	// placed takes their place if the set is Placed.
	placed *placed
	// counts is nil unless the set combines rows. It has how many each stands for.
	counts []int64
	runs   []run
	// unsaved is the pass that was fetched from its makers, until it is in the store.
	unsaved *fetched
	// flagsFrom is the last saved flags that Matched is known to have.
	flagsFrom string

	// These last only until the rows are grouped.
	keyOf                       []int32 // by row; None for a NULL key
	batch                       *columnar.Batch
	batchKeys, bareKeys, places key.Keys
}

// An origin is where a piece comes from. Saved pieces are in order already, and have no morsel.
type origin struct {
	pass   int
	morsel int64
}

func (o origin) compare(other origin) int {
	return cmp.Or(cmp.Compare(o.pass, other.pass), cmp.Compare(o.morsel, other.morsel))
}

// A run is the rows of one piece.
type run struct {
	origin
	index.Range
}

// newTable returns an empty table that expects some rows, in a worker that has so much room for all of its tables.
func newTable(s *Set, buckets split.BucketSpan, expected, room float64) *Table {
	if s.Placed {
		return &Table{set: s, buckets: buckets, batch: columnar.NewBatch(s.Schema), placed: &placed{}}
	}
	// Memory that is reserved and never touched costs nothing, whereas growing step by step copies.
	const margin = 1.1
	rows := int(margin * min(expected, room/plan.Footprint(1, s.RowBytes)))
	bytes, most := int(float64(rows)*s.RowBytes), int(room/2)
	// Rows that outgrow their place are held three times: there, as pieces, and in a place of the largest size.
	// From here on that would pass the room by more than it costs to begin with the largest.
	if bytes > most*2/3 {
		bytes = max(bytes, most)
	}
	t := &Table{set: s, buckets: buckets, Keys: index.NewSet(rows), keyOf: make([]int32, 0, rows), batch: s.NewBatch()}
	t.Rows = columnar.NewRowStore(s.Layout)
	t.Rows.Expect(rows+1, bytes, most)
	return t
}

// Partition returns that of the table's buckets.
func (t *Table) Partition() int { return int(t.buckets.From) / place.Cut }

// Covers reports whether a key that is sent to the table's partition falls in its buckets.
func (t *Table) Covers(hash uint64) bool {
	return t.buckets.Rows() == place.Cut || uint64(int64(t.set.BucketOf(hash))-t.buckets.From%place.Cut) < uint64(t.buckets.Rows())
}

// overflowed reports whether the rows have outgrown their room, and are gone.
func (t *Table) overflowed() bool { return t.weights != nil }

// nullKey is the number under which the rows with a NULL key are grouped.
func (t *Table) nullKey() int32 { return int32(t.Keys.Len()) }

// reserve raises the table's part of a room to so many bytes.
func (t *Table) reserve(bytes int64, r *room) {
	r.used.Add(max(bytes-t.reserved, 0))
	t.reserved = max(t.reserved, bytes)
}

// add adds a piece's rows and bare keys.
func (t *Table) add(from origin, piece []byte, r *room) error {
	if err := t.set.Decode(piece, t.batch, &t.bareKeys); err != nil {
		return fmt.Errorf("reading the rows of bucket %d: %w", t.buckets.From, err)
	}
	if !t.set.Placed {
		t.set.ReadKeys(t.batch, &t.batchKeys)
	}
	footprint := int64(plan.Footprint(float64(t.batch.Rows()), float64(t.batch.Size())))
	if slices.ContainsFunc(t.set.Format.Fields, func(field int) bool { return slices.Contains(t.set.Held, field) }) {
		footprint += int64(t.batchKeys.Size()) // They are held twice.
	}
	t.footprint += footprint
	if t.reserve(t.footprint, r); len(t.keyOf)+t.batch.Rows() > plan.MaxPartitionRows {
		r.used.Store(max(r.used.Load(), r.limit+1))
	}
	if r.exceeded() || t.overflowed() { // Others may have left the room since.
		t.weighInstead()
		t.weighBatch()
		return nil
	}
	if t.set.Placed {
		t.placed.add(t.set, t.batch)
		return nil
	}
	t.Keys.Add(nil, &t.bareKeys)
	first := len(t.keyOf)
	t.keyOf = t.Keys.Add(t.keyOf, &t.batchKeys)
	t.runs = append(t.runs, run{from, index.Range{From: int32(first), To: int32(len(t.keyOf))}})
	if t.set.Combines {
		t.counts = append(t.counts, columnar.Values[int64](&t.batch.Columns[len(t.batch.Columns)-1])...)
	}
	if err := t.AppendPacked(t.batch); err != nil {
		return fmt.Errorf("reading the rows of bucket %d: %w", t.buckets.From, err)
	}
	return nil
}

// group groups the rows of a complete table by key.
func (t *Table) group() error {
	if t.Groups != nil || t.overflowed() {
		return nil
	}
	if t.set.Placed {
		t.placed.drain()
		return nil
	}
	for row, number := range t.keyOf {
		if number == index.None {
			t.keyOf[row] = t.nullKey()
		}
	}
	slices.SortStableFunc(t.runs, func(a, b run) int { return a.compare(b.origin) })
	order := make([]index.Range, 0, len(t.runs)+1)
	for _, r := range t.runs {
		order = append(order, r.Range)
	}
	t.Padding = t.nullKey() + 1
	if t.set.Padded {
		order = append(order, index.Range{From: int32(len(t.keyOf)), To: int32(len(t.keyOf) + 1)})
		t.keyOf = append(t.keyOf, t.Padding)
		if err := t.Append(pair.NullRow(t.set.Schema)); err != nil {
			return lockstep.Fatal(err)
		}
	}
	t.Groups, t.Matched = index.NewGroups(t.keyOf, int(t.Padding)+1, order), index.NewBitset(t.Keys.Len())
	t.keyOf, t.batch, t.batchKeys, t.bareKeys = nil, nil, key.Keys{}, key.Keys{}
	return nil
}

// keysByRow returns the number of each row's key, or None if it is NULL.
func (t *Table) keysByRow() []int32 {
	if t.Groups == nil {
		return t.keyOf
	}
	keyOf := slices.Repeat([]int32{index.None}, t.Rows.Rows())
	for number := range t.nullKey() {
		for _, row := range t.Groups.Rows(number) {
			keyOf[row] = number
		}
	}
	return keyOf
}

// AnyExceeds reports whether the rows of one of some keys have more than so many bytes.
func (t *Table) AnyExceeds(numbers []int32, bytes int) bool {
	return t.Rows.Size() > bytes && slices.ContainsFunc(numbers, func(number int32) bool {
		return number != index.None && len(t.Groups.Rows(number))*t.Widest > bytes && t.Rows.Packed().SizeOf(t.Groups.Rows(number)) > bytes
	})
}

// Local returns the table as rows need it that have come to its buckets.
func (t *Table) Local() *pair.Local {
	routes, side, partition := t.set.Routes, t.set.Side.Other(), t.Partition()
	return &pair.Local{Partners: &t.Partners, Keys: t.Keys, Matched: t.Matched, Decides: func(hash uint64) bool { return routes.Decides(side, hash, partition) }}
}
