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
	var known, found []int32
	earlier := last.distinct.Find(nil, &w.keys)
	for number, was := range earlier {
		if was != index.None {
			known = append(known, int32(number))
		}
		if last.found.Has(was) {
			found = append(found, int32(number))
		}
	}
	w.recalled.Set(known...)
	if w.found.Set(found...); !w.needsRows() {
		return nil
	}
	most := w.page/(last.answers.Widest+1) + 1
	return last.answers.Groups.Match(earlier, 0, new(index.Pairs), func(p index.Pairs) error {
		w.answerOf = append(w.answerOf, p.Places...)
		for rows := range slices.Chunk(p.Rows, most) {
			w.batch.Reset()
			last.answers.Rows.Gather(w.batch.Columns, rows)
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
