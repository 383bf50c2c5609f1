package mem

func gatherStrings(dst []byte, ends []int, data []byte, offsets []int, slots []int32) (done, at int) {
	if !useAssembly || len(offsets) == 0 {
		return 0, len(dst)
	}
	const cached = 256 << 10
	return gatherStringsAVX2(dst, ends, data, offsets, slots, (len(slots)-2*stringsAhead)*Bit(len(data) > cached))
}

// A string is prefetched so many before its turn, and its offset twice as many.
const stringsAhead = 24

func appendPrefixed(dst, data []byte, offsets []int) (done, at int) {
	if !useAssembly {
		return 0, len(dst)
	}
	return appendPrefixedAVX2(dst, data, offsets)
}

func appendUnprefixed(dst []byte, ends []int, src []byte) (done, at, taken int) {
	if !useAssembly {
		return 0, len(dst), 0
	}
	return appendUnprefixedAVX2(dst, ends, src)
}

// gatherStringsAVX2 prefetches during the first so many strings.
//
//go:noescape
func gatherStringsAVX2(dst []byte, ends []int, data []byte, offsets []int, slots []int32, prefetching int) (done, at int)

//go:noescape
func appendPrefixedAVX2(dst, data []byte, offsets []int) (done, at int)

//go:noescape
func appendUnprefixedAVX2(dst []byte, ends []int, src []byte) (done, at, taken int)
