//go:build !amd64

package mem

func compact(_, _, _ []byte, _ byte, _ int) (done, n int) { return 0, 0 }

func spread(_, levels []byte, _ byte, present int, _ uint64, _ int) (left, presentLeft int) {
	return len(levels), present
}

func records(_, _ []int32, highest int32) (done, n int, _ int32) { return 0, 0, highest }

func notBetween([]int32, []byte, []int, *[2][headBytes]byte) (done, n int) { return 0, 0 }

func gatherStrings(dst []byte, _ []int, _ []byte, _ []int, _ []int32) (done, at int) {
	return 0, len(dst)
}

func appendPrefixed(dst, _ []byte, _ []int) (done, at int) { return 0, len(dst) }

func appendUnprefixed(dst []byte, _ []int, _ []byte) (done, at, taken int) { return 0, len(dst), 0 }
