package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"lockstep"
	"lockstep/internal/exactjson"
	"lockstep/internal/report"
	"lockstep/store"
)

// runInScratch runs a program that has no output of its own. Its log goes
// under a hidden name in place, and is removed afterwards.
func (j *jobFlags) runInScratch(ctx context.Context, program lockstep.Program, args any, place string) (*report.Report, error) {
	encoded, err := exactjson.Marshal(args)
	if err != nil {
		return nil, err
	}
	s, err := store.Open(ctx, place)
	if err != nil {
		return nil, refusal{err}
	}
	scratch := fmt.Sprintf("_%s-%08x", program.Name, rand.Uint32())
	r, err := j.run(ctx, program, encoded, place+"/"+scratch)
	if ctx.Err() != nil {
		err = errors.New("interrupted")
	}
	if err := s.Delete(context.WithoutCancel(ctx), scratch+"/"); err != nil {
		fmt.Fprintf(os.Stderr, "%s is left behind, and may be deleted: %v\n", s.URL(scratch), err)
	}
	return r, err
}
