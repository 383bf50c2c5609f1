package hive

import (
	"fmt"

	"lockstep"
)

const (
	// Each seal repeats the footer, which grows with the file. So a seal must follow so many times its bytes.
	bytesPerFooterByte = 50
	// A seal of partitions costs a write for each open file. All ranks together may have mostCut of those, which
	// is what S3 takes in half a second, and each rank leastCut. It also names every file so far, of which there may be mostNamed.
	mostCut, leastCut, mostNamed = 1750, 2, 64
)

// seals reports whether the Writer has one file open at a time, which is cut as it grows.
func (w *Writer) seals() bool { return w.options.Seals && len(w.layout.InPath) == 0 }

// CanSeal reports whether Seal would leave half of the open files open at least, and so add fewer files than parts.
func (w *Writer) CanSeal() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.canSeal()
}

func (w *Writer) canSeal() bool {
	if !w.seals() && (!w.options.Seals || len(w.files) > mostNamed || len(w.open) > max(mostCut/w.round.Ranks(), leastCut)) {
		return false
	}
	cut := 0
	for _, f := range w.open {
		if f.canCut() {
			cut++
		}
	}
	return cut > 0 && 2*cut >= len(w.open)
}

func (f *file) canCut() bool {
	bytes, footer := f.parquet.Unsealed()
	return f.out != nil && bytes >= bytesPerFooterByte*footer && f.out.CanSeal(int(footer))
}

// Rows returns how many the Streams have been given.
func (w *Writer) Rows() int64 { return w.taken.Load() }

// Seal is lockstep.Round.Seal for all rows so far, in all of the Writer's files. The Streams must have been flushed.
// Unless CanSeal, it is End.
func (w *Writer) Seal(note []byte) <-chan error { return w.seal(note, false) }

// End is Seal, and later rows begin new files. It waits for the store only if they are partitioned.
func (w *Writer) End(note []byte) <-chan error { return w.seal(note, true) }

func (w *Writer) seal(note []byte, end bool) <-chan error {
	prefixes, err := w.cut(end)
	if err != nil {
		failed := make(chan error, 1)
		failed <- err
		return failed
	}
	return w.round.Seal(note, prefixes...)
}

func (w *Writer) cut(end bool) (prefixes []lockstep.Prefix, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	end = end || !w.canSeal()
	for _, f := range w.open {
		if end || !f.canCut() {
			w.end(f)
		}
	}
	if err := w.ending.Wait(); err != nil {
		return nil, err
	}
	missing := w.taken.Load()
	for _, f := range w.files {
		switch {
		case f.parquet != nil:
			if err := f.parquet.Seal(); err != nil {
				return nil, err
			}
			f.rows, _ = f.parquet.Written()
			prefixes = append(prefixes, f.out.Cut(f.rows))
		case f.whole == nil:
			f.whole = new(f.out.End(f.rows))
			fallthrough
		default:
			prefixes = append(prefixes, *f.whole)
		}
		missing -= f.rows
	}
	if missing > 0 {
		return nil, lockstep.Fatal(fmt.Errorf("the output was sealed while %d rows were still being encoded", missing))
	}
	return prefixes, nil
}
