package s3model

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"time"

	"lockstep/internal/lab/forward"
)

const (
	// A request up to this size waits in the proxy, where the server does not see it.
	smallBody = 64 << 10
	// answerTimeout bounds the wait for a server, since nobody watches whether the client is still there.
	answerTimeout = 2 * time.Minute
)

// Proxy stands before an S3 server that speaks plain HTTP, with the bucket in the path.
//
// A write takes effect at a random moment of its wait, whether or not its client
// is still there. So it can be visible before it is answered, and can take effect after
// it was given up. A read takes effect at once, so its answer is as old as it can be.
type Proxy struct {
	Model  Model
	Server string // host:port
	Counts *Counts
}

// Serve serves the connections that l accepts, until it is closed.
func (p *Proxy) Serve(l net.Listener) error {
	return forward.Serve(l, func(client *net.TCPConn) {
		s := connPair{Proxy: p, client: newConn(client)}
		defer client.Close()
		defer s.closeServer()
		// A client learns of an error as it would without a proxy: its connection ends.
		for s.serveRequest() == nil {
		}
	})
}

// connPair is one client's connection, and the one to the server that goes with it.
type connPair struct {
	*Proxy
	client, server *conn
}

var errLastRequest = errors.New("the connection is to be closed")

func (s *connPair) serveRequest() error {
	request, err := http.ReadRequest(s.client.parser)
	if err != nil {
		return err
	}
	if strings.EqualFold(request.Header.Get("Expect"), "100-continue") {
		if _, err := io.WriteString(s.client, "HTTP/1.1 100 Continue\r\n\r\n"); err != nil {
			return err
		}
	}
	bucket, _, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if !s.Counts.Admit(bucket, request.Method, s.Model.Limit(request.Method)) {
		return s.slowDown(request)
	}
	rest, err := s.receive(request)
	if err != nil {
		return s.answerEarly(request, err)
	}
	copied := copiedBytes(request)
	wait := s.Model.Wait(request.Method) + s.Model.transfer(copied)
	answerAt := time.Now().Add(wait)
	if IsWrite(request.Method) {
		stall := s.Counts.Stall(s.Model, max(request.ContentLength, copied))
		answerAt = answerAt.Add(stall)
		time.Sleep(rand.N(wait + stall + 1))
	}
	if !isStreamed(request) {
		if err := s.connect(); err != nil {
			return err
		}
	}
	if _, err := s.server.Write(rest); err != nil {
		return s.answerEarly(request, err)
	}
	return s.answer(request, answerAt)
}

// largestPart is the most that S3 copies at once. It refuses more without copying.
const largestPart = 5 << 30

// copiedBytes returns how much an UploadPartCopy has the store copy, or 0 for another request.
// It is 0 for a copy that names no range too, since the proxy cannot ask for an object's size.
func copiedBytes(r *http.Request) int64 {
	var first, last int64
	if _, err := fmt.Sscanf(r.Header.Get("X-Amz-Copy-Source-Range"), "bytes=%d-%d", &first, &last); err != nil || last < first || last-first >= largestPart {
		return 0
	}
	return last - first + 1
}

// isStreamed reports whether a request's body goes to the server as it comes.
// A conditional one does not, as a server may hold a lock while it reads it.
func isStreamed(r *http.Request) bool {
	return r.ContentLength > smallBody && r.Header.Get("If-None-Match") == "" && r.Header.Get("If-Match") == ""
}

// receive reads the rest of a request, and returns what the server still needs
// before it can act: all of it, or a streamed one's last byte.
func (s *connPair) receive(request *http.Request) ([]byte, error) {
	if !isStreamed(request) {
		return s.client.whole(request.Body, s.Model.ConnectionRate)
	}
	if err := s.connect(); err != nil {
		return nil, err
	}
	if err := s.client.stream(s.server, request.ContentLength-1, s.Model.ConnectionRate); err != nil {
		return nil, err
	}
	_, err := s.client.parser.Discard(1)
	return s.client.consumed(), err
}

// answer passes on the server's answer, but not before a given time.
func (s *connPair) answer(request *http.Request, at time.Time) error {
	response, err := s.readResponse(request) //nolint:bodyclose // Close would read the body again
	if err != nil {
		return err
	}
	// Only now is it known how much a read moves.
	switch request.Method {
	case http.MethodGet:
		at = at.Add(s.Counts.Stall(s.Model, response.ContentLength))
	case http.MethodHead:
		at = at.Add(s.Counts.Stall(s.Model, 0))
	}
	time.Sleep(time.Until(at))
	switch {
	case response.Body == http.NoBody:
		err = s.server.stream(s.client, 0, s.Model.ConnectionRate)
	case response.ContentLength > 0:
		err = s.server.stream(s.client, response.ContentLength, s.Model.ConnectionRate)
	default:
		var message []byte
		message, err = s.server.whole(response.Body, s.Model.ConnectionRate)
		if err == nil {
			_, err = s.client.Write(message)
		}
	}
	if err == nil && (request.Close || response.Close) {
		return errLastRequest
	}
	return err
}

func (s *connPair) readResponse(request *http.Request) (*http.Response, error) {
	_ = s.server.SetReadDeadline(time.Now().Add(answerTimeout)) // fails only where the read will
	defer func() { _ = s.server.SetReadDeadline(time.Time{}) }()
	for {
		response, err := http.ReadResponse(s.server.parser, request)
		if err != nil || response.StatusCode != http.StatusContinue {
			return response, err
		}
		s.server.consumed() // the client has had ours
	}
}

// answerEarly ends a request that broke off. The server may have refused it without reading it all.
func (s *connPair) answerEarly(request *http.Request, cause error) error {
	if s.server == nil || s.server.idle() {
		return cause
	}
	_ = s.server.CloseWrite() // so that it does not wait for the rest
	return errors.Join(cause, s.answer(request, time.Now()))
}

// slowDown refuses a request as S3 does when a prefix has too many.
func (s *connPair) slowDown(request *http.Request) error {
	if _, err := s.client.whole(request.Body, s.Model.ConnectionRate); err != nil {
		return err
	}
	time.Sleep(s.Model.Wait(http.MethodGet))
	body := `<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>`
	if request.Method == http.MethodHead {
		body = ""
	}
	_, err := fmt.Fprintf(s.client, "HTTP/1.1 503 Slow Down\r\nContent-Type: application/xml\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	return err
}

// connect makes sure of a connection to the server, which closes those that are idle for long.
func (s *connPair) connect() error {
	if s.server != nil && s.server.idle() {
		return nil
	}
	s.closeServer()
	tcp, err := forward.Dial(s.Server)
	if err == nil {
		s.server = newConn(tcp)
	}
	return err
}

func (s *connPair) closeServer() {
	if s.server != nil {
		_ = s.server.Close()
		s.server = nil
	}
}
