//go:build linux

package lab

import (
	"testing"
	"time"
)

func TestAProcessInDebtRunsBetweenItsPausesOnABusyMachineAndKeepsItsLimit(t *testing.T) {
	const cores, poll, waitForACore = 0.01, time.Millisecond, 10 * time.Millisecond
	var a cpuAccount
	var now, wokenAt, ranAt time.Duration
	total := 100 * time.Millisecond // as when the lab was late
	a.charge(cores, 0, total)
	for now < time.Minute {
		pause := a.takePause(cores)
		if now += pause + poll; pause > 0 {
			wokenAt = now
		}
		var used time.Duration
		if now-wokenAt >= waitForACore {
			used, ranAt = poll, now
		}
		if now-ranAt > longestPause+2*waitForACore {
			t.Fatalf("it has not run from %v to %v", ranAt, now)
		}
		total += used
		a.charge(cores, pause+poll, used)
	}
	if got := float64(total) / float64(now); got < 0.99*cores || got > 1.01*cores {
		t.Errorf("it got %v cores", got)
	}
}
