package listing

import (
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"lockstep/store"
)

// Stores reaches objects by their whole URLs, since the files of a list have no
// root in common. It opens each bucket once. The zero value is ready.
type Stores struct {
	mu      sync.Mutex
	buckets map[string]store.Store
}

// locate returns a store that holds url, and its key there.
func (s *Stores) locate(ctx context.Context, url string) (_ store.Store, key string, err error) {
	rest, inBucket := strings.CutPrefix(url, "s3://")
	if !inBucket {
		local, err := store.Open(ctx, url)
		return local, "", err
	}
	name, key, _ := strings.Cut(rest, "/")
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.buckets == nil {
		s.buckets = map[string]store.Store{}
	}
	if s.buckets[name] == nil {
		s.buckets[name], err = store.Open(ctx, "s3://"+name)
	}
	return s.buckets[name], key, err
}

// list returns the objects below a directory whose keys, counted from there,
// begin with prefix.
func (s *Stores) list(ctx context.Context, dir, prefix string) ([]store.Object, error) {
	holder, key, err := s.locate(ctx, dir+"/")
	if err != nil {
		return nil, err
	}
	objects, err := holder.List(ctx, key+prefix)
	for i := range objects {
		objects[i].Key = strings.TrimPrefix(objects[i].Key, key)
	}
	// A local file lists itself.
	return slices.DeleteFunc(objects, func(o store.Object) bool { return o.Key == "" }), err
}

// stat returns the object at url, or nil if there is none.
func (s *Stores) stat(ctx context.Context, url string) (*store.Object, error) {
	if info, err := os.Stat(url); err == nil && info.IsDir() {
		return nil, nil // and there is no need to walk it
	}
	holder, key, err := s.locate(ctx, url)
	if err != nil {
		return nil, err
	}
	return store.Stat(ctx, holder, key)
}

// Object returns what it takes to read f.
func (s *Stores) Object(ctx context.Context, f File) (store.Store, store.Object, error) {
	holder, key, err := s.locate(ctx, f.URL)
	if f.Pin != nil {
		holder = pinned{holder, *f.Pin}
	}
	return holder, store.Object{Key: key, Size: f.Size, Version: f.Version}, err
}

// normal spells a URL without file://, and without a slash at the end.
func normal(url string) string {
	return strings.TrimRight(strings.TrimPrefix(url, "file://"), "/")
}

// canonical is store.Canonical, without a slash at the end even of the root.
func canonical(url string) string { return normal(store.Canonical(url)) }

// keyIn returns the name that url has below dir, if it lies there.
// A directory is also known by its inode: it may be mounted twice, or on a file system that ignores case.
func keyIn(dir, url string) (key string, below bool) {
	dir, url = canonical(dir), canonical(url)
	if key, below := strings.CutPrefix(url+"/", dir+"/"); below {
		return strings.TrimSuffix(key, "/"), true
	}
	if want, err := os.Stat(dir); err == nil {
		for at := url; filepath.IsAbs(at) && at != "/"; at = filepath.Dir(at) {
			if info, err := os.Stat(at); err == nil && os.SameFile(info, want) {
				return strings.TrimPrefix(url[len(at):], "/"), true
			}
		}
	}
	return "", false
}

// linksBelow yields the keys of the symbolic links to directories that a search follows below the key dir.
// It gives up where the search does, which reports why. A loop of links ends so, at too many of them or too long a name.
func (at searchPath) linksBelow(dir string, yield func(key string)) (ok bool) {
	stops := func(err error) bool {
		return err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
	}
	entries, err := os.ReadDir(at.root + "/" + dir)
	if stops(err) {
		return errors.Is(err, os.ErrPermission) && at.passesOver(dir)
	}
	for _, entry := range entries {
		key, isDir := path.Join(dir, entry.Name()), entry.IsDir()
		if !strings.HasPrefix(key, at.prefix()) || hiddenPart(key) != "" {
			continue
		}
		if entry.Type()&os.ModeSymlink != 0 {
			info, err := os.Stat(at.root + "/" + key)
			if stops(err) {
				return false
			}
			if isDir = err == nil && info.IsDir(); isDir {
				yield(key)
			}
		}
		if isDir && !at.linksBelow(key, yield) {
			return false
		}
	}
	return true
}
