// Package s3proxy stands between clients and an s3server, records every
// request, and makes the store misbehave on demand.
package s3proxy

import (
	"bytes"
	"context"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"lockstep/test/s3server"
)

// Fault is what happens to one request.
type Fault string

// The faults.
const (
	None              Fault = ""
	Unavailable       Fault = "503"                  // refused with SlowDown
	FullDisk          Fault = "full-disk"            // refused with 507
	Forbidden         Fault = "403"                  // refused with AccessDenied
	Conflict          Fault = "409"                  // refused with ConditionalRequestConflict
	Stall             Fault = "stall"                // never passed on, never answered
	LostReply         Fault = "lost-reply"           // carried out, then the connection is closed
	StalledReply      Fault = "stalled-reply"        // carried out, then silence after half of any body
	IgnoreIfNoneMatch Fault = "ignore-if-none-match" // carried out as if it had no such condition
	FlippedBit        Fault = "flipped-bit"          // passed on with one bit of its body changed
	FalseCompletion   Fault = "false-completion"     // told that its upload is complete, as versitygw does while another request completes it
)

// A Rule picks the fault for a request. It is called concurrently, and may
// block: the request then reaches the server late, even if its client has gone.
type Rule func(Record) Fault

// Random gives a share of the requests one of faults each, drawn from seed.
func Random(seed uint64, share float64, faults ...Fault) Rule {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(seed, 0))
	return func(Record) Fault {
		mu.Lock()
		defer mu.Unlock()
		if random.Float64() >= share {
			return None
		}
		return faults[random.IntN(len(faults))]
	}
}

// RandomByKey is Random with draws of their own for each kind of request about each key. So a request's fault
// does not depend on how it falls among the others. It suits clients whose keys are the same in every run.
func RandomByKey(seed uint64, share float64, faults ...Fault) Rule {
	var rules sync.Map
	return func(r Record) Fault {
		name := fmt.Sprint(r.Op, " ", r.Key, " ", r.Part, " ", r.Range)
		rule, _ := rules.LoadOrStore(name, Random(seed<<32^uint64(crc32.ChecksumIEEE([]byte(name))), share, faults...))
		return rule.(Rule)(r)
	}
}

// Proxy is a running proxy on the loopback interface. It holds each body in
// memory, so it is for checking, not for timing.
type Proxy struct {
	Endpoint string

	target   string
	server   http.Server
	upstream http.Transport

	mu      sync.Mutex
	rule    Rule
	gate    func(Record)
	log     io.Writer
	records []Record
}

// Start passes requests on to the endpoint target. If log is not nil, it gets
// each Record as a line of JSON, before the client gets its answer.
func Start(target string, log io.Writer) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &Proxy{Endpoint: "http://" + listener.Addr().String(), target: target, log: log}
	p.upstream.MaxIdleConnsPerHost, p.upstream.DisableCompression = 256, true
	p.server.Handler = http.HandlerFunc(p.serve)
	go func() { _ = p.server.Serve(listener) }() // until Close
	return p, nil
}

// Close ends the proxy and its connections. Nothing is logged after it.
func (p *Proxy) Close() {
	_ = p.server.Close()
	p.upstream.CloseIdleConnections()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.log = nil
}

// SetRule applies rule to the requests that follow; nil ends the faults.
func (p *Proxy) SetRule(rule Rule) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rule = rule
}

// HasRule reports whether requests may now get faults.
func (p *Proxy) HasRule() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rule != nil
}

// SetGate has each request wait for gate to return, before any rule is applied to it.
func (p *Proxy) SetGate(gate func(Record)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.gate = gate
}

// Records returns the requests so far, in the order of their ends.
func (p *Proxy) Records() []Record {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.records)
}

func (p *Proxy) record(r Record) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r.End = time.Now()
	p.records = append(p.records, r)
	if p.log != nil {
		_ = json.NewEncoder(p.log).Encode(r)
	}
}

