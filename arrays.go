package lockstep

import (
	"context"
	"net"
	"reflect"
	"unsafe"

	"lockstep/internal/net/route"
	"lockstep/internal/proto/control"
	"lockstep/internal/proto/wire"
)

// BroadcastArray is [Broadcast] for a slice of numbers, which travel as they lie in memory.
func BroadcastArray[T Number](ctx context.Context, r *Round, root Rank, array []T) ([]T, error) {
	data, err := r.r.Enter(onArray[T](control.BroadcastArray, int(root))).Broadcast(ctx, wire.Rank(root), bytesOf(array))
	return numbersOf[T](data), err
}

// leastBlock is the bytes of an array for each rank from which dividing it among them beats the tree.
const leastBlock = 1 << 10

// AllReduceArray returns at every rank the combination, element by element, of all ranks'
// arrays. These must have the same length, and are not changed. combine is as for [Reduce].
//
// However many ranks there are, a long array crosses each link about twice.
func AllReduceArray[T Number](ctx context.Context, r *Round, array []T, combine func(a, b T) T) ([]T, error) {
	x := r.r.Enter(onArray[T](control.AllReduceArray, len(array)))
	if len(bytesOf(array)) < leastBlock*r.Ranks() {
		data, err := x.AllReduce(ctx, bytesOf(array), func(a, b []byte) []byte {
			return bytesOf(fold(combine, numbersOf[T](a), numbersOf[T](b)))
		})
		return numbersOf[T](data), err
	}
	b := newBlocks[T](r, len(array))
	own, err := b.reduceScatter(ctx, array, combine)
	if err != nil {
		return nil, err
	}
	return b.allGather(ctx, own)
}

// ReduceScatter is the first half of [AllReduceArray]: each rank gets only its block of
// the result. With n elements, rank i's block begins at element i*n/r.Ranks().
func ReduceScatter[T Number](ctx context.Context, r *Round, array []T, combine func(a, b T) T) ([]T, error) {
	r.r.Enter(onArray[T](control.ReduceScatter, len(array)))
	return newBlocks[T](r, len(array)).reduceScatter(ctx, array, combine)
}

func onArray[T Number](call control.Call, lengthOrRoot int) control.Call {
	return call.WithArray(reflect.TypeFor[T]().Kind().String(), lengthOrRoot)
}

// blocks is an array's division into a block for each rank, and one rank's part in moving them.
//
// Each row of the grid first combines its copies of a block at one of its ranks, the block's corner,
// and the corners then send theirs to the block's owner. Gathering goes the same way back. So a
// link carries the array about once each way, although most pairs of ranks have none.
// The full mesh is one row, in which a block's corner is its owner.
type blocks[T Number] struct {
	r      *Round
	length int
	// row is this rank's row, and corners are those of its own block, one in each row.
	row, corners []wire.Rank
	// owners has, for each rank of the row, the owners of the blocks whose corner it is.
	owners [][]wire.Rank
}

func newBlocks[T Number](r *Round, length int) blocks[T] {
	ranks, self := r.Ranks(), int(r.Rank())
	columns := int(route.NewTopology(ranks, r.r.Settings.Topology == control.Grid).Columns)
	// A corner is in the owner's column, unless its row is too short for that.
	corner := func(row, owner int) int { return row + owner%columns%min(columns, ranks-row) }
	first := self - self%columns
	b := blocks[T]{r: r, length: length, row: ranksBetween(first, min(first+columns, ranks))}
	for row := 0; row < ranks; row += columns {
		b.corners = append(b.corners, wire.Rank(corner(row, self)))
	}
	b.owners = make([][]wire.Rank, len(b.row))
	for owner := range ranks {
		i := corner(first, owner) - first
		b.owners[i] = append(b.owners[i], wire.Rank(owner))
	}
	return b
}

// served returns the owners of the blocks whose corner this rank is.
func (b blocks[T]) served() []wire.Rank { return b.owners[b.r.Rank()-Rank(b.row[0])] }

// of returns some ranks' blocks of an array, as its own memory.
func (b blocks[T]) of(array []T, owners ...wire.Rank) (blocks net.Buffers) {
	for _, owner := range owners {
		blocks = append(blocks, bytesOf(array[b.start(owner):b.start(owner+1)]))
	}
	return blocks
}

func (b blocks[T]) start(owner wire.Rank) int { return int(owner) * b.length / b.r.Ranks() }

