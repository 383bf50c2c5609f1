package python

import (
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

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

// listInputs returns the files at or below each URL, and a hash of their names and versions.
func listInputs(ctx context.Context, urls []string) (files []lockstep.Input, hash string, _ error) {
	for _, url := range urls {
		place, objects, err := listInput(ctx, strings.TrimPrefix(wire.Unescape(url), "file://"))
		if err != nil {
			return nil, "", err
		}
		if len(objects) == 0 {
			return nil, "", lockstep.Refuse(fmt.Errorf("the program names %s as an input, which has no files", url))
		}
		for _, o := range objects {
			files = append(files, lockstep.Input{Name: place.URL(o.Key), Version: fmt.Sprint(o.Size, " ", o.Version)})
		}
	}
	return files, store.Hash(lockstep.Encode(files)), nil
}

func listInput(ctx context.Context, url string) (store.Store, []store.Object, error) {
	place, err := store.Open(ctx, url)
	if err != nil {
		return nil, nil, err
	}
	objects, err := place.List(ctx, "")
	folder, name := path.Split(url)
	if err != nil || len(objects) > 0 || !strings.HasPrefix(folder, "s3://") || folder == "s3://" {
		return place, objects, err
	}
	// A bucket lists only what lies below a name, and not the object that has it.
	if place, err = store.Open(ctx, folder); err != nil {
		return nil, nil, err
	}
	objects, err = place.List(ctx, name)
	return place, slices.DeleteFunc(objects, func(o store.Object) bool { return o.Key != name }), err
}
