package worker

import (
	"context"
	"time"

	"lockstep/internal/proto/control"
	"lockstep/store"
)

// No plan has left room for an object that is downloaded early. So it may have only this part of a worker's memory, which the
// first round has yet to fill, and waits only so long for that to read it.
const aheadPart, aheadKept = 16, 5 * time.Second

// readAhead downloads what the first round is likely to read. planning ends when that round is planned.
// The guess may be a later round's input, and reading ahead is starting. So nothing is asked for after the plan, and ctx must end with the first round.
func readAhead(ctx, planning context.Context, ahead *control.Ahead) {
	if ahead.Object.Size > ahead.Settings.Memory/aheadPart {
		return
	}
	ctx, drop := context.WithCancel(ctx)
	defer drop()
	store.ReadAhead(ctx, planning, ahead.Object)
	<-planning.Done()
	select {
	case <-ctx.Done():
	case <-time.After(aheadKept):
	}
}
