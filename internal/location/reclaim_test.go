package location_test

import (
	"context"
	"testing"
	"time"

	"lockstep/internal/location"
	"lockstep/internal/report"
)

func TestAJobWithoutWorkersWaitsUntilALaterOneIsRefusedOrFails(t *testing.T) {
	for _, ending := range []report.Status{report.Refused, report.Failed} {
		simulate(t, modelOfS3, 0, func(w *world) {
			job := w.untilCommit("job", false).job
			w.untilLog("later", true)
			later, _ := location.ReadOwner(w.Context(), w.store)
			waiting := w.start("waiting", forever, func(p *process, ctx context.Context) error {
				if location.ReclaimWithin(ctx, p, job, time.Hour) == nil {
					return location.ErrLost
				}
				return p.takeOver(ctx, job)
			})
			for range 60 {
				w.pass()
			}
			_ = later.WriteReport(w.Context(), &report.Report{Status: ending, Epoch: 1})
			if w.pass(); !waiting.done || (waiting.err == nil) != (ending == report.Refused) {
				w.violate("after a job that has %s, it is done: %t, with %v", ending, waiting.done, waiting.err)
			}
		})
	}
}
