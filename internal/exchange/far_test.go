package exchange

import (
	"slices"
	"testing"

	"lockstep/internal/proto/wire"
)

func TestNoWindowHoldsBackCallsToAFarRank(t *testing.T) {
	const calls = 50
	m := servingJob(2)[0]
	for range calls {
		call(m, 1, make([]byte, m.Window/4))
	}
	if m.Flush(); len(m.Frames) >= calls/2 {
		t.Fatalf("%d requests have left for a rank that is near", len(m.Frames))
	}
	m.SetFar([]bool{false, true})
	if m.Flush(); len(m.Frames) != calls || m.Frames[calls-1].Flags.Has(wire.AckRequest) {
		t.Errorf("%d have left, the last with the flags %v", len(m.Frames), m.Frames[len(m.Frames)-1].Flags)
	}
}

func TestAFarStreamNeedsNoEchoAndKeepsToItsReceiversMemory(t *testing.T) {
	const batches, size = 200, 20_000
	sender, receiver := opened(one, 2), opened(zero, 2, one.Rank)
	sender.SetFar([]bool{true, false})
	receiver.SetFar([]bool{false, true})
	send(sender, true, slices.Repeat([][]byte{make([]byte, size)}, batches)...)
	for taken := 0; taken < batches; {
		settle(sender, receiver)
		held := len(receiver.Batches)
		if held == 0 || int64(held*size) > receiver.ReceiveBuffer || sender.out.pacer.sent > 0 {
			t.Fatalf("the receiver holds %d batches, and the pacer has counted %d bytes", held, sender.out.pacer.sent)
		}
		for range held {
			receiver.Release(size)
		}
		taken, receiver.Batches = taken+held, nil
	}
}

func TestAFarRankIsAskedAboutLateButAtOnceAfterALoss(t *testing.T) {
	m := opened(zero, 2, one.Rank)
	m.Meet(one)
	m.SetFar([]bool{false, true})
	call(m, 1, []byte("a"))
	m.Frames = nil
	m.Tick(farPatience - TickEvery)
	if m.Flush(); len(m.Frames) > 0 {
		t.Errorf("it has sent %v", m.Frames)
	}
	m.Lost(1)
	if m.Flush(); len(m.Frames) != 2 {
		t.Errorf("after a loss it has sent %v, and not a Query and a probe", m.Frames)
	}
}

func TestFarRanksAreCountedButForSome(t *testing.T) {
	x := &Exchange{m: servingJob(4)[0]}
	x.m.SetFar([]bool{true, true, true, false})
	if all, others := x.Far(nil), x.Far([]wire.Rank{2, 3}); all != 2 || others != 1 {
		t.Errorf("%d are far, and %d without two", all, others)
	}
}
