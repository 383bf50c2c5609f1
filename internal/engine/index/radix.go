package index

// SortByHighHalf sorts values by the lowest so many bits of their high halves, and keeps the order of equal ones.
// spare is as long as values. The result is in one of the two, and it returns the other too.
func SortByHighHalf(values, spare []uint64, width int) (sorted, other []uint64) {
	for shift := 0; shift < width; shift += DigitBits {
		SortByDigit(spare, values, 32+shift)
		values, spare = spare, values
	}
	return values, spare
}

// DigitBits is the width of a digit.
const DigitBits = 11

// SortByDigit is one pass of a radix sort.
func SortByDigit(dst, src []uint64, shift int) {
	var next [1 << DigitBits]int32
	for _, v := range src {
		next[v>>shift%(1<<DigitBits)]++
	}
	at := int32(0)
	for digit, count := range next {
		next[digit], at = at, at+count
	}
	for _, v := range src {
		digit := v >> shift % (1 << DigitBits)
		dst[next[digit]] = v
		next[digit]++
	}
}
