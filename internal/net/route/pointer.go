package route

import "lockstep/internal/proto/wire"

// A Pointer tells a worker where in the store another has left frames for it. The coordinator passes it on, or drops it.
type Pointer struct {
	// Peer is its receiver on the way to the coordinator, and its sender from there.
	Peer wire.Peer `json:"peer"`
	// Number counts the sender's pointers to this receiver from 1, so that a gap shows.
	Number uint64 `json:"number,omitempty"`

	// The frames are a range of an object, which has this hash.
	Key    string `json:"key,omitempty"`
	Offset int64  `json:"offset,omitempty"`
	Size   int64  `json:"size,omitempty"`
	Sum    uint64 `json:"sum,omitempty"`
	// Or they are here, if they are few and carry none of a program's data.
	Frames []byte `json:"frames,omitempty"`

	// Missed, instead of all that, says that the sender may have missed frames that the receiver had left for it.
	Missed bool `json:"missed,omitempty"`
}
