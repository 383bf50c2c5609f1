package bucket

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/columnar/mem"
	"lockstep/internal/engine/key"
	"lockstep/internal/engine/place"
	"lockstep/internal/engine/plan"
	"lockstep/store"
)

// An object has a head, which lists its sections, and then those. A section is one bucket's
// match flags, or its pieces of one pass, each after 4 bytes of its length.

// A section is written from its parts.
type section struct {
	bucket int
	parts  [][]byte
}

// An entry is a line of the head.
type entry struct {
	Bucket int
	Size   int64
	Hash   string
}

// A where is a plan.Stored's Where. The head is not in it, since the log would then have one for every rank in every round.
type where struct {
	Object   lockstep.Object
	Sections int
	HeadSize int64
	HeadHash string
}

func sizeOf(parts [][]byte) (size int64) {
	for _, part := range parts {
		size += int64(len(part))
	}
	return size
}

func put(ctx context.Context, r *lockstep.Round, sections []section) (where, error) {
	head, parts := []entry(nil), [][]byte{nil}
	for _, s := range sections {
		head, parts = append(head, entry{s.bucket, sizeOf(s.parts), store.Hash(s.parts...)}), append(parts, s.parts...)
	}
	parts[0] = lockstep.Encode(head)
	object, err := r.Put(ctx, parts...)
	return where{object, len(head), int64(len(parts[0])), store.Hash(parts[0])}, err
}

// smallObject returns the size that takes about as long to read as a request does to begin, over a link of some rate if that is known.
func smallObject(linkRate int64) int64 {
	const requestsPerSecond = 30
	return min(cmp.Or(linkRate/requestsPerSecond, plan.MiB), plan.MiB)
}

// get returns the sections of some buckets.
func get(ctx context.Context, r *lockstep.Round, encoded []byte, buckets plan.Ranges) (map[int][]byte, error) {
	w, err := lockstep.Decode[where](encoded)
	if err != nil {
		return nil, lockstep.Fatal(err)
	}
	size, hash := w.HeadSize, w.HeadHash
	if w.Object.Size <= smallObject(r.LinkRate()) || 2*buckets.Len() > w.Sections {
		size, hash = w.Object.Size, w.Object.Hash
	}
	data, err := r.Get(ctx, w.Object, 0, size, hash)
	if err != nil {
		return nil, err
	}
	head, err := lockstep.Decode[[]entry](data[:w.HeadSize])
	if err != nil {
		return nil, lockstep.Fatal(err)
	}
	var mu sync.Mutex
	sections, end := map[int][]byte{}, w.HeadSize
	reading, ctx := errgroup.WithContext(ctx)
	for _, e := range head {
		offset := end
		if end += e.Size; !buckets.Has(e.Bucket) {
			continue
		}
		reading.Go(func() (err error) {
			var section []byte
			if offset+e.Size <= size {
				section = data[offset:][:e.Size]
			} else if e.Size > 0 {
				section, err = r.Get(ctx, w.Object, offset, e.Size, e.Hash)
			}
			mu.Lock()
			defer mu.Unlock()
			sections[e.Bucket] = section
			return err
		})
	}
	if err = reading.Wait(); err == nil && len(sections) != buckets.Len() {
		err = lockstep.Fatal(fmt.Errorf("%s lacks some of the buckets %v", w.Object.Key, buckets))
	}
	return sections, err
}

// within returns which of the stored buckets are the table's.
func (t *Table) within(stored plan.Stored) plan.Ranges {
	return plan.Ranges{{From: int(t.buckets.From), To: int(t.buckets.To)}}.Within(stored.Buckets)
}

// lacks reports whether something that was saved has rows for the table that are not in.
func (t *Table) lacks(saved plan.Stored) bool {
	return t.within(saved) != nil && !slices.Contains(t.passes, saved.Pass)
}

