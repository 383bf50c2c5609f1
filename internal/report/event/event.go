// Package event is the record of a job. Every process writes what it does to
// its standard output, one JSON object a line, and whoever started it collects
// the lines. They drive the progress display and the lab's faults, and they
// are enough to judge the promises from outside.
package event

import (
	"encoding/json"
	"io"
	"sync"
	"time"

	"lockstep/internal/proto/wire"
)

// Kind says what happened.
type Kind string

// What a coordinator records. Rank and Incarnation are those of the worker
// concerned, and Epoch is the coordinator's own.
const (
	TookOver   Kind = "took_over"   // Entry fenced all earlier coordinators; Round is the last one saved, and RunID the job's, if it needs one
	Launched   Kind = "launched"    // the platform was asked for a worker, or with no Rank for a spare
	Throttled  Kind = "throttled"   // a rank's worker has to wait for a place in the platform's quota
	Admitted   Kind = "admitted"    // a worker got a new incarnation
	Adopted    Kind = "adopted"     // a worker kept the incarnation that an earlier coordinator gave it
	Rejected   Kind = "rejected"    // a worker was denied a rank, for Reason
	Evicted    Kind = "evicted"     // a worker lost its rank, for Reason
	Retired    Kind = "retired"     // a worker was asked to hand over before its deadline
	Choked     Kind = "choked"      // a worker's machine or gateway moves so little that its rank counts as missing; Reason has the rates
	Opened     Kind = "opened"      // the ranks were told to start a round
	Passed     Kind = "passed"      // a rank is known to be past a milestone, whose state is Checkpoint, or has posted a note that names it
	Accepted   Kind = "accepted"    // a rank's Checkpoint was accepted
	Closed     Kind = "closed"      // the round does without a rank; the log bars its workers below Incarnation
	Saved      Kind = "saved"       // Entry saved the round
	Redone     Kind = "redone"      // Entry gave up an attempt, for Reason
	RolledBack Kind = "rolled_back" // Entry withdrew the saves from Round on, for Reason; Attempt is the new one
	Committed  Kind = "committed"   // Entry fixed the output's files
	Published  Kind = "published"   // the files and _SUCCESS are in place
	Fenced     Kind = "fenced"      // a later coordinator has taken over
	Progress   Kind = "progress"    // a few times a second; Detail is a report.Progress
	Ended      Kind = "ended"       // the job is over; Detail is its report.Report
)

// What a worker records. Rank and Incarnation are its own.
const (
	Waiting  Kind = "waiting"  // it is a spare, and has no rank
	Started  Kind = "started"  // it holds a rank
	Meshed   Kind = "meshed"   // in round 1, it has a route to every neighbour
	Began    Kind = "began"    // it is about to run a round's step; Reason is "replay" if only to send again
	Restored Kind = "restored" // it read Checkpoint back from the store and the hash matched
	Resumed  Kind = "resumed"  // it begins at a milestone, whose state is Checkpoint
	Shuffled Kind = "shuffled" // it took the first batch of an all-to-all
	Fencing  Kind = "fencing"  // it learned of Peer, and takes nothing from that rank's earlier incarnations
	Used     Kind = "used"     // it used its first batch of this attempt from Peer, whose frame named attempt Stamp (only when auditing)
	Dropped  Kind = "dropped"  // the first frame from Peer that it dropped for Reason in this attempt
	Sealed   Kind = "sealed"   // the beginnings of files that Checkpoint names are durable, and can count by themselves
	Stepped  Kind = "stepped"  // the step returned; the checkpoint may not be durable yet
	Finished Kind = "finished" // its Checkpoint is durable
	Left     Kind = "left"     // it is ending, for Reason
)

// Fault is what the lab records when it injects a fault; Reason says which.
const Fault Kind = "fault"

// NoRank is the Rank of an event that concerns none.
const NoRank wire.Rank = -1

// Event is one line of the record. Time is the writer's own clock.
type Event struct {
	Time        time.Time          `json:"time"`
	Kind        Kind               `json:"event"`
	Role        string             `json:"role"`
	Job         wire.Job           `json:"job"`
	Round       wire.Round         `json:"round"`
	Attempt     wire.AttemptNumber `json:"attempt"`
	Rank        wire.Rank          `json:"rank"`
	Incarnation wire.Incarnation   `json:"incarnation"`

	Epoch      wire.Epoch      `json:"epoch,omitempty"`
	Entry      uint32          `json:"entry,omitempty"`
	Peer       *wire.Peer      `json:"peer,omitempty"`
	Stamp      *wire.Attempt   `json:"stamp,omitempty"`
	Checkpoint []Object        `json:"checkpoint,omitempty"`
	RunID      string          `json:"run_id,omitempty"`
	Reason     string          `json:"reason,omitempty"`
	Detail     json.RawMessage `json:"detail,omitempty"`
	// Pause is set in a line that only the lab reads: see Recorder.PauseAt.
	Pause Moment `json:"pause,omitempty"`
}

// Object is one object of a checkpoint: saved state, or a staged output file.
type Object struct {
	Key  string `json:"key"`
	Size int64  `json:"size"`
	Hash string `json:"hash"`
}

// Recorder writes one process's events. It is safe for concurrent use.
type Recorder struct {
	mu   sync.Mutex
	out  *json.Encoder
	role string

	pausing sync.Mutex // held until the lab has answered
	pauses  []string
	answers io.Reader
}

// NewRecorder returns a Recorder that writes each event to w in one write.
func NewRecorder(w io.Writer, role string) *Recorder {
	return &Recorder{out: json.NewEncoder(w), role: role}
}

// Record stamps e with the time and the role, and writes it. A job does not
// stop because nobody is listening, so errors are ignored.
func (r *Recorder) Record(e Event) {
	r.Announce(e)
	r.Sent(e)
}

// Announce is Record for an event that messages follow. The caller calls Sent once it has sent them.
func (r *Recorder) Announce(e Event) {
	r.write(e)
	r.pause(e, Before)
}

// Sent follows Announce.
func (r *Recorder) Sent(e Event) { r.pause(e, After) }

func (r *Recorder) write(e Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e.Time, e.Role = time.Now().UTC(), r.role
	_ = r.out.Encode(e)
}
