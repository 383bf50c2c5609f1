// Package detector decides which workers have failed. It has no socket, clock or
// goroutine: the coordinator tells it what it observes, and asks for a verdict.
//
// A worker has failed if it is one of these:
//
//  1. Gone: its kernel has acknowledged nothing on the control connection for
//     AckTimeout. Kernels answer on time however busy their processes are,
//     so that wait grows only once the network has been seen to delay them.
//  2. Frozen: it has sent nothing for a lease, which grows with the longest
//     delay that any worker has lately shown.
//  3. Cut off: it is the more suspect end of a broken pair. A pair is broken if
//     each has reported the other unreachable for a lease, or one has for four.
//     reachability.go says which end is the more suspect.
//  4. Starved: its links are up but stuck, and the job stands still for them.
//     starvation.go has the rule.
//
// The first two waits are shorter for a worker that alone holds up a round which could do without it.
// If every worker falls silent at once, the coordinator suspects itself instead, until a new worker reaches it.
// They then get a few seconds more, unless all their connections have ended.
//
// A worker that is only slow has not failed.
// A wrong verdict replaces a healthy worker, which costs time and nothing else.
// journal/failure-detection.md has the reasons for these rules.
package detector

import (
	"time"

	"lockstep/internal/proto/wire"
)

// The reasons for which a worker has failed.
const (
	Gone   = "it stopped answering"
	Frozen = "it stopped running"
	CutOff = "it is cut off from its peers"
	// Starved is the same to a user, but for the hint at the cause.
	Starved = CutOff + " by links that deliver next to nothing"
)

// Failure is one rank's worker that should be replaced.
type Failure struct {
	Rank   wire.Rank
	Reason string
}

// Verdict is the result of applying the rules.
type Verdict struct {
	Failures []Failure
	// Doubtful has the ranks whose workers will be judged gone if their kernels stay
	// silent. It is empty if there are many, since the network is then the likelier cause.
	Doubtful []wire.Rank
	// Unheard says that all workers are silent, and that nobody has reached the coordinator since.
	Unheard bool
	// Isolated says that this has lasted too long, and that it may be the coordinator that is cut off. There are
	// then no Failures.
	Isolated bool
	// Hopeless says that links deliver nothing, and that replacing workers has not cured that.
	Hopeless bool
}

// Detector watches the worker of each rank.
type Detector struct {
	// LinkRate is the bytes a second that a worker's link carries, or zero if that is not known.
	LinkRate int64
	// Connected says that some worker's connection is still open.
	Connected bool

	now     time.Duration
	workers []worker // by rank
	// delays is of the workers' messages, and lapses of their kernels' answers.
	delays, lapses delays
	// replaced counts, by rank, the workers found cut off since the job last
	// made progress.
	replaced []int
	// reachedAt is when a worker last made a connection to the coordinator.
	reachedAt time.Duration
	// graceEnds is the end of the last commonGrace, and graced says that no worker has spoken since that began.
	graceEnds time.Duration
	graced    bool
	// outageAt is when no worker last heard the rendezvous.
	outageAt   time.Duration
	starvation starvation
}

// worker is what is known of one incarnation. The zero value is nobody.
type worker struct {
	incarnation wire.Incarnation
	// spokeAt is when its process last sent something, and ackedAt when its
	// kernel had last acknowledged all that was sent to it.
	spokeAt, ackedAt time.Duration
	delays           delays // between its own messages
	// lapse is how long retransmissions to it had gone unanswered at the last look,
	// and lapses the most that they lately had before an answer came.
	lapse  time.Duration
	lapses delays

	excused    bool
	registered bool
	missing    int // neighbours that it has no route to
	reports    []unreachableReport
	// hearsRendezvous is false before it has registered, too.
	hearsRendezvous bool
	// fewestMissing is the least that missing has been, and linkedAt when that last fell, or when it was first watched.
	fewestMissing int
	linkedAt      time.Duration

	// stuck has the neighbours to which its links were stuck at routesAt, its last report.
	stuck    []wire.Peer
	routesAt time.Duration
	// loss and relayLoss are route.Report's.
	loss, relayLoss *float64
	// delivered is the bytes that it has moved, and gained the most that those have been without the wasted ones.
	delivered, gained int64
}

// New returns a detector that watches nobody yet.
func New(ranks int, now time.Duration) *Detector {
	return &Detector{now: now, outageAt: -rejoinTime, workers: make([]worker, ranks), replaced: make([]int, ranks), starvation: newStarvation(ranks, now)}
}

// SetClock tells the detector the time.
func (d *Detector) SetClock(now time.Duration) {
	// Time for which the coordinator itself was paused does not count as a worker's silence.
	if gap := now - d.now; gap > Overdue {
		for r := range d.workers {
			w := &d.workers[r]
			w.linkedAt += gap
			w.spokeAt += gap
			w.ackedAt += gap
			for i := range w.reports {
				w.reports[i].since += gap
			}
		}
	}
	d.now = now
	d.delays.age(now, delayPeriod)
	d.lapses.age(now, delayPeriod)
}

// Watch starts to watch a rank's new worker.
func (d *Detector) Watch(p wire.Peer) {
	d.workers[p.Rank] = worker{incarnation: p.Incarnation, fewestMissing: len(d.workers), linkedAt: d.now, spokeAt: d.now, ackedAt: d.now}
}

// Excuse says whether the job needs no route to a rank's worker.
func (d *Detector) Excuse(r wire.Rank, is bool) { d.workers[r].excused = is }

// Forget stops watching a rank's worker.
func (d *Detector) Forget(r wire.Rank) { d.workers[r] = worker{} }

// Progress notes that the job has advanced, and resets the counts of replaced workers.
func (d *Detector) Progress() {
	clear(d.replaced)
	d.starvation = newStarvation(len(d.workers), d.now)
}

// Judge applies the rules, and forgets the workers that it finds failed.
// The urgent ranks, in rising order, are silent ones that a round could do without, and that are not worth the usual wait.
func (d *Detector) Judge(urgent ...wire.Rank) Verdict {
	verdict := d.judgeHeartbeats(urgent)
	if verdict.Isolated {
		return verdict
	}
	for _, f := range verdict.Failures {
		d.Forget(f.Rank)
	}
	verdict.Failures = append(verdict.Failures, d.judgeRoutes()...)
	starved, hopeless := d.judgeStarvation()
	verdict.Failures, verdict.Hopeless = append(verdict.Failures, starved...), hopeless
	return verdict
}
