package broadcast

import (
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/pair"
)

// A finder numbers the keys of one consumer's batches. Which way it takes changes only the time.
type finder struct {
	*Table
	format *key.Format

	// unsieved is for how many more rows the sieve is left out, since it let most through.
	unsieved int
	// dictionary is that of the last batch's key. It has had so many rows, and byEntry has the numbers of its first entries.
	dictionary *columnar.Dictionary
	rows       int
	byEntry    []int32

	gathered        columnar.Batch
	read            key.Keys
	places, numbers []int32
}

func (f *finder) find(b op.Batch, rows []int32, hits *pair.Hits) error {
	hits.Partners = &f.partners
	mem.Resize(&f.gathered.Columns, len(b.Columns))
	switch {
	case f.dense != nil && f.dense.before == nil:
		hits.Rows = f.dense.keep(&hits.Rows, f.words(b.Batch, f.dense.part, rows))
		for i := 0; i < len(hits.Rows) && len(rows) < b.Rows(); i++ {
			hits.Rows[i] = rows[hits.Rows[i]]
		}
	case f.dense != nil:
		places := f.dense.keep(&hits.Rows, f.words(b.Batch, f.dense.part, rows))
		numbers := mem.Resize(&hits.Keys, len(places))
		for i, place := range places {
			numbers[i], places[i] = f.dense.number(f.read.Hashes[place]), rows[place]
		}
		hits.Rows = places
		f.compareOthers(b.Batch, hits)
	case len(b.Columns) == 1 && f.numberEntries(&b.Columns[0], len(rows)):
		c, numbers := &b.Columns[0], mem.Resize(&f.numbers, len(rows))
		for i, row := range rows {
			numbers[i] = f.byEntry[c.Indexes[row]] | -int32(mem.Bit(c.Null(int(row))))
		}
		hits.Keep(rows, numbers)
	default:
		keys := b.Batch
		if rows = f.sift(keys, rows); len(rows) < b.Rows() {
			for part := range keys.Columns {
				f.gather(keys, part, rows)
			}
			keys = &f.gathered
		}
		f.format.Read(keys, &f.read)
		f.numbers = f.keys.Find(f.numbers[:0], &f.read)
		hits.Keep(rows, f.numbers)
	}
	return nil
}

// compareOthers keeps the hits whose keys are equal in the columns that dense has not looked at.
func (f *finder) compareOthers(b *columnar.Batch, hits *pair.Hits) {
	for part, held := range f.others {
		if part == f.dense.part {
			continue
		}
		k := f.words(b, part, hits.Rows)
		for i, number := range hits.Keys {
			hits.Keys[i] |= -int32(mem.Bit(held[number] != k.Hashes[i]) | mem.Bit(k.Null[i]))
		}
		hits.Keep(hits.Rows, hits.Keys)
	}
}

// gather returns some rows of one of the key's columns.
func (f *finder) gather(b *columnar.Batch, part int, rows []int32) *columnar.Column {
	c := &f.gathered.Columns[part]
	c.Reset(b.Columns[part].Leaf)
	c.Gather(&b.Columns[part], rows)
	return c
}

// words returns those of some rows, in one of the key's columns.
func (f *finder) words(b *columnar.Batch, part int, rows []int32) *key.Keys {
	c := &b.Columns[part]
	if len(rows) < b.Rows() {
		c = f.gather(b, part, rows)
	}
	f.format.ReadWords(part, c, &f.read)
	return &f.read
}

// sift returns those of some rows that may have a partner.
func (f *finder) sift(b *columnar.Batch, rows []int32) []int32 {
	const pause = 16 // A sieve that does not pay then costs a sixteenth.
	if f.unsieved -= len(rows); f.sieve == nil || f.unsieved > 0 {
		return rows
	}
	kept := f.sieve.keep(&f.places, f.words(b, f.sieve.part, rows))
	for i, place := range kept {
		kept[i] = rows[place]
	}
	f.unsieved = pause * len(rows) * mem.Bit(len(kept) > len(rows)*2/3)
	return kept
}

// numberEntries adds the entries of a column's dictionary to byEntry, once as many rows have come. It reports whether it has.
func (f *finder) numberEntries(c *columnar.Column, rows int) bool {
	if c.Dictionary != f.dictionary {
		f.dictionary, f.rows, f.byEntry = c.Dictionary, 0, f.byEntry[:0]
	}
	if f.rows += rows; c.Dictionary == nil || f.rows < c.Dictionary.Len() {
		return false
	}
	fresh := &f.gathered.Columns[0]
	fresh.Reset(c.Leaf)
	fresh.GatherValues(&c.Dictionary.Entries, expr.All(c.Dictionary.Len())[len(f.byEntry):])
	f.format.Read(&f.gathered, &f.read)
	f.byEntry = f.keys.Find(f.byEntry, &f.read)
	return true
}
