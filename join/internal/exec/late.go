package exec

import (
	"context"
	"math"
	"slices"
	"time"

	"lockstep/join/internal/scan"
	"lockstep/join/internal/skew"
	"lockstep/join/internal/spec"
	"lockstep/join/internal/split"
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
	// footerTime is enough to end a file on a slow link. A rank that cannot reach the store wastes it.
	footerTime = time.Second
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

// watchForLateness leaves the rank's rows if that should end the job sooner. It returns once they
// are left for any reason, or ctx ends. The file may then take so long to keep what it can.
func (l *lookup) watchForLateness(ctx context.Context, out *output) (grace time.Duration) {
	rows, stores := scan.Rows(slices.Concat(l.share.Probe...)), store.ClientOf(ctx)
	var ticks <-chan time.Time
	if l.LeftoverCost > 0 && rows > 0 {
		ticks = time.Tick(checkInterval)
	}
	sentBefore, history, othersTook := stores.Requests().BytesWritten, []progress{{}}, time.Duration(0)
	for {
		select {
		case <-ctx.Done():
			return 0
		case <-l.mine.Done():
			return 0
		case <-ticks:
		}
		// Half of the work is to match the rows, and half to send the bytes.
		sent := float64(stores.Requests().BytesWritten-sentBefore) / float64(out.bytes.Load()+l.savedBytes.Load()+1)
		part := float64(l.matched.Load()) / float64(rows) * (1 + sent) / 2
		now, late := time.Since(l.began), time.Duration(l.unfinished())
		history = append(history, progress{now, max(part, history[len(history)-1].part)})
		if late == 0 {
			othersTook = now
		} else if timeLeft(history) > l.LeftoverCost+othersTook*late/(time.Duration(l.round.Ranks())-late) {
			l.end(leaving(spec.Late))
			return footerTime
		} else if timeLeft(history) < l.LeftoverCost {
			l.makeOffer(false, math.MaxInt64)
		}
	}
}

// A finishedSegment has had all of its row groups given to the file.
type finishedSegment struct{ end, null, matched, joined int64 }

// keepDurable ends the file of a late rank with the first segments, as far as the store has
// them, and reports whether that worked. It keeps none if a wave was abandoned: a replay
// would then abandon every wave, and a new owner would not flag the keys of the rows kept.
func (l *lookup) keepDurable(out *output, firstRow int64) bool {
	if out.writer == nil || l.asked.Load() < int64(len(l.waves)) {
		return false
	}
	size, err := out.file.Resume()
	if err != nil {
		return false
	}
	kept := split.Span{From: firstRow, To: firstRow}
	for out.finished[kept.To].end > 0 {
		kept.To = out.finished[kept.To].end
	}
	kept.To = out.writer.Rewind(size, kept.To)
	if rows, _ := out.writer.Written(); rows == 0 {
		return false
	}
	l.makeOffer(false, kept.To)
	written, err := out.close()
	if err != nil {
		return false
	}
	var sum finishedSegment
	for from, s := range out.finished {
		if from < kept.To {
			sum.null, sum.matched, sum.joined = sum.null+s.null, sum.matched+s.matched, sum.joined+s.joined
		}
	}
	l.result.Joined, l.result.Written, l.result.Kept = sum.joined, written, kept.Rows()
	l.result.Tables[skew.Probe] = spec.RowCount{
		Read: []split.Span{kept}, Null: sum.null, Keyed: kept.Rows() - sum.null,
		Outcomes: spec.Outcomes{Matched: sum.matched, Unmatched: kept.Rows() - sum.matched},
	}
	return true
}
