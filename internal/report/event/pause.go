package event

import (
	"io"
	"slices"
	"strings"
)

// PauseVariable has the Pauses that a lab asks of a process, with spaces between them.
const PauseVariable = "LOCKSTEP_LAB_PAUSES"

// A Moment is where a process stops for an event: before or after it has sent the messages that the event announces.
type Moment string

// The moments. For an event that announces no message, one follows the other at once.
const (
	Before Moment = "before"
	After  Moment = "after"
)

// Pause names the moment of a kind of event in PauseVariable.
func Pause(k Kind, m Moment) string { return string(m) + "-" + string(k) }

// PauseAt makes r stop at each of pauses, so that a lab can inject a fault at an exact place. There
// r writes the event again with its Pause set, and goes on once it has read a byte from answers.
// It must be called before r is used.
func (r *Recorder) PauseAt(pauses string, answers io.Reader) *Recorder {
	r.pauses, r.answers = strings.Fields(pauses), answers
	return r
}

// pause stops only its caller, so heartbeats go on.
func (r *Recorder) pause(e Event, m Moment) {
	if len(r.pauses) == 0 || !slices.Contains(r.pauses, Pause(e.Kind, m)) {
		return
	}
	r.pausing.Lock()
	defer r.pausing.Unlock()
	e.Pause, e.Checkpoint, e.Detail = m, nil, nil
	r.write(e)
	_, _ = r.answers.Read(make([]byte, 1)) // It fails only if there is no lab to wait for.
}
