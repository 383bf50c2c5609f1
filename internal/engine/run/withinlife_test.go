package run

import (
	"context"
	"testing"
	"time"
)

func TestRecuttingEndsWithinItsWorkersLife(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Hour)
	defer cancel()
	if short, long := withinLife(ctx, time.Hour), withinLife(ctx, 11*time.Hour); short != time.Hour || long > 9*time.Hour || long < 8*time.Hour {
		t.Errorf("it takes %v and %v", short, long)
	}
}
