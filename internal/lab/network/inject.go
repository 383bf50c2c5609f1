package network

import (
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lockstep/internal/proto/wire"
)

// Undo ends a fault.
type Undo func() error

// addFaultRules puts a fault's rules in a table of their own, so that one call removes them.
func (n *Network) addFaultRules(ns *namespace, edit func(*ruleset, *nftables.Table)) (Undo, error) {
	t := table(fmt.Sprintf("fault%d", n.tables.Add(1)))
	undo := func() error { return ns.change(func(r *ruleset) { r.conn.DelTable(t) }) }
	return undo, ns.change(func(r *ruleset) { edit(r, r.conn.AddTable(t)) })
}

// Loss says which of a link's packets to drop.
type Loss struct {
	In, Out bool
	Parties []netip.Prefix // at the other end; everyone if empty
	Share   float64
	// Seed, unless it is zero, fixes which packets are lost, by their order among those of one party and direction.
	Seed uint32
}

// draw picks the lost packets of one of the two directions.
func (l Loss) draw(direction uint32) clause {
	if l.Seed == 0 {
		return withProbability(l.Share, &expr.Numgen{Register: 1, Modulus: drawRange, Type: unix.NFT_NG_RANDOM})
	}
	return withProbability(l.Share, &expr.Numgen{Register: 1, Modulus: math.MaxInt32, Type: unix.NFT_NG_INCREMENTAL},
		&expr.Hash{SourceRegister: 1, DestRegister: 1, Length: 4, Modulus: drawRange, Seed: l.Seed<<2 | direction<<1 | 1, Type: expr.HashTypeJenkins})
}

// Workers returns the addresses at which workers know each other.
func (n *Network) Workers() []netip.Prefix { return []netip.Prefix{Gateways, n.private} }

// Drop drops packets at the far end of the link, so that the process sees no error.
func (l *Attachment) Drop(loss Loss) (Undo, error) {
	if len(loss.Parties) == 0 {
		loss.Parties = []netip.Prefix{everywhere}
	}
	return l.network.addFaultRules(l.veth.upper, func(r *ruleset, t *nftables.Table) {
		out := r.rawChain(t, "out", nftables.ChainHookPrerouting)
		in := r.rawChain(t, "in", nftables.ChainHookPostrouting)
		for _, p := range loss.Parties {
			if loss.Out {
				r.add(out, entering(l.veth.upperIndex), to(p), loss.draw(0), drop)
			}
			if loss.In {
				r.add(in, leaving(l.veth.upperIndex), from(p), loss.draw(1), drop)
			}
		}
	})
}

// Unplug cuts the link for good.
func (l *Attachment) Unplug() error {
	return l.veth.upper.do(func() error { return netlink.LinkSetDown(device(l.veth.upperIndex)) })
}

// Slow caps the link at rate bytes a second, with no burst.
func (l *Attachment) Slow(rate int64) (Undo, error) {
	usual := l.network.config.Link
	if l.gateway == nil {
		usual = Cap{}
	}
	return func() error { return l.veth.limit(usual) }, l.veth.limit(Cap{Rate: rate})
}

// Flush makes a worker's gateway forget its mappings.
func (l *Attachment) Flush() error { return l.gateway.forget(everywhere) }

// Flush makes every gateway forget its mappings.
func (n *Network) Flush() error {
	var all errgroup.Group
	n.mu.Lock()
	gateways := slices.Clone(n.privateGateways)
	for _, gns := range n.namespaces {
		gateways = append(gateways, gns.ns)
	}
	for _, ns := range gateways {
		if ns != nil {
			all.Go(func() error {
				return ns.do(func() error { return netlink.ConntrackTableFlush(netlink.ConntrackTable) })
			})
		}
	}
	n.mu.Unlock()
	return all.Wait()
}

// Blackhole drops everything between a share of the pairs of gateways.
func (n *Network) Blackhole(share float64, seed uint32) (Undo, error) {
	// A pair is hit if its addresses hash low in either order. A seed of 0
	// would ask the kernel for a different one in each rule.
	hashesLow := func(first, second uint32) clause {
		return withProbability(1-math.Sqrt(1-share),
			&expr.Payload{DestRegister: unix.NFT_REG32_00, Base: expr.PayloadBaseNetworkHeader, Offset: first, Len: 4},
			&expr.Payload{DestRegister: unix.NFT_REG32_01, Base: expr.PayloadBaseNetworkHeader, Offset: second, Len: 4},
			&expr.Hash{SourceRegister: 1, DestRegister: 1, Length: 8, Modulus: drawRange, Seed: seed | 1, Type: expr.HashTypeJenkins})
	}
	return n.addFaultRules(n.router, func(r *ruleset, t *nftables.Table) {
		pairs := r.rawChain(t, "pairs", nftables.ChainHookPrerouting)
		r.add(pairs, from(Gateways), to(Gateways), hashesLow(sourceAt, destinationAt), drop)
		r.add(pairs, from(Gateways), to(Gateways), hashesLow(destinationAt, sourceAt), drop)
	})
}

// reservation is a dead worker's external address, kept for a worker of another rank.
type reservation struct {
	rank    wire.Rank
	gateway *gateway
	port    uint16
	first   netip.Prefix
}

// ReserveAddress keeps the external address of an unplugged worker for the next
// worker of another rank. That successor's first connection to an address within
// first gets the port that the dead worker punched from.
func (l *Attachment) ReserveAddress(rank wire.Rank, first netip.Prefix) error {
	port, err := l.gateway.punchedPort(l.private)
	if err != nil {
		return err
	}
	if err := l.gateway.forget(single(l.private)); err != nil {
		return err
	}
	n := l.network
	n.mu.Lock()
	defer n.mu.Unlock()
	l.gateway.live++
	n.reservations = append(n.reservations, reservation{rank, l.gateway, port, first})
	return nil
}

func (res reservation) apply(successor netip.Addr) error {
	if res.port == 0 {
		return nil // the dead worker had no mapping
	}
	const oneSYN = 100 // bytes
	rule := slices.Concat(from(single(successor)), to(res.first), clause{&expr.Quota{Bytes: oneSYN}},
		snat(res.gateway.external(), portRange{res.port, res.port}, false))
	return res.gateway.namespace.ns.change(func(r *ruleset) {
		r.conn.InsertRule(&nftables.Rule{Table: natChain.Table, Chain: natChain, Exprs: rule})
	})
}
