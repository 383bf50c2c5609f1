package exchange

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
)

var (
	attempt = wire.Attempt{Round: 2, Number: 1}
	zero    = wire.Peer{Rank: 0, Incarnation: 10}
	one     = wire.Peer{Rank: 1, Incarnation: 11}
	newer   = wire.Peer{Rank: 1, Incarnation: 12}
)

// opened returns a machine in the attempt's first operation.
func opened(self wire.Peer, ranks int, from ...wire.Rank) *Machine {
	m := NewMachine(Config{Job: 7, Self: self, Ranks: ranks, Window: 64 << 10, ReceiveBuffer: 1 << 20, ReplayBuffer: 1 << 30})
	m.Meet(zero)
	m.Begin(attempt)
	m.Open(from)
	return m
}

func send(m *Machine, last bool, batches ...[]byte) {
	for i, b := range batches {
		m.Send(zero.Rank, b, Sum(b), last && i == len(batches)-1)
	}
}

// settle carries frames until there are none, and returns how many it carried.
func settle(machines ...*Machine) (carried int) {
	for before := -1; carried > before; {
		before = carried
		for _, from := range machines {
			from.Flush()
			frames := from.Frames
			from.Frames = nil
			for _, f := range frames {
				carried++
				if i := slices.IndexFunc(machines, func(m *Machine) bool { return m.Self == f.To }); i >= 0 {
					machines[i].Receive(f, Sum(f.Payload))
				}
			}
		}
	}
	return carried
}

func accepted(m *Machine) string {
	var all []byte
	for _, b := range m.Batches {
		all = append(all, b.Data...)
	}
	return string(all)
}

func TestAMachineAcceptsOnlyThisJobThisAttemptAndThisHolder(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*wire.Frame)
		want   string
	}{
		"as sent":               {func(*wire.Frame) {}, "a"},
		"another job":           {func(f *wire.Frame) { f.Job++ }, ""},
		"an older round":        {func(f *wire.Frame) { f.Attempt.Round-- }, ""},
		"an older attempt":      {func(f *wire.Frame) { f.Attempt.Number-- }, ""},
		"a later round":         {func(f *wire.Frame) { f.Attempt.Round++ }, ""},
		"a replaced sender":     {func(f *wire.Frame) { f.From = one }, ""},
		"for our predecessor":   {func(f *wire.Frame) { f.To.Incarnation-- }, ""},
		"from no rank":          {func(f *wire.Frame) { f.From.Rank = 2 }, ""},
		"altered along the way": {func(f *wire.Frame) { f.Payload = []byte("b") }, ""},
	} {
		receiver, sender := opened(zero, 2, 1), opened(newer, 2)
		receiver.Meet(newer)
		send(sender, true, []byte("a"))
		sender.Flush()
		test.change(&sender.Frames[0])
		settle(sender, receiver)
		if accepted(receiver) != test.want {
			t.Errorf("%s: took %q", name, accepted(receiver))
		}
	}
}

func TestAReplacementContinuesOnlyTheSameStream(t *testing.T) {
	for again, same := range map[string]bool{"abc": true, "ab": true, "axc": false, "ax": false, "a": false} {
		receiver, first, second := opened(zero, 2, 1), opened(one, 2), opened(newer, 2)
		send(first, false, []byte("a"), []byte("b"))
		settle(first, receiver)
		send(second, true, bytes.Split([]byte(again), nil)...)
		settle(second, receiver)
		switch failure := receiver.Failed(); {
		case same && (failure != nil || receiver.Expecting() || accepted(receiver) != again):
			t.Errorf("%s: took %q, with failure %v", again, accepted(receiver), failure)
		case !same && (failure == nil || !failure.Diverged || accepted(receiver) != "ab"):
			t.Errorf("%s after ab: took %q, with failure %v", again, accepted(receiver), failure)
		}
	}
}

// skipping returns a replacement of rank 1 that leaves out what its predecessor has done.
func skipping(done wire.Streams) *Machine {
	m := NewMachine(opened(newer, 2).Config)
	m.Meet(zero)
	m.Begin(attempt)
	m.Repeat()
	m.Skip(done)
	return m
}

