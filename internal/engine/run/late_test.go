package run

import (
	"testing"
	"time"
)

// history returns the progress of a rank that would take some time in all, but stalls after another.
func history(takes, stallsAt, now time.Duration) (h []progress) {
	for at := time.Duration(0); at <= now; at += checkInterval {
		h = append(h, progress{at, float64(min(at, stallsAt)) / float64(takes)})
	}
	return h
}

func TestASteadyRankNeedsWhatItsSpeedSays(t *testing.T) {
	for _, takes := range []time.Duration{4 * time.Second, 10 * time.Second, 10 * time.Minute} {
		for _, now := range []time.Duration{takes / 2, takes * 9 / 10} {
			if left := timeLeft(history(takes, takes, now)); left < (takes-now)*3/4 || left > (takes-now)*5/4 {
				t.Errorf("after %v of %v it needs %v", now, takes, left)
			}
		}
	}
}

func TestAStallCountsForMoreTheLongerItLastsAndTheMoreIsLeft(t *testing.T) {
	const takes = 10 * time.Second
	short, long := timeLeft(history(takes, takes/2, takes*6/10)), timeLeft(history(takes, takes/2, 2*takes))
	if short <= takes/2 || long <= short {
		t.Errorf("with half to do it needs %v after a short stall, and %v after a long one", short, long)
	}
	for _, stall := range []time.Duration{0, time.Second, time.Minute} {
		if left := timeLeft(history(takes, takes, takes+stall)); left != stall {
			t.Errorf("having waited %v for the store's answer, it needs %v", stall, left)
		}
	}
}

func TestARankThatHasDoneNothingNeedsALongButFiniteTime(t *testing.T) {
	if left := timeLeft([]progress{{}, {at: checkInterval}}); left < leastWindow || left > time.Hour {
		t.Errorf("it needs %v", left)
	}
}

func TestBytesThatWaitForTheirPartToFillDoNotMakeARankLate(t *testing.T) {
	const takes, now = 4 * time.Second, 3 * time.Second
	g := newGauge()
	for _, p := range history(takes, takes, now) {
		g.note(p.at, p.part, 1e6, 0)
	}
	if left := g.timeLeft(false); left > takes-now {
		t.Errorf("with nothing to send yet, it needs %v", left)
	}
	if left := g.timeLeft(true); left < 3*(takes-now) {
		t.Errorf("with an upload that does not move, it needs %v", left)
	}
}

func TestARankLeavesIfTheStoreNeverAnswersItsLastBytes(t *testing.T) {
	const others, takes, bytes = 6 * time.Second, 6500 * time.Millisecond, 1e6
	g := newGauge()
	for now := checkInterval; now < takes+3*time.Second; now += checkInterval {
		part, unfinished := float64(now)/float64(takes), 0
		if now >= others {
			unfinished = 1
		}
		g.note(now, part, int64(bytes*min(part, 1)), int64(bytes*part)) // It goes on to send them again.
		if g.shouldLeave(unfinished, 8, time.Second/2, true) && now > takes {
			return
		}
	}
	t.Error("it waits on")
}

func TestARankThatResentPartsEarlierStaysWhileItSendsItsLast(t *testing.T) {
	const rowsTake, others, takes, bytes = 80 * time.Second, 96 * time.Second, 104 * time.Second, 400e6
	g := newGauge()
	for now := checkInterval; now < takes; now += checkInterval {
		rows, part, unfinished := min(float64(now)/float64(rowsTake), 1), float64(now)/float64(takes), 0
		if now >= others {
			unfinished = 100
		}
		g.resent = int64(bytes * min(part, 0.25))
		if g.note(now, rows, int64(bytes*rows), int64(bytes*part)+g.resent); g.shouldLeave(unfinished, 1000, time.Second, true) {
			t.Fatalf("it leaves after %v", now)
		}
	}
}

