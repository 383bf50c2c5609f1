package promises

import (
	"slices"
	"strings"
	"time"
)

// timestamp is a time on the clock of one file.
type timestamp struct {
	file int
	time time.Time
}

type work struct {
	Holder
	Attempt
}

type acceptance struct {
	work
	epoch int
}

type observation struct {
	timestamp
	objects []Object
}

// eventIndex has the events against which other processes' events are checked.
type eventIndex struct {
	admitted map[Holder]bool
	opened   map[Attempt]bool
	finished map[work]observation
	accepted map[acceptance]observation
	closed   map[acceptance]bool
	passed   map[rankIn][]observation
	sealed   map[work][]Object
	began    map[work]bool
	// allBegan is, by round, when its last rank began it.
	allBegan map[int]time.Time
	// allFinished is, by save entry and file, when its last checkpoint was made.
	allFinished map[[2]int]time.Time
	// disturbed is set if there was any fault or replacement.
	disturbed bool
}

// each calls f with this job's events. A lab host's file may have other jobs' too.
func (j *judge) each(f func(Event, timestamp)) {
	for file, events := range j.Events {
		for _, e := range events {
			// With no log, nobody should have been able to name a job.
			if e.Job == j.log.job || e.Role == "lab" || j.log.job == "" && strings.Trim(e.Job, "0") != "" {
				f(e, timestamp{file, e.Time})
			}
		}
	}
}

func (j *judge) checkEvents() {
	j.indexEvents()
	j.checkSaves()
	coordinators, workers := map[int]*coordinatorState{}, map[Holder]*workerState{}
	j.each(func(e Event, at timestamp) {
		switch {
		case e.Kind == "ended":
			j.checkReport(e)
		case e.Role == "coordinator":
			if coordinators[e.Epoch] == nil {
				coordinators[e.Epoch] = &coordinatorState{holders: map[int]uint64{}, highest: map[int]uint64{}, inherited: map[int]uint64{}, accepted: map[int]uint64{}}
			}
			j.checkCoordinator(coordinators[e.Epoch], e, at)
		case e.Role == "worker" && e.Incarnation != 0:
			if workers[e.Holder] == nil {
				workers[e.Holder] = &workerState{known: map[int]uint64{}}
			}
			j.checkWorker(workers[e.Holder], e, at)
		}
	})
}

func (j *judge) indexEvents() {
	s := &j.seen
	*s = eventIndex{
		admitted: map[Holder]bool{}, opened: map[Attempt]bool{}, finished: map[work]observation{},
		accepted: map[acceptance]observation{}, allFinished: map[[2]int]time.Time{}, allBegan: map[int]time.Time{},
		closed: map[acceptance]bool{}, passed: map[rankIn][]observation{}, sealed: map[work][]Object{}, began: map[work]bool{},
	}
	issued := map[uint64]bool{}
	j.each(func(e Event, at timestamp) {
		switch e.Kind {
		case "admitted":
			j.require(SingleHolder, !issued[e.Incarnation] && e.epoch() == e.Epoch, "coordinator %d issues %v, which is not new or not its own", e.Epoch, e.Holder)
			issued[e.Incarnation], s.admitted[e.Holder] = true, true
		case "opened":
			s.opened[e.Attempt] = true
		case "finished":
			s.finished[work{e.Holder, e.Attempt}] = observation{at, e.Checkpoint}
		case "began":
			s.began[work{e.Holder, e.Attempt}] = true
			if e.Time.After(s.allBegan[e.Round]) {
				s.allBegan[e.Round] = e.Time
			}
		case "sealed":
			w := work{e.Holder, e.Attempt}
			s.sealed[w] = append(s.sealed[w], e.Checkpoint...)
		case "accepted":
			s.accepted[acceptance{work{e.Holder, e.Attempt}, e.Epoch}] = observation{at, e.Checkpoint}
		case "closed":
			s.closed[acceptance{work{e.Holder, e.Attempt}, e.Epoch}], s.disturbed = true, true
		case "passed":
			part := rankIn{e.Rank, e.Attempt}
			s.passed[part] = append(s.passed[part], observation{at, e.Checkpoint})
		case "fault", "evicted", "redone", "rolled_back":
			s.disturbed = true
		}
	})
}

func sameObjects(a, b []Object) bool {
	byKey := func(x, y Object) int { return strings.Compare(x.Key, y.Key) }
	return slices.Equal(slices.SortedFunc(slices.Values(a), byKey), slices.SortedFunc(slices.Values(b), byKey))
}

