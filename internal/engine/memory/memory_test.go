package memory

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
)

func TestADenialChangesNothing(t *testing.T) {
	p := NewPool(10)
	a, b := p.Reserve(), p.Reserve()
	if !a.TryHold(4) || !a.TryHold(6) || !a.TryHold(1) || b.TryHold(5) || !b.TryHold(4) || a.TryHold(7) {
		t.Fatal("6 and 4 bytes should fill the pool")
	}
	a.Release()
	a.Release()
	if b.TryHold(11) || !b.TryHold(10) {
		t.Error("a release should free exactly what was held")
	}
}

func TestAWaiterIsNotOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(10)
		first, granted := p.Reserve(), make(chan error, 1)
		first.TryHold(6)
		go func() { granted <- p.Reserve().Hold(t.Context(), 8) }()
		synctest.Wait()
		if len(granted) > 0 || p.Reserve().TryHold(3) {
			t.Fatal("memory was granted out of turn")
		}
		if err := first.Hold(t.Context(), 6); err != nil {
			t.Fatal("what is held already needs no turn:", err)
		}
		first.Release()
		if err := <-granted; err != nil || !first.TryHold(2) || first.TryHold(3) {
			t.Errorf("the waiter should hold 8 bytes: %v", err)
		}
	})
}

func TestAWaitThatCannotEndIsAnError(t *testing.T) {
	p := NewPool(10)
	if err := p.Reserve().Hold(t.Context(), 11); !errors.Is(err, ErrTooLarge) {
		t.Errorf("got %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := p.Reserve().Hold(ctx, 1); !errors.Is(err, context.Canceled) || !p.Reserve().TryHold(10) {
		t.Errorf("a cancelled wait should hold nothing: %v", err)
	}
}