func TestAReplacementThatSkipsGoesOnWithItsPredecessorsTotals(t *testing.T) {
	receiver, first := opened(zero, 2, 1), opened(one, 2)
	send(first, true, []byte("a"))
	settle(first, receiver)
	second := skipping(first.Streams())
	receiver.Open([]wire.Rank{1})
	second.Open(nil)
	send(second, true, []byte("b"))
	settle(second, receiver)
	sent, received := second.Streams(), receiver.Streams()
	if accepted(receiver) != "ab" || receiver.Expecting() || sent.Ops != 2 || sent.Sent != received.Received || second.Failed() != nil {
		t.Errorf("took %q, with %+v at the sender and %+v at the receiver", accepted(receiver), sent, received)
	}
}

func TestAnAttemptFailsOnlyIfAStreamThatWasSkippedIsNeeded(t *testing.T) {
	for op, fails := range map[int]bool{1: true, 2: true, 3: false} {
		receiver, second := opened(zero, 2), skipping(wire.Streams{Ops: 2})
		receiver.Begin(attempt)
		receiver.Meet(newer)
		for range op - 1 {
			receiver.Open(nil)
		}
		receiver.Open([]wire.Rank{1})
		receiver.Lost(1)
		settle(receiver, second)
		if failure := second.Failed(); (failure != nil) != fails || fails && failure.Diverged || !receiver.Expecting() {
			t.Errorf("asked for operation %d, the replacement has the failure %v", op, failure)
		}
	}
}

func TestAfterALossOnlyAReplacementProbesFarAhead(t *testing.T) {
	for _, replacement := range []bool{false, true} {
		m := opened(zero, 2)
		m.Meet(one)
		if replacement {
			m.Repeat()
		}
		m.Lost(1)
		for ahead := 1; ahead <= hintedOpsAhead+5; ahead++ {
			m.Open([]wire.Rank{1})
			if probed := settle(m) > 0; probed != (replacement || ahead <= hintedOpsAhead) {
				t.Errorf("%d operations after the loss, probed: %t, as a replacement: %t", ahead, probed, replacement)
			}
		}
	}
}

func TestASmallMessageIsOneFrame(t *testing.T) {
	receiver, sender := opened(zero, 2, 1), opened(one, 2)
	send(sender, true, []byte("a"))
	if frames := settle(sender, receiver); frames != 1 || receiver.Expecting() {
		t.Errorf("%d frames, and still expecting: %v", frames, receiver.Expecting())
	}
}

func TestAPairWithOneBatchCostsAboutOneFrame(t *testing.T) {
	const ranks, size = 40, 58_000
	var machines []*Machine
	for r := range wire.Rank(ranks) {
		m := NewMachine(Config{
			Job: 7, Self: wire.Peer{Rank: r, Incarnation: 1}, Ranks: ranks,
			Window: 1 << 20, ReceiveBuffer: ranks * 128 << 10, ReplayBuffer: 1 << 30,
		})
		m.Begin(attempt)
		var others []wire.Rank
		for i := range wire.Rank(ranks - 1) {
			others = append(others, (r+1+i)%ranks)
		}
		m.Open(others)
		for _, to := range others {
			m.Meet(wire.Peer{Rank: to, Incarnation: 1})
			m.Send(to, make([]byte, size), Sum(make([]byte, size)), true)
		}
		machines = append(machines, m)
	}
	if frames, pairs := settle(machines...), ranks*(ranks-1); frames > pairs*5/4 || slices.ContainsFunc(machines, (*Machine).Expecting) {
		t.Errorf("%d frames for %d pairs, or some stream has not ended", frames, pairs)
	}
}

func TestAWindowBoundsWhatIsInFlightAndOneSilentReceiverDoesNotCloseIt(t *testing.T) {
	p := pacer{window: 400}
	var markers []uint32
	for p.hasRoom() {
		if marker := p.send(50, 0); marker != 0 {
			markers = append(markers, marker)
		}
	}
	if p.sent != 400 || len(markers) != markersPerWindow {
		t.Fatalf("it sent %d bytes with %d markers", p.sent, len(markers))
	}
	p.echoed(markers[1], 0)
	if p.acked != 200 {
		t.Errorf("the second marker acknowledged %d bytes", p.acked)
	}
	p.tick(2 * minEchoTimeout)
	if p.acked != 400 {
		t.Errorf("after the timeout %d bytes are acknowledged", p.acked)
	}
}

