package promises

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

type entry struct {
	Number   int
	Job      string
	Takeover *struct {
		Program          string
		Ranks            int
		Elastic, Resumed bool
	}
	Save *struct {
		Attempt
		Checkpoints []checkpoint
	}
	Redo *struct {
		Attempt
		From int
		Lost string
	}
	Next   *plan
	Floors []Holder

	text  string  // as stored
	epoch int     // of the last takeover up to here
	open  Attempt // the current attempt after it
}

// totals adds up a save's checkpoints.
func (e *entry) totals() (sent, received totals) {
	for _, c := range e.Save.Checkpoints {
		sent, received = sent.plus(c.Sent), received.plus(c.Received)
	}
	return sent, received
}

type plan struct {
	Label      string
	Common     []byte
	Shares     [][]byte
	Least      int
	Discard    []string
	DiscardAll bool `json:"discard_all"`
	Spared     int  `json:"spared_rounds"`
	Commit     bool
}

type checkpoint struct {
	Incarnation    uint64
	State          map[string]Object
	Files          []stagedFile
	Sent, Received totals
	Report         []byte
	Puts           []Object
	Closed         bool
	Seals          []seal
}

type seal struct {
	Incarnation uint64
	Note        []byte
	Files       []string
}

func (c checkpoint) objects() []Object {
	objects := append(slices.Collect(maps.Values(c.State)), c.Puts...)
	for _, f := range c.Files {
		objects = append(objects, f.Object)
	}
	return objects
}

// unsealed returns the checkpoint without the files that a plan has kept from seals.
func (c checkpoint) unsealed() checkpoint {
	c.Files = slices.DeleteFunc(slices.Clone(c.Files), func(f stagedFile) bool {
		return slices.ContainsFunc(c.Seals, func(s seal) bool { return slices.Contains(s.Files, f.Key) })
	})
	return c
}

type stagedFile struct {
	Object
	Handle string
	Rows   int64
	Open   bool
}

// upload is the multipart upload in which the file waits on S3.
func (f stagedFile) upload() string { id, _, _ := strings.Cut(f.Handle, " "); return id }

type totals struct {
	Batches, Bytes int64
	Digest         uint64 `json:",string"`
}

func (t totals) plus(u totals) totals {
	return totals{t.Batches + u.Batches, t.Bytes + u.Bytes, t.Digest + u.Digest}
}

// history is the log, as far as it is sound.
type history struct {
	job     string
	ranks   int // now
	elastic bool
	entries []*entry
	// saves, by round, commit and files are those that no rollback has withdrawn.
	saves  map[int]*entry
	commit *entry
	files  map[string]stagedFile
	plans  map[int]*plan // by round
	// base has, for each attempt that the log opened, the save that it starts from.
	base map[Attempt]*entry
	// committed has, by key and upload, the first entry that let it be published, and
	// withdrawn, by key, the rollback that took a file back.
	committed   map[string]*entry
	withdrawn   map[string]*entry
	firstCommit *entry
	// everCommitted has the keys of the files that any commit has named.
	everCommitted map[string]bool
	holders       map[int]uint64 // by rank, in the last save
	floors        map[int]uint64 // by rank, the highest in any entry
	resumed       int            // the last entry by which a command resumed the job
}

// everySave returns the saves in the log, also those that were withdrawn.
func (h *history) everySave() []*entry {
	return slices.DeleteFunc(slices.Clone(h.entries), func(e *entry) bool { return e.Save == nil })
}

// made reports whether a round's current save names an object.
func (h *history) made(round int, key string) bool {
	return h.saves[round] != nil && slices.ContainsFunc(h.saves[round].Save.Checkpoints, func(c checkpoint) bool {
		return slices.ContainsFunc(c.objects(), func(o Object) bool { return o.Key == key })
	})
}

// entry returns entry number n, or an empty one.
func (h *history) entry(n int) *entry {
	if n < 1 || n > len(h.entries) {
		return &entry{}
	}
	return h.entries[n-1]
}

func hashOf(r io.Reader) (string, error) {
	h := xxh3.New()
	_, err := io.Copy(h, r)
	return fmt.Sprintf("xxh128:%x", h.Sum128().Bytes()), err
}

func (j *judge) readLog() error {
	j.log = history{
		job: j.log.job, saves: map[int]*entry{}, plans: map[int]*plan{}, files: map[string]stagedFile{}, base: map[Attempt]*entry{},
		committed: map[string]*entry{}, withdrawn: map[string]*entry{}, holders: map[int]uint64{}, everCommitted: map[string]bool{},
		floors: map[int]uint64{},
	}
	for _, key := range slices.Sorted(maps.Keys(j.objects)) {
		if !strings.HasPrefix(key, j.logPrefix) || !strings.HasSuffix(key, ".json") {
			continue
		}
		n := len(j.log.entries) + 1
		if !j.require(LogOrder, key == j.logKey(n), "the log has %s but no entry %d", key, n) {
			break
		}
		text, err := j.read(key)
		if err != nil {
			return err
		}
		var envelope struct {
			Hash  string
			Entry json.RawMessage
		}
		e := &entry{text: string(text)}
		readable := json.Unmarshal(text, &envelope) == nil && json.Unmarshal(envelope.Entry, e) == nil
		hash, _ := hashOf(bytes.NewReader(envelope.Entry))
		if !j.require(LogOrder, readable && hash == envelope.Hash && e.Number == n, "entry %d is damaged", n) || !j.follow(e) {
			break
		}
	}
	return nil
}

