package exchange

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

func call(m *Machine, to wire.Rank, request []byte) CallID { return m.Call(to, request, Sum(request)) }

// echoAll answers each request with itself, and returns how many there were.
func echoAll(m *Machine) int {
	requests := m.Requests
	m.Requests = nil
	for _, r := range requests {
		m.Answer(r, r.Data, Sum(r.Data))
	}
	return len(requests)
}

// servingJob returns ranks that know each other, and serve.
func servingJob(ranks int) (machines []*Machine) {
	peer := func(r wire.Rank) wire.Peer {
		return wire.Peer{Rank: r, Incarnation: zero.Incarnation + wire.Incarnation(r)}
	}
	for r := range wire.Rank(ranks) {
		m := opened(peer(r), ranks)
		for other := range wire.Rank(ranks) {
			m.Meet(peer(other))
		}
		m.Serve()
		machines = append(machines, m)
	}
	return machines
}

// converse carries frames and answers requests until there are none.
func converse(machines ...*Machine) (frames, handled int) {
	for before := -1; frames+handled > before; {
		before = frames + handled
		frames += settle(machines...)
		for _, m := range machines {
			handled += echoAll(m)
		}
	}
	return frames, handled
}

func TestACallerTakesOnlyAReplyOfThisJobThisAttemptAndThisHolder(t *testing.T) {
	for name, change := range map[string]func(*wire.Frame){
		"as sent":           func(*wire.Frame) {},
		"another job":       func(f *wire.Frame) { f.Job++ },
		"an older round":    func(f *wire.Frame) { f.Attempt.Round-- },
		"an older attempt":  func(f *wire.Frame) { f.Attempt.Number-- },
		"a later round":     func(f *wire.Frame) { f.Attempt.Round++ },
		"a replaced server": func(f *wire.Frame) { f.From.Incarnation-- },
		"our predecessor's": func(f *wire.Frame) { f.To.Incarnation-- },
		"changed":           func(f *wire.Frame) { f.Payload = []byte("b") },
	} {
		job := servingJob(2)
		caller, server := job[0], job[1]
		caller.Audit = true
		call(caller, 1, []byte("a"))
		settle(job...)
		echoAll(server)
		change(&server.Frames[0])
		settle(job...)
		used := slices.ContainsFunc(caller.Events, func(e event.Event) bool { return e.Kind == event.Used })
		if taken := len(caller.Replies) > 0; taken != (name == "as sent") || used != taken || (caller.Failed() != nil) != (name == "changed") {
			t.Errorf("%s: the replies are %v, the events %v, and the failure %v", name, caller.Replies, caller.Events, caller.Failed())
		}
	}
}

func TestAReplacedCallersRequestsAreDroppedOrCancelled(t *testing.T) {
	for _, serving := range []bool{false, true} {
		server, caller := opened(zero, 2), opened(one, 2)
		call(caller, 0, []byte("a"))
		settle(caller, server)
		if serving {
			server.Serve()
		}
		server.Meet(newer)
		server.Serve()
		if (len(server.Requests) > 0) != serving || !slices.Equal(server.Requests, server.Cancelled) {
			t.Errorf("serving=%t: %d requests, and %d cancelled", serving, len(server.Requests), len(server.Cancelled))
		}
		successor := opened(newer, 2)
		call(successor, 0, []byte("b")) // which has the same number
		if converse(successor, server); len(successor.Replies) != 1 || string(successor.Replies[0].Data) != "b" {
			t.Errorf("serving=%t: the successor got %v", serving, successor.Replies)
		}
	}
}

func TestACallIsAboutOneFrameEachWay(t *testing.T) {
	const ranks = 100
	job := servingJob(ranks)
	for from, m := range job {
		for offset := 1; offset < ranks; offset++ {
			call(m, wire.Rank((from+offset)%ranks), make([]byte, 1000))
		}
	}
	if frames, handled := converse(job...); handled != ranks*(ranks-1) || frames > handled*22/10 {
		t.Errorf("%d calls took %d frames", handled, frames)
	}
}

