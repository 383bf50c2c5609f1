package run

import (
	"context"
	"errors"
	"testing"

	"lockstep/internal/engine/plan"
)

func TestARankDropsAnErrorOnlyIfItSaysThatItHasLeftItsWork(t *testing.T) {
	denied := errors.New("access denied")
	begin := func() (context.Context, *ownWork) {
		ctx, end := context.WithCancelCause(t.Context())
		return ctx, &ownWork{rankRound: new(rankRound), endAll: end}
	}
	ctx, s := begin()
	if err := s.unlessLeft(ctx, denied); !errors.Is(err, denied) || ctx.Err() == nil {
		t.Errorf("a rank that has not left ends with %v, and its other work with %v", err, ctx.Err())
	}
	ctx, s = begin()
	s.endAll(leaving(plan.Late))
	if err := s.unlessLeft(ctx, nil); err != nil || s.result.Left != "" {
		t.Errorf("a rank that has done its work ends with %v, and has left it as %q", err, s.result.Left)
	}
	if err := s.unlessLeft(ctx, denied); err != nil || s.result.Left != plan.Late {
		t.Errorf("a rank that was found late after its work failed ends with %v, and has left it as %q", err, s.result.Left)
	}
}
