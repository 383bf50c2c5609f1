package lookup

import (
	"errors"

	"lockstep"
	"lockstep/internal/engine/key"
)

// A wave proves that each of its rows is given its own key's partners, each once, before it joins any.
//
// Whoever answers a key, be it an owner, a second server or the wave before, gives a receipt with the rows. It makes that from
// the keys that it has really looked up. The wave adds up its receipts, and at the end computes the same sums from what it is
// about to join with. So the check knows nothing of requests, pages or servers, and covers all code in between.
// See journal/receipts.md.

// A receipt is three sums, each with a term for every key or row. They wrap around.
type receipt struct {
	// Keys is of the keys that were answered to their end, each with the partition that it was looked up in.
	Keys uint32
	// Rows is of the rows' keys. In Order each counts times its row's place, so that no two rows can change keys.
	Rows, Order uint32
}

// lastWave stands for the partition of a key whose answer was taken from the wave before.
const lastWave = -1

// term returns a number that looks random, and is another for each n.
func term(hash uint64, n int) uint32 {
	x := (hash + uint64(n)) * 0x9e3779b97f4a7c15
	return uint32((x ^ x>>32) * 0xbf58476d1ce4e5b9 >> 32)
}

// finish says that a partition has given all of a key's rows, which may be none.
func (r *receipt) finish(hash uint64, partition int) { r.Keys += term(hash, partition) }

// pause says that a page ends after so many of a key's rows, and resume that one begins there. They cancel only if the numbers are equal.
// At a key's first row they add nothing.
func (r *receipt) pause(hash uint64, rows int32)  { r.Keys += term(^hash, int(rows)) - term(^hash, 0) }
func (r *receipt) resume(hash uint64, rows int32) { r.Keys -= term(^hash, int(rows)) - term(^hash, 0) }

// addRows says that n rows, from some place on, are a key's. The low half of a hash is used, since the high half is much alike within a bucket.
func (r *receipt) addRows(hash uint64, place, n int) {
	r.Rows += uint32(hash) * uint32(n)
	r.Order += uint32(hash) * uint32(n*place+n*(n-1)/2)
}

// add adds the receipt for some rows that were put after so many others.
func (r *receipt) add(other receipt, before int) {
	r.Keys += other.Keys
	r.Rows += other.Rows
	r.Order += other.Order + other.Rows*uint32(before)
}

// areNumbered reports whether some rows have the numbers of their own keys among the distinct ones. A row with no key has none.
func areNumbered(rows *key.Keys, numbers []int32, distinct []uint64) bool {
	for row, number := range numbers {
		if rows.Null[row] != (number < 0) || number >= 0 && distinct[number] != rows.Hashes[row] {
			return false
		}
	}
	return true
}

var (
	errOtherKeys    = errors.New("a lookup has taken some rows for those of other keys: please report this bug")
	errNotOnce      = errors.New("a lookup has not had each key answered exactly once, by the servers that hold it: please report this bug")
	errOtherAnswers = errors.New("a lookup has given a key other rows than its servers found for it: please report this bug")
)

// prove compares what the wave is about to join with what its servers have answered.
func (w *wave) prove() error {
	var due receipt
	routes, stay := w.Buckets.Set.Routes, w.morsel.Stay
	hashes := w.keys.Hashes
	for number := range w.found.Each(len(hashes)) {
		for _, row := range w.groups.Rows(number) {
			due.addRows(hashes[number], int(row), 1)
		}
	}
	for _, number := range w.recalled {
		due.finish(hashes[number], lastWave)
	}
	for _, number := range w.unknown {
		hash := hashes[number]
		if partition, isSure := routes.Owner(hash); isSure {
			due.finish(hash, partition)
			continue
		}
		answering := routes.Answering(hash, stay)
		for i := range answering.Count {
			due.finish(hash, routes.Nth(answering, i))
		}
	}
	switch {
	case due.Keys != w.receipts.Keys || len(w.recalled)+len(w.unknown) != len(hashes):
		return lockstep.Fatal(errNotOnce)
	case due != w.receipts:
		return lockstep.Fatal(errOtherAnswers)
	}
	return nil
}
