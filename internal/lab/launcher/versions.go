package launcher

import (
	"context"
	"fmt"
	"time"

	"lockstep/internal/platform/launch"
)

// Inquire implements function.Elsewhere. It runs the command once more, since only that knows what its workers have.
func (h *Host) Inquire(ctx context.Context, inquiry launch.Inquiry) {
	h.mu.Lock()
	if h.closed {
		h.mu.Unlock()
		return
	}
	h.running.Add(1) // Closing the server ends ctx.
	h.mu.Unlock()
	defer h.running.Done()
	ticket := launch.Ticket{Inquiry: &inquiry}.Encode()
	// A command such as sbatch ends while its process still waits, and that may get lost.
	for patience := queuedFor; h.ask(ctx, ticket); patience *= 2 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(patience):
			fmt.Fprintln(h.Stderr, "Waiting for one of the launcher's nodes to say what libraries it has.")
		}
	}
}

// ask reports whether the command has succeeded in a few tries.
func (h *Host) ask(ctx context.Context, ticket string) bool {
	// A command that has answered is about to end, and a scheduler would record a kill as a failure.
	command, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(reapTime, end) })()
	complain := func(line []byte) {
		if ctx.Err() == nil {
			_, _ = h.Stderr.Write(line)
		}
	}
	for try := 0; try < tries && ctx.Err() == nil; try++ {
		if g, err := startGroup(h.command(ticket), func([]byte) {}, complain); err == nil && g.wait(command) == nil {
			return true
		}
		select {
		case <-time.After(tryPause):
		case <-ctx.Done():
		}
	}
	return false
}
