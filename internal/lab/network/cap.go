package network

import (
	"errors"
	"fmt"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// A capped link holds queueTime's worth before it drops packets, and after a
	// pause may send catchUpTime's worth at once.
	queueTime     = 100 * time.Millisecond
	catchUpTime   = 10 * time.Millisecond
	minQueueBytes = 128 << 10 // two of the largest packets

	// burstSpeedup is how much faster than its rate a link carries its burst.
	// Lambda's was measured at 8 to 27 times.
	burstSpeedup = 16

	// LongestBurst bounds the time in which an empty bucket fills, which the kernel keeps in 32 bits.
	LongestBurst = 4 * time.Minute
)

// Cap is a token bucket for each direction of a link. The zero value is no cap.
type Cap struct {
	Rate  int64 // bytes a second
	Burst int64 // bytes that the bucket holds; it starts full
	// Step, if not zero, is how often the bucket gets its tokens, all at once. Otherwise they come evenly.
	Step time.Duration
}

// ticks returns the time that a rate takes for size bytes, in the kernel's unit.
func ticks(size, rate int64) uint32 {
	return uint32(float64(size) / float64(rate) * netlink.TIME_UNITS_PER_SEC * netlink.TickInUsec())
}

// tokenBucket returns c as the queueing discipline of a device.
func (c Cap) tokenBucket(device int) *netlink.Tbf {
	bucket := &netlink.Tbf{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: device, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT}}
	if c.Rate == 0 {
		return bucket
	}
	worth := func(d time.Duration) uint32 {
		return uint32(min(max(float64(c.Rate)*d.Seconds(), minQueueBytes), 1<<30))
	}
	size := max(c.Burst, int64(worth(catchUpTime)))
	bucket.Rate, bucket.Limit = uint64(c.Rate), worth(queueTime)
	bucket.Buffer = ticks(size, c.Rate)
	if c.Burst > 0 {
		bucket.Peakrate, bucket.Minburst = burstSpeedup*bucket.Rate, worth(catchUpTime)
	}
	return bucket
}

// limit gives the pair a cap, with full buckets.
func (c *vethPair) limit(to Cap) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endSteps()
	if to.Step > 0 {
		c.stopSteps, err = c.startSteps(to)
		return err
	}
	at := func(device int) func() error {
		return func() error {
			if to.Rate > 0 {
				return netlink.QdiscReplace(to.tokenBucket(device))
			}
			// Of two faults that overlap, the first to end has lifted it.
			if err := netlink.QdiscDel(to.tokenBucket(device)); !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.EINVAL) {
				return err
			}
			return nil
		}
	}
	if err := errors.Join(c.upper.do(at(c.upperIndex)), c.lower.do(at(c.lowerIndex))); err != nil {
		return fmt.Errorf("capping a link: %w", err)
	}
	return nil
}

// endSteps needs c.mu.
func (c *vethPair) endSteps() {
	if c.stopSteps != nil {
		c.stopSteps()
		c.stopSteps = nil
	}
}

// close frees the lower namespace, and with it the pair.
func (c *vethPair) close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endSteps()
	return c.lower.file.Close()
}
