package socket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Silence asks the kernel how long ago data last arrived on c, and for how long its
// retransmissions or keep-alives have gone unacknowledged. A timer in a goroutine would be
// misled by a shortage of CPU. The first result does not grow when this process
// is short of it, and the second not even when the other end is.
func Silence(c *net.TCPConn) (data, unanswered time.Duration, err error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, 0, err
	}
	var info *unix.TCPInfo
	if closed := raw.Control(func(fd uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	}); closed != nil {
		return 0, 0, closed
	}
	if err != nil {
		return NoEvidence, 0, nil //nolint:nilerr // A sandbox denies it.
	}
	// On a link that is full, it takes a few round trips to make up for a loss.
	excused := 4 * time.Duration(info.Rtt) * time.Microsecond
	since := func(ms uint32) time.Duration { return max(time.Duration(ms)*time.Millisecond-excused, 0) }
	data = since(info.Last_data_recv)
	if info.Retransmits > 0 || info.Probes > 1 { // One keep-alive may still be on its way.
		unanswered = min(data, since(info.Last_ack_recv))
	}
	return data, unanswered, nil
}

// longestResend bounds the wait before a lost packet is sent again, from Linux 6.15. With four or more on their way the kernel backs off
// in any case, and behind a full queue four losses would make half a minute. It also makes the kernel give a connection up after 27 s.
const longestResend = 2 * time.Second

// ResendSteadily has the kernel resend a lost heartbeat several times before it begins to back off. Otherwise
// a few losses in a row make a silence of three seconds, and a worker on a lossy link is taken for frozen.
func ResendSteadily(c *net.TCPConn) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpRTOMaxMS, int(longestResend.Milliseconds()))
			// Only a connection that has left slow start counts as thin, and under BBR one that sends so little never does.
			if unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
				_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // It needs no privilege.
			}
		})
	}
}
