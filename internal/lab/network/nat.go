package network

import (
	"fmt"
	"strconv"
	"strings"
)

// Mapping is how a gateway chooses an external port.
type Mapping string

// The mappings.
const (
	Preserving Mapping = "preserving" // the internal port
	Cone       Mapping = "cone"       // random, then the same for every destination
	Symmetric  Mapping = "symmetric"  // random again for every destination
)

// Kind is a kind of gateway.
type Kind struct {
	Mapping Mapping
	// Reset and LinkLocal are off by default: see Local.NAT in package lockstep/lab.
	Reset bool // it answers an unsolicited SYN with a reset
	// LinkLocal gives all of its workers the same address, as Lambda's sandboxes
	// have, so that they cannot reach each other.
	LinkLocal bool
}

// Mix is kinds of gateway with their shares.
type Mix []weightedKind

type weightedKind struct {
	kind   Kind
	weight float64
}

// ParseMix reads one kind, as in "cone+reset", or shares, as in "cone=90,symmetric=10".
func ParseMix(text string) (Mix, error) {
	var mix Mix
	for part := range strings.SplitSeq(text, ",") {
		name, number, weighed := strings.Cut(strings.TrimSpace(part), "=")
		name, linkLocal := strings.CutSuffix(name, "+link-local")
		name, reset := strings.CutSuffix(name, "+reset")
		s := weightedKind{Kind{Mapping(name), reset, linkLocal}, 1}
		if m := s.kind.Mapping; m != Preserving && m != Cone && m != Symmetric {
			return nil, fmt.Errorf("%q is not a kind of NAT: use %s, %s or %s, perhaps with +reset and then +link-local", part, Preserving, Cone, Symmetric)
		}
		if weighed {
			n, err := strconv.ParseUint(number, 10, 32)
			if err != nil {
				return nil, fmt.Errorf("the share in %q is not a whole number", part)
			}
			s.weight = float64(n)
		}
		if s.weight > 0 {
			mix = append(mix, s)
		}
	}
	if len(mix) == 0 {
		return nil, fmt.Errorf("the shares in %q are all zero", text)
	}
	return mix, nil
}

// MakeLinkLocal sets LinkLocal for every kind.
func (m Mix) MakeLinkLocal() {
	for i := range m {
		m[i].kind.LinkLocal = true
	}
}

// distribute returns the kinds of n gateways. Every prefix of the list keeps
// to the shares as closely as whole numbers allow.
func (m Mix) distribute(n int) []Kind {
	kinds, owed := make([]Kind, n), make([]float64, len(m))
	for i := range kinds {
		most, total := 0, 0.0
		for j, s := range m {
			owed[j] += s.weight
			total += s.weight
			if owed[j] > owed[most] {
				most = j
			}
		}
		owed[most] -= total
		kinds[i] = m[most].kind
	}
	return kinds
}