func TestRequestsForALaterRoundWaitOrAreAskedForAgainWithoutATimer(t *testing.T) {
	const calls = 50
	job := servingJob(2)
	caller, server := job[0], job[1]
	caller.Begin(attempt.Next())
	for range calls {
		call(caller, 1, make([]byte, server.ReceiveBuffer/10))
	}
	settle(job...)
	caller.Lost(1)
	if frames, handled := converse(job...); frames != 1 || handled > 0 || server.server.waiting > server.ReceiveBuffer {
		t.Errorf("before the round, a Query led to %d frames, %d requests were handled, and %d bytes wait", frames, handled, server.server.waiting)
	}
	server.Begin(attempt.Next())
	server.Serve()
	if _, handled := converse(job...); handled != calls || len(caller.Replies) != calls || server.server.waiting != 0 {
		t.Errorf("%d requests were handled, and %d replies came", handled, len(caller.Replies))
	}
}

func TestOnlyWhatWasLostIsSentAgain(t *testing.T) {
	for lost, want := range map[string]int{"nothing": 1, "request": 1, "reply": 2} {
		job := servingJob(2)
		caller, server := job[0], job[1]
		if call(caller, 1, []byte("a")); lost == "request" {
			caller.Frames = nil
		}
		settle(job...)
		first := echoAll(server)
		if lost == "reply" {
			server.Frames = nil
		}
		for range 3 {
			caller.Lost(1)
		}
		_, again := converse(job...)
		if sent := int64(caller.lanes.to[1].sent) / cost(1); first+again != want || len(caller.Replies) != 1 || sent > 2 || (sent == 1) != (lost == "nothing") {
			t.Errorf("with the loss of %s, the request was sent %d times, handled %d and answered %d", lost, sent, first+again, len(caller.Replies))
		}
		if server.server.callers[0].known != nil {
			t.Errorf("with the loss of %s, the server keeps the call", lost)
		}
	}
}

func TestALostCancelIsMadeUpFor(t *testing.T) {
	job := servingJob(2)
	caller, server := job[0], job[1]
	id := call(caller, 1, []byte("a"))
	call(caller, 1, []byte("b"))
	settle(job...)
	caller.Cancel(id)
	caller.Frames = nil
	caller.Lost(1)
	if settle(job...); !slices.Equal(server.Cancelled, server.Requests[:1]) {
		t.Errorf("of %v, %v are cancelled", server.Requests, server.Cancelled)
	}
}

func TestDeadServersDoNotHoldUpOthersAndTheirCallsCanBeWithdrawn(t *testing.T) {
	const calls, size = 100, 4 << 10
	for dead, ticks := range map[int]int{1: 0, 8: 4} {
		job := servingJob(dead + 2)
		caller, healthy := job[0], job[dead+1]
		caller.out.pacer.rtt = rttEstimate(time.Minute) // so that no marker is overdue
		var ids []CallID
		for to := 1; to < len(job); to++ {
			for range calls {
				ids = append(ids, call(caller, wire.Rank(to), make([]byte, size)))
			}
			converse(caller, healthy)
		}
		for tick := range ticks {
			caller.Tick(time.Duration(tick+1) * TickEvery)
			converse(caller, healthy)
		}
		for _, id := range ids {
			caller.Cancel(id)
		}
		if sent := caller.lanes.to[1].sent; len(caller.Replies) != calls || caller.lanes.queued > 0 || sent > caller.lanes.share()+uint64(cost(size)) {
			t.Errorf("with %d dead, %d replies came, %d bytes went to one of the dead, and %d requests are kept", dead, len(caller.Replies), sent, caller.lanes.queued)
		}
	}
}

func TestHandlersThatBlockCostFewFrames(t *testing.T) {
	const ranks, ticks = 200, 100
	job := servingJob(ranks)
	for to := 1; to < ranks; to++ {
		call(job[0], wire.Rank(to), nil)
	}
	settle(job...)
	for tick := range ticks {
		job[0].Tick(time.Duration(tick) * TickEvery)
		if frames := settle(job...); frames > 1 {
			t.Fatalf("%d frames in tick %d", frames, tick)
		}
	}
}

