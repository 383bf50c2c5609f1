package schedule

import (
	"cmp"
	"slices"
	"time"

	"lockstep"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
	"lockstep/internal/engine/split"
)

const tick = 50 * time.Millisecond

// A run is one round on paper: workers that follow a Dealer's orders as those of package run do, tick by tick.
type run struct {
	*world
	work    []plan.Work
	shares  []plan.Share
	servers place.Servers
	dealer  *Dealer
	// now is since the round was opened, and dealerAt when its dealer began.
	now, dealerAt time.Duration
	workers       []*paperWorker // by rank; nil if it is vacant
	// vacant is how long a rank has been so, and finished says that a step of it has returned.
	vacant   []time.Duration
	finished []bool
	lastID   uint64
	// seals are those that the dealer has had. Each has what it stands for, to be done if it is kept.
	seals   []Seal
	effects []func()
}

type paperWorker struct {
	*run
	rank int
	id   uint64
	// cost is the time that a unit of its work takes, and frozen how long it will do nothing.
	cost, frozen time.Duration
	born         time.Duration
	// rate is what its link is said to carry.
	rate   int64
	orders plan.Orders
	taken  map[uint64]bool
	// lanes go on side by side: its rows, its buckets, and the buckets that it is dealt beside a Scanning.
	lanes [3][]*job
	// heard has the positions whose keys its own buckets have.
	heard  plan.Ranges
	rested bool
}

// A job takes some time, unless it is no longer wanted. It goes on until its end reports true.
type job struct {
	left       time.Duration
	wanted     func(begun bool) bool
	begun      bool
	begin, off func()
	end        func() bool
}

func (w *world) newRun(work []plan.Work, shares []plan.Share) *run {
	r := &run{world: w, work: work, shares: shares, servers: w.p.servers(&w.p.Set)}
	r.workers, r.vacant, r.finished = make([]*paperWorker, w.ranks), make([]time.Duration, w.ranks), make([]bool, w.ranks)
	r.takeOver()
	for rank := range r.workers {
		if !w.p.Away.Has(rank) && !w.fault() {
			r.start(rank)
		}
	}
	return r
}

// takeOver begins a dealer, which has only the seals of the living.
func (r *run) takeOver() {
	takes := r.cost * time.Duration(r.tables[skew.Probe].all().Rows()) / time.Duration(r.ranks)
	r.dealerAt, r.dealer = r.now, NewDealer(r.p, Terms{
		FirstID: r.Uint64() >> 12,
		Life:    r.life,
		Takes:   takes,
		Slow:    r.spared,
		TakesAt: func(rate float64) time.Duration { return time.Duration(float64(takes) * 1e6 / rate) },
		Divide:  func(s split.Span, n int) []split.Span { return r.tables[skew.Probe].Offsets().Divide(s, n, 0) },
		Pieces:  func(split.Span) []plan.Piece { return nil },
	})
	seals, effects := r.seals, r.effects
	r.seals, r.effects = nil, nil
	for i, s := range seals {
		if w := r.workers[s.Rank]; w != nil && w.id == s.Worker {
			w.say(s.Seal, effects[i])
		}
	}
	for rank, w := range r.workers {
		r.finished[rank] = r.finished[rank] && w != nil && w.orders.Stop
	}
}

// finish returns when every rank has finished or could be closed.
func (r *run) finish() *run {
	for ; ; r.now += tick {
		if r.now > time.Hour {
			r.Fatalf("the round does not end: %+v", r.work)
		}
		if r.now < troubledTime {
			r.misbehave()
		}
		if r.script != nil {
			r.script(r)
		}
		present, over := make([]Presence, r.ranks), true
		for rank, w := range r.workers {
			if w != nil && r.life > 0 && r.now-w.born >= r.life {
				w, r.workers[rank] = nil, nil
			}
			switch {
			case w != nil:
				w.step()
				present[rank] = Presence{Worker: w.id, Missing: w.frozen > time.Second, Finished: r.finished[rank], Left: max(r.life-r.now+w.born, 0), Rate: w.rate, Busy: w.rate < 1e6 || r.allBusy}
				over = over && r.finished[rank]
			case r.vacant[rank] > 2*time.Second && (r.IntN(40) == 0 && !r.noSuccessors):
				r.start(rank)
				over = false
			default:
				r.vacant[rank] += tick
				present[rank] = Presence{Missing: r.vacant[rank] > time.Second, Finished: r.finished[rank]}
			}
		}
		if over && slices.Contains(r.finished, true) {
			return r
		}
		for rank, o := range r.dealer.Deal(r.now-r.dealerAt, present) {
			r.workers[rank].follow(o)
		}
	}
}

