package limits

const mib = 1 << 20

// Budget is the parts of a worker's memory, in bytes. The first four add up to
// more than Heap, since they are not full at once: what a program has sent and
// uploaded, it has usually stopped holding.
type Budget struct {
	// Program is what a step may plan to hold.
	Program int64
	// ReplayBuffer holds what a rank has sent in a round, for a receiver's replacement.
	ReplayBuffer int64
	// ReceiveBuffer holds batches that have come and that the step has yet to read.
	ReceiveBuffer int64
	// Uploads is the parts of files that are on their way to the store.
	Uploads int64
	// Heap is what Go's collector is told to stay under. The rest is for the
	// executable, and for the collector to catch up.
	Heap int64
}

// BudgetOf divides a worker's limit. A test holds the table in docs/protocol.md to it.
func BudgetOf(limit int64) Budget {
	return Budget{
		Program:       limit / 2,
		ReplayBuffer:  limit * 3 / 10,
		ReceiveBuffer: min(limit/16, 128*mib), // it only has to keep a link busy
		Uploads:       min(limit/8, 512*mib),  // several large parts at once, since one connection does not fill a fast link
		Heap:          limit*85/100 - 24*mib,
	}
}
