package wire

// CreditFrame says that bytes which were sent to be forwarded have left the
// forwarder, so that as many more may be sent.
type CreditFrame struct {
	// Hops is how many hops those bytes had made before. Each count has its own credit.
	Hops  uint32
	Bytes uint32
}

// Frame packs c.
func (c CreditFrame) Frame() Frame { return Frame{Kind: Credit, slots: slots{a: c.Hops, b: c.Bytes}} }

// Credit unpacks a frame of that kind.
func (f *Frame) Credit() CreditFrame { return CreditFrame{f.slots.a, f.slots.b} }

// AskFrame asks a neighbour how far it is from a third rank, now and whenever
// that changes.
type AskFrame struct{ About Peer }

// Frame packs a.
func (a AskFrame) Frame() Frame {
	return Frame{Kind: Ask, slots: slots{a: uint32(a.About.Rank), c: uint64(a.About.Incarnation)}}
}

// DistanceFrame answers an Ask.
type DistanceFrame struct {
	About Peer
	// Links is the length of the sender's route to it, or zero if it has none.
	Links uint32
}

// Frame packs d.
func (d DistanceFrame) Frame() Frame {
	return Frame{Kind: Distance, slots: slots{uint32(d.About.Rank), d.Links, uint64(d.About.Incarnation)}}
}

// Distance unpacks a frame of that kind.
func (f *Frame) Distance() DistanceFrame { return DistanceFrame{f.About(), f.slots.b} }

// LossFrame says that frames between its receiver and another rank may have been
// lost. Of the links' own frames only it and Timing are forwarded.
type LossFrame struct{ About Rank }

// Frame packs l.
func (l LossFrame) Frame() Frame { return Frame{Kind: Loss, slots: slots{a: uint32(l.About)}} }

// About returns the third party that an Ask, a Distance or a Loss names, and the
// zero Peer for any other kind.
func (f *Frame) About() Peer {
	if f.Kind != Ask && f.Kind != Distance && f.Kind != Loss {
		return Peer{}
	}
	return Peer{Rank(f.slots.a), Incarnation(f.slots.c)}
}

// CarryFrame takes the next TLS bytes of a tunnel through a relay.
type CarryFrame struct {
	Tunnel uint32
	TLS    []byte
}

// Frame packs c.
func (c CarryFrame) Frame() Frame {
	return Frame{Kind: Carry, slots: slots{a: c.Tunnel}, Payload: c.TLS}
}

// HangupFrame says that a tunnel has ended.
type HangupFrame struct {
	// With Fin, the frame is from the relay itself, which has lost its connection to
	// From. It then ends whichever tunnel there is.
	Flags  Flags
	Tunnel uint32
}

// Frame packs h.
func (h HangupFrame) Frame() Frame {
	return Frame{Kind: Hangup, Flags: h.Flags, slots: slots{a: h.Tunnel}}
}

// Tunnel returns the tunnel that a Carry or a Hangup belongs to.
func (f *Frame) Tunnel() uint32 { return f.slots.a }
