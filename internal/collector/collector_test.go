package collector

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestTheGoalFollowsTheHeapUntilTheRuleIsTurnedOff(t *testing.T) {
	t.Setenv("GOGC", "")
	await := func(what string, holds func(percent uint64) bool) {
		setting := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		for range 1000 {
			runtime.GC()
			time.Sleep(10 * time.Millisecond)
			if metrics.Read(setting); holds(setting[0].Value.Uint64()) {
				return
			}
		}
		t.Fatalf("%s may grow by %d%%", what, setting[0].Value.Uint64())
	}
	Pace(true)
	buffer := make([]byte, 8*leastGarbage)
	await("a heap of buffers", func(p uint64) bool { return p < usualPercent })
	runtime.KeepAlive(buffer)
	pointers := make([]*byte, leastGarbage/4)
	await("a heap of pointers", func(p uint64) bool { return p == usualPercent })
	buffer = make([]byte, sparedHeap)
	Spare()
	defer func() { sparing = false }()
	await("one that is to be spared", func(p uint64) bool { return p <= usualPercent/sparingPart })
	runtime.KeepAlive(buffer)
	runtime.KeepAlive(pointers)
	await("a tiny heap", func(p uint64) bool { return p > usualPercent })
	Pace(false)
	await("any heap, without the rule,", func(p uint64) bool { return p == usualPercent })
}
