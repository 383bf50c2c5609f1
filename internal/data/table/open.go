package table

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/huge"
	"lockstep/internal/data/listing"
	"lockstep/internal/data/parquet"
	"lockstep/internal/data/text"
	"lockstep/store"
)

// Opener opens the files of a table. Goroutines may share it.
type Opener struct {
	// Schema is that of the rows that are read: the chosen fields of the whole table.
	Schema *columnar.Schema
	// Members, if there are any, are all that is read of some of its structs: see parquet.View.Members. Set them before Table.Choose.
	Members [][]int
	// Audited are the fields of Schema by whose statistics row groups may have been skipped: see parquet.View.Auditing.
	Audited []int

	whole  *columnar.Schema
	chosen []int
	stores listing.Stores
	mu     sync.Mutex
	// footers are by URL. When they are many they become the older, so those that were just read ahead are not forgotten.
	footers, older map[string]*footer
	small          *parquet.Series
	// declared is nil unless the table has a SchemaMark. Inspect keeps what it makes of each file's schema in inspected.
	declared  func() (*columnar.Declared, error)
	inspected map[*columnar.Schema]*columnar.Schema
}

// NewOpener returns an Opener that reads some fields of a table, given in order.
func NewOpener(whole *columnar.Schema, chosen []int) *Opener {
	o := new(Opener)
	o.choose(whole, chosen)
	return o
}

func (o *Opener) choose(whole *columnar.Schema, chosen []int) {
	o.Schema, o.whole, o.chosen = whole.Select(chosen...), whole, chosen
}

func (o *Opener) readsAll() bool {
	return len(o.Schema.Fields) == len(o.whole.Fields) && len(o.Members) == 0
}

// keptFooters bounds what Open remembers. A rank reads the same few files in every round.
const keptFooters = 64

// ShareOfFooters is the part of a worker's memory that those may take.
const ShareOfFooters = 8

type footer struct {
	mu   sync.Mutex
	file *parquet.File
	text *text.File // in its place
}

// Open reads a file's footer, unless it has lately. The view's rows are in the
// table's schema: a column that the file lacks is NULL, integers are widened, and
// partition columns are constant. Deleted rows are not there. ReadOptions.Fields chooses among the table's columns.
func (o *Opener) Open(ctx context.Context, f listing.File) (*parquet.View, error) {
	footer, err := o.footer(ctx, f)
	if err != nil {
		return nil, err
	}
	return o.view(footer, f)
}

func (o *Opener) footer(ctx context.Context, f listing.File) (*parquet.File, error) {
	return o.footerOf(f).get(func() (*parquet.File, error) {
		if f.Section != nil {
			return openSection(ctx, f, o.whole)
		}
		holder, object, err := o.stores.Object(ctx, f)
		if err != nil {
			return nil, err
		}
		if f.IsSmall() {
			return o.seriesOf(f).OpenWhole(ctx, holder, object)
		}
		return parquet.Open(ctx, holder, object)
	})
}

// get returns a footer, which is read only the first time.
func (known *footer) get(read func() (*parquet.File, error)) (_ *parquet.File, err error) {
	known.mu.Lock()
	defer known.mu.Unlock()
	if known.file == nil {
		known.file, err = read()
	}
	return known.file, err
}

// Load is Open for a view that reads the bytes from to to out of memory. It fetches them
// in one request, which also brings the footer if they end where the file does.
func (o *Opener) Load(ctx context.Context, f listing.File, from, to int64) (view *parquet.View, _ error) {
	if f.Section != nil {
		return o.loadSection(ctx, f, from, to)
	}
	err := o.LoadEach(ctx, f, []int64{from, to}, Reuse{}, nil, func(v *parquet.View) { view = v })
	return view, err
}

// LoadEach is Load for the ranges between some edges of a file that is no Section. They share one
// request, and each gets their views in order, as soon as their bytes are in. If the last range has the footer,
// the others wait for that, until the first is in and wanted is closed. The footer then takes a request of its own.
func (o *Opener) LoadEach(ctx context.Context, f listing.File, edges []int64, reuse Reuse, wanted <-chan struct{}, each func(*parquet.View)) (err error) {
	holder, object, err := o.stores.Object(ctx, f)
	if err != nil {
		return err
	}
	parts := make([][]byte, len(edges)-1)
	for i := range parts {
		size := int(edges[i+1] - edges[i])
		parts[i] = huge.Make[byte](0, size)[:size]
	}
	filled, ended := make(chan []byte, len(parts)), make(chan struct{})
	awaitingFirst, firstIsIn := context.WithCancel(ctx)
	var last []byte
	var filling errgroup.Group
	filling.Go(func() error {
		defer firstIsIn()
		defer close(ended)
		defer close(filled)
		return reuse.readParts(ctx, holder, object, f, parts, edges[0], func(data []byte) {
			last = data
			filled <- data
			firstIsIn()
		})
	})
	defer func() { err = cmp.Or(filling.Wait(), err) }()
	known, rest := o.footerOf(f), holder
	if n := len(parts); n > 1 && edges[n] == f.Size {
		<-awaitingFirst.Done() // A store that refuses the download would refuse the footer too.
		select {
		case <-wanted:
		case <-ended:
		}
		select {
		case <-ended:
			rest = &loadedRange{Store: holder, from: edges[n-1], to: edges[n], data: func() ([]byte, error) { return last, filling.Wait() }}
		default:
		}
	}
	for i := range parts {
		loaded := &loadedRange{Store: holder, from: edges[i], to: edges[i+1], data: sync.OnceValues(func() ([]byte, error) {
			if data, ok := <-filled; ok {
				return data, nil
			}
			return nil, filling.Wait()
		})}
		footer, err := known.get(func() (*parquet.File, error) {
			footer, err := o.seriesOf(f).Open(ctx, &loadedRange{rest, loaded.from, loaded.to, loaded.data}, object)
			if err != nil {
				return nil, err
			}
			return footer.In(holder), nil // It outlasts the bytes.
		})
		data, failed := loaded.data()
		if err := cmp.Or(failed, err); err != nil {
			return err
		}
		footer = footer.In(loaded)
		footer.Hold(loaded.from, data)
		view, err := o.view(footer, f)
		if err != nil {
			return err
		}
		each(view)
	}
	return nil
}

