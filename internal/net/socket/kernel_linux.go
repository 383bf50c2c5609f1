package socket

import "golang.org/x/sys/unix"

// Kernel returns Linux's release, and names those of this package's options that it
// refuses. They are tried, since a version says nothing of backports or of a sandbox's filter.
// It returns nothing if it cannot try.
func Kernel() (release string, lacks []string) {
	var system unix.Utsname
	_ = unix.Uname(&system) // It fails only for a bad pointer.
	release = unix.ByteSliceToString(system.Release[:])
	s, err := open()
	if err != nil {
		return "", nil
	}
	defer s.Close()
	fd := int(s)
	_, noInfo := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	for _, tried := range []struct {
		name string
		err  error
	}{
		{"SO_REUSEPORT", unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)},
		{"TCP_INFO", noInfo},
		{"TCP_USER_TIMEOUT", unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 1000)},
		{"IP_MINTTL", unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, 2)},
		{"CUBIC", unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")},
		{"TCP_RTO_MAX_MS", unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMaxMS, 1000)},
	} {
		if tried.err != nil {
			lacks = append(lacks, tried.name)
		}
	}
	return release, lacks
}