func TestFramesThatWillNeverBeEchoedDoNotKeepTheWindowClosed(t *testing.T) {
	for name, event := range map[string]func(*Machine){
		"a replacement": func(m *Machine) { m.Meet(wire.Peer{Rank: zero.Rank, Incarnation: 20}) },
		"a new attempt": func(m *Machine) { m.Begin(wire.Attempt{Round: attempt.Round, Number: attempt.Number + 1}) },
	} {
		m := opened(one, 2)
		for m.out.pacer.hasRoom() {
			m.out.pacer.send(1000, 0)
		}
		if event(m); !m.out.pacer.hasRoom() {
			t.Errorf("after %s the window is still closed", name)
		}
	}
}

func TestARotationGoesRoundEveryRankColumnByColumn(t *testing.T) {
	for grid, want := range map[bool][]wire.Rank{false: {5, 6, 7, 0, 1, 2, 3, 4}, true: {5, 2, 3, 6, 0, 4, 7, 1}} {
		s := newRotation(4, route.NewTopology(8, grid))
		var got []wire.Rank
		for r := range wire.Rank(8) {
			s.add(r)
		}
		for s.size > 0 {
			got = append(got, s.take())
		}
		if !slices.Equal(got, want) {
			t.Errorf("with grid=%v the order is %v", grid, got)
		}
	}
}

func TestAReceiverThatReadsNothingHoldsNoMoreThanItsBuffer(t *testing.T) {
	const ranks, batches = 200, 10
	var from []wire.Rank
	machines := []*Machine{nil}
	batch := make([]byte, 50_000)
	for r := wire.Rank(1); r < ranks; r++ {
		m := opened(wire.Peer{Rank: r, Incarnation: 20}, ranks)
		send(m, true, slices.Repeat([][]byte{batch}, batches)...)
		from, machines = append(from, r), append(machines, m)
	}
	receiver := opened(zero, ranks, from...)
	machines[0] = receiver
	total := 0
	for receiver.Expecting() {
		settle(machines...)
		held := len(receiver.Batches)
		if held == 0 || int64((held-1)*len(batch)) > receiver.ReceiveBuffer {
			t.Fatalf("it holds %d batches", held)
		}
		for range held {
			receiver.Release(len(batch))
		}
		total, receiver.Batches = total+held, nil
	}
	if total != (ranks-1)*batches {
		t.Errorf("it took %d batches", total)
	}
}

func TestEveryTreeReachesEveryRankInOrder(t *testing.T) {
	for ranks := 1; ranks < 70; ranks++ {
		root := wire.Rank(ranks / 3)
		next := root
		var walk func(wire.Rank, []wire.Rank)
		walk = func(r wire.Rank, from []wire.Rank) {
			parent, children := tree(r, root, ranks)
			if r != next%wire.Rank(ranks) || !slices.Equal(parent, from) {
				t.Fatalf("of %d ranks, reached %d from %v; its parent is %v", ranks, r, from, parent)
			}
			next++
			for _, c := range children {
				walk(c, []wire.Rank{r})
			}
		}
		walk(root, nil)
		if int(next-root) != ranks {
			t.Fatalf("reached %d of %d ranks", next-root, ranks)
		}
	}
}

// FuzzReceive lets a peer say anything at all to a rank in mid-exchange.
func FuzzReceive(f *testing.F) {
	f.Add([]byte{1, 1, 0, 0, 4, 9, 0, 0, 0, 2, 6, 1, 3, 0, 3, 4, 0, 0, 1, 'a'})
	f.Fuzz(func(_ *testing.T, script []byte) {
		m := opened(one, 2, 0)
		m.out.replay.limit = 1 << 10
		for len(script) >= 5 {
			n := min(5+int(script[4]%16), len(script))
			// Data fills every slot, so with another kind it can be any frame.
			frame := wire.DataFrame{
				Flags: wire.Flags(script[1]), Seq: uint32(int8(script[2])), Marker: uint32(int8(script[3])),
				Digest: mix(0, Sum(script[5:n])), Batch: script[5:n],
			}.Frame().Addressed(m.Job, zero, one)
			frame.Kind, frame.Attempt, frame.Op = wire.Kind(script[0]%5), attempt, 1+uint32(script[0]>>7)
			if m.MakeRoom(400) {
				send(m, false, make([]byte, 400))
			}
			m.Receive(frame, Sum(frame.Payload))
			m.Tick(m.now + 3*TickEvery)
			m.Flush()
			script = script[n:]
		}
	})
}