func TestAJobAsksNoMoreQuestionsForHavingMoreRanksThatWait(t *testing.T) {
	const seconds, mostPerSecond = 100, 2000
	for _, ranks := range []int{250, 4000} {
		m := opened(zero, ranks)
		for to := wire.Rank(1); int(to) < ranks; to++ {
			m.Meet(wire.Peer{Rank: to, Incarnation: 1})
			call(m, to, nil)
		}
		m.Frames = nil
		for now := time.Duration(0); now < seconds*time.Second; now += TickEvery {
			m.Tick(now)
		}
		if rate := ranks * len(m.Frames) / seconds; rate == 0 || rate > mostPerSecond {
			t.Errorf("%d such ranks would ask %d questions a second", ranks, rate)
		}
	}
}

func TestACallerKnowsWhetherItsReplyCameFromAStatefulHandler(t *testing.T) {
	for _, size := range []int{1, 4 << 20} {
		var ranks [2]*Exchange
		for r, m := range servingJob(2) {
			link := make(chan wire.Frame, 1000)
			go func() {
				for {
					select {
					case f := <-link:
						ranks[1-r].Deliver(f)
					case <-t.Context().Done():
						return
					}
				}
			}()
			ranks[r] = New(m.Config, func(frames []wire.Frame) {
				for _, f := range frames {
					f.Payload = slices.Clone(f.Payload)
					link <- f
				}
			}, func(event.Event) {})
			go ranks[r].Run(t.Context())
		}
		for round, stateful := range []bool{true, false} {
			ctx, end := context.WithCancel(t.Context())
			var calls [2]*Calls
			for r, x := range ranks {
				x.Meet(ranks[1-r].m.Self)
				x.Begin(wire.Attempt{Round: wire.Round(round + 1)})
				calls[r] = x.Calls(ctx, func(int) {})
			}
			if stateful {
				calls[1].MarkStateful()
			}
			calls[1].Serve(func(context.Context, wire.Rank, []byte) ([]byte, error) { return make([]byte, size), nil })
			if _, err := calls[0].Call(ctx, 1, nil); err != nil || calls[0].Stateful() != stateful {
				t.Errorf("a reply of %d bytes was stateful: %t, and the caller says %t: %v", size, stateful, calls[0].Stateful(), err)
			}
			end()
		}
	}
}

func TestNoRequestIsHandledAfterItsCallHasReturned(t *testing.T) {
	const calls = 40
	for seed := range uint64(200) {
		job, random := servingJob(2), rand.New(rand.NewPCG(seed, 0))
		caller, server := job[0], job[1]
		var onTheirWay []wire.Frame
		var returned [calls]bool
		made, replies := 0, 0
		for step := 0; replies < calls || len(onTheirWay) > 0; step++ {
			if step > 100_000 {
				t.Fatalf("with seed %d, only %d calls return", seed, replies)
			}
			if made < calls && made-replies < 3 {
				call(caller, 1, []byte{byte(made)})
				made++
			}
			if random.IntN(10) == 0 {
				caller.Lost(1)
			}
			if len(onTheirWay) > 0 { // Any frame comes next, and may be lost or come again.
				i := random.IntN(len(onTheirWay))
				f, fate := onTheirWay[i], random.IntN(10)
				if fate > 0 {
					onTheirWay = slices.Delete(onTheirWay, i, i+1)
				}
				if fate < 9 {
					job[f.To.Rank].Receive(f, Sum(f.Payload))
				}
			}
			for _, r := range server.Requests {
				if returned[r.Data[0]] {
					t.Fatalf("with seed %d, call %d is handled after it has returned", seed, r.Data[0])
				}
			}
			echoAll(server)
			for _, r := range caller.Replies {
				returned[r.Data[0]], replies = true, replies+1
			}
			for _, m := range job {
				m.Flush()
				onTheirWay, m.Frames, m.Replies = append(onTheirWay, m.Frames...), nil, nil
			}
		}
	}
}

func TestAServerKeepsNoNumbersOnceTheGapsAmongThemAreClosed(t *testing.T) {
	job := servingJob(2)
	caller, server := job[0], job[1]
	call(caller, 1, nil)
	caller.Frames = nil
	for range 10 {
		call(caller, 1, nil)
	}
	converse(job...)
	caller.Lost(1)
	if converse(job...); len(caller.Replies) != 11 || len(server.server.callers[0].spent.above) > 0 {
		t.Errorf("after %d replies it keeps %v", len(caller.Replies), server.server.callers[0].spent)
	}
}

