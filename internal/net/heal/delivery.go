package heal

import "time"

// stuckAfter is longer than it takes to make up for two losses in a row.
const stuckAfter = time.Second

// Delivery tells whether a link is stuck: it has bytes to deliver, and has lately delivered
// none. It need not be silent for that, since small packets may pass where large ones do not.
// The zero value is ready for use.
type Delivery struct {
	owed    bool
	acked   uint64
	movedAt time.Duration
}

// Check takes the kernel's count of acknowledged bytes, and whether more should
// have been. Bytes for which a slow or frozen peer has no room are not owed.
func (d *Delivery) Check(owed bool, acked uint64, now time.Duration) (stuck bool) {
	if !d.owed || !owed || acked != d.acked {
		*d = Delivery{owed, acked, now}
	}
	return now-d.movedAt >= stuckAfter
}
