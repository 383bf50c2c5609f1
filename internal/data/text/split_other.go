//go:build !amd64

package text

func findEnds(cells []extent, text []byte, part extent, from int32, one, other byte) (n int, next int32) {
	return findEndsInGo(cells, text, part, from, one, other)
}
