package share

import (
	"context"
	"errors"
	"slices"

	"lockstep"
)

// A frame is the Common or a share of a plan: the program's own, and perhaps ours.
type frame struct {
	Own, Ours []byte
	// HasShares says, in the Common, that the program's plan has Shares, if only empty ones.
	HasShares bool `cbor:",omitempty"`
}

// dealt is our part of a plan: the encoded descriptions of the tables, and each rank's runs. It is empty once the ranks have saved those.
type dealt struct {
	tables []byte
	runs   [][]byte
}

func (d dealt) wrap(own *lockstep.Plan) *lockstep.Plan {
	if own == nil || own.Commit {
		return own
	}
	if d.tables != nil && own.Shares != nil && len(own.Shares) != len(d.runs) {
		return own // If that is no valid plan, the job fails and says why.
	}
	next, given := *own, own.Last() // What is empty arrives as nil, as it does with no frame.
	next.Common = lockstep.Encode(frame{given.Common, d.tables, own.Shares != nil})
	if d.tables != nil {
		next.Shares = make([][]byte, len(d.runs))
		copy(next.Shares, given.Shares)
		for rank, runs := range d.runs {
			next.Shares[rank] = lockstep.Encode(frame{Own: next.Shares[rank], Ours: runs})
		}
	}
	return &next
}

// unwrap leaves in the last plan what the program put there, and returns the rest, for the ranks that the job has now.
func unwrap(saved *lockstep.Saved) (d dealt, _ error) {
	plan := saved.Plan
	common, err := lockstep.Decode[frame](plan.Common)
	if plan.Common, d.tables = common.Own, common.Ours; d.tables == nil {
		return d, err
	}
	shares, err := lockstep.DecodeAll[frame](plan.Shares)
	plan.Shares = nil
	for _, share := range shares {
		plan.Shares, d.runs = append(plan.Shares, share.Own), append(d.runs, share.Ours)
	}
	if !common.HasShares && !slices.ContainsFunc(plan.Shares, func(share []byte) bool { return share != nil }) {
		plan.Shares = nil
	}
	if err != nil || len(d.runs) == saved.Ranks {
		return d, err
	}
	return d.among(saved.Ranks)
}

// among gives the same runs to another number of ranks. It does not cut the tables anew: a program
// that reads a part in each round would then miss some rows, and read others twice.
func (d dealt) among(ranks int) (dealt, error) {
	tables, tablesErr := lockstep.Decode[[]description](d.tables)
	held, runsErr := lockstep.DecodeAll[[]run](d.runs)
	if err := errors.Join(tablesErr, runsErr); err != nil {
		return dealt{}, err
	}
	all := slices.Concat(held...)
	start := func(rank int) int { return rank * (len(all) / len(tables)) / ranks * len(tables) }
	d.runs = make([][]byte, ranks)
	for rank := range d.runs {
		d.runs[rank] = lockstep.Encode(all[start(rank):start(rank+1)])
	}
	return d, nil
}

// receive takes our part out of a round's plan. If there is any, the worker holds it from now on, and it is returned as the rank's state.
func receive(ctx context.Context, r *lockstep.Round) (state []byte, _ error) {
	common, err := lockstep.Decode[frame](r.Common())
	if err != nil || common.Ours == nil {
		r.SetPlan(common.Own, r.Share())
		return nil, lockstep.Fatal(err)
	}
	share, err := lockstep.Decode[frame](r.Share())
	if err != nil {
		return nil, lockstep.Fatal(err)
	}
	r.SetPlan(common.Own, share.Own)
	r.UnwrapShares(func(wrapped []byte) ([]byte, error) {
		share, err := lockstep.Decode[frame](wrapped)
		return share.Own, lockstep.Fatal(err)
	})
	h := lockstep.Cached[holdings](r)
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.set(lockstep.Encode(pinned{common.Ours, share.Ours})); err != nil {
		return nil, lockstep.Fatal(err)
	}
	for i, table := range h.tables {
		if table.CountsInt96 {
			if err := h.tables[i].chooseUnits(ctx, r, h.runs[i]); err != nil {
				return nil, err
			}
		}
	}
	return lockstep.Encode(pinned{lockstep.Encode(h.tables), share.Ours}), nil
}
