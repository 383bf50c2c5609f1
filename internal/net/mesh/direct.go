package mesh

import (
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/net/punch"
	"lockstep/internal/proto/wire"
)

// NotDirectError ends a mesh that must be direct and cannot be.
type NotDirectError struct {
	A, B   wire.Rank
	Reason string
	Behind map[punch.NAT][]wire.Rank // as far as the roster went
}

func (e *NotDirectError) Error() string {
	const named = 8
	var kinds []string
	for nat, ranks := range e.Behind {
		list := strings.Trim(fmt.Sprint(ranks[:min(len(ranks), named)]), "[]")
		if len(ranks) > named {
			list += " ..."
		}
		kinds = append(kinds, fmt.Sprintf("%v: %d (ranks %s)", nat, len(ranks), list))
	}
	slices.Sort(kinds)
	return fmt.Sprintf("ranks %d and %d can have no direct link, because %s; workers by kind of NAT: %s; "+
		"drop --require-direct to forward or relay their traffic", e.A, e.B, e.Reason, strings.Join(kinds, ", "))
}

// checkDirectIsPossible needs only the roster, so a job is refused before any wait.
func checkDirectIsPossible(r *roster) error {
	for _, p := range r.neighbours {
		if obstacle := punch.Obstacle(r.self.address, p.address); p.isRegistered() && obstacle != "" {
			return notDirect(r, p, obstacle)
		}
	}
	return nil
}

func notDirect(r *roster, p *peer, reason string) error {
	behind := map[punch.NAT][]wire.Rank{}
	for _, q := range r.peers {
		if q == nil { // On the full mesh, only this rank is no neighbour.
			q = r.self
		}
		if q.isRegistered() {
			behind[q.address.NAT] = append(behind[q.address.NAT], q.Rank)
		}
	}
	return &NotDirectError{A: r.self.Rank, B: p.Rank, Reason: reason, Behind: behind}
}