func TestASenderWaitsForItsLinkButNotForOneSlowPeer(t *testing.T) {
	m, batch := opened(one, 4), make([]byte, 1<<20)
	for _, to := range []wire.Rank{2, 2, 2, 0, 3} {
		if !m.MakeRoom(len(batch)) {
			t.Fatalf("no room for a batch to rank %d", to)
		}
		m.Send(to, batch, Sum(batch), false)
	}
	if m.MakeRoom(len(batch)) {
		t.Error("there is room although every receiver has batches waiting")
	}
	settle(m, opened(zero, 4, 1))
	if !m.MakeRoom(len(batch)) {
		t.Error("there is no room although one of them has taken all of its own")
	}
}

// BenchmarkStream is the protocol's own cost for each batch of a long stream, at
// both ends, with its offers, grants and echoes.
func BenchmarkStream(b *testing.B) {
	receiver, sender := opened(zero, 2, 1), opened(one, 2)
	sender.out.replay.limit = 1 << 20
	batch := make([]byte, 16<<10)
	carry := func(from, to *Machine) {
		from.Flush()
		for _, f := range from.Frames {
			to.Receive(f, 1)
		}
		from.Frames = from.Frames[:0]
	}
	b.ReportAllocs()
	for b.Loop() {
		if !sender.MakeRoom(len(batch)) {
			b.Fatal("the stream has stalled")
		}
		sender.Send(zero.Rank, batch, 1, false)
		for len(receiver.Batches) == 0 {
			carry(sender, receiver)
			carry(receiver, sender)
		}
		receiver.Release(len(batch))
		receiver.Batches = receiver.Batches[:0]
	}
}

// sixRanks returns rank 0, which expects a stream from each of the others, and those.
func sixRanks() (*Machine, []*Machine) {
	var others []*Machine
	m := opened(zero, 6, 1, 2, 3, 4, 5)
	for r := range wire.Rank(5) {
		others = append(others, opened(wire.Peer{Rank: r + 1, Incarnation: 20}, 6, 0))
		m.Meet(others[r].Self)
	}
	return m, others
}

func TestARankWaitsForTheLastFewOfItsSenders(t *testing.T) {
	m, others := sixRanks()
	for i, sender := range others {
		if got := m.IsWaiting(); got != (len(others)-i <= wire.Few(6)) {
			t.Errorf("after %d streams, waiting is %v", i, got)
		}
		sender.End(zero.Rank)
		settle(sender, m)
	}
	if m.IsWaiting() {
		t.Error("in the end it waits")
	}
}

func TestARankThatHasMuchToSendWaitsForNobody(t *testing.T) {
	m, others := sixRanks()
	for _, sender := range others[1:] {
		sender.End(zero.Rank)
		settle(sender, m)
	}
	if m.Cork(); m.IsWaiting() {
		t.Error("it waits while it makes its batches")
	}
	m.Uncork()
	batch := make([]byte, 1<<18)
	for _, receiver := range others {
		m.Send(receiver.Self.Rank, batch, Sum(batch), true)
	}
	if m.IsWaiting() {
		t.Error("it waits while it has batches for everybody")
	}
	if settle(append(others, m)...); !m.IsWaiting() {
		t.Error("having sent them, it does not wait")
	}
}

func TestARankWithAFullReplayBufferWaitsForTheReceiverThatFillsIt(t *testing.T) {
	m, _ := sixRanks()
	m.out.replay.limit = 1 << 10
	batch := make([]byte, 600)
	m.Cork()
	m.Send(3, batch, Sum(batch), false)
	if m.MakeRoom(len(batch)) || !m.IsWaiting() {
		t.Error("it has room, or does not wait")
	}
}

