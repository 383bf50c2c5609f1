package exec

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/engine/index"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/skew"
	"lockstep/join/internal/spec"
)

// answerSchema is that of the rows that an owner sends back: the build columns
// that the output has, and the position of the row's key among those asked for.
// A semi or anti join needs only the position, and only once for each key.
func (s *step) answerSchema() *columnar.Schema {
	position := columnar.Flat(columnar.Spec{Name: "position", Kind: columnar.Int, Width: 4})
	if !s.Job.How.Pairs() {
		return position
	}
	return s.columns.held.Concat(position)
}

// An owner is a rank's other part in a lookup: it answers the requests for its partition.
type owner struct {
	*step
	// requests has, by rank, what that rank asks for in this wave.
	requests []request
}

// A request is one rank's keys.
type request struct {
	messages [][]byte
	keys     int
	complete bool
	checksum uint32
}

// receive takes a wave's requests. Owners are asked for as many keys as a rank has, unless a key
// of megabytes is in the shares of many ranks. If they do not fit, it answers none.
func (o *owner) receive(ctx context.Context, in *lockstep.Receiver) error {
	o.requests = make([]request, o.round.Ranks())
	var held int64
	err := lockstep.EachBatch(func(from lockstep.Rank, data []byte) error {
		message, keys, err := cutNumber(data)
		held += int64(len(data))
		if held > lockstep.ProgramMemory(o.round.Memory())/2 {
			o.requests, o.result.Swamped = make([]request, o.round.Ranks()), true
			return err
		}
		o.requests[from] = request{append(o.requests[from].messages, bytes.Clone(message)), keys, keys != noNumber, addToChecksum(o.requests[from].checksum, data)}
		return err
	})(ctx, in)
	for rank := range lockstep.Rank(o.round.Ranks()) {
		if !o.requests[rank].complete && (o.Askers == nil || slices.Contains(o.Askers, rank)) {
			o.result.Unheard.Add(rank)
		}
	}
	return err
}

// answer answers the requests that are complete.
func (o *owner) answer(ctx context.Context, out *lockstep.Sender) error {
	if o.result.Overflow.Any() {
		return nil
	}
	const most = 2 // fill a link, and leave cores for the answers that come in
	var next atomic.Int32
	var refused atomic.Bool
	defer func() { o.result.Refused = o.result.Refused || refused.Load() }()
	running, ctx := errgroup.WithContext(ctx)
	for range min(o.matchers(), most) {
		a := &answerer{step: o.step, out: out, refused: &refused, batch: columnar.NewBatch(o.answerSchema())}
		running.Go(func() error {
			for i := int(next.Add(1)) - 1; i < o.round.Ranks(); i = int(next.Add(1)) - 1 {
				to := rotation(o.round, i)
				if err := a.answer(ctx, to, o.requests[to]); err != nil {
					return err
				}
				o.requests[to] = request{}
			}
			return nil
		})
	}
	return running.Wait()
}

// An answerer is one goroutine that answers whole ranks, one after another. What
// a rank gets depends on its request and the partition alone, so that a
// replacement sends the same.
type answerer struct {
	*step
	out     *lockstep.Sender
	refused *atomic.Bool

	wanted, bare     key.Keys
	numbers          []int32
	pairs            index.Pairs
	found, positions []int32 // of the answers that are not yet sent
	size             int
	batch            *columnar.Batch
	packer           columnar.Packer
	sent             int    // to this rank
	checksum         uint32 // of its request
}

func (a *answerer) answer(ctx context.Context, to lockstep.Rank, r request) error {
	if !r.complete {
		return nil
	}
	p, format, position := a.partition, a.tables[skew.Build].Format, int32(0)
	refused := false
	a.sent, a.checksum = 0, r.checksum
	for _, message := range r.messages {
		body, err := cutKeys(message, format, &a.bare)
		if err == nil {
			err = format.Unmarshal(body, &a.wanted)
		}
		if err != nil {
			return fmt.Errorf("reading rank %d's request: %w", to, err)
		}
		p.matched.Set(p.keys.Find(a.numbers[:0], &a.bare)...)
		a.numbers = p.keys.Find(a.numbers[:0], &a.wanted)
		p.matched.Set(a.numbers...)
		switch {
		case !a.Job.How.Pairs():
			err = a.confirm(ctx, to, position)
		case refused || p.anyExceeds(a.numbers, int(a.Sizes.LargestWave())):
			// The rank could not hold the answer, however small its wave. Its other keys still set their flags.
			refused = true
		default:
			err = p.groups.Match(a.numbers, spec.ChunkRows, &a.pairs, func(found index.Pairs) error { return a.add(ctx, to, found, position) })
		}
		if err != nil {
			return err
		}
		position += int32(len(a.numbers))
	}
	if int(position) != r.keys {
		return lockstep.Fatal(fmt.Errorf("%d keys were sent by rank %d, but %d were received", r.keys, to, position))
	}
	if refused {
		a.found, a.positions, a.size = a.found[:0], a.positions[:0], 0
		a.refused.Store(true)
		return nil
	}
	return a.flush(ctx, to, true)
}

// add answers the keys of a request that begins at a position.
func (a *answerer) add(ctx context.Context, to lockstep.Rank, found index.Pairs, position int32) error {
	// Measuring a row waits for memory, so it is done only if rows differ much in size.
	p := a.partition
	size := p.rows.Size()/max(p.rows.Rows(), 1) + 1
	measure := p.widest > 4*size
	for i, row := range found.Rows {
		if measure {
			size = p.rows.RowSize(int(row))
		}
		a.found, a.positions, a.size = append(a.found, row), append(a.positions, position+found.Places[i]), a.size+size
		if a.size >= a.Sizes.Message {
			if err := a.flush(ctx, to, false); err != nil {
				return err
			}
		}
	}
	return nil
}

// confirm answers the keys of a request that begins at a position with only whether they exist.
func (a *answerer) confirm(ctx context.Context, to lockstep.Rank, position int32) error {
	for place, number := range a.numbers {
		if number != index.None {
			a.positions = append(a.positions, position+int32(place))
		}
	}
	if 4*len(a.positions) < a.Sizes.Message {
		return nil
	}
	return a.flush(ctx, to, false)
}

func (a *answerer) flush(ctx context.Context, to lockstep.Rank, last bool) error {
	if len(a.positions) == 0 {
		return send(ctx, a.out, to, a.withTrailer(nil, last), last)
	}
	a.batch.Reset()
	a.partition.rows.Gather(a.batch.Columns, a.found)
	for _, position := range a.positions {
		columnar.AppendValue(&a.batch.Columns[len(a.batch.Columns)-1], position)
	}
	a.sent += len(a.positions)
	a.found, a.positions, a.size = a.found[:0], a.positions[:0], 0
	frame := a.packer.Frame(a.batch, a.Sizes.Compress && to != a.round.Rank())
	return send(ctx, a.out, to, a.withTrailer(frame, last), last)
}

func (a *answerer) withTrailer(frame []byte, last bool) []byte {
	return appendNumber(appendNumber(frame, int(a.checksum), last), a.sent, last)
}
