package table

import (
	"context"
	"math"

	"lockstep/internal/data/listing"
)

// sketchFiles is about how many footers a Sketch reads.
const sketchFiles = 256

// Sketch is Inspect for an estimate. Of very many files it reads only some, and repeats each in place of its neighbours.
// So its rows are not the table's, it may lack columns, and it lets pass much that Inspect refuses.
func Sketch(ctx context.Context, l *listing.Listing) (*Table, error) {
	if len(l.Files) <= 2*sketchFiles || l.Text != nil {
		return Inspect(ctx, l)
	}
	// A file is drawn by its size, or by the cost of its request.
	weight := func(f listing.File) int64 { return max(f.Size, listing.SmallFile) }
	var step, sum int64
	for _, f := range l.Files {
		step += weight(f) / sketchFiles
	}
	var drawn []listing.File
	for _, f := range l.Files {
		if sum += weight(f); sum%step < weight(f) {
			drawn = append(drawn, f)
		}
	}
	t, err := inspect(ctx, l, drawn)
	if err != nil {
		return nil, err
	}
	read, files := t.Files, 0.0
	t.Files, t.Rows, t.Bytes, t.Sketched = nil, 0, 0, true
	for _, f := range read {
		for files += max(float64(step)/float64(weight(f.File)), 1); len(t.Files) < int(math.Round(files)); {
			t.add(f)
		}
	}
	return t, nil
}
