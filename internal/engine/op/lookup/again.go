package lookup

import (
	"context"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/index"
)

// A common key is in every wave. So a wave copies what the one before has been answered, and asks only for the rest. The
// servers have heard those keys with the earlier wave. See journal/answers-again.md.

// recall takes the answers that the last wave has to this one's keys, and lets go of that.
func (w *wave) recall(ctx context.Context) error {
	last := w.last
	if w.last, w.recalled = nil, index.NewBitset(w.distinct.Len()); last == nil {
		return nil
	}
	var known []int32
	earlier, rows := last.distinct.Find(nil, &w.keys), 0
	for number, was := range earlier {
		if was == index.None {
			continue
		}
		known = append(known, int32(number))
		hash, n := last.keys.Hashes[was], int(last.groups.Count(was))
		w.receipts.finish(hash, lastWave)
		w.receipts.addRows(hash, rows, n)
		rows += n
	}
	w.recalled.Set(known...)
	return last.groups.Match(earlier, 0, new(index.Pairs), func(p index.Pairs) error {
		if w.answerOf = append(w.answerOf, p.Places...); !w.needsRows() {
			return nil
		}
		most := w.page/(last.answers.Widest+1) + 1
		for rows := range slices.Chunk(p.Rows, most) {
			w.batch.Reset()
			last.answers.Rows.GatherPacked(w.batch.Columns, rows)
			for range rows {
				columnar.AppendValue(&w.batch.Columns[len(w.batch.Columns)-1], int32(0))
			}
			if err := w.appendBatch(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// forgetUnlessRoom lets go of the last wave if that and a copy of it would not fit beside so many bytes. Its own reservation
// may have ended. Only sizes decide, and not time, so that a replacement asks for the same keys.
func (w *wave) forgetUnlessRoom(bytes int64) {
	if w.last != nil && bytes+2*w.last.held > w.Sizes.Lookup {
		w.last = nil
	}
}
