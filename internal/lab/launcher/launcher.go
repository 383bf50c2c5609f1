// Package launcher starts each worker with a command of the user's, such as srun.
//
// It runs in the submitter, and answers the coordinator as a lab host would. So workers outlast a
// coordinator, and none outlasts the job. journal/launcher.md has the other designs.
package launcher

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/lab/function"
	"lockstep/internal/lazy"
	"lockstep/internal/net/listener"
	"lockstep/internal/platform/launch"
	"lockstep/internal/platform/submit"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/identity"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

const (
	functionName = "launcher"
	// Until a worker has come, a command that fails is tried so often: a busy scheduler refuses now and then.
	// Afterwards it is known to work, and the coordinator repeats it without end.
	tries, tryPause = 3, 500 * time.Millisecond
	// queuedFor is how long a silent command is taken to be in the scheduler's queue. It may also be stuck, so another
	// is then started beside it. That doubles the time, so that a long wait puts only a few into the queue.
	queuedFor = 30 * time.Second
	// reapTime is how long a command may take to end after its worker.
	reapTime = 2 * time.Second
	// lastWords is how long before its end a command may have told of a kill for memory. It has outlived any earlier trouble.
	lastWords = 10 * time.Second
	// exitPanic is the status of a Go program that has panicked. Any other may be the scheduler's own.
	exitPanic = 2
)

// overMemory matches the phrases in which schedulers tell of such a kill, since the status is that of any other. They share
// standard error with a launcher's warnings and all that a step prints, so common words such as "out of memory" are not enough.
var overMemory = lazy.Compile(strings.Join([]string{
	`\btasks? [\d,-]+: Out Of Memory|\boom.kill event|\bOUT_OF_MEMORY\b`,                            // Slurm
	`Exceeded (job|step) memory limit|\b(Job |Step |StepId=)\d\S* exceeded (virtual )?memory limit`, // Slurm without cgroups
	`TERM_MEMLIMIT`, // LSF
	`job killed: \w*mem .*exceeded|Cgroup mem(sw)? limit exceeded`, // PBS
	`gone over (cgroup )?memory limit`,                             // HTCondor
	`terminated \(OOMKilled\)|(^|\b[Rr]eason\W+)OOMKilled\b`,       // Kubernetes
	`\boom-kill:|[Oo]ut of memory: Kill(ed)? process`,              // the kernel
	`^fatal error: (runtime: )?out of memory`,                      // Go, under a ulimit
}, "|"))

// Host runs the workers of one job.
type Host struct {
	// Command is a line for sh, to which Executable and "worker" are added as arguments.
	Command, Executable string
	Lifetime            time.Duration
	// Stdout and Stderr get the commands' output, one line a call. Both must be safe for concurrent use.
	Stdout, Stderr io.Writer
	// Fail ends a job whose Command does not work.
	Fail func(error)

	server  http.Server
	running sync.WaitGroup

	mu                sync.Mutex
	launches          []*attempt                // whose commands have not ended
	queued            map[wire.Incarnation]wait // by ticket. A command such as sbatch ends while its worker still waits.
	workers           map[wire.Incarnation]*attempt
	hasWorked, closed bool
}

// A wait is that of a ticket whose worker has not come.
type wait struct {
	since    time.Time // its last launch
	patience time.Duration
}

// An attempt is one invocation. Host.mu guards what changes.
type attempt struct {
	ticket wire.Incarnation
	end    context.CancelFunc
	ended  chan struct{}

	spoke     bool
	complaint string // the last line of its standard error
	crash     string // what its worker did wrong, if it fails
	left      string // why its worker gave up before it had joined
	// blamedAt is when a line of its standard error last set crash.
	blamedAt time.Time
}

// hear takes a line of the command's standard error.
func (a *attempt) hear(line []byte) {
	if a.complaint = ": " + string(bytes.TrimSpace(line)); overMemory().Match(line) {
		a.crash, a.blamedAt = "was killed for its memory: ask the scheduler for more, or lower --memory"+a.complaint, time.Now()
	}
}

// forgetOldBlame is for when the worker is found to have ended.
func (a *attempt) forgetOldBlame() {
	if !a.blamedAt.IsZero() && time.Since(a.blamedAt) > lastWords {
		a.crash = ""
	}
	a.blamedAt = time.Time{}
}

// Listen begins to answer coordinators that have a secret, and returns how they reach it.
func (h *Host) Listen(secret string) (launch.Config, error) {
	authority, err := identity.NewAuthority(secret)
	if err != nil {
		return launch.Config{}, err
	}
	credential, err := authority.Issue(identity.Name{Role: launch.HostRole})
	if err != nil {
		return launch.Config{}, err
	}
	l, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return launch.Config{}, err
	}
	h.workers, h.queued = map[wire.Incarnation]*attempt{}, map[wire.Incarnation]wait{}
	h.server.Handler, h.server.ErrorLog = function.Invoker(functionName, h), log.New(io.Discard, "", 0)
	h.running.Go(func() { _ = h.server.Serve(listener.TLS(l, credential.TLS(identity.Only(identity.Coordinator)))) })
	return launch.Config{Function: functionName, Endpoints: []string{l.Addr().String()}, Scheduled: true}, nil
}

