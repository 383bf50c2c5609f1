package mem

func gatherStrings(dst []byte, ends []int, data []byte, offsets []int, slots []int32) (done, at int) {
	if !useAssembly || len(offsets) == 0 {
		return 0, len(dst)
	}
	return gatherStringsAVX2(dst, ends, data, offsets, slots)
}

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

//go:noescape
func gatherStringsAVX2(dst []byte, ends []int, data []byte, offsets []int, slots []int32) (done, at int)

//go:noescape
func appendPrefixedAVX2(dst, data []byte, offsets []int) (done, at int)

//go:noescape
func appendUnprefixedAVX2(dst []byte, ends []int, src []byte) (done, at, taken int)
