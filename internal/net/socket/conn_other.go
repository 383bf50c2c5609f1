//go:build !linux

package socket

import (
	"net"
	"time"
)

// Silence has no evidence to give on other systems: it knows of no data, and of
// nothing unanswered. A coordinator there takes a dead worker for a frozen one, a little later.
func Silence(*net.TCPConn) (data, unanswered time.Duration, err error) {
	return NoEvidence, 0, nil
}

// ResendSteadily does nothing on other systems.
func ResendSteadily(*net.TCPConn) {}
