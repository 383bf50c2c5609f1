package hive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/columnar"
	"lockstep/internal/data/parquet"
)

// Options shape a Writer.
type Options struct {
	parquet.WriteOptions
	// Position is as for lockstep.Round.OutputAt.
	Position int64
	// Room is the bytes that it may hold beyond those of a Writer of one file. Half is for rows
	// that wait in its Streams, and half for what open files have yet to send.
	Room, Streams int
	// MaySort says that the caller can have the rows sorted by partition, if it gets ErrScattered.
	MaySort bool
	// Sorted says that the rows come from a sort, which may give one rank all the small partitions, and no other rank any.
	Sorted bool
	// Seals says that Seal will be called again and again.
	Seals bool
	// Copy says that another rank may write the same rows, so they do not count towards the job's MaxRows before they are kept.
	Copy bool
}

// ErrScattered says that rows of so many partitions come in no order that their files are too many.
var ErrScattered = errors.New("the rows would make too many small files")

// With MaySort, files may count for this share of the worker's memory, which leaves its sets their room. mostKept keeps their names within a checkpoint's message.
const shareOfFiles, mostKept = 4, 256 << 20

// A rank writes at most mostValues partitions in a round, which is ten years of days. Each may
// cost every rank a file, and all ranks together should not have over mostFiles.
const mostValues, mostFiles = 4096, 200_000

const (
	// A file keeps its first headBytes itself, since an upload takes that much however small it is.
	headBytes = 256 << 10
	// An upload holds a part of up to partBytes, and a footer chunkBytes for each column of each row group.
	partBytes, chunkBytes = 48 << 20, 600
	// A footer is held until its file ends, so a file ends before that would pass this share of the worker's memory.
	shareOfFooter = 16
	// A file's names are held until the round ends, and are then copied several times into the checkpoint's message.
	// So each file counts for fileBytes of the worker's memory, and nameCopies times its directory. About half of
	// fileBytes is used, which leaves the rest of the worker its room.
	fileBytes, nameCopies = 3 << 10, 8
	// A file of tailBytes is worth sending while the next is written.
	tailBytes = 1 << 20
	// endingAtOnce files wait for the store side by side.
	endingAtOnce = 16
)

// A Writer is the files of one rank in one round. They count all together, by Commit or as far as a seal goes, or not at all.
// Streams encode row groups, and it adds each to the open file of its partition.
type Writer struct {
	ctx     context.Context
	round   *lockstep.Round
	layout  *Layout
	options Options
	taken   atomic.Int64                    // rows, by the Streams
	encoder func() (*parquet.Writer, error) // of no file

	known sync.Mutex
	// partitions are by directory.
	partitions map[string]*partition

	mu     sync.Mutex
	files  []*file
	kept   int64 // for those: see fileBytes
	open   map[*partition]*file
	held   int   // by those
	last   *file // that was added to
	ending errgroup.Group
	// ready, if not nil, is an upload for the first file at readyAt.
	ready   *lockstep.File
	readyAt int64
}

type partition struct {
	directory string
	files     int
}

// NewWriter returns a Writer that lasts as long as ctx. A file is begun only when there is a row for it.
func NewWriter(ctx context.Context, r *lockstep.Round, l *Layout, o Options) *Writer {
	w := &Writer{ctx: ctx, round: r, layout: l, options: o, partitions: map[string]*partition{}, open: map[*partition]*file{}}
	w.encoder = sync.OnceValues(func() (*parquet.Writer, error) { return parquet.NewWriter(io.Discard, l.Stored, o.WriteOptions) })
	w.ending.SetLimit(endingAtOnce)
	return w
}

func (w *Writer) partitionOf(b *columnar.Batch, row int) (*partition, error) {
	directory, err := w.layout.directory(b, row)
	if err != nil {
		return nil, lockstep.Fatal(err)
	}
	w.known.Lock()
	defer w.known.Unlock()
	if w.partitions[directory] == nil {
		most := min(mostValues, mostFiles/w.round.Ranks())
		if w.options.Sorted {
			most = mostFiles
		}
		if len(w.partitions) >= most {
			return nil, lockstep.Fatal(fmt.Errorf("the partition columns have too many values: one worker has met over %d, such as %s, "+
				"and each would need a file from every worker: partition by columns with fewer values, and give --overwrite", most, directory))
		}
		w.partitions[directory] = &partition{directory: directory}
	}
	return w.partitions[directory], nil
}

