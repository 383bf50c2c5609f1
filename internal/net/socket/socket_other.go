//go:build !linux

package socket

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// Other systems have only what the rendezvous needs to probe a gateway: Dial, Err and Close.

var errNeedsLinux = errors.New("workers need Linux: from here, run them on Lambda or on lab hosts")

func Supported() error { return errNeedsLinux }

func Dial(port uint16, to netip.AddrPort, ttl int) (Socket, error) {
	if port != 0 || ttl != 0 || !to.Addr().Is4() {
		return None, errNeedsLinux
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return None, err
	}
	err = unix.SetNonblock(fd, true)
	if err == nil {
		err = unix.Connect(fd, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())})
	}
	if err != nil && !errors.Is(err, unix.EINPROGRESS) {
		Socket(fd).Close()
		return None, err
	}
	return Socket(fd), nil
}

func (s Socket) Err() error {
	n, err := unix.GetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_ERROR)
	if err == nil && n != 0 {
		return unix.Errno(n)
	}
	return err
}

func (s Socket) Close() { _ = unix.Close(int(s)) }

func Kernel() (release string, lacks []string) { return "", nil }
func Listen() (Socket, uint16, error)          { return None, 0, errNeedsLinux }
func Dialer(uint16, time.Duration) *net.Dialer { return &net.Dialer{} }

func (Socket) Accept() (Socket, netip.AddrPort, error) { return None, netip.AddrPort{}, errNeedsLinux }
func (Socket) Write([]byte) (int, error)               { return 0, errNeedsLinux }
func (Socket) TCPInfo() (TCPInfo, bool)                { return TCPInfo{}, false }
func (Socket) queues() queues                          { return queues{} }
func (Socket) KeepAlive(time.Duration)                 {}
func (Socket) ResendSoon()                             {}
