package planner_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"lockstep"
	"lockstep/internal/engine/planner"
	"lockstep/query"
)

func TestAPanicOfAFrontEndFailsTheJobAndAsksForAReport(t *testing.T) {
	front := planner.Front{Query: func(context.Context, *lockstep.Saved) (_ *planner.Query, err error) {
		defer planner.CatchBug(&err)
		panic("lost column")
	}}
	job := lockstep.Job{Program: query.Program, Args: query.Args{SQL: "SELECT 1"}.Encode(), Workers: 1}
	job.Program.Plan, job.Program.Forecast = front.Plan, front.Forecast
	for _, run := range []func(context.Context, lockstep.Job) (lockstep.Result, error){lockstep.Run, lockstep.DryRun} {
		job.Out, job.Platform = t.TempDir(), new(lockstep.InProcess)
		_, err := run(t.Context(), job)
		if err == nil || errors.Is(err, lockstep.ErrRefused) || !strings.Contains(err.Error(), "please report") || !strings.Contains(err.Error(), "lost column") {
			t.Errorf("the job ended with %v", err)
		}
	}
}