const troubledTime = 20 * time.Second

func (r *run) misbehave() {
	rank := r.IntN(r.ranks)
	switch w := r.workers[rank]; {
	case w == nil || r.IntN(20) > 0 || !r.fault():
	case r.IntN(2) == 0:
		r.workers[rank], r.vacant[rank] = nil, 0
	case r.IntN(3) > 0:
		w.frozen = time.Duration(r.IntN(80)) * tick
	case r.IntN(4) > 0:
		r.takeOver()
	case r.p.Stalled < patientStalls: // A planner would make the next round easier.
		w.lanes[0] = nil
		w.say(plan.Seal{Says: plan.Refused}, nil)
		w.say(plan.Seal{Says: plan.Dropped}, nil)
		for _, d := range w.orders.Deals {
			w.say(plan.Seal{Says: plan.Dropped, Deal: d.ID}, nil)
		}
	}
}

func (r *run) start(rank int) {
	r.lastID++
	w := &paperWorker{run: r, rank: rank, id: r.lastID, born: r.now, cost: r.cost, orders: plan.Orders{Keep: 1 << 30}, taken: map[uint64]bool{}}
	if r.workers[rank] = w; r.fault() {
		w.cost *= 10
	}
	if w.rate = int64(1e6 * r.cost / w.cost); !r.gauged {
		w.rate = 0
	}
	if r.finished[rank] {
		return
	}
	if at := r.p.Planned.find(plan.Scanning); at >= 0 {
		w.addOwnRows(at)
	}
	var own plan.Ranges
	for _, owned := range r.servers.Owned(rank) {
		own = own.Union(plan.RangesOf(owned))
	}
	w.lanes[1] = w.bucketJobs(rank, own, func(bool) bool { return true })
}

func (w *paperWorker) say(s plan.Seal, effect func()) {
	seal := Seal{Seal: s, Rank: w.rank, Worker: w.id}
	seal.Units, seal.Morsels = slices.Clone(s.Units), slices.Clone(s.Morsels)
	if len(s.Units) == 0 && (s.Says == plan.Did || s.Says == plan.Flagged) {
		return
	}
	w.seals, w.effects = append(w.seals, seal), append(w.effects, effect)
	must(w.T, w.dealer.Sealed(w.now-w.dealerAt, seal))
}

func (w *paperWorker) follow(o plan.Orders) {
	if o.Keep, o.Quit = min(o.Keep, w.orders.Keep), o.Quit || w.orders.Quit; o.WindUp {
		o.Keep = 0
	}
	if !w.orders.Stop {
		w.orders = o
	}
}

func (w *paperWorker) step() {
	if w.frozen > 0 {
		w.frozen -= tick
		return
	}
	if w.finished[w.rank] = w.finished[w.rank] || w.orders.Stop; w.finished[w.rank] {
		return
	}
	scanning := w.p.Planned.find(plan.Scanning)
	for _, d := range w.orders.Deals {
		if !w.taken[d.ID] {
			w.taken[d.ID] = true
			w.addDeal(d, scanning)
		}
	}
	for i, lane := range w.lanes {
		if len(lane) == 0 || i == 2 && scanning < 0 && !w.rested {
			continue
		}
		j := lane[0]
		if j.wanted != nil && !j.wanted(j.begun) {
			if w.lanes[i] = lane[1:]; j.off != nil {
				j.off()
			}
			continue
		}
		if !j.begun && j.begin != nil {
			j.begin()
		}
		if j.begun, j.left = true, j.left-tick; j.left <= 0 && j.end() {
			w.lanes[i] = lane[1:]
		}
	}
	if !w.rested && len(w.lanes[1]) == 0 && (len(w.lanes[0]) == 0 || w.taken[0] || scanning < 0) {
		w.rested = true
		w.say(plan.Seal{Says: plan.Rested}, nil)
	}
}

// ask has the owners that are there hear a morsel, unless a second server answers for them.
func (w *paperWorker) ask(m split.Span) {
	for _, owner := range w.workers {
		if owner != nil && !w.rareFault() {
			owner.heard = owner.heard.Union(plan.RangesOf(m))
		}
	}
}

// gives returns the weight of some rows.
func (w *world) gives(rows split.Span) int64 {
	return rows.Rows() + w.heavyWeight*int64(plan.RangesOf(rows).Within(plan.RangesOf(w.heavy)).Len())
}

