package faults

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"lockstep/test/promises"
	"lockstep/test/s3proxy"
	"lockstep/test/trial"
)

// closedFaults save a round without a rank whose worker is still alive. The output must have that rank's rows once, from others.
func closedFaults() map[string]scenario {
	all := map[string]scenario{}
	for moment, entry := range map[string]string{"as-it-is-closed": `"closed":true`, "at-the-commit": `"commit":true`} {
		for _, j := range []leftoverJob{{how: "inner", topology: "full", sorted: true}, {how: "full", topology: "grid"}} {
			all[fmt.Sprintf("a-barred-worker-wakes-%s-%s-join", moment, j.how)] = j.barredWorkerWakes(entry)
		}
	}
	return all
}

// barredWorkerWakes freezes rank 5 with its upload held back, and leaves no place for another worker. The log's first
// entry with some text then waits, while the upload arrives and the worker does all that it still can.
func (j leftoverJob) barredWorkerWakes(entry string) scenario {
	return j.withTables(scenario{faults: []string{on("sealed", j.round(), `"do": "freeze", "ranks": [5]`)}, script: func(s *harness) {
		var due atomic.Bool
		woken, passUpload := context.WithCancel(s.ctx)
		defer passUpload()
		ended, passEntry := context.WithCancel(s.ctx)
		defer passEntry()
		itsFile := func(key string) bool {
			return strings.Contains(withoutPosition(key), fmt.Sprintf("part-00005-%04d-0-", j.round()))
		}
		s.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
			if r.Op == "part" && itsFile(r.Key) {
				<-woken.Done()
			} else if r.Op == "put" && strings.Contains(r.Key, "/log") && strings.Contains(r.Body, entry) {
				due.Store(true)
				<-ended.Done()
			}
			return s3proxy.None
		})
		r := s.start()
		s.check(r.Until(due.Load))
		barred := r.Process(s.injections()[0].Pid)
		if len(barred) == 0 {
			s.Fatal("the frozen worker is gone")
		}
		passUpload()
		barred.Signal(syscall.SIGCONT)
		s.check(r.Until(func() bool { return !trial.Running(barred[0]) }))
		passEntry()

		s.requireUnmatchedRows(s.succeed(r))
		s.requireTidy()
		if s.count(func(e promises.Event) bool { return e.Kind == "closed" && e.Rank == 5 }) == 0 {
			s.Error("rank 5 was not closed")
		}
		if slices.ContainsFunc(s.Proxy.Records(), func(r s3proxy.Record) bool { return r.Op == "complete" && itsFile(r.Key) }) {
			s.Error("a file of the barred worker was published")
		}
	}}).with("--concurrency", strconv.Itoa(workers))
}
