// Package share gives each rank of a user's program its share of a table, by the join's reader.
//
// The coordinator lists each table and reads its footers once, for the job's first plan. It cuts the
// rows into a run for each rank, and that plan carries the runs with their files' versions. A rank
// saves its own as state, so later plans carry nothing, and a replacement reads what its predecessor did.
// The ranks of an Elastic program have no state, so all of its plans carry the runs.
package share

import (
	"context"

	"lockstep"
	"lockstep/internal/data/listing"
	"lockstep/store"
)

// An Input is what a program declares.
type Input struct {
	// Name is as the program spells it.
	Name string
	listing.Source
	// Listing is nil unless the input is known to be a table. If it then proves to be none,
	// only a step that reads it is refused: a program may open its inputs by itself.
	Listing *listing.Listing
	// Pinned goes with a nil Listing. It has the input's files, of whatever kind, that are in the job's identity. Their keys are whole URLs.
	Pinned []store.Object
	// CountsInt96 says that the program reads INT96 timestamps as 64-bit counts: see [Reader.FitInt96].
	CountsInt96 bool
}

// A Listing is what the Inputs of a program with tables must return.
type Listing struct {
	// Own is what the program's own functions get as Saved.Listing.
	Own    any
	Inputs []Input
}

// takeInputs leaves in saved what the program has listed, and returns the rest.
func takeInputs(saved *lockstep.Saved) []Input {
	l, _ := saved.Listing.(Listing)
	saved.Listing = l.Own
	return l.Inputs
}

// Attach returns p with steps that can [Open] the inputs in its [Listing]. Nothing else changes for p's functions.
func Attach(p lockstep.Program) lockstep.Program {
	attached := p
	attached.Plan = func(ctx context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		var ours dealt
		var err error
		if saved.Round == 0 {
			ours, err = deal(ctx, saved, takeInputs(saved))
		} else if ours, err = unwrap(saved); !p.Elastic {
			ours = dealt{}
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
	attached.Replan = func(ctx context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
		ours, err := unwrap(saved)
		switch {
		case err != nil:
			return nil, err
		case p.Replan == nil:
			return ours.wrap(saved.Plan.Again()), nil
		}
		next, err := p.Replan(ctx, saved)
		return ours.wrap(next), err
	}
	if p.Ahead != nil {
		attached.Ahead = func(saved *lockstep.Saved) []store.Object {
			takeInputs(saved)
			return p.Ahead(saved)
		}
	}
	if p.Deal != nil {
		attached.Deal = func(saved *lockstep.Saved) (lockstep.Dealer, error) {
			if _, err := unwrap(saved); err != nil {
				return nil, err
			}
			return p.Deal(saved)
		}
	}
	if p.Step != nil {
		attached.Step = func(ctx context.Context, r *lockstep.Round) error {
			state, err := receive(ctx, r)
			if err != nil {
				return err
			}
			if state != nil && !p.Elastic {
				r.SaveLarge(stateName, state)
			}
			return p.Step(ctx, r)
		}
	}
	return attached
}

// Versions returns what a job's identity has of a table that is listed. A list may give the same files other partition values.
func (in Input) Versions() (files []lockstep.Input) {
	if in.List != nil {
		files = append(files, lockstep.Input{Name: in.Name, Version: store.Hash(lockstep.Encode(in.List))})
	}
	for _, f := range in.Listing.Files {
		files = append(files, lockstep.Input{Name: f.URL, Version: in.Listing.VersionOf(f)})
	}
	return files
}