// scanJob takes a morsel into a seal.
func (w *paperWorker) scanJob(m plan.Morsel, seal *plan.Seal, wanted func(bool) bool, sealed func()) *job {
	return &job{left: w.cost * time.Duration(w.gives(m.Span)), wanted: wanted, begin: func() {
		if w.ask(m.Span); w.gives(m.Span) > m.Rows() && seal.Share == w.rank {
			weighed := plan.Seal{Says: plan.Weighed, Work: seal.Work, Share: seal.Share, Units: plan.RangesOf(m.Span)}
			for row := m.From; row < m.To; row++ {
				one := split.Span{From: row, To: row + 1}
				weighed.Weights = append(weighed.Weights, plan.Weight{Span: one, Rows: w.gives(one)})
			}
			w.say(weighed, nil)
		}
	}, end: func() bool {
		seal.Units, seal.Morsels = seal.Units.Union(plan.RangesOf(m.Span)), append(seal.Morsels, m)
		seal.Add(plan.Count{Read: m.Rows(), Outcomes: plan.Outcomes{Matched: m.Rows()}, Made: m.Rows(), Written: m.Rows()})
		sealed()
		return true
	}}
}

func (w *paperWorker) sealRows(s plan.Seal) {
	w.say(s, func() {
		for _, rows := range s.Units.Spans() {
			for bucket := range w.p.Set.Buckets {
				countRows(w.joined, bucket, rows)
			}
		}
	})
}

func (w *paperWorker) addOwnRows(at int) {
	seal := &plan.Seal{Work: at, Share: w.rank}
	for n, m := range w.shares[w.rank].Morsels[at] {
		if w.p.Away.Has(w.rank) {
			w.Fatalf("rank %d is away, but is to write the rows %v", w.rank, m.Span)
		}
		wanted := func(begun bool) bool { return !w.orders.Quit && (begun || n < w.orders.Keep) }
		w.lanes[0] = append(w.lanes[0], w.scanJob(m, seal, wanted, func() {
			if !w.fault() { // The part may be too small.
				w.sealRows(*seal)
			}
		}))
	}
	w.lanes[0] = append(w.lanes[0], &job{end: func() bool {
		if w.taken[0] = true; !w.orders.Quit {
			w.sealRows(*seal)
		}
		w.say(plan.Seal{Says: plan.Dropped}, nil)
		return true
	}})
}

func (w *paperWorker) addDeal(d plan.Deal, scanning int) {
	has := func(bool) bool {
		return slices.ContainsFunc(w.orders.Deals, func(other plan.Deal) bool { return other.ID == d.ID })
	}
	drop := func() { w.say(plan.Seal{Says: plan.Dropped, Deal: d.ID}, nil) }
	if w.deals++; d.Morsel.Rows() > 0 {
		seal := &plan.Seal{Work: scanning, Share: d.Share}
		j := w.scanJob(d.Morsel, seal, func(begun bool) bool { return has(begun) && (begun || !w.orders.WindUp) }, func() { w.sealRows(*seal) })
		j.left, j.off, w.lanes[0] = j.left+dealLatency, drop, append(w.lanes[0], j)
		return
	}
	if !w.fault() { // It may have no room.
		w.lanes[2] = append(w.lanes[2], w.bucketJobs(d.Share, plan.RangesOf(d.Buckets), has)...)
	}
	w.lanes[2] = append(w.lanes[2], &job{end: func() bool {
		drop()
		return true
	}})
}

