package promises

import (
	"fmt"
	"slices"
	"strings"
)

// rankIn is one rank's part in an attempt, whoever holds the rank.
type rankIn struct {
	rank int
	Attempt
}

// checkResume judges a worker that begins at a milestone. The state must be one that an earlier
// worker of its rank saved in the same attempt, and every rank must have passed a milestone by then.
func (j *judge) checkResume(e Event, at timestamp) {
	if !j.require(Milestone, len(e.Checkpoint) == 1, "%v resumes with %d states", e.Holder, len(e.Checkpoint)) {
		return
	}
	state := e.Checkpoint[0]
	var writer uint64
	rest, own := strings.CutPrefix(state.Key, fmt.Sprintf("%s%d/%d.%d-", j.statePrefix, e.Rank, e.Round, e.Number))
	_, _ = fmt.Sscanf(rest, "%x-", &writer)
	j.require(Milestone, own && writer < e.Incarnation, "%v resumes %v from %s, which no predecessor saved in it", e.Holder, e.Attempt, state.Key)
	for rank := range j.log.ranks {
		passed := slices.ContainsFunc(j.seen.passed[rankIn{rank, e.Attempt}], func(p observation) bool {
			return (p.file != at.file || !p.time.After(at.time)) && (rank != e.Rank || slices.Contains(p.objects, state))
		})
		j.witness(Milestone, passed, "%v resumes %v from %s before rank %d has passed that milestone", e.Holder, e.Attempt, state.Key, rank)
	}
	if made, ok := j.seen.finished[work{e.Holder, e.Attempt}]; ok {
		j.require(Milestone, slices.Contains(made.objects, state), "%v finishes %v without the state that it resumed from", e.Holder, e.Attempt)
	}
	if len(j.Requests) == 1 {
		stored := slices.ContainsFunc(j.Requests[0], func(r Request) bool { return r.Key == j.Prefix+state.Key && r.succeeded() })
		j.require(Milestone, stored, "%v resumes from %s, which was never in the store", e.Holder, state.Key)
	}
}
