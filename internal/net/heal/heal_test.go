package heal

import (
	"testing"
	"time"

	"lockstep/internal/net/punch"
)

const (
	second = time.Second
	tick   = 50 * time.Millisecond
)

// worker samples links on a clock of its own.
type worker struct {
	StallDetector
	now time.Duration
}

// silence has a link retransmit in vain for at most limit. It returns after how
// long the link stalled, or else Never, and the link then recovers.
func (w *worker) silence(l *Link, peer History, limit time.Duration) time.Duration {
	for silent := time.Duration(0); silent <= limit; silent += tick {
		w.now += tick
		if w.Check(l, peer, Sample{Unacknowledged: true, Retransmitting: true, Silence: silent}, w.now) == Stalled {
			return silent
		}
	}
	w.Check(l, peer, Sample{}, w.now)
	return Never
}

func (w *worker) timeoutOf(l Link, peer History) time.Duration { return w.silence(&l, peer, time.Hour) }

func expect(t *testing.T, what string, got, want time.Duration) {
	t.Helper()
	if got != want {
		t.Errorf("%s: %v, not %v", what, got, want)
	}
}

func TestASilentLinkStallsSoonerIfSuspectAndLaterIfItHasBefore(t *testing.T) {
	var w worker
	expect(t, "an ordinary link", w.timeoutOf(Link{}, History{}), 2500*time.Millisecond)
	expect(t, "a suspect link", w.timeoutOf(Link{Suspect: true}, History{}), 400*time.Millisecond)
	expect(t, "after three stalls", w.timeoutOf(Link{}, History{stalls: 3}), 5*second)
}

func TestAnUnansweredPingEndsAnIdleLinkWhenKeepAlivesWould(t *testing.T) {
	var d StallDetector
	l := Link{Suspect: true}
	now := time.Duration(0)
	for now < time.Minute && d.Check(&l, History{}, Sample{Unacknowledged: true, Retransmitting: true, Silence: now, Idle: true}, now) != Stalled {
		now += second
	}
	expect(t, "an idle link", now, 10*second)
}

func TestAFrozenPeerNeverStalls(t *testing.T) {
	var d StallDetector
	l := Link{Suspect: true}
	for now := time.Duration(0); now < time.Hour; now += second {
		// Its window is closed, but its kernel answers every probe.
		if v := d.Check(&l, History{}, Sample{Unacknowledged: true, Silence: now}, now); v != Waiting {
			t.Fatalf("the verdict after %v is %v", now, v)
		}
	}
}

func TestIdleTimeIsNotSilence(t *testing.T) {
	var d StallDetector
	var l Link
	d.Check(&l, History{}, Sample{}, 0)
	if d.Check(&l, History{}, Sample{Unacknowledged: true, Retransmitting: true, Silence: time.Hour}, time.Hour) != Waiting {
		t.Error("a link stalled at its first retransmission after a pause")
	}
}

func TestAnAcknowledgementClearsSuspicion(t *testing.T) {
	var d StallDetector
	l := Link{Suspect: true}
	if d.Check(&l, History{}, Sample{}, second) != Acknowledged || l.Suspect {
		t.Error("the link is still in doubt")
	}
}

func TestARecoveryLengthensEveryLinksTimeoutForAWhile(t *testing.T) {
	var w worker
	expect(t, "a silence of 2 s", w.silence(new(Link), History{}, 2*second), Never)
	expect(t, "another link", w.timeoutOf(Link{}, History{}), 8500*time.Millisecond)
	expect(t, "a suspect link", w.timeoutOf(Link{Suspect: true}, History{}), 2400*time.Millisecond)
	w.now = w.worstAt + steadyTime
	expect(t, "half a minute later", w.timeoutOf(Link{}, History{}), 5500*time.Millisecond)
	w.now += time.Hour
	expect(t, "an hour later", w.timeoutOf(Link{}, History{}), 2500*time.Millisecond)
}

func TestCongestionCannotHideADeadLinkForEver(t *testing.T) {
	w := worker{StallDetector: StallDetector{worstSilence: 25 * second}}
	expect(t, "a suspect link", w.timeoutOf(Link{Suspect: true}, History{}), 2900*time.Millisecond)
	expect(t, "an ordinary link", w.timeoutOf(Link{}, History{}), 30*second)
}

func TestAPathThatKeepsStallingYieldsToOtherRoutes(t *testing.T) {
	const now = time.Minute
	var h History
	for _, ms := range []int{0, 350, 3150, 25550, 29950, 29950} {
		if got, want := h.Broke(Stall, now-second, now), (Redial{now, now + time.Duration(ms)*time.Millisecond}); got != want {
			t.Errorf("after %d stalls: %+v, not %+v", h.stalls, got, want)
		}
	}
	for name, forgiven := range map[string]func(History) Redial{
		"a link that lasted": func(h History) Redial { return h.Broke(Stall, 0, now) },
		"an idle link":       func(h History) Redial { return h.Broke(KeepAliveTimeout, now-second, now) },
	} {
		expect(t, name, forgiven(h).IfRoutedAt, now)
	}
	expect(t, "a reset", h.Broke(Closed, now-second, now).At, now+ResetPause)
}

