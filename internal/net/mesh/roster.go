package mesh

import (
	"errors"
	"fmt"
	"slices"

	"lockstep/internal/net/punch"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/net/route"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// peer is a neighbouring rank, or the other end of a shortcut: who holds it, and where. What a part of
// the mesh knows besides about it, it keeps in a slice of its own, by index.
type peer struct {
	wire.Peer
	index int // in roster.all
	axis  route.Axis

	// From its entry at the rendezvous. The version is zero until that has come.
	version     uint32
	address     punch.Address
	certificate identity.Fingerprint

	// noShortcut says that this worker's has failed, and is not dialled again at any address.
	noShortcut bool
}

func (p *peer) isRegistered() bool { return p.version != 0 }

func (p *peer) isSymmetric() bool { return p.address.NAT.Mapping == punch.Symmetric }

func (p *peer) couldLink(q *peer) bool { return punch.Obstacle(p.address, q.address) == "" }

// roster is who the job's workers are, as far as this one knows. Every part of
// the mesh reads it, and only the node changes it.
type roster struct {
	route.Topology
	credential *identity.Credential
	job        wire.Job
	self       *peer

	incarnations []wire.Incarnation  // the highest known, by rank
	peers        []*peer             // by rank; nil unless it is in all
	neighbours   []*peer             // starting after this rank, so that no two ranks start alike
	axes         [route.Axes][]*peer // the same, split into the row and the column
	all          []*peer             // the neighbours, and then the shortcuts
}

func newRoster(credential *identity.Credential, topology route.Topology) *roster {
	self := credential.Name.Peer
	r := &roster{
		Topology: topology, credential: credential, job: credential.Name.Job, self: &peer{Peer: self},
		incarnations: make([]wire.Incarnation, topology.Ranks),
		peers:        make([]*peer, topology.Ranks),
	}
	r.incarnations[self.Rank] = self.Incarnation
	for step := wire.Rank(1); step < r.Ranks; step++ {
		rank := (self.Rank + step) % r.Ranks
		axis := r.Shared(self.Rank, rank)
		if axis == route.Apart {
			continue
		}
		p := &peer{Peer: wire.Peer{Rank: rank}, index: len(r.neighbours), axis: axis}
		r.peers[rank] = p
		r.neighbours = append(r.neighbours, p)
		r.axes[axis] = append(r.axes[axis], p)
	}
	r.all = slices.Clone(r.neighbours)
	return r
}

// neighbour returns a rank's peer, or nil unless it is a neighbour.
func (r *roster) neighbour(rank wire.Rank) *peer {
	if p := r.peers[rank]; p != nil && !p.isShortcut() {
		return p
	}
	return nil
}

// corners returns the neighbours that are corners of the grid: all of them, or none in a full mesh.
func (r *roster) corners() []*peer {
	if r.Columns == r.Ranks {
		return nil
	}
	return r.neighbours
}

func (r *roster) hasRank(rank wire.Rank) bool { return uint32(rank) < uint32(r.Ranks) }

// replaceWith forgets the worker that held p's rank.
func (p *peer) replaceWith(id wire.Peer) { *p = peer{Peer: id, index: p.index, axis: p.axis} }

func (p *peer) register(e rendezvous.Entry) {
	p.version, p.address, p.certificate = e.Version, e.Address, e.Certificate
}

// leads picks one rank of a pair, so that every rank leads in half of its pairs.
func leads(a, b wire.Rank) bool { return (a < b) == ((a+b)%2 == 1) }

// plan returns this end's part in connecting to p.
func (r *roster) plan(p *peer) punch.Plan {
	return punch.Choose(r.self.address, p.address, leads(r.self.Rank, p.Rank))
}

// check decides whether name may be at the other end of l, and notes it in l.claimed.
func (r *roster) check(l *link, name identity.Name) error {
	if l.isToRelay() {
		return identity.Compatible(identity.Relay)(name)
	}
	l.claimed = name.Peer
	return r.checkWorker(name, l.peer)
}

// vouchesFor reports whether the rendezvous has checked this very certificate. It
// holds the deployment's secret, so that is as good as checking the signature.
func (r *roster) vouchesFor(name identity.Name, certificate identity.Fingerprint) bool {
	if !r.hasRank(name.Peer.Rank) {
		return false
	}
	p := r.peers[name.Peer.Rank]
	return p != nil && p.isRegistered() && p.certificate == certificate
}

// checkWorker decides whether name may be at the other end of a link that was
// meant for dialled, or for anyone if that is nil. It must change nothing, because
// the other end has yet to prove that the certificate is its own.
func (r *roster) checkWorker(name identity.Name, dialled *peer) error {
	id := name.Peer
	switch {
	case name.Role != identity.Worker || name.Job != r.job:
		return errors.New("the other end is not a worker of this job")
	case name.Version != wire.Version:
		return name.CheckVersion()
	case !r.hasRank(id.Rank) || r.peers[id.Rank] == nil:
		return fmt.Errorf("rank %d is not a neighbour", id.Rank)
	case id.Incarnation < r.incarnations[id.Rank]:
		return fmt.Errorf("%v has been replaced", id)
	case dialled != nil && dialled.Peer != id:
		return fmt.Errorf("%v answered at the address of %v", id, dialled.Peer)
	}
	return nil
}

// isHardToLink reports whether a link to p takes guessing ports, if there can be one at all.
func (r *roster) isHardToLink(p *peer) bool {
	method := r.plan(p).Method
	return method == punch.Impossible || method == punch.Spray || method == punch.Guess
}
