package straggler

import (
	"testing"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// This known issue is expected to fail. The usual rate is the lower median, and so that of the slow workers.
func TestGapTwoSlowWorkersOfFourAreKept(t *testing.T) {
	const slowdown = 100
	f := New(4, 0)
	for beat := int64(1); time.Duration(beat)*control.HeartbeatInterval < 5*time.Minute; beat++ {
		for r, moves := range []int64{usual, usual, usual / slowdown, usual / slowdown} {
			h := &control.Heartbeat{Registered: true, Transferring: true, Moved: beat * moves}
			if f.Observe(wire.Rank(r), time.Duration(beat)*control.HeartbeatInterval, h) {
				t.Fatal("this gap has closed, so take it off the known issues")
			}
		}
	}
}
