package table

import (
	"context"
	"slices"

	"lockstep/internal/data/listing"
	"lockstep/store"
)

// A Download is bytes of one version of a file, from an offset on, that have been downloaded. Nobody changes them.
type Download struct {
	url, version string
	offset       int64
	data         []byte
}

func (d *Download) end() int64 { return d.offset + int64(len(d.data)) }

// Within returns what some downloads have of the bytes from to to of a file, in their order.
func Within(downloads []Download, f listing.File, from, to int64) (within []Download) {
	for _, d := range downloads {
		if lo, hi := max(d.offset, from), min(d.end(), to); lo < hi && d.url == f.URL && d.version == f.Version && f.Version != "" && f.Section == nil {
			within = append(within, Download{d.url, d.version, lo, d.data[lo-d.offset : hi-d.offset]})
		}
	}
	return within
}

// Reuse spares a load the bytes that an earlier one has downloaded, and a later one its own. The zero value does neither.
type Reuse struct {
	// Had is of the file, and in order. The load takes the slice over, and lets go of each when it has been copied.
	Had []Download
	// Got is given the nth range before that has a view, and what has come of the one at which the load fails.
	Got func(n int, bytes Download)
}

// readParts is store.ReadParts for the object of a file.
func (r Reuse) readParts(ctx context.Context, s store.Store, o store.Object, f listing.File, parts [][]byte, offset int64, full func([]byte)) error {
	n, whole := 0, slices.Clone(parts)
	got := func(data []byte) {
		if r.Got != nil {
			r.Got(n, Download{f.URL, f.Version, offset, data})
		}
	}
	next := func(data []byte) {
		got(data)
		whole[n], n, offset = nil, n+1, offset+int64(len(data))
		full(data)
	}
	var err error
	for len(r.Had) > 0 && n < len(parts) && err == nil {
		if err = r.fill(ctx, s, o, &parts[n], offset); err == nil {
			next(whole[n])
		}
	}
	if err == nil && n < len(parts) {
		err = store.ReadParts(ctx, s, o, parts[n:], offset, next)
	}
	if err != nil && n < len(parts) && len(parts[n]) < len(whole[n]) {
		got(whole[n][:len(whole[n])-len(parts[n])])
	}
	return err
}

// fill fills a part with the bytes at an offset, and cuts it down to what it still lacks.
func (r *Reuse) fill(ctx context.Context, s store.Store, o store.Object, part *[]byte, offset int64) (err error) {
	for len(*part) > 0 && err == nil {
		n := len(*part)
		if len(r.Had) > 0 && r.Had[0].offset <= offset {
			n = copy(*part, r.Had[0].data[offset-r.Had[0].offset:])
		} else {
			if len(r.Had) > 0 {
				n = int(min(int64(n), r.Had[0].offset-offset))
			}
			gap := [][]byte{(*part)[:n]}
			err = store.ReadParts(ctx, s, o, gap, offset, func(data []byte) { copy(*part, data) })
			n -= len(gap[0])
		}
		*part, offset = (*part)[n:], offset+int64(n)
		r.Had = slices.DeleteFunc(r.Had, func(d Download) bool { return d.end() <= offset })
	}
	return err
}