// wave has links die at now, and returns the interval after any review.
func wave(k *KeepAlive, deaths int, now time.Duration) time.Duration {
	for range deaths {
		k.LinkDied(now)
	}
	if at := k.ReviewAt(); at != Never {
		k.Review(at)
	}
	return k.Interval()
}

func TestEachWaveOfDeathsQuartersTheKeepAliveInterval(t *testing.T) {
	k := NewKeepAlive(1024)
	expect(t, "at first", k.Interval(), 64*second)
	expect(t, "an eighth of the links", wave(k, 128, time.Hour), 64*second)
	expect(t, "as many in a later interval", wave(k, 128, 2*time.Hour), 64*second)
	expect(t, "one more", wave(k, 1, 2*time.Hour), 16*second)
	expect(t, "the rest of that wave", wave(k, 500, 2*time.Hour+20*second), 16*second)
	for i, want := range []time.Duration{4 * second, second, second} {
		expect(t, "a later wave", wave(k, 129, time.Duration(3+i)*time.Hour), want)
	}
}

func TestAWorkerPingsOnlyIfLinksDieAtTheShortestKeepAliveInterval(t *testing.T) {
	k := NewKeepAlive(64)
	if wave(k, 64, time.Hour); k.Pings() {
		t.Error("it pings, though the kernel's interval could still be shortened")
	}
	k.RendezvousLost(2 * time.Hour)
	if wave(k, 64, 2*time.Hour); k.Pings() {
		t.Error("it pings after a flush")
	}
	if wave(k, 64, 3*time.Hour); !k.Pings() {
		t.Error("it does not ping")
	}
}

func TestAFlushLeavesTheKeepAliveIntervalAlone(t *testing.T) {
	k := NewKeepAlive(1024)
	for range 1024 {
		k.LinkDied(time.Hour)
	}
	k.RendezvousLost(time.Hour + 3*second)
	if k.ReviewAt() < time.Hour+3*second || k.Review(k.ReviewAt()) {
		t.Error("the flush was taken for a short timeout")
	}
}

func TestLosingTheRendezvousIsNoEvidenceWhileLinksAreHeard(t *testing.T) {
	const now = time.Minute
	if !MayBeFlushed(punch.Preserving, 0, now) || MayBeFlushed(punch.Preserving, now-second, now) || MayBeFlushed(punch.Cone, 0, now) {
		t.Error("only a worker that hears nothing, and whose port would not change, should test its links")
	}
}

func TestAWorkerMovesPortOnlyForEnoughPeers(t *testing.T) {
	if !MoveIsUrgent(1, 1) || !MoveIsUrgent(500, 999) || MoveIsUrgent(1, 2) {
		t.Error("a move should be urgent when most routes are missing")
	}
	if !WorthMoving(1, 200) || !WorthMoving(5, 999) || WorthMoving(4, 999) {
		t.Error("a move should be worth it from one link in 200")
	}
}

func TestALinkIsStuckOnlyWhileItOwesBytesAndDeliversNone(t *testing.T) {
	var d Delivery
	for i, step := range []struct {
		owed  bool
		acked uint64
		stuck bool
	}{{true, 0, false}, {true, 0, true}, {true, 1, false}, {true, 1, true}, {false, 1, false}, {false, 1, false}, {true, 1, false}} {
		if d.Check(step.owed, step.acked, time.Duration(i+1)*stuckAfter) != step.stuck {
			t.Errorf("step %d should be %+v", i, step)
		}
	}
}

func TestALinkIsScoredByItsLastProbes(t *testing.T) {
	var p Probes
	for look := range 2 * maxProbes {
		if _, known := p.Loss(); known != (look >= minProbes) {
			t.Fatalf("after %d looks, known is %v", look, known)
		}
		p.Note(look < maxProbes || look%4 == 0)
	}
	if loss, _ := p.Loss(); loss != 0.25 {
		t.Errorf("the loss is %v", loss)
	}
}

func TestEightLuckySecondsDoNotMakeALossyLinkSeemSound(t *testing.T) {
	var p Probes
	for look := range 132 {
		p.Note(look < 100 && look%2 == 0)
	}
	if loss, _ := p.Loss(); loss < 0.25 {
		t.Errorf("the loss is %v", loss)
	}
}

func TestAnOptionalLinkThatWasIdleIsGivenUpSoon(t *testing.T) {
	for _, c := range []struct {
		optional bool
		idle     time.Duration
		want     Verdict
	}{{true, 2 * time.Second, Stalled}, {true, 0, Waiting}, {false, 2 * time.Second, Waiting}} {
		d, l, s := new(StallDetector), new(Link), Sample{Unacknowledged: true, Retransmitting: true, Silence: c.idle, Optional: c.optional}
		d.Check(l, History{}, s, 0)
		s.Silence += suspectTimeout
		if got := d.Check(l, History{}, s, suspectTimeout); got != c.want {
			t.Errorf("%+v: the verdict is %v", c, got)
		}
	}
}
