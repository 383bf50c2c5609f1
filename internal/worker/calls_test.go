package worker

import (
	"testing"

	"lockstep/internal/proto/control"
)

func TestEachCallIsReportedOnceOnEachConnection(t *testing.T) {
	var log callLog
	for range callsPerHeartbeat + 1 {
		log.add(control.Barrier)
	}
	for _, conn := range []*controlConn{{}, {}} {
		for _, want := range [][2]int{{0, callsPerHeartbeat}, {callsPerHeartbeat, 1}, {0, 0}} {
			if got := log.take(conn); got.First != want[0] || len(got.List) != want[1] {
				t.Errorf("got %d calls from number %d, not %d from %d", len(got.List), got.First, want[1], want[0])
			}
		}
	}
}
