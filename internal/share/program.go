// Package share gives each rank of a user's program its share of a table, by the join's reader.
//
// The coordinator lists each table and reads its footers once, for the job's first plan. It cuts the
// rows into a run for each rank, and that plan carries the runs with their files' versions. A rank
// saves its own as state, so later plans carry nothing, and a replacement reads what its predecessor did.
package share

import (
	"context"
	"slices"

	"lockstep"
	"lockstep/internal/data/table"
	"lockstep/store"
)

// An Input is what a program declares.
type Input struct {
	// Name is as the program spells it.
	Name string
	table.Source
	// Listing is nil unless the input is known to be a table. If it then proves to be none,
	// only a step that reads it is refused: a program may open its inputs by itself.
	Listing *table.Listing
}

// A frame is the Common or a share of a plan: the program's own, and in the first round ours.
type frame struct{ Own, Ours []byte }

// Attach returns p with steps that can [Open] some inputs. It asks for those before the first plan.
func Attach(p lockstep.Program, declared func(*lockstep.Saved) ([]Input, error)) lockstep.Program {
	attached := p
	attached.Plan = func(ctx context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		var ours dealt
		var err error
		if saved.Round == 0 {
			var inputs []Input
			if inputs, err = declared(saved); err == nil {
				ours, err = deal(ctx, saved, inputs)
			}
		} else {
			_, err = unwrap(saved.Plan)
		}
		switch {
		case err != nil:
			return nil, err
		case p.Plan == nil:
			return ours.wrap(&lockstep.Plan{Commit: saved.Round > 0}), nil
		}
		next, err := p.Plan(ctx, saved)
		return ours.wrap(next), err
	}
	if p.Replan != nil {
		attached.Replan = func(ctx context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
			ours, err := unwrap(saved.Plan)
			if err != nil {
				return nil, err
			}
			next, err := p.Replan(ctx, saved)
			return ours.wrap(next), err
		}
	}
	if p.Step != nil {
		attached.Step = func(ctx context.Context, r *lockstep.Round) error {
			if err := receive(r); err != nil {
				return err
			}
			return p.Step(ctx, r)
		}
	}
	return attached
}

// dealt is our part of a plan: the encoded descriptions of the tables, and each rank's runs. It is empty after the first round.
type dealt struct {
	tables []byte
	runs   [][]byte
}

func (d dealt) wrap(own *lockstep.Plan) *lockstep.Plan {
	if own == nil || own.Commit || d.tables != nil && own.Shares != nil && len(own.Shares) != len(d.runs) {
		return own // If that is no valid plan, the job fails and says why.
	}
	next := *own
	next.Common = lockstep.Encode(frame{own.Common, d.tables})
	if d.tables != nil {
		next.Shares = make([][]byte, len(d.runs))
		copy(next.Shares, own.Shares)
		for rank, runs := range d.runs {
			next.Shares[rank] = lockstep.Encode(frame{next.Shares[rank], runs})
		}
	}
	return &next
}

// unwrap leaves in a plan what the program put there, and returns the rest.
func unwrap(plan *lockstep.LastPlan) (d dealt, _ error) {
	common, err := lockstep.Decode[frame](plan.Common)
	if plan.Common, d.tables = common.Own, common.Ours; d.tables == nil {
		return d, err
	}
	shares, err := lockstep.DecodeAll[frame](plan.Shares)
	plan.Shares = nil
	for _, share := range shares {
		plan.Shares, d.runs = append(plan.Shares, share.Own), append(d.runs, share.Ours)
	}
	if !slices.ContainsFunc(plan.Shares, func(share []byte) bool { return share != nil }) {
		plan.Shares = nil
	}
	return d, err
}

// receive takes our part out of a round's plan.
func receive(r *lockstep.Round) error {
	common, err := lockstep.Decode[frame](r.Common())
	if err != nil || common.Ours == nil {
		r.SetPlan(common.Own, r.Share())
		return lockstep.Fatal(err)
	}
	share, err := lockstep.Decode[frame](r.Share())
	if err != nil {
		return lockstep.Fatal(err)
	}
	r.SetPlan(common.Own, share.Own)
	state := lockstep.Encode(pinned{common.Ours, share.Ours})
	r.SaveLarge(stateName, state)
	return lockstep.Fatal(lockstep.Cached[holdings](r).set(state))
}

// Versions returns what a job's identity has of a table that is listed. A list may give the same files other partition values.
func (in Input) Versions() (files []lockstep.Input) {
	if in.List != nil {
		files = append(files, lockstep.Input{Name: in.Name, Version: store.Hash(lockstep.Encode(in.List))})
	}
	for _, f := range in.Listing.Files {
		files = append(files, lockstep.Input{Name: f.URL, Version: f.Version})
	}
	return files
}
