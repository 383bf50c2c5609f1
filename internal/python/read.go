package python

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/share"
	"lockstep/store"
)

// The worker reads a table for r.read, and hands its rows on as small Parquet files with no compression.
// So pyarrow alone decides which of its types each column has, as it would for the table's own files.
// journal/programs-read-through-lockstep.md compares other ways.

// declaredInputs returns what a program's comments name, given the files of each. Any of them may be no table.
func declaredInputs(declared []string, files [][]store.Object) (inputs []share.Input, _ error) {
	for i, name := range declared {
		source, err := listing.Named(name)
		if err != nil {
			return nil, err
		}
		inputs = append(inputs, share.Input{Name: name, Source: source, Pinned: files[i], CountsInt96: true})
	}
	return inputs, nil
}

// readers are those that a step has opened, by their numbers. The zero value is ready.
type readers struct {
	open    map[int64]*reader
	opened  int64
	running sync.WaitGroup
}

// A reader makes each file while Python works on the one before.
type reader struct {
	*share.Reader
	metadata map[string]string

	// These are set when the first file is asked for.
	stop  context.CancelFunc
	files chan []byte
	err   error // set before files is closed
}

// start is given a query, its URL, and the readers that Python has dropped. It answers with
// the new reader's number, a file with no rows and the columns whose INT96 is in microseconds, or with what is wrong with the query.
func (rs *readers) start(ctx context.Context, r *lockstep.Round, call message) (message, error) {
	var query share.Query
	var dropped []int64
	if err := errors.Join(json.Unmarshal(call.parts[0], &query), json.Unmarshal(call.parts[2], &dropped)); err != nil {
		return message{}, lockstep.Fatal(err)
	}
	for _, number := range dropped {
		rs.drop(number)
	}
	query.URL = string(call.parts[1])
	source, err := share.Open(ctx, r, query)
	if errors.Is(err, share.ErrUndeclared) {
		err = fmt.Errorf("%w: add the comment `# lockstep-input: %s` to the program, in which {args} may stand for --args", err, query.URL)
	}
	if _, mistaken := errors.AsType[share.Mistake](err); mistaken {
		return message{name: "mistake", parts: [][]byte{[]byte(err.Error())}}, nil
	} else if err != nil {
		return message{}, err
	}
	opened := &reader{Reader: source}
	if opened.metadata, err = source.Metadata(); err != nil {
		return message{}, err
	}
	empty, err := opened.newFile(0).finish()
	if rs.opened++; rs.open == nil {
		rs.open = map[int64]*reader{}
	}
	rs.open[rs.opened] = opened
	inMicros, _ := json.Marshal(source.InMicros()) // They are plain numbers.
	return message{number: rs.opened, parts: [][]byte{empty, inMicros}}, err
}

// next answers with a reader's next file, or with nothing after the last.
func (rs *readers) next(ctx context.Context, number int64) (message, error) {
	r := rs.open[number]
	if r == nil {
		return message{name: "mistake", parts: [][]byte{[]byte("another process has finished with this reader")}}, nil
	}
	if r.files == nil {
		ctx, r.stop = context.WithCancel(ctx)
		r.files = make(chan []byte, 1)
		rs.running.Go(func() {
			defer close(r.files)
			r.err = r.run(ctx)
		})
	}
	if file, more := <-r.files; more {
		return answer(file), nil
	}
	rs.drop(number)
	return answer(), r.err
}

func (rs *readers) drop(number int64) {
	if r := rs.open[number]; r != nil && r.stop != nil {
		r.stop()
	}
	delete(rs.open, number)
}

// close returns once all readers have stopped.
func (rs *readers) close() {
	for number := range rs.open {
		rs.drop(number)
	}
	rs.running.Wait()
}

func (r *reader) run(ctx context.Context) error {
	file := r.newFile(0)
	send := func() error {
		data, err := file.finish()
		if err != nil {
			return err
		}
		file = r.newFile(len(data))
		select {
		case r.files <- data:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for batch, err := range r.Batches(ctx) {
		if err == nil {
			err = r.FitInt96(batch)
		}
		if err != nil {
			return err
		}
		if file.add(batch); file.size >= r.BatchBytes() {
			if err := send(); err != nil {
				return err
			}
		}
	}
	if file.size == 0 {
		return nil
	}
	return send()
}

// A smallFile is a Parquet file that is being written to memory.
type smallFile struct {
	data   *bytes.Buffer
	writer *parquet.Writer
	size   int // of its rows in a batch
	err    error
}

// newFile returns a file that has room for a little more than so many bytes.
func (r *reader) newFile(likely int) *smallFile {
	f := &smallFile{data: bytes.NewBuffer(make([]byte, 0, likely+likely/8))}
	f.writer, f.err = parquet.NewWriter(f.data, r.Schema, parquet.WriteOptions{Codec: parquet.Uncompressed, Plain: true, Metadata: r.metadata})
	return f
}

func (f *smallFile) add(b *columnar.Batch) {
	if f.size += max(b.Size(), b.Rows()); f.err == nil {
		f.err = f.writer.Write(b)
	}
}

func (f *smallFile) finish() ([]byte, error) {
	if f.err == nil {
		f.err = f.writer.Close()
	}
	return f.data.Bytes(), lockstep.Fatal(f.err)
}
