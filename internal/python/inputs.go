package python

import (
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"lockstep"
	"lockstep/internal/proto/wire"
	"lockstep/store"
)

// A program names what it reads in comments, and not in a function, since the machine
// that submits a job need not have Python, nor the libraries that the program imports.
var inputComment = regexp.MustCompile(`(?m)^\x{feff}?[ \t]*#[ \t]*lockstep-input:[ \t]*(\S.*?)[ \t\r]*$`)

// namedInputs returns the URLs in a program's comments.
func namedInputs(source []byte, args string) (urls []string) {
	for _, comment := range inputComment.FindAllSubmatch(source, -1) {
		urls = append(urls, wire.Escape(strings.ReplaceAll(string(comment[1]), "{args}", args)))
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

// listInputs returns the files at or below each URL.
func listInputs(ctx context.Context, urls []string) (files []lockstep.Input, l listing, _ error) {
	for _, url := range urls {
		place, objects, touched, err := listInput(ctx, strings.TrimPrefix(wire.Unescape(url), "file://"))
		if err != nil {
			return nil, listing{}, err
		}
		if len(objects) == 0 {
			return nil, listing{}, lockstep.Refuse(fmt.Errorf("the program names %s as an input, which has no files", url))
		}
		var latest int64
		for _, o := range objects {
			files = append(files, lockstep.Input{Name: place.URL(o.Key), Version: fmt.Sprint(o.Size, " ", o.Version)})
			if at := touched[o.Key]; !at.IsZero() {
				latest = max(latest, at.UnixNano())
			}
		}
		l.Touched = append(l.Touched, latest)
	}
	l.Listed = store.Hash(lockstep.Encode(files))
	return files, l, nil
}

func listInput(ctx context.Context, url string) (store.Store, []store.Object, map[string]time.Time, error) {
	place, err := store.Open(ctx, url)
	if err != nil {
		return nil, nil, nil, err
	}
	objects, touched, err := store.ListTouched(ctx, place, "")
	folder, name := path.Split(url)
	if err != nil || len(objects) > 0 || !strings.HasPrefix(folder, "s3://") || folder == "s3://" {
		return place, objects, touched, err
	}
	// A bucket lists only what lies below a name, and not the object that has it.
	if place, err = store.Open(ctx, folder); err != nil {
		return nil, nil, nil, err
	}
	objects, touched, err = store.ListTouched(ctx, place, name)
	return place, slices.DeleteFunc(objects, func(o store.Object) bool { return o.Key != name }), touched, err
}
