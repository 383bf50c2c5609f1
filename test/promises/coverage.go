package promises

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"

	"github.com/fxamacker/cbor/v2"
)

// Leaving is a rank of a join some of whose share was done by others, or left to a later round.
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
	Away     units
	Work     []struct {
		Action  string
		Buckets units
	}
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
func rowsOf(work int, shares ...share) (rows []span) {
	for _, s := range shares {
		for _, p := range s.pieces(work) {
			rows = append(rows, p.span)
		}
	}
	return merged(rows)
}

// within returns the parts of some spans that others have too.
func within(spans, others []span) (both []span) {
	for _, a := range spans {
		for _, b := range others {
			if s := (span{max(a.From, b.From), min(a.To, b.To)}); s.From < s.To {
				both = append(both, s)
			}
		}
	}
	return both
}

func countOf(rows []span) (n int64) {
	for _, s := range rows {
		n += s.To - s.From
	}
	return n
}

// result is what a join's rank reports of a round.
type result struct {
	Left               string
	Refused, Scattered bool
	Overflow           struct{ Footprint float64 }
}

// voids reports whether nothing of its round counts.
func (r result) voids() bool { return r.Overflow.Footprint > 0 || r.Scattered }

// done is the note of a seal: some rows or buckets of a share, and what a work has made of them.
type done struct {
	Says        string
	Work, Share int
	Units       units

	Read, Sent, Received, Written int64
	Outcomes                      struct{ Matched, Unmatched, Rejected int64 }
}

func (d done) decided() int64 { return d.Outcomes.Matched + d.Outcomes.Unmatched + d.Outcomes.Rejected }

// units are stored as the distance from each edge to the next.
type units []span

func (u *units) UnmarshalText(text []byte) error {
	data, err := base64.RawStdEncoding.AppendDecode(nil, text)
	for in, end := bytes.NewReader(data), int64(0); in.Len() > 0 && err == nil; {
		gap, gapErr := binary.ReadUvarint(in)
		length, lengthErr := binary.ReadUvarint(in)
		s := span{end + int64(gap), end + int64(gap+length)}
		*u, end, err = append(*u, s), s.To, errors.Join(gapErr, lengthErr)
	}
	return err
}

// A pass is probe rows that are shuffled together. Its buckets may be joined in different rounds, so its sums are over all of those.
type pass struct {
	rows, buckets                 []span
	read, decided, sent, received int64
}

// coverage is the probe rows that the saved rounds of one epoch have done.
type coverage struct {
	// done has them by file, and by their numbers in it.
	done map[string][]span
	// numbered has them by the action that did them, and by its numbers.
	numbered map[string][]span
	passes   map[string]*pass // by their rows
	// placed has the numbers of the rows that any plan has put in a file, and decided the buckets whose rows were found to have a partner or none.
	placed  map[place][]span
	decided []span
	// spooled has the rows of earlier steps that were given out, on any side. written counts those that its sink took.
	spooled map[string][]span
	written int64
	task    task
	// all is the probe table, once any of it was given out.
	all span
	// kept and discarded count its files. short says that a rank lacked memory in the last round, and void that this undid the round.
	kept, discarded int
	short, void     bool
	// unplaced counts the rows that were dealt from beyond the ranks' shares, and that no plan has put in a file.
	unplaced int64
}

// A place is a file, and the number of its first row.
type place struct {
	url  string
	base int64
}

// add notes that an action has done some rows, and returns how many of them are known to be in files.
func (c *coverage) add(action string, rows []span) (located int64) {
	c.numbered[action] = append(c.numbered[action], rows...)
	for file, spans := range c.placed {
		for _, s := range within(rows, spans) {
			c.done[file.url] = append(c.done[file.url], span{s.From - file.base, s.To - file.base})
			located += s.To - s.From
		}
	}
	return located
}

