package exec

import (
	"context"
	"slices"
	"sync"
	"time"

	"lockstep/internal/engine/op/scan"
	"lockstep/join/internal/spec"
	"lockstep/store"
)

// A rank that is still writing when most have finished compares the time that it needs with
// the time that the others would need for all of its rows. It does not ask why it is late.
const (
	checkInterval = 100 * time.Millisecond
	// Its speed is taken over leastWindow, or over a part of the time so far if that is longer.
	leastWindow, windowDivisor = time.Second, 8
	// leastProgress in a window is assumed, so that one that has all but finished waits for the store's answer.
	leastProgress = 0.01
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
	stalled := history[slices.IndexFunc(history, func(p progress) bool { return p.part >= now.part })]
	return time.Duration(float64(window)*max(1-now.part, 0)/(now.part-then.part+leastProgress)) + now.at - stalled.at
}

// A gauge has the histories of a rank's whole work, and of its matching alone.
type gauge struct{ whole, matching []progress }

// note takes the parts of the rows that are matched, and of the bytes so far that are sent.
func (g *gauge) note(now time.Duration, matched, sent float64) {
	// Half of the work is to match the rows, and half to send the bytes.
	g.whole = append(g.whole, progress{now, max(matched*(1+sent)/2, g.whole[len(g.whole)-1].part)})
	g.matching = append(g.matching, progress{now, matched})
}

// restart forgets all but the last note.
func (g *gauge) restart() {
	g.whole, g.matching = g.whole[len(g.whole)-1:], g.matching[len(g.matching)-1:]
}

// timeLeft holds unsent bytes against a rank only while it is sending. Otherwise they just wait for their part to fill.
func (g *gauge) timeLeft(sending bool) time.Duration {
	if sending {
		return timeLeft(g.whole)
	}
	return min(timeLeft(g.whole), timeLeft(g.matching))
}

// watchForLateness leaves the rank's rows if that should end the job sooner. It does so until stop is called.
func (l *lookup) watchForLateness(out *output) (stop func()) {
	rows, stores := scan.Rows(slices.Concat(l.share.Probe...)), store.ClientOf(l.mine)
	if l.LeftoverCost == 0 || rows == 0 {
		return func() {}
	}
	ctx, cancel := context.WithCancel(l.mine)
	var watching sync.WaitGroup
	watching.Go(func() {
		sentBefore, done, othersTook := stores.Requests().BytesWritten, gauge{[]progress{{}}, []progress{{}}}, time.Duration(0)
		for ticks := time.Tick(checkInterval); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-ticks:
			}
			sent := float64(stores.Requests().BytesWritten-sentBefore) / float64(out.files.Bytes()+l.savedBytes.Load()+1)
			now, late := time.Since(l.began), l.round.Unfinished()
			done.note(now, float64(l.matched.Load())/float64(rows), sent)
			if !l.answered.Load() {
				done.restart() // Leaving would not end its wait for an owner.
			}
			if late == 0 {
				othersTook = now
			} else if now-done.whole[0].at >= leastWindow && done.timeLeft(stores.IsTransferring()) > l.LeftoverCost+othersTook*time.Duration(late)/time.Duration(l.round.Ranks()-late) {
				l.end(leaving(spec.Late))
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}
