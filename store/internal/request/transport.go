package request

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// HTTPClient returns an HTTP client on c's one transport. The first caller's base
// supplies the proxy and certificate settings.
func (c *Client) HTTPClient(base *http.Transport, usesTLS bool) *http.Client {
	base.DialContext = c.dial
	base.MaxIdleConns, base.MaxIdleConnsPerHost, base.MaxConnsPerHost = 0, 1024, 0 // dial holds the limit
	base.IdleConnTimeout = idleConnection
	base.DisableCompression = true
	// Cutting a slow request off must end its connection, not one of its streams.
	base.Protocols = new(http.Protocols)
	base.Protocols.SetHTTP1(true)
	isFirst := c.transport.CompareAndSwap(nil, base)
	if isFirst && usesTLS && base.TLSClientConfig.RootCAs == nil {
		// The first handshake would wait while the system's certificates are read.
		go func() { _, _ = x509.SystemCertPool() }()
	}
	return &http.Client{
		Transport:     c.transport.Load(),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// CloseIdleConnections implements store.Client.CloseIdleConnections, which documents it.
func (c *Client) CloseIdleConnections() {
	if t := c.transport.Load(); t != nil {
		t.CloseIdleConnections()
	}
}

// dial keeps the client within its limit. Tries are bounded by the same number,
// so any excess is connections that are idle or closing, or dials that nobody
// waits for any more, and closing the idle connections ends those too.
func (c *Client) dial(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	for c.openConnections.Add(1) > int64(c.Budget.Load().Connections.Size()) {
		c.openConnections.Add(-1)
		c.CloseIdleConnections()
		if err := Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
	began := time.Now()
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		c.openConnections.Add(-1)
		return nil, err
	}
	dialed := &connection{Conn: conn, client: c}
	dialed.control(func(fd uintptr) { dialed.wider = c.limitBuffers(fd, time.Since(began), EarlierTries(ctx) > 0) })
	return dialed, nil
}

// limitBuffers keeps megabytes from queueing in a socket, where a watch would take them for sent.
// It also has Close discard what is unsent, which would go on using the link after a cancellation.
func (c *Client) limitBuffers(fd uintptr, dialed time.Duration, isRepeat bool) (wider int) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, ChunkSize)
	_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	return c.limitFlight(int(fd), dialed, isRepeat)
}

type connection struct {
	net.Conn
	client *Client
	closed sync.Once
	wider  int // as limitFlight has returned it
}

// control sets options of the socket, without which it is only slower.
func (c *connection) control(set func(fd uintptr)) {
	if socket, err := c.Conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = socket.Control(set)
	}
}

// fewDownloads may be long ones at once. More keep the link busy between them.
const fewDownloads = 2

// forLongDownload returns a context whose request gets a wider window.
func forLongDownload(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if secured, ok := got.Conn.(*tls.Conn); ok {
			got.Conn = secured.NetConn()
		}
		if c, ok := got.Conn.(*connection); ok && c.wider > 0 {
			c.control(func(fd uintptr) { widen(int(fd), c.wider) })
		}
	}})
}

func (c *connection) Close() error {
	defer c.closed.Do(func() { c.client.openConnections.Add(-1) })
	return c.Conn.Close()
}

// Body reads the concatenation of parts, and reports its progress.
func Body(w *Watch, parts [][]byte) io.ReadSeeker {
	return io.NewSectionReader(watchedParts{w, parts}, 0, TotalSize(parts))
}

type watchedParts struct {
	watch *Watch
	parts [][]byte
}

func (b watchedParts) ReadAt(p []byte, offset int64) (n int, _ error) {
	for _, piece := range Cut(b.parts, offset, int64(len(p))) {
		n += copy(p[n:], piece)
	}
	if err := b.watch.Moved(n); err != nil {
		return 0, err
	}
	client := b.watch.kind.client
	client.bytesResent.Add(int64(n) - b.watch.body.advance(offset+int64(n)))
	b.watch.gauge(going, client.BytesWritten.Add(int64(n)))
	return n, nil
}

// A frontier is how much of a body the furthest of a call's tries has sent.
type frontier struct {
	mu   sync.Mutex
	sent int64
}

// advance returns how many of the bytes before end are new.
func (f *frontier) advance(end int64) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	fresh := max(end-f.sent, 0)
	f.sent += fresh
	return fresh
}

// Cut returns up to size bytes from an offset of the concatenation of parts,
// without copying them.
func Cut(parts [][]byte, offset, size int64) (pieces [][]byte) {
	for _, p := range parts {
		length := int64(len(p))
		if from, to := max(offset, 0), min(offset+size, length); from < to {
			pieces = append(pieces, p[from:to])
		}
		offset -= length
	}
	return pieces
}

// WatchedReader is a response's body that reports its progress.
type WatchedReader struct {
	Watch *Watch
	Body  io.Reader
}

func (r WatchedReader) Read(p []byte) (int, error) {
	n, err := r.Body.Read(p)
	r.Watch.gauge(coming, r.Watch.kind.client.BytesRead.Add(int64(n)))
	return n, cmp.Or(r.Watch.Moved(n), err)
}

// TotalSize returns the length of the concatenation of parts.
func TotalSize(parts [][]byte) (n int64) {
	for _, p := range parts {
		n += int64(len(p))
	}
	return n
}
