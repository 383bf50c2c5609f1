package lookup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/plan"
	"lockstep/locksteptest"
)

const wordBytes = 8

// swapKeys has a server answer another request than was made, as it would that of a worker which had the keys in another order.
func swapKeys(q *request) {
	if q.keys = slices.Clone(q.keys); len(q.keys) >= 2*wordBytes && len(q.skips) == 0 {
		slices.Reverse(q.keys)
		for key := range slices.Chunk(q.keys, wordBytes) {
			slices.Reverse(key)
		}
	}
}

// dropRow takes the last row out of a reply that has only places.
func dropRow(r *reply) {
	b := columnar.NewBatch(columnar.Flat(columnar.Spec{Name: "place", Kind: columnar.Int, Width: stepBytes}))
	if b.AppendFrame(r.frame) == nil && b.Rows() > 0 {
		r.frame = b.Frame(nil, 0, b.Rows()-1)
	}
}

func TestAWaveJoinsNoRowUnlessEachKeyGotItsOwnAnswerOnce(t *testing.T) {
	for name, c := range map[string]struct {
		trial *trial
		want  error
	}{
		"keys change places": {&trial{changeRequest: swapKeys}, errOtherAnswers},
		"a row is lost":      {&trial{changeReply: dropRow}, errOtherAnswers},
		"another key is looked up": {&trial{pairs: true, changeRequest: func(q *request) {
			if q.keys = slices.Clone(q.keys); len(q.skips) == 0 && len(q.keys) > 0 {
				q.keys[len(q.keys)-wordBytes] ^= 1
			}
		}}, errNotOnce},
		"a key is taken for answered": {&trial{changeRequest: func(q *request) { q.Limit = 100 }, changeReply: func(r *reply) {
			if r.Size > 100 { // The page is full.
				r.Done++
			}
		}}, errNotOnce},
		"a key is answered twice": {&trial{changeReply: func(r *reply) {
			if r.Done > 1 {
				r.Done--
			}
		}}, errNotOnce},
		"the filter is empty": {&trial{filter: make([]uint64, 1)}, errFiltered},
		"a page begins a row late": {&trial{pairs: true, changeRequest: func(q *request) {
			if len(q.skips) > 0 && q.skips[0].Rows > 3 {
				q.skips[0].Rows++
			}
		}}, errNotOnce},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := c.trial
			x.answersBeforeLate, x.flagless = 1<<40, true
			x.fill()
			x.asking.Add(ranks)
			_, err := locksteptest.Run(t, lockstep.Program{Name: "lookup", Step: x.step}, locksteptest.Options{Ranks: ranks}).Wait()
			if !strings.Contains(fmt.Sprint(err), c.want.Error()) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAReplyThatNamesAKeyWhichWasNotAskedForIsRefused(t *testing.T) {
	b := columnar.NewBatch(columnar.Flat(columnar.Spec{Name: "place", Kind: columnar.Int, Width: stepBytes}))
	columnar.AppendValue(&b.Columns[0], int32(1))
	frame := b.Frame(nil, 0, 1)
	w := wave{Lookup: &Lookup{Config: Config{Plan: &plan.Lookup{}}, batch: b}}
	if err := w.collect(t.Context(), []int32{0}, reply{frame: frame}); !errors.Is(err, errOtherAnswers) {
		t.Errorf("got %v", err)
	}
}

func TestEachRowMustHaveTheNumberOfItsOwnKey(t *testing.T) {
	rows := &key.Keys{Hashes: []uint64{11, 11, 23, 11}, Null: []bool{false, true, false, false}}
	for i, numbers := range [][]int32{{0, -1, 1, 0}, {1, -1, 0, 0}, {0, -1, 1, -1}, {0, 0, 1, 0}} {
		if got := areNumbered(rows, numbers, []uint64{11, 23}); got != (i == 0) {
			t.Errorf("%v: %v", numbers, got)
		}
	}
}
