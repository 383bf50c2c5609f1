package columnar

import "golang.org/x/sys/cpu"

func (s *spelling) read(dst []byte, at int, ends []int, tags []uint64, data []byte, cursors []int) int {
	if !cpu.X86.HasAVX2 || len(s.Alphabet) > len(s.vectors.alphabet) {
		return s.readInGo(dst, at, ends, tags, data, cursors)
	}
	return readSpelledAVX2(s, dst[at:cap(dst)], at, ends[:len(tags)], tags, data, cursors[:len(tags)])
}

// readSpelledAVX2 is readInGo for at least one tag, and a dst that begins at at.
//
//go:noescape
func readSpelledAVX2(s *spelling, dst []byte, at int, ends []int, tags []uint64, data []byte, cursors []int) int
