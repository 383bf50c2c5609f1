package run

import (
	"context"
	"errors"
	"testing"
)

func TestAnErrorIsDroppedOnlyIfItsWorkWasCalledOff(t *testing.T) {
	denied, s := errors.New("access denied"), new(rankRound)
	ctx, end := context.WithCancelCause(t.Context())
	if err := s.unlessLeft(ctx, denied); !errors.Is(err, denied) {
		t.Errorf("work that is wanted ends with %v", err)
	}
	if end(errCalledOff); s.unlessLeft(ctx, denied) != nil || s.result.Left != "" {
		t.Errorf("work that was called off has failed, or was left as %q", s.result.Left)
	}
}
