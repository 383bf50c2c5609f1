package mem

// These pick some of a list of rows, without a branch. Each fills kept, which is as long as the rows and may be their own memory.

// Within keeps the rows whose slots have a value in a range, which is not empty.
func Within[T byte | int32 | int64](kept, rows, slots []int32, values []T, least, greatest int64) []int32 {
	kept, slots = kept[:len(rows)], slots[:len(rows)]
	i, n := within(kept, rows, slots, values, least, greatest)
	for width := uint64(greatest - least); i < len(rows); i++ {
		kept[n] = rows[i]
		n += Bit(uint64(int64(values[slots[i]])-least) <= width)
	}
	return kept[:n]
}

// FlagMargin is how many bytes must follow the last flag that Flagged looks at.
const FlagMargin = 3

// Flagged keeps the rows whose slots have a flag of 128 or more. It also returns the bits that all their flags have.
func Flagged(kept, rows, slots []int32, flags []byte) (_ []int32, common byte) {
	kept, slots = kept[:len(rows)], slots[:len(rows)]
	i, n, common := flagged(kept, rows, slots, flags)
	for ; i < len(rows); i++ {
		flag := flags[slots[i]]
		kept[n] = rows[i]
		n, common = n+int(flag>>7), common&flag
	}
	return kept[:n], common
}

// InBitmap keeps the rows whose words have their bit set. The first bit is that of least, and the last block must be empty.
func InBitmap(kept, rows []int32, words []uint64, least uint64, blocks []uint64) []int32 {
	kept, words = kept[:len(rows)], words[:len(rows)]
	i, n := inBitmap(kept, rows, words, least, blocks)
	for last := uint64(len(blocks) - 1); i < len(rows); i++ {
		at := words[i] - least
		inside := -uint64(Bit(at/64 < last)) // min would be a branch
		kept[n] = rows[i]
		n += int(blocks[last+(at/64-last)&inside] >> (at % 64) & 1)
	}
	return kept[:n]
}

// AllBelow reports whether each index is at least 0 and below a limit.
func AllBelow(indexes []int32, limit int) bool {
	done, most := greatest(indexes)
	for _, i := range indexes[done:] {
		most = max(most, uint32(i))
	}
	return len(indexes) == 0 || int32(most) >= 0 && int(most) < limit
}
