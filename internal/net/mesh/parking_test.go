package mesh

import (
	"testing"

	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/proto/wire"
)

// Of nine ranks, 0 reaches both 5 and 8 through the corner 2.
func TestCallsToADeadOrFrozenRankDoNotUseUpACornersCredit(t *testing.T) {
	for _, fault := range []string{"dead", "frozen"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			j := newJob(t, 9)
			j.grid = true
			j.startAll()
			from, stuck, healthy := j.ranks[0], j.ranks[5], j.ranks[8]
			if fault == "dead" {
				stuck.stop()
			} else {
				stuck.inbox.mu.Lock() // Its links then stop reading.
				defer stuck.inbox.mu.Unlock()
			}
			large := request(from, stuck)
			large.Payload = make([]byte, 1<<20)
			for range parkingMemory / len(large.Payload) * 3 / 4 {
				from.Send([]wire.Frame{large})
			}
			from.Send([]wire.Frame{request(from, healthy)})
			if f := it.Await(t, healthy.frames); f.From != from.Peer {
				t.Errorf("a frame came from %v", f.From)
			}
		})
	}
}