// A loadedRange stands before the store for one range of one object.
type loadedRange struct {
	store.Store
	from, to int64
	data     func() ([]byte, error)
}

func (l *loadedRange) ReadAt(ctx context.Context, o store.Object, p []byte, offset int64) error {
	if offset < l.from || offset+int64(len(p)) > l.to {
		return l.Store.ReadAt(ctx, o, p, offset)
	}
	data, err := l.data()
	if err == nil {
		copy(p, data[offset-l.from:])
	}
	return err
}

func (o *Opener) footerOf(f listing.File) *footer {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.footers[f.URL] == nil {
		known := cmp.Or(o.older[f.URL], new(footer))
		if f.LargeFooter {
			o.footers, o.older = map[string]*footer{}, nil
		} else if o.footers == nil || len(o.footers) >= keptFooters/2 {
			o.footers, o.older = map[string]*footer{}, o.footers
			o.small = nil // It keeps all that it has seen.
		}
		o.footers[f.URL] = known
	}
	return o.footers[f.URL]
}

// seriesOf lets small files share a schema, which may be larger than they are. Thousands are held at once.
func (o *Opener) seriesOf(f listing.File) *parquet.Series {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !f.IsSmall() {
		return new(parquet.Series)
	}
	o.small = cmp.Or(o.small, new(parquet.Series))
	return o.small
}

// A FooterSize is the memory that a footer takes while it is Kept, and what it takes besides during its Opening.
type FooterSize struct{ Kept, Opening int64 }

// IsLarge says whether its file has a LargeFooter for a worker with so much memory.
func (z FooterSize) IsLarge(memory int64) bool { return z.Kept > memory/ShareOfFooters/keptFooters }

// FooterSizes returns one for each of the Files. It is zero for a file of which no rows are read.
func (t *Table) FooterSizes() []FooterSize {
	sizes := make([]FooterSize, len(t.Files))
	for i, f := range t.Files {
		if len(f.Groups) > 0 && f.footer != nil {
			sizes[i] = FooterSize{f.footer.Footprint, f.footer.FooterBytes}
		}
	}
	return sizes
}

// LargeFooters returns what a worker needs for the large ones of a table: it may still read one file's rows while it opens the next.
func LargeFooters(sizes []FooterSize, memory int64) (kept, opening int64) {
	var largest, second int64
	for _, z := range sizes {
		if z.IsLarge(memory) {
			largest, second, opening = max(largest, z.Kept), max(second, min(largest, z.Kept)), max(opening, z.Opening)
		}
	}
	return largest + second, opening
}

// FitFooters marks the files whose footers are large for a worker with so much memory, and returns their LargeFooters.
func (t *Table) FitFooters(memory int64) (kept, opening int64) {
	sizes := t.FooterSizes()
	for i, z := range sizes {
		t.Files[i].LargeFooter = z.IsLarge(memory)
	}
	return LargeFooters(sizes, memory)
}

// constants returns a file's partition values, by field.
func (o *Opener) constants(f listing.File) (map[int][]byte, error) {
	schema, constants := o.whole, map[int][]byte{}
	for _, p := range f.Partition {
		field := schema.Find(p.Name)
		if field < 0 {
			return nil, fmt.Errorf("it is not clear which column the partition %s=%s of %s belongs to", p.Name, p.Value, f.URL)
		}
		constants[field], _ = encodeAs(p, &schema.Leaves[schema.Fields[field].First]) // Inspect has seen that it fits
	}
	return constants, nil
}

func (o *Opener) view(footer *parquet.File, f listing.File) (*parquet.View, error) {
	constants, err := o.constants(f)
	if err != nil {
		return nil, err
	}
	own, err := o.renamed(footer)
	if err != nil {
		return nil, err
	}
	for _, r := range f.Recuts {
		footer = footer.WithRecut(r.Recut, &sectionStore{url: f.URL, object: r.Object, offsets: []int64{0}, starts: []int64{0, r.End}})
	}
	v, err := footer.ViewRenamed(own, o.whole, constants)
	if err != nil {
		return nil, err
	}
	if v = v.Without(f.Deleted); !o.readsAll() {
		v = v.Select(o.chosen...).Members(o.Members)
	}
	return v.Auditing(o.Audited), nil
}

// Conflict returns how the table's files disagree on a field, which then cannot be read.
func (t *Table) Conflict(field int) error { return t.Columns[field].Conflict() }
