package verify

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"unicode"

	"github.com/zeebo/xxh3"

	"lockstep/internal/lazy"
)

var (
	nameWord = lazy.Compile(`(?s).[\pL\pN]*`)
	// ownNumber is what a writer adds to the name of one of a table's files, for the next.
	ownNumber = lazy.Compile(`^((_copy_|[._-])\d+)+$`)
	// randomID is in the names that a writer gives to one file only.
	randomID     = lazy.Compile(`[0-9a-f]{16}|[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`)
	valueStep    = lazy.Compile(`[^/]*=[^/]*`)
	byPyarrow    = lazy.Compile(`/[0-9a-f]{32}-\d+\.parquet$`)
	numericSteps = lazy.Compile(`(/[-\d.]+)+/`)
)

// shorterNames returns what a file or a directory may have been called before it was copied.
func shorterNames(name string) (names []string) {
	words := append(nameWord().FindAllString(name, -1), "")
	for end, word := range words {
		rest := strings.Join(words[end:], "")
		if after, spaced := strings.CutPrefix(rest, " "); spaced {
			names = append(names, after)
		}
		for kept := 1; kept < end && (word == "" || word[0] == '.'); kept++ {
			if !ownNumber.MatchString(strings.Join(words[kept:end], "")) {
				names = append(names, strings.Join(words[:kept], "")+rest)
			}
		}
	}
	return names
}

// namesWithin returns what a file's name becomes without a prefix that has a letter, or an ending that begins with one.
func namesWithin(name string) (names []string) {
	hasLetter := false
	for at, r := range name {
		if hasLetter {
			names = append(names, name[at:])
		}
		if unicode.IsLetter(r) {
			hasLetter = true
			names = append(names, name[:at]+name[at+strings.Index(name[at:]+".", "."):])
		}
	}
	return names
}

// checkCopies refuses a file that is named after another and has its bytes, unless the user has named it.
func (s *stores) checkCopies(ctx context.Context, files []inputFile, found []*description) error {
	bySize := map[int64]map[string]inputFile{}
	for _, f := range files {
		if bySize[f.Object.Size] == nil {
			bySize[f.Object.Size] = map[string]inputFile{}
		}
		bySize[f.Object.Size][f.url] = f
	}
	for i, f := range files {
		alike, steps := bySize[f.Object.Size], strings.Split(f.url, "/")
		if f.below == "" || found[i].rows == 0 || len(alike) == 1 {
			continue
		}
		var urls []string
		hasID := randomID.MatchString(steps[len(steps)-1])
		for at, step := range steps {
			if at < len(steps)-1 && strings.Contains(step, "=") {
				continue
			}
			names := shorterNames(step)
			if hasID && at == len(steps)-1 {
				names = append(names, namesWithin(step)...)
			}
			for _, steps[at] = range names {
				urls = append(urls, strings.Join(steps, "/"))
			}
			steps[at] = step
		}
		for _, url := range urls {
			if original, exists := alike[url]; exists {
				if err := s.checkDiffers(ctx, f, original); err != nil {
					return err
				}
			}
		}
	}
	return s.checkOtherFolders(ctx, files, found)
}

// checkOtherFolders seeks the original of a file with a random name in all of its partition.
// Folders that are named by a number or a date are passed over for a file of pyarrow's, which gives each such partition one of that name.
func (s *stores) checkOtherFolders(ctx context.Context, files []inputFile, found []*description) error {
	type identity struct {
		size            int64
		tail            uint64
		partition, name string
	}
	as := func(i int, name string) identity {
		return identity{files[i].Object.Size, found[i].tailHash, path.Join(valueStep().FindAllString(path.Dir(files[i].url), -1)...), name}
	}
	shape := func(f inputFile) string {
		if !byPyarrow.MatchString(f.url) {
			return path.Dir(f.url)
		}
		folder := path.Dir(f.url) + "/"
		above := strings.LastIndex(folder, "=") + 1 // Those above a name=value are not of its making.
		return folder[:above] + numericSteps().ReplaceAllStringFunc(folder[above:], func(steps string) string { return strings.Repeat("/", strings.Count(steps, "/")) })
	}
	byShape := map[identity]map[string]inputFile{}
	var unnamed []int
	for i, f := range files {
		if name := path.Base(f.url); found[i].rows > 0 && randomID.MatchString(name) {
			id := as(i, name)
			if byShape[id] == nil {
				byShape[id] = map[string]inputFile{}
			}
			byShape[id][shape(f)] = f
			if f.below != "" {
				unnamed = append(unnamed, i)
			}
		}
	}
	for _, i := range unnamed {
		name, own := path.Base(files[i].url), shape(files[i])
		id := as(i, name)
		for _, id.name = range slices.Concat([]string{name}, shorterNames(name), namesWithin(name)) {
			for other, original := range byShape[id] {
				// Of two with one name, the one with the longer path is called the copy.
				if other == own || id.name == name && original.below != "" && len(original.url) > len(files[i].url) {
					continue
				}
				if err := s.checkDiffers(ctx, files[i], original); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// checkDiffers compares two files of one size from their ends, since footers nearly always differ.
func (s *stores) checkDiffers(ctx context.Context, f, original inputFile) error {
	buffer := make([]byte, min(f.Object.Size, 1<<20))
	for end := f.Object.Size; end > 0; end -= int64(len(buffer)) {
		var hashes [2]xxh3.Uint128
		for i, file := range []inputFile{f, original} {
			opened, err := s.open(ctx, file.Store)
			if err == nil {
				err = opened.ReadAt(ctx, file.Object, buffer, max(end-int64(len(buffer)), 0))
			}
			if err != nil {
				return err
			}
			hashes[i] = xxh3.Hash128(buffer)
		}
		if hashes[0] != hashes[1] {
			return nil
		}
	}
	return fmt.Errorf("%s is a copy of %s: remove it, or list the table's files in a file, and pass @FILE", f.url, original.url)
}
