package exchange

import (
	"time"

	"lockstep/internal/proto/wire"
)

const (
	// frameCost is what holding a batch is charged besides its bytes.
	frameCost = 128
	// maxInitialCredit is enough for a stream to fill the time that its first
	// grant takes. More would only make an incast worse.
	maxInitialCredit = 320 << 10
	// minInitialCredit lets a barrier pass, however many ranks share the buffer.
	minInitialCredit = 512
	// overcommit is how many windows a receiver grants at once, since some of its
	// senders are busy with others.
	overcommit = 4
	// farStreams through the store can take all of a receiver's credit.
	farStreams = 8
)

func cost(size int) int64 { return int64(size) + frameCost }

// initialCredit is what every stream may send without a grant: its share of the
// receiver's buffer. Both ends work it out, so it costs no frame.
func (c *Config) initialCredit() int64 {
	return min(max(c.ReceiveBuffer/int64(c.Ranks), minInitialCredit), maxInitialCredit)
}

// longestEagerReplay is the longest stream that a replacement is sent, or sends, without
// a grant. All peers have all of the round's streams for it at once, and it wants only some.
func (c *Config) longestEagerReplay() int64 {
	return min(max(c.Window/int64(c.Ranks), frameCost), 4<<10)
}

// withinInitialCredit reports whether a stream's first batches, of so many
// bytes in all, need no grant.
func (c *Config) withinInitialCredit(batches uint32, bytes int64) bool {
	return bytes+int64(batches)*frameCost <= c.initialCredit()
}

// flowControl decides how much a receiver's senders may send beyond their initial
// credit. It has two limits: one spares the receiver's memory, and one its link.
type flowControl struct {
	// held is the sum of the streams' reserved, and the cost of the batches that the
	// program has yet to release. Nothing is granted once it has reached limit.
	limit, held int64
	// inFlight is the sum of the streams' inFlight. Nothing is granted once it has
	// reached overcommit windows. Invariant: inFlight <= held.
	window, inFlight int64
	rtt              rttEstimate // from a grant to its batch
}

// credit is one stream's part of flow control.
type credit struct {
	// offered is the sizes of the batches that are ready, from the stream's next on.
	offered []uint32
	// granted is how many of those may be sent. Invariant: granted <= len(offered).
	granted uint32
	// reserved is the cost of the granted ones.
	reserved int64
	// inFlight is the part of reserved that is not overdue. Invariant: inFlight <= reserved.
	inFlight  int64
	grantedAt time.Duration
}

// addOffers notes the batches of an Offer, skipping those at its start that are known already.
func (c *credit) addOffers(sizes wire.Sizes, known uint32) {
	for i := known; i < sizes.Len(); i++ {
		c.offered = append(c.offered, sizes.At(i))
	}
}

func (c *credit) wantsMore() bool { return int(c.granted) < len(c.offered) }

func (fc *flowControl) canGrant() bool {
	return fc.inFlight < overcommit*fc.window && fc.held < fc.limit
}

// worthGranting is true once a whole window is free, so that grants leave in bunches.
func (fc *flowControl) worthGranting() bool { return fc.inFlight <= (overcommit-1)*fc.window }

// grant gives a stream up to a window of credit, and returns for how many more batches.
// A far sender's is as much as memory allows a few streams, and does not count as in flight.
func (fc *flowControl) grant(c *credit, far bool, now time.Duration) (batches int) {
	most := fc.window
	if far {
		most = max(most, fc.limit/farStreams)
	}
	for c.wantsMore() && c.reserved < most && fc.held < fc.limit {
		size := cost(int(c.offered[c.granted]))
		c.granted, c.grantedAt = c.granted+1, now
		fc.reserve(c, size)
		if !far {
			fc.addInFlight(c, size)
		}
		batches++
	}
	return batches
}

// arrived charges for a stream's next batch, in place of what was reserved for it.
func (fc *flowControl) arrived(c *credit, size int, far bool, now time.Duration) {
	if c.granted > 0 {
		reserved := cost(int(c.offered[0]))
		c.granted--
		fc.reserve(c, -reserved)
		fc.addInFlight(c, -min(reserved, c.inFlight))
		if !far {
			fc.rtt.sample(now - c.grantedAt)
		}
	}
	if len(c.offered) > 0 {
		c.offered = c.offered[1:]
	}
	fc.held += cost(size)
}

// release ends the charge for a batch that the program has used.
func (fc *flowControl) release(size int) { fc.held -= cost(size) }

func (fc *flowControl) overdue(c *credit, now time.Duration) bool {
	return c.inFlight > 0 && now-c.grantedAt > fc.rtt.timeout(minGrantTimeout)
}

// expire stops counting a stream's grants as in flight, so that a few dead senders
// do not stall the living. Their memory stays reserved, since they may still come.
func (fc *flowControl) expire(c *credit) { fc.addInFlight(c, -c.inFlight) }

// revoke takes back all of a stream's credit, and forgets its offers.
func (fc *flowControl) revoke(c *credit) {
	fc.expire(c)
	fc.reserve(c, -c.reserved)
	*c = credit{}
}

func (fc *flowControl) reserve(c *credit, n int64) { c.reserved, fc.held = c.reserved+n, fc.held+n }

func (fc *flowControl) addInFlight(c *credit, n int64) {
	c.inFlight, fc.inFlight = c.inFlight+n, fc.inFlight+n
}