// follow adds e to the history if it can come next.
func (j *judge) follow(e *entry) bool {
	h, last := &j.log, j.log.entry(e.Number-1)
	e.epoch, e.open = last.epoch, last.open
	var sound bool
	switch {
	case e.Number == 1:
		sound = e.Takeover != nil && e.Next != nil
		if sound {
			h.ranks, h.elastic, e.epoch, e.open = e.Takeover.Ranks, e.Takeover.Elastic, 1, Attempt{Round: 1}
		}
	case e.Takeover != nil:
		sound, e.epoch = e.Next == nil && (e.Takeover.Ranks == h.ranks || h.elastic && e.Takeover.Resumed), e.Number
	case e.Redo != nil:
		again := h.commit == nil && e.Redo.From == last.open.Round
		back := h.made(e.Redo.From, e.Redo.Lost) && !h.made(e.Redo.From-1, e.Redo.Lost) || j.putIn(h.saves[e.Redo.From], e.Redo.Lost)
		sound, e.open = e.Redo.Attempt == last.open && (again && (e.Next == nil || !e.Next.Commit) || back && e.Next == nil), Attempt{e.Redo.From, last.open.Number + 1}
	case e.Save != nil:
		sound, e.open = h.commit == nil && e.Save.Attempt == last.open && e.Next != nil, Attempt{last.open.Round + 1, last.open.Number}
	default:
		sound = len(e.Floors) > 0 && e.Next == nil && h.commit == nil
	}
	if !j.require(LogOrder, sound && e.Job == h.job, "entry %d cannot follow a log that is in %v", e.Number, last.open) {
		return false
	}
	if e.Save != nil && !j.takeSave(e) {
		return false
	}
	if e.Redo != nil && e.Redo.From <= j.Saved {
		j.takeRollback(e)
	}
	if e.Next != nil {
		j.takeDiscards(e)
	}
	if e.Number > 1 && e.Takeover != nil && e.Takeover.Resumed {
		h.ranks, h.resumed = e.Takeover.Ranks, e.Number
	}
	for _, floor := range e.Floors {
		h.floors[floor.Rank] = max(h.floors[floor.Rank], floor.Incarnation)
	}
	h.entries, h.base[e.open] = append(h.entries, e), h.saves[e.open.Round-1]
	if e.Next != nil && e.Next.Commit {
		h.commit, h.firstCommit = e, cmp.Or(h.firstCommit, e)
		j.Prefixes = 0
		for _, f := range h.files {
			if f.Open {
				j.Prefixes++
			}
			h.committed[f.Key+" "+f.upload()] = cmp.Or(h.committed[f.Key+" "+f.upload()], e)
			h.everCommitted[f.Key] = true
		}
	} else if e.Next != nil {
		h.plans[e.open.Round] = e.Next
		j.Labels = append(j.Labels[:e.open.Round-1], e.Next.Label)
	}
	return true
}

func (j *judge) takeRollback(e *entry) {
	h, from := &j.log, e.Redo.From
	j.require(Resumption, j.Damaged[e.Redo.Lost], "entry %d goes back to round %d for %s, which the store had not lost", e.Number, from, e.Redo.Lost)
	for round := from; round <= j.Saved; round++ {
		for _, c := range h.saves[round].Save.Checkpoints {
			for _, f := range c.Files {
				delete(h.files, f.Key)
				h.withdrawn[f.Key] = e
			}
		}
		delete(h.saves, round)
	}
	h.commit, j.Saved, j.Labels = nil, from-1, j.Labels[:from]
}

func (j *judge) takeSave(e *entry) bool {
	h, save := &j.log, e.Save
	if !j.require(EveryRankHere, len(save.Checkpoints) == h.ranks, "%v is saved with %d checkpoints for %d ranks", save.Attempt, len(save.Checkpoints), h.ranks) {
		return false
	}
	j.checkClosed(e)
	for rank, c := range save.Checkpoints {
		for _, f := range c.Files {
			_, twice := h.files[f.Key]
			j.require(Manifest, !twice && h.withdrawn[f.Key] == nil, "the log names %s twice", f.Key)
			j.require(Manifest, j.attemptOf(f.Key) == save.Attempt, "%v saves %s, whose name is not of this job and round", save.Attempt, f.Key)
			h.files[f.Key] = f
		}
		for _, state := range c.State {
			j.require(Manifest, j.attemptOf(state.Key).Round > 0, "%v saves %s, which is not among this job's checkpoints", save.Attempt, state.Key)
		}
		j.require(SingleHolder, c.Incarnation >= h.holders[rank], "%v saves the work of %v, whom an earlier round shows replaced", save.Attempt, Holder{rank, c.Incarnation})
		h.holders[rank] = c.Incarnation
		if before := h.saves[save.Round-1]; before != nil && !h.elastic {
			for name := range before.Save.Checkpoints[rank].State {
				j.require(Resumption, c.State[name].Key != "", "%v loses rank %d's state %q", save.Attempt, rank, name)
			}
		}
	}
	sent, received := e.totals()
	j.require(Conservation, sent == received, "%v is saved with %+v sent and %+v received", save.Attempt, sent, received)
	h.saves[save.Round], j.Saved = e, save.Round
	return true
}
