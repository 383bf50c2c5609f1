package socket

import (
	"net"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// Where BBR is the default, only a privileged process may choose CUBIC.
func TestAProcessWithoutPrivilegesResendsSteadilyToo(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()

	runtime.LockOSThread() // Capabilities are a thread's, and this one ends with the test.
	var none [2]unix.CapUserData
	if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
		t.Fatal(err)
	}
	ResendSteadily(conn)
	raw, _ := conn.SyscallConn()
	raw.Control(func(fd uintptr) {
		if name, err := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "cubic" && name != "reno" {
			t.Errorf("its congestion control is %q: %v", name, err)
		}
		// An older kernel has no such option.
		if ms, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpRTOMaxMS); err == nil && int64(ms) != longestResend.Milliseconds() {
			t.Errorf("it may wait %d ms to send a packet again", ms)
		}
	})
}
