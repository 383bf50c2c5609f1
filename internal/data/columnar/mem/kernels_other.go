//go:build !amd64

package mem

func compact(_, _, _ []byte, _ byte, _ int) (done, n int) { return 0, 0 }

func spread(_, levels []byte, _ byte, present int, _ uint64, _ int) (left, presentLeft int) {
	return len(levels), present
}

func records(_, _ []int32, highest int32) (done, n int, _ int32) { return 0, 0, highest }

func notBetween([]int32, []byte, []int, *[2][headBytes]byte) (done, n int) { return 0, 0 }
