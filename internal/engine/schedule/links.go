package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lockstep/internal/engine/plan"
)

// Every wave waits for every owner, so a slow link holds up all ranks even if others write its rows. Askers pass over a few
// such owners by themselves, since most answer sooner. If many links are too slow for their shares, the round is ended.
// The next gives each rank a portion that fits its link, and has the slowest Away. See journal/unequal-links.md.

const (
	// A link is slow if it has under slowRate of the best.
	slowRate = 0.25
	// Askers pass over up to one owner in passedOver. If more than one in fewOneIn are slow, a round then takes passingOver times as long.
	passedOver, fewOneIn, passingOver = 5, 64, 1.3
	// A round under shortRound loses no more by that than by beginning again.
	shortRound = 20 * time.Second
	// The links are calm unless more than one in noisyOneIn usually have noisy times their lowest reading.
	noisyOneIn, noisy = 8, 1.3
	// Where they are not, and among few, a link must be doubtful times too slow.
	doubtful = 2
	// Dealing makes up for some of the time by which links are too slow, and leaves undealt of it.
	undealt = 0.8
	// regrouping is what it takes to end a round and to open the next.
	regrouping = 1500 * time.Millisecond
)

// A link is what a worker has reported of its own.
type link struct {
	// rate is the last Rate that it had. It has been busy and slow for slowFor, since it last was any better.
	rate    float64
	slowFor time.Duration
	// readings are its rates in the last steadyFor of the time for which it was busy. busyFor is that time, less as much as it has since been idle.
	readings      []reading
	used, busyFor time.Duration
	// gaugedAt is when it had its first.
	gaugedAt time.Duration
}

// A reading held until its link had been busy for some time.
type reading struct {
	rate  float64
	until time.Duration
}

func (l *link) note(isBusy bool, now, passed, steadyFor time.Duration) {
	if l.rate == 0 {
		return
	}
	if l.gaugedAt = cmp.Or(l.gaugedAt, now); isBusy {
		l.used, l.busyFor = l.used+passed, min(l.busyFor+passed, 2*steadyFor)
	} else { // A link that is mostly idle holds nothing up.
		l.busyFor = max(l.busyFor-passed, 0)
	}
	l.readings = slices.DeleteFunc(l.readings, func(r reading) bool { return r.rate == l.rate || r.until < l.used-steadyFor })
	l.readings = append(l.readings, reading{l.rate, l.used})
}

// A speed is how many mean shares of the round a worker could do in a second, by its lowest reading, the middle one and the highest.
// Where all share a bottleneck those are far apart, and a link is given the benefit of the doubt.
type speed struct {
	*worker
	low, usual, high float64
	// latest is by its last reading.
	latest float64
}

func (s speed) isNoisy() bool { return s.usual > noisy*s.low || s.low == 0 }

func (d *Dealer) speedOf(w *worker) speed {
	if len(w.readings) == 0 {
		return speed{worker: w}
	}
	sorted := slices.SortedFunc(slices.Values(w.readings), func(a, b reading) int { return cmp.Compare(a.rate, b.rate) })
	at := func(rate float64) float64 { return 1 / max(d.TakesAt(rate), time.Millisecond).Seconds() }
	return speed{w, at(sorted[0].rate), at(sorted[len(sorted)/2].rate), at(sorted[len(sorted)-1].rate), at(w.rate)}
}

// links is what the Dealer makes of the workers' rates.
type links struct {
	at time.Duration
	// best is the highest rate.
	best float64
	// soonest is how long the round would take if all had the mean link.
	soonest time.Duration
	// spared and portions are what the next round should have: as an Attendance's Absent and Portions.
	spared   plan.Ranges
	portions []byte
	// The round takes so many seconds with its own portions, and with those. Both are zero unless those are clearly better.
	with, without float64
	// The links have been known to be too slow for slowFor, and to be sound for some time before. For the rest, which is lost, they were slow or not gauged.
	slowFor, before, lost time.Duration
	// waits says that most links that could carry more are idle, or soon will be, since a Filling waits for every maker.
	waits bool
}

// isOutrun reports whether a worker's last reading is that of a slow link, however old it is.
func (l *links) isOutrun(w *worker) bool { return w.rate > 0 && w.rate < slowRate*l.best }

// steadyFor is how long a link must be slow. Where all share a bottleneck, any may have a slow connection for a while.
func (d *Dealer) steadyFor() time.Duration {
	const least, most = 400 * time.Millisecond, 3 * time.Second // The first has a second heartbeat.
	return min(max(d.Takes/10, d.links.soonest/10, least), most)
}