func TestARankDoesNotLeaveAShortRoundForAnotherThatWouldTakeAsLong(t *testing.T) {
	const others = 3 * time.Second
	for takes, want := range map[time.Duration]bool{5 * time.Second: false, 10 * time.Second: true} {
		g := newGauge()
		g.short, g.othersTook = true, others
		for _, p := range history(takes, takes, others+grace) {
			g.note(p.at, p.part, int64(1e8*p.part), int64(1e8*p.part))
		}
		if g.shouldLeave(1, 8, time.Second/2, true) != want {
			t.Errorf("if it takes %v and the others %v, it leaves: %t", takes, others, !want)
		}
	}
}

func TestARankThatKeepsToThePlanStaysIfHalfHadNothingToDo(t *testing.T) {
	const takes = time.Minute
	g := newGauge()
	g.planned = takes / 4
	for _, p := range history(takes, takes, takes) {
		if g.note(p.at, p.part, 0, 0); g.shouldLeave(2, 4, time.Second/2, false) {
			t.Fatalf("it leaves after %v", p.at)
		}
	}
}

func TestASlowHalfLeavesUnlessTheOthersHadLessToDo(t *testing.T) {
	const others = 11 * time.Second
	for name, c := range map[string]struct {
		takes time.Duration
		// What the others did seems to be atFirst for a second.
		atFirst, did float64
		leaves       bool
	}{
		"ten times as long for the same work":             {10 * others, 1, 1, true},
		"ten times as long, and hears their counts late":  {10 * others, 0, 0.8, true},
		"three times as long for the same work":           {3 * others, 1, 1, false},
		"three times as long for less work":               {3 * others, 5, 5, false},
		"ten times as long for ten times the work":        {10 * others, 0.1, 0.1, false},
		"ten times as long for work that seemed the same": {10 * others, 1, 0.1, false},
	} {
		g, leaves := newGauge(), false
		g.planned, g.othersDid = 3*others, c.atFirst // as in a first round
		for _, p := range history(c.takes, c.takes, c.takes) {
			if p.at > others+time.Second {
				g.othersDid = c.did
			}
			if g.note(p.at, p.part, 0, 0); p.at >= others && g.shouldLeave(2, 4, time.Second, false) {
				if leaves = true; p.at > 3*others {
					t.Errorf("if it takes %s, it leaves only after %v", name, p.at)
				}
				break
			}
		}
		if leaves != c.leaves {
			t.Errorf("if it takes %s, it leaves: %t", name, leaves)
		}
	}
}

func TestGapASlowMajorityStaysAtTenTimesTheOthersTime(t *testing.T) {
	const others = 11 * time.Second
	g := newGauge()
	g.planned, g.othersDid = 3*others, 1
	for _, p := range history(10*others, 10*others, 10*others) {
		if g.note(p.at, p.part, 0, 0); p.at >= others && g.shouldLeave(3, 4, time.Second, false) {
			t.Fatalf("it leaves after %v: if this gap has closed, take it off the known issues", p.at)
		}
	}
}

