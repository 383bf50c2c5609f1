package shuffle

import (
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
)

// countColumn follows the others in the rows of a combiner.
var countColumn = columnar.Flat(columnar.Spec{Name: "rows", Kind: columnar.Int, Width: 8})

// A combiner keeps one row of each key, and counts the rest. See Set.Combines.
type combiner struct {
	seen    *index.Set
	kept    []*columnar.Batch
	counts  []int64 // by key, and so by kept row
	bytes   int     // of the kept rows
	numbers []int32
}

// size counts the keys twice, since a set has room to grow.
func (c *combiner) size() int64 { return int64(c.bytes + 2*c.seen.Size()) }

// add adds to count the rows that it does not keep.
func (c *combiner) add(b *columnar.Batch, keys *key.Keys, count *Count) {
	c.numbers = c.seen.Add(c.numbers[:0], keys)
	var firsts []int32
	for row, number := range c.numbers {
		switch int(number) {
		case index.None:
			count.Null++
			count.Unmatched++
		case len(c.counts):
			firsts, c.counts = append(firsts, int32(row)), append(c.counts, 1)
		default:
			c.counts[number]++
			count.Keyed++
		}
	}
	rejected := int64(len(keys.Rejected)) // which have no key either
	count.Unmatched, count.Rejected = count.Unmatched-rejected, count.Rejected+rejected
	if len(firsts) > 0 {
		kept := b.Take(firsts)
		c.kept, c.bytes = append(c.kept, kept), c.bytes+kept.Size()
	}
}

// drain passes on the kept rows with their counts, and forgets them.
func (c *combiner) drain(do func(*columnar.Batch) error) error {
	for _, b := range c.kept {
		counts := columnar.NewBatch(countColumn).Columns
		for _, n := range c.counts[:b.Rows()] {
			columnar.AppendValue(&counts[0], n)
		}
		c.counts, b.Columns = c.counts[b.Rows():], slices.Concat(b.Columns, counts)
		if err := do(b); err != nil {
			return err
		}
	}
	*c = combiner{seen: index.NewSet(0)}
	return nil
}
