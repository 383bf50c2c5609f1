package promises

import (
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strconv"

	"github.com/fxamacker/cbor/v2"
)

// Leaving is a rank of a join that left its probe rows to a later round.
type Leaving struct {
	Round, Rank int
	Reason      string
}

// span is some rows of a table.
type span struct{ From, To int64 }

type piece struct {
	URL string
	span
}

// share is what a join's plan gives one rank.
type share struct {
	Build []piece
	Probe [][]piece
}

// result is what a join's rank reports of a round.
type result struct {
	// Tables are the build table and the probe table.
	Tables [2]struct {
		Read     []span
		Outcomes struct{ Matched, Unmatched int64 }
	}
	Written  int64
	Left     string
	Overflow struct{ Footprint float64 }
}

// position finds the first row in the name of a file of a sorted table.
var position = regexp.MustCompile(`(?:^|/)part-at(\d+)-`)

// merged sorts spans, and joins those that touch. Those that overlap stay apart.
func merged(spans []span) (all []span) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b span) int { return cmp.Compare(a.From, b.From) }) {
		if last := len(all) - 1; last >= 0 && all[last].To == s.From {
			all[last].To = s.To
		} else {
			all = append(all, s)
		}
	}
	return all
}

// checkCoverage requires of a join that each probe row is done in exactly one
// saved checkpoint, however many ranks it was given to.
func (j *judge) checkCoverage() {
	j.shares = map[int][]share{}
	var task struct {
		Job *struct{ Rows [2]int64 }
	}
	var done []span
	var probed bool
	for round := 1; round <= len(j.Labels); round++ {
		if json.Unmarshal(j.log.plans[round].Common, &task) != nil || task.Job == nil {
			return // The program is not the join.
		}
		shares := decodeEach[share](j, j.log.plans[round].Shares, json.Unmarshal)
		j.shares[round] = shares
		if round > j.Saved || j.Labels[round-1] == "sample" {
			continue
		}
		checkpoints := j.log.saves[round].Save.Checkpoints
		var reports [][]byte
		for _, c := range checkpoints {
			reports = append(reports, c.Report)
		}
		results := decodeEach[result](j, reports, cbor.Unmarshal)
		givenUp := slices.ContainsFunc(results, func(r result) bool { return r.Overflow.Footprint > 0 })
		for rank, r := range results {
			var rows []span
			for _, p := range slices.Concat(shares[rank].Probe...) {
				rows = append(rows, p.span)
			}
			probed = probed || len(rows) > 0
			if givenUp {
				j.require(Coverage, len(checkpoints[rank].Files) == 0, "round %d was given up, and has a file of rank %d", round, rank)
				continue
			}
			done = append(done, j.checkRank(Leaving{round, rank, r.Left}, checkpoints[rank], r, merged(rows), task.Job.Rows[1])...)
		}
	}
	if j.log.commit != nil && probed {
		all := span{To: task.Job.Rows[1]}
		j.require(Coverage, slices.Equal(merged(done), []span{all}), "the job is committed with the probe rows %v done, of %v", merged(done), all)
	}
}

// checkRank returns the probe rows that a rank has done, which must be all that it was given or none.
// A file at the end of the probe table has build rows only.
func (j *judge) checkRank(at Leaving, c checkpoint, r result, given []span, end int64) (done []span) {
	var written, ofProbeRows int64
	for _, f := range c.Files {
		written += f.Rows
		if m := position.FindStringSubmatch(f.Key); m != nil && f.Rows > 0 {
			first, _ := strconv.ParseInt(m[1], 10, 64)
			if first == end {
				continue
			}
			j.require(Coverage, len(given) == 1 && given[0].From == first, "%s is of the rows %v", f.Key, given)
			ofProbeRows += f.Rows
		}
	}
	j.require(Coverage, written == r.Written, "rank %d reports %d rows in round %d, and its files have %d", at.Rank, r.Written, at.Round, written)
	done, owned := merged(r.Tables[1].Read), r.Tables[0].Outcomes
	if r.Left == "" {
		j.require(Coverage, slices.Equal(done, given), "rank %d was given the rows %v in round %d, and did %v", at.Rank, given, at.Round, done)
		j.require(Conservation, !c.Abandoned, "rank %d abandoned its sends in round %d, and kept its rows", at.Rank, at.Round)
		return done
	}
	// As an owner, it may still write build rows by themselves.
	j.require(Coverage, len(done) == 0 && ofProbeRows == 0 && written <= max(owned.Matched, owned.Unmatched),
		"rank %d left its rows in round %d, but did %v and wrote %d", at.Rank, at.Round, done, written)
	j.Left = append(j.Left, at)
	return done
}

func decodeEach[T any](j *judge, texts [][]byte, unmarshal func([]byte, any) error) []T {
	all := make([]T, j.log.ranks)
	for rank := range all {
		j.require(Coverage, rank < len(texts) && unmarshal(texts[rank], &all[rank]) == nil, "rank %d's share or report cannot be read", rank)
	}
	return all
}
