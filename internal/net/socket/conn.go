package socket

import (
	"math"
	"net"
	"time"
)

// NoEvidence is the first result of Silence if the kernel does not tell.
const NoEvidence time.Duration = math.MaxInt64

// Reset closes c with a TCP reset. To a coordinator, an orderly close means that
// the worker has ended, and a reset only that the connection has.
func Reset(c *net.TCPConn) {
	_ = c.SetLinger(0)
	_ = c.Close()
}
