package trial

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"lockstep/internal/proc"
	"lockstep/test/command"
	"lockstep/test/cores"
	"lockstep/test/promises"
)

const poll = 5 * time.Millisecond

// Run is one `lockstep join`.
type Run struct {
	job    *Job
	cmd    *exec.Cmd
	ctx    context.Context
	report string

	// ended is closed once result and err are set.
	ended  chan struct{}
	result Result
	err    error

	read    int64 // of the events file
	pending []promises.Event
}

// Result is how a run ended.
type Result struct {
	Exit     int     `json:"-"` // -1 if a signal ended it
	Messages string  `json:"-"`
	Seconds  float64 `json:"seconds"`

	Job          string `json:"job,omitempty"`
	Status       string `json:"status"`
	Reason       string `json:"reason"`
	Finished     bool   `json:"already_finished"`
	Saved        int    `json:"rounds_saved"`
	Redone       int    `json:"rounds_redone"`
	Replacements int    `json:"replacements"`
	Handovers    int    `json:"handovers"`
	Takeovers    int    `json:"takeovers"`
	Notes        struct {
		BuildsGivenUp int       `json:"builds_given_up"`
		Mismatches    []string  `json:"mismatches,omitempty"`
		Unmatched     Unmatched `json:"unmatched_rows,omitzero"`
		FlagsLost     string    `json:"flags_lost,omitempty"`
		BuildSide     string    `json:"build_side,omitempty"`
		Spilled       struct {
			Rows int64 `json:"rows"`
		} `json:"spilled,omitzero"`
		SecondCopies struct {
			Work  []SecondCopy `json:"work"`
			Deals int          `json:"deals,omitempty"`
		} `json:"second_copies,omitzero"`
	} `json:"notes,omitzero"`
}

// SecondCopy is work of a rank that others were asked for too. They were first in Won of the requests.
type SecondCopy struct {
	Round int    `json:"round"`
	Rank  int    `json:"rank"`
	What  string `json:"what"`
	Won   int    `json:"won"`
}

// Unmatched counts the rows of each table that have no partner.
type Unmatched struct {
	Left  int64 `json:"left"`
	Right int64 `json:"right"`
}

// NotCounted stands for a count that the report has as null.
const NotCounted = -1

// UnmarshalJSON keeps null apart from zero.
func (u *Unmatched) UnmarshalJSON(data []byte) error {
	type plain Unmatched
	*u = Unmatched{NotCounted, NotCounted}
	return json.Unmarshal(data, (*plain)(u))
}

// Start runs the job's command with a schedule of faults, which may be empty.
// When ctx ends the command is interrupted, and counts as hung.
func (j *Job) Start(ctx context.Context, faults string, flags ...string) (*Run, error) {
	j.runs++
	file := func(name string) string { return j.file(fmt.Sprintf("%d.%s", j.runs, name)) }
	r := &Run{job: j, ctx: ctx, report: file("report.json"), ended: make(chan struct{})}
	if info, err := os.Stat(j.file("events.jsonl")); err == nil {
		r.read = info.Size()
	}
	args := slices.Concat(j.args, flags, []string{"--report", r.report})
	if faults != "" {
		if err := os.WriteFile(file("faults.json"), []byte(faults), 0o666); err != nil {
			return nil, err
		}
		args = append(args, "--faults", file("faults.json"))
	}
	messages, err := os.Create(file("messages.txt"))
	if err != nil {
		return nil, err
	}
	defer messages.Close()
	fmt.Fprintln(messages, "lockstep", strings.Join(args, " "))
	line, env := append([]string{j.data.fixture.binary}, args...), j.env
	if j.Cores != nil {
		// With one thread, a process would never do two things at once.
		line, env = cores.Pinned(j.Cores, line...), append([]string{"GOMAXPROCS=2"}, env...)
	}
	r.cmd = command.New(ctx, line[0], env, line[1:]...)
	r.cmd.Stdout, r.cmd.Stderr = messages, messages
	if err := r.cmd.Start(); err != nil {
		return nil, err
	}
	go r.watch(messages.Name())
	return r, nil
}

// watch waits for the command, and notes the output as _SUCCESS appears.
func (r *Run) watch(messages string) {
	defer close(r.ended)
	began, exited := time.Now(), make(chan struct{})
	go func() {
		defer close(exited)
		_ = r.cmd.Wait() // the status is read from ProcessState
	}()
	for running := true; running; {
		select {
		case <-exited:
			running = false
		case <-time.After(poll):
		}
		if r.job.first == nil && (!r.job.shared || r.job.claimed()) && r.job.Published() {
			r.job.first = r.job.outputFiles()
		}
	}
	text, _ := os.ReadFile(messages)
	r.result = Result{Exit: r.cmd.ProcessState.ExitCode(), Messages: string(text[max(0, len(text)-2000):]), Seconds: time.Since(began).Seconds()}
	report, _ := os.ReadFile(r.report)
	unreadable := json.Unmarshal(report, &r.result)
	switch exit := r.result.Exit; {
	case r.ctx.Err() != nil:
		r.err = fmt.Errorf("it had not ended after %.0f s", r.result.Seconds)
	case exit == -1:
		r.job.lossy = true // It was what collected the events.
		r.result.Messages += "\n" + r.cmd.ProcessState.String()
	case unreadable != nil:
		r.err = fmt.Errorf("exit status %d with no report", exit)
	case len(r.result.Notes.Mismatches) > 0: // The job has recovered from a bug.
		r.err = fmt.Errorf("%w: a step began again: %v", ErrWrong, r.result.Notes.Mismatches)
	case r.result.Status != map[int]string{0: "succeeded", 1: "failed", 2: "refused"}[exit], exit == 0 && !r.job.Published():
		r.err = fmt.Errorf("%w: exit status %d for a job that has %s, published: %t", ErrWrong, exit, r.result.Status, r.job.Published())
	}
}

