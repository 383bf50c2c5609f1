package key

// Sum adds up the hashes of the keys that are not Null. Two sums tell whether some rows have the same keys, in any order.
func (k *Keys) Sum() (sum uint64) {
	for row, hash := range k.Hashes {
		if !k.Null[row] {
			sum += hash
		}
	}
	return sum
}
