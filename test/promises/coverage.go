package promises

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"

	"github.com/fxamacker/cbor/v2"
)

// Leaving is a rank of a join that left its work to a later round.
type Leaving struct {
	Round, Rank int
	Reason      string
}

// span is some rows of a table.
type span struct{ From, To int64 }

type piece struct {
	URL string
	span
	Base    int64 // the number that the file's first row has, as span counts
	Section any   // not nil if an earlier step spooled it
}

func (p piece) inFile() span { return span{p.From - p.Base, p.To - p.Base} }

// task is what a join's plan gives all ranks. Its tables are the build table and the probe table.
type task struct {
	Query *struct {
		Tables [2]struct{ Rows int64 }
		Sets   []struct {
			Buckets   int64
			Broadcast struct{ Pieces []piece }
		}
		Stages []stage
	}
	// Each step of a job has an Epoch of its own, and so has each try at one.
	Epoch    int
	Position int64
	Work     []struct{ Action string }
}

type stage struct {
	Source struct {
		Scan *struct {
			Filter any
		}
	}
	Operators []map[string]any
	Sink      struct{ Spool any }
}

// decidesAll reports whether each probe row that is read is found to have a partner or none.
func (t *task) decidesAll() bool {
	return slices.ContainsFunc(t.Query.Stages, func(s stage) bool {
		if scan := s.Source.Scan; scan == nil || scan.Filter != nil || len(s.Operators) == 0 {
			return false
		}
		lookup, _ := s.Operators[0]["Lookup"].(map[string]any)
		return lookup["Set"] == 0.0
	})
}

// spools reports whether its rows go to a later step, and so to no file.
func (t *task) spools() bool {
	return slices.ContainsFunc(t.Query.Stages, func(s stage) bool { return s.Sink.Spool != nil })
}

// share is what it gives one rank.
type share struct {
	Morsels [][]struct{ Pieces []piece } // by work
}

func (s share) pieces(work int) (all []piece) {
	if work < len(s.Morsels) {
		for _, m := range s.Morsels[work] {
			all = append(all, m.Pieces...)
		}
	}
	return all
}

// rowsOf returns the rows that some shares have of one work.
func rowsOf(work int, shares ...share) []span { return merged(runsOf(work, shares...)) }

// runsOf has them in the order in which they are read. A sorted table's file ends where that order jumps.
func runsOf(work int, shares ...share) (rows []span) {
	for _, s := range shares {
		for _, p := range s.pieces(work) {
			rows = append(rows, p.span)
		}
	}
	return joined(rows)
}

func countOf(rows []span) (n int64) {
	for _, s := range rows {
		n += s.To - s.From
	}
	return n
}

// result is what a join's rank reports of a round.
type result struct {
	Done             []done // by work
	Left             string
	Refused, Swamped bool
	Scattered        bool
	Overflow         struct{ Footprint float64 }
}

// voids reports whether nothing of its round counts.
func (r result) voids() bool { return r.Overflow.Footprint > 0 || r.Scattered }

func (r result) written() (rows int64) {
	for _, d := range r.Done {
		if d.OK {
			rows += d.Written
		}
	}
	return rows
}

type done struct {
	OK                            bool
	Read, Sent, Received, Written int64
	Outcomes                      struct{ Matched, Unmatched, Rejected int64 }
}

func (d done) decided() int64 { return d.Outcomes.Matched + d.Outcomes.Unmatched + d.Outcomes.Rejected }

// A pass is probe rows that are shuffled together. Its buckets may be joined in different rounds, so its sums are over all of those.
type pass struct {
	rows                          []span
	read, decided, sent, received int64
}

// coverage is the probe rows that the saved rounds of one epoch have done.
type coverage struct {
	// done has them by file, and by their numbers in it.
	done map[string][]span
	// numbered has them by the action that did them, and by its numbers.
	numbered map[string][]span
	passes   map[string]*pass // by their rows
	// spooled has the rows of earlier steps that were given out, on any side. written counts those that its sink took.
	spooled map[string][]span
	written int64
	task    task
	// all is the probe table, once any of it was given out.
	all span
	// kept and discarded count its files. short says that a rank lacked memory in the last round, and void that this undid the round.
	kept, discarded int
	short, void     bool
}

