package dirstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
)

type unneededKey struct{}

// WithUnneeded implements store.WithUnneeded, which documents it.
func WithUnneeded(ctx context.Context, unneeded func(key string) bool) context.Context {
	return context.WithValue(ctx, unneededKey{}, unneeded)
}

func hasDotName(key string) bool { return strings.Contains("/"+key, "/.") }

// followNeeded is follow, but such a directory is given to passOver, and seems to be missing.
func (d Directory) followNeeded(ctx context.Context, passOver func(key string)) func(string) (fs.FileInfo, error) {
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

// WalkNeeded visits the files and directories that List would, as one counted listing.
func (d Directory) WalkNeeded(ctx context.Context, prefix string, visit func(key string, info fs.FileInfo) error) error {
	return d.client.WithFile(ctx, &d.client.Lists, func() error { return d.walk("", prefix, d.followNeeded(ctx, func(string) {}), visit) })
}

func isBarred(dir string) bool {
	f, err := os.Open(dir + "/.") // which takes the rights both to read and to enter
	if err == nil {
		_ = f.Close()
	}
	return errors.Is(err, fs.ErrPermission)
}