// Wait returns how the command ended. An error means that it hung, or that its
// exit status, its report and its output disagree.
func (r *Run) Wait() (Result, error) {
	<-r.ended
	return r.result, r.err
}

// Until waits for a condition to hold, while the command runs.
func (r *Run) Until(holds func() bool) error {
	for !holds() {
		select {
		case <-r.ended:
			if holds() {
				return nil
			}
			return errors.New("the command ended first: " + r.result.Messages)
		case <-time.After(poll):
		}
	}
	return nil
}

// Await returns the run's next event that matches.
func (r *Run) Await(matches func(promises.Event) bool) (e promises.Event, err error) {
	buffer := make([]byte, 1<<20)
	err = r.Until(func() bool {
		for {
			for len(r.pending) > 0 {
				e, r.pending = r.pending[0], r.pending[1:]
				if matches(e) {
					return true
				}
			}
			file, err := os.Open(r.job.file("events.jsonl"))
			if err != nil {
				return false
			}
			n, _ := file.ReadAt(buffer, r.read)
			_ = file.Close()
			lines := buffer[:bytes.LastIndexByte(buffer[:n], '\n')+1]
			if len(lines) == 0 {
				return false
			}
			r.read += int64(len(lines))
			r.pending, _ = promises.ParseLines[promises.Event](lines) // Judge reads them again.
		}
	})
	return e, err
}

// Command returns the process of the command itself.
func (r *Run) Command() proc.Held { return proc.Held{r.cmd.Process} }

// Signal signals the command itself.
func (r *Run) Signal(s syscall.Signal) { _ = r.cmd.Process.Signal(s) }

// Processes returns the command's descendants that show in ps as "lockstep
// role", or all of them if role is empty.
func (r *Run) Processes(role string) proc.Held {
	all := proc.TreeOf(r.cmd.Process.Pid).Descendants()
	if !Running(r.cmd.Process) { // Its number may be a stranger's.
		return nil
	}
	return slices.DeleteFunc(all, func(p *os.Process) bool { return role != "" && !hasRole(p.Pid, role) })
}

// Process returns the descendant that has this number, if there is one.
func (r *Run) Process(pid int) proc.Held {
	return slices.DeleteFunc(r.Processes(""), func(p *os.Process) bool { return p.Pid != pid })
}

// Running is Alive, and is not misled by another process that has got the number.
func Running(p *os.Process) bool { return Alive(p.Pid) && p.Signal(syscall.Signal(0)) == nil }

// Children asks the kernel, since looking at every process of a busy machine
// can take longer than the rest of the job.
func Children(parent int) (pids []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent))
	for _, name := range lists {
		list, _ := os.ReadFile(name)
		for field := range strings.FieldsSeq(string(list)) {
			if pid, err := strconv.Atoi(field); err == nil {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

func hasRole(pid int, role string) bool {
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return strings.HasPrefix(string(line), "lockstep\x00"+role+"\x00")
}

// Alive reports whether a process has yet to exit.
func Alive(pid int) bool { return state(fmt.Sprintf("/proc/%d/stat", pid)) != "Z" }

// Stopped reports whether each thread of a process has been stopped by a signal, or has
// exited. None is then in a system call.
func Stopped(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	return !slices.ContainsFunc(threads, func(name string) bool { return !strings.Contains("TZ", state(name)) })
}

// state returns the letter in a stat file, or Z if that is gone.
func state(name string) string {
	stat, _ := os.ReadFile(name)
	return append(strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])), "Z")[0]
}

// Injection is one fault that the lab injected into one victim.
type Injection struct {
	// Fault is the schedule's entry.
	Fault json.RawMessage `json:"fault"`
	Do    string          `json:"do"`
	// Role and Pid are the victim's, and Phase is the last event that it wrote.
	Role  string `json:"role"`
	Pid   int    `json:"-"`
	Phase string `json:"phase"`
	// Round is the last that had been opened: 0 before the first, and one more
	// than the last after the commit.
	Round int `json:"round"`
}

// Injections returns the scheduled faults among events.
func Injections(events []promises.Event) (all []Injection) {
	round := 0
	for _, e := range events {
		switch {
		case e.Kind == "opened":
			round = max(round, e.Round)
		case e.Kind == "committed":
			round = e.Round + 1
		case e.Kind == "fault" && e.Reason != "wake" && e.Reason != "heal":
			var detail struct {
				Injection
				Pid int
			}
			if json.Unmarshal(e.Detail, &detail) == nil && detail.Fault != nil {
				l := detail.Injection
				l.Do, l.Pid, l.Round = e.Reason, detail.Pid, round
				all = append(all, l)
			}
		}
	}
	return all
}

// Distinct returns how many of a schedule's faults are among injections.
func Distinct(injections []Injection) int {
	faults := map[string]bool{}
	for _, l := range injections {
		faults[string(l.Fault)] = true
	}
	return len(faults)
}
