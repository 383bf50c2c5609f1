package worker

import (
	"testing"
	"time"
)

func TestMoreRanksWithoutACoordinatorDoNotDialMoreOften(t *testing.T) {
	for _, w := range []way{{}, {relayed: true}} {
		if wait := w.retryAfter(100); wait != pollInterval {
			t.Errorf("%+v: a small job waits %v", w, wait)
		}
		if wait := w.retryAfter(4000); wait < 500*time.Millisecond || wait > orphanedAfter/4 {
			t.Errorf("%+v: one of 4,000 waits %v", w, wait)
		}
	}
}