func (c *coverage) add(action string, work int, shares ...share) {
	for _, s := range shares {
		for _, p := range s.pieces(work) {
			c.done[p.URL] = append(c.done[p.URL], p.inFile())
			c.numbered[action] = append(c.numbered[action], p.span)
		}
	}
}

// position finds the first row in the name of a file of a sorted table.
var position = regexp.MustCompile(`(?:^|/)part-at(\d+)-`)

// merged sorts spans, and joins those that touch. Those that overlap stay apart.
func merged(spans []span) []span {
	return joined(slices.SortedFunc(slices.Values(spans), func(a, b span) int { return cmp.Compare(a.From, b.From) }))
}

func joined(spans []span) (all []span) {
	for _, s := range spans {
		if last := len(all) - 1; last >= 0 && all[last].To == s.From {
			all[last].To = s.To
		} else {
			all = append(all, s)
		}
	}
	return all
}

// checkCoverage requires of a join that each probe row of each step is done exactly once in
// the saved checkpoints, however many ranks it was given to. Only a step that lacked memory may end early, and it leaves no file.
func (j *judge) checkCoverage() {
	j.shares = map[int][]share{}
	var epochs []*coverage
	for round := 1; round <= len(j.Labels); round++ {
		var t task
		if json.Unmarshal(j.log.plans[round].Common, &t) != nil || t.Query == nil {
			return // The program is not the join.
		}
		for rank, text := range j.log.plans[round].Shares {
			if packed, err := gzip.NewReader(bytes.NewReader(text)); err == nil { // as a long one is
				text, _ = io.ReadAll(packed)
			}
			j.shares[round] = append(j.shares[round], share{})
			j.require(Coverage, json.Unmarshal(text, &j.shares[round][rank]) == nil, "rank %d's share of round %d cannot be read", rank, round)
		}
		if len(epochs) == 0 || epochs[len(epochs)-1].task.Epoch != t.Epoch {
			epochs = append(epochs, &coverage{done: map[string][]span{}, numbered: map[string][]span{}, spooled: map[string][]span{}, passes: map[string]*pass{}, task: t})
		}
		if c := epochs[len(epochs)-1]; round <= j.Saved && j.checkRound(round, &t, c) {
			c.all.To = t.Query.Tables[1].Rows
		}
	}
	if j.log.commit != nil {
		j.checkSteps(epochs)
	}
}

func (j *judge) checkWhole(c *coverage) {
	for _, p := range c.passes {
		rows := countOf(p.rows)
		j.require(Coverage, p.read == rows && (p.decided == rows || !c.task.decidesAll()) && p.sent == p.received, "the job is committed with a shuffle that does not add up: %+v", *p)
	}
	for file, spans := range c.done {
		rows, known := j.InputRows[file]
		if !known {
			j.require(Coverage, j.InputRows == nil || c.spooled[file] != nil, "the job is committed with rows of %s, which is no input", file)
			rows = math.MaxInt64
		}
		j.checkOnce(spans, rows, file)
	}
	for action, spans := range c.numbered {
		j.checkOnce(spans, c.all.To, "the probe table, by a "+action)
	}
	j.require(Coverage, c.count() == c.all.To, "the job is committed with %d probe rows done, of %d: %v", c.count(), c.all.To, c.done)
}

func (c *coverage) count() int64 { return countOf(c.numbered["scan"]) + countOf(c.numbered["load"]) }

// checkOnce requires that spans lie within so many rows, and do not overlap.
func (j *judge) checkOnce(spans []span, rows int64, of string) {
	spans, end := merged(spans), int64(0)
	for _, s := range spans {
		j.require(Coverage, end <= s.From && s.To <= rows, "the job is committed with the rows %v done, of the %d of %s", spans, rows, of)
		end = s.To
	}
}

