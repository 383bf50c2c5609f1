package socket

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Supported says why not, on a system where workers cannot run.
func Supported() error { return nil }

func open() (Socket, error) {
	fd, _, errno := unix.RawSyscall(unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if errno != 0 {
		return None, os.NewSyscallError("socket", errno)
	}
	s := Socket(fd)
	s.resetOnClose()
	s.set(unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	// A link is idle most of the time and the exchange paces it. BBR would pace it
	// again, at the share of the rate that it got last time.
	setOption(s, unix.IPPROTO_TCP, unix.TCP_CONGESTION, [5]byte([]byte("cubic")))
	return s, nil
}

// set ignores errors. Without an option a link is slower to come or to heal,
// and the failure that matters shows in bind or connect.
func (s Socket) set(level, option, value int) { setOption(s, level, option, int32(value)) }

func (s Socket) resetOnClose() { setOption(s, unix.SOL_SOCKET, unix.SO_LINGER, unix.Linger{Onoff: 1}) }

// Listen returns a listener on a free port that Dial and Dialer can share.
func Listen() (Socket, uint16, error) {
	s, err := open()
	if err != nil {
		return None, 0, err
	}
	// Sharing comes after bind, or the port might be one that another rank shares.
	err = unix.Bind(int(s), &unix.SockaddrInet4{})
	s.set(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	// A half-open connection keeps Dial from its address, so let it go early.
	s.set(unix.IPPROTO_TCP, unix.TCP_SYNCNT, 1)
	if err == nil {
		err = unix.Listen(int(s), unix.SOMAXCONN)
	}
	var local unix.Sockaddr
	if err == nil {
		local, err = unix.Getsockname(int(s))
	}
	if err != nil {
		s.Close()
		return None, 0, os.NewSyscallError("listen", err)
	}
	return s, addrPort(local).Port(), nil
}

func addrPort(a unix.Sockaddr) netip.AddrPort {
	if in, ok := a.(*unix.SockaddrInet4); ok {
		return netip.AddrPortFrom(netip.AddrFrom4(in.Addr), uint16(in.Port))
	}
	return netip.AddrPort{}
}

// Accept returns a waiting connection and where it is from, or None.
func (s Socket) Accept() (Socket, netip.AddrPort, error) {
	fd, from, err := unix.Accept4(int(s), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
	switch {
	case err == nil:
		return Socket(fd), addrPort(from), nil
	case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.ECONNABORTED):
		return None, netip.AddrPort{}, nil
	}
	return None, netip.AddrPort{}, os.NewSyscallError("accept", err)
}

// Dial starts to connect from port, or from any if that is zero. If ttl is not
// zero, the first SYN goes no further than that many hops.
func Dial(port uint16, to netip.AddrPort, ttl int) (Socket, error) {
	if !to.Addr().Is4() {
		return None, unix.EAFNOSUPPORT
	}
	s, err := open()
	if err != nil {
		return None, err
	}
	if port != 0 {
		s.set(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		err = s.at(unix.SYS_BIND, netip.AddrPortFrom(netip.IPv4Unspecified(), port))
	}
	if ttl != 0 {
		s.set(unix.IPPROTO_IP, unix.IP_TTL, ttl)
		// This hides the router's "time exceeded", which would end the attempt.
		s.set(unix.IPPROTO_IP, unix.IP_MINTTL, 2)
		defer s.set(unix.IPPROTO_IP, unix.IP_TTL, -1)
	}
	if err == nil {
		err = s.at(unix.SYS_CONNECT, to)
	}
	if err != nil && !errors.Is(err, unix.EINPROGRESS) {
		s.Close()
		return None, os.NewSyscallError("connect", err)
	}
	return s, nil
}

// Dialer makes ordinary connections from a port that Listen returned. They are
// probed every second, and fail when the other kernel is silent for timeout.
func Dialer(port uint16, timeout time.Duration) *net.Dialer {
	return &net.Dialer{
		LocalAddr:       &net.TCPAddr{Port: int(port)},
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second},
		Control: func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(fd uintptr) {
				s := Socket(fd)
				s.resetOnClose()
				s.set(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
				s.set(unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
			})
		},
	}
}

// Err returns why a Dial failed, once, or nil if it has not.
func (s Socket) Err() error {
	n, err := option[int32](s, unix.SOL_SOCKET, unix.SO_ERROR)
	if err == nil && n != 0 {
		return unix.Errno(n)
	}
	return err
}

// Write returns how much of b there was room for.
func (s Socket) Write(b []byte) (int, error) {
	n, errno := s.send(b)
	if errno == unix.EAGAIN || errno == unix.EINTR {
		return 0, nil
	}
	return n, asError(errno)
}

// Close resets the connection.
func (s Socket) Close() { _, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(s), 0, 0) }

// KeepAlive has the kernel probe the connection whenever it has been idle that
// long, and end it when ten probes a second apart go unanswered.
func (s Socket) KeepAlive(idle time.Duration) {
	s.set(unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, max(1, int(idle/time.Second)))
	s.set(unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1)
	s.set(unix.IPPROTO_TCP, unix.TCP_KEEPCNT, 10)
	s.set(unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
}

// ResendSoon caps the wait before a lost segment is sent again at a second,
// from Linux 6.15. The kernel takes the time that a punched socket spent waiting
// for the other end for a round trip, and would otherwise wait up to 3 s.
func (s Socket) ResendSoon() { s.set(unix.IPPROTO_TCP, tcpRTOMaxMS, 1000) }

const tcpRTOMaxMS = 44

// TCPInfo asks the kernel, which a sandbox may keep from answering. See Tally.
func (s Socket) TCPInfo() (_ TCPInfo, answered bool) {
	info, err := option[unix.TCPInfo](s, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return TCPInfo{}, false
	}
	return TCPInfo{
		Connected: info.State == unix.BPF_TCP_ESTABLISHED,
		HalfOpen:  info.State == unix.BPF_TCP_SYN_RECV,
		Resent:    info.Total_retrans,
		Waiting:   info.Unacked > 0 || info.Notsent_bytes > 0,
		TimedOut:  info.Retransmits > 0 || info.Probes > 1,
		Owed:      info.Unacked > 0 || info.Notsent_bytes > 0 && info.Snd_wnd >= info.Snd_mss,
		Acked:     info.Bytes_acked,
		SinceData: time.Duration(info.Last_data_recv) * time.Millisecond,
		Silent:    time.Duration(info.Last_ack_recv) * time.Millisecond,
	}, true
}

// queues takes one that it cannot see for empty, which closes no link.
func (s Socket) queues() (q queues) {
	fd := int(s)
	_, noPeer := unix.Getpeername(fd)
	q.connected = noPeer == nil && isReady(uintptr(fd), unix.POLLOUT)
	q.unacknowledged, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	q.unsent, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQNSD)
	q.unread, _ = unix.IoctlGetInt(fd, unix.SIOCINQ)
	return q
}
