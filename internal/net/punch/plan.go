package punch

import (
	"net/netip"
	"time"
)

// Method is one end's part in making a connection.
type Method uint8

// The methods. The two ends of a pair get Connect and Accept, Spray and Guess,
// or both the same.
const (
	Impossible   Method = iota // see Obstacle
	Accept                     // wait for the other to connect
	Connect                    // no gateway is in the way
	Simultaneous               // connect, while the other does the same
	Spray                      // hold many sockets open, each with a new external port
	Guess                      // try ports until one is a sprayed socket's
)

// Plan is what one end of a pair does. Both ends work theirs out from the
// roster alone, so the rendezvous never has to think about pairs.
type Plan struct {
	Method Method
	Target netip.AddrPort
	Client bool          // this end starts the TLS handshake
	Lag    time.Duration // before the first SYN
}

// Choose returns self's plan for reaching other. Exactly one of the two must be
// told that it leads, which settles who acts where either could.
func Choose(self, other Address, leads bool) Plan {
	mine, theirs := self.NAT.Mapping, other.NAT.Mapping
	oneWay := func(connects bool, target netip.AddrPort) Plan {
		if connects {
			return Plan{Method: Connect, Target: target, Client: true}
		}
		return Plan{Method: Accept}
	}
	switch {
	case Obstacle(self, other) != "":
		return Plan{Method: Impossible}
	case mine == Open && theirs == Open:
		return oneWay(leads, other.Public)
	case mine == Open || theirs == Open:
		return oneWay(theirs == Open, other.Public)
	case self.Public.Addr() == other.Public.Addr():
		// Few gateways support hairpinning: sending a packet for their own public address back inside.
		return oneWay(leads, other.Private)
	case mine == Symmetric:
		return Plan{Method: Spray, Target: other.Public}
	case theirs == Symmetric:
		return Plan{Method: Guess, Target: other.Public, Client: true}
	}
	plan := Plan{Method: Simultaneous, Target: other.Public, Client: leads}
	if other.NAT.Resets && (leads || !self.NAT.Resets) {
		// A reset that crosses the other end's SYN leaves the gateways confused.
		plan.Lag = crossingTime / 2
	}
	return plan
}

// Obstacle says why two workers can have no link, or returns "" if they may.
func Obstacle(a, b Address) string {
	switch together := a.Public.Addr() == b.Public.Addr(); {
	case !together && a.NAT.Mapping == Symmetric && b.NAT.Mapping == Symmetric:
		return "both are behind symmetric NAT"
	case together && (a.isLinkLocal() || b.isLinkLocal()):
		// Every sandbox of Lambda has the same one, so a worker would dial itself.
		return "they share a public address, and a link-local address leads nowhere"
	}
	return ""
}

// A symmetric end holds Sprayed sockets open while the other tries at most
// MaxGuesses ports. Over 64,512 ports one guess in 252 hits, and all of them
// miss 3 times in 10,000.
const (
	Sprayed    = 256
	MaxGuesses = 2048
)

// Guessed returns the nth address to try for a gateway that was seen to use
// sample. Half of the guesses move outwards from it, which is best if the gateway
// counts up or keeps to a block. The others stride over all ports, in case the
// sample was not typical. All stay on the gateway's address and off the
// well-known ports.
func Guessed(sample netip.AddrPort, n int) netip.AddrPort {
	const lowest, ports = 1024, 1<<16 - 1024
	const stride = 39871 // the golden section of ports, and prime to it
	step := (n/4 + 1) % ports
	switch n % 4 {
	case 1, 3:
		step = (n/2 + 1) % ports * stride % ports
	case 2:
		step = ports - step
	}
	return netip.AddrPortFrom(sample.Addr(), uint16(lowest+(int(sample.Port())-lowest+step+ports)%ports))
}
