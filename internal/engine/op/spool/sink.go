// Package spool passes rows from one step of a query to later ones, through the store.
//
// A rank writes one scratch object for each seal, however many parts the spool has.
// Each part is a listing.Section of it, and a later step scans the sections of one part, from all ranks, as a table. See journal/spools.md.
package spool

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/op/write"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

const (
	// mostGroupBytes lets a later step divide a few megabytes among its ranks without cutting a row group.
	mostGroupBytes = 2 * plan.MiB
	// leastRoomPart of a worker's memory is for dividing rows, whatever the plan gives. Less would make row groups of a few rows.
	leastRoomPart = 16
	// Goroutines take turns at one divider unless each can have leastPartRoom for every part, since each row group costs its reader a request.
	leastPartRoom = 512 * plan.KiB
	// A seal gives each further part one more row group, for which a reader waits about requestTime. So it must follow as much work.
	requestTime = 20 * time.Millisecond
)

// A Sink is a plan.Spool as an op.Sink. It must be ended or discarded.
type Sink struct {
	objects   *objects
	ordered   bool
	want      op.Want
	consumers []op.Consumer
	// flushes pass on the rows that the encoders or the dividers hold.
	flushes []func() error

	// origin is the position that the source's unit 0 would have. next is where the last morsel ended, if any has begun.
	origin, next int64
	begun        bool

	sealedAt time.Time
	err      error // of a Seal
}

// New returns a Sink for rows of some schema, which lasts as long as ctx. seed is the query's.
// o.Room is for dividing the rows into parts.
func New(ctx context.Context, r *lockstep.Round, p *plan.Spool, seed uint64, schema *columnar.Schema, o write.Options) (*Sink, error) {
	parts, streams, room := max(p.Parts, 1), max(o.Streams, 1), max(o.Room, int(r.Memory()/leastRoomPart))
	lanes, options := streams, parquet.WriteOptions{Codec: cmp.Or(p.Codec, parquet.Snappy), GroupBytes: mostGroupBytes}
	if o.GroupBytes > 0 {
		options.GroupBytes = min(o.GroupBytes, mostGroupBytes)
	}
	if parts > 1 {
		if p.Ordered {
			streams = 1
		}
		lanes = min(max(room/parts/leastPartRoom, 1), streams)
	}
	s := &Sink{ordered: p.Ordered, origin: o.Position}
	s.objects = &objects{begin: func() *lockstep.ScratchWriter { return r.Scratch(ctx) }, schema: schema, options: options, mostIndex: room / 8, open: make([]*section, parts)}
	s.want = op.Want{Last: true, GroupBytes: options.GroupBytes, Progress: o.Progress}
	var writes []func(*columnar.Batch) error
	for i := range streams {
		c := op.Consumer{Take: stream.WithoutRejected(func(b *columnar.Batch) error { return writes[i%lanes](b) })}
		if i < lanes {
			e, err := s.objects.newEncoder()
			if err != nil {
				return nil, err
			}
			add, flush := e.Write, e.Flush
			if parts > 1 {
				d, err := newDivider(p, seed, schema, room/lanes, e)
				if err != nil {
					return nil, err
				}
				add, flush = d.add, d.flush
			} else if p.Ordered {
				c.Begin, c.End, c.Done = e.begin, e.end, e.Flush
			}
			writes, s.flushes = append(writes, add), append(s.flushes, flush)
		}
		s.consumers = append(s.consumers, c)
	}
	return s, nil
}

// Take encodes a morsel's rows. After an error the Sink must be discarded.
func (s *Sink) Take(ctx context.Context, at split.PositionSpan, in op.Rows) error {
	if s.err != nil {
		return s.err
	}
	if !s.begun || s.ordered && at.From != s.next { // Other ranks' rows belong between them.
		if err := s.flush(); err != nil {
			return err
		}
		s.objects.moveTo(s.origin + at.From)
	}
	s.begun, s.next = true, at.To
	return in.Read(ctx, s.want, s.consumers...)
}

func (s *Sink) flush() error {
	var all errgroup.Group
	for _, flush := range s.flushes {
		all.Go(flush)
	}
	return all.Wait()
}

// Flush starts to send what is encoded, if that is worth a request. It is for when the next morsel is not ready.
func (s *Sink) Flush() {
	if s.objects.out != nil {
		s.objects.out.Flush()
	}
}

// CanSeal reports whether a seal would save more than it costs the readers. The first always does, since it lets the round count something.
func (s *Sink) CanSeal() bool {
	return time.Since(s.sealedAt) >= time.Duration(len(s.objects.open)-1)*requestTime
}

// Seal is for the time between two Takes. Once all rows so far are durable it calls then: from another goroutine, in the
// order of the Seals, and before End or Discard returns. If it fails, so does all that follows.
func (s *Sink) Seal(then func(Prefix)) {
	if s.err == nil {
		s.err = s.flush()
	}
	if s.err == nil {
		s.sealedAt, s.err = time.Now(), s.objects.end(then)
	}
}

// End is the last Seal, and waits for it.
func (s *Sink) End(then func(Prefix)) error {
	s.Seal(then)
	s.consumers, s.flushes = nil, nil
	_, err := s.objects.last.wait()
	return cmp.Or(s.err, err)
}

// Discard gives up the rows that are not sealed, also after an End that failed. It waits for the others until the Sink's context ends.
func (s *Sink) Discard() {
	if s.objects.out != nil {
		s.objects.out.Discard()
	}
	s.consumers, s.flushes = nil, nil
	_, _ = s.objects.last.wait()
}