// add has put write to a partition's file. Sorted says that the partitions seem to come one after another.
func (w *Writer) add(p *partition, sorted bool, put func(*parquet.Writer) error) (err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := w.last; sorted && last != nil && last.partition != p && last.partition.files == 1 && last.bytes >= tailBytes && w.open[last.partition] == last {
		if err := w.ending.Wait(); err != nil {
			return err
		}
		w.end(last)
	}
	f := w.open[p]
	if f == nil {
		w.kept += int64(fileBytes + nameCopies*len(p.directory))
		if memory := w.round.Memory(); w.options.MaySort && w.kept > min(memory/shareOfFiles, mostKept) && p.files > 0 {
			return ErrScattered
		} else if memory > 0 && w.kept > memory {
			return lockstep.Fatal(fmt.Errorf("the output has too many small files for workers of %d MiB: one has written %d in this round, and has no memory for more: "+
				"give several times the --memory, which makes the files larger, and the job resumes; or partition by columns with fewer values, and give --overwrite", memory>>20, len(w.files)))
		}
		f = &file{writer: w, partition: p, position: w.options.Position, expectsSeals: w.options.Seals && len(w.open) < leastCut}
		w.files, w.open[p], p.files = append(w.files, f), f, p.files+1
		if f.parquet, err = parquet.NewWriter(f, w.layout.Stored, w.options.WriteOptions); err != nil {
			return err
		}
	}
	err = put(f.parquet)
	w.held -= f.held
	f.groups++
	perGroup := len(w.layout.Stored.Leaves) * chunkBytes
	footer := f.groups * perGroup
	f.held = min(f.bytes, partBytes) + footer
	w.held, w.last = w.held+f.held, f
	if memory := w.round.Memory(); err == nil && (f.groups == parquet.MaxGroups || memory > 0 && int64(footer+perGroup) > memory/shareOfFooter) {
		w.end(f)
		return w.ending.Wait()
	}
	if err != nil || w.held-f.held <= w.options.Room/2 {
		return err
	}
	// The fullest files make room. Their partitions get new ones when they have rows again.
	for _, full := range slices.SortedFunc(maps.Values(w.open), func(a, b *file) int { return b.held - a.held }) {
		if w.held > w.options.Room/3 {
			w.end(full)
		}
	}
	return w.ending.Wait()
}

// end makes a file durable, in the background.
func (w *Writer) end(f *file) {
	delete(w.open, f.partition)
	w.held -= f.held
	if !w.seals() {
		w.ending.Go(f.end)
	} else if err := f.close(); err != nil {
		w.ending.Go(func() error { return err })
	} else {
		f.whole = new(f.out.End(f.rows))
	}
}

// MoveTo ends the open files, and gives later ones another Position. The Streams must have been flushed.
func (w *Writer) MoveTo(position int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range w.open {
		w.end(f)
	}
	w.options.Position = position
}

// Prepare begins the upload of the file at some position before it has a row, so that this request does not come together with
// its first part's. It does nothing unless the Writer's files are sealed. The Writer must be discarded in the end, even after End.
func (w *Writer) Prepare(position int64) (err error) {
	if w.seals() {
		w.ready, err = w.round.OutputIn(w.ctx, "", position, ".parquet")
		w.readyAt = position
	}
	return err
}

// WriteEmpty gives the output a file with no rows, in the partition of NULLs.
func (w *Writer) WriteEmpty() error {
	p, err := w.partitionOf(nil, 0)
	if err != nil {
		return err
	}
	return w.add(p, false, func(*parquet.Writer) error { return nil })
}

// Commit returns the rows once all files are durable. The Streams must have been flushed.
func (w *Writer) Commit() (rows int64, err error) {
	encoder, err := w.encoder()
	if err != nil {
		return 0, err
	}
	for _, f := range w.open {
		w.end(f)
	}
	if err := cmp.Or(w.ending.Wait(), encoder.Close()); err != nil {
		return 0, err
	}
	for _, f := range w.files {
		if err := f.out.Finish(); err != nil {
			return 0, err
		}
	}
	for _, f := range w.files {
		rows, err = rows+f.rows, cmp.Or(err, f.out.Commit(f.rows)) // which cannot fail any more
	}
	return rows, err
}

// Discard gives up all files, also those that are durable already, and the seals that have not been sent. The others stay good.
func (w *Writer) Discard() {
	_ = w.ending.Wait()
	if w.ready != nil {
		w.ready.Discard()
	}
	for _, f := range w.files {
		if f.out != nil {
			f.out.Withdraw()
		}
	}
}

type file struct {
	writer              *Writer
	partition           *partition
	parquet             *parquet.Writer
	head                []byte
	out                 *lockstep.File // nil while all is in head
	bytes, groups, held int
	rows, position      int64
	whole               *lockstep.Prefix // or nil
	// expectsSeals has its upload hold enough back for one, which only a few can afford.
	expectsSeals bool
}

func (f *file) Write(p []byte) (int, error) {
	f.bytes += len(p)
	if f.bytes < headBytes && f.partition.directory != "" {
		f.head = append(f.head, p...)
		return len(p), nil
	}
	if err := f.begin(); err != nil {
		return 0, err
	}
	return f.out.Write(p)
}

func (f *file) begin() (err error) {
	if f.out != nil {
		return nil
	}
	w := f.writer
	if w.ready != nil && w.readyAt == f.position {
		f.out, w.ready = w.ready, nil
	} else {
		f.out, err = w.round.OutputIn(w.ctx, f.partition.directory, f.position, ".parquet")
	}
	if err == nil {
		if f.expectsSeals {
			f.out.ExpectSeals()
		}
		_, err = f.out.Write(f.head)
	}
	f.head = nil
	return err
}

func (f *file) end() error {
	if err := f.close(); err != nil {
		return err
	}
	return f.out.Finish()
}

func (f *file) close() error {
	if err := f.parquet.Close(); err != nil {
		return err
	}
	f.rows, _ = f.parquet.Written()
	f.parquet = nil
	return f.begin()
}
