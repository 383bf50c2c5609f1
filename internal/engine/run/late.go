package run

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"lockstep/internal/engine/ask"
	"lockstep/store"
)

// A rank that is still working when most have finished compares the time that it needs with
// the time that the others would need for all of its work. It does not ask why it is late.
const (
	checkInterval = 100 * time.Millisecond
	// Its speed is taken over leastWindow, or over a part of the time so far if that is longer.
	leastWindow, windowDivisor = time.Second, 8
	// leastProgress in a window is assumed, so that one that has all but finished waits for the store's answer.
	leastProgress = 0.01
	// It has grace to show what it can do once the others no longer compete for its makers' links.
	grace = 3 * checkInterval
	// planMargin is the most that a planned time has in hand. No rank is expected to be quicker than without that.
	planMargin = 3
	// resending is how long the store's client takes to send a part again, with some to spare.
	resending = 2 * time.Second
)

// A progress is the part of its share that a rank had done at some time.
type progress struct {
	at   time.Duration
	part float64
}

// timeLeft extrapolates a history. A stall is expected to last as long again.
func timeLeft(history []progress) time.Duration {
	now := history[len(history)-1]
	window := max(leastWindow, now.at/windowDivisor)
	then := history[slices.IndexFunc(history, func(p progress) bool { return p.at >= now.at-window })]
	return time.Duration(float64(window)*max(1-now.part, 0)/(now.part-then.part+leastProgress)) + stall(history)
}

// stall returns how long a history has been without progress.
func stall(history []progress) time.Duration {
	now := history[len(history)-1]
	return now.at - history[slices.IndexFunc(history, func(p progress) bool { return p.part >= now.part })].at
}

// timeLeftSince extrapolates only what has happened since some time.
func timeLeftSince(history []progress, since time.Duration) time.Duration {
	now, then := history[len(history)-1], history[slices.IndexFunc(history, func(p progress) bool { return p.at >= since })]
	if now.part-then.part < leastProgress {
		return math.MaxInt64
	}
	return time.Duration(float64(now.at-then.at)*max(1-now.part, 0)/(now.part-then.part)) + stall(history)
}

// A gauge has the histories of a rank's whole work, and of its rows alone. They begin with the last moment before any progress.
type gauge struct {
	whole, rows []progress
	// othersTook is when most ranks had finished, or the last moment if they have not.
	othersTook  time.Duration
	bytes, sent int64
	// resent is how many of the sent bytes were sent before, as of the next note.
	resent int64
	// keptPace is the last time that it sent at half of its mean rate or more, if only bytes that it had sent before.
	// resumed is the first such time since its last progress, or zero.
	keptPace, resumed time.Duration
	// short says that the round is mostly what any round costs, so that another would take about as long.
	short bool
	// some are the finished ranks that would need least for the work of the rest.
	some witnesses
	// othersDid is the witnesses' did as of now, and planned what the round should take.
	othersDid float64
	planned   time.Duration
}

// witnesses are the ranks that had finished at some time.
type witnesses struct {
	at                   time.Duration
	finished, unfinished int
	// did is the work of the busiest, as a part of this rank's.
	did float64
}

// took returns how long some witnesses would have taken for this rank's work.
// The plan has a margin of its own, so it stands in only if they have had little to do.
func (g *gauge) took(w witnesses) time.Duration {
	longest := max(w.at, g.planned)
	if w.did*float64(longest) <= float64(w.at) {
		return longest
	}
	return max(time.Duration(float64(w.at)/min(w.did, 1)), g.planned/planMargin)
}

// need returns how long they would take for the work of all the rest. They may have spent most of their time waiting for those.
func (g *gauge) need(w witnesses, cost time.Duration) time.Duration {
	took := g.took(w)
	return took + max(min(took, g.planned), cost)*time.Duration(max(w.unfinished-w.finished, 0))/time.Duration(w.finished)
}

func newGauge() *gauge { return &gauge{whole: []progress{{}}, rows: []progress{{}}} }

// note takes the part of the rows that is done, and the bytes so far and how many of those are sent.
func (g *gauge) note(now time.Duration, done float64, bytes, sent int64) {
	last := g.rows[len(g.rows)-1].part
	if since := now - g.rows[len(g.rows)-1].at; 2*float64(sent-g.sent)*now.Seconds() > float64(sent)*since.Seconds() {
		g.keptPace = now
	}
	g.sent = sent
	// The rows may be an estimate. If bytes still come after all of them, it was too low, and that is no stall.
	outgrown := last == 1 && bytes > g.bytes
	done, g.bytes = max(min(done, 1), last), bytes
	// Half of the work is to do the rows, and half to send the bytes. To send them again is no progress.
	whole := done * (1 + float64(min(sent-g.resent, bytes))/float64(bytes+1)) / 2
	if done == 0 || outgrown {
		g.whole, g.rows = g.whole[:0], g.rows[:0]
	} else {
		whole = max(whole, g.whole[len(g.whole)-1].part)
	}
	g.whole, g.rows = append(g.whole, progress{now, whole}), append(g.rows, progress{now, done})
	if stall(g.whole) == 0 {
		g.resumed = 0
	} else if g.resumed == 0 && g.keptPace == now {
		g.resumed = now
	}
}

