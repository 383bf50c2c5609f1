package verify

import (
	"context"
	"slices"
)

// An input is one side of the join.
type input struct {
	*table
	stores *stores
	keys   []keyColumn
	salt   uint64
	// carried are the columns that go into the output, as positions among the table's.
	carried []int
	isBuild bool
	filter  filter
}

// rowHash turns the sum of a row's terms into its hash. The sum itself would not
// do, since two rows with one partner could then trade values unnoticed.
func (in *input) rowHash(sum uint64) uint64 { return mix(in.salt, sum) % prime }

// entriesAtOnce keeps the entries, and the messages that are made of them, from growing with a row group.
const entriesAtOnce = 1 << 15

// scan passes the entries of p to use, some at a time. They are valid until it returns.
// It returns the digest of all rows, those with NULL keys included.
func (in *input) scan(ctx context.Context, s *scanner, p piece, use func([]entry) error) (all digest, err error) {
	opened, err := in.stores.open(ctx, p.Store)
	if err != nil {
		return all, transientError{err}
	}
	err = s.withFile(ctx, opened, p.Object, func() error {
		bindings := bind(in.Columns, renamed(in.Schema, s.fields))
		deleted, err := s.deletedBitmap(p.Deleted)
		if err != nil {
			return err
		}
		return s.rowGroups(p.From, p.To, func(g rowGroup) error {
			arrays, err := s.zeroed(4+in.filter.words, g)
			if err != nil {
				return err
			}
			sums := rowSums{arrays[0], [2][]uint64(arrays[1:3]), arrays[3], arrays[4:], deletedRows{deleted, g.first}}
			for i, l := range s.leaves {
				var into []accumulator
				for _, b := range bindings[i] {
					if !slices.Contains(in.FromPath, b.column) {
						into = append(into, in.readers(sums, b, l.valueType)...)
					}
				}
				if err := s.readChunk(g, i, into); err != nil {
					return err
				}
			}
			for _, value := range p.Partition {
				if at := findColumn(in.Columns, value.Name); value.AsStored || slices.Contains(in.FromPath, at) {
					t, own := in.Columns[at].valueType, in.asFiltered(at).valueType
					value.addTo(in.accumulators(sums, binding{column: at}, t), t)
					if !value.isNullIn(t) {
						value.addTo(in.rulers(sums, binding{column: at}, own), own)
					}
				}
			}
			for from := 0; from < len(sums.contents) && err == nil; from += entriesAtOnce {
				entries, some := in.entries(&s.entries, sums, from, min(from+entriesAtOnce, len(sums.contents)))
				all, err = all.plus(some), use(entries)
			}
			return err
		})
	})
	return all, err
}

// rowSums have an element for each row of a row group.
type rowSums struct {
	contents  []uint64
	key       [2][]uint64
	coalesced []uint64
	places    [][]uint64 // the filter's words
	deleted   deletedRows
}

// rulers returns the filter's accumulator for a leaf that is stored as type t, if it reads that column.
func (in *input) rulers(sums rowSums, b binding, t valueType) []accumulator {
	r := in.filter.rulers[b.column]
	if r == nil {
		return nil
	}
	return []accumulator{{sums: sums.places[r.word], hash: r.hasher(t), gap: b.gap}}
}

// accumulators returns all others that a leaf of the table goes into, when it is stored as type t.
func (in *input) accumulators(sums rowSums, b binding, t valueType) []accumulator {
	var into []accumulator
	if at := slices.Index(in.carried, b.column); at >= 0 {
		into = append(into, contentsInto(sums.contents, in.salt, at, b.index, t, b.scale))
		into[0].gap = b.gap
	}
	for _, k := range in.keys {
		if k.position != b.column {
			continue
		}
		into = append(into, k.accumulators(t, sums.key)...)
		if k.isCoalesced {
			into = append(into, k.coalescedInto(sums.coalesced, t))
		}
	}
	return into
}

// entries returns some rows by key, and the digest of all of them that pass the filter. Those with a NULL in
// their key match nothing, and have no entry.
func (in *input) entries(buffer *[]entry, sums rowSums, from, to int) (_ []entry, all digest) {
	entries := resize(buffer, to-from)[:0]
	for i := from; i < to; i++ {
		if sums.deleted.has(i) || in.filter.root(sums.places, i) != isTrue {
			continue
		}
		hash := in.rowHash(sums.contents[i])
		e := entry{key: fingerprint{sums.key[0][i], sums.key[1][i]}, digest: digest{1, hash}, alone: withKey(hash, sums.coalesced[i])}
		if in.isBuild { // A pair has its coalesced keys once, and takes them from this side.
			e.Sum = e.alone
		}
		all = all.plus(digest{1, e.alone})
		if e.key[1]&countMask == uint64(len(in.keys)) {
			entries = append(entries, e)
		}
	}
	return combine(entries), all
}

// A piece is the row groups of a file that begin between two offsets.
type piece struct {
	inputFile
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// split cuts a table into n shares of about equal bytes.
func (t *table) split(n int) [][]piece {
	var total int64
	for _, f := range t.files {
		total += f.Object.Size
	}
	shares := make([][]piece, n)
	size, passed := total/int64(n)+1, int64(0)
	for _, f := range t.files {
		for from := int64(0); from < f.Object.Size; {
			share := (passed + from) / size
			to := min(f.Object.Size, (share+1)*size-passed)
			shares[share] = append(shares[share], piece{f, from, to})
			from = to
		}
		passed += f.Object.Size
	}
	return shares
}
