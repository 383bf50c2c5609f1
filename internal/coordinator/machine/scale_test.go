package machine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// largeJob plays one round, and returns the bytes that its coordinators send. The workers come
// in any order within 2 s, one in a hundred dies, and then the coordinator does.
func largeJob(t testing.TB, ranks int) (bytes int) {
	s := newEmptyHarness(t, ranks)
	s.log.Plan.Least = ranks / 2
	ticks := 0
	tick := func() {
		s.SetClock(s.now + TickInterval)
		const ticksApart = int(control.HeartbeatInterval / TickInterval)
		for r := ticks % ticksApart; r < ranks; r += ticksApart {
			s.Message(s.ranks[r].conn, control.Up{Attempt: s.log.Attempt, Heartbeat: &control.Heartbeat{Registered: true}})
		}
		s.Tick()
		for _, action := range s.Actions {
			if send, ok := action.(Send); ok {
				encoded, _ := wire.EncodeMessage(send.Message)
				bytes += len(encoded)
			}
		}
		s.Actions, ticks = nil, ticks+1
	}
	order := rand.New(rand.NewPCG(1, 2)).Perm(ranks)
	over := func(steps int, some []int, do func(wire.Rank)) {
		for step := range steps {
			for _, r := range some[step*len(some)/steps : (step+1)*len(some)/steps] {
				do(wire.Rank(r))
			}
			tick()
		}
	}
	over(40, order, s.succeed)
	over(5, order[:ranks/100], s.die)
	over(5, order[:ranks/100], s.succeed)
	old := s
	s = s.takeOver()
	over(20, order, func(r wire.Rank) { s.reconnect(Conn(r+1), r, old.ranks[r].incarnation) })
	over(20, order, func(r wire.Rank) { s.finish(Conn(r + 1)) })
	if s.saving == nil {
		t.Fatal("the round was not finished")
	}
	return bytes
}

// Each worker must hear of each death, and that is all that may grow.
func TestWhatAWorkerIsSentHardlyGrowsWithTheRanks(t *testing.T) {
	const few, many = 500, 2000
	if small, large := largeJob(t, few)/few, largeJob(t, many)/many; large > 2*small {
		t.Errorf("each of %d workers is sent %d bytes, and each of %d is sent %d", few, small, many, large)
	}
}

// Workers are replaced one after another, and each replacement is news to all. Nobody may miss one, or go without a heartbeat.
func TestThousandsOfWorkersHearOfReplacementsTogether(t *testing.T) {
	const ranks, replaced, ticksApart = 4000, 16, int(control.HeartbeatInterval / TickInterval)
	s := newEmptyHarness(t, ranks)
	for r := range wire.Rank(ranks) {
		s.succeed(r)
	}
	s.Tick()
	listener := s.ranks[ranks-1].conn
	var heard []wire.Peer
	messages, heardAt := 0, s.now
	for tick := range replaced + ticksApart {
		s.SetClock(s.now + TickInterval)
		s.Actions = nil
		if tick < replaced {
			s.die(wire.Rank(tick))
			s.succeed(wire.Rank(tick))
		}
		s.Tick()
		for _, action := range s.Actions {
			if send, ok := action.(Send); ok && send.To == listener && send.Message.Revocations == nil {
				messages, heardAt, heard = messages+1, s.now, append(heard, send.Message.Changes...)
			}
		}
		if s.now-heardAt >= control.HeartbeatInterval {
			t.Fatalf("no heartbeat for %v", s.now-heardAt)
		}
	}
	if most := replaced/ticksApart + 2; len(heard) != replaced || messages > most {
		t.Errorf("a worker heard of %d replacements in %d messages, want %d in at most %d", len(heard), messages, replaced, most)
	}
}

func BenchmarkALargeJob(b *testing.B) {
	for _, ranks := range []int{1000, 2000, 4000, 8000} {
		b.Run(fmt.Sprint(ranks), func(b *testing.B) {
			var bytes int
			for b.Loop() {
				bytes = largeJob(b, ranks)
			}
			b.ReportMetric(float64(bytes/ranks), "B/rank")
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*ranks), "µs/rank")
		})
	}
}
