package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Every veth pair has just two ends, so they can all have the same hardware
// address, and call each other by the same IP address. The neighbour entries
// are permanent: ARP would cost a round trip, and by default the kernel keeps
// only 1,024 learned entries for all namespaces together.
var (
	hardwareAddress = net.HardwareAddr{2, 0, 0, 0, 0, 1}
	farEnd          = net.IP{169, 254, 0, 1}
	everywhere      = netip.MustParsePrefix("0.0.0.0/0")
)

// vethPair joins two namespaces. It is the lower one's default route.
type vethPair struct {
	upper, lower           *namespace
	upperIndex, lowerIndex int

	mu        sync.Mutex
	stopSteps func() // while its cap has a Step
}

// connect joins lower to upper, and gives lower the addresses. Upper routes the prefixes
// in behind to lower, or those addresses if there are none.
func (n *Network) connect(upper, lower *namespace, addresses []netip.Addr, behind ...netip.Prefix) (*vethPair, error) {
	c := &vethPair{upper: upper, lower: lower}
	ends := netlink.NewLinkAttrs()
	ends.Name, ends.MTU, ends.Flags = fmt.Sprintf("lab%d", n.veths.Add(1)), n.mtu, net.FlagUp
	ends.HardwareAddr, ends.NumTxQueues, ends.NumRxQueues = hardwareAddress, 1, 1
	pair := netlink.NewVeth(ends)
	pair.PeerName, pair.PeerHardwareAddr, pair.PeerNamespace = "eth0", hardwareAddress, netlink.NsFd(lower.file.Fd())
	if upper == n.machine {
		pair.Name = machineDevice
	} else {
		// The kernel takes a second to notice the carrier if both ends have one index.
		pair.Index = 1000 + int(n.veths.Add(1))
	}
	if err := upper.do(func() error { return netlink.LinkAdd(pair) }); err != nil {
		return nil, fmt.Errorf("making a veth pair: %w", err)
	}
	c.upperIndex = pair.Index
	if behind == nil {
		for _, a := range addresses {
			behind = append(behind, single(a))
		}
	}
	err := lower.do(func() error {
		end, err := netlink.LinkByName(pair.PeerName)
		if err != nil {
			return err
		}
		c.lowerIndex = end.Attrs().Index
		// IPv6 would only add traffic. This fails on a kernel that has none.
		_ = netlink.LinkSetIP6AddrGenMode(end, nl.IN6_ADDR_GEN_MODE_NONE)
		return errors.Join(netlink.LinkSetUp(end), assign(end, addresses...), route(end, everywhere))
	})
	if err != nil {
		return nil, err
	}
	return c, upper.do(func() error {
		// Asking for the device makes the kernel notice the carrier now, and
		// not after the first packets have been lost.
		end, err := netlink.LinkByIndex(c.upperIndex)
		if err != nil {
			return err
		}
		return route(end, behind...)
	})
}

func assign(to netlink.Link, addresses ...netip.Addr) error {
	for _, a := range addresses {
		if err := netlink.AddrAdd(to, &netlink.Addr{IPNet: ipNet(single(a))}); err != nil {
			return fmt.Errorf("adding address %s: %w", a, err)
		}
	}
	return nil
}

func route(through netlink.Link, to ...netip.Prefix) error {
	index := through.Attrs().Index
	if err := netlink.NeighSet(&netlink.Neigh{LinkIndex: index, State: netlink.NUD_PERMANENT, IP: farEnd, HardwareAddr: hardwareAddress}); err != nil {
		return fmt.Errorf("adding a neighbour: %w", err)
	}
	for _, p := range to {
		if err := netlink.RouteReplace(&netlink.Route{LinkIndex: index, Dst: ipNet(p), Gw: farEnd, Flags: unix.RTNH_F_ONLINK}); err != nil {
			return fmt.Errorf("adding a route to %s: %w", p, err)
		}
	}
	return nil
}

// addBlackholeRoute silently drops packets for the addresses in p that nobody has.
func addBlackholeRoute(p netip.Prefix) error {
	return netlink.RouteAdd(&netlink.Route{Dst: ipNet(p), Type: unix.RTN_BLACKHOLE})
}

func single(a netip.Addr) netip.Prefix { return netip.PrefixFrom(a, 32) }

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), 32)}
}

// within returns the address that ends in the bytes c and d within a /16.
func within(p netip.Prefix, c, d int) netip.Addr {
	a := p.Addr().As4()
	return netip.AddrFrom4([4]byte{a[0], a[1], byte(c), byte(d)})
}
