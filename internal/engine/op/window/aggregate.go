package window

import (
	"fmt"

	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/expr"
)

// summing is the scratch space of an aggregate. Its groups are first pieces, which lie between the edges of frames, and then sums of those.
type summing struct {
	// rows has one for each frame of a run, and frames one part of those.
	rows   []int32
	frames [][2]int32
	cuts   []int32
	// finish has the group of each frame. into and from are the additions of states that are still to be made. The next group is unused.
	groups, finish []int32
	into, from     []int32
	unused         int32
}

// aggregate computes one for each frame that differs from the one before.
func (c *call) aggregate(s *stretch, room int) error {
	// A run of frames takes as long as the entries that it spans, so it has at least one frame for each few of those.
	// With states that keep all their rows, it has as many as hold mostKept.
	const leastFrames, entriesToAFrame, mostKept = 2048, 4, 1 << 16
	u, keepsRows := &c.sums, c.Aggregate.StateSize() == expr.AllRowsState
	starts, ends := c.parts[0][0], c.parts[len(c.parts)-1][1]
	for i, done := 0, int32(0); i < len(c.places); {
		rows, most, kept := u.rows[:0], max(leastFrames, int(ends[i]-starts[i])/entriesToAFrame), 0
		for ; i < len(c.places); i++ {
			if len(rows) == 0 || c.differsFromTheLast(i) {
				if len(rows) == most || keepsRows && kept > mostKept {
					break
				}
				rows, kept = append(rows, int32(i)), kept+int(ends[i]-starts[i])
			}
			c.places[i] = done + int32(len(rows)-1)
		}
		u.rows, done = rows, done+int32(len(rows))
		if err := c.sumRun(s, keepsRows); err != nil {
			return err
		}
		if keepsRows && c.results.Size() > room {
			return fmt.Errorf("the results of %s for one partition take over %d KiB: give the workers more memory, or the window a smaller frame", c.Aggregate.Op, room>>10)
		}
	}
	return nil
}

func (c *call) differsFromTheLast(row int) bool {
	for i := range c.parts {
		if p := &c.parts[i]; p[0][row] != p[0][row-1] || p[1][row] != p[1][row-1] {
			return true
		}
	}
	return false
}

// sumRun appends the results of a run of frames.
func (c *call) sumRun(s *stretch, keepsRows bool) error {
	u, sum := &c.sums, c.bySuffixes
	if keepsRows {
		sum = c.oneByOne
	}
	c.states.Reset()
	u.into, u.from, u.finish, u.unused = u.into[:0], u.from[:0], u.finish[:0], 0
	for _, part := range c.parts {
		for i := range mem.Resize(&u.frames, len(u.rows)) {
			u.frames[i] = [2]int32{part[0][u.rows[i]], part[1][u.rows[i]]}
		}
		if err := sum(s); err != nil {
			return err
		}
	}
	if keepsRows {
		return c.states.Finish(c.results.Columns, expr.All(len(u.rows)))
	}
	for frame := 0; frame < len(u.rows) && len(c.parts) > 1; frame++ {
		for part := frame; part < len(u.finish); part += len(u.rows) {
			u.absorb(u.unused, u.finish[part])
		}
		u.finish[frame], u.unused = u.unused, u.unused+1
	}
	c.states.Grow(int(u.unused))
	if err := c.states.Absorb(u.into, u.from); err != nil {
		return err
	}
	return c.states.Finish(c.results.Columns, u.finish[:len(u.rows)])
}

func (u *summing) absorb(into, from int32) {
	u.into, u.from = append(u.into, into), append(u.from, from)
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
	base := u.unused
	u.unused += int32(len(u.cuts))
	empty := u.unused - 1 // It is of no piece.
	c.states.Grow(int(u.unused))
	if err := c.add(s, u.cuts, base); err != nil {
		return err
	}
	var pivot, running, reached int32
	for _, frame := range u.frames {
		first, end := base+frame[0], base+frame[1]
		if first == end {
			u.finish = append(u.finish, empty)
			continue
		}
		if first >= pivot {
			for piece := end - 2; piece >= first; piece-- {
				u.absorb(piece, piece+1)
			}
			pivot, reached, running, u.unused = end, end, u.unused, u.unused+1
		}
		for ; reached < end; reached++ {
			u.absorb(running, reached)
		}
		if end > pivot {
			u.absorb(u.unused, first)
			u.absorb(u.unused, running)
			first, u.unused = u.unused, u.unused+1
		}
		u.finish = append(u.finish, first)
	}
	return nil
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