func (c *coverage) locate(work int, shares []share) {
	for _, s := range shares {
		for _, p := range s.pieces(work) {
			at := place{p.URL, p.Base}
			c.placed[at] = union(append(c.placed[at], p.span))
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
			epochs = append(epochs, &coverage{done: map[string][]span{}, numbered: map[string][]span{}, spooled: map[string][]span{}, passes: map[string]*pass{}, placed: map[place][]span{}, task: t})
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
		j.checkOnce(p.buckets, math.MaxInt64, "a shuffle's buckets")
	}
	j.checkOnce(c.decided, math.MaxInt64, "the buckets that were decided")
	var located int64
	for file, spans := range c.done {
		rows, known := j.InputRows[file]
		if !known {
			j.require(Coverage, j.InputRows == nil || c.spooled[file] != nil, "the job is committed with rows of %s, which is no input", file)
			rows = math.MaxInt64
		}
		j.checkOnce(spans, rows, file)
		located += countOf(spans)
	}
	j.require(Coverage, located+c.unplaced == c.count(), "the job is committed with %d probe rows done, which are %d rows of files", c.count(), located)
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
	c.short = c.void || slices.ContainsFunc(results, func(r result) bool { return r.Refused || r.Left == "no room" })
	for i, w := range t.Work {
		probes = probes || w.Action == "scan" || w.Action == "load" && rowsOf(i-1, shares...) != nil
		if w.Action == "scan" || i+1 < len(t.Work) && t.Work[i+1].Action == "load" && t.Query.Tables[1].Rows > 0 {
			c.locate(i, shares)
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
			j.require(Coverage, j.kept(saved) == nil && saved.Seals == nil, "round %d was given up, and has work of rank %d", round, rank)
		}
		return probes
	}
	moved := map[int]bool{}
	for rank, saved := range checkpoints {
		c.discarded += len(saved.Files) - len(j.kept(saved))
		var own []span
		for _, s := range saved.Seals {
			var d done
			if !j.require(Coverage, json.Unmarshal(s.Note, &d) == nil && d.Says == "" && d.Work >= 0 && d.Work < len(t.Work), "rank %d's seal %s of round %d is of no work", rank, s.Note, round) {
				continue
			}
			j.checkDone(round, t, d, c)
			j.checkFiles(saved, s, d, t)
			if s.Incarnation < saved.Incarnation && s.Files != nil {
				j.Outlived = append(j.Outlived, Leaving{round, rank, "replaced"})
			}
			if d.Share != rank {
				moved[d.Share] = true
			} else if t.Work[d.Work].Action == "scan" {
				own = append(own, d.Units...)
			}
		}
		for i, w := range t.Work {
			moved[rank] = moved[rank] || w.Action == "scan" && countOf(own) < countOf(rowsOf(i, shares[rank]))
		}
		for _, f := range saved.unsealed().Files {
			j.require(Coverage, f.Rows == 0 && len(t.Work) == 1 && t.Work[0].Action == "finish", "no seal accounts for %s", f.Key)
		}
	}
	for _, away := range t.Away {
		for rank := away.From; rank < away.To; rank++ {
			j.Away = append(j.Away, int(rank))
		}
	}
	for rank, r := range results {
		if moved[rank] || r.Left != "" {
			j.Left = append(j.Left, Leaving{round, rank, cmp.Or(r.Left, "late")})
		}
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

// checkDone adds a seal that counts to c.
func (j *judge) checkDone(round int, t *task, d done, c *coverage) {
	w, shares := t.Work[d.Work], j.shares[round]
	c.written += d.Written
	given := []span(w.Buckets)
	switch w.Action {
	case "scan":
		j.require(Coverage, d.Read == countOf(d.Units) && (d.decided() == d.Read || !t.decidesAll()), "round %d has the seal %+v", round, d)
		located := c.add(w.Action, d.Units)
		if d.Share >= len(shares) { // The round has more shares than ranks, and its plan leaves the others out.
			c.unplaced += countOf(d.Units) - located
			j.require(Coverage, within(d.Units, rowsOf(d.Work, shares...)) == nil, "round %d has the seal %+v, whose rows are of a rank's share", round, d)
			return
		}
		given = rowsOf(d.Work, shares[d.Share])
	case "load":
		rows := rowsOf(d.Work-1, shares...)
		if c.passes[fmt.Sprint(rows)] == nil {
			c.add(w.Action, rows)
		}
		p := cmp.Or(c.passes[fmt.Sprint(rows)], &pass{rows: rows})
		c.passes[fmt.Sprint(rows)] = &pass{rows, append(p.buckets, d.Units...), p.read + d.Read, p.decided + d.decided(), p.sent + d.Sent, p.received + d.Received}
	case "decide":
		c.decided = append(c.decided, d.Units...)
	}
	j.require(Coverage, countOf(within(d.Units, given)) == countOf(d.Units), "round %d gives out %v, and has the seal %+v", round, given, d)
}

// checkFiles requires that a seal's files have the rows that it reports, and are in their place.
// A file past the end of the probe table has build rows only, and is placed by their bucket.
func (j *judge) checkFiles(c checkpoint, s seal, d done, t *task) {
	var written, reported int64
	for _, f := range c.Files {
		if !slices.Contains(s.Files, f.Key) {
			continue
		}
		written += f.Rows
		if m := position.FindStringSubmatch(f.Key); m != nil && f.Rows > 0 {
			first, _ := strconv.ParseInt(m[1], 10, 64)
			first -= t.Position
			bucket, fits := first-t.Query.Tables[1].Rows, len(d.Units) == 1 && d.Units[0].From == first
			if t.Work[d.Work].Action != "scan" {
				fits = bucket == 0 || bucket > 0 && len(t.Query.Sets) > 0 && bucket < t.Query.Sets[0].Buckets
			}
			j.require(Coverage, fits, "%s is of the seal %+v", f.Key, d)
		}
	}
	if !t.spools() {
		reported = d.Written
	}
	j.require(Coverage, written == reported, "the files %v have %d rows, and their seal %+v", s.Files, written, d)
}
