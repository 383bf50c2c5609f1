package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lockstep/internal/engine/key"
)

func TestAFilterOfPartsPassesAllOfItsKeysAndFewOthers(t *testing.T) {
	const held, absent, blocks = 6000, 50_001, 6000 / KeysToABlock
	random := rand.New(rand.NewPCG(1, 2))
	keys := &key.Keys{Null: make([]bool, held+absent)}
	for range keys.Null {
		keys.Hashes = append(keys.Hashes, random.Uint64())
	}
	set := NewSet(held)
	set.Add(nil, &key.Keys{Hashes: keys.Hashes[:held], Null: keys.Null[:held]})
	filter := slices.Concat(set.Part(0, 1, blocks), set.Part(1, 700, blocks), set.Part(700, blocks, blocks))
	keys.Null[0] = true
	passing := filter.Passing(nil, keys)
	if passing[0] != 1 || passing[held-2] != held-1 || len(passing)-held > absent/20 || !slices.IsSorted(passing) {
		t.Errorf("%d rows pass, from %d on", len(passing), passing[0])
	}
	if !slices.ContainsFunc(passing, func(row int32) bool { return !filter.Has(keys.Hashes[row]) }) {
		t.Error("no row passes in spite of the filter")
	}
}
