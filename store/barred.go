package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
)

type unneededKey struct{}

// WithUnneeded returns a context whose listings pass over a local directory that may not be opened, if unneeded
// says so of its key. It is then listed as an empty object. With any other context, those under a name that begins with a dot are.
func WithUnneeded(ctx context.Context, unneeded func(key string) bool) context.Context {
	return context.WithValue(ctx, unneededKey{}, unneeded)
}

func hasDotName(key string) bool { return strings.Contains("/"+key, "/.") }

// followNeeded is follow, but such a directory is given to passOver, and seems to be missing.
func (d directory) followNeeded(ctx context.Context, passOver func(key string)) func(string) (fs.FileInfo, error) {
	unneeded, ok := ctx.Value(unneededKey{}).(func(string) bool)
	if !ok {
		unneeded = hasDotName
	}
	root := strings.TrimSuffix(d.URL(""), "/") + "/"
	return func(name string) (fs.FileInfo, error) {
		info, err := follow(name)
		key, isBelow := strings.CutPrefix(name, root)
		if err == nil && !info.IsDir() || !isBelow || !unneeded(key) || !isBarred(name) {
			return info, err
		}
		passOver(key)
		return nil, fs.ErrNotExist
	}
}

func isBarred(dir string) bool {
	f, err := os.Open(dir + "/.") // which takes the rights both to read and to enter
	if err == nil {
		_ = f.Close()
	}
	return errors.Is(err, fs.ErrPermission)
}
