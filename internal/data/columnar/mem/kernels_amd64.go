package mem

import "golang.org/x/sys/cpu"

var useAssembly = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasPOPCNT

// A lanes is which of a register's eight lanes of 4 bytes go where. A negative number stands for none.
type lanes [8]int8

// These are by the mask of the values that are present: eight of 4 bytes, or four of 8. A spread takes them from the register's end.
var compactLanes, spreadLanes = func() (compacting, spreading [2][256]lanes) {
	for wide := range 2 {
		for mask := range 1 << (8 >> wide) {
			n := 0
			for lane := range 8 {
				if mask>>(lane>>wide)&1 == 1 {
					compacting[wide][mask][n], n = int8(lane), n+1
				}
				spreading[wide][mask][lane] = -1
			}
			for i, lane := range compacting[wide][mask][:n] {
				spreading[wide][mask][lane] = int8(8 - n + i)
			}
		}
	}
	return compacting, spreading
}()

func compact(dst, src, levels []byte, top byte, width int) (done, n int) {
	if done = len(levels) &^ 7; !useAssembly || width < 4 || done == 0 {
		return 0, 0
	}
	return done, compactAVX2(&dst[0], &src[0], levels[:done], top, width, &compactLanes[width/8])
}

func spread(values, levels []byte, top byte, present int, null uint64, width int) (left, presentLeft int) {
	if !useAssembly || width < 4 || present < 8 || present > len(levels) {
		return len(levels), present
	}
	if width == 4 {
		null = null<<32 | uint64(uint32(null))
	}
	return spreadAVX2(&values[0], levels, top, present, null, width, &spreadLanes[width/8])
}

func records(dst, values []int32, highest int32) (done, n int, _ int32) {
	if done = len(values) &^ 7; !useAssembly || done == 0 {
		return 0, 0, highest
	}
	n, highest = recordsAVX2(&dst[0], values[:done], highest, &compactLanes[0])
	return done, n, highest
}

func notBetween(dst []int32, data []byte, offsets []int, heads *[2][headBytes]byte) (done, n int) {
	if !useAssembly || len(data) < headBytes {
		return 0, 0
	}
	return notBetweenAVX2(dst, data, &offsets[0], heads)
}

// compactAVX2 and recordsAVX2 take a positive multiple of 8.
//
//go:noescape
func compactAVX2(dst, src *byte, levels []byte, top byte, width int, table *[256]lanes) (n int)

//go:noescape
func recordsAVX2(dst *int32, values []int32, highest int32, table *[256]lanes) (n int, highestAfter int32)

// spreadAVX2 goes backwards, until fewer than 8 values are left to move, or all are in their places.
//
//go:noescape
func spreadAVX2(values *byte, levels []byte, top byte, present int, null uint64, width int, table *[256]lanes) (left, presentLeft int)

// notBetweenAVX2 stops at a string whose head would reach past data.
//
//go:noescape
func notBetweenAVX2(dst []int32, data []byte, offsets *int, heads *[2][headBytes]byte) (done, n int)
