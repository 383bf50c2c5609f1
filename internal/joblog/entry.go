// Package joblog is a job's durable state: numbered entries in the store, each
// written once and kept in two objects.
//
// Whoever writes entry n has read the n-1 before it, so writing is also the
// fence: a coordinator that has been replaced finds its next number taken.
// For that reason the log stays after the commit, for as long as the job's
// output does. An entry also names the writer of the one before it, since a location that is restored
// or rolled back can get other entries under the same numbers. Package location fences a job whose log has gone.
package joblog

import (
	"encoding/json"
	"time"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
	"lockstep/store"
)

// Entry is one step in a job's history. It holds one of Takeover, Save and Redo, or else Floors.
type Entry struct {
	Number uint32   `json:"number"`
	Job    wire.Job `json:"job"`
	// Follows is the Nonce of the coordinator that wrote the entry before, and no coordinator writes two with one number.
	// It is empty in the first entry, and in those of earlier releases.
	Follows string `json:"follows,omitempty"`
	// At is the job's clock, which runs while a coordinator is in charge.
	At time.Duration `json:"at"`

	Takeover *Takeover `json:"takeover,omitempty"`
	Save     *Save     `json:"save,omitempty"`
	Redo     *Redo     `json:"redo,omitempty"`

	// Next is the plan of the round that a Save, or the first entry, opens. A Redo
	// has one if its round was too long for a worker's life, or planned for other workers, or if an input was touched.
	Next *Plan `json:"next,omitempty"`
	// Floors bar the incarnations below them from their ranks. A rank gets a new
	// holder only once its earlier ones are barred.
	Floors []wire.Peer `json:"floors,omitempty"`
	// Inputs, in the first entry, are what the job reads.
	Inputs []Input `json:"inputs,omitempty"`
	// Incidents are those since the entry before.
	Incidents []report.Incident `json:"incidents,omitempty"`
	// Usage is what the whole job has used so far. Of the takeovers, only those that resume a job have it.
	Usage *report.Usage `json:"usage,omitempty"`
	// Living is the part of Usage that workers who still hold a rank have used. They will tell the next coordinator too.
	Living report.Usage `json:"living,omitzero"`

	// Format is the version of an entry that was read from the store.
	Format int `json:"-"`
	// foreign says that its revision was not this release's.
	foreign bool
}

// writer returns the Nonce of the coordinator that wrote e.
func (e *Entry) writer() string {
	if e.Takeover != nil {
		return e.Takeover.Nonce
	}
	return e.Follows
}

// follows reports whether e's writer had read or written that entry, and not another with its number.
func (e *Entry) follows(before Entry) bool {
	writer := before.writer()
	return e.Follows == writer || e.Follows == "" || writer == ""
}

// OnlyBars reports whether e was written for its Floors, and the Incidents that go with them.
func (e *Entry) OnlyBars() bool {
	return len(e.Floors) > 0 && e.Takeover == nil && e.Save == nil && e.Redo == nil && e.Next == nil
}

// Input is one thing that a job reads, as it was when the job began.
type Input struct {
	Name    string `json:"name"`
	Version string `json:"version"`
}

// ProgramInput names the input that stands for the program's code.
const ProgramInput = "the program"

// Spec is what makes two commands the same job, if their inputs are the same too.
type Spec struct {
	Program string `json:"program"`
	Args    []byte `json:"args"`
	Ranks   int    `json:"ranks"`
	// Elastic says that the job is the same with other Ranks. Off by default: see lockstep.Program.Elastic.
	Elastic bool `json:"elastic,omitempty"`
}

// Takeover puts a coordinator in charge.
type Takeover struct {
	Spec
	// Nonce keeps two coordinators from writing identical entries, since each
	// would then believe that it had won.
	Nonce   string `json:"nonce"`
	Address string `json:"address"`
	// Resumed is set if a person started this coordinator, not a failure.
	Resumed bool `json:"resumed,omitempty"`
	// Uncounted is time that passed since the entry before, and is left out of the job's
	// clock, so that no deadline runs out while the job has no coordinator.
	Uncounted time.Duration `json:"uncounted,omitempty"`
	// Replaces, in the first entry of a job that overwrites, has itself and the jobs that were in its location then.
	Replaces []wire.Job `json:"replaces,omitempty"`
	// RunID, in the first entry, is the one that a command needs to resume or report the job. It is empty if any will do.
	RunID string `json:"run_id,omitempty"`
	// Config lets a standby carry on as this coordinator would have.
	Config json.RawMessage `json:"config,omitempty"`
}

// Save is a round whose checkpoints are all durable.
type Save struct {
	wire.Attempt
	Opened      time.Duration `json:"opened"`
	Checkpoints []Checkpoint  `json:"checkpoints"` // by rank
	// Stalled says that the round got no work done, and so is no progress.
	Stalled bool `json:"stalled,omitempty"`
}

