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

func (e *Download) end() int64 { return e.offset + int64(len(e.data)) }

// Within returns what some downloads have of the bytes from to to of a file, in their order.
func Within(downloads []Download, f listing.File, from, to int64) (within []Download) {
	for _, e := range downloads {
		if lo, hi := max(e.offset, from), min(e.end(), to); lo < hi && e.url == f.URL && e.version == f.Version && f.Section == nil {
			within = append(within, Download{e.url, e.version, lo, e.data[lo-e.offset : hi-e.offset]})
		}
	}
	return within
}

// readParts is store.ReadParts that asks only for what some downloads of the object lack. It lets go of each as soon as it has been copied.
func readParts(ctx context.Context, s store.Store, o store.Object, have []Download, parts [][]byte, offset int64, full func([]byte)) error {
	for ; len(have) > 0 && len(parts) > 0; parts = parts[1:] {
		for rest := parts[0]; len(rest) > 0; {
			have = slices.DeleteFunc(have, func(e Download) bool { return e.end() <= offset })
			n := len(rest)
			if len(have) > 0 && have[0].offset <= offset {
				n = copy(rest, have[0].data[offset-have[0].offset:])
			} else {
				if len(have) > 0 {
					n = int(min(int64(n), have[0].offset-offset))
				}
				if err := s.ReadAt(ctx, o, rest[:n], offset); err != nil {
					return err
				}
			}
			rest, offset = rest[n:], offset+int64(n)
		}
		have = slices.DeleteFunc(have, func(e Download) bool { return e.end() <= offset })
		full(parts[0])
		parts[0] = nil
	}
	if len(parts) == 0 {
		return nil
	}
	return store.ReadParts(ctx, s, o, parts, offset, full)
}
