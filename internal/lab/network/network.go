// Package network builds the lab's network out of namespaces:
//
//	worker ── gateway ── router ── gateway ── worker
//	                       │
//	                    services
//
// A packet sent with a TTL of 2 opens its own gateway and dies at the router.
// Nothing leads out of the router, unless the lab spans machines.
package network

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"

	"lockstep/internal/proto/wire"
)

// The lab's public addresses are those set aside for benchmarks (RFC 2544).
var (
	Gateways = netip.MustParsePrefix("198.18.0.0/16")
	Services = netip.MustParsePrefix("198.19.0.0/16")
	// Router is the router's own address, where the lab itself listens.
	Router = within(Services, 0, 1)

	gatewayLoopback = within(Services, 0, 2)
	public          = netip.MustParsePrefix("198.18.0.0/15")
	linkLocal       = netip.MustParseAddr("169.254.100.6")
)

const (
	// MaxWorkersPerNAT is what a gateway has private addresses for, with some to spare.
	MaxWorkersPerNAT = 200

	// workersPerNamespace keeps a full mesh of 4,000 within the 262,144 mappings
	// that the kernel allows a namespace.
	workersPerNamespace = 64
	maxNamespaces       = 256

	// jumboMTU is that of AWS's network. The kernel carries up to 64 KiB as
	// one packet whatever it is.
	jumboMTU = 9001
)

var forwarding = map[string]string{
	"ipv4/ip_forward":                  "1",
	"ipv4/conf/all/send_redirects":     "0",
	"ipv4/conf/default/send_redirects": "0",
}

// Config shapes a network.
type Config struct {
	NAT           Mix
	WorkersPerNAT int
	NATTimeout    time.Duration
	Link          Cap // of a worker
	// Host, if its Link has a rate, is one machine for the services with some addresses.
	Host Host
	// Off by default: see Hosts in package lockstep/lab.
	SharedAddress *SharedAddress // nil unless the lab spans machines
}

// Host is a machine whose link some services share.
type Host struct {
	Addresses netip.Prefix
	Link      Cap
}

// Network is a router and everything attached to it. It lasts as long as the process.
// It is safe for concurrent use.
type Network struct {
	config  Config
	mtu     int
	private netip.Prefix
	router  *namespace
	host    *namespace // of config.Host, if there is one
	machine *namespace // the machine's own, if the lab spans machines
	restore func()     // undoes what was done to the machine's
	veths   atomic.Int32
	tables  atomic.Int32

	mu           sync.Mutex
	namespaces   []*gatewayNamespace
	idle         []*gateway // longest idle first
	filling      *gateway
	reservations []reservation
	// privateGateways are those of AddPrivateService.
	privateGateways []*namespace
}

// New builds the router. Gateways are built as workers come.
func New(c Config) (*Network, error) {
	n := &Network{config: c, mtu: jumboMTU, private: netip.MustParsePrefix("192.168.0.0/16"), restore: func() {}}
	var err error
	n.router, err = newNamespace(forwarding)
	if err != nil {
		return nil, err
	}
	if err := n.router.do(func() error { return errors.Join(assign(loopback(), Router), addBlackholeRoute(public)) }); err != nil {
		return nil, err
	}
	if c.SharedAddress != nil {
		err = n.joinMachine(*c.SharedAddress)
	} else {
		size := max(1, workersPerNamespace/c.WorkersPerNAT)
		for kinds := range slices.Chunk(c.NAT.distribute(size*maxNamespaces), size) {
			n.addGatewayNamespace(kinds)
		}
	}
	if err == nil {
		// A kernel that lacks something should say so now, and not at the first Invoke.
		err = n.namespaces[0].build()
	}
	if err == nil && c.Host.Link.Rate > 0 {
		err = n.addHost(c.Host)
	}
	if err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Network) addHost(h Host) (err error) {
	if n.host, err = newNamespace(forwarding); err != nil {
		return err
	}
	// Without this, a packet for an address that nobody has would go back to the router.
	if err := n.host.do(func() error { return addBlackholeRoute(h.Addresses) }); err != nil {
		return err
	}
	link, err := n.connect(n.router, n.host, nil, h.Addresses)
	if err != nil {
		return err
	}
	return link.limit(h.Link)
}

// Capacity returns how many workers can have links at once, if all behind a gateway end together.
func (n *Network) Capacity() int {
	return len(n.namespaces) * len(n.namespaces[0].gateways) * n.config.WorkersPerNAT
}

// Close takes the lab's rules off the machine, as the end of the process would.
func (n *Network) Close() { n.restore() }

// Listen listens on a free port of Router.
func (n *Network) Listen() (l net.Listener, err error) {
	err = n.router.do(func() error {
		l, err = Listen(netip.AddrPortFrom(Router, 0))
		return err
	})
	return l, err
}

// Listen listens for plain TCP in the calling thread's namespace.
func Listen(at netip.AddrPort) (net.Listener, error) {
	var plain net.ListenConfig
	plain.SetMultipathTCP(false)
	return plain.Listen(context.Background(), "tcp4", at.String())
}

// Attachment is one process's namespace and its way into the network.
type Attachment struct {
	network *Network
	veth    *vethPair
	gateway *gateway   // a worker's
	private netip.Addr // a worker's
}

