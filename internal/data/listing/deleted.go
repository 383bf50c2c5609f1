package listing

import (
	"compress/zlib"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/data/parquet"
)

// deletedMark begins the last field of a line whose file has rows that are no longer the table's.
// The rest is a bitmap with a one for each of those, compressed by zlib, in base64.
const deletedMark = "#deleted="

// cutDeleted returns the lines of a list without that field, and its values by URL.
func cutDeleted(lines []string) (_ []string, bitmaps map[string]string) {
	rest, bitmaps := make([]string, len(lines)), map[string]string{}
	for i, line := range lines {
		before, bitmap, found := strings.Cut(line, "\t"+deletedMark)
		if rest[i] = before; found {
			url, _, _ := strings.Cut(before, "\t")
			bitmaps[normal(url)] = bitmap
		}
	}
	return rest, bitmaps
}

// checkDeleted refuses deletions on a line that names anything but one file.
func (l *Listing) checkDeleted() error {
	named := map[string]bool{}
	for _, f := range l.Files {
		if _, has := l.deleted[f.URL]; has {
			named[f.URL] = true
		}
	}
	for url := range l.deleted {
		if !named[url] {
			return fmt.Errorf("the list has %s after %s, which is not one file", deletedMark, url)
		}
	}
	return nil
}

// setDeleted gives files their Deleted.
func (l *Listing) setDeleted(files []File, footers []*parquet.File) error {
	var decoding errgroup.Group
	decoding.SetLimit(runtime.GOMAXPROCS(0))
	for i, f := range files {
		if text, has := l.deleted[f.URL]; has {
			decoding.Go(func() (err error) {
				if files[i].Deleted, err = decodeDeleted(text, footers[i]); err != nil {
					return fmt.Errorf("what follows %s is no bitmap of the rows of %s: %w", deletedMark, f.URL, err)
				}
				return nil
			})
		}
	}
	return decoding.Wait()
}

func decodeDeleted(text string, footer *parquet.File) (*parquet.Deletions, error) {
	unpacked, err := zlib.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(text)))
	if err != nil {
		return nil, err
	}
	most := (footer.Rows + 7) / 8
	bitmap, err := io.ReadAll(io.LimitReader(unpacked, most+1))
	switch {
	case err != nil:
		return nil, err
	case strings.Contains(text, "\t"):
		return nil, errors.New("it must be the last field of its line")
	case int64(len(bitmap)) > most:
		return nil, fmt.Errorf("the file has only %d rows", footer.Rows)
	}
	return footer.Deletions(bitmap)
}
