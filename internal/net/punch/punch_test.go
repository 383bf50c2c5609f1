package punch

import (
	"net/netip"
	"testing"
)

var at = netip.MustParseAddrPort

func TestGatewaysAreToldApart(t *testing.T) {
	private := at("10.0.0.2:4000")
	for _, c := range []struct {
		first, second string
		want          Mapping
	}{
		{"10.0.0.2:4000", "10.0.0.2:4000", Open},
		{"192.0.2.1:4000", "192.0.2.1:4000", Preserving},
		{"192.0.2.1:5000", "192.0.2.1:5000", Cone},
		{"192.0.2.1:4000", "192.0.2.1:5000", Symmetric},
		{"192.0.2.1:5000", "192.0.2.2:5000", Symmetric},
	} {
		if got := Classify(private, at(c.first), at(c.second)); got != c.want {
			t.Errorf("seen as %s and %s is %v", c.first, c.second, NAT{Mapping: got})
		}
	}
}

func TestTheTwoEndsOfAPairAgree(t *testing.T) {
	partner := map[Method]Method{Impossible: Impossible, Accept: Connect, Connect: Accept, Simultaneous: Simultaneous, Spray: Guess, Guess: Spray}
	for mine := range Symmetric + 1 {
		for theirs := range Symmetric + 1 {
			for _, gateway := range []string{"192.0.2.1:7", "192.0.2.2:7"} {
				a := Address{at("192.0.2.1:6"), at("10.0.0.1:1"), NAT{Mapping: mine}}
				b := Address{at(gateway), at("10.0.0.2:2"), NAT{Mapping: theirs}}
				p, q := Choose(a, b, true), Choose(b, a, false)
				if partner[p.Method] != q.Method || p.Method != Impossible && p.Client == q.Client {
					t.Errorf("%v plans %v and %v plans %v", a, p, b, q)
				}
			}
		}
	}
}

func TestGuessesStayOnTheGatewayAndCoverAllOfIt(t *testing.T) {
	for _, sample := range []netip.AddrPort{at("192.0.2.1:80"), at("192.0.2.1:1024"), at("192.0.2.1:30000"), at("192.0.2.1:65535")} {
		tried, blocks := map[netip.AddrPort]bool{}, map[uint16]bool{}
		for n := range MaxGuesses {
			guess := Guessed(sample, n)
			if guess.Addr() != sample.Addr() || guess.Port() < 1024 {
				t.Fatalf("guess %d from %v is %v", n, sample, guess)
			}
			tried[guess], blocks[guess.Port()/256] = true, true
		}
		if len(tried) < MaxGuesses*98/100 || len(blocks) != 256-4 {
			t.Errorf("from %v, %d ports were tried in %d blocks", sample, len(tried), len(blocks))
		}
	}
}

func TestASimultaneousOpenSettlesOnTheLongestTTLThatIsNotRefused(t *testing.T) {
	for hops := ShortTTL + 1; hops <= maxTTL; hops++ {
		var o SimultaneousOpen
		for range 2 * maxTTL {
			reaches := o.TTL() == 0 || o.TTL() >= hops
			o.Refused(true, !reaches, false)
		}
		if o.TTL() != hops-1 {
			t.Errorf("with the other gateway %d hops away, the TTL is %d", hops, o.TTL())
		}
	}
}

func TestASimultaneousOpenDoesNotSpinWhenNoTTLIsShortEnough(t *testing.T) {
	var o SimultaneousOpen
	o.Refused(false, false, false)
	if o.Refused(false, false, false) == 0 {
		t.Error("it would try again at once")
	}
}

func TestNobodyDialsALinkLocalAddressBehindAGateway(t *testing.T) {
	for mapping := Preserving; mapping <= Symmetric; mapping++ {
		a := Address{at("192.0.2.1:6"), at("169.254.100.6:1"), NAT{Mapping: mapping}}
		for gateway, possible := range map[string]bool{"192.0.2.1:7": false, "192.0.2.2:7": true} {
			b := Address{at(gateway), at("169.254.100.6:2"), NAT{Mapping: Cone}}
			for _, plan := range []Plan{Choose(a, b, true), Choose(b, a, false)} {
				if (plan.Method != Impossible) != possible || plan.Target.Addr().IsLinkLocalUnicast() {
					t.Errorf("between %v and %v, one plans %v", a, b, plan)
				}
			}
		}
	}
}