// Close ends all commands, and waits for that.
func (h *Host) Close() {
	_ = h.server.Close()
	h.mu.Lock()
	h.closed = true
	for _, a := range h.launches {
		if a.spoke { // It has been dismissed, and a scheduler would record its end as a failure.
			defer time.AfterFunc(reapTime, a.end).Stop()
		} else {
			a.end()
		}
	}
	h.mu.Unlock()
	h.running.Wait()
}

// Watch takes the coordinator's events.
func (h *Host) Watch(e event.Event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if e.Kind == event.Admitted {
		h.hasWorked = true
		delete(h.queued, e.Incarnation)
	}
	if a := h.workers[e.Incarnation]; a != nil && e.Kind == event.Evicted {
		time.AfterFunc(reapTime, a.end) // If it is frozen, it holds a place that its replacement may need.
	}
}

// Invoke implements function.Platform.
func (h *Host) Invoke(call function.Invocation) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed {
		return function.ErrThrottled
	}
	ctx, end := context.WithCancel(context.Background())
	var invocation control.Invocation
	_ = json.Unmarshal(call.Payload, &invocation) // It is our coordinator's.
	a := &attempt{ticket: invocation.Incarnation, end: end, ended: make(chan struct{})}
	h.queued[a.ticket] = wait{time.Now(), max(queuedFor, 2*h.queued[a.ticket].patience)}
	h.launches = append(h.launches, a)
	h.running.Go(func() {
		defer end()
		ticket := launch.Ticket{Payload: call.Payload, Lifetime: h.Lifetime}.Encode()
		for try := 1; !h.settle(a, h.run(ctx, a, ticket), try == tries || ctx.Err() != nil); try++ {
			select {
			case <-time.After(tryPause):
			case <-ctx.Done():
			}
		}
	})
	return nil
}

func (h *Host) command(ticket string) *exec.Cmd {
	cmd := exec.Command("/bin/sh", "-c", strings.TrimSpace(h.Command)+` "$@"`, "launcher", h.Executable, string(identity.Worker))
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, identity.SecretVariable+"=") })
	cmd.Env, cmd.Stdin = append(cmd.Env, launch.TicketVariable+"="+ticket, submit.ChildVariable+"=1"), strings.NewReader(ticket+"\n")
	return cmd
}

func (h *Host) run(ctx context.Context, a *attempt, ticket string) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	complain := func(line []byte) {
		if ctx.Err() != nil {
			return // It only says that we have cancelled it.
		}
		_, _ = h.Stderr.Write(line)
		h.mu.Lock()
		defer h.mu.Unlock()
		a.hear(line)
	}
	g, err := startGroup(h.command(ticket), func(line []byte) { h.takeOutput(a, line) }, complain)
	if err != nil {
		return err
	}
	if err = g.wait(ctx); err != nil && a.left != "" { // Its output has been read, so nothing changes that.
		complain(fmt.Appendf(nil, "A worker could not join, because %s. Its machine must reach this one: see --advertise.\n", a.left))
	}
	return err
}

func (h *Host) takeOutput(a *attempt, line []byte) {
	_, _ = h.Stdout.Write(line) // The job goes on even if its events cannot be written.
	var e event.Event
	has := func(k event.Kind) bool { return bytes.Contains(line, []byte(`"`+k+`"`)) } // There may be millions of others.
	if !has(event.Started) && !has(event.Waiting) && !has(event.Left) || json.Unmarshal(line, &e) != nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.queued, a.ticket)
	if a.spoke = a.spoke || e.Kind != event.Left; !a.spoke {
		a.left = e.Reason
	} else if e.Kind == event.Started {
		h.workers[e.Incarnation] = a
	}
}

// settle takes the end of a command, and returns false if it should be tried again.
func (h *Host) settle(a *attempt, err error, last bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err != nil && !h.hasWorked && !last {
		return false
	}
	a.forgetOldBlame()
	if exit, exited := errors.AsType[*exec.ExitError](err); exited && exit.ExitCode() == exitPanic && a.crash == "" {
		a.crash = "crashed: see what it printed"
	}
	if err != nil {
		delete(h.queued, a.ticket)
	} else {
		a.crash = ""
	}
	close(a.ended)
	h.launches = slices.DeleteFunc(h.launches, func(other *attempt) bool { return other == a })
	if err != nil && !h.hasWorked && !h.closed && len(h.launches) == 0 {
		h.Fail(&control.Failure{Recovery: control.Fail, Reason: fmt.Sprintf("the launcher %q has started no worker in %d tries: %v%s", h.Command, tries, err, a.complaint)})
	}
	return true
}

// AtQuota implements function.Platform. The scheduler has no room as long as it keeps a worker waiting.
func (h *Host) AtQuota() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, w := range h.queued {
		if time.Since(w.since) < w.patience {
			return true
		}
	}
	return false
}

// Crash implements function.Platform.
func (h *Host) Crash(_ string, worker wire.Incarnation) (crash string, known bool) {
	h.mu.Lock()
	a := h.workers[worker]
	h.mu.Unlock()
	if a == nil {
		return "", false
	}
	select {
	case <-a.ended:
	case <-time.After(reapTime):
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	a.forgetOldBlame()
	return a.crash, true
}

// Capacity, Quota and Memory are asked for only by a submitter, and this one does not.
func (h *Host) Capacity() int { return 0 }
func (h *Host) Quota() int    { return 0 }
func (h *Host) Memory() int64 { return 0 }
