package machine

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

func TestAPointerReachesOnlyTheHolderThatItNames(t *testing.T) {
	s := newHarness(t, 2)
	holder := func(r wire.Rank) wire.Peer { return wire.Peer{Rank: r, Incarnation: s.ranks[r].incarnation} }
	s.Actions = nil
	s.Message(1, control.Up{Pointers: []route.Pointer{
		{Peer: wire.Peer{Rank: 1, Incarnation: holder(1).Incarnation - 1}, Key: "replaced"}, {Peer: wire.Peer{Rank: 2}, Key: "no rank"}, {Peer: holder(1), Key: "right"},
	}})
	want := Send{2, control.Down{Epoch: s.log.Epoch, Pointers: []route.Pointer{{Peer: holder(0), Key: "right"}}}}
	if !reflect.DeepEqual(s.Actions, []Action{want}) {
		t.Errorf("the actions are %v", s.Actions)
	}
}

func TestARoundIsPlannedAgainIfManyWorkersTurnToASlowStoreEarlyInIt(t *testing.T) {
	all := []Conn{1, 2, 3, 4, 5, 6, 7, 8}
	for name, c := range map[string]struct {
		planned          control.ExchangeMode
		after, latency   time.Duration
		turning          int
		turned, replaced bool
	}{
		"many, at once":           {planned: control.Direct, latency: time.Second, turning: 2, turned: true, replaced: true},
		"late in the round":       {planned: control.Direct, after: 10 * time.Second, latency: time.Second, turning: 2, turned: true},
		"a plan that suits both":  {latency: time.Second, turning: 2, turned: true},
		"a few":                   {planned: control.Direct, latency: time.Second, turning: 1},
		"a store that is no wait": {planned: control.Direct, latency: time.Second / 2, turning: 3},
	} {
		s := newHarness(t, len(all))
		s.config.Exchange, s.log.Plan.Memory, s.config.Memory, s.log.Plan.Exchange = control.Direct, 1, 1, string(c.planned)
		s.pass(c.after, all, nil)
		s.passAs(control.Heartbeat{Registered: true, Latency: c.latency}, TickInterval, all[:c.turning], nil)
		replaced := slices.ContainsFunc(s.Actions, func(a Action) bool { _, is := a.(Plan); return is })
		if turned := s.Exchange() == control.ViaStore; turned != c.turned || replaced != c.replaced {
			t.Errorf("%s: turned=%t, and planned again=%t", name, turned, replaced)
		}
	}
}

func TestACoordinatorThatTakesOverKeepsAPlanForTheStore(t *testing.T) {
	s := newHarness(t, 1)
	s.config.Exchange, s.log.Plan.Exchange = control.Direct, string(control.ViaStore)
	if got := s.takeOver().Exchange(); got != control.ViaStore {
		t.Errorf("it goes by %q", got)
	}
}
