// Package write ends a stage in the job's output.
package write

import (
	"context"

	"lockstep"
	"lockstep/internal/data/annotation"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/hive"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/op"
	"lockstep/internal/engine/op/stream"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/split"
)

// Options are what a Sink needs beside its plan.
type Options struct {
	// Position is added to that of a morsel, to say where its files belong if they are Ordered.
	Position int64
	// Streams is how many goroutines read and encode. Each holds a row group of GroupBytes.
	Streams, GroupBytes int
	// Room is the bytes for the rows and the files of a partitioned output.
	Room int
	// Seals and Copy are as in hive.Options.
	Seals, Copy bool
	// Progress is as in op.Want.
	Progress func(rows int64)
}

// A Sink is a plan.Write as an op.Sink: a file, or one for each directory. It must be committed or discarded.
type Sink struct {
	files     *hive.Writer
	want      op.Want
	consumers []op.Consumer
	shared    *hive.Stream // see lane
	// position is that of the Options, or negative if there is no order. The open files go on at next.
	position, next int64
}

// New returns a Sink for rows of some schema, which lasts as long as ctx. A file is begun only when there is a row for it.
func New(ctx context.Context, r *lockstep.Round, w *plan.Write, schema *columnar.Schema, o Options) (*Sink, error) {
	into, err := newTarget(schema, w.Into)
	if err != nil {
		return nil, err
	}
	layout, err := hive.NewLayout(into.schema, w.PartitionBy)
	if err != nil {
		return nil, err
	}
	if !w.Ordered {
		o.Position = -1
	}
	named := func(fields []int) map[string]bool {
		names := map[string]bool{}
		for _, field := range fields {
			names[into.name(field)] = true
		}
		return names
	}
	metadata := w.Metadata
	if w.Into == "" { // A table's log has the types of its partitions.
		metadata = layout.Recorded(metadata)
	}
	s := &Sink{position: o.Position, files: hive.NewWriter(ctx, r, layout, hive.Options{
		Position: o.Position, Room: o.Room, Streams: o.Streams, MaySort: w.MaySort, Sorted: w.Ordered && !w.MaySort, Seals: o.Seals, Copy: o.Copy,
		// Some readers of a table know only the encodings that its own writers use.
		WriteOptions: parquet.WriteOptions{Codec: w.Codec, Basic: w.Into != "", Plain: w.Plain, Unique: named(w.Unique), Repeated: named(w.Repeated), GroupBytes: o.GroupBytes, Entries: annotation.Enums(metadata), Metadata: metadata, FooterChecksum: true},
	})}
	s.want = op.Want{Last: true, Regroup: w.Regroup, GroupBytes: o.GroupBytes, Progress: o.Progress}
	s.shared = s.files.NewStream()
	for range o.Streams {
		one := &lane{Stream: s.shared, shared: s.shared, schema: into.schema, room: o.GroupBytes / partOfGroup}
		if o.Streams > 1 {
			one.Stream = s.files.NewStream()
		}
		c := op.Consumer{Take: stream.WithoutRejected(unrounded(w.Unrounded, into.fitting(one.write))), Done: one.Flush, Groups: one.Stream}
		if w.Ordered {
			c.Begin, c.End = one.begin, one.end
		}
		s.consumers = append(s.consumers, c)
	}
	return s, nil
}

// Prepare is as a hive.Writer's, for the morsel that will be taken first.
func (s *Sink) Prepare(first split.PositionSpan) error {
	if s.position < 0 {
		return s.files.Prepare(s.position)
	}
	return s.files.Prepare(s.position + first.From)
}

// Take encodes a morsel's rows. After an error the Sink must be discarded.
func (s *Sink) Take(ctx context.Context, at split.PositionSpan, in op.Rows) error {
	if s.position >= 0 && at.Rows() > 0 {
		if at.From != s.next { // Another rank's files may come between.
			s.files.MoveTo(s.position + at.From)
		}
		s.next = at.To
	}
	if err := in.Read(ctx, s.want, s.consumers...); err != nil {
		return err
	}
	return s.shared.Flush()
}

// CanSeal is as a hive.Writer's, like the next three. They are for the time between two Takes.
func (s *Sink) CanSeal() bool { return s.files.CanSeal() }

// Seal tells the coordinator of all rows so far, once they are durable.
func (s *Sink) Seal(note []byte) <-chan error { return s.files.Seal(note) }

// End is Seal, and ends the files.
func (s *Sink) End(note []byte) <-chan error { return s.files.End(note) }

// Rows returns how many it has written.
func (s *Sink) Rows() int64 { return s.files.Rows() }

// WriteEmpty writes the file that gives an empty result its schema.
func (s *Sink) WriteEmpty() error { return s.files.WriteEmpty() }

// Commit returns the files' rows once all are durable.
func (s *Sink) Commit() (rows int64, err error) { return s.files.Commit() }

// Discard gives up all files, also after a Commit that failed.
func (s *Sink) Discard() { s.files.Discard() }
