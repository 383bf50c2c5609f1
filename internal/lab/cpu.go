//go:build linux

package lab

import (
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"lockstep/internal/proc"
)

// cpuPeriod is the time over which a worker's use of the CPU is evened out.
const cpuPeriod = 50 * time.Millisecond

// longestPause divides a large debt, which a process runs up when the lab itself is
// late. The debt is still paid, but a real quota would never stop it for seconds on end.
const longestPause = 500 * time.Millisecond

// cpuLimit holds a process to a number of cores, by stopping it whenever it has
// used more. A cgroup would be finer, but takes privileges, and stays behind
// when the lab is killed.
type cpuLimit struct {
	threads float64       // how many the process runs at once
	cores   atomic.Uint64 // a float64
	changed chan struct{}
}

func newCPULimit(threads int, cores float64) *cpuLimit {
	l := &cpuLimit{threads: float64(threads), changed: make(chan struct{}, 1)}
	l.set(cores)
	return l
}

func (l *cpuLimit) set(cores float64) {
	l.cores.Store(math.Float64bits(cores))
	l.wake()
}

// wake makes enforce check again. It does not poll while the process is idle or unlimited.
func (l *cpuLimit) wake() { tryAcquire(l.changed) }

// enforce returns when p has ended.
func (l *cpuLimit) enforce(p *process, ended <-chan struct{}) {
	var account cpuAccount
	for {
		cores := math.Float64frombits(l.cores.Load())
		began, used := time.Now(), p.tree().CPU()
		if d := account.takePause(cores); d > 0 {
			p.pause(d)
		}
		var poll <-chan time.Time
		if cores < l.threads && p.serving() {
			// This is the soonest that it could use up one period's CPU time.
			poll = time.After(time.Duration(float64(cpuPeriod) * cores / l.threads))
		}
		select {
		case <-ended:
			return
		case <-l.changed:
			account = cpuAccount{}
		case <-poll:
			account.charge(cores, time.Since(began), p.tree().CPU()-used)
		}
	}
}

// cpuAccount says when a process must pause.
type cpuAccount struct {
	credit time.Duration // of CPU time
	// turn is the CPU time that it gets before its next pause, whatever it owes.
	// On a busy machine, to be woken for a moment is not yet to run.
	turn time.Duration
}

// charge notes the CPU time that was used in a span of time.
func (a *cpuAccount) charge(cores float64, span, used time.Duration) {
	a.credit = min(a.credit+time.Duration(cores*float64(span))-used, time.Duration(cores*float64(cpuPeriod)))
	a.turn -= used
}

// takePause returns the pause that is due, or zero. Half of what the pause earns is the next turn, so that a debt still shrinks.
func (a *cpuAccount) takePause(cores float64) time.Duration {
	if a.credit >= 0 || a.turn > 0 {
		return 0
	}
	pause := min(time.Duration(float64(-a.credit)/cores), longestPause)
	a.turn = time.Duration(cores * float64(pause) / 2)
	return pause
}

// pause stops p for a while, and does not wake it if anyone else has frozen it.
func (p *process) pause(d time.Duration) {
	p.signalUnlessFrozen(syscall.SIGSTOP)
	time.Sleep(d)
	// A second SIGSTOP to a stopped process stays pending. If there is one, someone
	// outside the lab has frozen the process.
	status := proc.StatusOf(p.pid)
	if !status.Stopped() || !status.Pending(syscall.SIGSTOP) {
		p.signalUnlessFrozen(syscall.SIGCONT)
	}
}

func (p *process) signalUnlessFrozen(s syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.ended && !p.frozen {
		p.signalTree(s)
	}
}
