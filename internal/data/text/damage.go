package text

// Plain text has no checksum, but some damage shows all the same.

import (
	"bytes"
	"context"
	"errors"
)

// zeroRun is longer than the padding of any value, and shorter than a block that a disk or a download can lose.
var zeroRun [128]byte

// checkZeros fails if a part of the text has a hole, or ends the file in a zero byte.
func (c *cutter) checkZeros(from, to int) error {
	part := c.text[from:to]
	if bytes.IndexByte(part, 0) < 0 {
		return nil
	}
	at := bytes.Index(part, zeroRun[:])
	if at < 0 && part[len(part)-1] == 0 {
		at = len(part) - 1
	} else if at < 0 {
		return nil
	}
	return flawAt(from+at, "it has zero bytes in place of text, so it is damaged: copy or write it again")
}

// checkLastLine is for one that has no end, and begins at an offset.
func (c *cutter) checkLastLine(from int) error {
	line := c.text[from:]
	if !c.NeedsLastEnd || isBlank(line) || line[len(line)-1] == '\r' || c.Format == GFF3 && (line[0] == '>' || isSequence(line)) {
		return nil
	}
	return flawAt(from, "the last line has no end, so the file seems cut short: copy it again, or if it is whole, %s", advise("lastline=whole"))
}

// diskBlock divides the size of a file whose writer was killed with a full buffer, or found the disk full.
const diskBlock = 4096

// suspectCuts has plain CSV and TSV files that end with a block need the end of their last line.
// Many writers leave that out, so none does if some other file of the table lacks it.
func (t *Table) suspectCuts(ctx context.Context, files []Stored) error {
	var suspects []*Summary
	var others []Stored
	for i, f := range t.Files {
		switch {
		case !f.Format.isDelimited() || f.Packing != Plain || f.isEmpty():
		case files[i].Object.Size%diskBlock == 0:
			suspects = append(suspects, f)
		case len(others) < deepFiles:
			others = append(others, files[i])
		}
	}
	if len(suspects) == 0 {
		return nil
	}
	lasts := make([]byte, len(others))
	err := forEachFile(ctx, len(others), func(i int, _ bool) error {
		return others[i].Store.ReadAt(ctx, others[i].Object, lasts[i:i+1], others[i].Object.Size-1)
	})
	for _, f := range suspects {
		f.NeedsLastEnd = len(bytes.Trim(lasts, "\r\n")) == 0
	}
	return err
}

// findDamage returns the Error of a gzip file whose checksum shows why its text is not valid. It returns nil if there is none, or if that would take long.
func (f *File) findDamage(ctx context.Context) error {
	if f.Packing != Gzip || f.Object.Size > mostStoredForMessage {
		return nil
	}
	in := f.open(ctx, span{to: f.Object.Size, window: 4 * lastStep})
	defer in.close()
	var text []byte
	var err error
	for all := 0; all < mostTextForMessage && err == nil; all += len(text) {
		text, _, err = in.more(text[:0], lastStep, f.Object.Size)
	}
	if damage, is := errors.AsType[*Error](err); is {
		return damage
	}
	return nil
}
