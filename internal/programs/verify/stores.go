package verify

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"strings"
	"sync"

	"lockstep/store"
)

// stores opens each store once, since a bucket's client looks up credentials of its own.
type stores struct {
	lock   sync.Mutex
	opened map[string]store.Store
	logs   sync.Map // see logsAt
}

func (s *stores) open(ctx context.Context, url string) (store.Store, error) {
	s.lock.Lock()
	defer s.lock.Unlock()
	if opened := s.opened[url]; opened != nil {
		return opened, nil
	}
	opened, err := store.Open(ctx, url)
	if err != nil {
		return nil, err
	}
	if s.opened == nil {
		s.opened = map[string]store.Store{}
	}
	s.opened[url] = opened
	return opened, nil
}

// An inputFile is an object that may be a file of a table.
type inputFile struct {
	Store     string           `json:"store"`
	Object    store.Object     `json:"object"`
	Partition []partitionValue `json:"partition,omitempty"`
	Deleted   string           `json:"deleted,omitempty"` // as a list has it

	url     string
	below   string // its path below what was listed; empty if it is that itself
	isMatch bool   // of a glob
}

// list returns everything at or below a URL.
func (s *stores) list(ctx context.Context, url string) ([]inputFile, error) {
	origin, key := url, ""
	if location, isS3 := strings.CutPrefix(url, "s3://"); isS3 {
		bucket, rest, _ := strings.Cut(location, "/")
		origin, key = "s3://"+bucket, strings.Trim(rest, "/")
	}
	opened, err := s.open(ctx, origin)
	if err != nil {
		return nil, err
	}
	objects, err := opened.List(ctx, strings.TrimPrefix(key+"/", "/"))
	if (err == nil || errors.Is(err, fs.ErrPermission)) && len(objects) == 0 && key != "" {
		if file, fileErr := store.Stat(ctx, opened, key); file != nil {
			objects, err = []store.Object{*file}, fileErr
		} else {
			err = cmp.Or(fileErr, err)
		}
	}
	var sources []inputFile
	for _, o := range objects {
		sources = append(sources, inputFile{Store: origin, Object: o, url: opened.URL(o.Key), below: strings.TrimPrefix(o.Key[len(key):], "/")})
	}
	return sources, err
}
