package launcher

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"time"

	"lockstep/internal/platform/launch"
	"lockstep/internal/python/library"
)

// Versions implements function.Elsewhere. It runs the command once more, since only that knows what its workers have.
// If the command succeeds and passes on no output, this machine answers in their place.
func (h *Host) Versions(ctx context.Context, q library.Question) (answer library.Versions, err error) {
	h.mu.Lock()
	if h.closed {
		h.mu.Unlock()
		return nil, errors.New("the job has ended")
	}
	h.running.Add(1) // Closing the server ends ctx.
	h.mu.Unlock()
	defer h.running.Done()
	hear := func(line []byte) {
		if _, text, found := bytes.Cut(line, []byte(launch.AnswerWords)); found && json.Unmarshal(text, &answer) != nil {
			answer = nil
		}
	}
	for range tries {
		var g *group
		if g, err = startGroup(h.command(launch.Ticket{Question: &q}.Encode()), hear, func(line []byte) { _, _ = h.Stderr.Write(line) }); err == nil {
			err = g.wait(ctx)
		}
		switch {
		case answer != nil || ctx.Err() != nil:
			return answer, ctx.Err()
		case err == nil:
			return q.Answer(ctx)
		}
		time.Sleep(tryPause)
	}
	return nil, err
}
