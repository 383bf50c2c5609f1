package faults

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/lab/fault"
	"lockstep/internal/report/event"
	"lockstep/test/promises"
	"lockstep/test/s3proxy"
	"lockstep/test/trial"
)

func requireInjected(t *testing.T, faults []string, events []promises.Event) {
	t.Helper()
	for _, text := range notInjected(faults, events) {
		t.Errorf("this fault was not injected: %s", text)
	}
}

func notInjected(faults []string, events []promises.Event) []string {
	injections := trial.Injections(events)
	return slices.DeleteFunc(slices.Clone(faults), func(text string) bool {
		f := parseFault([]byte(text))
		return slices.ContainsFunc(injections, func(l trial.Injection) bool { return reflect.DeepEqual(parseFault(l.Fault), f) })
	})
}

func parseFault(text []byte) (f fault.Fault) {
	_ = json.Unmarshal(text, &f) // The command refuses a schedule that is not JSON.
	return f
}

// longestHold is far beyond any fault's delay and any cold start. After it the job ends, and the missing fault is named.
const longestHold = 20 * time.Second

// holdCommit has the store hold the commit back until the scenario's faults are in, but for those that follow it.
// A fault may have a delay, or wait for a new worker, and a job can end within one cold start.
func (s *harness) holdCommit() {
	due := slices.DeleteFunc(slices.Clone(s.faults), func(text string) bool {
		on := parseFault([]byte(text)).On
		return on != nil && (on.Event == event.Committed || on.Event == event.RolledBack)
	})
	s.Proxy.SetGate(func(r s3proxy.Record) {
		if len(due) == 0 || r.Op != "put" || !strings.Contains(r.Key, "/log") || !strings.Contains(r.Body, `"commit":true`) {
			return
		}
		for began := time.Now(); time.Since(began) < longestHold && s.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if events, err := s.Events(); err == nil && len(notInjected(due, events)) == 0 {
				return
			}
		}
	})
}
