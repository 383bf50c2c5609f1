// Package punch tells kinds of NAT apart, and says how two workers behind them
// can get a TCP connection. It has no sockets and no clock: the mesh does what
// it says.
package punch

import "net/netip"

// Mapping is how a gateway picks external ports.
type Mapping uint8

// The mappings, from easiest to hardest.
const (
	Open       Mapping = iota // no gateway at all
	Preserving                // the internal port
	Cone                      // another port, the same for every destination
	Symmetric                 // a new port for every destination
)

// NAT is a kind of gateway.
type NAT struct {
	Mapping Mapping
	Resets  bool // it answers an unexpected SYN with a reset, not with silence
}

// String returns the name that the lab's --nat flag uses, or "none".
func (n NAT) String() string {
	name := [...]string{"none", "preserving", "cone", "symmetric"}[n.Mapping]
	if n.Resets {
		name += "+reset"
	}
	return name
}

// Classify compares a local address with how two destinations saw it.
func Classify(private, first, second netip.AddrPort) Mapping {
	switch {
	case first != second:
		return Symmetric
	case first == private:
		return Open
	case first.Port() == private.Port():
		return Preserving
	}
	return Cone
}

// Address is where a worker can be found. Behind a symmetric gateway the public
// port is only a sample of the ports that the gateway hands out.
type Address struct {
	Public, Private netip.AddrPort
	NAT             NAT
}

// Same reports whether a worker at a can still be reached as if it were at b.
func (a Address) Same(b Address) bool {
	if a.NAT.Mapping == Symmetric && b.NAT.Mapping == Symmetric {
		return a.Public.Addr() == b.Public.Addr() && a.Private == b.Private
	}
	return a.Public == b.Public && a.Private == b.Private && a.NAT.Mapping == b.NAT.Mapping
}

// isLinkLocal reports whether the worker is behind a gateway, at an address that only that can reach.
func (a Address) isLinkLocal() bool {
	return a.NAT.Mapping != Open && a.Private.Addr().IsLinkLocalUnicast()
}
