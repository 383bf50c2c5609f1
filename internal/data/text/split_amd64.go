package text

import "golang.org/x/sys/cpu"

var useAssembly = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2

// findEnds is findEndsInGo. The part is not empty, and there is room for a cell for each of its bytes.
func findEnds(cells []extent, text []byte, part extent, from int32, one, other byte) (n int, next int32) {
	const readAtOnce = 64
	if !useAssembly || int(part.to)+readAtOnce > len(text) {
		return findEndsInGo(cells, text, part, from, one, other)
	}
	return findEndsAVX2(&cells[0], &text[0], part.from, part.to, from, one, other)
}

//go:noescape
func findEndsAVX2(cells *extent, text *byte, at, to, from int32, one, other byte) (n int, next int32)
