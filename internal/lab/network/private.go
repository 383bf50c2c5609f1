package network

import (
	"errors"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// privateHost is the address of every service that has a gateway to itself.
var privateHost = netip.MustParseAddr("10.0.0.2")

// AddPrivateService is AddService for one that is behind a gateway, as a laptop is. The gateway has the address.
// It is symmetric, and silently drops all that does not belong to a connection which the service has opened.
func (n *Network) AddPrivateService(address netip.Addr) (*Attachment, error) {
	gateway, err := newNamespace(forwarding)
	if err != nil {
		return nil, err
	}
	uplink, err := n.connect(n.router, gateway, []netip.Addr{address})
	if err != nil {
		return nil, errors.Join(err, gateway.file.Close())
	}
	err = gateway.change(func(r *ruleset) {
		guard := r.hook(r.conn.AddTable(table("guard")), "guard", nftables.ChainTypeFilter, nftables.ChainHookPrerouting, nftables.ChainPriorityMangle)
		r.add(guard, inState(expr.CtStateBitESTABLISHED|expr.CtStateBitRELATED), accept)
		r.add(guard, inState(expr.CtStateBitINVALID), drop)
		r.add(guard, entering(uplink.lowerIndex), drop)
		nat := r.hook(r.conn.AddTable(natChain.Table), natChain.Name, nftables.ChainTypeNAT, nftables.ChainHookPostrouting, nftables.ChainPriorityNATSource)
		r.add(nat, leaving(uplink.lowerIndex), snat(address, portRange{}, true))
	})
	if err == nil {
		err = gateway.do(func() error { return set("netfilter/nf_conntrack_tcp_loose", "0") })
	}
	if err != nil {
		return nil, errors.Join(err, uplink.close())
	}
	n.mu.Lock()
	n.privateGateways = append(n.privateGateways, gateway)
	n.mu.Unlock()
	return n.attach(gateway, []netip.Addr{privateHost})
}
