package bucket

import (
	"encoding/binary"
	"errors"
	"fmt"

	"lockstep"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/op/pair"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
)

// Whether a row has a partner is known only after the last lookup. Until then its table has a match flag for each key.
// A flag is never cleared, and one that a failed attempt or a losing copy has set is still correct.
//
// Keys are numbered in order of arrival, which differs from holder to holder. So a bucket's saved flags have a bit for each
// row that has a key, in the order of passes and morsels. Before them are 8 bytes that sum up the keys in that order,
// and 8 that add up the hashes of those whose bits are set.

const orderBytes, headBytes = 8, 16

// eachFlag calls do with the key of each bit of the saved flags, and returns the sums. Buckets are numbered within the partition.
func (t *Table) eachFlag(do func(bucket, bit int, number int32)) (sums [place.Cut]uint64) {
	var bits [place.Cut]int
	keyOf := t.keysByRow()
	for _, r := range t.runs {
		for _, number := range keyOf[r.From:r.To] {
			if number == index.None {
				continue
			}
			hash := t.Keys.Keys.Hashes[number]
			bucket := t.set.BucketOf(hash)
			do(bucket, bits[bucket], number)
			bits[bucket], sums[bucket] = bits[bucket]+1, sums[bucket]*0x9e3779b97f4a7c15+hash
		}
	}
	return sums
}

// flags returns the match flags as they are saved.
func (t *Table) flags() (sections []section) {
	var flags [place.Cut][]byte
	var flagged [place.Cut]uint64
	sums := t.eachFlag(func(bucket, bit int, number int32) {
		if bit%8 == 0 {
			flags[bucket] = append(flags[bucket], 0)
		}
		if t.Matched.Has(number) {
			flags[bucket][bit/8] |= 1 << (bit % 8)
			flagged[bucket] += t.Keys.Keys.Hashes[number]
		}
	})
	for bucket := int(t.buckets.From); bucket < int(t.buckets.To); bucket++ {
		head := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, sums[bucket%place.Cut]), flagged[bucket%place.Cut])
		sections = append(sections, section{bucket, [][]byte{head, flags[bucket%place.Cut]}})
	}
	return sections
}

// addFlags sets the flags that were saved for some of the table's buckets.
func (t *Table) addFlags(saved map[int][]byte) error {
	var flags [place.Cut][]byte
	var balance uint64
	for bucket, data := range saved {
		flags[bucket%place.Cut], balance = data[headBytes:], balance+binary.LittleEndian.Uint64(data[orderBytes:])
	}
	var numbers []int32
	sums := t.eachFlag(func(bucket, bit int, number int32) {
		if bit/8 < len(flags[bucket]) && flags[bucket][bit/8]>>(bit%8)&1 != 0 {
			numbers = append(numbers, number)
		}
	})
	for bucket, data := range saved {
		if binary.LittleEndian.Uint64(data) != sums[bucket%place.Cut] {
			return lockstep.Fatal(fmt.Errorf("the match flags of bucket %d were saved for other rows than it has", bucket))
		}
	}
	t.Matched.Set(numbers...)
	for _, number := range numbers {
		if t.Matched.Has(number) {
			balance -= t.Keys.Keys.Hashes[number]
		}
	}
	if balance != 0 {
		return errors.New("the match flags that were loaded are not those that were saved")
	}
	return nil
}

// Decide counts the rows with and without a partner, but for the copies that other partitions decide for. It returns those that only picks.
func (t *Table) Decide(only plan.Unpaired, done *plan.Done) pair.Choice {
	chosen := pair.Choice{Partners: &t.Partners}
	decide := func(number int32, matched bool) {
		if done.Outcomes.Count(matched, t.rowsOf(number)); matched {
			done.Matched.Add(t.Keys.Keys.Hashes[number])
		}
		if only.Include(matched) {
			chosen.Keys = append(chosen.Keys, number)
		}
	}
	for number, hash := range t.Keys.Keys.Hashes {
		if t.set.Routes.Decides(t.set.Side, hash, t.Partition()) {
			decide(int32(number), t.Matched.Has(int32(number)))
		}
	}
	decide(t.nullKey(), false)
	return chosen
}

// rowsOf returns how many rows a key stands for here.
func (t *Table) rowsOf(number int32) (n int64) {
	if !t.set.Combines {
		return int64(len(t.Groups.Rows(number)))
	}
	for _, row := range t.Groups.Rows(number) {
		n += t.counts[row]
	}
	return n
}
