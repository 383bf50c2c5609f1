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

// scan passes the entries of each row group in p to use. They are valid until it returns.
// It returns the digest of all rows, those with NULL keys included.
func (in *input) scan(ctx context.Context, s *scanner, p piece, use func([]entry) error) (all digest, err error) {
	opened, err := in.stores.open(ctx, p.Store)
	if err != nil {
		return all, transientError{err}
	}
	err = s.withFile(ctx, opened, p.Object, func() error {
		bindings := bind(in.Columns, s.fields)
		return s.rowGroups(p.From, p.To, func(g rowGroup) error {
			sums := rowSums{s.zeroed(0, g), [2][]uint64{s.zeroed(1, g), s.zeroed(2, g)}, s.zeroed(3, g), nil}
			for i := range in.filter.tests {
				sums.tests = append(sums.tests, s.zeroed(4+i, g))
			}
			for i, l := range s.leaves {
				var into []accumulator
				for _, b := range bindings[i] {
					if !slices.Contains(in.FromPath, b.column) {
						into = append(into, in.accumulators(sums, b, l.valueType)...)
					}
				}
				if err := s.readChunk(g, i, into); err != nil {
					return err
				}
			}
			for _, value := range p.Partition {
				if at := findColumn(in.Columns, value.Name); slices.Contains(in.FromPath, at) {
					t := in.Columns[at].valueType
					value.addTo(in.accumulators(sums, binding{column: at}, t), t)
				}
			}
			entries, inGroup := in.entries(&s.entries, sums)
			all = all.plus(inGroup)
			return use(entries)
		})
	})
	return all, err
}

// rowSums have an element for each row of a row group.
type rowSums struct {
	contents  []uint64
	key       [2][]uint64
	coalesced []uint64
	tests     [][]uint64 // for each of the filter's
}

// accumulators returns all that a leaf of the table goes into, when it is stored as type t.
func (in *input) accumulators(sums rowSums, b binding, t valueType) []accumulator {
	var into []accumulator
	if at := slices.Index(in.carried, b.column); at >= 0 {
		into = append(into, contentsInto(sums.contents, in.salt, at, b.index, t, b.scale))
		into[0].gap = b.gap
	}
	for i, test := range in.filter.tests {
		if test.column == b.column {
			into = append(into, accumulator{sums: sums.tests[i], hash: test.hasher(t), gap: b.gap})
		}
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

// entries returns rows by key, and the digest of all rows that pass the filter. Those with a NULL in
// their key match nothing, and have no entry.
func (in *input) entries(buffer *[]entry, sums rowSums) (_ []entry, all digest) {
	entries := resize(buffer, len(sums.contents))[:0]
	for i, sum := range sums.contents {
		if in.filter.root(sums.tests, i) != isTrue {
			continue
		}
		hash := in.rowHash(sum)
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
