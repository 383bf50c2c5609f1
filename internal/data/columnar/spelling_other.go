//go:build !amd64

package columnar

func (s *spelling) read(dst []byte, at int, ends []int, tags []uint64, data []byte, cursors []int) int {
	return s.readInGo(dst, at, ends, tags, data, cursors)
}
