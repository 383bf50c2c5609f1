package bucket

import (
	"maps"
	"math"
	"slices"

	"lockstep/internal/engine/index"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// keyWeights finds the heaviest keys of some tables in little memory, by the
// method of Misra and Gries. A key's weight is too low by at most 1/weighedKeys
// of the total.
type keyWeights map[skew.KeyClass]float64

const weighedKeys = 4096

func (w keyWeights) add(hash uint64, weight float64) {
	w[skew.ClassOf(hash)] += weight
	if len(w) < 2*weighedKeys {
		return
	}
	median := slices.Sorted(maps.Values(w))[weighedKeys]
	for class := range w {
		w[class] -= median
	}
	maps.DeleteFunc(w, func(_ skew.KeyClass, weight float64) bool { return weight <= 0 })
}

// lines asks for so many lines that no key takes more than a small part of
// the room on any rank. Keys that small even out, wherever they fall.
func (w keyWeights) lines(routes *skew.Router, partitions int, room float64) map[skew.KeyClass]int {
	const keysToARoom = 64
	wanted := map[skew.KeyClass]int{}
	for class, weight := range w {
		now := routes.Lines(class)
		if lines := min(now*int(math.Ceil(weight*keysToARoom/room)), partitions); lines > now {
			wanted[class] = lines
		}
	}
	return wanted
}

// weighInstead drops the rows, and keeps only the bytes of each key.
func (t *Table) weighInstead() {
	t.weights = t.weigh()
	t.Partners, t.Keys, t.keyOf, t.counts, t.runs, t.placed = pair.Partners{}, nil, nil, nil, nil, nil
}

// weigh returns the bytes of each key.
func (t *Table) weigh() keyWeights {
	if t.overflowed() {
		return t.weights
	}
	weights := keyWeights{}
	if t.set.Placed {
		return weights
	}
	keyBytes := t.Keys.Keys.Size() / max(t.Rows.Rows(), 1)
	for row, number := range t.keysByRow() {
		if number != index.None {
			weights.add(t.Keys.Keys.Hashes[number], plan.Footprint(1, float64(t.Rows.Packed().RowSize(row)+keyBytes)))
		}
	}
	return weights
}

func (t *Table) weighBatch() {
	for row, hash := range t.batchKeys.Hashes {
		if !t.batchKeys.Null[row] {
			t.weights.add(hash, plan.Footprint(1, float64(t.batch.RowSize(row))))
		}
	}
}