// checkRound adds a saved round to c, and reports whether it was given any probe rows.
func (j *judge) checkRound(round int, t *task, c *coverage) (probes bool) {
	shares, checkpoints := j.shares[round], j.log.saves[round].Save.Checkpoints
	if !j.require(Coverage, len(shares) == len(checkpoints), "round %d has %d shares and %d checkpoints", round, len(shares), len(checkpoints)) {
		return false
	}
	results := make([]result, len(checkpoints))
	for rank, saved := range checkpoints {
		if c.kept += len(j.kept(saved)); saved.Closed {
			results[rank].Left = "closed"
		} else {
			j.require(Coverage, cbor.Unmarshal(saved.Report, &results[rank]) == nil, "rank %d's report of round %d cannot be read", rank, round)
		}
	}
	c.addSpooled(t, shares)
	c.void = slices.ContainsFunc(results, result.voids)
	c.short = c.void || slices.ContainsFunc(results, func(r result) bool { return r.Refused || r.Swamped || r.Left == "no room" })
	for i, w := range t.Work {
		probes = probes || w.Action == "scan" && rowsOf(i, shares...) != nil || w.Action == "load" && rowsOf(i-1, shares...) != nil
		if w.Action == "scan" || i+1 < len(t.Work) && t.Work[i+1].Action == "load" && t.Query.Tables[1].Rows > 0 {
			for _, s := range rowsOf(i, shares...) {
				j.require(Coverage, s.From >= 0 && s.To <= t.Query.Tables[1].Rows, "round %d gives out the probe rows %v, of %d", round, s, t.Query.Tables[1].Rows)
			}
		}
		if w.Action == "tell" {
			j.Told = append(j.Told, round)
		}
	}
	if c.void {
		for rank, saved := range checkpoints {
			j.require(Coverage, j.kept(saved) == nil, "round %d was given up, and has a file of rank %d", round, rank)
		}
		return probes
	}
	for rank, r := range results {
		files := checkpoints[rank].Files
		c.discarded, c.written = c.discarded+len(files)-len(j.kept(checkpoints[rank])), c.written+r.written()
		j.checkFiles(Leaving{round, rank, r.Left}, files, r, j.checkDone(round, rank, t, r, c), t)
	}
	return probes
}

// kept returns the files of a checkpoint that the next plan has not discarded.
func (j *judge) kept(c checkpoint) (files []stagedFile) {
	for _, f := range c.Files {
		if _, ok := j.log.files[f.Key]; ok {
			files = append(files, f)
		}
	}
	return files
}

// checkDone adds a rank's result to c. It returns the probe rows that the rank has looked up, which must be all that it was given or none.
func (j *judge) checkDone(round, rank int, t *task, r result, c *coverage) (scanned []span) {
	for i, d := range r.Done[:min(len(r.Done), len(t.Work))] {
		switch action := t.Work[i].Action; {
		case d.OK && action == "scan":
			scanned = runsOf(i, j.shares[round][rank])
			j.require(Coverage, d.Read == countOf(scanned) && (d.decided() == d.Read || !t.decidesAll()), "rank %d was given the rows %v in round %d, and did %+v", rank, scanned, round, d)
			c.add(action, i, j.shares[round][rank])
		case d.OK && action == "load":
			rows := rowsOf(i-1, j.shares[round]...)
			if c.passes[fmt.Sprint(rows)] == nil {
				c.add(action, i-1, j.shares[round]...)
			}
			p := cmp.Or(c.passes[fmt.Sprint(rows)], &pass{rows: rows})
			c.passes[fmt.Sprint(rows)] = &pass{rows, p.read + d.Read, p.decided + d.decided(), p.sent + d.Sent, p.received + d.Received}
		}
	}
	return scanned
}

// checkFiles requires that a rank's files be those of the work that it has done, and of none that it has left.
// A file past the end of the probe table has build rows only, and is placed by their bucket.
func (j *judge) checkFiles(at Leaving, files []stagedFile, r result, scanned []span, t *task) {
	var written, reported int64
	for _, f := range files {
		written += f.Rows
		if m := position.FindStringSubmatch(f.Key); m != nil && f.Rows > 0 {
			first, _ := strconv.ParseInt(m[1], 10, 64)
			first -= t.Position
			bucket := first - t.Query.Tables[1].Rows
			j.require(Coverage, bucket == 0 || bucket > 0 && len(t.Query.Sets) > 0 && bucket < t.Query.Sets[0].Buckets || slices.ContainsFunc(scanned, func(s span) bool { return s.From == first }), "%s is of the rows %v", f.Key, scanned)
		}
	}
	if !t.spools() {
		reported = r.written()
	}
	j.require(Coverage, written == reported, "rank %d reports %d rows in round %d, and its files have %d", at.Rank, reported, at.Round, written)
	if r.Left != "" {
		j.Left = append(j.Left, at)
	}
}
