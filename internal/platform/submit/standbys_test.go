package submit

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/report"
	"lockstep/internal/report/event"
)

func TestACommandWithoutItsStoreWaitsForAStandbyOnlyWhileThatLeads(t *testing.T) {
	for _, want := range []report.Status{report.Succeeded, report.Failed} {
		synctest.Test(t, func(t *testing.T) {
			own, began := &coordinatorProcess{}, time.Now()
			s := supervisor{
				saved: event.Event{Job: 1}, hasStandbys: true, epoch: 1, openedBy: 1, roundAt: began,
				live: []*coordinatorProcess{own}, notices: make(chan notice), done: t.Context(),
			}
			s.job.Config.Out, s.job.Config.RoundTimeout, s.job.Watch = "unreachable://store", time.Minute, func(event.Event) {}
			go func() {
				for t.Context().Err() == nil {
					s.notify(notice{from: own, event: event.Event{Kind: event.Progress, Detail: storeIsSilent}})
					if time.Since(began) < time.Hour {
						s.notify(notice{standby: standbyNews{1, time.Now(), nil}})
						s.notify(notice{from: own, event: event.Event{Kind: event.Ended, Detail: []byte(`{"status":"failed"}`)}})
					} else if want == report.Succeeded {
						s.notify(notice{standby: standbyNews{1, time.Now(), &report.Report{Status: want, Epoch: 5}}})
					}
					select {
					case <-time.After(time.Second):
					case <-t.Context().Done():
					}
				}
			}()
			_, err := s.follow(t.Context())
			if r := s.unlessPublished(t.Context(), &report.Report{Status: report.Failed}); r.Status != want || time.Since(began).Truncate(time.Minute) != time.Hour {
				t.Errorf("it has %s after %v: %v", r.Status, time.Since(began), err)
			}
		})
	}
}

var storeIsSilent, _ = json.Marshal(report.Progress{StoreFailure: "it is silent"})
