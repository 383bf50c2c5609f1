package python

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"time"

	"lockstep"
)

// A rank takes up files to rewrite for this part of a lifetime, and at most for longestRewrite, which bounds what a death costs.
// The rest of the lifetime is for the last file, which may have taken the program a whole round.
const rewritesPerLife, longestRewrite = 3, 10 * time.Second

// rewrite is the plan of a round that gives files one schema. The program may have taken many lifetimes to write them, so this may take many rounds.
type rewrite struct {
	// Done is how many of each rank's files the rounds before have rewritten.
	Done []int
	// For is how long a rank takes up further files after its first.
	For time.Duration
}

// rewriteReport says how many of a rank's files are rewritten by the end of a round.
type rewriteReport struct{ Done, Of int }

func (s planState) beginRewrite(saved *lockstep.Saved) *lockstep.Plan {
	s.Rewrite = &rewrite{make([]int, saved.Ranks), min(saved.Lifetime/rewritesPerLife, longestRewrite)}
	next := s.planRewrite()
	next.DiscardAll = true
	return next
}

func (s planState) continueRewrite(saved *lockstep.Saved) (*lockstep.Plan, error) {
	reports, err := lockstep.DecodeAll[rewriteReport](saved.Reports)
	if err != nil {
		return nil, lockstep.Fatal(err)
	}
	more := false
	for rank, report := range reports {
		s.Rewrite.Done[rank], more = report.Done, more || report.Done < report.Of
	}
	if more {
		return s.planRewrite(), nil
	}
	return &lockstep.Plan{Commit: true}, nil
}

func (s planState) planRewrite() *lockstep.Plan {
	next := s.plan()
	next.Label = "giving the files one schema"
	return next
}

// rewriteFiles is the step of those rounds.
func (s *session) rewriteFiles(ctx context.Context, told rewrite) error {
	own, err := s.earlierFiles(ctx)
	if err != nil {
		return err
	}
	kinds, err := lockstep.AllReduce(ctx, s.Round, own.Kinds, distinct)
	if err != nil {
		return err
	}
	start := message{name: "rewrite_files", number: int64(s.Rank())}
	for _, f := range kinds {
		start.parts = append(start.parts, []byte(strconv.Itoa(int(f.Rank))), f.Contents)
	}
	done := told.Done[s.Rank()]
	taken, misfit, err := s.serveRewrite(ctx, start, own.Copies[done:], time.Now().Add(told.For))
	if err == nil { // The lowest rank's is told, and not that of whichever comes first.
		misfit, err = lockstep.Reduce(ctx, s.Round, 0, misfit, func(a, b string) string { return cmp.Or(a, b) })
	}
	if err == nil && misfit != "" {
		err = lockstep.Fatal(errors.New(misfit))
	}
	s.Report(lockstep.Encode(rewriteReport{done + taken, len(own.Copies)}))
	return err
}

// serveRewrite hands Python the first copy, and more until the time is up, and stages what it makes of them. misfit says why that could not be done.
func (s *session) serveRewrite(ctx context.Context, reply message, copies []lockstep.Object, until time.Time) (taken int, misfit string, _ error) {
	for {
		call, err := s.ask(reply)
		switch reply = answer(); {
		case err != nil, call.name == "stepped":
			return taken, string(call.first()), err
		case call.name == "rewritten":
			err = s.stage(ctx, call.number, call.first())
		case taken < len(copies) && (taken == 0 || time.Now().Before(until)):
			next := copies[taken]
			reply, err = optional(s.Get(ctx, next, 0, next.Size, next.Hash))
			taken++
		}
		if err != nil {
			return taken, "", err
		}
	}
}
