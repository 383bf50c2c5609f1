package exchange

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/proto/wire"
)

// The collectives with one root run up or down one tree. A radix of 4
// puts a thousand ranks five hops from the root, and no rank sends more than
// 15 copies of a broadcast.
const radix = 4

// tree returns a rank's parent, if any, and its children. Counted from the
// root, each subtree is a run of ranks that follows its parent and its earlier
// siblings, so folding children in order folds ranks in order.
func tree(self, root wire.Rank, ranks int) (parent, children []wire.Rank) {
	me := (int(self-root) + ranks) % ranks
	rank := func(i int) wire.Rank { return wire.Rank((i + int(root)) % ranks) }
	for step := 1; step < ranks; step *= radix {
		if digit := me / step % radix; digit != 0 {
			return []wire.Rank{rank(me - digit*step)}, children
		}
		for i := me + step; i < min(me+radix*step, ranks); i += step {
			children = append(children, rank(i))
		}
	}
	return nil, children
}

// pass is one operation on the tree. It takes a value from each of from, and
// sends the values that split makes of them to each of to. They are kept for a
// replacement, so nobody may change them.
func (x *Exchange) pass(ctx context.Context, from, to []wire.Rank, split func([][]byte) ([][]byte, error)) error {
	x.open(from)
	got, err := x.drain(ctx)
	if err != nil {
		return err
	}
	values := make([][]byte, len(from))
	for i, r := range from {
		values[i] = got[r]
	}
	values, err = split(values)
	// The last child has the largest subtree.
	for i := len(to) - 1; i >= 0 && err == nil; i-- {
		err = x.put(ctx, to[i], values[i], true)
	}
	return err
}

// up sends a rank's parent what combine makes of its children's values.
func (x *Exchange) up(ctx context.Context, root wire.Rank, combine func(children [][]byte) []byte) (value []byte, err error) {
	if err := x.checkRank(root); err != nil {
		return nil, err
	}
	parent, children := tree(x.self, root, x.ranks)
	err = x.pass(ctx, children, parent, func(values [][]byte) ([][]byte, error) {
		if value = combine(values); len(parent) == 0 {
			return nil, nil
		}
		return [][]byte{bytes.Clone(value)}, nil // combine may use its buffer again
	})
	return value, err
}

// down sends a rank's children what split makes of its parent's value, or of atRoot.
func (x *Exchange) down(ctx context.Context, root wire.Rank, atRoot []byte, split func(value []byte, children []wire.Rank) ([][]byte, error)) error {
	if err := x.checkRank(root); err != nil {
		return err
	}
	parent, children := tree(x.self, root, x.ranks)
	return x.pass(ctx, parent, children, func(values [][]byte) ([][]byte, error) {
		return split(append(values, atRoot)[0], children)
	})
}

// Broadcast returns root's data at every rank.
func (x *Exchange) Broadcast(ctx context.Context, root wire.Rank, data []byte) ([]byte, error) {
	var got []byte
	err := x.broadcast(ctx, root, pieces{data}, func(size int, batch []byte) error {
		if got == nil {
			got = make([]byte, 0, size)
		}
		got = append(got, batch...)
		return nil
	})
	if x.self == root {
		return data, err
	}
	return got, err
}

// A sink is given, in order, the batches of data that has some size in all. It must copy what it keeps.
type sink func(size int, batch []byte) error

// broadcast hands root's data to take at the other ranks. Its size goes down the tree, and
// the data with it, unless that is large enough for the ring.
func (x *Exchange) broadcast(ctx context.Context, root wire.Rank, data pieces, take sink) error {
	var message []byte
	size := data.size()
	if x.self == root {
		message = binary.AppendUvarint(nil, uint64(size))
		if !x.worthTheRing(size) {
			message = slices.Concat(append(pieces{message}, data...)...)
		}
	}
	var small []byte
	err := x.down(ctx, root, message, func(message []byte, children []wire.Rank) ([][]byte, error) {
		stated, n := binary.Uvarint(message)
		if n <= 0 {
			return nil, errMixedCollectives
		}
		if x.self != root {
			size, small = int(stated), message[n:]
		}
		return slices.Repeat([][]byte{message}, len(children)), nil
	})
	if err != nil {
		return err
	}
	if x.worthTheRing(size) {
		return x.broadcastOnRing(ctx, root, data, size, take)
	}
	// The ring's operation is counted anyway. Otherwise ranks that had different
	// sizes from two of root's workers would number all later ones differently.
	x.open(nil)
	x.end(nil)
	if x.self == root {
		return nil
	}
	return take(size, small)
}

// Scatter returns each rank's element of root's parts.
func (x *Exchange) Scatter(ctx context.Context, root wire.Rank, parts [][]byte) ([]byte, error) {
	if err := x.checkRank(root); err != nil {
		return nil, err
	}
	parent, children := tree(x.self, root, x.ranks)
	subtree, err := x.takeLists(ctx, parent)
	if err != nil {
		return nil, err
	}
	if x.self == root {
		subtree = slices.Concat(parts[root:x.ranks], parts[:root])
		subtree[0] = append([]byte{}, subtree[0]...)
	}
	for _, child := range slices.Backward(children) { // The last has the largest subtree.
		first := (int(child-x.self) + x.ranks) % x.ranks
		if first >= len(subtree) {
			return nil, errMixedCollectives
		}
		if err := x.putList(ctx, child, subtree[first:]); err != nil {
			return nil, err
		}
		subtree = subtree[:first]
	}
	return subtree[0], nil
}

