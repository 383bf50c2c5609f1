package socket

import (
	"testing"
	"time"
)

func TestATallyTellsADeadPathFromASlowOneAndFromAFrozenPeer(t *testing.T) {
	for name, test := range map[string]struct {
		first, second queues
		isDead        bool
	}{
		"dead":       {queues{unacknowledged: 90}, queues{unacknowledged: 90}, true},
		"slow":       {queues{unacknowledged: 90}, queues{unacknowledged: 89}, false},
		"frozen":     {queues{unacknowledged: 90, unsent: 90}, queues{unacknowledged: 90, unsent: 90}, false},
		"just woken": {queues{unacknowledged: 90, unsent: 90}, queues{unacknowledged: 90}, false},
	} {
		tally := Tally{Written: 100}
		tally.estimate(test.first, time.Second)
		if info := tally.estimate(test.second, time.Minute); info.TimedOut != test.isDead || !info.Waiting {
			t.Errorf("%s: %+v", name, info)
		}
	}
}

func TestUnreadDataIsNoSilence(t *testing.T) {
	tally := Tally{ReadAt: time.Second}
	unread, none := tally.estimate(queues{unread: 1}, 3*time.Second), tally.estimate(queues{}, 3*time.Second)
	if unread.SinceData != 0 || none.SinceData != 2*time.Second {
		t.Errorf("it is %s with unread data, and %s without", unread.SinceData, none.SinceData)
	}
}
