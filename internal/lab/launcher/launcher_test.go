package launcher

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/proto/wire"
)

func TestOnlyLastWordsThatTellOfAKillForMemoryCountAsOne(t *testing.T) {
	for line, tells := range map[string]bool{
		"slurmstepd: error: Detected 1 oom_kill event in StepId=7.0":      true,
		"srun: error: node1: task 0: Out Of Memory":                       true,
		"slurmstepd: error: Exceeded job memory limit":                    true,
		"slurmstepd: error: Job 7 exceeded memory limit (2 > 1)":          true,
		"TERM_MEMLIMIT: job killed":                                       true,
		"PBS: job killed: mem 2kb exceeded limit 1kb":                     true,
		"pod default/worker terminated (OOMKilled)":                       true,
		"Job has gone over memory limit of 128 megabytes.":                true,
		"Job has gone over cgroup memory limit of 128 megabytes.":         true,
		"slurmstepd: error: StepId=7.0 exceeded memory limit (2 > 1)":     true,
		"Memory cgroup out of memory: Killed process 7 (lockstep)":        true,
		"fatal error: runtime: out of memory":                             true,
		"      Reason:       OOMKilled":                                   true,
		"pod web-1: OOMKilled":                                            false,
		"Out of Memory Error, trying a smaller batch":                     false,
		"RuntimeError: CUDA out of memory. CUDA_ERROR_OUT_OF_MEMORY":      false,
		"batch 7 exceeded the memory limit, so it is spilled":             false,
		"WARNING: Memory limited without swap.":                           false,
		"WARNING: Your kernel does not support memory limit capabilities": false,
		"WARNING: Your kernel does not support OomKillDisable.":           false,
		"WARNING: OOM killer is disabled for the container":               false,
	} {
		for _, livesOn := range []time.Duration{0, time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				a := &attempt{ended: make(chan struct{})}
				h := Host{hasWorked: true, workers: map[wire.Incarnation]*attempt{1: a}}
				a.hear([]byte(line))
				time.Sleep(livesOn)
				h.settle(a, errors.New("killed"), true)
				if crash, _ := h.Crash("", 1); (crash != "") != (tells && livesOn == 0) {
					t.Errorf("%v after %q, the verdict is %q", livesOn, line, crash)
				}
			})
		}
	}
}
