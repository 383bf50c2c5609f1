package hive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
)

// A Stream is one goroutine's way into a Writer. It keeps the order of each partition's rows.
//
// It encodes one partition's row group at a time, so its memory does not grow with their number.
// Rows of the others wait as they are, until a whole batch is of theirs or there is no more room.
type Stream struct {
	// Wait, if not nil, holds each row group back until it is due.
	Wait func() error

	writer  *Writer
	encoder *parquet.RowGroupWriter
	current *queue            // whose rows are being encoded
	queues  map[string]*queue // by their partition's values
	waiting []*queue          // those that have rows
	held    int               // by those
	mixed   bool              // more than two partitions have waited at once

	key     []byte
	leaves  []int // of the files' schema
	stored  columnar.Batch
	touched []*queue
}

// A queue is the rows of one partition that wait.
type queue struct {
	partition *partition
	rows      *columnar.Batch // or nil
	size      int
	chosen    []int32 // of the batch in hand
}

// NewStream is goroutine-safe.
func (w *Writer) NewStream() *Stream {
	return &Stream{writer: w, queues: map[string]*queue{}, leaves: w.layout.schema.LeavesOf(w.layout.InFiles)}
}

// Write takes rows with all of the layout's columns, and keeps no reference to b.
func (s *Stream) Write(b *columnar.Batch) error {
	if !s.writer.options.Copy {
		s.writer.round.Produce(int64(b.Rows()))
	}
	s.writer.taken.Add(int64(b.Rows()))
	s.stored.Columns = s.stored.Columns[:0]
	for _, leaf := range s.leaves {
		s.stored.Columns = append(s.stored.Columns, b.Columns[leaf])
	}
	s.touched = s.touched[:0]
	for from, rows := 0, b.Rows(); from < rows; {
		q, err := s.queueOf(b, from)
		if err != nil {
			return err
		}
		to := s.endOfRun(b, from)
		if to-from == rows {
			return s.writeWhole(q)
		}
		if len(q.chosen) == 0 {
			s.touched = append(s.touched, q)
		}
		for ; from < to; from++ {
			q.chosen = append(q.chosen, int32(from))
		}
	}
	for _, q := range s.touched {
		s.enqueue(q)
	}
	s.mixed = s.mixed || len(s.waiting) > 2
	// A batch grows by doubling, so it may take twice its size.
	for o := &s.writer.options; s.held > o.Room/4/o.Streams; {
		if err := s.turnTo(slices.MaxFunc(s.waiting, func(a, b *queue) int { return a.size - b.size })); err != nil {
			return err
		}
	}
	return nil
}

// writeWhole takes a batch that is all of one partition.
func (s *Stream) writeWhole(q *queue) error {
	for !s.mixed && len(s.waiting) > 0 { // In a sorted table those rows are the last of their partition.
		if err := s.turnTo(s.waiting[0]); err != nil {
			return err
		}
	}
	if err := s.turnTo(q); err != nil {
		return err
	}
	return s.encode(&s.stored)
}

func (s *Stream) encode(b *columnar.Batch) error {
	err := s.encoder.Write(b)
	if errors.Is(err, parquet.ErrLargeCell) {
		return lockstep.Fatal(fmt.Errorf("the output's %w", err))
	}
	return err
}

func (s *Stream) queueOf(b *columnar.Batch, row int) (*queue, error) {
	layout := s.writer.layout
	s.key = s.key[:0]
	for _, field := range layout.InPath {
		if c := &b.Columns[layout.schema.Fields[field].First]; c.Null(row) {
			s.key = append(s.key, 0)
		} else {
			s.key = append(binary.AppendUvarint(s.key, uint64(1+len(c.Bytes(row)))), c.Bytes(row)...)
		}
	}
	if q := s.queues[string(s.key)]; q != nil {
		return q, nil
	}
	p, err := s.writer.partitionOf(b, row)
	if err != nil {
		return nil, err
	}
	q := &queue{partition: p}
	s.queues[string(s.key)] = q
	return q, nil
}

// endOfRun returns the first row after from that is of another partition.
func (s *Stream) endOfRun(b *columnar.Batch, from int) int {
	layout := s.writer.layout
	if len(layout.InPath) == 0 {
		return b.Rows()
	}
	for row, rows := from+1, b.Rows(); row < rows; row++ {
		for _, field := range layout.InPath {
			c := &b.Columns[layout.schema.Fields[field].First]
			sameEntry := c.Dictionary != nil && c.Indexes[row] == c.Indexes[from]
			if c.Null(row) != c.Null(from) || !sameEntry && !bytes.Equal(c.Bytes(row), c.Bytes(from)) {
				return row
			}
		}
	}
	return b.Rows()
}

// enqueue copies a queue's chosen rows.
func (s *Stream) enqueue(q *queue) {
	// So much does a column take with no rows in it.
	const columnBytes = 200
	if q.rows == nil {
		q.rows, s.waiting = columnar.NewBatch(s.writer.layout.Stored), append(s.waiting, q)
	}
	q.rows.Gather(&s.stored, q.chosen)
	q.rows.Flatten() // The dictionaries are the caller's.
	s.held -= q.size
	q.size, q.chosen = q.rows.Size()+columnBytes*len(s.leaves), q.chosen[:0]
	s.held += q.size
}

// turnTo makes a partition the current one, and encodes its rows that have waited.
func (s *Stream) turnTo(q *queue) error {
	if s.encoder == nil {
		w, err := s.writer.encoder()
		if err != nil {
			return err
		}
		s.encoder = w.NewRowGroupWriter()
		s.encoder.Deliver = s.deliver
	}
	if q != s.current {
		if err := s.drain(s.current); err != nil {
			return err
		}
		if err := s.encoder.Flush(); err != nil {
			return err
		}
		s.current = q
	}
	return s.drain(q)
}

// drain encodes the rows of the current partition that have waited, if there are any.
func (s *Stream) drain(q *queue) error {
	if q == nil || q.rows == nil {
		return nil
	}
	rows := q.rows
	s.waiting = slices.DeleteFunc(s.waiting, func(other *queue) bool { return other == q })
	s.held, q.rows, q.size, q.chosen = s.held-q.size, nil, 0, nil
	return s.encode(rows)
}

func (s *Stream) deliver(put func(*parquet.Writer) error) error {
	if s.Wait != nil {
		if err := s.Wait(); err != nil {
			return err
		}
	}
	return s.writer.add(s.current.partition, !s.mixed, put)
}

// BetweenGroups reports whether the next rows begin a row group.
func (s *Stream) BetweenGroups() bool { return s.encoder == nil || s.encoder.Rows() == 0 }

// EndGroup ends the row group that is being encoded. Rows that wait go on waiting.
func (s *Stream) EndGroup() error {
	if s.encoder == nil {
		return nil
	}
	return s.encoder.Flush()
}

// Flush passes all rows on to the Writer.
func (s *Stream) Flush() error {
	for len(s.waiting) > 0 {
		if err := s.turnTo(s.waiting[0]); err != nil {
			return err
		}
	}
	return s.EndGroup()
}
