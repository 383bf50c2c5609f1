package store

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// ListTouched is List, with a time for each key that advances if the object is replaced and then
// put back, which its Version need not show. It may also advance for less. It is for readers that cannot pin a Version.
func ListTouched(ctx context.Context, s Store, prefix string) ([]Object, map[string]time.Time, error) {
	touched := map[string]time.Time{}
	if b, ok := s.(*bucket); ok {
		objects, err := b.list(ctx, prefix, touched)
		return objects, touched, err
	}
	objects, err := s.List(ctx, prefix)
	d, ok := s.(directory)
	if !ok || err != nil {
		return objects, touched, err
	}
	err = d.client.withFile(ctx, &d.client.lists, func() error {
		moves := lastMoves{root: strings.TrimSuffix(d.URL(""), "/") + "/", known: map[string]int64{}}
		for _, o := range objects {
			touched[o.Key] = time.Unix(0, moves.of(d.URL(o.Key)))
		}
		return nil
	})
	return objects, touched, err
}

// lastMoves finds when a symbolic link on the way to a path, or a directory at or below the root, was last put in place.
// A directory above the root does not count: a move leaves the same mark on it as chmod or cp -a, which leave the root alone.
type lastMoves struct {
	root  string // ends in a slash
	known map[string]int64
}

func (m lastMoves) of(name string) int64 {
	parent := filepath.Dir(name)
	if last, known := m.known[name]; known || parent == name {
		return last
	}
	m.known[name] = 0 // Links may form a loop.
	last := m.of(parent)
	info, err := os.Lstat(name) // If this fails, the next listing will miss the file.
	if err == nil && info.Mode()&fs.ModeSymlink != 0 {
		last = max(last, changeTime(info.Sys().(*syscall.Stat_t)), m.of(linkTarget(name)))
		info, err = os.Stat(name)
	}
	if err == nil && info.IsDir() && strings.HasPrefix(name+"/", m.root) {
		// A new entry, such as a step's temporary file, sets both times. A move sets only the change time.
		if changed := changeTime(info.Sys().(*syscall.Stat_t)); changed != info.ModTime().UnixNano() {
			last = max(last, changed)
		}
	}
	m.known[name] = last
	return last
}

// linkTarget follows one link, and returns name if it cannot.
func linkTarget(name string) string {
	target, err := os.Readlink(name)
	if filepath.IsAbs(target) {
		return filepath.Clean(target)
	}
	parent, parentErr := filepath.EvalSymlinks(filepath.Dir(name))
	if err != nil || parentErr != nil {
		return name
	}
	return filepath.Join(parent, target)
}
