package coordinator

import (
	"context"
	"sync"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/net/descriptors"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// Lister returns what a job would read if it began now.
type Lister func(ctx context.Context, c Config) ([]joblog.Input, error)

// Preview returns the job that a coordinator would find in the output location,
// or the error with which it would stop there. It writes nothing.
func Preview(ctx context.Context, c Config, inputs Lister) (*location.Found, error) {
	out, err := c.WithDefaults().open(ctx)
	if err != nil {
		return nil, err
	}
	return location.Submit(ctx, out, c.submission(ctx, inputs))
}

// EarlierClaim returns the claim of the job in the output location, if c with that
// job's ranks would resume or report it. Otherwise it returns the zero Claim.
func EarlierClaim(ctx context.Context, c Config, inputs Lister, same location.Spellings) (location.Claim, error) {
	out, err := store.Open(ctx, c.Out)
	if err != nil || store.CheckName(out) != nil {
		return location.Claim{}, nil //nolint:nilerr // the coordinator will say what is wrong
	}
	sub := c.submission(ctx, inputs)
	sub.Spellings = same
	claim, err := location.EarlierClaim(ctx, out, sub)
	if claim.Job != 0 && c.Overwrite {
		c.Ranks, c.Args = claim.Ranks, claim.Spelling(c.Program, c.Args, same)
		// After an error the job keeps its ranks, and its coordinator looks again.
		if found, _ := location.Submit(ctx, out, c.submission(ctx, inputs)); found != nil && found.Job != claim.Job {
			return location.Claim{}, nil
		}
	}
	return claim, err
}

// open returns the output location, unless the job cannot be run at all.
func (c Config) open(ctx context.Context) (store.Store, error) {
	out, err := store.Open(ctx, c.Out)
	if err == nil {
		err = store.CheckName(out)
	}
	if err != nil {
		return nil, refusal("cannot use %s for the output: %w", c.Out, err)
	}
	if err = location.CheckNotNested(ctx, c.Out); err == nil && c.Job == 0 {
		err = location.CheckNotInOutput(ctx, out)
	}
	if err != nil {
		return nil, err
	}
	if c.Ranks < 1 || c.Ranks > wire.MaxRanks {
		return nil, refusal("a job has from 1 to %d workers, not %d", wire.MaxRanks, c.Ranks)
	}
	if c.Topology == control.FullMesh && c.Ranks > descriptors.MaxFullMesh {
		return nil, refusal("a full mesh of %d workers needs more descriptors than a worker has: "+
			"use the grid, or at most %d workers", c.Ranks, descriptors.MaxFullMesh)
	}
	return out, nil
}

// submission returns the job as its location sees it. inputs may be nil.
func (c Config) submission(ctx context.Context, inputs Lister) location.Submission {
	return location.Submission{
		Spec: c.spec(), Spares: c.Spares, Overwrite: c.Overwrite, Given: c.Given, GivenDirectory: c.GivenDirectory, RunID: c.RunID, Pinned: c.Pinned,
		Inputs: sync.OnceValues(func() ([]joblog.Input, error) {
			if inputs == nil {
				return nil, nil
			}
			return inputs(ctx, c)
		}),
	}
}

// MostRanks returns the most ranks that the job's topology allows.
func (c Config) MostRanks() int {
	if c.Topology == control.FullMesh || c.RequireDirect {
		return descriptors.MaxFullMesh
	}
	return wire.MaxRanks
}
