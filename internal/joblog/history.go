package joblog

import (
	"errors"
	"slices"
	"time"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// History is what a log's entries add up to. With nothing but Job set, it
// is that job's log before any entry has been read.
type History struct {
	Entries []Entry
	Job     wire.Job
	// Leader is the last takeover, and Epoch its entry's number.
	Leader *Takeover
	Epoch  wire.Epoch
	// Rounds are the saved rounds not withdrawn, from round 1, and Saved is the
	// last of them, or nil.
	Rounds []SavedRound
	Saved  *Save
	// Withdrawn are the files of the rounds that have been rolled back, and those that a plan has discarded.
	Withdrawn []File
	// Attempt and Plan are those of the current round.
	Attempt wire.Attempt
	Plan    *Plan
	// PlannedFor is how many ranks the job had when Plan was made.
	PlannedFor int
	// Advanced is when a round was last saved with work done, rolled back or planned again, or the job resumed by a person.
	Advanced time.Duration
	// Earlier is how long the job had taken when a person last resumed it.
	Earlier time.Duration

	// newest is the last save in the log, which may have been withdrawn.
	newest *Save
	// resumed is the epoch in which a person last resumed the job, or zero.
	resumed wire.Epoch
	// uncounted is the sum of the takeovers' Uncounted.
	uncounted time.Duration
	// floors has the highest that any entry names for a rank.
	floors map[wire.Rank]wire.Incarnation
	// openers has the writer of the entry that opened each attempt.
	openers map[wire.Attempt]string
	// uncopied has the numbers of the entries that were read without a sound copy.
	uncopied []uint32
}

// SavedRound is a round's save, with its plan and the time of its entry.
type SavedRound struct {
	*Save
	Plan *Plan
	At   time.Duration
	// discarded is the Discard of the plan that followed. void says that a later one has DiscardAll.
	discarded []string
	void      bool
	// uncounted is what the job's clock had left out by then.
	uncounted time.Duration
}

// FilesOf returns the files of a rank that are part of the output.
func (s SavedRound) FilesOf(rank int) []File {
	files := s.Checkpoints[rank].Files
	if len(s.discarded) == 0 && !s.void {
		return files
	}
	return slices.DeleteFunc(slices.Clone(files), s.discards)
}

func (s SavedRound) discards(f File) bool {
	_, found := slices.BinarySearch(s.discarded, f.Key)
	return found || s.void
}

// RowsAfter returns how many rows the output would have once a round is saved with the next plan.
func (h *History) RowsAfter(save *Save, next *Plan) (rows int64) {
	for i, round := range append(slices.Clip(h.Rounds), SavedRound{Save: save, discarded: next.Discard}) {
		if next.DiscardAll && i >= next.SparedRounds {
			break
		}
		for rank := range round.Checkpoints {
			rows += RowsOf(round.FilesOf(rank))
		}
	}
	return rows
}

// RowsOf adds up the rows of some files.
func RowsOf(files []File) (rows int64) {
	for _, f := range files {
		rows += f.Rows
	}
	return rows
}

// Next returns the number of the next entry.
func (h *History) Next() uint32 { return uint32(len(h.Entries)) + 1 }

// AsNext returns e as the entry that comes after those of h.
func (h *History) AsNext(e Entry) Entry {
	e.Number, e.Job = h.Next(), h.Job
	if h.Leader != nil {
		e.Follows = h.Leader.Nonce
	}
	return e
}

// OpenerOf returns the Nonce of the coordinator whose entry opened an attempt. Two logs that agree on it are the same up to that entry.
func (h *History) OpenerOf(a wire.Attempt) string { return h.openers[a] }

// Clock returns the job's clock at the last entry.
func (h *History) Clock() time.Duration {
	if len(h.Entries) == 0 {
		return 0
	}
	return h.Entries[len(h.Entries)-1].At
}

// Wall returns how long the job had really taken when its clock read at, which is not before the last takeover.
func (h *History) Wall(at time.Duration) time.Duration { return at + h.uncounted }

// Committed reports whether the output's files are fixed, unless one is lost.
func (h *History) Committed() bool { return h.Plan != nil && h.Plan.Commit }

// Files returns the output's files so far.
func (h *History) Files() []File { return filesOf(h.Rounds) }

func filesOf(rounds []SavedRound) (files []File) {
	for _, round := range rounds {
		for rank := range round.Checkpoints {
			files = append(files, round.FilesOf(rank)...)
		}
	}
	return files
}

// Floor returns the lowest incarnation that the log allows to hold a rank.
func (h *History) Floor(r wire.Rank) wire.Incarnation { return max(h.SavedFloor(r), h.floors[r]) }

// SavedFloor is Floor without the replacements since the last save. That is the rank's
// holder at that save, unless the job has been resumed since, which bars every earlier worker.
func (h *History) SavedFloor(r wire.Rank) wire.Incarnation {
	floor := wire.NewIncarnation(h.resumed, 0)
	if h.newest == nil || int(r) >= len(h.newest.Checkpoints) {
		return floor
	}
	return max(floor, h.newest.Checkpoints[r].Incarnation)
}

// WasClosed reports whether the last save did without a rank.
func (h *History) WasClosed(r wire.Rank) bool {
	return h.newest != nil && int(r) < len(h.newest.Checkpoints) && h.newest.Checkpoints[r].Closed
}

// EverSaved reports whether any round has been saved, even if it was withdrawn since.
// A job that is committed without any round counts too, since it may be removing an earlier output.
func (h *History) EverSaved() bool { return h.newest != nil || h.Committed() }

// SavedSinceResume reports whether a round has been saved since a person last began or resumed the job.
func (h *History) SavedSinceResume() (saved bool) {
	for _, e := range h.Entries {
		saved = e.Save != nil || saved && (e.Takeover == nil || !e.Takeover.Resumed)
	}
	return saved
}

// MadeIn returns the saved round that made the object with some key, or zero. Rounds whose files were all discarded
// count as the first of those, since a job that went back to one of them would rely on the files of those before it.
func (h *History) MadeIn(key string) wire.Round {
	named := PutIn(h.Job, key) // No checkpoint lists what a worker has put and posted before it died.
	lists := func(c Checkpoint) bool {
		return slices.ContainsFunc(c.Objects(), func(o event.Object) bool { return o.Key == key })
	}
	var first wire.Round
	for i, round := range h.Rounds {
		if i == 0 || !round.void || !h.Rounds[i-1].void {
			first = round.Round
		}
		if round.Attempt == named || slices.ContainsFunc(round.Checkpoints, lists) {
			return first
		}
	}
	return 0
}

// Rollbacks counts the rollbacks to a round since a person last resumed the job, and since
// the job last saved a round for the first time. No job gets further than a commit, even in more rounds.
func (h *History) Rollbacks(to wire.Round) (n int) {
	var furthest wire.Round
	committed := false
	for _, e := range h.Entries {
		switch {
		case e.Takeover != nil && e.Takeover.Resumed:
			n = 0
		case e.Save != nil && e.Save.Round > furthest && !committed:
			n, furthest = 0, e.Save.Round
		case e.Redo != nil && e.Redo.Lost != "" && e.Redo.From == to:
			n++
		}
		committed = committed || e.Next != nil && e.Next.Commit
	}
	return n
}

// Replans counts how often the current round has been planned again for being too long, since a
// person last resumed the job.
func (h *History) Replans() int {
	return h.countReplans(func(reason string) bool {
		return !slices.Contains([]string{LessMemory, OtherSize, InputsTouched, Crashed, OtherExchange}, reason)
	})
}

// DisturbedReplans counts those of them that faults may have caused.
func (h *History) DisturbedReplans() int {
	return h.countReplans(func(reason string) bool { return reason == Disturbed })
}

func (h *History) countReplans(counts func(reason string) bool) (n int) {
	for _, e := range h.Entries {
		switch {
		case e.Save != nil, e.Takeover != nil && e.Takeover.Resumed:
			n = 0
		case e.Redo != nil && e.Next != nil && counts(e.Redo.Reason):
			n++
		}
	}
	return n
}

// Apply adds the next entry, if it can follow those before it.
func (h *History) Apply(e Entry) error {
	first := len(h.Entries) == 0
	running := !first && !h.Committed()
	if !first && e.Next != nil && e.Next.Constant == nil && h.Plan.Constant != nil {
		e.Next = new(*e.Next)
		e.Next.Constant = h.Plan.Constant
	}
	switch misplaced := e.checkPlace(h.Job, h.Next()); {
	case misplaced != nil:
		return misplaced
	case !first && !e.follows(h.Entries[len(h.Entries)-1]):
		return errors.New("it continues another history of the job: " + CutShort)
	case e.Takeover != nil && first == (e.Next != nil) && (first || e.Takeover.Ranks == h.Leader.Ranks || e.Takeover.Resumed && h.Leader.Elastic):
		h.Leader, h.Epoch = e.Takeover, wire.Epoch(e.Number)
		h.uncounted += e.Takeover.Uncounted
		if first {
			h.Job, h.Attempt, h.Plan = e.Job, wire.Attempt{Round: 1}, e.Next
		} else if e.Takeover.Resumed {
			h.Advanced, h.resumed, h.Earlier = e.At, h.Epoch, h.Wall(e.At)
		}
	case running && e.Save != nil && e.Next != nil && e.Save.Attempt == h.Attempt && len(e.Save.Checkpoints) == h.Leader.Ranks:
		h.addRound(SavedRound{e.Save, h.Plan, e.At, e.Next.Discard, false, h.uncounted})
		if e.Next.DiscardAll {
			h.discardAfter(min(max(e.Next.SparedRounds, 0), len(h.Rounds)))
		}
		h.Saved, h.newest, h.Attempt, h.Plan = e.Save, e.Save, h.Attempt.Next(), e.Next
		if !e.Save.Stalled {
			h.Advanced = e.At
		}
	case running && e.Redo != nil && e.Redo.Attempt == h.Attempt && e.Redo.From == h.Attempt.Round:
		h.Attempt.Number++
		if e.Next != nil {
			h.Plan, h.Advanced = e.Next, e.At
		}
	case e.Redo != nil && e.Redo.Attempt == h.Attempt && e.Redo.From > 0 && e.Redo.From == h.MadeIn(e.Redo.Lost):
		h.rollBack(e.Redo.From)
		h.Advanced = e.At
	case running && e.OnlyBars():
	default:
		return errors.New("it does not follow from the entries before it")
	}
	if e.Next != nil {
		h.PlannedFor = h.Leader.Ranks
	}
	if h.floors == nil {
		h.floors, h.openers = map[wire.Rank]wire.Incarnation{}, map[wire.Attempt]string{}
	}
	if first || e.Save != nil || e.Redo != nil {
		h.openers[h.Attempt] = e.writer()
	}
	for _, floor := range e.Floors {
		h.floors[floor.Rank] = max(h.floors[floor.Rank], floor.Incarnation)
	}
	h.Entries = append(h.Entries, e)
	return nil
}

func (h *History) addRound(round SavedRound) {
	h.Rounds = append(h.Rounds, round)
	for _, c := range round.Checkpoints {
		for _, f := range c.Files {
			if round.discards(f) {
				h.Withdrawn = append(h.Withdrawn, f)
			}
		}
	}
}

func (h *History) discardAfter(spared int) {
	h.Withdrawn, h.Rounds = append(h.Withdrawn, filesOf(h.Rounds[spared:])...), slices.Clone(h.Rounds)
	for i := spared; i < len(h.Rounds); i++ {
		h.Rounds[i].void = true
	}
}

func (h *History) rollBack(to wire.Round) {
	kept, withdrawn := h.Rounds[:to-1], h.Rounds[to-1:]
	h.Attempt, h.Plan = wire.Attempt{Round: to, Number: h.Attempt.Number + 1}, withdrawn[0].Plan
	h.PlannedFor = len(withdrawn[0].Checkpoints)
	h.Rounds, h.Saved, h.Withdrawn = kept, nil, append(h.Withdrawn, filesOf(withdrawn)...)
	if len(kept) > 0 {
		h.Saved = kept[len(kept)-1].Save
	}
}

// Objects lists what c names in the store, for events.
func (c *Checkpoint) Objects() []event.Object {
	var objects []event.Object
	for _, b := range c.State {
		objects = append(objects, event.Object(b))
	}
	for _, b := range c.Puts {
		objects = append(objects, event.Object(b))
	}
	for _, f := range c.Files {
		objects = append(objects, event.Object{Key: f.Key, Size: f.Size, Hash: f.Hash})
	}
	return objects
}