// bucketJobs do all the round's work for some buckets of a share, by what that share says alone.
func (w *paperWorker) bucketJobs(share int, buckets plan.Ranges, wanted func(bool) bool) (jobs []*job) {
	rows, flags, heard := object{}, object{}, plan.Heard{Loaded: true, Told: true}
	w.load(rows, share, buckets, w.shares[share].Saved)
	w.load(flags, share, buckets, w.shares[share].Flags)
	add := func(units int, end func() bool) {
		jobs = append(jobs, &job{left: w.cost * time.Duration(units) / 2, wanted: wanted, end: end})
	}
	planned, deciding := &w.p.Planned, w.p.Planned.find(plan.Deciding)
	scans := planned.find(plan.Scanning) >= 0
	for at, work := range w.work {
		seal := plan.Seal{Work: at, Share: share, Units: buckets.Within(work.Buckets)}
		switch {
		case at == planned.filling():
			pass := object{}
			effect := func() { w.fetch(at, seal.Units, object{}, w.filled) }
			add(seal.Units.Len()/4, func() bool {
				seal.Count = w.fetch(at, seal.Units, pass, map[[2]int]int{})
				w.fetch(at, seal.Units, rows, map[[2]int]int{})
				w.say(seal, effect)
				return true
			})
			if scans || deciding < 0 {
				add(seal.Units.Len()/4, func() bool {
					seal.Where = w.put(pass)
					w.say(seal, effect)
					return true
				})
			}
		case scans && share != w.rank:
		case work.Action == plan.Loading:
			add(2*seal.Units.Len(), func() bool {
				w.expectAll(rows, skew.Build, seal.Units)
				c := w.fetch(at-1, seal.Units, flags, map[[2]int]int{})
				c.Outcomes.Matched, c.Made, c.Written = c.Read, c.Received, c.Received
				seal.Count = c
				w.say(seal, func() { w.fetch(at-1, seal.Units, object{}, w.joined) })
				return true
			})
		case work.Action == plan.Reflagging:
			add(seal.Units.Len(), func() bool {
				w.fetch(at, seal.Units, flags, map[[2]int]int{})
				return true
			})
		}
	}
	undecided := buckets.Within(w.p.Set.Undecided)
	if scans && share != w.rank || len(undecided) == 0 || !slices.ContainsFunc(w.work, func(w plan.Work) bool { return w.Action != plan.Filling }) {
		return jobs
	}
	add(1, func() bool {
		all := w.heard.Covers(positionsOf(planned.Scanned))
		if !all && !w.orders.Settle {
			return false
		}
		heard.Scanned = w.heard
		for bucket := range undecided.All {
			for _, s := range w.heard.Spans() {
				flags[bucket] |= bitsOf(s)
			}
		}
		if deciding >= 0 && all {
			w.decide(plan.Seal{Work: deciding, Share: share, Units: buckets.Within(w.work[deciding].Buckets), Heard: heard}, rows, flags)
		} else {
			w.say(plan.Seal{Says: plan.Flagged, Share: share, Units: undecided, Heard: heard, Done: plan.Done{Where: w.put(flags)}}, nil)
		}
		return true
	})
	return jobs
}

func (w *paperWorker) decide(seal plan.Seal, rows, flags object) {
	w.expectAll(rows, skew.Build, seal.Units)
	w.expectAll(flags, skew.Probe, seal.Units)
	if seal.Units.Has(0) {
		seal.Outcomes.Unmatched = w.tables[skew.Build].all().Rows()
	}
	w.say(seal, func() {
		for bucket := range seal.Units.All {
			w.decided[bucket]++
		}
	})
}

func (r *run) load(into object, share int, buckets plan.Ranges, all []plan.Stored) {
	for _, stored := range all {
		at, _ := lockstep.Decode[int](stored.Where)
		for bucket := range stored.Buckets.Within(buckets).All {
			if into[bucket]&r.objects[at][bucket] != 0 || r.servers.Owner(bucket) != share {
				r.Fatalf("rank %d should not load bucket %d from %+v", share, bucket, stored)
			}
			into[bucket] |= r.objects[at][bucket]
		}
	}
}

func (r *run) put(o object) []byte {
	r.objects = append(r.objects, o)
	return lockstep.Encode(len(r.objects) - 1)
}

// fetch brings all morsels of some work to some buckets.
func (r *run) fetch(at int, buckets plan.Ranges, into object, times map[[2]int]int) (c plan.Count) {
	for maker, share := range r.shares {
		for _, m := range share.Morsels[at][:r.work[at].Morsels(maker)] {
			for bucket := range buckets.All {
				into[bucket] |= bitsOf(m.Span)
				c.Received += m.Rows()
				countRows(times, bucket, m.Span)
			}
			if buckets.Has(m.Stay * place.Cut) {
				c.Add(plan.Count{Read: m.Rows(), Passed: m.Rows(), Sent: m.Rows() * int64(r.servers.Buckets)})
			}
		}
	}
	return c
}

func countRows(times map[[2]int]int, bucket int, rows split.Span) {
	for row := rows.From; row < rows.To; row++ {
		times[[2]int{bucket, int(row)}]++
	}
}

func (r *run) expectAll(o object, side skew.Side, buckets plan.Ranges) {
	for bucket := range buckets.All {
		if all := bitsOf(r.tables[side].all()); o[bucket] != all {
			r.Fatalf("a worker relies on bucket %d, which lacks the rows %b of table %d", bucket, all&^o[bucket], side)
		}
	}
}

// take has the round taken, and does what the kept seals stand for.
func (r *run) take() Taken {
	taken, err := r.p.Take(r.seals)
	must(r.T, err)
	for _, kept := range taken.Kept {
		r.effects[kept]()
		r.written += r.seals[kept].Written
	}
	r.spared, r.portions = nil, make([]byte, r.ranks)
	for rank, w := range r.workers {
		if w != nil {
			r.portions[rank] = w.orders.Portion
		}
		if w != nil && w.orders.Slow {
			r.spared.Add(rank)
		}
	}
	r.took += cmp.Or(r.now, tick)
	return taken
}
