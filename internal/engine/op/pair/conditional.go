package pair

import (
	"context"
	"errors"
	"slices"

	"lockstep"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/op"
)

// With a condition, a row's key does not say how often it is given. So answers and buckets are then Streamed too.

func (m *Matcher) answeredIf(in op.Rows, keyOf []int32, p *Partners) op.Rows {
	find := func(b op.Batch, rows []int32, hits *Hits) error {
		hits.Partners = p
		hits.pick(rows, keyOf[b.Offset:])
		return nil
	}
	return m.Streamed(reread{in, keyOf}, nil, func() Finder { return find })
}

// reread are rows whose keys have been read. Every reading has their offsets, and those that are rejected.
type reread struct {
	op.Rows
	keyOf []int32
}

func (r reread) Read(ctx context.Context, want op.Want, to ...op.Consumer) error {
	var given tally
	consumers := slices.Clone(to)
	for i, c := range to {
		var rejected []int32
		c = given.counting(c)
		consumers[i].Take = func(b op.Batch) error {
			rejected = rejected[:0]
			for row, number := range r.keyOf[b.Offset:][:b.Rows()] {
				if number == Rejected {
					rejected = append(rejected, int32(row))
				}
			}
			b.Rejected = rejected
			return c.Take(b)
		}
	}
	want.Again = true
	if err := r.Rows.Read(ctx, want, consumers...); err != nil {
		return err
	}
	var passed int64
	for _, number := range r.keyOf {
		passed += int64(mem.Bit(number != Rejected))
	}
	return given.expect(passed, &want)
}

var errDivided = errors.New("a key's partners are divided among buckets, so none can tell whether a row has one for which the condition is true")

func (m *Matcher) foundIf(in op.Rows, format *key.Format, held func(bucket int) *Local) op.Rows {
	format = format.KeysOnly()
	return m.Streamed(in, nil, func() Finder {
		var keys key.Keys
		var numbers, copies []int32
		return func(b op.Batch, rows []int32, hits *Hits) error {
			local := held(b.Bucket)
			b.Keys(format, &keys)
			copies = slices.DeleteFunc(append(copies[:0], rows...), func(row int32) bool { return !local.hasCopy(&keys, int(row)) })
			if hits.copies = copies; len(copies) > 0 && m.lookup.Alone.Any() {
				return lockstep.Fatal(errDivided)
			}
			hits.Partners, numbers = local.Partners, local.find(numbers, &keys)
			hits.pick(rows, numbers)
			return nil
		}
	})
}