// Redo gives up the current attempt and opens round From again, with the plan that
// it had unless the entry has a new one.
//
// If that is an earlier round, the entry is a rollback: it withdraws the saves
// from that round on, and the commit if there is one. No step has to write the
// same rows twice, so nothing of a withdrawn round is ever mixed with its successor.
type Redo struct {
	wire.Attempt
	From wire.Round `json:"from"`
	// Lost, in a rollback, is the key of an object that round From made and the store has lost.
	Lost   string `json:"lost,omitempty"`
	Reason string `json:"reason"`
}

// LessMemory is the Reason of a Redo whose round need not have been too long.
const LessMemory = "the workers have less memory than it was planned for"

// OtherSize is another.
const OtherSize = "it was planned for another number of workers"

// InputsTouched is a third. The Redo's plan knows the inputs as they are now.
const InputsTouched = "an input was written or moved, and may have had other contents for a while"

// Crashed is a fourth.
const Crashed = "a worker was killed for its memory or crashed, so it is planned smaller"

// OtherExchange is a fifth.
const OtherExchange = "it was planned for another way to exchange rows"

// Disturbed is the Reason of a Redo whose round was too long, but perhaps only for faults.
const Disturbed = "it was too long for a worker's life, but faults have held it up"

// Plan is what a program decided for one round. Its Label is escaped, and its Notes are as JSON has them.
type Plan struct {
	Label   string        `json:"label,omitempty"`
	Common  []byte        `json:"common,omitempty"`
	Shares  [][]byte      `json:"shares,omitempty"`
	State   []byte        `json:"state,omitempty"`
	Done    int64         `json:"done,omitempty"`
	Total   int64         `json:"total,omitempty"`
	Takes   time.Duration `json:"takes,omitempty"`
	Left    time.Duration `json:"left,omitempty"`
	MaxRows int64         `json:"max_rows,omitempty"`
	Memory  int64         `json:"memory,omitempty"`
	Notes   report.Notes  `json:"notes,omitempty"`
	// Exchange is the job's when the plan was made, if the plan goes by it.
	Exchange string `json:"exchange,omitempty"`
	// Constant is stored only with a job's first plan, which may be made twice. A History gives it to each later plan, which has nil.
	Constant []byte `json:"constant,omitzero"`
	// ReplaceSlow has a worker replaced if it holds the others up.
	// Off by default: see lockstep.Plan.ReplaceSlow.
	ReplaceSlow bool `json:"replace_slow,omitempty"`
	// Least, if not zero, is how many ranks must finish the round. Others may be closed.
	Least int `json:"least,omitempty"`
	// Retry says that the round takes up work which the last one left.
	Retry bool `json:"retry,omitempty"`
	// Stalled, if not nil, is the program's word for that of the entry's Save.
	Stalled *bool `json:"-"`
	// Keep has the places, among the attempt's seals, of those that count. It is not stored: they go into the entry's Save.
	Keep []int `json:"-"`
	// Discard has, in order, the keys of the files of this entry's Save that are not to be published.
	Discard []string `json:"discard,omitempty"`
	// DiscardAll says the same of all files up to this entry, but for those of the first SparedRounds.
	DiscardAll   bool `json:"discard_all,omitempty"`
	SparedRounds int  `json:"spared_rounds,omitempty"`
	// Commit means that there is no such round. The job's output is the files
	// that its Saves name, unless they are discarded or a rollback has withdrawn them.
	Commit bool `json:"commit,omitempty"`
}

// Checkpoint is the result of one rank's step in one round.
type Checkpoint struct {
	Incarnation wire.Incarnation `json:"incarnation"`
	// State is all of the rank's state by name, from earlier rounds too.
	State  map[string]Blob `json:"state,omitempty"`
	Files  []File          `json:"files,omitempty"`
	Report []byte          `json:"report,omitempty"`
	// Seals are those that the next plan has kept. Their files are among Files.
	Seals []Seal `json:"seals,omitempty"`
	// Puts are the objects that the step wrote for any rank to read.
	Puts []Blob `json:"puts,omitempty"`
	// Closed says that the round did without the rank. The checkpoint then has nothing but kept seals and their files, and Incarnation is the rank's floor.
	Closed bool `json:"closed,omitempty"`

	Sent     wire.Totals `json:"sent"`
	Received wire.Totals `json:"received"`
	// Local is the bytes that it received outside those: from itself, through the store, or in calls.
	Local int64         `json:"local,omitempty"`
	Took  time.Duration `json:"took"`
	// At is when the coordinator accepted it.
	At time.Duration `json:"at"`
}

// Seal is a piece of work that counts. Nothing but an audit reads it.
type Seal struct {
	// Incarnation may be an earlier one than the checkpoint's, or that of a closed rank.
	Incarnation wire.Incarnation `json:"incarnation"`
	Note        []byte           `json:"note,omitempty"`
	Files       []string         `json:"files,omitempty"`
}

// Blob is one piece of a rank's state in the store.
type Blob struct {
	Key  string `json:"key"`
	Size int64  `json:"size"`
	Hash string `json:"hash"`
}

// File is one file of the output, waiting for the commit.
type File struct {
	store.Staged
	Rows int64 `json:"rows"`
}
