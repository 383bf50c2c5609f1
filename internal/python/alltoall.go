package python

import (
	"context"
	"sync"

	"lockstep"
)

// batchSize lets many receivers share a sender's window.
const batchSize = 256 << 10

// allToAll streams bytes from every rank to every rank. Each of the child's calls has
// a part for each rank, and the number 1 if those are the last. Each answer has what
// has come from each rank meanwhile, and the number 1 if that is all. A call is answered
// before its parts are sent, so that the child prepares the next ones while the link is busy.
func (s *session) allToAll(ctx context.Context, call message) (message, error) {
	in := inbox{from: make([][]byte, s.Ranks()), arrived: make(chan struct{}, 1)}
	pieces := make(chan message, 1)
	exchanging, stop := context.WithCancel(ctx)
	defer stop()
	var relay sync.WaitGroup
	relay.Go(func() {
		if err := s.relay(exchanging, call, pieces, &in); err != nil {
			s.cancel(err)
		}
	})
	err := s.AllToAll(exchanging, func(ctx context.Context, out *lockstep.Sender) error {
		for {
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case piece := <-pieces:
				if err := s.send(ctx, out, piece); err != nil || piece.number == 1 {
					return err
				}
			}
		}
	}, lockstep.EachBatch(in.add))
	if err != nil {
		s.cancel(err)
		s.child.kill() // The relay may be waiting for it.
	}
	stop()
	relay.Wait()
	return in.take(1), err
}

// relay passes the child's pieces on, and gives it what arrives, until ctx ends.
func (s *session) relay(ctx context.Context, call message, pieces chan<- message, in *inbox) (err error) {
	for err == nil {
		if len(call.parts) > 0 {
			select {
			case pieces <- call:
			case <-ctx.Done():
				return nil
			}
		}
		if call.number == 1 {
			select {
			case <-in.arrived:
			case <-ctx.Done():
				return nil
			}
		}
		call, err = s.askFor("all_to_all", in.take(0))
	}
	return err
}

// send sends a piece's parts in batches, to one rank after another.
func (s *session) send(ctx context.Context, out *lockstep.Sender, piece message) error {
	for more := true; more; {
		more = false
		for i := range s.Ranks() {
			to := (int(s.Rank()) + 1 + i) % s.Ranks()
			part := piece.parts[to]
			if len(part) == 0 {
				continue
			}
			batch := part[:min(len(part), batchSize)]
			piece.parts[to], more = part[len(batch):], true
			send := out.Send
			if piece.number == 1 && len(batch) == len(part) {
				send = out.SendLast
			}
			if err := send(ctx, lockstep.Rank(to), batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// inbox holds what has come for the child. It cannot make senders wait, since the child
// may itself be waiting to send. It never holds more than the child is about to.
type inbox struct {
	mu      sync.Mutex
	from    [][]byte
	size    int
	arrived chan struct{} // signalled once it is worth a message
}

func (in *inbox) add(from lockstep.Rank, data []byte) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.from[from], in.size = append(in.from[from], data...), in.size+len(data)
	if in.size >= batchSize {
		select {
		case in.arrived <- struct{}{}:
		default:
		}
	}
	return nil
}

func (in *inbox) take(number int64) message {
	in.mu.Lock()
	defer in.mu.Unlock()
	m := message{number: number, parts: in.from}
	in.from, in.size = make([][]byte, len(in.from)), 0
	return m
}
