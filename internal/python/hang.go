package python

import (
	"errors"
	"fmt"
	"os"
	"time"

	"lockstep/internal/proc"
	"lockstep/internal/proto/control"
)

const (
	// Looks are counted, and no clock is read, so that time passes only while the worker runs.
	lookEvery = time.Second
	// stoppedTimeout is what a frozen worker gets too.
	stoppedTimeout = 3 * time.Second
	// A process is idle if it uses less than one part in so many of a core, as libraries' timers do.
	idleShare = 500
)

var errHangs = errors.New("its Python process hangs")

// errStopped is a pause, and so not the step's fault.
var errStopped = &control.Failure{Recovery: control.Outage, Reason: errHangs.Error() + ": a signal has stopped it", Cause: errHangs}

// watchedConn is the connection to a child, which fails if the child hangs. A heartbeat
// from one of the child's threads would not do: it goes on while the step is
// deadlocked, and stops while a library computes with the interpreter's lock held.
type watchedConn struct {
	file    *os.File
	pid     int
	timeout time.Duration
}

func (c watchedConn) Read(p []byte) (n int, err error) {
	err = c.await(func() error { n, err = c.file.Read(p); return err })
	return n, err
}

func (c watchedConn) Write(p []byte) (written int, err error) {
	err = c.await(func() error {
		n, err := c.file.Write(p[written:])
		written += n
		return err
	})
	return written, err
}

// await tries a transfer for as long as the child, or a process that it started, computes.
func (c watchedConn) await(transfer func() error) error {
	var cpu, idle, stopped time.Duration
	for {
		_ = c.file.SetDeadline(time.Now().Add(lookEvery)) // If it is closed, transfer says so.
		if err := transfer(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		idle, stopped = idle+lookEvery, stopped+lookEvery
		tree := proc.TreeOf(c.pid)
		step := tree[min(1, len(tree)-1)] // the first child, or the parent between steps
		if !proc.StatusOf(c.pid).Stopped() && !proc.StatusOf(step).Stopped() {
			stopped = 0
		}
		if now := tree.CPU(); (now - cpu).Abs() > c.timeout/idleShare {
			cpu, idle, stopped = now, 0, 0
		}
		switch {
		case stopped >= stoppedTimeout:
			return errStopped
		case idle >= c.timeout:
			return fmt.Errorf("%w: it has computed nothing for %v, which is --hang-timeout", errHangs, c.timeout)
		}
	}
}
