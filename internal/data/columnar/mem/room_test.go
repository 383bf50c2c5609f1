package mem

import (
	"runtime/debug"
	"testing"
)

var lastBuffer []byte

func TestGarbageIsGoneBeforeALargeBufferWouldPassTheLimit(t *testing.T) {
	const buffer, limit = 40 << 20, 100 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	for name, take := range map[string]func(int) []byte{"Get": Get, "Grow": func(n int) []byte { return Grow[byte](nil, n) }} {
		for range 10 {
			lastBuffer = take(buffer)
			if held := heapBytes("/memory/classes/heap/objects:bytes"); held > limit {
				t.Fatalf("after %s the heap has %d MiB", name, held>>20)
			}
		}
	}
	lastBuffer = nil
}
