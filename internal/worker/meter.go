package worker

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/internal/proc"
	"lockstep/internal/report"
	"lockstep/internal/spent"
	"lockstep/store"
)

// meter measures one invocation, in a process that may have served others.
type meter struct {
	began    time.Time
	cpu      time.Duration
	stores   *store.Client
	requests store.Counts
	clock    *spent.Clock
	peak     atomic.Int64
}

func newMeter(stores *store.Client, clock *spent.Clock) meter {
	return meter{began: time.Now(), cpu: cpuTime(), stores: stores, requests: stores.Requests(), clock: clock}
}

// notePeakMemory records the peak so far, child processes included. That costs more than
// all the rest of a heartbeat, so it is done once a round.
func (m *meter) notePeakMemory() {
	m.peak.Store(max(m.peak.Load(), proc.TreeOf(os.Getpid()).PeakMemory()))
}

type meterKey struct{}

// NotePeakMemory is for a step, given its context, whose child process is about to end.
func NotePeakMemory(ctx context.Context) { ctx.Value(meterKey{}).(*meter).notePeakMemory() }

func (m *meter) usage() report.Usage {
	now, then := m.stores.Requests(), m.requests
	return report.Usage{
		StoreReads:        now.Reads - then.Reads,
		StoreWrites:       now.Writes + now.Lists - then.Writes - then.Lists,
		StoreRetries:      now.Retries - then.Retries,
		StoreBytesRead:    now.BytesRead - then.BytesRead,
		StoreBytesWritten: now.BytesWritten - then.BytesWritten,
		StoreBytesResent:  now.BytesResent - then.BytesResent,
		WorkerSeconds:     time.Since(m.began).Seconds(),
		CPUSeconds:        (cpuTime() - m.cpu).Seconds(),
		Spent:             m.clock.Times(),
		PeakRSS:           m.peak.Load(),
	}
}

// cpuTime returns what all of the process's threads have used.
func cpuTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // Linux always has this clock.
	return time.Duration(t.Nano())
}
