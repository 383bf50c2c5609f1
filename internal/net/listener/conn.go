package listener

import (
	"crypto/tls"
	"errors"
	"net"
	"time"
)

const (
	// MaxUnauthenticatedBytes is several times what our handshake and a first message
	// take. TLS alone would buffer 256 kB of anybody's certificates.
	MaxUnauthenticatedBytes = 4 << 10
	handshakeTimeout        = 30 * time.Second
)

var errTooMuch = errors.New("too many bytes before authentication")

// Conn is a connection from an Acceptor. Until Authenticated is called it has a
// place in the queue, only a few kilobytes can be read from it, and only one
// goroutine may read.
type Conn struct {
	net.Conn
	dequeue       func()
	allowance     int // bytes that may yet be read
	authenticated bool
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.authenticated {
		return c.Conn.Read(p)
	}
	if c.allowance == 0 {
		return 0, errTooMuch
	}
	n, err := c.Conn.Read(p[:min(len(p), c.allowance)])
	c.allowance -= n
	return n, err
}

// Allow lets n more bytes be read before authentication.
func (c *Conn) Allow(n int) { c.allowance += n }

// Authenticated takes c out of the queue, and lifts its limit.
func (c *Conn) Authenticated() {
	c.authenticated = true
	c.dequeue()
}

// handshake authenticates c by the handshake of conn, which runs over it.
func (c *Conn) handshake(conn *tls.Conn) error {
	_ = c.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := conn.Handshake(); err != nil {
		return err
	}
	c.Authenticated()
	return c.SetDeadline(time.Time{})
}
