package display

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"lockstep/internal/report"
)

// CopiesNote is the name of the note that Copies is read from. docs/engine.md says when work is done twice.
const CopiesNote = "second_copies"

// Copies puts into words which work of a job was done twice, why, and who won.
type Copies struct {
	copyCount
	Work     []Copy
	Unlisted int64
}

// A Copy is one rank's work of one kind in one round.
type Copy struct {
	copyCount
	Round, Rank int
	What, Why   string
	Winners     []int
}

type copyCount struct{ Asked, Won, Bytes, Rows, Buckets int64 }

// CopiesOf returns nil unless the program wrote that note as the join does.
func CopiesOf(r *report.Report) (c *Copies) {
	note, _ := json.Marshal(r.Notes[CopiesNote]) // it was read from JSON
	decoder := json.NewDecoder(bytes.NewReader(note))
	if decoder.DisallowUnknownFields(); decoder.Decode(&c) != nil || c == nil {
		return nil
	}
	for i, w := range c.Work { // Those who asked could not yet tell a dead worker from a late one.
		died := func(i report.Incident) bool {
			return i.Kind == report.Death && int(i.Round) == w.Round && int(i.Rank) == w.Rank
		}
		if slices.ContainsFunc(r.Incidents, died) {
			c.Work[i].Why = "lost its worker"
		}
	}
	return c
}

// Totals returns a line on the requests that were made twice, and one on the work that was left, if there was any.
func (c *Copies) Totals() (lines []string) {
	if c.Asked > 0 {
		lines = append(lines, fmt.Sprintf("%s also went to a second rank (%s), which won %s", Count(c.Asked, "request"), Bytes(c.Bytes), humanize.Comma(c.Won)))
	}
	if left := c.left(); left != "" {
		lines = append(lines, "the work of "+left+" was given to other ranks")
	}
	return lines
}

func (c copyCount) left() string {
	var parts []string
	if c.Rows > 0 {
		parts = append(parts, Count(c.Rows, "row"))
	}
	if c.Buckets > 0 {
		parts = append(parts, Count(c.Buckets, "bucket"))
	}
	return strings.Join(parts, " and ")
}

// causes returns a line for each reason, with its ranks and rounds.
func (c *Copies) causes() (lines []string) {
	var reasons []string
	ranks, rounds := map[string][]int{}, map[string][]int{}
	for _, w := range c.Work {
		if reason := w.Reason(); w.Rank >= 0 {
			if ranks[reason] == nil {
				reasons = append(reasons, reason)
			}
			ranks[reason], rounds[reason] = append(ranks[reason], w.Rank), append(rounds[reason], w.Round)
		}
	}
	for _, reason := range reasons {
		lines = append(lines, fmt.Sprintf("%s: %s, in %s", reason, Numbered("rank", ranks[reason]), Numbered("round", rounds[reason])))
	}
	if c.Unlisted > 0 {
		lines = append(lines, "and "+Count(c.Unlisted, "more case"))
	}
	return lines
}

// Whose names the rank that should have done the work.
func (c Copy) Whose() string {
	if c.Rank < 0 {
		return "several ranks"
	}
	return fmt.Sprint("rank ", c.Rank)
}

// Task says what the work was.
func (c Copy) Task() string {
	if c.Asked == 0 {
		return cmp.Or(c.left(), "its share")
	}
	what := map[string]string{"answers": "to look up keys", "rows": "for the rows that it reads", "sample": "for a sample of keys"}[c.What]
	return Count(c.Asked, "request") + " " + cmp.Or(what, "for "+cmp.Or(c.What, "several things"))
}

// Reason says why others did it.
func (c Copy) Reason() string {
	return cmp.Or(map[string]string{
		"late":       "later than the others",
		"missing":    "silent, choked or gone",
		"closed":     "had no worker",
		"replaced":   "its worker came too late",
		"declined":   "short of memory",
		"slow link":  "on a slow link",
		"no room":    "short of memory",
		"unanswered": "got no answers",
	}[c.Why], c.Why)
}

// Outcome says who won.
func (c Copy) Outcome() string {
	switch {
	case c.Asked == 0:
		return "given to other ranks"
	case c.Won == 0:
		return "no second rank won"
	case len(c.Winners) == 0: // Each answered a part.
		return "the second servers of its buckets won " + humanize.Comma(c.Won)
	}
	return fmt.Sprintf("others won %s, among them %s", humanize.Comma(c.Won), Numbered("rank", c.Winners))
}

// Missing says which ranks some rounds did without, and how many workers those had. It is empty if all had all.
func Missing(r *report.Report) string {
	var ranks, rounds []int
	var worst report.Round
	for _, round := range r.Rounds {
		for _, rank := range round.Closed {
			ranks, rounds = append(ranks, int(rank)), append(rounds, int(round.Round))
		}
		if len(round.Closed) > len(worst.Closed) {
			worst = round
		}
	}
	if ranks == nil {
		return ""
	}
	return fmt.Sprintf("%s had no worker in %s; at the fewest, %s of %s finished a round", Numbered("rank", ranks), Numbered("round", rounds),
		humanize.Comma(int64(len(worst.Finished)-len(worst.Closed))), Count(int64(len(worst.Finished)), "worker"))
}

// Numbered returns such as "rank 3" or "ranks 1, 4 to 9 and 12". Of a long list it names the first few.
func Numbered[N ~int | ~int32](noun string, numbers []N) string {
	const mostParts = 6
	numbers = slices.Compact(slices.Sorted(slices.Values(numbers)))
	noun = english.PluralWord(len(numbers), noun, "")
	var parts []string
	for len(numbers) > 0 && len(parts) < mostParts {
		run := 1
		for run < len(numbers) && numbers[run] == numbers[0]+N(run) {
			run++
		}
		if run > 2 {
			parts, numbers = append(parts, fmt.Sprint(numbers[0], " to ", numbers[run-1])), numbers[run:]
		} else {
			parts, numbers = append(parts, fmt.Sprint(numbers[0])), numbers[1:]
		}
	}
	if len(numbers) > 0 {
		parts = append(parts, fmt.Sprint(len(numbers), " more"))
	}
	return noun + " " + english.WordSeries(parts, "and")
}
