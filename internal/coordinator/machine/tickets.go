package machine

import "lockstep/internal/proto/wire"

// tickets numbers the incarnations of one coordinator, and knows which of its tickets are still good.
type tickets struct {
	epoch  wire.Epoch
	issued uint32
	unused map[wire.Incarnation]bool
}

func newTickets(epoch wire.Epoch) tickets {
	return tickets{epoch: epoch, unused: map[wire.Incarnation]bool{}}
}

func (t *tickets) newIncarnation() wire.Incarnation {
	t.issued++
	return wire.NewIncarnation(t.epoch, t.issued)
}

// issue returns a new incarnation, with which one worker may come.
func (t *tickets) issue() wire.Incarnation {
	ticket := t.newIncarnation()
	t.unused[ticket] = true
	return ticket
}

func (t *tickets) isGood(ticket wire.Incarnation) bool { return t.unused[ticket] }

func (t *tickets) spend(ticket wire.Incarnation) { delete(t.unused, ticket) }

// skipPast sees that an adopted worker's incarnation is not given out again. It can be of
// this epoch if the store has lost an earlier takeover that had the same number.
func (t *tickets) skipPast(adopted wire.Incarnation) {
	if adopted.Epoch() == t.epoch {
		t.issued = max(t.issued, uint32(adopted))
	}
}

// FirstHolder returns the incarnation that a new job launches first for a rank.
func FirstHolder(r wire.Rank) wire.Peer {
	return wire.Peer{Rank: r, Incarnation: wire.NewIncarnation(1, uint32(r)+1)}
}