func (d *Dealer) isSlow(w *worker) bool { return w.slowFor >= d.steadyFor() }

// readLinks notes the live workers' rates, and returns their speeds in falling order, or nil if none is gauged.
func (d *Dealer) readLinks(passed time.Duration) (speeds []speed) {
	live, best := slices.DeleteFunc(slices.Clone(d.workers), func(w *worker) bool { return !w.isLive() }), 0.0
	for _, w := range live {
		best = max(best, w.rate)
	}
	if best == 0 {
		return nil
	}
	for _, w := range live {
		if w.rate >= slowRate*best || w.rate == 0 && !d.Slow.Has(w.rank) {
			w.slowFor = 0
		} else if w.Busy {
			w.slowFor += passed
		} else if !d.Slow.Has(w.rank) {
			w.slowFor = max(w.slowFor-passed, 0)
		}
		w.note(w.Busy, d.now, passed, d.steadyFor())
		speeds = append(speeds, d.speedOf(w))
	}
	slices.SortFunc(speeds, func(a, b speed) int { return cmp.Compare(b.usual, a.usual) })
	return speeds
}

func (d *Dealer) reviewLinks() {
	if d.regroups {
		return
	}
	last, passed, l := d.links, d.now-d.links.at, &d.links
	speeds := d.readLinks(passed)
	*l = links{at: d.now, spared: d.Slow, portions: d.progress.Portions, slowFor: max(last.slowFor-passed, 0)}
	if speeds == nil {
		return
	}
	isCalm, gauged := areCalm(speeds), mean{}
	for i, s := range speeds {
		if l.best = max(l.best, s.rate); isCalm && !s.isNoisy() { // Buffers make single readings too high.
			speeds[i].high = s.usual
		}
		if s.usual > 0 {
			gauged.add(s.usual, 1)
		}
	}
	l.soonest = time.Duration(float64(time.Second) / gauged.get())
	spared, portions := d.fit(speeds)
	present := slices.Collect(plan.Below(len(d.workers)).Without(spared).All)
	next := relative(len(d.workers), spared, allot(portions, present, d.Least))
	without := takesWith(speeds, next)
	with, pacer := d.takesAsItIs(speeds, without, isCalm)
	if with <= doubtful*without && (!isCalm || !isClearlyLess(without, with)) {
		l.spared = d.stillSlow(portions)
		return
	}
	l.spared, l.portions, l.with, l.without = spared, portions, with, without
	l.slowFor = max(last.slowFor+passed, d.steadyFor(), pacer.slowFor)
	l.before = max(d.now-l.slowFor-pacer.gaugedAt, 0)
	l.lost = d.now - pacer.came - l.before
	// Where all share a bottleneck, those who get more of it are busy too, and their rates go up and down.
	good := slices.DeleteFunc(slices.Clone(speeds), func(s speed) bool { return portions[s.rank] < fullPortion })
	isEarly := d.rows.counted == 0 && (d.rows.at >= 0 || d.buckets.done == 0)
	l.waits = mostWait(speeds, next) || isEarly && d.progress.Planned.find(plan.Filling) >= 0 && areCalm(good)
}

// stillSlow returns the ranks that the round does without, unless their links have recovered. One that is no longer gauged is tried again in the next step.
func (d *Dealer) stillSlow(fitting []byte) (slow plan.Ranges) {
	for rank := range d.Slow.Within(plan.Below(len(d.workers))).All {
		if fitting[rank] < fullPortion && (d.workers[rank].rate > 0 || !d.progress.Planned.Final) {
			slow.Add(rank)
		}
	}
	return slow
}

func areCalm(speeds []speed) bool {
	return len(speeds)-len(slices.DeleteFunc(slices.Clone(speeds), speed.isNoisy)) <= len(speeds)/noisyOneIn
}

// takesAsItIs returns the seconds that the round takes with its own portions, and a worker for which that holds. It would take the best ones at least.
func (d *Dealer) takesAsItIs(speeds []speed, best float64, isCalm bool) (float64, *worker) {
	takes := func(s speed) float64 { return s.portion / s.high }
	slow := slices.DeleteFunc(slices.Clone(speeds), func(s speed) bool { return s.busyFor < d.steadyFor() || takes(s) <= best })
	slices.SortFunc(slow, func(a, b speed) int { return cmp.Compare(takes(b), takes(a)) })
	with, pacer, present := best, speeds[0].worker, len(d.workers)-d.progress.Away.Len()
	if many := present / passedOver; many < len(slow) {
		if with, pacer = takes(slow[many]), slow[many].worker; d.rows.at >= 0 {
			with = best + undealt*(with-best)
		}
	}
	slow = slices.DeleteFunc(slow, speed.isNoisy)
	if few := present / fewOneIn; isCalm && best > shortRound.Seconds() && few < len(slow) && takes(slow[few]) > doubtful*best && with < passingOver*best {
		return passingOver * best, slow[few].worker
	}
	return with, pacer
}

