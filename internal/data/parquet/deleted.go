package parquet

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"lockstep/internal/data/columnar"
)

// Deletions are the rows of one file that its table no longer has. A file Without them is a shorter file: its rows
// are numbered and counted as if those had never been written, so nothing above this package treats them apart.
// Nil deletes nothing. See journal/deleted-rows.md.
type Deletions struct{ Groups []GroupDeletions }

// GroupDeletions are those of one row group, as it is stored.
type GroupDeletions struct {
	Left int64 // its other rows
	// Runs are varints: so many rows are left, so many deleted, and so on. All rows after the last are left, if any is.
	Runs []byte `json:",omitempty"`
}

// Deletions returns those of a bitmap with a one for each deleted row, least significant bit first. It may end early.
func (f *File) Deletions(bitmap []byte) (*Deletions, error) {
	if end := 8 * int64(len(bitmap)); nextBit(bitmap, 1, f.Rows, end) < end {
		return nil, fmt.Errorf("the file has only %d rows", f.Rows)
	}
	d := &Deletions{make([]GroupDeletions, len(f.Groups))}
	for i, g := range f.Groups {
		own, end := GroupDeletions{Left: g.Rows}, min(g.First+g.Rows, 8*int64(len(bitmap)))
		for row := g.First; row < end; {
			from := nextBit(bitmap, 1, row, end)
			to := nextBit(bitmap, 0, from, end)
			if from < to {
				own.Runs = binary.AppendUvarint(binary.AppendUvarint(own.Runs, uint64(from-row)), uint64(to-from))
			}
			own.Left, row = own.Left-(to-from), to
		}
		d.Groups[i] = own
	}
	return d, nil
}

// nextBit returns the first place from at on that has a bit, or end if there is none before that.
func nextBit(bitmap []byte, bit byte, at, end int64) int64 {
	for ; at < end; at += 8 - at%8 {
		if rest := (bitmap[at/8] ^ (bit - 1)) >> (at % 8); rest != 0 {
			return min(at+int64(bits.TrailingZeros8(rest)), end)
		}
	}
	return end
}

// For returns only what it takes to read the rows from to to, of those that are left. It numbers all rows as d does.
func (d *Deletions) For(from, to int64) *Deletions {
	if d == nil {
		return nil
	}
	groups, first := slices.Clone(d.Groups), int64(0)
	for i, g := range groups {
		if first >= to || first+g.Left <= from {
			groups[i].Runs = nil
		}
		first += g.Left
	}
	return &Deletions{groups}
}

// And returns what it takes to read the rows of two results of For.
func (d *Deletions) And(other *Deletions) *Deletions {
	if d == nil {
		return nil
	}
	groups := slices.Clone(d.Groups)
	for i, g := range other.Groups {
		if g.Runs != nil {
			groups[i] = g
		}
	}
	return &Deletions{groups}
}

// shortened is what a File that lacks some rows knows of the stored one.
type shortened struct {
	*Deletions
	rows   int64
	groups []Group
}

// Without returns the stored file less some rows. Its statistics still cover those.
func (f *File) Without(d *Deletions) *File {
	if d == nil {
		return f
	}
	f = f.whole()
	short := *f
	short.Rows, short.Groups, short.shortened = 0, nil, &shortened{d, f.Rows, f.Groups}
	for i, g := range f.Groups {
		if left := d.Groups[i].Left; left > 0 {
			g.First, g.Rows, g.deleted = short.Rows, left, g.Rows-left
			g.Size = max(g.ofLeft(g.Size), 1)
			short.Groups, short.Rows = append(short.Groups, g), short.Rows+left
		}
	}
	return &short
}

// Without is File.Without.
func (v *View) Without(d *Deletions) *View {
	if d == nil {
		return v
	}
	short := *v
	short.File = v.File.Without(d)
	return &short
}