// checkSaves traces each checkpoint in the log back to the worker that made it.
func (j *judge) checkSaves() {
	for _, e := range j.log.everySave() {
		for rank, c := range e.Save.Checkpoints {
			w := work{Holder{rank, c.Incarnation}, e.Save.Attempt}
			kept := map[string]bool{}
			for _, s := range c.Seals {
				by := work{Holder{rank, s.Incarnation}, w.Attempt}
				j.require(Staleness, s.Incarnation <= c.Incarnation, "%v is saved with a seal of %v, who came after its checkpoint", w.Attempt, by.Holder)
				j.witness(Staleness, j.seen.began[by], "%v is saved with a seal of %v, who never began it", w.Attempt, by.Holder)
				for _, key := range s.Files {
					i := slices.IndexFunc(c.Files, func(f stagedFile) bool { return f.Key == key })
					if j.require(Manifest, i >= 0 && !kept[key], "%v keeps a seal of %s twice, or without the file", w.Attempt, key) {
						j.witness(Durability, slices.Contains(j.seen.sealed[by], c.Files[i].Object), "%v is saved with %d bytes of %s, which %v never sealed", w.Attempt, c.Files[i].Size, key, by.Holder)
					}
					kept[key] = true
				}
			}
			if c.Closed {
				j.witness(Fence, j.seen.closed[acceptance{w, e.epoch}], "entry %d does without rank %d, which coordinator %d never closed", e.Number, rank, e.epoch)
				continue
			}
			made, ok := j.seen.finished[w]
			if j.witness(Durability, ok, "%v is saved, but %v never finished it", w.Attempt, w.Holder) {
				whole := slices.DeleteFunc(slices.Clone(made.objects), func(o Object) bool { return kept[o.Key] })
				j.require(Durability, sameObjects(whole, c.unsealed().objects()), "%v is saved with another checkpoint than %v made", w.Attempt, w.Holder)
				if key := [2]int{e.Number, made.file}; made.time.After(j.seen.allFinished[key]) {
					j.seen.allFinished[key] = made.time
				}
			}
			_, ok = j.seen.accepted[acceptance{w, e.epoch}]
			j.witness(Fence, ok, "entry %d has a checkpoint of %v that coordinator %d, then in charge, never accepted", e.Number, w.Holder, e.epoch)
		}
	}
}

// coordinatorState is what one epoch's events have said so far.
type coordinatorState struct {
	tookOver         bool
	due              Attempt // the only one that it may open
	holders, highest map[int]uint64
	inherited        map[int]uint64 // the highest that it adopted
	accepted         map[int]uint64 // in the attempt that is due
}

func (j *judge) checkCoordinator(c *coordinatorState, e Event, at timestamp) {
	logged := j.log.entry(e.Entry)
	switch e.Kind {
	case "took_over":
		j.require(Fence, !c.tookOver && logged.Takeover != nil && e.Entry == e.Epoch, "coordinator %d takes over with an entry that is not its own", e.Epoch)
		j.require(Resumption, e.Round == logged.open.Round-1, "coordinator %d resumes after round %d, with the log in %v", e.Epoch, e.Round, logged.open)
		c.tookOver, c.due = true, logged.open
	case "admitted", "adopted":
		j.require(SingleHolder, c.holders[e.Rank] == 0, "coordinator %d admits %v beside another holder", e.Epoch, e.Holder)
		j.require(SingleHolder, e.Incarnation > c.highest[e.Rank], "coordinator %d admits %v after its replacement", e.Epoch, e.Holder)
		c.holders[e.Rank], c.highest[e.Rank] = e.Incarnation, e.Incarnation
		if e.Kind == "adopted" {
			c.inherited[e.Rank] = e.Incarnation
		}
	case "evicted":
		if c.holders[e.Rank] == e.Incarnation {
			delete(c.holders, e.Rank)
		}
	case "opened":
		rule := Barrier
		if e.before(c.due) {
			rule = Resumption
		}
		j.require(rule, e.Attempt == c.due, "coordinator %d opens %v when %v is due", e.Epoch, e.Attempt, c.due)
	case "accepted":
		j.require(Staleness, c.holders[e.Rank] == e.Incarnation, "coordinator %d accepts a checkpoint of %v, which does not hold the rank", e.Epoch, e.Holder)
		j.require(Staleness, e.Attempt == c.due, "coordinator %d accepts a checkpoint of %v in %v", e.Epoch, e.Attempt, c.due)
		made, ok := j.seen.finished[work{e.Holder, e.Attempt}]
		if j.witness(Durability, ok, "a checkpoint of %v is accepted that %v never finished", e.Attempt, e.Holder) {
			j.require(Durability, sameObjects(made.objects, e.Checkpoint) && (made.file != at.file || !at.time.Before(made.time)),
				"the checkpoint of %v in %v is accepted before it is finished, or is another", e.Holder, e.Attempt)
		}
		c.accepted[e.Rank] = e.Incarnation
	case "closed":
		j.checkClosing(c, e)
	case "passed":
		j.require(Milestone, c.holders[e.Rank] == e.Incarnation && e.Attempt == c.due, "coordinator %d takes a milestone of %v in %v", e.Epoch, e.Holder, e.Attempt)
	case "saved":
		ranks := j.log.ranks
		if takeover := j.log.entry(e.Epoch).Takeover; takeover != nil {
			ranks = takeover.Ranks
		}
		j.require(EveryRankHere, len(c.accepted) == ranks, "coordinator %d saves %v with %d of %d ranks finished", e.Epoch, e.Attempt, len(c.accepted), ranks)
		j.require(Resumption, logged.Save != nil && logged.Save.Attempt == e.Attempt, "%v was saved as entry %d, and the log does not have it", e.Attempt, e.Entry)
		j.require(Fence, logged.epoch == e.Epoch, "coordinator %d saves %v as entry %d, when %d is in charge", e.Epoch, e.Attempt, e.Entry, logged.epoch)
		c.due = Attempt{e.Round + 1, e.Number}
		for rank, incarnation := range c.accepted {
			j.require(Staleness, incarnation >= c.inherited[rank], "coordinator %d saves %v with a checkpoint of %v, who had been replaced before it took over", e.Epoch, e.Attempt, Holder{rank, incarnation})
		}
		clear(c.accepted)
	case "redone":
		j.require(Fence, logged.Redo != nil && logged.Redo.Attempt == e.Attempt && logged.Redo.From == e.Round && logged.epoch == e.Epoch, "coordinator %d gives up %v with entry %d, which is not its own", e.Epoch, e.Attempt, e.Entry)
		c.due = Attempt{e.Round, e.Number + 1}
		clear(c.accepted)
	case "rolled_back":
		j.require(Fence, logged.Redo != nil && logged.open == e.Attempt && logged.epoch == e.Epoch, "coordinator %d goes back to %v with entry %d, which is not its own", e.Epoch, e.Attempt, e.Entry)
		c.due = e.Attempt
		clear(c.accepted)
	case "committed":
		j.require(Fence, logged.Next != nil && logged.Next.Commit && logged.epoch == e.Epoch, "coordinator %d commits with entry %d, which is not its commit", e.Epoch, e.Entry)
	case "published":
		j.require(Outcome, j.Published, "coordinator %d has published, and there is no _SUCCESS", e.Epoch)
	}
}