// AddService returns a link straight to the router, or to their Host. The addresses are taken
// from any link that had them.
func (n *Network) AddService(addresses []netip.Addr) (*Attachment, error) {
	if n.host != nil && n.config.Host.Addresses.Contains(addresses[0]) {
		return n.attach(n.host, addresses)
	}
	return n.attach(n.router, addresses)
}

func (n *Network) attach(upper *namespace, addresses []netip.Addr) (*Attachment, error) {
	ns, err := newNamespace(nil)
	if err != nil {
		return nil, err
	}
	c, err := n.connect(upper, ns, addresses)
	if err != nil {
		return nil, errors.Join(err, ns.file.Close())
	}
	return &Attachment{network: n, veth: c}, nil
}

// AddWorker returns a link behind a gateway that no earlier worker had, or
// failing that, behind the one that has been idle longest.
func (n *Network) AddWorker(rank wire.Rank) (*Attachment, error) {
	ns, err := newNamespace(nil)
	if err != nil {
		return nil, err
	}
	l := &Attachment{network: n}
	prepare, err := n.assignGateway(l, rank)
	if err != nil {
		return nil, errors.Join(err, ns.file.Close())
	}
	gns := l.gateway.namespace
	err = gns.build()
	if err == nil {
		err = prepare()
	}
	if err == nil {
		err = l.connectWorker(ns)
	}
	if err == nil && n.config.Link.Rate > 0 {
		err = l.veth.limit(n.config.Link)
	}
	if err != nil {
		n.leave(l.gateway)
		return nil, errors.Join(err, ns.file.Close())
	}
	return l, nil
}

// connectWorker joins a worker's namespace to its gateway. One with the link-local address
// swaps it for its private address as packets leave, and back as they come. That keeps
// no state, and lets the gateway and the faults tell workers apart as usual.
func (l *Attachment) connectWorker(ns *namespace) (err error) {
	own := l.private
	if l.gateway.kind.LinkLocal {
		own = linkLocal
	}
	l.veth, err = l.network.connect(l.gateway.namespace.ns, ns, []netip.Addr{own}, single(l.private))
	if err != nil || own == l.private {
		return err
	}
	err = ns.change(func(r *ruleset) {
		t := r.conn.AddTable(table("link-local"))
		r.add(r.rawChain(t, "out", nftables.ChainHookPostrouting), leaving(l.veth.lowerIndex), rewrite(sourceAt, l.private))
		r.add(r.rawChain(t, "in", nftables.ChainHookPrerouting), entering(l.veth.lowerIndex), rewrite(destinationAt, own))
	})
	if errors.Is(err, unix.EPERM) {
		return l.translate(ns)
	}
	return err
}

// translate is the swap for an ordinary user, whom the kernel lets rewrite no packet. An ordinary NAT that
// keeps the ports does as well, since the gateway lets in only packets of the worker's own connections.
func (l *Attachment) translate(ns *namespace) error {
	err := ns.change(func(r *ruleset) {
		chain := r.hook(r.conn.AddTable(natChain.Table), natChain.Name, nftables.ChainTypeNAT, nftables.ChainHookPostrouting, nftables.ChainPriorityNATSource)
		r.add(chain, leaving(l.veth.lowerIndex), snat(l.private, portRange{}, false))
	})
	if err != nil {
		return err
	}
	// Only the gateway is to judge packets.
	return ns.do(func() error { return set("netfilter/nf_conntrack_tcp_be_liberal", "1") })
}

// assignGateway gives l a gateway and a private address, and returns what must be done
// to that gateway before l uses it.
func (n *Network) assignGateway(l *Attachment, rank wire.Rank) (prepare func() error, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := slices.IndexFunc(n.reservations, func(res reservation) bool { return res.rank != rank }); i >= 0 {
		res := n.reservations[i]
		n.reservations = slices.Delete(n.reservations, i, i+1)
		l.gateway, prepare = res.gateway, func() error { return res.apply(l.private) }
	} else {
		if n.filling == nil || n.filling.vacancies == 0 {
			if len(n.idle) == 0 {
				return nil, errors.New("every gateway is in use")
			}
			g := n.idle[0]
			n.filling, n.idle, g.vacancies, g.clean = g, n.idle[1:], n.config.WorkersPerNAT, func() error { return nil }
			if g.hosts > 0 {
				g.clean = sync.OnceValue(func() error { return g.forget(everywhere) })
			}
		}
		l.gateway, prepare = n.filling, n.filling.clean
		l.gateway.vacancies--
		l.gateway.live++
	}
	l.private = within(n.private, l.gateway.zone, 2+l.gateway.hosts%250)
	l.gateway.hosts++
	return prepare, nil
}

func (n *Network) leave(g *gateway) {
	n.mu.Lock()
	defer n.mu.Unlock()
	g.live--
	if g.live == 0 && g.vacancies == 0 {
		n.idle = append(n.idle, g)
	}
}

// Do runs f inside the link's namespace. Sockets and processes that f makes
// belong there for good.
func (l *Attachment) Do(f func() error) error { return l.veth.lower.do(f) }

// Close gives up the link. The kernel takes it down when its last socket is gone.
func (l *Attachment) Close() error {
	if l.gateway != nil {
		l.network.leave(l.gateway)
	}
	return l.veth.close()
}
