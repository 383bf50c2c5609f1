package machine

import (
	"testing"
	"time"

	"lockstep/internal/platform/launch"
)

func TestAJobKeepsThePlacesThatASchedulerHasGivenIt(t *testing.T) {
	for _, scheduled := range []bool{false, true} {
		s := newHarness(t, 2)
		s.config.Platform.Scheduled, s.yielder.hadEnough = scheduled, false
		s.Closed(2, true)
		if s.wait(10*time.Second, true, launch.ErrThrottled); s.ranks[0].leaving == scheduled {
			t.Errorf("scheduled and leaving are both %v", scheduled)
		}
	}
}
