//go:build linux

package lab

import (
	"bytes"
	"io"
)

// outboxWrites is a little more than a pipe of 64 KiB holds. With many more, a caller
// that reads slowly would be too far behind to hear how an interrupted job has ended.
const outboxWrites = 256

// An outbox holds the supervisor's notices while the caller is stopped. A pipe alone may hold only 8 KiB:
// Linux gives no more to a user who has many, as the labs' forwarders do. The job would then stand still.
type outbox struct {
	queue   chan []byte
	flushed chan struct{}
}

func newOutbox(to io.Writer) *outbox {
	o := &outbox{queue: make(chan []byte, outboxWrites), flushed: make(chan struct{})}
	go func() {
		defer close(o.flushed)
		for data := <-o.queue; data != nil; data = <-o.queue {
			_, _ = to.Write(data) // It fails only if the caller is gone, and then the kernel kills us.
		}
	}()
	return o
}

func (o *outbox) Write(data []byte) (int, error) {
	if len(data) > 0 {
		o.queue <- bytes.Clone(data)
	}
	return len(data), nil
}

// close returns once all that was written before it has been passed on.
func (o *outbox) close() {
	o.queue <- nil
	<-o.flushed
}
