package submit

import (
	"encoding/json"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/proto/identity"
	it "lockstep/internal/proto/identity/identitytest"
	"lockstep/internal/report"
	"lockstep/internal/report/event"
)

func TestACommandCallsItsStandbys(t *testing.T) {
	standby := it.Must(net.Listen("tcp4", it.AnyPort))
	defer standby.Close()
	calls, result := make(chan error, 1), make(chan *report.Report, 1)
	go func() {
		call, err := standby.Accept()
		if err == nil {
			err = call.Close()
		}
		calls <- err
	}()
	site := &scriptedSite{started: map[identity.Role]chan *actor{identity.Coordinator: make(chan *actor, 100), identity.Rendezvous: make(chan *actor, 100)}}
	job := Job{Authority: it.New().Authority, Watch: func(event.Event) {}, Log: func(string) {}}
	job.Config.Coordinators = []string{standby.Addr().String()}
	go func() { result <- Run(t.Context(), site, job) }()
	own := site.next()
	if err := it.Await(t, calls); err != nil || own.config().Command == "" {
		t.Errorf("its standbys know it as %q: %v", own.config().Command, err)
	}
	event.NewRecorder(own.Events, "coordinator").Record(event.Event{Kind: event.Ended, Detail: []byte(`{"status":"succeeded"}`)})
	it.Await(t, result)
}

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
