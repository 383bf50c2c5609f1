package control

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"lockstep/internal/proto/wire"
)

// Call is one of the things that every rank's step must do in the same order: a
// collective, with its roots, or at last the return. Its low byte says which, and
// the rest is the root, or a hash of what else the ranks must agree on.
type Call uint32

// The calls. Those that have roots are completed by WithRoot or WithRoots, and those on arrays by WithArray.
const (
	Return Call = iota + 1
	Barrier
	Broadcast
	Gather
	GatherEach
	AllGather
	Reduce
	AllReduce
	AllToAll
	Scatter
	Scan
	AllToAllOfValues
	Deliver
	BroadcastArray
	AllReduceArray
	ReduceScatter
)

const rootShift = 8

var callNames = map[Call]string{
	Barrier: "Barrier", Broadcast: "Broadcast", Gather: "Gather", GatherEach: "GatherEach",
	AllGather: "AllGather", Reduce: "Reduce", AllReduce: "AllReduce", AllToAll: "AllToAll",
	Scatter: "Scatter", Scan: "Scan", AllToAllOfValues: "AllToAll of values", Deliver: "Deliver",
	BroadcastArray: "BroadcastArray", AllReduceArray: "AllReduceArray", ReduceScatter: "ReduceScatter",
}

// WithRoot returns the call of a collective with one root.
func (c Call) WithRoot(root wire.Rank) Call { return c | Call(root)<<rootShift }

// WithRoots returns the call of a collective with several roots, in any order.
func (c Call) WithRoots(roots []wire.Rank) Call {
	var b []byte
	for _, root := range slices.Sorted(slices.Values(roots)) {
		b = binary.LittleEndian.AppendUint32(b, uint32(root))
	}
	return c | Call(xxh3.Hash(b))<<rootShift
}

// WithPairs returns the call of an all-to-all from some ranks to some, each in a fixed order.
func (c Call) WithPairs(senders, receivers []wire.Rank) Call {
	b := binary.LittleEndian.AppendUint32(nil, uint32(len(senders)))
	for _, r := range slices.Concat(senders, receivers) {
		b = binary.LittleEndian.AppendUint32(b, uint32(r))
	}
	return c | Call(xxh3.Hash(b))<<rootShift
}

// WithArray returns the call of a collective on arrays, with their type of element,
// and their length or else their root.
func (c Call) WithArray(element string, lengthOrRoot int) Call {
	return c | Call(xxh3.HashStringSeed(element, uint64(lengthOrRoot)))<<rootShift
}

// String says what a rank that made the call did.
func (c Call) String() string {
	kind, root := c&(1<<rootShift-1), int32(c)>>rootShift
	switch kind {
	case Return:
		return "returned from its step"
	case Broadcast, Gather, Reduce, Scatter:
		return fmt.Sprintf("called %s with root %d", callNames[kind], root)
	case GatherEach:
		return fmt.Sprintf("called %s with roots whose hash is %06x", callNames[kind], uint32(c)>>rootShift)
	case AllToAll:
		return fmt.Sprintf("called AllToAll or ManyToMany with senders and receivers whose hash is %06x", uint32(c)>>rootShift)
	case BroadcastArray, AllReduceArray, ReduceScatter:
		return fmt.Sprintf("called %s with a type, and a length or root, whose hash is %06x", callNames[kind], uint32(c)>>rootShift)
	default:
		return "called " + callNames[kind]
	}
}

// Calls is a run of a step's calls. A worker's heartbeats list each call once on
// each connection, in order.
type Calls struct {
	// First is how many calls came before these in the attempt.
	First int    `json:"first"`
	List  []Call `json:"list"`
}