// timeLeft holds unsent bytes against a rank only while it is sending. Otherwise they just wait for their part to fill.
func (g *gauge) timeLeft(sending bool) time.Duration {
	now, left := g.whole[len(g.whole)-1].at, min(timeLeft(g.whole), timeLeftSince(g.whole, g.othersTook))
	if !sending {
		left = min(left, timeLeft(g.rows), timeLeftSince(g.rows, g.othersTook))
	}
	if now-g.whole[0].at >= leastWindow {
		return left
	}
	// Its speed is not known, since it waits for the network or has only just begun. It is
	// expected to be overdue for as long again, and its rows to take half of the others' time.
	return min(left, now-g.othersTook+g.othersTook/2)
}

// shouldLeave is called after each note. Of the busy ranks, which have work in the round, so many have not finished: 0 if that is not known.
func (g *gauge) shouldLeave(unfinished, busy int, cost time.Duration, sending bool) bool {
	now := g.whole[len(g.whole)-1].at
	if finished := busy - unfinished; unfinished > 0 && finished > 0 && (finished >= unfinished || g.planned > 0) {
		// Their counts come late, and its own work is an estimate. But what later ranks did is not to their credit.
		if finished == g.some.finished || g.othersDid < g.some.did {
			g.some.did = g.othersDid
		}
		latest := witnesses{max(now-checkInterval, 0), finished, unfinished, g.othersDid}
		if g.some.finished == 0 || g.need(latest, cost) < g.need(g.some, cost) {
			g.some = latest
		}
		if g.isFarBehindSome(cost, sending) {
			return true
		}
	}
	if unfinished == 0 || unfinished > busy/3 {
		g.othersTook = now
		return false
	}
	if g.short {
		cost = max(cost, g.othersTook)
	}
	return now >= max(leastWindow, g.othersTook+grace) && !g.isResending() && g.timeLeft(sending) > cost+g.othersTook*time.Duration(unfinished)/time.Duration(busy-unfinished)
}

// isResending reports whether all that is left is a part that is well on its way for the second time. Among many ranks some last part always stalls.
func (g *gauge) isResending() bool {
	last := g.rows[len(g.rows)-1]
	return last.part == 1 && g.sent > g.bytes && last.at-g.keptPace <= grace && last.at-cmp.Or(g.resumed, last.at) < resending
}

// isFarBehindSome needs only an eighth of the ranks to have finished. Few witnesses prove little, so it must take many times as long as they would.
func (g *gauge) isFarBehindSome(cost time.Duration, sending bool) bool {
	now, left := g.whole[len(g.whole)-1].at, timeLeft(g.whole)
	took, need := g.took(g.some), cost+g.need(g.some, cost)
	if !sending {
		left = min(left, timeLeft(g.rows))
	}
	if now-g.whole[0].at < leastWindow { // Its speed is not known.
		left = now - took
	}
	return now >= 2*took && left > need && now-took+left > ask.Unsure*need
}

// A watch tells a rank when leaving its work should end the job sooner.
type watch struct {
	unfinished func() int     // see shouldLeave
	othersDid  func() float64 // see gauge

	busy  int           // the ranks that have work
	cost  time.Duration // the Task's LeftoverCost
	takes time.Duration // and its Takes
	short bool          // see gauge
	// done is about the part of its rows that it is through with, and bytes is what it has had to upload so far.
	done  func() float64
	bytes func() int64
}

// late waits until the rank should leave, and reports false if ctx ends first.
func (w *watch) late(ctx context.Context) bool {
	stores, g, began := store.ClientOf(ctx), newGauge(), time.Now()
	g.short, g.planned = w.short, w.takes
	before := stores.Requests()
	for ticks := time.Tick(checkInterval); ; {
		select {
		case <-ctx.Done():
			return false
		case <-ticks:
		}
		now := stores.Requests()
		g.resent = now.BytesResent - before.BytesResent
		g.note(time.Since(began), w.done(), w.bytes(), now.BytesWritten-before.BytesWritten)
		g.othersDid = w.othersDid()
		if w.cost > 0 && g.shouldLeave(w.unfinished(), w.busy, w.cost, stores.IsTransferring()) {
			return true
		}
	}
}
