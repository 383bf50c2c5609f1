package location_test

import (
	"testing"
	"time"

	"lockstep/internal/location"
)

func TestAStaleClaimStopsTheNextJobOnlyIfItsJobBegins(t *testing.T) {
	for _, begins := range []bool{false, true} {
		simulate(t, realDirectory, 0, func(w *world) {
			old := w.submit("old", false, forever)
			old.slow = "create _lockstep/JOB/log/"
			w.run()
			if _, err := location.Submit(w.Context(), w.store, submission("next", false)); err == nil {
				w.violate("a fresh claim was passed over")
			}
			time.Sleep(200 * 365 * 24 * time.Hour) // Our clock begins in 2000, and the files have the real one.
			next, err := location.Submit(w.Context(), w.store, submission("next", false))
			if err != nil {
				w.violate("the next job gets %v", err)
				return
			}
			if begins {
				old.slow = "publish part"
				w.run()
			}
			err = next.Begin(w.Context(), noPlan)
			if begins && (err == nil || w.finish("old", false).job != old.job) || !begins && w.finish("next", false).job != next.Job || w.commits != 1 {
				w.violate("the next job has begun with %v, and there were %d commits", err, w.commits)
			}
		})
	}
}
