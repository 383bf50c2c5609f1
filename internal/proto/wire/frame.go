package wire

import (
	"encoding/binary"
	"fmt"
)

// Frame is what one rank sends another. On a link it is an envelope of 67
// bytes, little-endian, or the shorter form in short.go, followed by the payload:
//
//	 0 trail        1 kind               2 flags    3 payload length
//	 7 job
//	15 from rank   19 from incarnation
//	27 to rank     31 to incarnation
//	39 round       43 attempt           47 operation
//	51 the kind's own fields, in three slots of 4, 4 and 8 bytes
//
// Each kind has a type that names its fields, and that says what they mean.
// DataFrame{...}.Frame() makes a frame, and Frame.Data() reads one.
//
//	Kind      51          55       59                 Payload    Flags
//
//	Of a stream, in stream.go:
//	Offer     First       Sent     Digest             sizes      Fin, AckRequest, Merge
//	Grant     Acked       Limit                                  AckRequest, Retransmit
//	Data      Seq         Marker   Digest             the batch  Fin, AckRequest, Merge
//	Echo                  Marker   Offset
//
//	Of a call, in call.go:
//	Request   Call        Marker   Offset             request    AckRequest, Merge
//	Reply     Call        Marker   Offset             reply      AckRequest, Merge, Stateful
//	Cancel    Call                                               Merge
//	Query     Call        Marker   Offset             calls      AckRequest, Merge, Fin
//	Unknown                                           calls      Retransmit, Fin
//
//	Of a link, in link.go:
//	Ping
//	Credit    Hops        Bytes
//	Ask       About.Rank           About.Incarnation
//	Distance  About.Rank  Links    About.Incarnation
//	Loss      About
//	Timing                                                       AckRequest, Fin
//
//	Through a relay, in link.go:
//	Invite
//	Carry     Tunnel                                  TLS bytes
//	Hangup    Tunnel                                             Fin
//
// Only the frames of streams and calls have a round and an attempt. A call's have their Sum in the operation's place.
type Frame struct {
	Kind     Kind
	Flags    Flags
	Job      Job
	From, To Peer
	Attempt  Attempt
	Op       uint32
	slots    slots
	Payload  []byte
}

// slots holds a kind's own fields. They have no meaning without the kind.
type slots struct {
	a, b uint32
	c    uint64
}

// Addressed returns f with its job, its sender and its receiver filled in.
func (f Frame) Addressed(job Job, from, to Peer) Frame {
	f.Job, f.From, f.To = job, from, to
	return f
}

// Kind says what a frame is for.
type Kind uint8

// The kinds of frame that make up streams and calls.
const (
	Offer Kind = iota + 1
	Grant
	Data
	Echo

	Request
	Reply
	Cancel
	Query
	Unknown
)

// IsOfCall reports whether such a frame is a CallFrame.
func (k Kind) IsOfCall() bool { return k >= Request && k <= Unknown }

// HasData reports whether such a frame's payload is a program's own.
func (k Kind) HasData() bool { return k == Data || k == Request || k == Reply }

// FirstLinkKind and above belong to the links and never reach a stream.
const FirstLinkKind Kind = 16

// The kinds of frame that links and relays use among themselves.
const (
	// Ping is answered by the kernel's acknowledgement, and if it has AckRequest, by a Ping with Fin. A payload is padding.
	Ping Kind = FirstLinkKind + iota
	Credit
	Ask
	Distance
	Loss

	// Invite, through a relay, says that the sender wants a tunnel.
	Invite
	Carry
	Hangup

	// Timing, with AckRequest, follows data on an indirect route, and is answered by one with Fin.
	Timing
)

// Flags qualify a frame. Each kind's type says how.
type Flags uint8

// The flags.
const (
	Fin Flags = 1 << iota
	Retransmit
	AckRequest
	// Merge says that the frame is likely to be one of many. On the grid it may be held for others, to share a write.
	Merge
	// Stateful, in a Reply, says that its handler may keep something of the request, which would die with its worker.
	Stateful
)

// Has reports whether flag is set.
func (f Flags) Has(flag Flags) bool { return f&flag != 0 }

// Trail says how a frame came to be on a link. It is the only part of the
// envelope that changes along the way.
type Trail uint8

// Relayed is set in a Trail once the frame has been through a relay. The other
// bits count the workers that have forwarded it.
const Relayed Trail = 0x80

// Hops returns how many workers have forwarded the frame.
func (t Trail) Hops() int { return int(t &^ Relayed) }

const (
	// EnvelopeSize is the length of all that goes on a link before a payload.
	EnvelopeSize = 67
	// MaxPayload is the largest batch.
	MaxPayload = 256 << 20
	// MaxCarry is the largest payload that a relay takes.
	MaxCarry = 128 << 10
)

var le = binary.LittleEndian

// AppendEnvelope appends all that goes on a link before f's payload.
func (f *Frame) AppendEnvelope(b []byte, t Trail) []byte {
	b = append(b, byte(t), byte(f.Kind), byte(f.Flags))
	b = le.AppendUint32(b, uint32(len(f.Payload)))
	b = le.AppendUint64(b, uint64(f.Job))
	for _, p := range [...]Peer{f.From, f.To} {
		b = le.AppendUint32(b, uint32(p.Rank))
		b = le.AppendUint64(b, uint64(p.Incarnation))
	}
	for _, n := range [...]uint32{uint32(f.Attempt.Round), uint32(f.Attempt.Number), f.Op, f.slots.a, f.slots.b} {
		b = le.AppendUint32(b, n)
	}
	return le.AppendUint64(b, f.slots.c)
}

// ParseEnvelope returns the frame that b begins, its trail, and the length of
// the payload that follows.
func ParseEnvelope(b *[EnvelopeSize]byte) (f Frame, t Trail, payload int, err error) {
	t, f = Trail(b[0]), Frame{
		Kind:    Kind(b[1]),
		Flags:   Flags(b[2]),
		Job:     Job(le.Uint64(b[7:])),
		From:    Peer{Rank(le.Uint32(b[15:])), Incarnation(le.Uint64(b[19:]))},
		To:      Peer{Rank(le.Uint32(b[27:])), Incarnation(le.Uint64(b[31:]))},
		Attempt: Attempt{Round(le.Uint32(b[39:])), AttemptNumber(le.Uint32(b[43:]))},
		Op:      le.Uint32(b[47:]),
		slots:   slots{le.Uint32(b[51:]), le.Uint32(b[55:]), le.Uint64(b[59:])},
	}
	n := le.Uint32(b[3:])
	if n > MaxPayload {
		return f, t, 0, fmt.Errorf("a frame of %d bytes is over the limit of %d", n, MaxPayload)
	}
	if uint32(f.From.Rank) >= MaxRanks || uint32(f.To.Rank) >= MaxRanks {
		return f, t, 0, fmt.Errorf("a frame from rank %d to rank %d names no rank", f.From.Rank, f.To.Rank)
	}
	return f, t, int(n), nil
}