func TestNoCallPassesBetweenTwoHistoriesOfAJob(t *testing.T) {
	for _, opener := range []string{"restored", "frozen"} {
		server, caller := opened(zero, 2), opened(one, 2)
		caller.SetOpener(opener)
		call(caller, 0, []byte("early"))
		settle(caller, server)
		server.SetOpener("restored")
		server.Serve()
		call(caller, 0, []byte("late"))
		if _, handled := converse(caller, server); (handled == 2) != (opener == "restored") || handled == 1 || len(caller.Replies) != handled {
			t.Errorf("of the %s run's requests, %d are handled and %d answered", opener, handled, len(caller.Replies))
		}
	}
}

func TestACallReturnsThoughEveryReplyIsOvertaken(t *testing.T) {
	job := servingJob(2)
	caller, server := job[0], job[1]
	call(caller, 1, []byte("a"))
	var slow []wire.Frame
	for range 2 {
		settle(job...)
		echoAll(server)
		slow, server.Frames = append(slow, server.Frames...), nil
		caller.Lost(1)
		settle(job...)
	}
	echoAll(server)
	server.Frames = slow[:1]
	if settle(job...); len(caller.Replies) != 1 || len(server.Requests) > 0 {
		t.Errorf("after the first reply, the caller has %v, and the server %d more requests", caller.Replies, len(server.Requests))
	}
}

func TestACallReturnsThoughEveryRequestIsOvertaken(t *testing.T) {
	job := servingJob(2)
	caller, server := job[0], job[1]
	call(caller, 1, []byte("a"))
	var slow []wire.Frame
	for range 3 {
		caller.Lost(1)
		caller.Flush()
		for _, f := range caller.Frames {
			if f.Kind == wire.Request {
				slow = append(slow, f)
			} else {
				server.Receive(f, 0)
			}
		}
		for _, f := range server.Frames {
			caller.Frames = nil
			caller.Receive(f, 0)
		}
		server.Frames = nil
	}
	caller.Frames = slow[:1:1]
	_, first := converse(job...)
	caller.Frames = slow[1:]
	if _, later := converse(job...); len(slow) != 3 || first != 1 || later != 0 || len(caller.Replies) != 1 {
		t.Errorf("of %d sendings, the first is handled %d times and the others %d, and the caller has %v", len(slow), first, later, caller.Replies)
	}
}

func TestARequestIsNotSentAgainWhileTheServerHasAnEarlierSending(t *testing.T) {
	job := servingJob(2)
	caller, server := job[0], job[1]
	call(caller, 1, []byte("a"))
	var slow []wire.Frame
	for turn := range 6 {
		if turn == 2 {
			server.Receive(slow[0], Sum(slow[0].Payload)) // Its handler does not end.
		}
		caller.Lost(1)
		caller.Flush()
		for _, f := range caller.Frames {
			if f.Kind == wire.Request {
				slow = append(slow, f)
			} else {
				server.Receive(f, 0)
			}
		}
		caller.Frames = nil
		for _, f := range server.Frames {
			caller.Receive(f, 0)
		}
		server.Frames = nil
	}
	if len(slow) != 3 {
		t.Errorf("the request is sent %d times, and the server had it after 3", len(slow))
	}
}

func TestRequestsAndRepliesThatComeTwiceCountOnce(t *testing.T) {
	job := servingJob(2)
	caller, server := job[0], job[1]
	call(caller, 1, []byte("a"))
	request := caller.Frames[0]
	settle(job...)
	server.Receive(request, Sum(request.Payload))
	handled := echoAll(server)
	reply := server.Frames[0]
	settle(job...)
	call(caller, 1, []byte("b"))
	server.Receive(request, Sum(request.Payload))
	caller.Receive(reply, Sum(reply.Payload))
	_, later := converse(job...)
	if r := caller.Replies; handled != 1 || later != 1 || len(r) != 2 || string(r[1].Data) != "b" {
		t.Errorf("%d and %d requests were handled, and the replies are %v", handled, later, r)
	}
}
