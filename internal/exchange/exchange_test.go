package exchange

import (
	"context"
	"fmt"
	"io"
	"testing"

	"lockstep/internal/proto/wire"
)

func TestAnErrorThatWrapsEOFIsNotTheLastBatch(t *testing.T) {
	x := New(Config{Ranks: 1}, func([]wire.Frame) {}, nil)
	ctx, fail := context.WithCancelCause(t.Context())
	fail(fmt.Errorf("a connection ended: %w", io.EOF))
	if got, err := x.drain(ctx); err == nil {
		t.Errorf("a collective that was cut short returned %v", got)
	}
}
