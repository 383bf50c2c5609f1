package mem

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Go collects in the background, so a few large buffers can pass a worker's limit before the garbage that they replace is gone.
// The margin above Go's own limit is enough for buffers that are not large.
const large = 2 << 20

// MakeRoom collects garbage now, if so many more bytes would pass Go's memory limit. It returns what the heap then holds, and whether they fit.
func MakeRoom(bytes int64) (held int64, fits bool) {
	room := debug.SetMemoryLimit(-1)
	held = heapBytes("/memory/classes/heap/objects:bytes")
	for collections := 0; held+bytes > room && collections < 2; collections++ { // What waits in a pool outlasts one.
		runtime.GC()
		held = heapBytes("/gc/heap/live:bytes")
	}
	return held, held+bytes <= room
}

func heapBytes(metric string) int64 {
	samples := []metrics.Sample{{Name: metric}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// beforeTaking is called before so many bytes are allocated.
func beforeTaking(bytes int) {
	if bytes >= large {
		MakeRoom(int64(bytes))
	}
}
