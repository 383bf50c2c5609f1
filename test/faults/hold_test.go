package faults

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"lockstep/test/trial"
)

// Off for its time. Set it to check that a scenario holds on a busy machine. No gain measured; see journal/independent-review.md.
var lag = flag.Duration("lag", 0, "act this late on every event, as on a busy machine; no scenario may fail for it")

// holdMark tells a hold from a scenario's own faults.
const holdMark = `1h0m0s"`

// A hold keeps a job from ending before its script has acted, however late that is.
// The lab freezes more workers than the quota has places to spare, so the job waits.
// A script that is prompt wakes them within milliseconds.
type hold struct {
	event string
	round int
	// spare is the places that the scenario's own faults need.
	spare int
}

// startHeld is start for a run that stops at h. Wait returns once it has.
func (s *harness) startHeld(h hold, flags ...string) (r *trial.Run, wait func() (release func())) {
	s.Helper()
	ranks, _ := json.Marshal([]int{0, 1, 2}[:h.spare+1])
	freeze := on(h.event, h.round, fmt.Sprintf(`"do": "freeze", "ranks": %s, "for": "%s`, ranks, holdMark))
	r = s.startWith([]string{freeze}, append(flags, "--concurrency", strconv.Itoa(workers+h.spare))...)
	s.frozen += h.spare + 1
	return r, func() func() {
		s.check(r.Until(func() bool {
			events, _ := os.ReadFile(filepath.Join(s.Record, "events.jsonl"))
			return bytes.Count(events, []byte(holdMark)) >= s.frozen
		}))
		time.Sleep(*lag)
		return func() {
			for _, l := range trial.Injections(s.events()) {
				if isHold(l) {
					s.signal(syscall.SIGCONT, l.Pid)
				}
			}
		}
	}
}

// startUntilShuffled returns a run that is held in a round.
func (s *harness) startUntilShuffled(round int) (r *trial.Run, release func()) {
	r, wait := s.startHeld(hold{event: "shuffled", round: round})
	return r, wait()
}

func isHold(l trial.Injection) bool { return bytes.Contains(l.Fault, []byte(holdMark)) }

// injections returns those of the scenario's own faults.
func (s *harness) injections() []trial.Injection {
	return slices.DeleteFunc(trial.Injections(s.events()), isHold)
}
