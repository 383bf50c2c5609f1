package table

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"path"
	"strings"
	"unicode"

	"lockstep/internal/data/parquet"
)

var (
	// wordBreak matches where a tool's addition to a name may begin or end.
	wordBreak = re(`[^\pL\pN]|$`)
	// numbering matches the additions by which writers tell a table's own files apart. Hive's _copy_1 is a later insert.
	numbering = re(`^([-_.]\d+|_copy_\d+)+$`)
	// uniqueName matches a file's name that no writer would make twice.
	uniqueName = re(uuid + `|[0-9a-f]{16}`)
)

// checkCopies refuses a file that was found, if it has the bytes of another and a name made from the other's.
// Either alone is no proof: a browser calls another download "a (1)" too, and two days may have equal rows.
func checkCopies(ctx context.Context, s *stores, files []File, footers []*parquet.File) error {
	type twin struct {
		size   int64
		footer uint64
	}
	twins, places := map[twin]int{}, make(map[string]int, len(files))
	twinOf := func(i int) twin { return twin{files[i].Size, footers[i].FooterHash} }
	for i, f := range files {
		twins[twinOf(i)]++
		places[f.URL] = i
	}
	for i, f := range files {
		if f.named || footers[i].Rows == 0 || twins[twinOf(i)] == 1 {
			continue
		}
		for url := range originalsOf(f.URL) {
			at, exists := places[url]
			if !exists || twinOf(at) != twinOf(i) {
				continue
			}
			if same, err := s.sameBytes(ctx, f, files[at]); err != nil {
				return err
			} else if same {
				return fmt.Errorf("%s is a copy of %s, by its name and its bytes, and would double those rows: remove it, or name each of the table's files in an @FILE", f.URL, url)
			}
		}
	}
	return nil
}

// originalsOf yields the URLs that become url if words are added to one name: at its end, before
// a suffix, or with a space at its start. A partition's name is a value, so its files' rows are no other's.
func originalsOf(url string) iter.Seq[string] {
	return func(yield func(string) bool) {
		start, isUnique := 0, uniqueName.MatchString(path.Base(url))
		for name := range strings.SplitSeq(url, "/") {
			var breaks [][]int
			if isFile := start+len(name) == len(url); isFile || !strings.Contains(name, "=") {
				breaks = wordBreak.FindAllStringIndex(name, -1)
			}
			without := func(from, to int) bool { return yield(url[:start+from] + url[start+to:]) }
			for i, b := range breaks {
				mark := name[b[0]:b[1]]
				if mark == " " && !without(0, b[1]) {
					return
				}
				for _, from := range breaks[:i] {
					if (mark == "." || mark == "") && !numbering.MatchString(name[from[0]:b[0]]) && !without(from[0], b[0]) {
						return
					}
				}
			}
			if isUnique && !cutsOfUnique(name, start+len(name) == len(url), without) {
				return
			}
			start += len(name) + 1
		}
	}
}

// cutsOfUnique yields what else may have been added to the path of a file with a unique name: a whole directory, any
// prefix, or letters before a suffix. Among plain names, such as a.parquet and ab.parquet, those would prove nothing.
func cutsOfUnique(name string, isFile bool, yield func(from, to int) bool) bool {
	if !isFile {
		return strings.Contains(name, "=") || yield(0, len(name)+1)
	}
	for from, r := range name {
		added, _, _ := strings.Cut(name[from:], ".")
		// Digits alone are a writer's numbering.
		if strings.ContainsFunc(name[:from], unicode.IsLetter) && !yield(0, from) || unicode.IsLetter(r) && !yield(from, from+len(added)) {
			return false
		}
	}
	return true
}

// sameBytes compares two files of one size.
func (s *stores) sameBytes(ctx context.Context, a, b File) (bool, error) {
	const step = 16 << 20
	for from := int64(0); from < a.Size; from += step {
		var data [2][]byte
		for i, f := range []File{a, b} {
			holder, object, err := s.object(ctx, f)
			if data[i] = make([]byte, min(step, f.Size-from)); err == nil {
				err = holder.ReadAt(ctx, object, data[i], from)
			}
			if err != nil {
				return false, fmt.Errorf("reading %s: %w", f.URL, err)
			}
		}
		if !bytes.Equal(data[0], data[1]) {
			return false, nil
		}
	}
	return true, nil
}
