package mem

import "math"

// inEights returns how many of some rows the assembly takes, if they have a table of so many entries.
func inEights(rows, entries int) int {
	if !useAssembly || entries <= 0 || entries > math.MaxInt32 {
		return 0
	}
	return rows &^ 7
}

func within[T any](kept, rows, slots []int32, values []T, least, greatest int64) (done, n int) {
	if done = inEights(len(rows), len(values)); done == 0 {
		return 0, 0
	}
	switch values := any(values).(type) {
	case []int32:
		if least, greatest = max(least, math.MinInt32), min(greatest, math.MaxInt32); least > greatest {
			return done, 0
		}
		return done, within32AVX2(&kept[0], rows[:done], &slots[0], values, int32(least), uint32(greatest-least), &compactLanes[0])
	case []int64:
		return done, within64AVX2(&kept[0], rows[:done], &slots[0], values, least, uint64(greatest-least), &compactLanes[0])
	}
	return 0, 0
}

func flagged(kept, rows, slots []int32, flags []byte) (done, n int, common byte) {
	if done = inEights(len(rows), len(flags)-FlagMargin); done == 0 {
		return 0, 0, 0xff
	}
	n, common = flaggedAVX2(&kept[0], rows[:done], &slots[0], flags[:len(flags)-FlagMargin], &compactLanes[0])
	return done, n, common
}

func inBitmap(kept, rows []int32, words []uint64, least uint64, blocks []uint64) (done, n int) {
	if done = inEights(len(rows), len(blocks)); done == 0 {
		return 0, 0
	}
	return done, inBitmapAVX2(&kept[0], rows[:done], &words[0], blocks, least, &compactLanes[0])
}

func greatest(indexes []int32) (done int, most uint32) {
	if done = len(indexes) &^ 15; !useAssembly || done == 0 {
		return 0, 0
	}
	return done, greatestAVX2(indexes[:done])
}

// These take a positive multiple of 8 rows. A slot beyond its table reads the last entry.
//
//go:noescape
func within32AVX2(kept *int32, rows []int32, slots *int32, values []int32, least int32, width uint32, table *[256]lanes) (n int)

//go:noescape
func within64AVX2(kept *int32, rows []int32, slots *int32, values []int64, least int64, width uint64, table *[256]lanes) (n int)

//go:noescape
func flaggedAVX2(kept *int32, rows []int32, slots *int32, flags []byte, table *[256]lanes) (n int, common byte)

//go:noescape
func inBitmapAVX2(kept *int32, rows []int32, words *uint64, blocks []uint64, least uint64, table *[256]lanes) (n int)

// greatestAVX2 takes a positive multiple of 16, as unsigned numbers.
//
//go:noescape
func greatestAVX2(indexes []int32) uint32
