package key

// Sum adds up the hashes of the keys that are not Null. Two sums tell whether some rows have the same keys, in any order.
func (k *Keys) Sum() (sum uint64) {
	for row := range k.Hashes {
		sum += k.Addend(row)
	}
	return sum
}

// Addend returns a row's part of the Sum.
func (k *Keys) Addend(row int) uint64 {
	if k.Null[row] {
		return 0
	}
	return k.Hashes[row]
}
