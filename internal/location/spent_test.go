package location_test

import (
	"maps"
	"strings"
	"testing"

	"lockstep/internal/joblog"
	"lockstep/internal/location"
	"lockstep/internal/report"
)

// overwriteByMistake runs two jobs and removes the second's output. restore puts the first's back, which must then stay.
func (w *world) overwriteByMistake() (mistake *process, restore func()) {
	b, earlier := w.store.(*bucket), w.finish("earlier", false)
	backup := maps.Clone(b.objects)
	mistake = w.finish("mistake", true)
	w.drop(append(w.keys("part-"), location.SuccessKey)...)
	return mistake, func() {
		for key, object := range backup {
			if !strings.HasPrefix(key, joblog.WorkPrefix) {
				b.objects[key] = object
			}
		}
		w.also = func() {
			if !w.succeeded(earlier) {
				w.violate("the restored output is gone")
			}
		}
	}
}

func TestAFinishedOverwriteLeavesARestoredOutputAlone(t *testing.T) {
	for name, alter := range map[string]func(*world, *process){
		"its coordinator left no report": func(w *world, p *process) { w.drop(joblog.ReportKey(p.job)) },
		"an earlier release ran it": func(w *world, p *process) {
			w.drop(joblog.OverwrittenKey(p.job))
			_ = w.store.Put(w.Context(), joblog.ReportKey(p.job), []byte(`{"status": "succeeded"}`))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, modelOfS3, 0, func(w *world) {
				mistake, restore := w.overwriteByMistake()
				alter(w, mistake)
				restore()
				if s, err := location.ReadStatus(w.Context(), w.store); err != nil || s.Status != report.Failed {
					w.Errorf("the status is %+v: %v", s, err)
				}
				again := w.submit("mistake", false, forever)
				if w.run(); again.job != 0 || again.err == nil || !strings.Contains(again.err.Error(), "give --overwrite") {
					w.violate("the command has ended with %v", again.err)
				}
				w.also = nil
				w.finish("mistake", true)
			})
		})
	}
}

func TestAnOutputThatIsRestoredWhileAFinishedOverwriteRunsAgainStays(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		_, restore := w.overwriteByMistake()
		again := w.untilCommit("mistake", false)
		restore()
		w.wakeAll()
		if w.run(); again.err == nil {
			w.violate("the job has succeeded")
		}
	})
}

func TestAFinishedOverwriteMakesItsOwnOutputAgain(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.overwriteByMistake()
		w.finish("mistake", false)
	})
}

func TestStatusDoesNotTakeADamagedSuccessForARestoredOne(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		job := w.finish("job", false).job
		text, _ := w.store.Get(w.Context(), location.SuccessKey)
		_ = w.store.Put(w.Context(), location.SuccessKey, []byte(strings.Replace(string(text), `"`+job.String(), `"`+(job^1).String(), 1)))
		defer w.empty()
		if s, err := location.ReadStatus(w.Context(), w.store); err != nil || s.Status != report.Unfinished {
			w.Errorf("the status is %+v: %v", s.Report, err)
		}
	})
}

func TestAnUnfinishedOverwriteLeavesARestoredOutputAlone(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("monday", false)
		restore := w.backUp()
		w.finish("tuesday", true)
		p := w.untilCommit("wednesday", true)
		restore()
		again := w.submit("wednesday", false, forever)
		if w.run(); again.job != 0 || again.err == nil {
			w.violate("the plain command has ended with %v", again.err)
		}
		w.wakeAll()
		if w.run(); p.err == nil || !strings.Contains(p.err.Error(), "give --overwrite") {
			w.violate("the running job has ended with %v", p.err)
		}
		w.also = nil
		w.finish("wednesday", true)
	})
}

func TestAnOutputThatIsRestoredWhileAnOverwritePlansStays(t *testing.T) {
	simulate(t, modelOfS3, 0, func(w *world) {
		w.finish("monday", false)
		restore := w.backUp()
		w.finish("tuesday", true)
		found, err := location.Submit(w.Context(), w.store, submission("wednesday", true))
		noError(w.T, err)
		restore()
		if err := found.Begin(w.Context(), noPlan); err == nil || !strings.Contains(err.Error(), "restored") {
			w.violate("it has begun with %v", err)
		}
		w.also = nil
		w.finish("wednesday", true)
	})
}
