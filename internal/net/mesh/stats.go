package mesh

import (
	"sync/atomic"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
)

// Stats are one rank's figures. Summed over the ranks they are the job's.
type Stats struct {
	report.Sandbox
	Links              int   // neighbours of higher rank that it has had a direct link to
	RendezvousMessages int64 // in and out
	// Bytes of batches, requests and replies that arrived, by the worst leg of their route. They
	// are counted on arrival because the sender knows only the first leg.
	Direct, Forwarded, Relayed int64
	Frames                     report.Frames
}

// status is all that other goroutines may read of the loop's state.
type status struct {
	registered, ready chan struct{}

	sandbox       atomic.Pointer[report.Sandbox]
	routes        atomic.Pointer[route.Report]
	stuck         *atomic.Pointer[[]wire.Peer]
	probes        *atomic.Pointer[probeResult]
	links, writes *atomic.Int64
	arrivals      *arrivals
	traffic       *traffic
	whyStore      *atomic.Pointer[string]
}

func (s *status) stats() Stats {
	t, sandbox := s.traffic, *s.sandbox.Load()
	if why := s.whyStore.Load(); why != nil {
		sandbox.WhyStore = *why
	}
	return Stats{
		Sandbox:   sandbox,
		Links:     int(s.links.Load()),
		Direct:    t.directBytes.Load(),
		Forwarded: t.forwardedBytes.Load(),
		Relayed:   t.relayedBytes.Load(),
		Frames: report.Frames{
			Data: t.data.Load(), Offer: t.offer.Load(), Grant: t.grant.Load(), Echo: t.echo.Load(),
			Link: t.link.Load(), Forwarded: t.forwarded.Load(), Writes: s.writes.Load(),
		},
	}
}

// traffic counts the payload that arrives, by route, and the frames that leave, by kind.
type traffic struct {
	directBytes, forwardedBytes, relayedBytes atomic.Int64
	data, offer, grant, echo, link, forwarded atomic.Int64
}

func (t *traffic) countDelivered(f *routedFrame) {
	size := int64(len(f.Payload))
	switch {
	case !f.Kind.HasData():
	case f.trail&wire.Relayed != 0:
		t.relayedBytes.Add(size)
	case f.trail != 0:
		t.forwardedBytes.Add(size)
	default:
		t.directBytes.Add(size)
	}
}

func (t *traffic) countSent(f *routedFrame) {
	switch {
	case f.source != nil:
		t.forwarded.Add(1)
	case f.Kind.HasData():
		t.data.Add(1)
	case f.Kind == wire.Offer:
		t.offer.Add(1)
	case f.Kind == wire.Grant || f.Kind.IsOfCall():
		t.grant.Add(1)
	case f.Kind == wire.Echo:
		t.echo.Add(1)
	default:
		t.link.Add(1)
	}
}
