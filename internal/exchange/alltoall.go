package exchange

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/proto/wire"
)

// Outlet takes a rank's batches in an all-to-all. With fin, the batch is that
// receiver's last.
type Outlet func(ctx context.Context, to wire.Rank, batch []byte, fin bool) error

// Inlet gives a rank its batches in an all-to-all, each with the function that
// releases it, and then io.EOF.
type Inlet func(ctx context.Context) (Batch, func(), error)

// Shuffle is one rank's side of an all-to-all. The two run at the same time.
type Shuffle struct {
	Send func(context.Context, Outlet) error
	// Receive is nil at a rank that only replays its sends.
	Receive func(context.Context, Inlet) error
	// From are the ranks that may send to this one, and To those that it may send to.
	From, To []wire.Rank
	// Sparse says that most pairs send nothing, so that a batch should not wait for others to join it.
	// On the grid that saves a wait of up to 100 ms or more; the gain was not measured by itself. It is off because a full
	// all-to-all gains by merging batches. Deliver turns it on. See journal/collectives.md.
	Sparse bool
}

// errUnread is the error of a Receive that returns before io.EOF.
var errUnread = errors.New("the all-to-all's receive function returned before it had read every batch")

// AllToAll runs s. It returns when the rank has sent and
// received everything; its own batches may still be on their way.
func (x *Exchange) AllToAll(ctx context.Context, s Shuffle) error {
	g, ctx := errgroup.WithContext(ctx)
	if s.Receive == nil {
		x.open(nil)
	} else {
		x.open(s.From)
		g.Go(func() error { return s.receiveAll(ctx, x.nextWithRelease) })
	}
	g.Go(func() error {
		if !s.Sparse {
			x.do(x.m.Cork)
		}
		if err := s.Send(ctx, x.put); err != nil {
			return err
		}
		x.end(s.To)
		return nil
	})
	return x.returns(g.Wait())
}

func (s Shuffle) receiveAll(ctx context.Context, in Inlet) error {
	if err := s.Receive(ctx, in); err != nil {
		return err
	}
	_, _, err := in(ctx)
	switch {
	case err == nil:
		return errUnread
	case errors.Is(err, io.EOF):
		return nil
	default:
		return err
	}
}

// nextWithRelease is the Inlet of an all-to-all.
func (x *Exchange) nextWithRelease(ctx context.Context) (Batch, func(), error) {
	b, err := x.next(ctx)
	return b, func() {
		x.release(b)
		if b.From != x.self {
			wire.Recycle(b.Data)
		}
	}, err
}