// load adds the saved passes that the table lacks. Side by side, they would share a slow link unevenly.
func (t *Table) load(ctx context.Context, r *lockstep.Round, saved []plan.Stored, in *room) error {
	var passes []int
	for _, s := range saved {
		if !t.lacks(s) {
			continue
		}
		sections, err := get(ctx, r, s.Where, t.within(s))
		for bucket := range t.within(s).All {
			if err == nil {
				err = t.addSection(s.Pass, sections[bucket], in)
			}
		}
		if err != nil {
			return err
		}
		passes = append(passes, s.Pass)
	}
	t.passes = append(t.passes, passes...)
	return nil
}

// addSection adds the saved pieces of one bucket. One that is cut short is empty, and so malformed.
func (t *Table) addSection(pass int, section []byte, in *room) (err error) {
	for rest := (mem.Cursor{Rest: section}); err == nil && len(rest.Rest) > 0; {
		err = t.add(origin{pass: pass}, rest.Prefixed(), in)
	}
	return err
}

// fetched is a table's pieces of one pass: as they came, and later as they are saved.
type fetched struct {
	id       uint64 // of the Filling
	pass     int
	pieces   []arrival
	sections []section
	// done is what to report of them.
	done plan.Done
}

type arrival struct {
	origin
	piece []byte
}

// receive adds a piece that has come from a maker. With keep, it can be saved.
func (t *Table) receive(morsel int64, piece []byte, keep bool, in *room) error {
	f, before := t.unsaved, t.footprint
	if err := t.add(origin{f.pass, morsel}, piece, in); err != nil {
		return err
	}
	f.done.Received, f.done.Footprint = f.done.Received+int64(t.batch.Rows()), f.done.Footprint+float64(t.footprint-before)
	f.done.KeyBalance -= t.lastKeys().Sum() + t.bareKeys.Sum()
	if f.pieces = append(f.pieces, arrival{origin{f.pass, morsel}, piece}); t.overflowed() || !keep {
		f.pieces = nil
	}
	return nil
}

// lastKeys returns those of the rows that were last added.
func (t *Table) lastKeys() *key.Keys {
	if !t.set.Placed {
		return &t.batchKeys
	}
	t.set.Format.Read(t.batch, &t.places)
	return &t.places
}

// cut returns the unsaved pass by bucket, in pieces of about so many bytes. The uplink has little else to send
// until it is done, so several goroutines may cut.
func (t *Table) cut(pieceBytes, goroutines int, compress bool) ([]section, error) {
	f := t.unsaved
	if f.sections != nil {
		return f.sections, nil
	}
	slices.SortStableFunc(f.pieces, func(a, b arrival) int { return a.compare(b.origin) })
	cut := make([][place.Cut][][]byte, goroutines)
	var cutting errgroup.Group
	for i := range cut {
		cutting.Go(func() (err error) {
			cut[i], err = t.cutPieces(f.pieces[i*len(f.pieces)/goroutines:(i+1)*len(f.pieces)/goroutines], pieceBytes, compress)
			return err
		})
	}
	if err := cutting.Wait(); err != nil {
		return nil, err
	}
	for bucket := int(t.buckets.From); bucket < int(t.buckets.To); bucket++ {
		s := section{bucket: bucket}
		for i := range cut {
			s.parts = append(s.parts, cut[i][bucket%place.Cut]...)
		}
		f.sections = append(f.sections, s)
	}
	return f.sections, nil
}

// cutPieces lets go of each piece as it is cut.
func (t *Table) cutPieces(pieces []arrival, pieceBytes int, compress bool) (parts [place.Cut][][]byte, _ error) {
	cutter := t.set.NewCutter(pieceBytes)
	for i := range pieces {
		if err := cutter.Add(pieces[i].piece); err != nil {
			return parts, err
		}
		if pieces[i].piece = nil; cutter.Size() >= pieceBytes || i == len(pieces)-1 {
			cutter.Drain(compress, func(bucket int, piece []byte) {
				parts[bucket] = append(parts[bucket], binary.LittleEndian.AppendUint32(nil, uint32(len(piece))), piece)
			})
		}
	}
	return parts, nil
}
