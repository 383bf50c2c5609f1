package python

import (
	"context"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/share"
	"lockstep/store"
)

// checkTablesWhole finds what a comparison of inputs cannot: a job that has failed in one has left only working files there.
func checkTablesWhole(ctx context.Context, saved *lockstep.Saved, declared []string) error {
	inputs, err := declaredInputs(declared, make([][]store.Object, len(declared)))
	if err != nil {
		return err
	}
	looks, ctx := errgroup.WithContext(ctx)
	for _, in := range inputs {
		looks.Go(func() error { return share.CheckWhole(ctx, saved, in) })
	}
	return looks.Wait()
}
