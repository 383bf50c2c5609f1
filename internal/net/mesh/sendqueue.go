package mesh

import "lockstep/internal/proto/wire"

// sendQueue is what a link has yet to send: first unsent, then queue.
type sendQueue struct {
	unsent []byte // TLS bytes that the socket had no room for
	queue  []routedFrame
	next   int // the first frame of the queue that is not all in TLS records
	done   int // bytes of that one that are
	merger merger

	envelope [wire.EnvelopeSize]byte // the last that was sent
}

// maxIdleQueue is the largest queue that an idle link keeps for next time.
const maxIdleQueue = 2

func (q *sendQueue) pending() []routedFrame { return q.queue[q.next:] }

func (q *sendQueue) push(f routedFrame) {
	if len(q.queue) == cap(q.queue) && q.next > len(q.queue)/2 {
		n := copy(q.queue, q.pending())
		clear(q.queue[n:])
		q.queue, q.next = q.queue[:n], 0
	}
	q.queue = append(q.queue, f)
}

// fill copies queued frames into room, and returns how many bytes. It calls sent for each
// frame whose last byte it has copied. sent may push more frames. short says that envelopes may be, which a relay does not read.
func (q *sendQueue) fill(room []byte, short bool, sent func(routedFrame)) int {
	n := 0
	for n < len(room) && q.next < len(q.queue) {
		f := &q.queue[q.next]
		if q.done == 0 {
			if len(room)-n < wire.EnvelopeSize {
				break
			}
			if q.done = wire.EnvelopeSize; short {
				n = len(f.AppendShort(room[:n], f.trail, &q.envelope))
			} else {
				n = len(f.AppendEnvelope(room[:n], f.trail))
			}
		}
		copied := copy(room[n:], f.Payload[q.done-wire.EnvelopeSize:])
		n, q.done = n+copied, q.done+copied
		if q.done == f.size() {
			finished := *f
			*f, q.next, q.done = routedFrame{}, q.next+1, 0
			sent(finished)
		}
	}
	if q.next == len(q.queue) {
		q.queue, q.next = q.queue[:0], 0
		if cap(q.queue) > maxIdleQueue {
			q.queue = nil
		}
	}
	return n
}
