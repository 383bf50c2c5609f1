package mesh

import (
	"testing"
	"time"

	"lockstep/internal/proto/wire"
)

func TestACornerHoldsFramesOnlyWhileThatCostsTheReceiverLittle(t *testing.T) {
	const senders = 3
	frame := func(op uint32, flags wire.Flags, size int) *routedFrame {
		return &routedFrame{Frame: wire.Frame{Kind: wire.Data, Flags: flags, Op: op, Payload: make([]byte, size)}}
	}
	last := frame(2, wire.Merge|wire.Fin, 100)
	for name, test := range map[string]struct {
		second, third *routedFrame
		held          bool
	}{
		"a sender has yet to end":  {last, frame(2, wire.Merge, 100), true},
		"every sender has ended":   {last, last, false},
		"a write is full":          {last, frame(2, wire.Merge, mergeBytes), false},
		"a frame must not wait":    {last, frame(2, 0, 100), false},
		"of an earlier operation":  {last, frame(1, wire.Merge, 100), false},
		"a later one counts again": {frame(3, wire.Merge|wire.Fin, 100), frame(3, wire.Merge|wire.Fin, 100), true},
	} {
		var m merger
		if !m.add(last, senders, 0) || !m.add(test.second, senders, 0) || m.add(test.third, senders, 0) != test.held {
			t.Errorf("%s: the third frame is not held=%v", name, test.held)
		}
	}

	for now, wait := range map[moment]time.Duration{0: minMergeWait, 200 * time.Millisecond: 200 * time.Millisecond, time.Minute: maxMergeWait} {
		m := merger{op: last.Op}
		m.add(last, senders, now)
		if m.due != now+wait {
			t.Errorf("%v into the operation, a frame waits for %v", now, m.due-now)
		}
	}
}

func TestCallsWaitOnlyWhileTheyAreMany(t *testing.T) {
	const columns = 32
	var w callWait
	frame := &routedFrame{Frame: wire.Frame{Kind: wire.Request, Flags: wire.Merge}}
	held := func(now moment) bool { return new(merger).addCall(frame, w.next(columns, now), now) }
	for now := moment(0); now < time.Second; now += callGap {
		if held(now) {
			t.Fatalf("one of a few calls is held at %v", now)
		}
	}
	for n := range 1000 {
		if held(time.Second) != (n > 0) {
			t.Fatalf("call %d of a burst is not held, or the first is", n)
		}
	}
	if wait := w.next(columns, time.Second) - time.Second; wait != columns*callWaitPerColumn {
		t.Errorf("the last waits for %v", wait)
	}
	if frame.Flags = wire.AckRequest; held(time.Second) {
		t.Error("a frame is held whose Echo the sender waits for")
	}
}
