package reuse

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/test/cores"
	"lockstep/test/s3proxy"
	"lockstep/test/trial"
)

// replacing has the requests with which a committed job replaces an earlier output.
var replacing = map[string]pausePoint{
	"stage-success":   {op: "begin", key: "_SUCCESS"},
	"remove-success":  {op: "delete", key: "_SUCCESS"},
	"remove-files":    {op: "delete-many", key: "/part-"},
	"publish-file":    {op: "complete", key: "/part-"},
	"publish-success": {op: "complete", key: "_SUCCESS"},
}

// The coordinator is frozen at a request, which is held. Another finishes the job,
// perhaps after a rollback. Then the first wakes, and its request arrives.
func TestOverwriteWithAFrozenCoordinator(t *testing.T) {
	t.Parallel()
	oldData, nextData := nights(t)
	for _, sh := range shapes {
		for at, step := range replacing {
			for _, loss := range []bool{false, true} {
				name := fmt.Sprintf("%s.%s.loss-%t", sh.name, at, loss)
				if !*all && !(loss && strings.HasPrefix(at, "remove-")) {
					continue
				}
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					defer cores.Take(coresOfAPair)()
					old, next := sh.newJobAt(t, oldData, name+".old", name, true), sh.newJobAt(t, nextData, name+".next", name, true)
					run(t, old, 0, "")
					next.Overwrite()
					overwrite(t, next, step, loss)
				})
			}
		}
	}
}

// rankOnesFile matches its files that were not computed again.
var rankOnesFile = regexp.MustCompile(`part-(at\d+-)?00001-\d+-0-[0-9a-f]{16}\.`)

func overwrite(t *testing.T, job *trial.Job, at pausePoint, loss bool) {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	var (
		running atomic.Pointer[trial.Run]
		frozen  atomic.Pointer[func()]
		// Until then, a request at the step is the first coordinator's, or one of its hedges.
		succeeded atomic.Bool
		woken     = make(chan struct{})
	)
	wake := sync.OnceFunc(func() {
		close(woken)
		if resume := frozen.Load(); resume != nil {
			(*resume)()
			time.Sleep(time.Second)
		}
	})
	defer wake()
	freeze := sync.OnceFunc(func() {
		resume := stop(running.Load().Processes("coordinator"))
		frozen.Store(&resume)
	})
	job.Proxy.SetRule(func(r s3proxy.Record) s3proxy.Fault {
		if r.Op == "put" && strings.Contains(r.Body, `"takeover":`) && frozen.Load() != nil {
			succeeded.Store(true)
		}
		if r.Op == at.op && strings.Contains(r.Key+r.Body, at.key) && !succeeded.Load() {
			freeze()
			<-woken
		}
		if loss && r.Op == "complete" && rankOnesFile.MatchString(r.Key) {
			job.LoseUpload(r)
		}
		if r.Op == "put" && strings.HasSuffix(r.Key, "report.json") {
			wake()
		}
		return s3proxy.None
	})
	r, err := job.Start(ctx, "")
	must(t, err)
	running.Store(r)
	result, err := r.Wait()
	if err != nil || result.Exit != 0 || result.Takeovers == 0 {
		t.Errorf("exit status %d after %d takeovers (%v):\n%s", result.Exit, result.Takeovers, err, result.Messages)
	}
	_, err = job.Judge()
	must(t, err)
}
