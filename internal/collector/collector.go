// Package collector says when Go collects garbage.
//
// By itself Go waits until the heap has doubled. That is too soon while the heap is tiny, and too late when it is
// large buffers: those cost nothing to mark, but their garbage is fresh memory. See journal/cpu-of-queries.md.
package collector

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// Between collections the heap grows by leastGarbage, by a part of what is live, or by some times what must be
	// scanned, whichever is most. The last is never more than Go's own rule gives.
	leastGarbage, partOfLive, timesScanned = 32 << 20, 10, 8
	// After Spare, it grows beyond sparedHeap only by this part of what is live.
	sparedHeap, sparingPart = 320 << 20, 5
	// smallestHeap is what Go takes a smaller one to be, and usualPercent is its own rule.
	smallestHeap, usualPercent = 4 << 20, 100
)

var (
	mu      sync.Mutex
	pacing  bool
	sparing bool
	awaited bool // a cleanup is waiting for the next collection
)

// Pace turns the rule on or off for the whole process, unless the user has set GOGC.
func Pace(on bool) {
	mu.Lock()
	defer mu.Unlock()
	if on == pacing || os.Getenv("GOGC") != "" {
		return
	}
	if pacing = on; on {
		adjust()
	} else {
		debug.SetGCPercent(usualPercent)
	}
}

// Spare has the rule leave less garbage from now on, whatever that costs in scanning. It is for a process that holds much and mostly waits.
func Spare() {
	mu.Lock()
	defer mu.Unlock()
	if sparing = true; pacing {
		adjust()
	}
}

// adjust sets the goal of the next collection, and has itself called after that.
func adjust() {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(heap)
	debug.SetGCPercent(percent(heap[0].Value.Uint64(), heap[1].Value.Uint64()))
	if !awaited {
		awaited = true
		runtime.AddCleanup(new(*byte), collected, struct{}{})
	}
}

func collected(struct{}) {
	mu.Lock()
	defer mu.Unlock()
	if awaited = false; pacing {
		adjust()
	}
}

// percent returns by how much a heap may grow.
func percent(live, scanned uint64) int {
	live = max(live, smallestHeap)
	garbage := max(leastGarbage, live/partOfLive, min(timesScanned*scanned, live))
	if sparing {
		garbage = min(garbage, max(live/sparingPart, sparedHeap-min(live, sparedHeap)))
	}
	return int(100 * garbage / live)
}
