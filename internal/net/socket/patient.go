package socket

import (
	"errors"
	"net"
	"os"
	"time"
)

// A deadline for a whole message takes a large one on a slow link for silence. These two give up only
// when nothing moves. The writer must lie beneath TLS, which does not survive a write that times out.

// PatientReader fails a Read for which nothing comes within the timeout.
type PatientReader struct {
	net.Conn
	Timeout time.Duration
}

func (r PatientReader) Read(b []byte) (int, error) {
	_ = r.SetReadDeadline(time.Now().Add(r.Timeout))
	defer func() { _ = r.SetReadDeadline(time.Time{}) }()
	return r.Conn.Read(b)
}

// PatientWriter fails a Write of which no more is taken within the timeout.
type PatientWriter struct {
	net.Conn
	Timeout time.Duration
}

// retryWriteAfter is needed because the kernel wakes a writer only when there is much room.
const retryWriteAfter = 200 * time.Millisecond

func (w PatientWriter) Write(b []byte) (written int, err error) {
	for movedAt := time.Now(); ; {
		_ = w.SetWriteDeadline(time.Now().Add(retryWriteAfter))
		n, err := w.Conn.Write(b[written:])
		if written += n; n > 0 {
			movedAt = time.Now()
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(movedAt) > w.Timeout {
			return written, err
		}
	}
}
