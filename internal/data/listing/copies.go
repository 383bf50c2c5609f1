package listing

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"path"
	"slices"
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
	// pyarrow gives a file of one such name to each partition, and by default names their folders by the values alone.
	pyarrowsName = re(`^[0-9a-f]{32}-\d+\.parquet$`)
	numberOrDate = re(`^[-\d.]+$`)
)

// checkCopies refuses a file that was found, if it has the bytes of another and a name made from the other's.
// Either alone is no proof: a browser calls another download "a (1)" too, and two days may have equal rows.
func checkCopies(ctx context.Context, s *Stores, files []File, footers []*parquet.File) error {
	type twin struct {
		size   int64
		footer uint64
	}
	twins, places := map[twin]int{}, make(map[string]int, len(files))
	// A unique name is sought in every folder of its partition, and one file stands for the folders that are a series.
	type namesake struct {
		twin
		name string
	}
	namesakes, series := map[namesake][]int{}, map[int]string{}
	twinOf := func(i int) twin { return twin{files[i].Size, footers[i].FooterHash} }
	for i, f := range files {
		twins[twinOf(i)]++
		places[f.URL] = i
	}
	for i, f := range files {
		if twins[twinOf(i)] > 1 && uniqueName.MatchString(path.Base(f.URL)) {
			key := namesake{twinOf(i), withoutFolders(f.URL)}
			series[i] = seriesOf(f.URL)
			if !slices.ContainsFunc(namesakes[key], func(at int) bool { return series[at] == series[i] }) {
				namesakes[key] = append(namesakes[key], i)
			}
		}
	}
	for i, f := range files {
		if f.named || footers[i].Rows == 0 || twins[twinOf(i)] == 1 {
			continue
		}
		var suspects []int
		for _, url := range slices.AppendSeq([]string{f.URL}, originalsOf(f.URL)) {
			if at, exists := places[url]; exists && url != f.URL && twinOf(at) == twinOf(i) {
				suspects = append(suspects, at)
			}
			for _, at := range namesakes[namesake{twinOf(i), withoutFolders(url)}] {
				isOriginal := path.Base(url) == path.Base(f.URL) && len(f.URL) < len(files[at].URL) && !files[at].named // The other's turn will come.
				if series[at] != series[i] && !isOriginal {
					suspects = append(suspects, at)
				}
			}
		}
		for _, at := range suspects {
			if same, err := s.sameBytes(ctx, f, files[at]); err != nil {
				return err
			} else if same {
				return fmt.Errorf("%s is a copy of %s, by its name and its bytes, and would double those rows: remove it, or name each of the table's files in an @FILE", f.URL, files[at].URL)
			}
		}
	}
	return nil
}

// seriesOf returns a file's folder, less the steps that may be pyarrow's partitions by a number or a date.
func seriesOf(url string) string {
	steps := strings.Split(path.Dir(url), "/")
	// It names all of a file's partitions in one way, so none lies above a name=value.
	for i := len(steps) - 1; i >= 0 && !strings.Contains(steps[i], "="); i-- {
		if pyarrowsName.MatchString(path.Base(url)) && numberOrDate.MatchString(steps[i]) {
			steps[i] = "0"
		}
	}
	return strings.Join(steps, "/")
}

// withoutFolders returns a file's partitions and its name.
func withoutFolders(url string) string {
	steps := slices.DeleteFunc(strings.Split(path.Dir(url), "/"), func(step string) bool { return !strings.Contains(step, "=") })
	return strings.Join(append(steps, path.Base(url)), "/")
}

// originalsOf yields the URLs that become url if words are added to one name: at its end, before
// a suffix, or with a space at its start. A partition's name is a value, so its files' rows are no other's.
func originalsOf(url string) iter.Seq[string] {
	return func(yield func(string) bool) {
		start, isUnique := 0, uniqueName.MatchString(path.Base(url))
		for name := range strings.SplitSeq(url, "/") {
			var breaks [][]int
			if isFile := start+len(name) == len(url); isFile || !strings.Contains(name, "=") {
				breaks = wordBreak().FindAllStringIndex(name, -1)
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
			if isUnique && start+len(name) == len(url) && !cutsOfUnique(name, without) {
				return
			}
			start += len(name) + 1
		}
	}
}

// cutsOfUnique yields what else may have been added to a file's unique name: any prefix, or letters before a suffix.
// Among plain names, such as a.parquet and ab.parquet, those would prove nothing.
func cutsOfUnique(name string, yield func(from, to int) bool) bool {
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
func (s *Stores) sameBytes(ctx context.Context, a, b File) (bool, error) {
	const step = 16 << 20
	for from := int64(0); from < a.Size; from += step {
		var data [2][]byte
		for i, f := range []File{a, b} {
			holder, object, err := s.Object(ctx, f)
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