func (b blocks[T]) size(owners ...wire.Rank) (elements int) {
	for _, owner := range owners {
		elements += b.start(owner+1) - b.start(owner)
	}
	return elements
}

func (b blocks[T]) reduceScatter(ctx context.Context, array []T, combine func(a, b T) T) ([]T, error) {
	var toCorners, toOwners []net.Buffers
	for _, owners := range b.owners {
		toCorners = append(toCorners, b.of(array, owners...))
	}
	combined, err := b.swapAndFold(ctx, b.row, toCorners, b.row, b.size(b.served()...), combine)
	if err != nil {
		return nil, err
	}
	for _, owner := range b.served() {
		toOwners, combined = append(toOwners, net.Buffers{bytesOf(combined[:b.size(owner)])}), combined[b.size(owner):]
	}
	return b.swapAndFold(ctx, b.served(), toOwners, b.corners, b.size(wire.Rank(b.r.Rank())), combine)
}

// swapAndFold receives so many elements from each of from, and combines them in that order.
func (b blocks[T]) swapAndFold(ctx context.Context, to []wire.Rank, parts []net.Buffers, from []wire.Rank, size int, combine func(a, b T) T) ([]T, error) {
	copies, places := make([][]T, len(from)), make([]net.Buffers, len(from))
	for i := range from {
		copies[i] = make([]T, size)
		places[i] = net.Buffers{bytesOf(copies[i])}
	}
	if err := b.pairwise(ctx, to, parts, from, filling(places)); err != nil {
		return nil, err
	}
	return fold(combine, copies...), nil
}

// allGather returns the whole array, given this rank's block.
func (b blocks[T]) allGather(ctx context.Context, own []T) ([]T, error) {
	array := make([]T, b.length)
	var toCorners, fromOwners []net.Buffers
	for range b.corners {
		toCorners = append(toCorners, net.Buffers{bytesOf(own)})
	}
	for _, owner := range b.served() {
		fromOwners = append(fromOwners, b.of(array, owner))
	}
	if err := b.r.swap(ctx, b.corners, toCorners, b.served(), filling(fromOwners)); err != nil {
		return nil, err
	}
	toRow, fromRow := make([]net.Buffers, len(b.row)), make([]net.Buffers, len(b.row))
	for i, rank := range b.row {
		if Rank(rank) != b.r.Rank() {
			toRow[i], fromRow[i] = b.of(array, b.served()...), b.of(array, b.owners[i]...)
		}
	}
	return array, b.pairwise(ctx, b.row, toRow, b.row, filling(fromRow))
}

// pairwise is Round.swap with one peer at a time, if that is within the row.
func (b blocks[T]) pairwise(ctx context.Context, to []wire.Rank, parts []net.Buffers, from []wire.Rank, take func(int, []byte)) error {
	if &to[0] != &b.row[0] {
		return b.r.swap(ctx, to, parts, from, take)
	}
	n, self := len(to), int(b.r.Rank())-int(to[0])
	for step := range n {
		i, j := (self+step)%n, (self+n-step)%n
		if err := b.r.swap(ctx, to[i:i+1], parts[i:i+1], from[j:j+1], func(_ int, batch []byte) { take(j, batch) }); err != nil {
			return err
		}
	}
	return nil
}

// filling returns a receive function for Round.swap that fills each sender's places in turn.
func filling(places []net.Buffers) func(i int, batch []byte) {
	return func(i int, batch []byte) {
		for len(batch) > 0 {
			n := copy(places[i][0], batch)
			if batch, places[i][0] = batch[n:], places[i][0][n:]; len(places[i][0]) == 0 {
				places[i] = places[i][1:]
			}
		}
	}
}

// fold combines arrays in order, into the first.
func fold[T Number](combine func(a, b T) T, arrays ...[]T) []T {
	result := arrays[0]
	for _, array := range arrays[1:] {
		for i := range result {
			result[i] = combine(result[i], array[i])
		}
	}
	return result
}

// bytesOf returns an array's own memory. All workers run one executable, so they agree on the order of bytes.
func bytesOf[T Number](array []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(array))), len(array)*int(unsafe.Sizeof(T(0))))
}

// numbersOf returns a copy, since data may not be aligned.
func numbersOf[T Number](data []byte) []T {
	array := make([]T, len(data)/int(unsafe.Sizeof(T(0))))
	copy(bytesOf(array), data)
	return array
}