// whole undoes Without.
func (f *File) whole() *File {
	s := f.shortened
	if s == nil {
		return f
	}
	whole := *f
	whole.Rows, whole.Groups, whole.shortened = s.rows, s.groups, nil
	return &whole
}

// ofLeft returns the part of a stored row group's size that falls to the rows that are left.
func (g *Group) ofLeft(size int64) int64 {
	if g.deleted == 0 {
		return size
	}
	return int64(float64(size) * float64(g.Rows) / float64(g.Rows+g.deleted))
}

// readShortened is read for some rows, and at least one, of a file that lacks others.
func (f *File) readShortened(ctx context.Context, from, to int64, leaves []int, o ReadOptions) *Reader {
	first, last := f.shortened.seek(from), f.shortened.seek(to-1)
	for i := first.group; i <= last.group; i++ {
		if g := f.shortened.Groups[i]; g.Runs == nil && g.Left > 0 && g.Left < f.shortened.groups[i].Rows {
			r := f.whole().read(ctx, 0, 0, leaves, o)
			r.err = fmt.Errorf("it is not known which rows of %s are deleted between %d and %d", f.URL(), from, to)
			return r
		}
	}
	o.Lends = false // Rows that are picked from a lent dictionary would become flat.
	r := f.whole().read(ctx, first.row, last.row+1, leaves, o)
	r.sieve = first
	return r
}

// A sieve goes through a file's stored rows, and drops the deleted ones.
type sieve struct {
	file *shortened
	// row is the next. Its group has so many rows left from there on, then so many deleted, and then some more runs.
	row           int64
	group         int
	left, deleted int64
	runs          []byte

	rows  []int32
	spare columnar.Column
}

// seek returns a sieve at one of the rows that are left.
func (f *shortened) seek(row int64) *sieve {
	s := &sieve{file: f}
	for ; row >= f.Groups[s.group].Left; s.group++ {
		row -= f.Groups[s.group].Left
	}
	s.row, s.runs = f.groups[s.group].First, f.Groups[s.group].Runs
	for s.nextRuns(); row >= s.left; s.nextRuns() {
		row, s.row = row-s.left, s.row+s.left+s.deleted
	}
	s.row, s.left = s.row+row, s.left-row
	return s
}

func (s *sieve) nextRuns() {
	g := &s.file.groups[s.group]
	if s.row == g.First+g.Rows {
		s.group++
		g, s.runs = &s.file.groups[s.group], s.file.Groups[s.group].Runs
	}
	if len(s.runs) == 0 {
		rest := g.First + g.Rows - s.row
		s.left = min(rest, s.file.Groups[s.group].Left)
		s.deleted = rest - s.left
		return
	}
	left, n := binary.Uvarint(s.runs)
	deleted, m := binary.Uvarint(s.runs[n:])
	s.left, s.deleted, s.runs = int64(left), int64(deleted), s.runs[n+m:]
}

// sift drops the deleted ones among the next rows, which b has.
func (s *sieve) sift(b *columnar.Batch) {
	n := int64(b.Rows())
	if n <= s.left {
		s.row, s.left = s.row+n, s.left-n
		return
	}
	s.rows = s.rows[:0]
	for at := int64(0); at < n; {
		if s.left+s.deleted == 0 {
			s.nextRuns()
		}
		left := min(s.left, n-at)
		deleted := min(s.deleted, n-at-left)
		for row := range left {
			s.rows = append(s.rows, int32(at+row))
		}
		at, s.row, s.left, s.deleted = at+left+deleted, s.row+left+deleted, s.left-left, s.deleted-deleted
	}
	// The rows are copied back, since trading memory would let every column's grow to that of the largest.
	for i := range b.Columns {
		c := &b.Columns[i]
		s.spare.Reset(c.Leaf)
		s.spare.Gather(c, s.rows)
		c.Reset(c.Leaf)
		c.AppendSlots(&s.spare, 0, s.spare.Slots())
	}
}
