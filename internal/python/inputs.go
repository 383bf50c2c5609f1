package python

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/sync/errgroup"

	"lockstep"
	"lockstep/internal/data/table"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// namedInputs returns the URLs in a program's comments.
func namedInputs(source []byte, args string) (urls []string) {
	declared, _, _ := Source{Modules: map[string]Module{"": {Source: source}}}.declarations()
	for _, url := range declared {
		urls = append(urls, wire.Escape(strings.ReplaceAll(url, "{args}", args)))
	}
	return urls
}

// listing is the state of a program's inputs.
type listing struct {
	// Listed is a hash of their files' names and versions.
	Listed string
	// Touched has for each input the latest time, in nanoseconds, that store.ListTouched gives a file.
	Touched []int64
}

func (l listing) touchedSince(earlier []int64) bool {
	for i, then := range earlier {
		if l.Touched[i] > then {
			return true
		}
	}
	return false
}

// listedAtOnce is how many URLs are listed together.
const listedAtOnce = 64

// listInputs returns the files that the declared URLs name. Unlike a table's, they may be of any kind, and hidden ones count.
func listInputs(ctx context.Context, declared []string) (files []lockstep.Input, l listing, _ error) {
	urls, err := withListed(declared)
	if err != nil {
		return nil, listing{}, err
	}
	found := make([][]lockstep.Input, len(urls))
	l.Touched = make([]int64, len(urls))
	listings, ctx := errgroup.WithContext(ctx)
	listings.SetLimit(listedAtOnce)
	for i, url := range urls {
		listings.Go(func() (err error) {
			if found[i], l.Touched[i], err = listInput(ctx, url); err == nil && len(found[i]) == 0 {
				err = lockstep.Refuse(fmt.Errorf("the program names %q as an input, which has no files", url))
			}
			return err
		})
	}
	if err := listings.Wait(); err != nil {
		return nil, listing{}, err
	}
	files = slices.Concat(found...)
	l.Listed = store.Hash(lockstep.Encode(files))
	return files, l, nil
}

// withListed replaces each @FILE by that file and the URLs in it.
func withListed(declared []string) (urls []string, _ error) {
	for _, text := range declared {
		file, isList := strings.CutPrefix(wire.Unescape(text), "@")
		if urls = append(urls, file); !isList {
			continue
		}
		lines, err := table.ListedIn(file)
		if err != nil {
			return nil, lockstep.Refuse(fmt.Errorf("the program names %s as an input: %w", text, err))
		}
		urls = append(urls, lines...)
	}
	return urls, nil
}

// listInput returns the files at or below a URL, or else those that it matches as a glob.
func listInput(ctx context.Context, url string) (files []lockstep.Input, latest int64, err error) {
	if url == "" {
		return nil, 0, nil
	}
	search := func(root, glob string) {
		var place store.Store
		if place, err = store.Open(ctx, root); err != nil {
			return
		}
		var objects []store.Object
		var touched map[string]time.Time
		objects, touched, err = store.ListTouched(ctx, place, glob[:max(strings.IndexAny(glob, store.Wildcards+`\`), 0)])
		for _, o := range objects {
			if matches(glob, o.Key) {
				files = append(files, lockstep.Input{Name: place.URL(o.Key), Version: fmt.Sprint(o.Size, " ", o.Version)})
				latest = max(latest, touched[o.Key].UnixNano())
			}
		}
	}
	search(store.Absolute(url), "")
	if root, glob, is := store.CutGlob(store.AbsoluteGlob(url)); is && len(files) == 0 && err == nil && root != "s3://" {
		search(root, glob)
	}
	return files, latest, err
}

// matches reports whether a glob names key, or a directory that holds it.
func matches(glob, key string) bool {
	for name := key; glob != "" && name != "."; name = path.Dir(name) {
		if doublestar.MatchUnvalidated(glob, name) {
			return true
		}
	}
	return glob == ""
}