func (p *Proxy) serve(w http.ResponseWriter, req *http.Request) {
	start := time.Now()
	body, err := readAll(req.Body, req.ContentLength)
	if err != nil {
		panic(http.ErrAbortHandler) // the client died; the server never hears of it
	}
	r := describe(req, body)
	r.Start = start
	p.mu.Lock()
	rule, gate := p.rule, p.gate
	p.mu.Unlock()
	if gate != nil {
		gate(r)
	}
	if rule != nil {
		r.Fault = rule(r)
	}
	switch r.Fault {
	case Unavailable:
		p.record(r)
		refuse(w, http.StatusServiceUnavailable, "SlowDown", "Please reduce your request rate.")
	case FullDisk:
		p.record(r)
		refuse(w, http.StatusInsufficientStorage, "InsufficientStorage", "No space left on device.")
	case Forbidden:
		p.record(r)
		refuse(w, http.StatusForbidden, "AccessDenied", "Access Denied")
	case Conflict:
		p.record(r)
		refuse(w, http.StatusConflict, "ConditionalRequestConflict", "The conditional request cannot succeed.")
	case Stall:
		p.record(r)
		<-req.Context().Done()
		panic(http.ErrAbortHandler)
	case FalseCompletion:
		p.record(r)
		_, _ = io.WriteString(w, "<CompleteMultipartUploadResult></CompleteMultipartUploadResult>")
	case FlippedBit:
		body[len(body)/2] ^= 1
		p.pass(w, req, body, r)
	default:
		p.pass(w, req, body, r)
	}
}

func refuse(w http.ResponseWriter, status int, code, message string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}

func (p *Proxy) pass(w http.ResponseWriter, req *http.Request, body []byte, r Record) {
	reply, answer, err := p.ask(req, body, r.Fault) //nolint:bodyclose // ask has read and closed it
	if err != nil {
		p.record(r)
		refuse(w, http.StatusBadGateway, "BadGateway", "The server did not answer.")
		return
	}
	r.Status, r.ETag, r.Received = reply.StatusCode, reply.Header.Get("ETag"), int64(len(answer))
	var begun struct {
		ID string `xml:"UploadId"`
	}
	if r.Op == "begin" && xml.Unmarshal(answer, &begun) == nil {
		r.UploadID = begun.ID
	}
	p.record(r)
	if r.Fault == LostReply {
		panic(http.ErrAbortHandler)
	}
	maps.Copy(w.Header(), reply.Header)
	w.WriteHeader(reply.StatusCode)
	if r.Fault != StalledReply {
		_, _ = w.Write(answer)
		return
	}
	if len(answer) > 0 {
		_, _ = w.Write(answer[:len(answer)/2])
		_ = http.NewResponseController(w).Flush()
	}
	<-req.Context().Done()
	panic(http.ErrAbortHandler)
}

// ask has the server carry a request out, whether or not its client still waits.
func (p *Proxy) ask(req *http.Request, body []byte, fault Fault) (*http.Response, []byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	out, err := http.NewRequestWithContext(ctx, req.Method, p.target+req.URL.RequestURI(), bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	out.Host, out.Header = req.Host, req.Header.Clone() // both are signed
	if fault == IgnoreIfNoneMatch {
		out.Header.Del("If-None-Match")
		account := aws.Credentials{AccessKeyID: s3server.AccessKey, SecretAccessKey: s3server.SecretKey}
		signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
		if err := signer.SignHTTP(ctx, account, out, out.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", time.Now()); err != nil {
			return nil, nil, err
		}
	}
	reply, err := p.upstream.RoundTrip(out)
	if err != nil {
		return nil, nil, err
	}
	defer reply.Body.Close()
	answer, err := readAll(reply.Body, reply.ContentLength)
	return reply, answer, err
}

func readAll(r io.Reader, expected int64) ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, max(expected, 0)+bytes.MinRead))
	_, err := buffer.ReadFrom(r)
	return buffer.Bytes(), err
}
