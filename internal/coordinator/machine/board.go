package machine

import (
	"bytes"
	"slices"

	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
	"lockstep/internal/report/event"
)

// What ranks learn of each other through the coordinator: their shares, the notes that they
// have posted, and how many still work. None of it is logged, and it lasts for one attempt.

func (m *Machine) onPost(r wire.Rank, post *control.Post) {
	s := &m.ranks[r]
	if post == nil || s.post != nil && bytes.Equal(s.post.Note, post.Note) {
		return
	}
	namesMore := len(post.Objects) > 0 && (s.post == nil || !slices.Equal(s.post.Objects, post.Objects))
	if s.post = post; !namesMore {
		return
	}
	e := event.Event{Kind: event.Passed, Rank: r, Incarnation: s.incarnation}
	for _, o := range post.Objects {
		e.Checkpoint = append(e.Checkpoint, event.Object(o))
	}
	m.record(e)
}

func (m *Machine) onAsk(asker wire.Rank, attempt wire.Attempt, r wire.Rank) {
	if attempt != m.log.Attempt || !m.isRank(r) {
		return
	}
	about := &control.About{Attempt: attempt, Rank: r, Share: m.shareOf(r)}
	if post := m.ranks[r].post; post != nil {
		about.Note = post.Note
	}
	m.send(asker, control.Down{About: about})
}

func (m *Machine) shareOf(r wire.Rank) []byte {
	if shares := m.log.Plan.Shares; int(r) < len(shares) {
		return shares[r]
	}
	return nil
}

// isDone reports whether a rank has finished the round, or rests in it.
func (m *Machine) isDone(r wire.Rank) bool {
	s := &m.ranks[r]
	return m.attempt.checkpoints[r] != nil || s.heartbeat.Rested && s.heartbeatAttempt == m.log.Attempt
}

// tally counts the ranks that are done and those that still work. Those that the round can do without are neither.
// Of those that are done, some are resting and have yet to finish.
type tally struct {
	done, working, resting int
	mostDone               control.RowCounts
}

func (m *Machine) tally() (t tally) {
	for r := range wire.Rank(len(m.ranks)) {
		if m.isDone(r) {
			t.done++
			if s := &m.ranks[r]; s.heartbeatAttempt == m.log.Attempt {
				t.mostDone.Rows, t.mostDone.RowsOut = max(t.mostDone.Rows, s.heartbeat.Rows), max(t.mostDone.RowsOut, s.heartbeat.RowsOut)
			}
		} else if !m.canDoWithout(r) {
			t.working++
		}
		if m.isDone(r) && m.attempt.checkpoints[r] == nil {
			t.resting++
		}
	}
	return t
}

// inform sends a rank's worker what has changed, or else a heartbeat if one is due.
func (m *Machine) inform(r wire.Rank, changes []wire.Peer, t tally) {
	s := &m.ranks[r]
	down := control.Down{Changes: changes, Missing: m.missingNews(&s.holder)}
	few := wire.Few(t.done + t.working)
	some := few
	if m.config.Elastic {
		few, some = max(few, (t.done+t.working)/2), max(few, (t.done+t.working)*7/8)
	}
	switch {
	case m.phase != running:
	case t.working == 0 && s.heartbeat.Rested:
		down.AllRested = m.log.Attempt
	case !m.isDone(r) && t.done > 0 && t.working <= some:
		down.Unfinished = t.working
	}
	// What a rank does after its rest can make it late too.
	if left := t.working + t.resting; m.phase == running && m.isDone(r) && m.attempt.checkpoints[r] == nil && left <= few {
		down.Unfinished = left
	}
	if down.Unfinished > 0 {
		down.MostDone = t.mostDone
	}
	hasNews := len(changes) > 0 || down.Missing != nil || down.Unfinished != s.toldUnfinished || down.AllRested != s.toldRested
	if hasNews || m.now-s.sentAt >= control.HeartbeatInterval {
		s.toldUnfinished, s.toldRested = down.Unfinished, down.AllRested
		m.send(r, down)
	}
}
