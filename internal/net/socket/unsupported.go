//go:build !linux

package socket

import (
	"errors"
	"net"
	"net/netip"
	"time"
)

// This file lets the commands that start no job be built for other systems.

var errNeedsLinux = errors.New("workers, coordinators and services need Linux: here you can use status, report, verify, gen and join --dry-run")

func Supported() error { return errNeedsLinux }

func Kernel() (release string, lacks []string) { return "", nil }

func Listen() (Socket, uint16, error)                  { return None, 0, errNeedsLinux }
func Dial(uint16, netip.AddrPort, int) (Socket, error) { return None, errNeedsLinux }
func Dialer(uint16, time.Duration) *net.Dialer         { return &net.Dialer{} }

func (Socket) Accept() (Socket, netip.AddrPort, error) { return None, netip.AddrPort{}, errNeedsLinux }
func (Socket) Err() error                              { return errNeedsLinux }
func (Socket) Write([]byte) (int, error)               { return 0, errNeedsLinux }
func (Socket) TCPInfo() TCPInfo                        { return TCPInfo{} }
func (Socket) KeepAlive(time.Duration)                 {}
func (Socket) ResendSoon()                             {}
func (Socket) Close()                                  {}
