package rendezvous

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
)

// relaysProtocol is named in the handshake of a submitter that wants only a greeting, for the relays in it.
const relaysProtocol = "lockstep-relays"

func (s *Server) nameRelays(_ context.Context, conn *tls.Conn, _ identity.Name) {
	_ = s.send(conn, greeting{Relays: s.options.Relays, RelayNames: s.options.RelayNames}) // It asks again.
}

// AskForRelays returns the addresses of a server's relays. They are names where this machine can resolve those.
func AskForRelays(ctx context.Context, authority *identity.Authority, server string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	const anyClock = 365 * 24 * time.Hour
	credential, err := authority.Issue(identity.Name{Role: identity.Coordinator, Expires: time.Now().Add(anyClock)})
	if err != nil {
		return nil, err
	}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: kernelTimeout}, Config: credential.TLS(identity.Compatible(identity.Rendezvous))}
	dialer.Config.NextProtos = []string{relaysProtocol}
	conn, err := dialer.DialContext(ctx, "tcp4", server)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var g greeting
	if err := wire.ReadMessage(conn, maxGreeting, &g); err != nil {
		return nil, err
	}
	if g.Refusal != "" {
		return nil, errors.New(g.Refusal)
	}
	relays := make([]string, len(g.Relays))
	for i, address := range g.Relays {
		relays[i] = address.String()
		if i < len(g.RelayNames) && resolves(ctx, g.RelayNames[i]) {
			relays[i] = g.RelayNames[i]
		}
	}
	return relays, nil
}

func resolves(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	host, _, _ := net.SplitHostPort(address)
	_, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
	return err == nil
}
