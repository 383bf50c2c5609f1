package machine

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"lockstep/internal/joblog"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

func fileOf(key string, size int64) joblog.File {
	return joblog.File{Staged: store.Staged{Key: key, Size: size}}
}

// seal sends a seal whose note is the name and size of its file.
func (s harness) seal(c Conn, number int, key string, size int64) {
	seal := &control.Seal{Number: number, Note: fmt.Append(nil, key, size), Files: []joblog.File{fileOf(key, size)}, NextFile: 7}
	s.Message(c, control.Up{Attempt: s.log.Attempt, Seal: seal})
}

func notesOf(seals []Seal) (notes string) {
	for _, s := range seals {
		notes += string(s.Note) + " "
	}
	return notes
}

func actionsOf[A any](s harness) (actions []A) {
	for _, action := range s.Actions {
		if a, ok := action.(A); ok {
			actions = append(actions, a)
		}
	}
	return actions
}

// echoing has each seal's note sent to rank 0 as an order, and returns all notes that the dealers have heard.
func (s harness) echoing() (heard *string) {
	heard = new(string)
	s.config.NewDealer = func(*joblog.Plan, bool) Dealer {
		return func(_ time.Duration, seals []Seal, _ []RankState) (orders []Order, _ error) {
			*heard += notesOf(seals)
			for _, seal := range seals {
				orders = append(orders, Order{Rank: 0, Data: seal.Note})
			}
			return orders, nil
		}
	}
	return heard
}

func (s harness) expectOrders(want string) {
	s.t.Helper()
	var got []string
	for _, send := range actionsOf[Send](s) {
		if o := send.Message.Order; o != nil {
			got = append(got, fmt.Sprintf("%s on %d", o.Data, send.To))
		}
	}
	if s.Actions = nil; strings.Join(got, ", ") != want {
		s.t.Fatalf("the orders are %q, not %q", got, want)
	}
}

func TestThePlanChoosesAmongTheSealsOfTheLivingAndTheDead(t *testing.T) {
	s := newHarness(t, 3).needing(2)
	s.seal(3, 0, "c", 1)
	s.seal(3, 1, "c", 2)
	s.Closed(3, true)
	s.seal(3, 2, "c", 3) // from a zombie
	s.seal(1, 0, "a", 1)
	s.seal(1, 0, "a", 1) // once more
	s.seal(2, 0, "b", 1)
	s.Message(2, control.Up{Seal: &control.Seal{Number: 1, Note: []byte("of an earlier attempt")}})
	s.Message(1, control.Up{Attempt: s.log.Attempt, Done: &joblog.Checkpoint{Files: []joblog.File{fileOf("a", 2), fileOf("whole", 9)}}})
	s.finish(2)
	s.pass(successorGrace, []Conn{1, 2}, nil)
	if notes := notesOf(actionsOf[Plan](s)[0].Seals); notes != "c1 c2 a1 b1 " {
		t.Fatalf("the plan is given %s", notes)
	}
	s.Planned(&joblog.Plan{Keep: []int{0, 2}})
	if len(actionsOf[Discard](s)) > 0 {
		t.Error("an upload is discarded before the log has the choice")
	}
	s.Appended(actionsOf[Append](s)[0].Entry)
	if got, want := fmt.Sprint(s.log.Saved.Checkpoints[2].Seals), fmt.Sprint([]joblog.Seal{{Incarnation: first(2), Note: []byte("c1"), Files: []string{"c"}}}); got != want {
		t.Errorf("the closed rank has the seals %s, not %s", got, want)
	}
	if got := s.log.Files(); !slices.Equal(got, []joblog.File{fileOf("whole", 9), fileOf("a", 1), fileOf("c", 1)}) {
		t.Errorf("the log has %+v", got)
	}
	if got := actionsOf[Discard](s); len(got) != 1 || len(got[0].Uploads) != 1 || got[0].Uploads[0].Key != "b" {
		t.Errorf("%v are discarded", got)
	}
}

func TestAPlanThatKeepsAFileTwiceOrAnUnknownSealFailsTheJob(t *testing.T) {
	for _, keep := range [][]int{{0, 1}, {0, 0}, {2}, {-1}} {
		s := newHarness(t, 1)
		s.seal(1, 0, "a", 1)
		s.seal(1, 1, "a", 2)
		s.finish(1)
		s.Planned(&joblog.Plan{Keep: keep})
		s.expect("Plan, End")
	}
}

func TestAReplacementsFilesHaveOtherNamesThanThoseThatWereSealed(t *testing.T) {
	s := newHarness(t, 1)
	s.seal(1, 0, "a", 1)
	s.Closed(1, true)
	s.arrive(2, 0)
	if n := s.start(0).FirstFile; n != 7 {
		t.Errorf("it begins with file %d", n)
	}
	if s.seal(2, 0, "b", 1); notesOf(s.attempt.seals) != "a1 b1 " {
		t.Errorf("the seals are %s", notesOf(s.attempt.seals))
	}
}

func TestAnOrderIsRepeatedToItsOwnWorkerAlone(t *testing.T) {
	s := newEmptyHarness(t, 2)
	s.echoing()
	s.arrive(1, 0)
	s.arrive(2, 1)
	s.seal(2, 0, "b", 1)
	s.seal(2, 1, "b", 2)
	s.expectOrders("b1 on 1, b2 on 1")
	s.Hello(3, helloOf(0, first(0)), Caller{Key: []byte("1")})
	s.expectOrders("b2 on 3")
	s.Closed(3, true)
	s.seal(2, 2, "b", 3)
	s.arrive(4, 0)
	s.expectOrders("")
}

