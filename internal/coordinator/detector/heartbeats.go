package detector

import (
	"slices"
	"sync"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

const (
	// Overdue is how long a worker must be silent to count among the silent ones.
	Overdue = 3 * control.HeartbeatInterval
	// AckTimeout leaves a worker whose NAT has dropped its control connection
	// the time to notice that and to connect again.
	AckTimeout = 2500 * time.Millisecond
	// urgentTimeout replaces AckTimeout and minLease for an urgent rank. It is just enough to connect again.
	urgentTimeout = 1500 * time.Millisecond
	// doubtAfter is when a worker becomes Doubtful. It is longer than two retransmissions
	// take, yet early enough for most of a backup's cold start to pass before AckTimeout.
	doubtAfter = 2 * control.HeartbeatInterval
	// commonGrace is added when all workers are silent. A takeover would give them as long: its wait for survivors, and two cold starts.
	commonGrace = 5 * time.Second

	// The lease is leaseFactor times the longest recent delay, within bounds.
	minLease, maxLease = 3 * time.Second, 30 * time.Second
	leaseFactor        = 4
	delayPeriod        = 10 * time.Second
	// A kernel gets lapseFactor times the longest lapse that it or another has lately
	// come back from. On a slow link, answers can wait for seconds behind the data.
	lapseFactor = 2
	// lapsePeriod is the delayPeriod of a kernel's own lapses. It spans the pause between two
	// bursts of data, and yet one outage does not delay the finding of deaths for good.
	lapsePeriod = time.Minute
	// It is load if one in loadedOneIn workers has been late, and at least leastLoaded. Any may then be loadFactor times as late.
	loadedOneIn, leastLoaded, loadFactor = 20, 3, 3
	// Many are seldom late at once for a cause of their own. So beyond eight, each adds this to what all are excused.
	gapPerLate = control.HeartbeatInterval / 4
)

// delays has the longest gap between any worker's messages, in this delayPeriod and
// in the one before. It measures load, which delays all workers, unlike a freeze.
type delays struct {
	period            int64
	current, previous time.Duration
}

func (d *delays) age(now, length time.Duration) {
	if period := int64(now / length); period != d.period {
		*d = delays{period: period, previous: d.current}
	}
}

func (d *delays) longest() time.Duration { return max(d.current, d.previous) }

func (d *delays) lease() time.Duration {
	return min(max(leaseFactor*d.longest(), minLease), maxLease)
}

// Heard notes a message from a rank's worker.
func (d *Detector) Heard(r wire.Rank) { d.Probed(r, 0, 0) }

// Reached notes that some worker has completed a handshake, so that the coordinator's network works both ways.
func (d *Detector) Reached() { d.reachedAt = d.now }

// Late reports whether the kernel is worth asking about a rank's connection.
func (d *Detector) Late(r wire.Rank) bool {
	return d.now-d.workers[r].spokeAt > 2*control.HeartbeatInterval
}

// Silent returns, in rising order, the ranks whose workers are Late by more than load explains, or whose kernels are too.
// If most are, the network is the likelier cause, and it returns none.
func (d *Detector) Silent() (ranks []wire.Rank) {
	watched, excused := 0, sync.OnceValue(d.gapUnderLoad)
	for r, w := range d.watched {
		if watched++; d.Late(r) && (d.now-w.spokeAt > excused() || w.lapse > doubtAfter) {
			ranks = append(ranks, r)
		}
	}
	if len(ranks) > watched/2 {
		return nil
	}
	return ranks
}

// gapUnderLoad returns how long a healthy worker may be silent, going by how many are Late, and by the gaps that many have lately come back from.
// A silent rank's work is done again by others. If load were taken for silence, that would add to the load, and silence more.
func (d *Detector) gapUnderLoad() time.Duration {
	var gaps []time.Duration
	var together time.Duration
	for r, w := range d.watched {
		if gaps = append(gaps, w.delays.longest()); d.Late(r) {
			together += gapPerLate
		}
	}
	many := max(leastLoaded, len(gaps)/loadedOneIn)
	if many > len(gaps) {
		return 0
	}
	slices.Sort(gaps)
	return max(together, control.HeartbeatInterval+loadFactor*(gaps[len(gaps)-many]-control.HeartbeatInterval))
}

// Probed notes the result of socket.Silence for a rank. A message that
// has arrived and is not yet read is the coordinator's delay, not the worker's.
func (d *Detector) Probed(r wire.Rank, sinceData, unanswered time.Duration) {
	w := &d.workers[r]
	if unanswered < w.lapse {
		w.lapses.current, d.lapses.current = max(w.lapses.current, w.lapse), max(d.lapses.current, w.lapse)
	}
	w.lapse = unanswered
	w.ackedAt = max(w.ackedAt, d.now-unanswered)
	if spokeAt := d.now - sinceData; spokeAt > w.spokeAt {
		w.delays.age(d.now, delayPeriod)
		w.delays.current, d.delays.current = max(w.delays.current, spokeAt-w.spokeAt), max(d.delays.current, spokeAt-w.spokeAt)
		w.spokeAt = spokeAt
	}
}

// judgeHeartbeats finds the workers that are gone or frozen.
func (d *Detector) judgeHeartbeats(urgent []wire.Rank) Verdict {
	var watched, unanswering, silent int
	var spokeAt time.Duration
	for _, w := range d.watched {
		watched++
		spokeAt = max(spokeAt, w.spokeAt)
		if d.now-w.ackedAt > Overdue {
			unanswering++
		}
		if d.now-w.spokeAt > Overdue {
			silent++
		}
	}
	// If many workers are silent at once, the network or the machine is the likelier
	// cause, so the timeouts are doubled.
	ackTimeout, lease := AckTimeout, d.delays.lease()
	if unanswering > max(1, watched/2) {
		ackTimeout *= 2
	}
	if silent > max(1, watched/4) {
		lease = min(2*lease, maxLease)
	}

	verdict := Verdict{Unheard: watched > 1 && silent == watched && d.reachedAt <= spokeAt+Overdue}
	for r, w := range d.watched {
		w.lapses.age(d.now, lapsePeriod)
		excused := min(lapseFactor*max(w.lapses.longest(), d.lapses.longest()), maxLease)
		ackTimeout, lease := ackTimeout, lease
		if _, found := slices.BinarySearch(urgent, r); found {
			ackTimeout, lease = urgentTimeout, min(lease, max(leaseFactor*d.delays.longest(), urgentTimeout))
		}
		switch {
		case d.now-w.ackedAt > max(ackTimeout, excused):
			verdict.Failures = append(verdict.Failures, Failure{r, Gone})
		case d.now-w.spokeAt > max(lease, excused):
			verdict.Failures = append(verdict.Failures, Failure{r, Frozen})
		case d.now-w.ackedAt > doubtAfter:
			verdict.Doubtful = append(verdict.Doubtful, r)
		}
	}
	if len(verdict.Doubtful) > max(1, watched/4) {
		verdict.Doubtful = nil
	}
	if len(verdict.Failures) > 0 && verdict.Unheard {
		return Verdict{Unheard: true, Isolated: true}
	}
	if watched < 2 || silent < watched {
		d.graced = false
	} else if len(verdict.Failures) > 0 && d.Connected && !d.graced {
		d.graced, d.graceEnds = true, d.now+commonGrace
	}
	if d.now < d.graceEnds { // It outlasts the first who comes back, since they do not come at once.
		verdict.Failures = nil
	}
	return verdict
}

// watched yields each rank that has a worker.
func (d *Detector) watched(yield func(wire.Rank, *worker) bool) {
	for r := range d.workers {
		if w := &d.workers[r]; w.incarnation != 0 && !yield(wire.Rank(r), w) {
			return
		}
	}
}
