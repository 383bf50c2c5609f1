package spool

import (
	"cmp"
	"io"
	"sync"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/table"
	"lockstep/internal/engine/op"
)

// These are the formats. Numbers are varints, and a text comes after its length.
//
//	object:     row groups, tail
//	tail:       the index of each section, directory
//	directory:  for each section its part, position, rows, bytes in memory, bytes stored, and the length of its index
//	where:      for each object its key, its hash, its tail if that is short, its size, and the offsets of its tail, directory and end

// A location is what a where says of one object.
type location struct {
	lockstep.Scratch
	tailAt, directoryAt, end int64
	tail                     []byte
}

func (l *location) appendTo(where []byte) []byte {
	for _, text := range []string{l.Key, l.Hash, string(l.tail)} {
		where = append(mem.AppendNumbers(where, int64(len(text))), text...)
	}
	return mem.AppendNumbers(where, l.Size, l.tailAt, l.directoryAt, l.end)
}

func takeLocation(where *mem.Cursor) (l location) {
	text := func() []byte { return where.Take(int(where.Number())) }
	l.Key, l.Hash, l.tail = string(text()), string(text()), text()
	l.Size, l.tailAt, l.directoryAt, l.end = where.Number(), where.Number(), where.Number(), where.Number()
	return l
}

// An entry is what a directory says of one section.
type entry struct {
	part, position int64
	Size
	indexBytes int64
}

func (e entry) appendTo(directory []byte) []byte {
	return mem.AppendNumbers(directory, e.part, e.position, e.Rows, e.Bytes, e.Stored, e.indexBytes)
}

func takeEntry(directory *mem.Cursor) entry {
	n := directory.Number
	return entry{n(), n(), Size{n(), n(), n()}, n()}
}

// objects takes a Sink's row groups. An object ends at a seal, or if its indexes, which wait in memory, pass mostIndex bytes.
type objects struct {
	begin     func() *lockstep.ScratchWriter
	schema    *columnar.Schema
	options   parquet.WriteOptions
	mostIndex int

	mu       sync.Mutex // for the rest, while a morsel is taken
	position int64
	// These are of the object that is being written. open has, by part, the section that is at position.
	out            *lockstep.ScratchWriter
	written        int64
	indexBytes     int
	sections, open []*section
	// last is the latest that has ended, and earlier the one before. No others are still on their way.
	earlier, last *ending
}

// A Prefix is the rows that a Sink has had up to some time. Where is for plan.Done, and nil if there are none.
type Prefix struct {
	Rows  int64
	Where []byte
}

// An ending is an object on its way to the store. Once done is closed, the rest is about it and all before it.
type ending struct {
	done chan struct{}
	Prefix
	err error
}

// wait returns at once if e is nil.
func (e *ending) wait() (Prefix, error) {
	if e == nil {
		return Prefix{}, nil
	}
	<-e.done
	return e.Prefix, e.err
}

// A section is the rows of one part, at one position, in one object.
type section struct {
	of             *objects
	part, position int64
	file           *parquet.Writer
	extents        []table.Extent
}

func (s *section) Write(p []byte) (int, error) {
	o := s.of
	if n := len(s.extents); n == 0 || s.extents[n-1].Offset+s.extents[n-1].Bytes != o.written {
		s.extents = append(s.extents, table.Extent{Offset: o.written})
	}
	s.extents[len(s.extents)-1].Bytes += int64(len(p))
	o.written += int64(len(p))
	return o.out.Write(p)
}

// moveTo gives the rows that follow sections of their own.
func (o *objects) moveTo(position int64) {
	o.position = position
	clear(o.open)
}

// add has put write a row group to the file of some part. Goroutines may call it at once.
func (o *objects) add(part int, put func(*parquet.Writer) error) (err error) {
	const extentBytes = 16
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.out == nil {
		o.out = o.begin()
	}
	s := o.open[part]
	if s == nil {
		s = &section{of: o, part: int64(part), position: o.position}
		if s.file, err = parquet.NewBareWriter(s, o.schema, o.options); err != nil {
			return err
		}
		o.open[part], o.sections = s, append(o.sections, s)
	}
	before := len(s.file.Index())
	if err := put(s.file); err != nil {
		return err
	}
	if o.indexBytes += len(s.file.Index()) - before + extentBytes; o.indexBytes > o.mostIndex {
		return o.end(func(Prefix) {})
	}
	return nil
}

// end sends the object that is being written, if there is one, and does not wait for it. then is called once all rows so far are durable.
func (o *objects) end(then func(Prefix)) error {
	if _, err := o.earlier.wait(); err != nil {
		return err
	}
	l, tail, rows := o.tail()
	out, before, e := o.out, o.last, &ending{done: make(chan struct{})}
	o.earlier, o.last, o.out, o.written, o.indexBytes, o.sections = before, e, nil, 0, 0, nil
	clear(o.open)
	go func() {
		defer close(e.done)
		var err error
		if out != nil {
			_, _ = out.Write(tail) // Commit has its error too.
			l.Scratch, err = out.Commit()
		}
		e.Prefix, e.err = before.wait()
		if e.err = cmp.Or(e.err, err); e.err != nil {
			return
		}
		if out != nil {
			e.Prefix = Prefix{e.Rows + rows, l.appendTo(e.Where)}
		}
		then(e.Prefix)
	}()
	return nil
}

// tail returns that of the object that is being written, with its place and its rows.
func (o *objects) tail() (l location, tail []byte, allRows int64) {
	var directory []byte
	for _, s := range o.sections {
		index := table.SectionIndex(s.extents, s.file)
		rows, stored := s.file.Written()
		directory = entry{s.part, s.position, Size{rows, s.file.Size(), stored}, int64(len(index))}.appendTo(directory)
		tail, allRows = append(tail, index...), allRows+rows
	}
	l = location{tailAt: o.written, directoryAt: o.written + int64(len(tail)), end: o.written + int64(len(tail)+len(directory))}
	if tail = append(tail, directory...); len(tail) <= table.ShortIndex {
		l.tail = tail
	}
	return l, tail, allRows
}

// An encoder makes row groups for one part at a time.
type encoder struct {
	*parquet.RowGroupWriter
	part int
	// wait, if not nil, returns when it is the turn of its rows.
	wait func() error
}

func (o *objects) newEncoder() (*encoder, error) {
	model, err := parquet.NewBareWriter(io.Discard, o.schema, o.options)
	if err != nil {
		return nil, err
	}
	e := &encoder{RowGroupWriter: model.NewRowGroupWriter()}
	e.Deliver = func(put func(*parquet.Writer) error) error {
		if e.wait != nil {
			if err := e.wait(); err != nil {
				return err
			}
		}
		return o.add(e.part, put)
	}
	return e, nil
}

func (e *encoder) begin(p op.Part) error {
	e.wait = p.Wait
	return nil
}

func (e *encoder) end() error {
	defer func() { e.wait = nil }()
	return e.Flush()
}
