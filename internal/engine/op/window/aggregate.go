package window

import (
	"fmt"

	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
)

// summing is the scratch space of an aggregate. Its groups are first pieces, which lie between the edges of frames, and then sums of those.
type summing struct {
	cuts           []int32
	frames         [][2]int32
	groups, finish []int32
	into, from     []int32
}

// aggregate computes one for each frame that differs from the one before.
func (c *call) aggregate(s *stretch, room int) error {
	// A run of frames takes as long as the entries that it spans, so it has at least one frame for each few of those.
	// With states that keep all their rows, it has as many as hold mostKept.
	const leastFrames, entriesToAFrame, mostKept = 2048, 4, 1 << 16
	keepsRows := c.Aggregate.StateSize() == expr.AllRowsState
	for i, done := 0, int32(0); i < len(c.places); {
		frames, most, kept := c.sums.frames[:0], max(leastFrames, int(c.edges[1][i]-c.edges[0][i])/entriesToAFrame), 0
		for ; i < len(c.places); i++ {
			if frame := [2]int32{c.edges[0][i], c.edges[1][i]}; len(frames) == 0 || frame != frames[len(frames)-1] {
				if len(frames) == most || keepsRows && kept > mostKept {
					break
				}
				frames, kept = append(frames, frame), kept+int(frame[1]-frame[0])
			}
			c.places[i] = done + int32(len(frames)-1)
		}
		c.sums.frames, done = frames, done+int32(len(frames))
		c.states.Reset()
		sum := c.bySuffixes
		if keepsRows {
			sum = c.oneByOne
		}
		if err := sum(s); err != nil {
			return err
		}
		if err := c.states.Finish(c.results.Columns, c.sums.finish); err != nil {
			return err
		}
		if keepsRows && c.results.Size() > room {
			return fmt.Errorf("the results of %s for one partition take over %d KiB: give the workers more memory, or the window a smaller frame", c.Aggregate.Op, room>>10)
		}
	}
	return nil
}

// add adds the entries between each two cuts to a group. Those are numbered from first.
func (c *call) add(s *stretch, cuts []int32, first int32) error {
	from := int(cuts[0])
	groups := mem.Resize(&c.sums.groups, int(cuts[len(cuts)-1])-from)
	for piece, end := range cuts[1:] {
		for i := int(cuts[piece]) - from; i < int(end)-from; i++ {
			groups[i] = first + int32(piece)
		}
	}
	for part, entries := range [][2]int{{0, s.first}, {s.first, s.end}, {s.end, len(s.rows)}} {
		var err error
		switch a, b, own := max(entries[0], from), min(entries[1], from+len(groups)), part/2*(s.end-s.first); {
		case a >= b:
		case part == 1:
			err = c.states.Update(s.held, s.rows[a:b], groups[a-from:b-from])
		default:
			err = c.states.Merge(s.summaries.states(c.nth), s.borrowed[a-own:b-own], groups[a-from:b-from])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *call) oneByOne(s *stretch) error {
	c.states.Grow(len(c.sums.frames))
	c.sums.finish = append(c.sums.finish[:0], expr.All(len(c.sums.frames))...)
	for group, frame := range c.sums.frames {
		if err := c.add(s, frame[:], int32(group)); err != nil {
			return err
		}
	}
	return nil
}

// bySuffixes takes a few additions of states for each frame, whatever its size, and never subtracts. The pieces before
// a pivot each become the sum from there to the pivot, and those after it are added to one running sum. A frame is one of each.
func (c *call) bySuffixes(s *stretch) error {
	u := &c.sums
	u.cut()
	groups := int32(len(u.cuts)) // The last is of no piece, and stays empty.
	c.states.Grow(int(groups))
	if err := c.add(s, u.cuts, 0); err != nil {
		return err
	}
	u.into, u.from, u.finish = u.into[:0], u.from[:0], u.finish[:0]
	absorb := func(into, from int32) { u.into, u.from = append(u.into, into), append(u.from, from) }
	var pivot, running, reached int32
	for _, frame := range u.frames {
		first, end := frame[0], frame[1]
		if first == end {
			u.finish = append(u.finish, int32(len(u.cuts)-1))
			continue
		}
		if first >= pivot {
			for piece := end - 2; piece >= first; piece-- {
				absorb(piece, piece+1)
			}
			pivot, reached, running, groups = end, end, groups, groups+1
		}
		for ; reached < end; reached++ {
			absorb(running, reached)
		}
		if end > pivot {
			absorb(groups, first)
			absorb(groups, running)
			first, groups = groups, groups+1
		}
		u.finish = append(u.finish, first)
	}
	c.states.Grow(int(groups))
	return c.states.Absorb(u.into, u.from)
}

// cut lists the distinct edges of the frames in order, and makes each frame a range of the pieces between them.
func (u *summing) cut() {
	u.cuts = u.cuts[:0]
	for next := [2]int{}; next[1] < len(u.frames); {
		side := mem.Bit(next[0] == len(u.frames) || u.frames[next[1]][1] < u.frames[next[0]][0])
		edge := &u.frames[next[side]][side]
		if n := len(u.cuts); n == 0 || u.cuts[n-1] != *edge {
			u.cuts = append(u.cuts, *edge)
		}
		*edge = int32(len(u.cuts) - 1)
		next[side]++
	}
}
