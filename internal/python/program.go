// Package python runs a program that is written in Python. Each worker keeps the
// mesh, the rounds and the store, and runs the step in a child process, which asks
// it for every collective. The child's side is in python/src/lockstep.
package python

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"lockstep"
	"lockstep/store"
)

// Program runs whatever source its Args carry.
var Program = lockstep.Program{Name: "python", Inputs: inputs, Plan: plan, Step: step}

// Args is a job of Program, as JSON.
type Args struct {
	// Text is r.args.
	Text string
	Source
}

// DefaultHangTimeout outlasts the retries of a client of a store.
const DefaultHangTimeout = time.Minute

// CheckHangTimeout refuses a Job.HangTimeout that is too short to be measured.
func CheckHangTimeout(d time.Duration) error {
	if d < lookEvery {
		return fmt.Errorf("--hang-timeout must be at least %v", lookEvery)
	}
	return nil
}

// NewArgs returns the arguments of a job that runs the program in a file.
func NewArgs(file, text string) ([]byte, error) {
	source, err := readSource(file)
	if err != nil {
		return nil, err
	}
	return json.Marshal(Args{text, source})
}

// inputs lets a refusal name the file that was edited.
func inputs(_ context.Context, encoded []byte) (files []lockstep.Input, _ any, err error) {
	var args Args
	err = json.Unmarshal(encoded, &args)
	for _, name := range slices.Sorted(maps.Keys(args.Modules)) {
		files = append(files, lockstep.Input{Name: args.Modules[name].Path, Version: store.Hash(args.Modules[name].Source)})
	}
	files = append(files, args.pinnedInputs()...)
	return files, nil, err
}

// last is what a rank reports if its step returned false.
const last = 0

func plan(_ context.Context, saved *lockstep.Saved) (*lockstep.Plan, error) {
	return &lockstep.Plan{Commit: saved.Round > 0 && saved.Reports[0][0] == last}, nil
}

// step keeps one child for as long as its rounds are saved. After any other
// ending the child's globals could hold what never happened, so it is replaced.
func step(ctx context.Context, r *lockstep.Round) error {
	c := lockstep.Cached[child](r)
	if c.process == nil {
		var args Args
		if err := json.Unmarshal(r.Args(), &args); err != nil {
			return lockstep.Refuse(err)
		}
		// The program's share of the memory is not in Go's heap.
		debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), r.Memory()-lockstep.ProgramMemory(r.Memory())))
		if err := c.start(args, cmp.Or(r.HangTimeout(), DefaultHangTimeout)); err != nil {
			return err
		}
	}
	defer context.AfterFunc(ctx, c.kill)()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.life, func() { cancel(context.Cause(c.life)) })()
	return (&session{Round: r, child: c, cancel: cancel}).run(ctx)
}

// session serves the calls of one step.
type session struct {
	*lockstep.Round
	child *child
	// cancel stops the collective that is under way, with the step's error.
	cancel context.CancelCauseFunc
}

func (s *session) run(ctx context.Context) error {
	round, _ := json.Marshal(map[string]any{ // It has only numbers and a string.
		"rank": s.Rank(), "ranks": s.Ranks(), "number": s.Number(), "args": s.child.args.Text, "memory": lockstep.ProgramMemory(s.Memory()),
	})
	for reply := answer(round); ; {
		call, err := s.ask(reply)
		if err != nil {
			return err
		}
		if call.name == "stepped" {
			s.Report([]byte{byte(call.number)})
			return nil
		}
		reply, err = s.serve(ctx, call)
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			return err
		}
	}
}

// ask sends the child a message, and returns its next call that involves the round.
func (s *session) ask(m message) (message, error) {
	for {
		call, err := s.child.ask(m)
		switch {
		case err != nil:
			return call, err
		case call.name == "raised":
			return call, lockstep.Fatal(fmt.Errorf("rank %d raised an exception in round %d:\n%s", s.Rank(), s.Number(), call.parts[0]))
		case call.name == "refused":
			return call, lockstep.Refuse(fmt.Errorf("cannot run %s: %s", s.child.args.Modules[s.child.args.Main].Path, call.parts[0]))
		case hashers[call.name] == nil:
			return call, nil
		}
		m = answer(hashers[call.name](call))
	}
}

// askFor is ask in the middle of a collective, where only one call can follow.
func (s *session) askFor(name string, m message) (message, error) {
	call, err := s.ask(m)
	if err == nil && call.name != name {
		err = lockstep.Fatal(fmt.Errorf("rank %d went on in the middle of a collective: a step must not catch an exception from one", s.Rank()))
	}
	return call, err
}
