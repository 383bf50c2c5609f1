package lookup

import (
	"context"
	"slices"

	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/index"
)

// A common key is in every wave. So a wave copies what the one before has been answered, and asks only for the rest. The
// servers have heard those keys with the earlier wave. See journal/answers-again.md.

// recall takes the answers that the last wave has to this one's keys, and lets go of that.
func (w *wave) recall(ctx context.Context) error {
	last := w.last
	if w.last = nil; last == nil {
		w.unknown = make([]int32, w.distinct.Len())
		for number := range w.unknown {
			w.unknown[number] = int32(number)
		}
		return nil
	}
	w.before = last.morsel.Span
	earlier := w.findIn(last)
	const together = 256
	rows := 0
	for i, was := range earlier {
		if i%together == 0 {
			mem.Prefetch(last.keys.Hashes, earlier[i:min(i+together, len(earlier))])
			last.groups.Prefetch(earlier[i:min(i+together, len(earlier))])
		}
		hash, n := last.keys.Hashes[was], int(last.groups.Count(was))
		w.receipts.finish(hash, lastWave)
		w.receipts.addRows(hash, rows, n)
		rows += n
	}
	return last.groups.Match(earlier, 0, new(index.Pairs), func(p index.Pairs) error {
		for _, place := range p.Places {
			w.answerOf = append(w.answerOf, w.recalled[place])
		}
		if !w.needsRows() {
			return nil
		}
		most := w.page/(last.answers.Widest+1) + 1
		for rows := range slices.Chunk(p.Rows, most) {
			w.batch.Reset()
			last.answers.Rows.GatherPacked(w.batch.Columns, rows)
			mem.Extend(&w.batch.Columns[len(w.batch.Columns)-1].Data, len(rows)*stepBytes)
			if err := w.appendBatch(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// findIn divides the keys into the recalled, which another wave has too, and the unknown. It returns the first ones' numbers there.
func (w *wave) findIn(last *wave) (earlier []int32) {
	earlier = last.distinct.Find(nil, &w.keys)
	recalled, unknown, n := make([]int32, len(earlier)), make([]int32, len(earlier)), 0
	for number, was := range earlier {
		recalled[n], unknown[number-n], earlier[n] = int32(number), int32(number), was
		n += mem.Bit(was != index.None)
	}
	w.recalled, w.unknown = recalled[:n], unknown[:len(earlier)-n]
	return earlier[:n]
}

// forgetUnlessRoom lets go of the last wave if that and a copy of it would not fit beside so many bytes. Its own reservation
// may have ended. Only sizes decide, and not time, so that a replacement asks for the same keys.
func (w *wave) forgetUnlessRoom(bytes int64) {
	if w.last != nil && bytes+2*w.last.held > w.Sizes.Lookup {
		w.last = nil
	}
}