// workerState is what one incarnation's events have said so far.
type workerState struct {
	started bool
	attempt Attempt        // the latest that it began
	known   map[int]uint64 // the highest incarnation that it has met, by rank
}

func (j *judge) checkWorker(w *workerState, e Event, at timestamp) {
	switch e.Kind {
	case "started":
		j.require(SingleHolder, !w.started, "two workers start as %v", e.Holder)
		j.witness(SingleHolder, j.seen.admitted[e.Holder], "%v starts, and nobody admitted it", e.Holder)
		w.started = true
	case "began":
		j.require(Resumption, w.attempt.before(e.Attempt), "%v begins %v after %v", e.Holder, e.Attempt, w.attempt)
		j.witness(Barrier, j.seen.opened[e.Attempt], "%v begins %v, which nobody opened", e.Holder, e.Attempt)
		j.checkStart(e, at)
		w.attempt = e.Attempt
	case "shuffled", "stepped", "finished":
		j.require(Barrier, e.Attempt == w.attempt, "%v has %s in %v, having begun %v", e.Holder, e.Kind, e.Attempt, w.attempt)
	case "restored":
		for _, o := range e.Checkpoint {
			j.require(Resumption, j.mayRestore(e, o), "%v restores %s in %v, which the round before did not save for it", e.Holder, o.Key, e.Attempt)
		}
	case "resumed":
		j.require(Milestone, e.Attempt == w.attempt, "%v resumes %v, having begun %v", e.Holder, e.Attempt, w.attempt)
		j.checkResume(e, at)
	case "fencing":
		w.known[e.Peer.Rank] = max(w.known[e.Peer.Rank], e.Peer.Incarnation)
	case "used":
		j.require(Staleness, e.Stamp == e.Attempt && !e.before(w.attempt), "%v uses a batch of %v in %v", e.Holder, e.Stamp, e.Attempt)
		j.require(Staleness, e.Peer.Incarnation >= w.known[e.Peer.Rank], "%v uses a batch of %v, knowing it to be replaced", e.Holder, e.Peer)
		j.witness(Staleness, j.seen.admitted[e.Peer], "%v uses a batch of %v, whom nobody admitted", e.Holder, e.Peer)
		j.checkStart(e, at)
		w.known[e.Peer.Rank] = max(w.known[e.Peer.Rank], e.Peer.Incarnation)
	}
}

// checkStart checks that work on e's round follows all work on the one before.
func (j *judge) checkStart(e Event, at timestamp) {
	base := j.log.base[e.Attempt]
	if e.Round == 1 || !j.require(Barrier, base != nil, "%v works on %v, and the round before was never saved", e.Holder, e.Attempt) {
		return
	}
	last := j.seen.allFinished[[2]int{base.Number, at.file}]
	j.require(Barrier, !at.time.Before(last), "%v works on %v, %v before the last rank finishes the round before", e.Holder, e.Attempt, last.Sub(at.time))
}
