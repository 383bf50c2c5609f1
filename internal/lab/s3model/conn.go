package s3model

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"

	"golang.org/x/sys/unix"

	"lockstep/internal/lab/forward"
)

// pacedBytes is how much of a body moves at once: 3 ms of S3's rate.
const pacedBytes = 256 << 10

// conn is a connection whose messages are parsed, and yet passed on byte for
// byte, so that signatures hold and bodies can be spliced.
type conn struct {
	*net.TCPConn
	parser *bufio.Reader
	raw    bytes.Buffer // what parser has read, until consumed returns it
}

func newConn(tcp *net.TCPConn) *conn {
	c := &conn{TCPConn: tcp}
	c.parser = bufio.NewReader(io.TeeReader(tcp, &c.raw))
	return c
}

// consumed returns the bytes that were parsed since the last call. They are valid until the next read.
func (c *conn) consumed() []byte { return c.raw.Next(c.raw.Len() - c.parser.Buffered()) }

// whole reads a message's body, and returns the message as it came.
func (c *conn) whole(body io.Reader, rate float64) ([]byte, error) {
	pace := NewPacer(rate)
	for {
		n, err := io.CopyN(io.Discard, body, pacedBytes)
		pace.Wait(n)
		if errors.Is(err, io.EOF) {
			return c.consumed(), nil
		}
		if err != nil {
			return nil, err
		}
	}
}

// stream passes on the head that was just parsed, and n bytes of its body.
func (c *conn) stream(to *conn, n int64, rate float64) error {
	buffered, _ := c.parser.Discard(int(min(n, int64(c.parser.Buffered())))) // cannot fail
	_, err := to.Write(c.consumed())
	pace := NewPacer(rate)
	for left := n - int64(buffered); left > 0 && err == nil; left -= pacedBytes {
		pace.Wait(min(left, pacedBytes))
		err = forward.CopyN(to.TCPConn, c.TCPConn, min(left, pacedBytes))
	}
	return err
}

// idle reports whether the other end has neither closed the connection nor sent anything.
func (c *conn) idle() (idle bool) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // if it is not called, the connection is closed
			_, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
			idle = errors.Is(err, unix.EAGAIN)
		})
	}
	return idle
}
