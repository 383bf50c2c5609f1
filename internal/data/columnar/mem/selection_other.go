//go:build !amd64

package mem

func within[T any](_, _, _ []int32, _ []T, _, _ int64) (done, n int) { return 0, 0 }

func flagged(_, _, _ []int32, _ []byte) (done, n int, common byte) { return 0, 0, 0xff }

func inBitmap(_, _ []int32, _ []uint64, _ uint64, _ []uint64) (done, n int) { return 0, 0 }

func greatest([]int32) (done int, most uint32) { return 0, 0 }
