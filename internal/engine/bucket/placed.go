package bucket

import (
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/load"
	"lockstep/internal/engine/op/shuffle"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
)

// placed are the rows of a table in which nothing is looked up. They are only divided by bucket, as they arrive.
type placed struct {
	frames [place.Cut][][]byte
	rows   int64
	cutter *shuffle.Cutter
}

// cutBytes is how much of them is divided at a time, which gives each bucket a frame of a few thousand rows.
const cutBytes = plan.MiB

func (p *placed) add(s *Set, b *columnar.Batch) {
	if p.cutter == nil {
		p.cutter = s.NewCutter(cutBytes)
	}
	p.rows += int64(b.Rows())
	if p.cutter.AddRows(b); p.cutter.Size() >= cutBytes {
		p.drain()
	}
}

func (p *placed) drain() {
	if p.cutter != nil {
		p.cutter.Drain(false, func(bucket int, piece []byte) {
			p.frames[bucket] = append(p.frames[bucket], piece[:len(piece)-1]) // The last byte says that it has no bare keys.
		})
	}
}

// Placed returns the rows of each of the table's buckets, and how many they are in all. Its set must be Placed.
func (t *Table) Placed(batchBytes int) (buckets []op.Rows, rows int64) {
	for bucket := t.buckets.From; bucket < t.buckets.To; bucket++ {
		buckets = append(buckets, &load.Frames{Of: t.set.Schema, BatchBytes: batchBytes, All: t.placed.frames[bucket%place.Cut]})
	}
	return buckets, t.placed.rows
}
