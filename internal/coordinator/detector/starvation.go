package detector

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lockstep/internal/proto/wire"
)

// A path can carry handshakes and little else: it drops large packets, or half of all. Its
// links then keep coming up, so no route is missing for long. They are judged by what they deliver.
//
// Each heartbeat names the neighbours to which a link is stuck just now. A worker's lag grows for as
// long as it is at either end of such a link. Congestion makes links stick too, but some worker is
// then moving many bytes. So every byte that the job moves, anywhere, takes its worth off every lag.
// That only delays the verdict on a bad link, since in the end all ranks wait for it.
//
// The suspect of a stuck link is the end whose links have been stuck for longer in this round. It is
// replaced when its lag exceeds the patience, if a few suspects account for nearly all of that time.
// If they do not, the whole network is poor and a new worker would fare no better, so the job is
// left to crawl. But if nothing at all has been delivered for that long, all suspects are replaced.

const (
	// leastRate is the bytes a second at which the whole job's traffic keeps a lag from growing.
	// It is lowered to a part of one link's rate, so that a link that is merely full never lags.
	leastRate, linkParts = 64 << 10, 8
	// patienceLeases is the patience with a rank's first worker. It doubles for each next one.
	patienceLeases = 4
	// A lag fades so many times more slowly than it grows: a bad link is often down, and then not stuck.
	fading = 4
	// nearlyAll is the part of the time stuck that the suspects must account for.
	nearlyAll = 0.8
	// maxStarved is how many workers a rank may lose this way before it is hopeless that nothing is delivered.
	maxStarved = 2
)

// starvation is what is known of stuck links since the job last made progress.
type starvation struct {
	lags     []time.Duration // by rank
	replaced []int           // by rank
	stuckFor map[link]time.Duration

	judgedAt, deliveredAt time.Duration
	delivered             int64 // bytes since judgedAt
}

// link is the worker that cannot send, and the one that it sends to.
type link [2]wire.Peer

func newStarvation(ranks int, now time.Duration) starvation {
	return starvation{
		lags: make([]time.Duration, ranks), replaced: make([]int, ranks), stuckFor: map[link]time.Duration{},
		judgedAt: now, deliveredAt: now,
	}
}

// Delivered notes how many bytes a rank's worker has had from its links, and moved to and from the store.
func (d *Detector) Delivered(r wire.Rank, total int64) {
	if w := &d.workers[r]; total > w.delivered {
		d.starvation.delivered += total - w.delivered
		w.delivered, d.starvation.deliveredAt = total, d.now
	}
}

// judgeStarvation finds the workers that are starved, and forgets them.
func (d *Detector) judgeStarvation() (failed []Failure, hopeless bool) {
	s, stuck := &d.starvation, d.stuckLinks()
	d.updateLags(stuck)
	if slices.Max(s.lags) <= patienceLeases*d.delays.lease() {
		return nil, false
	}
	suspects, standOut := d.starvedSuspects(stuck)
	for _, r := range suspects {
		standsStill := d.now-s.deliveredAt > d.patience(r)
		if standsStill && s.replaced[r] >= maxStarved {
			return nil, true
		}
		if standsStill || standOut {
			failed = append(failed, Failure{r, Starved})
		}
	}
	for _, f := range failed {
		s.replaced[f.Rank]++
		d.Forget(f.Rank)
	}
	if len(failed) > 0 {
		clear(s.lags) // The other ends may only have suffered from these.
	}
	return failed, false
}

func (d *Detector) patience(r wire.Rank) time.Duration {
	return patienceLeases * d.delays.lease() << d.starvation.replaced[r]
}

func (d *Detector) holds(p wire.Peer) bool {
	return uint(p.Rank) < uint(len(d.workers)) && p.Incarnation != 0 && d.workers[p.Rank].incarnation == p.Incarnation
}

// stuckLinks returns those that count. As with a missing route, a link is excused while
// either end is still making its first links, and for a while if the rendezvous is down.
func (d *Detector) stuckLinks() (stuck []link) {
	for r, w := range d.watched {
		if d.now-w.routesAt > Overdue {
			continue
		}
		for _, p := range w.stuck {
			if d.holds(p) && d.now-max(w.linkedAt, d.workers[p.Rank].linkedAt) > d.delays.lease() {
				stuck = append(stuck, link{{Rank: r, Incarnation: w.incarnation}, p})
			}
		}
	}
	if d.now-d.outageAt < rejoinTime && d.now-d.starvation.deliveredAt < longestOutage {
		return nil
	}
	return stuck
}

func (d *Detector) updateLags(stuck []link) {
	s := &d.starvation
	span := min(d.now-s.judgedAt, Overdue) // Any more is a pause of the coordinator's.
	rate := min(cmp.Or(d.LinkRate/linkParts, leastRate), leastRate)
	worth := time.Duration(min(float64(s.delivered)/float64(rate), time.Hour.Seconds()) * float64(time.Second))
	s.judgedAt, s.delivered = d.now, 0

	isEnd := map[wire.Rank]bool{}
	for _, l := range stuck {
		s.stuckFor[l] += span
		isEnd[l[0].Rank], isEnd[l[1].Rank] = true, true
	}
	for r := range s.lags {
		change := -span / fading
		if isEnd[wire.Rank(r)] {
			change = span
		}
		s.lags[r] = max(s.lags[r]+change-worth, 0)
	}
}

// starvedSuspects returns the suspects whose lag exceeds their patience, and whether
// they are few, and account for nearly all of the time for which links have been stuck.
func (d *Detector) starvedSuspects(stuck []link) (suspects []wire.Rank, standOut bool) {
	s := &d.starvation
	maps.DeleteFunc(s.stuckFor, func(l link, _ time.Duration) bool { return !d.holds(l[0]) || !d.holds(l[1]) })
	// Blame counts for half with each worker that the rank has lost, so the other end gets its turn.
	blame := make([]time.Duration, len(d.workers))
	for l, t := range s.stuckFor {
		for _, end := range l {
			blame[end.Rank] += t >> s.replaced[end.Rank]
		}
	}
	isSuspect := map[wire.Rank]bool{}
	for _, l := range stuck {
		end := slices.MaxFunc(l[:], func(a, b wire.Peer) int {
			return cmp.Or(cmp.Compare(blame[a.Rank], blame[b.Rank]), cmp.Compare(b.Incarnation, a.Incarnation))
		})
		if s.lags[end.Rank] > d.patience(end.Rank) {
			isSuspect[end.Rank] = true
		}
	}
	var all, theirs time.Duration
	for l, t := range s.stuckFor {
		all += t
		if isSuspect[l[0].Rank] || isSuspect[l[1].Rank] {
			theirs += t
		}
	}
	suspects = slices.Sorted(maps.Keys(isSuspect))
	return suspects, len(suspects) <= wire.Few(len(d.workers)) && theirs.Seconds() >= nearlyAll*all.Seconds()
}
