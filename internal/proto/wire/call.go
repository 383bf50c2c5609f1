package wire

// A call is a request and its reply, one frame each. A caller numbers the requests that it sends to each worker from 1
// in every attempt, and one that it sends again gets a new number. Any frame may be lost, repeated or overtaken.

// CallFrame is any frame of a call.
//
//	Request  has request number Call.
//	Reply    has its reply.
//	Cancel   says that the caller no longer wants that.
//	Query    lists which of its requests up to number Call the caller still wants. The server takes no others of those any more.
//	         With Fin it lists requests that the server must not begin any more. Its Unknown has Fin too.
//	Unknown  answers a Query, and lists those for which the server has no request and no unsent reply.
//	         With Retransmit it lists nothing, and asks for a Query.
type CallFrame struct {
	Kind Kind
	// With AckRequest, the frame asks for an Echo of its Marker and its Offset.
	Flags  Flags
	Call   uint32
	Marker uint32
	// Offset is how much the sender has sent this receiver in the attempt's requests and replies,
	// with this frame.
	Offset uint64
	// Sum is a hash of a request or a reply, and of the name of the coordinator that has opened the attempt.
	Sum     uint32
	Payload []byte
}

// Frame packs c.
func (c CallFrame) Frame() Frame {
	return Frame{Kind: c.Kind, Flags: c.Flags, Op: c.Sum, slots: slots{c.Call, c.Marker, c.Offset}, Payload: c.Payload}
}

// Call unpacks a frame of a call.
func (f *Frame) Call() CallFrame {
	return CallFrame{f.Kind, f.Flags, f.slots.a, f.slots.b, f.slots.c, f.Op, f.Payload}
}

// AppendCall adds a call's number to the payload of a Query or an Unknown. The numbers must rise.
func AppendCall(list []byte, call uint32) []byte { return le.AppendUint32(list, call) }

// Listed returns the calls of a Query or an Unknown.
func (c CallFrame) Listed() []uint32 {
	calls := make([]uint32, len(c.Payload)/4)
	for i := range calls {
		calls[i] = le.Uint32(c.Payload[4*i:])
	}
	return calls
}