func TestAfterATakeoverNoSealCountsOfAWorkerThatHadBeenReplaced(t *testing.T) {
	successor := wire.NewIncarnation(1, 9)
	s := newHarness(t, 2).takeOver()
	heard := s.echoing()
	s.reconnect(1, 0, first(0))
	s.seal(1, 0, "stale", 1)
	s.reconnect(3, 0, successor)
	s.seal(3, 0, "a", 1)
	s.reconnect(2, 1, first(1))
	if s.seal(2, 0, "b", 1); *heard != "a1 b1 " {
		t.Fatalf("the dealer has heard of %s", *heard)
	}
	s.Actions = nil
	s.reconnect(4, 1, successor+1)
	s.expect("redo, evicted 1")
}

// An order that is lost may be the one to stop, and the dealer does not give it again.
func TestAnOrderIsRepeatedBeforeTheLastRankHasComeToo(t *testing.T) {
	s := newEmptyHarness(t, 3)
	s.echoing()
	s.arrive(1, 0)
	s.arrive(2, 1)
	s.seal(2, 0, "b", 1)
	s.expectOrders("b1 on 1")
	s.Hello(3, helloOf(0, first(0)), Caller{Key: []byte("1")})
	s.expectOrders("b1 on 3")
}

func TestTheSealsOfAFileKeepOneCopyOfItsHandle(t *testing.T) {
	s, handles := newHarness(t, 1), []string{"id a", "id a b", "id a b late", "id a b c"}
	for number, handle := range handles {
		file := joblog.File{Staged: store.Staged{Key: "f", Handle: strings.Clone(handle)}}
		s.Message(1, control.Up{Attempt: s.log.Attempt, Seal: &control.Seal{Number: number, Files: []joblog.File{file}}})
	}
	last := s.attempt.seals[3].Files[0].Handle
	for number, seal := range s.attempt.seals {
		got := seal.Files[0].Handle
		if shared := unsafe.StringData(got) == unsafe.StringData(last); got != handles[number] || shared != (number != 2) {
			t.Errorf("seal %d has the handle %q, which is shared: %v", number, got, shared)
		}
	}
}

func TestAmongManyRanksTheDealerTakesSealsTogetherAndSoon(t *testing.T) {
	const ranks = 300
	s := newEmptyHarness(t, ranks)
	heard := s.echoing()
	for r := range wire.Rank(ranks) {
		s.arrive(Conn(r+1), r)
	}
	if s.seal(1, 0, "a", 1); *heard != "" {
		t.Errorf("just after its last call, it has heard %q", *heard)
	}
	s.seal(2, 0, "b", 1)
	s.SetClock(s.now + TickInterval/10)
	if s.Message(3, control.Up{Attempt: s.log.Attempt, Heartbeat: &control.Heartbeat{}}); *heard != "a1 b1 " {
		t.Errorf("after a heartbeat it has heard %q", *heard)
	}
}

func (s harness) expectReceipts(want string) {
	s.t.Helper()
	var got []string
	for _, send := range actionsOf[Send](s) {
		if r := send.Message.Receipt; r.Attempt == s.log.Attempt {
			got = append(got, fmt.Sprintf("%d on %d", r.Seals, send.To))
		}
	}
	if s.Actions = nil; strings.Join(got, ", ") != want {
		s.t.Fatalf("the receipts are %q, not %q", got, want)
	}
}

func TestASealIsConfirmedOnEachConnectionOnceTheRoundIsOpen(t *testing.T) {
	s := newHarness(t, 2).takeOver()
	s.reconnect(1, 0, first(0))
	s.seal(1, 0, "a", 1)
	s.Tick()
	s.expectReceipts("") // Its worker may yet prove to have been replaced.
	s.reconnect(2, 1, first(1))
	s.Tick()
	s.seal(1, 1, "a", 2)
	s.Tick()
	s.expectReceipts("1 on 1, 2 on 1")
	s.reconnect(3, 0, first(0))
	s.Tick()
	s.expectReceipts("2 on 3")
}

func TestABurstOfSealsGetsFewReceipts(t *testing.T) {
	s := newHarness(t, 1)
	for number := range 1000 {
		s.seal(1, number, "a", 1)
	}
	if sent := len(actionsOf[Send](s)); sent > 100 {
		t.Errorf("%d messages are sent", sent)
	}
	s.Actions = nil
	s.Tick()
	s.expectReceipts("1000 on 1")
}

func TestADealerIsToldIfItsRoundMayHaveBeenOpenedBefore(t *testing.T) {
	var told []bool
	note := func(_ *joblog.Plan, again bool) Dealer {
		told = append(told, again)
		return nil
	}
	s := newEmptyHarness(t, 1)
	s.config.NewDealer = note
	s.arrive(1, 0)
	s.Message(1, control.Up{Attempt: s.log.Attempt, Failure: &control.Failure{Recovery: control.Redo}})
	s.Appended(s.Actions[len(s.Actions)-1].(Append).Entry)
	s.finish(1)
	s.save()
	s = s.takeOver()
	s.config.NewDealer = note
	s.reconnect(1, 0, first(0))
	s.finish(1)
	s.save()
	if want := []bool{false, true, false, true, false}; !slices.Equal(told, want) {
		t.Errorf("a round, its redo, the next, its takeover and the next were told %v", told)
	}
}
