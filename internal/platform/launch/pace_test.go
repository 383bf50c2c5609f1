package launch

import (
	"testing"
	"time"

	it "lockstep/internal/proto/identity/identitytest"
)

func TestOnlyAnUnpacedPlatformGetsThousandsOfLaunchesAtOnce(t *testing.T) {
	for _, unpaced := range []bool{false, true} {
		l := it.Must(New(t.Context(), Config{Function: "f", Endpoints: []string{"127.0.0.1:1"}, Unpaced: unpaced}, it.New().Authority))
		if allowed := l.starts["f"].AllowN(time.Now(), 4000); allowed != unpaced {
			t.Errorf("unpaced is %t, and 4,000 may start at once: %t", unpaced, allowed)
		}
	}
}
