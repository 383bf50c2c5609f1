package contract

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
)

// Absolute returns a URL that names the same store in every process, whatever
// its working directory, and is spelt the same on every run.
func Absolute(url string) string {
	switch scheme, rest, found := strings.Cut(url, "://"); {
	case url == "":
		return url
	case found && (scheme == "s3" || scheme == "s3a"):
		name, key, _ := strings.Cut(rest, "/")
		return strings.TrimRight("s3://"+name+"/"+strings.TrimLeft(key, "/"), "/")
	case found && scheme == "file":
		url = rest
	case found:
		return strings.TrimRight(url, "/")
	}
	name, err := AbsolutePath(url)
	if err != nil {
		return url
	}
	return name
}

// AbsolutePath is filepath.Abs, but takes ".." as the operating system does: after a
// symbolic link it is the directory above the link's target.
func AbsolutePath(name string) (string, error) {
	if !filepath.IsAbs(name) {
		dir, err := syscall.Getwd() // os.Getwd would give PWD, as a shell has spelt it.
		if err != nil {
			return "", err
		}
		name = dir + "/" + name
	}
	at := "/"
	for step := range strings.SplitSeq(name, "/") {
		if step == ".." {
			if info, err := os.Lstat(at); err == nil && info.Mode()&fs.ModeSymlink != 0 {
				at = Canonical(at)
			}
		}
		at = filepath.Join(at, step)
	}
	return at, nil
}

// Canonical spells a location the same however it was reached, for comparing it with another.
// It follows the symbolic links in as much of a path as exists. It also cleans a bucket's key,
// as those S3 services do that keep their objects in a directory.
func Canonical(url string) string {
	url = Absolute(url)
	if scheme, rest, found := strings.Cut(url, "://"); found {
		return scheme + "://" + path.Clean(rest)
	}
	if target, err := filepath.EvalSymlinks(url); err == nil && url != "" {
		return target
	}
	if filepath.IsAbs(url) && url != "/" {
		return filepath.Join(Canonical(filepath.Dir(url)), filepath.Base(url))
	}
	return url
}