func TestWhenARankLeavesItsWork(t *testing.T) {
	const s, never = time.Second, time.Minute
	between := func(from, to time.Duration) func(time.Duration) float64 {
		return func(now time.Duration) float64 { return float64(max(now-from, 0)) / float64(to-from) }
	}
	catchingUp := func(now time.Duration) float64 {
		return 0.6*min(between(s, 4*s)(now), 1) + 0.4*between(6*s, 6800*time.Millisecond)(now)
	}
	for name, c := range map[string]struct {
		done             func(time.Duration) float64
		unfinished, busy int
		others, ends     time.Duration
		least, most      time.Duration
	}{
		"a little slower":                       {between(2*s, 7*s), 1, 16, 6 * s, 7 * s, never, never},
		"stalled until the others finish":       {catchingUp, 1, 16, 6 * s, 6800 * time.Millisecond, never, never},
		"much slower":                           {between(2*s, 40*s), 1, 16, 6 * s, 40 * s, 6 * s, 6*s + grace},
		"still waiting for the network":         {between(30*s, 34*s), 1, 16, 6 * s, 34 * s, 6 * s, 6*s + grace},
		"a moment behind in a short round":      {between(1300*time.Millisecond, 2*s), 1, 4, s, 1300 * time.Millisecond, never, never},
		"waiting for good in a short round":     {between(30*s, 34*s), 1, 4, s, 34 * s, s, 3 * s / 2},
		"with more rows than were estimated":    {between(2*s, 4*s), 1, 16, 6 * s, 8 * s, never, never},
		"one of two slow ones of four":          {between(0, 40*s), 2, 4, s, 40 * s, 2*s - grace, 2*s + grace},
		"the slow one of two":                   {between(0, 40*s), 1, 2, s, 40 * s, 2*s - grace, 2*s + grace},
		"waiting for good, as half do":          {between(30*s, 34*s), 2, 4, s, 34 * s, 3 * s, 5 * s},
		"given five times more, as half are":    {between(0, 10*s), 8, 16, 2 * s, 10 * s, never, never},
		"as slow as the others that have a job": {between(2*s, 40*s), 10, 16, 0, 40 * s, never, never},
	} {
		g, left := newGauge(), never
		for now := checkInterval; now < c.ends && left == never; now += checkInterval {
			bytes := int64(1e8 * c.done(now))
			g.note(now, c.done(now), bytes, bytes)
			unfinished := 0
			if now >= c.others {
				unfinished = c.unfinished
			}
			if g.shouldLeave(unfinished, c.busy, s/2+c.others/8, true) {
				left = now
			}
		}
		if left < c.least || left > c.most {
			t.Errorf("a rank that is %s leaves after %v", name, left)
		}
	}
}

func TestARankStaysWhileItsLastPartIsSentAgainAtFullSpeed(t *testing.T) {
	const takes, hedged, ends, rate = 6 * time.Second, 6700 * time.Millisecond, 7500 * time.Millisecond, 70e6
	for again, want := range map[float64]bool{rate: false, rate / 10: true} {
		g, left := newGauge(), false
		for now := checkInterval; now <= ends; now += checkInterval {
			bytes := rate * min(now, takes).Seconds()
			g.note(now, float64(now)/float64(takes), int64(bytes), int64(bytes+again*max(now-hedged, 0).Seconds()))
			left = g.shouldLeave(min(int(now/takes), 1), 16, time.Second/2, true) || left
		}
		if left != want {
			t.Errorf("at %g bytes a second, it leaves: %t", again, left)
		}
	}
}

func TestARankLeavesToAMinorityOnlyIfThatWouldBeFarSoonerWithAllTheWork(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		unfinished, busy int
		takes            time.Duration
		leaves           bool
	}{
		"three of four take forty times the plan":   {3, 4, 40 * s, true},
		"three of four take ten times the plan":     {3, 4, 10 * s, false},
		"seven of eight take twenty times the plan": {7, 8, 20 * s, false},
	} {
		g, leaves := newGauge(), false
		g.planned = s
		for _, p := range history(c.takes, c.takes, c.takes) {
			g.note(p.at, p.part, 0, 0)
			leaves = g.shouldLeave(c.unfinished, c.busy, s/2, false) || leaves
		}
		if leaves != c.leaves {
			t.Errorf("if %s, it leaves: %t", name, leaves)
		}
	}
}

func TestARankStaysForTheWholeOfAPartThatASlowLinkSendsAgain(t *testing.T) {
	const takes, hedged, ends, rate = 12 * time.Second, 13300 * time.Millisecond, 14500 * time.Millisecond, 5e6
	g := newGauge()
	for now := checkInterval; now <= ends; now += checkInterval {
		bytes := rate * min(now, takes).Seconds()
		g.note(now, float64(now)/float64(takes), int64(bytes), int64(bytes+rate*max(now-hedged, 0).Seconds()))
		if g.shouldLeave(min(int(now/takes), 1), 1000, 1500*time.Millisecond, true) {
			t.Fatalf("it leaves %v before its end", ends-now)
		}
	}
}