// takesWith returns the seconds that the round would take with some portions, whose errors dealing can make up for.
func takesWith(speeds []speed, portions []float64) float64 {
	var takes mean
	for _, s := range speeds {
		if s.low > 0 {
			takes.add(portions[s.rank]/s.low, portions[s.rank])
		}
	}
	return takes.get()
}

// fit returns the portions that suit some speeds, which are in falling order, and the ranks that are not worth one.
func (d *Dealer) fit(speeds []speed) (spared plan.Ranges, portions []byte) {
	const (
		// A link that has alike of a good one's speed is as good. A slower one gets that part of its due, since it also queues for longer.
		alike = 0.85
		// A rank is worth no portion if its link is so many times slower, or if it has under half and all such could do only so small a part.
		hopeless, negligible = 8, 1.0 / 12
	)
	all, good, rest := 0.0, 0.0, 0.0
	for _, s := range speeds {
		all += s.usual
	}
	for _, s := range speeds { // A few lucky ones do not set the measure.
		if good, rest = s.usual, rest+s.usual; rest >= all/4 {
			break
		}
	}
	portions, rest, speeds = make([]byte, len(d.workers)), 0, slices.Clone(speeds)
	for i := range speeds {
		s := &speeds[i]
		if s.latest < s.high/doubtful { // It may have just turned slow with others, and would hold up the next round.
			s.usual, s.high = min(s.usual, s.latest), s.latest
		}
		if s.high < good/2 {
			rest += s.usual
		}
	}
	for i, s := range speeds {
		// Buffers make a very slow link's readings too high, often by half, so its lowest counts.
		switch isHopeless := s.low < good/hopeless && s.usual < slowRate*good; {
		case i >= d.Least && (isHopeless || s.high < good/2 && rest <= negligible*all):
			spared = append(spared, plan.Range{From: s.rank, To: s.rank + 1}) // A slow link takes longest to gauge, so one without a rate is too.
		case s.high >= alike*good:
			portions[s.rank] = fullPortion
		default:
			portions[s.rank] = byte(math.Ceil(alike * fullPortion * s.usual / good))
		}
	}
	return plan.Ranges(nil).Union(spared), portions
}

// mostWait reports whether most of what would be moved would go to ranks with idle links.
func mostWait(speeds []speed, next []float64) bool {
	var idle, all float64
	for _, s := range speeds {
		more := max(next[s.rank]-s.portion, 0)
		if all += more; !s.Busy || s.portion == 0 {
			idle += more
		}
	}
	return 3*idle >= 2*all
}

// shouldRegroup reports whether the rest of the round would be done sooner by another.
func (d *Dealer) shouldRegroup() bool {
	l := &d.links
	if d.isPatient() || !l.waits || d.progress.Stalled > 0 && d.rows.counted == 0 && len(d.Slow)+len(d.progress.Portions) > 0 {
		return false
	}
	if d.rows.counted > 0 { // What the slow ones have begun is lost, and the others wait for a first wave again.
		left := 1 - float64(d.rows.counted)/float64(d.rows.rows)
		return left*l.without+(regrouping+d.rows.sealTime()).Seconds() < left*l.with-min(l.lost, d.rows.sealTime()).Seconds()
	}
	if l.before > d.Takes+regrouping { // It was overdue anyway, so the links are not what sets its pace.
		return false
	}
	return l.without+regrouping.Seconds() < max(1-l.before.Seconds()/d.Takes.Seconds(), 0.25)*l.with-l.lost.Seconds()
}

// canRegroup reports whether the sound workers have sealed what they had written, and the owners have saved the flags for that.
func (d *Dealer) canRegroup() bool {
	waited := d.now - d.ending - d.latency
	return waited > 3*longWait || d.rows.counted == 0 || !slices.ContainsFunc(d.workers, func(w *worker) bool {
		writes := len(w.tasks) > 0 && d.links.portions[w.rank] == fullPortion
		return w.isLive() && (writes || d.rows.counted > 0 && waited < longWait && len(d.buckets.lots[w.rank].unsettled) > 0)
	})
}
