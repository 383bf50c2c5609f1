package promises

import (
	"encoding/json"
	"slices"
)

// addSpooled notes the rows of earlier steps that a round gives out.
func (c *coverage) addSpooled(t *task, shares []share) {
	var pieces []piece
	for _, set := range t.Query.Sets {
		pieces = append(pieces, set.Broadcast.Pieces...)
	}
	for _, s := range shares {
		for work := range t.Work {
			if t.Work[work].Action != "sample" {
				pieces = append(pieces, s.pieces(work)...)
			}
		}
	}
	for _, p := range pieces {
		if p.Section != nil {
			c.spooled[p.URL] = union(append(c.spooled[p.URL], p.inFile()))
		}
	}
}

// union is merged for spans that may overlap.
func union(spans []span) (all []span) {
	for _, s := range merged(spans) {
		if last := len(all) - 1; last >= 0 && s.From <= all[last].To {
			all[last].To = max(all[last].To, s.To)
		} else {
			all = append(all, s)
		}
	}
	return all
}

// isGivenUp reports whether nothing of an epoch counts. The next has the same position if it is another try at the same step.
func (c *coverage) isGivenUp(next *coverage) bool {
	return c.short && c.kept == 0 && (c.void || c.discarded > 0 || c.count() < c.all.To || next.task.Position == c.task.Position)
}

// checkSteps requires that each step of a committed job counts whole and once, or not at all.
func (j *judge) checkSteps(epochs []*coverage) {
	var steps []*coverage
	var end int64
	read := map[string][]span{}
	for i, c := range epochs {
		if i+1 < len(epochs) && c.isGivenUp(epochs[i+1]) {
			continue
		}
		j.checkWhole(c)
		j.require(Coverage, c.discarded == 0, "epoch %d counts, but %d of its files are discarded", c.task.Epoch, c.discarded)
		j.require(Coverage, c.task.Position >= end, "epoch %d counts, and so does an earlier one in its place", c.task.Epoch)
		steps, end = append(steps, c), c.task.Position+c.all.To
		for section, spans := range c.spooled {
			before := countOf(read[section])
			read[section] = union(slices.Concat(read[section], spans))
			j.Unread -= countOf(read[section]) - before
		}
		j.require(Coverage, j.Unread >= 0, "up to epoch %d, %d more rows are read from spools than were written to them", c.task.Epoch, -j.Unread)
		if c.task.spools() {
			j.Unread += c.written
		}
	}
	if first := j.log.entries[0].Takeover; first != nil && first.Program == "join" {
		j.checkJoinedOnce(slices.DeleteFunc(steps, func(c *coverage) bool { return c.all.To == 0 }))
	}
}

// checkJoinedOnce requires that a join's output comes from one step that reads the input, or else
// from spools, by steps of which no two do the same to the same rows. A query may well read a table twice.
func (j *judge) checkJoinedOnce(steps []*coverage) {
	seen := map[string]bool{}
	for _, c := range steps {
		if !c.task.spools() {
			work, _ := json.Marshal([]any{c.spooled, c.task.Query.Stages}) // It came from JSON.
			j.require(Coverage, !seen[string(work)] && (len(c.spooled) > 0 || len(steps) == 1), "epoch %d joins rows that another has too", c.task.Epoch)
			seen[string(work)] = true
		}
	}
}
