package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/exchange"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// These count, among a world's events, what became of calls.
const (
	secondCopyWon    event.Kind = "second copy won"
	secondCopyLost   event.Kind = "second copy lost"
	handlerCancelled event.Kind = "handler cancelled"
	handledTwice     event.Kind = "request handled twice by one worker"
	successorReplied event.Kind = "reply from a successor"
)

func TestSeedsWithCallsAndSecondCopies(t *testing.T) {
	runSeeds(t, withCalls, secondCopyWon, secondCopyLost, handlerCancelled, handledTwice, successorReplied, event.Closed, resized)
}

func withCalls(seed uint64) setup {
	return setup{func(w *world) program {
		w.calls = true
		return pick(w, newRing, newRing, newChores)(w)
	}, min(ranksOf(seed), mostElasticRanks), int(seed/27%2) * sparesOf(seed)}
}

// lateAfter is when a question that is not patient is asked of one more rank.
const lateAfter = 500 * time.Millisecond

// asker is a step that serves calls throughout, and needs the answers to some questions before it goes on with another step.
type asker struct {
	step
	v         *worker
	questions []*question
	handled   map[uint64]bool // by the request's sum
}

type question struct {
	request []byte
	// A patient question is asked of one rank only, so the job ends only if that call survives all faults.
	patient bool
	calls   []exchange.CallID
	first   wire.Peer // as it was known when it was asked
	askedAt time.Duration
}

func newAsker(v *worker, then step) *asker {
	w, a := v.w, &asker{step: then, v: v, handled: map[uint64]bool{}}
	for n := range min(v.m.Ranks-1, 1) * w.rng.IntN(12) {
		q := &question{patient: !w.config.Elastic && pick(w, true, false)}
		q.request = append(fmt.Append(nil, v.self, v.start.Attempt, n), noise[:pick(w, batchSizes...)]...)
		q.first.Rank = wire.Rank((int(v.rank) + 1 + w.rng.IntN(v.m.Ranks-1)) % v.m.Ranks)
		q.first.Incarnation = v.known[q.first.Rank]
		a.ask(q, q.first.Rank)
		a.questions = append(a.questions, q)
	}
	v.m.Serve()
	return a
}

func (a *asker) ask(q *question, to wire.Rank) {
	q.calls, q.askedAt = append(q.calls, a.v.m.Call(to, q.request, exchange.Sum(q.request))), a.v.w.now
}

func replyTo(request []byte) []byte {
	sum := exchange.Sum(request)
	return noise[sum%uint64(len(noise)/2):][:batchSizes[sum>>32%uint64(len(batchSizes))]]
}

func (a *asker) advance() bool { return len(a.questions) == 0 && a.step.advance() }

func (a *asker) tick() {
	v, w := a.v, a.v.w
	for _, q := range slices.Clone(a.questions) {
		if q.patient || w.now-q.askedAt < lateAfter {
			continue
		}
		if next := (q.calls[len(q.calls)-1].To + 1) % wire.Rank(v.m.Ranks); next != v.rank {
			a.ask(q, next)
		} else {
			a.settle(q) // The rank does the work itself.
		}
	}
	if w.now < faultsEndAt && w.rng.IntN(10) == 0 {
		v.m.Lost(wire.Rank(w.rng.IntN(v.m.Ranks))) // Hints may be wrong, and most losses have none.
	}
	a.step.tick()
}

func (a *asker) settle(q *question) {
	for _, id := range q.calls {
		a.v.m.Cancel(id)
	}
	a.questions = slices.DeleteFunc(a.questions, func(other *question) bool { return other == q })
}

// carryOut takes the calls' part of the machine's effects.
func (a *asker) carryOut(e exchange.Effects) {
	for _, r := range e.Requests {
		a.handle(r)
	}
	a.v.w.seen[handlerCancelled] += len(e.Cancelled) // They answer all the same.
	for _, r := range e.Replies {
		a.take(r)
	}
}

func (a *asker) handle(r *exchange.Request) {
	v, w, sum := a.v, a.v.w, exchange.Sum(r.Data)
	if v.checkFresh(r.Data); a.handled[sum] {
		w.seen[handledTwice]++
	}
	a.handled[sum] = true
	w.after(w.upTo(pick(w, time.Millisecond, 100*time.Millisecond, 2*lateAfter)), func() {
		v.run(func() {
			reply := replyTo(r.Data)
			v.m.Answer(r, reply, exchange.Sum(reply))
			v.flush()
		})
	})
}

func (a *asker) take(r exchange.Reply) {
	w, server := a.v.w, a.v.checkFresh(r.Data)
	i := slices.IndexFunc(a.questions, func(q *question) bool { return slices.Contains(q.calls, r.CallID) })
	if i < 0 || !bytes.Equal(r.Data, replyTo(a.questions[i].request)) {
		w.violate("promise 1: %v got a reply to no open call, or to another request, from %v", a.v.self, server)
		return
	}
	switch q := a.questions[i]; {
	case server.Rank != q.first.Rank:
		w.seen[secondCopyWon]++
	case len(q.calls) > 1:
		w.seen[secondCopyLost]++
	case server != q.first && q.first.Incarnation != 0:
		w.seen[successorReplied]++
	}
	a.settle(a.questions[i])
}
