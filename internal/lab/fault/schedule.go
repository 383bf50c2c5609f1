// Package fault reads a schedule of faults and decides when to inject each, and
// into which processes. The lab carries them out. docs/lab.md describes the file.
package fault

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// Action is a kind of fault.
type Action string

// The actions.
const (
	Kill         Action = "kill"
	KillSilently Action = "kill-silently"
	Freeze       Action = "freeze"
	CutOff       Action = "cut-off"
	Lose         Action = "lose"
	Slow         Action = "slow"
	Throttle     Action = "throttle"
	Flush        Action = "flush"
	ReuseAddress Action = "reuse-address"
	Blackhole    Action = "blackhole"
	Duplicate    Action = "duplicate"
)

var actions = []Action{Kill, KillSilently, Freeze, CutOff, Lose, Slow, Throttle, Flush, ReuseAddress, Blackhole, Duplicate}

// Kills reports whether a's victims die.
func (a Action) Kills() bool { return a == Kill || a == KillSilently || a == ReuseAddress }

// NeedsNetwork reports whether a needs namespaces, which a lab of plain processes lacks.
func (a Action) NeedsNetwork() bool {
	return a != Kill && a != Freeze && a != Throttle && a != Duplicate
}

// Direction says which of a victim's packets are dropped. Empty means both.
type Direction string

// The directions.
const (
	In  Direction = "in"
	Out Direction = "out"
)

// What Fault.From may name besides a role.
const (
	Peers = "peers" // workers and relays
	Store = "store"
)

var roles = []identity.Role{identity.Worker, identity.Coordinator, identity.Rendezvous, identity.Relay}

// Schedule is the content of a faults file.
type Schedule struct {
	Seed   uint64  `json:"seed,omitempty"` // of every choice that is left open
	Faults []Fault `json:"faults,omitempty"`
	Random *Random `json:"random,omitempty"`
	// Pause makes the writer of a trigger's event wait until the lab has acted. It is off because each event
	// of such a kind then costs a round trip to the lab. Turn it on in tests. See journal/faults-without-chance.md.
	Pause bool `json:"pause,omitempty"`
}

// moment returns where the writer of t's event waits, or nothing if it does not.
func (s Schedule) moment(t *Trigger) event.Moment {
	switch {
	case !s.Pause:
		return ""
	case t.Unsent:
		return event.Before
	}
	return event.After
}

// Pauses returns the value of event.PauseVariable for the lab's processes.
func (s Schedule) Pauses() string {
	var pauses []string
	for _, f := range s.All() {
		if s.Pause && f.On != nil {
			pauses = append(pauses, event.Pause(f.On.Event, s.moment(f.On)))
		}
	}
	slices.Sort(pauses)
	return strings.Join(slices.Compact(pauses), " ")
}

// Fault says when to do what to whom.
type Fault struct {
	On    *Trigger `json:"on,omitempty"`
	At    Duration `json:"at,omitempty"` // after On, or after the lab's start
	Every Duration `json:"every,omitempty"`
	Times int      `json:"times,omitempty"` // bounds Every

	Do        Action    `json:"do"`
	For       Duration  `json:"for,omitempty"` // zero is for good
	Direction Direction `json:"direction,omitempty"`
	From      []string  `json:"from,omitempty"`
	Loss      float64   `json:"loss,omitempty"`
	Rate      Rate      `json:"rate,omitempty"`
	Cores     float64   `json:"cores,omitempty"`

	Role  identity.Role `json:"role,omitempty"` // a worker if empty
	Self  bool          `json:"self,omitempty"` // whoever wrote the event of On
	Ranks []wire.Rank   `json:"ranks,omitempty"`
	Count int           `json:"count,omitempty"`
	Share float64       `json:"share,omitempty"`
}

// Trigger picks out the nth event that has all of the fields that are set.
type Trigger struct {
	Event  event.Kind  `json:"event"`
	Round  *wire.Round `json:"round,omitempty"`
	Rank   *wire.Rank  `json:"rank,omitempty"`
	Reason string      `json:"reason,omitempty"`
	Nth    int         `json:"nth,omitempty"`
	// Unsent has the writer pause before it sends the messages that the event announces, and not after.
	Unsent bool `json:"unsent,omitempty"`
}

// Random asks for faults drawn from the seed.
type Random struct {
	Count   int             `json:"count"`
	Rounds  int             `json:"rounds,omitempty"` // that the job is sure to have
	Actions []Action        `json:"actions,omitempty"`
	Roles   []identity.Role `json:"roles,omitempty"`
}

// Load reads a faults file.
func Load(path string) (Schedule, error) {
	var s Schedule
	text, err := os.ReadFile(path)
	if err != nil {
		return s, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&s)
	if err == nil {
		err = s.Check()
	}
	if err != nil {
		return s, fmt.Errorf("the faults in %s: %w", path, err)
	}
	return s, nil
}

// Check says what is wrong with s, if anything.
func (s Schedule) Check() error {
	for i, f := range s.Faults {
		if err := f.Check(); err != nil {
			return fmt.Errorf("fault %d: %w", i+1, err)
		}
		if f.On != nil && f.On.Unsent && !s.Pause {
			return fmt.Errorf(`fault %d: "unsent" needs "pause"`, i+1)
		}
	}
	if s.Random != nil {
		return s.Random.check()
	}
	return nil
}

// Check says what is wrong with f, if anything.
func (f Fault) Check() error {
	for _, party := range f.From {
		if party != Peers && party != Store && !slices.Contains(roles, identity.Role(party)) {
			return fmt.Errorf(`"from" has %q, which is not %s, %s or one of %v`, party, Peers, Store, roles)
		}
	}
	switch {
	case !slices.Contains(actions, f.Do):
		return fmt.Errorf(`"do" is %q, which is not one of %v`, f.Do, actions)
	case f.Role != "" && !slices.Contains(roles, f.Role):
		return fmt.Errorf(`"role" is %q, which is not one of %v`, f.Role, roles)
	case f.Role != "" && !f.Do.Suits(f.Role):
		return fmt.Errorf("%s is only for workers", f.Do)
	case f.Direction != "" && f.Direction != In && f.Direction != Out:
		return fmt.Errorf(`"direction" is %q, which is not %s or %s`, f.Direction, In, Out)
	case f.On != nil && f.On.Event == "":
		return errors.New(`"on" names no event`)
	case f.Self && f.On == nil:
		return errors.New(`"self" needs "on"`)
	case f.Share < 0 || f.Share > 1 || f.Count < 0:
		return errors.New(`"share" must be from 0 to 1, and "count" at least 0`)
	case f.Do == Lose && (f.Loss <= 0 || f.Loss > 1):
		return errors.New(`lose needs a "loss" above 0 and at most 1`)
	case f.Do == Slow && f.Rate == 0:
		return errors.New(`slow needs a "rate"`)
	case f.Do == Throttle && f.Cores <= 0:
		return errors.New(`throttle needs "cores" above 0`)
	}
	return nil
}

// Suits reports whether a applies to a role. Only workers are behind NAT, and
// only they are invoked and have their CPU limited.
func (a Action) Suits(role identity.Role) bool {
	return role == identity.Worker || !slices.Contains([]Action{Throttle, Flush, ReuseAddress, Blackhole, Duplicate}, a)
}
