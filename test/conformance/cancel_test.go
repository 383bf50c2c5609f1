package conformance

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"lockstep/store"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

func TestGivingUpDoesNotWaitForTheStore(t *testing.T) {
	p, proxy := proxied(t)
	// The store answers nothing about the upload until the caller has gone on.
	asked, goneOn := make(chan struct{}), make(chan struct{})
	noteAsked := sync.OnceFunc(func() { close(asked) })
	proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		if r.Op == "part" || r.Op == "get" {
			noteAsked()
			return s3proxy.Stall
		}
		if r.Op == "abort" {
			<-goneOn
		}
		return s3proxy.None
	})
	upload := p.begin("k")
	_, _ = upload.Write(random(17 << 20))
	<-asked
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	start := time.Now()
	upload.Abort()
	p.expect(context.DeadlineExceeded, p.ReadAt(ctx, store.Object{Key: "k"}, make([]byte, 1), 0))
	if took := time.Since(start); took > 1500*time.Millisecond { // the shortest of the store's timeouts is longer
		t.Errorf("giving up took %s", took)
	}
	close(goneOn)
	if !eventually(func() bool {
		return slices.ContainsFunc(proxy.Records(), func(r s3proxy.Record) bool { return r.Op == "abort" && r.Status == 204 })
	}) {
		t.Error("the upload was not aborted in the background")
	}
}

func TestWhatACancelledRequestHasNotSentIsNeverSent(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	s3server.Setenv(t, "http://"+listener.Addr().String())
	p := open(t, "s3://bucket")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	put := make(chan error, 1)
	go func() {
		defer listener.Close()
		put <- p.Put(ctx, "k", random(30<<20))
	}()
	conn, err := listener.Accept()
	p.expect(nil, err)
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	p.expect(nil, err)
	time.AfterFunc(time.Second, cancel) // The socket's buffers fill meanwhile.
	p.expect(context.Canceled, <-put)
	if n, err := io.Copy(io.Discard, conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection delivered all of the %d bytes in it, and ended with %v", n, err)
	}
}
