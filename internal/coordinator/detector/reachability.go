package detector

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

// A worker reports only its neighbours, and only those that it has no route to at
// all. Every longer path is made of routes between neighbours. So if a corner of the
// grid cannot forward, it is in a broken pair itself, and the workers that only wait
// for its frames are not.
//
// One end of a broken pair must go. It is the one with the higher suspicion:
//
//	(1 + neighbours that it has no route to) / 4^(workers that its rank has lost this way)
//
// or on a tie the one whose probes fail, or else the older. The first term finds a worker that is cut off from
// many. The second shifts suspicion to the other end if replacing this one does not help, so
// that every pair that stays broken has both of its ends replaced in the end.
//
// A worker that has not reached the rendezvous has no routes, and so agrees with
// every report about it. It alone is suspected: the other end has links, which a
// replacement might not get.
//
// No pair is broken while its link may only be slow to come: while either end is still
// making its first links, or while the rendezvous is down. A replacement would have to wait as well.
// Nor is it if one end is excused. A choked machine would get the replacement too, and its sound neighbours can lack more routes than its workers.

const (
	// discount is the 4 in the formula for suspicion. A rank that is cut off from 999 neighbours
	// may lose five workers before a neighbour is suspected, half of what fails the job.
	discount = 4
	// oneSidedLeases is how many leases a report must last if the other end does not
	// make one too. That end is most likely slow, and still making its links. But a
	// route through other workers can also work in one direction only.
	oneSidedLeases = 4
	// rejoinTime is what a worker needs to find that the rendezvous is back, and to register.
	rejoinTime = 5 * time.Second
	// longestOutage bounds that excuse, since it may be the workers that have all lost their way to it.
	longestOutage = time.Minute
)

// unreachableReport is one worker's claim that it cannot reach another.
type unreachableReport struct {
	about wire.Peer
	since time.Duration
}

// Routes notes what a heartbeat says about a worker's routes.
func (d *Detector) Routes(r wire.Rank, registered bool, routes route.Report) {
	w := &d.workers[r]
	var reports []unreachableReport
	for _, p := range routes.Unreachable {
		if uint(p.Rank) < uint(len(d.workers)) && p.Rank != r {
			reports = append(reports, unreachableReport{p, d.now - d.age(r, p)})
		}
	}
	w.registered, w.missing, w.reports = registered, max(routes.Missing, len(reports)), reports
	w.stuck, w.routesAt = routes.Stuck, d.now
	w.loss, w.relayLoss = routes.Loss, routes.RelayLoss
	w.hearsRendezvous = registered && !routes.NoRendezvous
	if registered && w.missing < w.fewestMissing {
		w.fewestMissing, w.linkedAt = w.missing, d.now
	}
}

// Receiving notes that a long message to a rank's worker is still arriving. If that is
// its Welcome, it cannot have begun to make links, so the wait for them starts again.
func (d *Detector) Receiving(r wire.Rank) {
	if w := &d.workers[r]; !w.registered {
		w.linkedAt = d.now
	}
}

// age returns for how long a rank's worker has reported p, or zero.
func (d *Detector) age(r wire.Rank, p wire.Peer) time.Duration {
	for _, report := range d.workers[r].reports {
		if report.about == p {
			return d.now - report.since
		}
	}
	return 0
}

// judgeRoutes finds the workers that are cut off, and forgets them.
func (d *Detector) judgeRoutes() (failed []Failure) {
	type pair struct{ suspect, reporter, reported wire.Rank }
	var pairs []pair
	if !slices.ContainsFunc(d.workers, func(w worker) bool { return w.hearsRendezvous }) {
		d.outageAt = d.now
	}
	for r, w := range d.watched {
		for _, report := range w.reports {
			if d.broken(r, report) {
				pairs = append(pairs, pair{d.suspect(r, report.about.Rank), r, report.about.Rank})
			}
		}
	}
	// The most suspect go first, since replacing them may repair other pairs too.
	slices.SortStableFunc(pairs, func(p, q pair) int { return d.bySuspicion(p.suspect, q.suspect) })
	for _, p := range pairs {
		if d.workers[p.reporter].incarnation != 0 && d.workers[p.reported].incarnation != 0 {
			failed = append(failed, Failure{p.suspect, d.whyUnreachable(p.suspect)})
			d.replaced[p.suspect]++
			d.Forget(p.suspect)
		}
	}
	return failed
}

// whyUnreachable returns the reason for replacing a suspect. If it is silent too, it
// is probably frozen, with a lease that has yet to run out.
func (d *Detector) whyUnreachable(r wire.Rank) string {
	if d.now-d.workers[r].spokeAt > Overdue {
		return Frozen
	}
	return CutOff
}

// broken reports whether rank r's report has lasted long enough. The wait grows with
// each worker that either rank has lost this way, so that an outage which no
// replacement cures takes minutes to fail the job.
func (d *Detector) broken(r wire.Rank, report unreachableReport) bool {
	other := &d.workers[report.about.Rank]
	// A report about a later incarnation counts too. The reporter will never link to
	// the current holder, which this coordinator adopted without knowing of its successor.
	if other.incarnation == 0 || report.about.Incarnation < other.incarnation {
		return false
	}
	if other.excused || d.workers[r].excused {
		return false
	}
	wait := d.delays.lease() * time.Duration(1+max(d.replaced[r], d.replaced[report.about.Rank]))
	agreed := !other.registered || d.age(report.about.Rank, wire.Peer{Rank: r, Incarnation: d.workers[r].incarnation}) > wait
	if !agreed {
		wait *= oneSidedLeases
	}
	// A survivor that a new coordinator has only just adopted gets the whole wait too.
	since := max(report.since, other.linkedAt, d.workers[r].linkedAt, min(d.outageAt+rejoinTime, report.since+longestOutage))
	return d.now-since > wait
}

// suspect returns the end of a broken pair that is to be replaced.
func (d *Detector) suspect(reporter, reported wire.Rank) wire.Rank {
	if !d.workers[reported].registered || d.bySuspicion(reported, reporter) < 0 {
		return reported
	}
	return reporter
}

// bySuspicion orders ranks with the most suspect first.
func (d *Detector) bySuspicion(a, b wire.Rank) int {
	return cmp.Or(cmp.Compare(d.suspicion(b), d.suspicion(a)), d.byLoss(b, a), cmp.Compare(d.workers[a].incarnation, d.workers[b].incarnation))
}

func (d *Detector) suspicion(r wire.Rank) float64 {
	return float64(1+d.workers[r].missing) / math.Pow(discount, float64(d.replaced[r]))
}
