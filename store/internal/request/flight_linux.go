package request

import (
	"cmp"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// queueShare is the time that one connection's bytes may take in the queue of a link.
	queueShare = 10 * time.Millisecond
	// A download's acknowledgements queue behind the parts that are going up, so it keeps pace only with as much in flight as those have together.
	downloadShares = 2.5
	// leastSocketBuffer lets a few packets be in flight on any link.
	leastSocketBuffer = 32 << 10
	// leastReceiveBuffer lets two jumbo packets be in flight, so that a slow link's downloads fit its queue together.
	// If they overflow it, a sender that uses BBR takes the losses for a rate limit, and keeps to its
	// share for many seconds after the others have ended.
	leastReceiveBuffer = 10 << 10
)

// limitFlight bounds a new connection's bytes in flight, if the link's rate is known. Left to
// itself, TCP overflows the link's queue. Each packet that a peer's short stream loses there
// holds up an all-to-all for a retransmission timeout. journal/bytes-in-flight.md has the measurements.
// It returns the receive buffer that a long download should have, if that is larger.
func (c *Client) limitFlight(fd int, dialed time.Duration, isRepeat bool) (wider int) {
	rate := c.Budget.Load().rate
	if rate == 0 {
		return 0
	}
	roundTrip := int64(dialed) // That is at least one, and must do where TCP_INFO is denied.
	if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
		roundTrip = int64(time.Duration(info.Rtt+1) * time.Microsecond)
	}
	// Later handshakes wait in the queue, so the shortest counts.
	c.roundTrip.Store(min(cmp.Or(c.roundTrip.Load(), roundTrip), roundTrip))
	path := 2 * time.Duration(c.roundTrip.Load())
	// The kernel doubles what it is given, for its own overhead.
	if most := mostSocketBuffer(); rate*path.Seconds() <= most {
		size := rate * (path + queueShare).Seconds() / 2
		send, receive := max(size, leastSocketBuffer), max(size, leastReceiveBuffer)
		// A sender waits for a timer if no whole packet fits, as on loopback, or if it loses one of only two.
		// A try that had to be repeated is the sign of a link that loses packets.
		if packet, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG); packet > leastReceiveBuffer || isRepeat {
			receive = send
		}
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, int(min(receive, most)))
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, int(min(send, most)))
		if long := min(downloadShares*size, most); long > receive {
			return int(long)
		}
	}
	return 0
}

// widen raises a connection's receive buffer.
func widen(fd, size int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, size)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, 2*size)
}

// mostSocketBuffer returns the largest buffer that may be asked for. The kernel's own choice may be larger.
var mostSocketBuffer = sync.OnceValue(func() float64 {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	most := math.MaxInt32
	for _, option := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF} {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, math.MaxInt32/2)
		doubled, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, option)
		most = min(most, doubled/2)
	}
	return float64(most)
})
