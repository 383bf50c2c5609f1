package location

import (
	"context"
	"errors"

	"lockstep/internal/joblog"
)

// Append is joblog.Write, but returns ErrLost if the log has gone with the job's claim.
func (o *Owner) Append(ctx context.Context, e joblog.Entry) error {
	err := joblog.Write(ctx, o.Store, e)
	if errors.Is(err, joblog.ErrGone) {
		if loss := o.Check(ctx); errors.Is(loss, ErrLost) {
			return loss
		}
	}
	return err
}
