package location

import (
	"context"
	"errors"

	"lockstep/internal/joblog"
)

// Append is joblog.Write, but returns ErrLost if the log has gone with the job's claim. It adds to the first takeover what Begin has found.
func (f *Found) Append(ctx context.Context, e joblog.Entry) error {
	if e.Number == 1 {
		e.Takeover.Replaces = f.swept
	}
	err := joblog.Write(ctx, f.Store, e)
	if errors.Is(err, joblog.ErrGone) {
		if loss := f.Check(ctx); errors.Is(loss, ErrLost) {
			return loss
		}
	}
	return err
}