// passTime lets the machines' timers run, and carries their frames.
func passTime(d time.Duration, machines ...*Machine) {
	for range d / TickEvery {
		for _, m := range machines {
			m.Tick(m.now + TickEvery)
		}
		settle(machines...)
	}
}

func TestAnAttemptFailsOnlyIfAStreamThatIsAwaitedCanNeverCome(t *testing.T) {
	for name, test := range map[string]struct {
		do    func(sender *Machine)
		fails bool
	}{
		"the sender is late":         {func(*Machine) {}, false},
		"it has ended its sends":     {(*Machine).EndSends, true},
		"it is in a later operation": {func(m *Machine) { m.Open(nil) }, true},
		"it has changed its batch":   {func(m *Machine) { m.Send(zero.Rank, []byte("b"), Sum([]byte("a")), true) }, true},
	} {
		receiver, sender := opened(zero, 2, 1), opened(one, 2)
		receiver.Meet(one)
		test.do(sender)
		if passTime(disagreementGrace-TickEvery, receiver, sender); cmp.Or(receiver.Failed(), sender.Failed()) != nil {
			t.Errorf("%s: the coordinator had no time to name the ranks' calls", name)
		}
		passTime(disagreementGrace, receiver, sender)
		if failure := cmp.Or(receiver.Failed(), sender.Failed()); (failure != nil) != test.fails || test.fails && !failure.Diverged {
			t.Errorf("%s: the failure is %v", name, failure)
		}
	}
}

// runMany has the sender end one stream in each of many operations, with these batches in it.
func runMany(t *testing.T, sender, receiver *Machine, batches ...[]byte) {
	t.Helper()
	for range 2000 {
		for waited := 0; !sender.MakeRoomForStreams() || len(batches) > 0 && !sender.MakeRoom(1); waited++ {
			if passTime(stallTimeout, sender, receiver); waited > 3 {
				t.Fatal("the sender is blocked for good")
			}
		}
		sender.Open(nil)
		receiver.Open([]wire.Rank{1})
		send(sender, true, batches...)
		sender.End(zero.Rank)
		if settle(sender, receiver); receiver.Expecting() || sender.Failed() != nil {
			t.Fatalf("a stream has not ended: %v", sender.Failed())
		}
	}
}

func TestASenderRemembersNoMoreStreamsThanItsReplayBufferHolds(t *testing.T) {
	for _, batches := range [][][]byte{nil, {{1}}} {
		receiver, sender := opened(zero, 2), opened(one, 2)
		sender.out.replay.limit = 100 * streamCost
		runMany(t, sender, receiver, batches...)
		if n := len(sender.out.streams[0]); n > 101+2*freeStreamsPerRank {
			t.Errorf("it remembers %d streams of %d batches", n, len(batches))
		}

		late := wire.GrantFrame{Flags: wire.AckRequest}.Frame().Addressed(sender.Job, zero, one)
		late.Attempt, late.Op = attempt, 2
		sender.Receive(late, 0)
		if passTime(2*disagreementGrace, sender); sender.Failed() != nil {
			t.Errorf("a probe that was overtaken failed the attempt: %v", sender.Failed())
		}

		replacement := opened(wire.Peer{Rank: 0, Incarnation: 13}, 2)
		replacement.Meet(one)
		replacement.Open([]wire.Rank{1})
		if passTime(2*stallTimeout, sender, replacement); sender.Failed() == nil || sender.Failed().Diverged {
			t.Errorf("a replacement needs a stream that was forgotten, and the failure is %v", sender.Failed())
		}
	}
}

func TestALargeBatchDoesNotWaitForEverForEarlierStreamsToBeForgotten(t *testing.T) {
	receiver, sender := opened(zero, 2), opened(one, 2)
	runMany(t, sender, receiver)
	sender.out.replay.limit = 1 << 20
	sender.Open(nil)
	receiver.Open([]wire.Rank{1})
	send(sender, false, []byte("a"))
	if sender.MakeRoom(2 << 20) {
		t.Fatal("there is room")
	}
	if passTime(2*stallTimeout, sender, receiver); !sender.MakeRoom(2 << 20) {
		t.Error("there is still no room")
	}
}