// Reduce folds every rank's data in rank order, starting at root. Only root
// gets the result.
func (x *Exchange) Reduce(ctx context.Context, root wire.Rank, data []byte, combine func(a, b []byte) []byte) ([]byte, error) {
	value, err := x.up(ctx, root, func(children [][]byte) []byte {
		value := bytes.Clone(data)
		for _, c := range children {
			value = combine(value, c)
		}
		return value
	})
	if x.self != root {
		return nil, err
	}
	return value, err
}

// Scan folds the data of the ranks from 0 to this one. Each subtree's total goes
// up the tree, and the total of all the ranks before it comes down.
func (x *Exchange) Scan(ctx context.Context, data []byte, combine func(a, b []byte) []byte) ([]byte, error) {
	fold := func(a, b []byte) []byte { return bytes.Clone(combine(bytes.Clone(a), b)) } // all of them are kept
	// These fold from this rank on: up to each child, and at last over its whole subtree.
	totals := [][]byte{bytes.Clone(data)}
	_, err := x.up(ctx, 0, func(children [][]byte) []byte {
		for i, c := range children {
			totals = append(totals, fold(totals[i], c))
		}
		return totals[len(children)]
	})
	if err != nil {
		return nil, err
	}
	var own []byte
	err = x.down(ctx, 0, nil, func(before []byte, children []wire.Rank) ([][]byte, error) {
		for i := 0; x.self != 0 && i < max(len(children), 1); i++ {
			totals[i] = fold(before, totals[i])
		}
		own = bytes.Clone(totals[0])
		return totals, nil
	})
	return own, err
}

// AllReduce is Reduce with the result at every rank.
func (x *Exchange) AllReduce(ctx context.Context, data []byte, combine func(a, b []byte) []byte) ([]byte, error) {
	value, err := x.Reduce(ctx, 0, data, combine)
	if err != nil {
		return nil, err
	}
	return x.Broadcast(ctx, 0, value)
}

// Barrier returns once every rank has called it.
func (x *Exchange) Barrier(ctx context.Context) error {
	_, err := x.AllReduce(ctx, nil, concatenate)
	return err
}

// Gather returns every rank's data, by rank, at root.
func (x *Exchange) Gather(ctx context.Context, root wire.Rank, data []byte) ([][]byte, error) {
	if err := x.checkRank(root); err != nil {
		return nil, err
	}
	parent, children := tree(x.self, root, x.ranks)
	below, err := x.takeLists(ctx, children)
	switch {
	case err != nil:
		return nil, err
	case x.self != root:
		return nil, x.putList(ctx, parent[0], slices.Insert(below, 0, data))
	case len(below) != x.ranks-1:
		return nil, errMixedCollectives
	}
	wrap := len(below) - int(root) // The ranks before root come last.
	return slices.Concat(below[wrap:], [][]byte{append([]byte{}, data...)}, below[:wrap]), nil
}

// GatherEach gathers parts[i] at roots[i]. Parts go straight there: trees with
// different roots would wait for each other, one after another.
func (x *Exchange) GatherEach(ctx context.Context, roots []wire.Rank, parts [][]byte) ([][]byte, error) {
	if len(roots) != len(parts) || len(slices.Compact(slices.Sorted(slices.Values(roots)))) != len(roots) {
		return nil, fmt.Errorf("%d parts need as many different roots, not %v", len(parts), roots)
	}
	var others []wire.Rank
	own := slices.Index(roots, x.self)
	for i := 1; own >= 0 && i < x.ranks; i++ {
		others = append(others, wire.Rank((int(x.self)+i)%x.ranks))
	}
	x.open(others)
	// Two roots that each sent before they read could wait for each other.
	var got map[wire.Rank][]byte
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() (err error) {
		got, err = x.drain(ctx)
		return err
	})
	g.Go(func() error {
		for i, root := range roots {
			if i == own {
				continue
			}
			if err := x.put(ctx, root, bytes.Clone(parts[i]), true); err != nil {
				return err
			}
		}
		return nil
	})
	if err := g.Wait(); err != nil || own < 0 {
		return nil, err
	}
	values := make([][]byte, x.ranks)
	for from, data := range got {
		values[from] = data
	}
	values[x.self] = parts[own]
	return values, nil
}

// AllGather is Gather with the result at every rank.
func (x *Exchange) AllGather(ctx context.Context, data []byte) ([][]byte, error) {
	values, err := x.Gather(ctx, 0, data)
	if err != nil {
		return nil, err
	}
	var list listReader
	err = x.broadcast(ctx, 0, packList(values), func(_ int, batch []byte) error { return list.add(batch) })
	switch {
	case err != nil:
		return nil, err
	case x.self == 0:
		return values, nil
	case !list.isWhole() || len(list.values) != x.ranks:
		return nil, errMixedCollectives
	}
	return list.values, nil
}

func concatenate(a, b []byte) []byte { return append(a, b...) }

var errMixedCollectives = errors.New("the ranks are not all in the same collective")
