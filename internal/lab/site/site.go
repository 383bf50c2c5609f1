// Package site lets a job be submitted to a lab on this machine.
package site

import (
	"net/netip"

	"lockstep/internal/lab"
	"lockstep/internal/platform/submit"
	"lockstep/internal/proto/identity"
)

// port is where every service listens, since each has an address to itself.
const port = 7400

// Lab is a submit.Site that runs the services on a lab's public network.
type Lab struct {
	*lab.Lab
	// Env is added to the services' environment.
	Env []string
	// SubmitterNAT is as in the lab's Config.
	SubmitterNAT bool
}

// Address implements submit.Site.
func (l Lab) Address(role identity.Role, n int) (submit.Address, error) {
	address := netip.AddrPortFrom(l.Lab.Address(role, n), port).String()
	if l.SubmitterNAT && role == identity.Coordinator { // The address is its gateway's.
		return submit.Address{Listen: netip.AddrPortFrom(netip.IPv4Unspecified(), port).String(), Public: address}, nil
	}
	return submit.Address{Listen: address, Public: address}, nil
}

// Start implements submit.Site.
func (l Lab) Start(s submit.Service) (submit.Process, error) {
	service := lab.Service{
		Command: lab.Command{Path: s.Path, Args: append([]string{string(s.Role)}, s.Flags...), Env: l.Env, Input: s.Input},
		Role:    s.Role, Events: s.Events,
	}
	for _, a := range s.Addresses {
		service.Addresses = append(service.Addresses, netip.MustParseAddrPort(a.Public).Addr())
	}
	return l.StartService(service)
}
