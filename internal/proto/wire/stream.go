package wire

// A stream is the batches that one rank sends another in one operation of one
// attempt, numbered from 0. Its first bytes need no credit, so a short stream is
// nothing but Data. Any frame may be lost, repeated or overtaken.

// OfferFrame tells a receiver which batches are ready, so that it can grant them.
type OfferFrame struct {
	// With Fin, the stream ends after these batches. With AckRequest, the frame
	// offers nothing and only asks for a Grant.
	Flags Flags
	// First is the number of the first batch offered.
	First uint32
	// Sent is how many batches have been sent. A receiver that has fewer has lost some.
	Sent uint32
	// Digest, with Fin, covers the whole stream.
	Digest uint64
	Sizes  Sizes
}

// Frame packs o.
func (o OfferFrame) Frame() Frame {
	return Frame{Kind: Offer, Flags: o.Flags, slots: slots{o.First, o.Sent, o.Digest}, Payload: o.Sizes}
}

// Offer unpacks a frame of that kind.
func (f *Frame) Offer() OfferFrame {
	return OfferFrame{f.Flags, f.slots.a, f.slots.b, f.slots.c, f.Payload}
}

// Sizes is the sizes of consecutive batches, four bytes each.
type Sizes []byte

// Len returns the number of batches.
func (s Sizes) Len() uint32 { return uint32(len(s) / 4) }

// At returns the size of the ith.
func (s Sizes) At(i uint32) uint32 { return le.Uint32(s[4*i:]) }

// Append adds one.
func (s Sizes) Append(size int) Sizes { return le.AppendUint32(s, uint32(size)) }

// GrantFrame acknowledges batches, and gives the sender credit for more.
type GrantFrame struct {
	// With AckRequest, the receiver asks for an Offer. With Retransmit, the sender
	// must go back to batch Acked.
	Flags Flags
	// Acked is how many batches the receiver has.
	Acked uint32
	// Limit is the number of the first batch that it has no room for.
	Limit uint32
}

// Frame packs g.
func (g GrantFrame) Frame() Frame {
	return Frame{Kind: Grant, Flags: g.Flags, slots: slots{a: g.Acked, b: g.Limit}}
}

// Grant unpacks a frame of that kind.
func (f *Frame) Grant() GrantFrame { return GrantFrame{f.Flags, f.slots.a, f.slots.b} }

// DataFrame carries one batch.
type DataFrame struct {
	// With Fin, it is the stream's last. With AckRequest, the sender asks for a Grant.
	Flags Flags
	// Seq is the batch's number.
	Seq uint32
	// Marker, unless it is zero, asks for an Echo.
	Marker uint32
	// Digest covers the stream up to and including this batch.
	Digest uint64
	Batch  []byte
}

// Frame packs d.
func (d DataFrame) Frame() Frame {
	return Frame{Kind: Data, Flags: d.Flags, slots: slots{d.Seq, d.Marker, d.Digest}, Payload: d.Batch}
}

// Data unpacks a frame of that kind.
func (f *Frame) Data() DataFrame {
	return DataFrame{f.Flags, f.slots.a, f.slots.b, f.slots.c, f.Payload}
}

// EchoFrame says that the frame with this marker has arrived, whether or not it was accepted.
type EchoFrame struct {
	Marker uint32
	// Offset is that of a CallFrame, and zero for Data.
	Offset uint64
}

// Frame packs e.
func (e EchoFrame) Frame() Frame { return Frame{Kind: Echo, slots: slots{b: e.Marker, c: e.Offset}} }

// Echo unpacks a frame of that kind.
func (f *Frame) Echo() EchoFrame { return EchoFrame{f.slots.b, f.slots.c} }
