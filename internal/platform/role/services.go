package role

import (
	"context"
	"flag"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"

	"lockstep/internal/net/relay"
	"lockstep/internal/net/rendezvous"
	"lockstep/internal/proto/identity"
)

// serve is the rendezvous or a relay of one job, until its submitter kills it.
// Those that serve many jobs, with metrics, are commands of `lockstep`.
func serve(role identity.Role, args []string) int {
	flags := flag.NewFlagSet(string(role), flag.ContinueOnError)
	listen := flags.String("listen", "", "the `addresses` to listen on")
	// Off by default: see rendezvous.Options.Relays.
	relays := flags.String("relays", "", "the `addresses` of the relays, for a rendezvous")
	if flags.Parse(args) != nil {
		return exitUsage
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", role, runService(role, list(*listen), list(*relays)))
	return exitUsage
}

func list(text string) []string {
	return strings.FieldsFunc(text, func(c rune) bool { return c == ',' })
}

func runService(role identity.Role, listen, relays []string) error {
	authority, err := identity.FromEnvironment()
	if err != nil {
		return err
	}
	listeners, err := Listen(listen)
	if err != nil {
		return err
	}
	if role == identity.Relay {
		server, err := relay.New(authority)
		if err != nil {
			return err
		}
		return server.Serve(context.Background(), listeners...)
	}
	resolved, err := Resolve(relays...)
	if err != nil {
		return err
	}
	server, err := rendezvous.New(authority, rendezvous.Options{Relays: resolved, RelayNames: relays})
	if err != nil {
		return err
	}
	return server.Serve(context.Background(), listeners...)
}

// Listen listens on each of a service's addresses.
func Listen(addresses []string) ([]net.Listener, error) {
	var listeners []net.Listener
	for _, address := range addresses {
		listener, err := net.Listen("tcp4", address)
		if err != nil {
			return nil, err
		}
		listeners = append(listeners, listener)
	}
	return listeners, nil
}

// Resolve returns the IPv4 address of each host:port.
func Resolve(addresses ...string) ([]netip.AddrPort, error) {
	var resolved []netip.AddrPort
	for _, address := range addresses {
		a, err := net.ResolveTCPAddr("tcp4", address)
		if err != nil {
			return nil, err
		}
		resolved = append(resolved, netip.AddrPortFrom(a.AddrPort().Addr().Unmap(), a.AddrPort().Port()))
	}
	return resolved, nil
}
