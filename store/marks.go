package store

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/zeebo/xxh3"

	"lockstep/internal/lazy"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/dirstore"
	"lockstep/store/internal/s3store"
)

// Marks are what is left when objects are replaced and then put back, which their
// Versions need not show. They are for readers that cannot pin a Version.
type Marks struct {
	// Times is a hash of the times of which any change counts: when each object in a bucket was written, and when
	// each symbolic link on the way to a file was put in place.
	Times uint64
	// Ways has the directories on the way to a file, by inode. They may gain and lose entries, but not move.
	Ways map[string]Way
	// Searched has the directories that are listed whole, or in which a glob was matched, by inode. Temporary files may come and go there.
	Searched map[string]Searched
}

// Searched is a directory that is listed whole, or in which a glob was matched.
type Searched struct {
	Modified int64
	// Entries is a hash of the names in it. It is zero if the directory is listed whole, where no new name explains a change.
	Entries uint64
}

// StirredSince returns the searched directories that have been modified, by inode. Each has true if
// it still has the same names. A file has then come and gone, and no trace is left of its name.
func (m Marks) StirredSince(earlier Marks) map[string]bool {
	stirred := map[string]bool{}
	for inode, now := range m.Searched {
		if was, known := earlier.Searched[inode]; known && now.Modified != was.Modified {
			stirred[inode] = now.Entries == was.Entries
		}
	}
	return stirred
}

// A Way is a directory on the way to a file.
type Way struct {
	Changed int64
	// Moved says that the change may have been a move.
	Moved bool
}

// TouchedSince reports whether a reader may have seen other objects between two listings that are equal.
func (m Marks) TouchedSince(earlier Marks) bool {
	for inode, way := range m.Ways {
		if way.Moved && way.Changed != earlier.Ways[inode].Changed {
			return true
		}
	}
	return m.Times != earlier.Times
}

// Add takes in the marks of another listing.
func (m *Marks) Add(other Marks) {
	if m.Times += other.Times; m.Ways == nil {
		m.Ways, m.Searched = map[string]Way{}, map[string]Searched{}
	}
	maps.Copy(m.Searched, other.Searched)
	maps.Copy(m.Ways, other.Ways)
}

func (m *Marks) addTime(name string, at int64) { m.Times += xxh3.HashStringSeed(name, uint64(at)) }

// ListMarked returns the objects at or below a URL or, if there are none, those that it matches as a glob. Their keys are whole URLs.
// Lockstep's own working files below it are left out.
func ListMarked(ctx context.Context, url string) ([]Object, Marks, error) {
	return ListMarkedFrom(ctx, "", url)
}

// From returns what a URL means to a process in a directory. The empty directory is this process's.
func From(directory, url string) string {
	name := strings.TrimPrefix(url, "file://")
	if directory == "" || filepath.IsAbs(name) || strings.Contains(name, "://") {
		return url
	}
	return strings.TrimSuffix(directory, "/") + "/" + name
}

// ListMarkedFrom is ListMarked for a process in a directory.
func ListMarkedFrom(ctx context.Context, directory, url string) ([]Object, Marks, error) {
	if url == "" {
		return nil, Marks{}, nil
	}
	objects, marks, err := listMarked(ctx, From(directory, url), "")
	if root, glob, is := CutGlob(url); is && len(objects) == 0 && err == nil && root != "s3://" {
		return listMarked(ctx, From(directory, cmp.Or(root, ".")), path.Clean(glob))
	}
	return objects, marks, err
}

var (
	// isHidden matches what readers of tables pass over. A name with "=" is a partition's.
	isHidden = lazy.Compile(`(^|/)(\.|_[^/=]*(/|$))`).MatchString
	// isWorking matches what a job or a verification keeps in an output, which stays the same meanwhile.
	// A verification adds only _SUCCESS to its log. Anything else in a folder with such a name is a user's.
	isWorking = lazy.Compile(`(^|/)((_lockstep|` + backend.TempPrefix + `[^/]*)(/|$)|_verify-[0-9a-f]{8}/(_SUCCESS)?$)`).MatchString
)

// mayEnter reports whether a local directory's files can be opened by name, which does not take the right to list them.
func mayEnter(dir string) bool {
	_, err := os.Stat(dir + "/.")
	return err == nil
}

func listMarked(ctx context.Context, root, glob string) (objects []Object, m Marks, _ error) {
	s, err := Open(ctx, Absolute(root))
	if err != nil {
		return nil, m, err
	}
	prefix, written := glob[:max(strings.IndexAny(glob, Wildcards+`\`), 0)], map[string]time.Time{}
	ctx = dirstore.WithUnneeded(ctx, func(dir string) bool { return isHidden(dir) && !mayEnter(s.URL(dir)) || !GlobMayEnter(glob, dir) })
	if b, ok := s.(*s3store.Bucket); ok {
		objects, err = b.ListWithTimes(ctx, prefix, written)
	} else {
		objects, err = s.List(ctx, prefix)
	}
	objects = slices.DeleteFunc(objects, func(o Object) bool { return !MatchesGlob(glob, o.Key) || isWorking(o.Key) })
	if d, ok := s.(dirstore.Directory); ok && err == nil {
		m = Marks{Ways: map[string]Way{}, Searched: map[string]Searched{}}
		err = marker{&m, map[string]bool{}}.markAll(ctx, d, strings.TrimPrefix(root, "file://"), glob, prefix, objects)
	}
	for i, o := range objects {
		if at, ok := written[o.Key]; ok {
			m.addTime(o.Key, at.Unix())
		}
		objects[i].Key = s.URL(o.Key)
	}
	return objects, m, err
}

// MatchesGlob reports whether a glob names key, or a directory that holds it. The empty glob names all.
func MatchesGlob(glob, key string) bool {
	for name := key; glob != "" && name != "."; name = path.Dir(name) {
		if doublestar.MatchUnvalidated(glob, name) {
			return true
		}
	}
	return glob == ""
}

// isSearched reports whether a glob could name something in a directory.
func isSearched(glob, directory string) bool {
	for above := path.Dir(glob); above != "." && above != "/"; above = path.Dir(above) {
		if doublestar.MatchUnvalidated(above, directory) {
			return true
		}
	}
	return directory == ""
}

// A marker goes to files as the kernel does. So it never cleans a path, which would lose the link in link/.. .
type marker struct {
	*Marks
	seen map[string]bool // by path, and directories by inode
}

// markAll marks some objects of d, whose root a reader spells so.
func (m marker) markAll(ctx context.Context, d dirstore.Directory, root, glob, prefix string, objects []Object) error {
	if info, err := os.Stat(d.URL("")); err == nil && prefix != "" { // The walk passes over it.
		m.markSearched(d.URL(""), info)
	}
	err := d.WalkNeeded(ctx, prefix, func(key string, info fs.FileInfo) error {
		switch name := strings.TrimSuffix(key, "/"); {
		case !info.IsDir() || isWorking(name):
		case MatchesGlob(glob, name):
			m.Searched[inodeOf(info)] = Searched{Modified: dirstore.ChangeTime(info)}
		case isSearched(glob, name):
			m.markSearched(d.URL(name), info)
		}
		return nil
	})
	for _, o := range objects {
		m.markWay(strings.TrimSuffix(root+"/"+o.Key, "/"))
	}
	return err
}

func (m marker) markSearched(directory string, info fs.FileInfo) {
	entries, _ := os.ReadDir(directory) // The walk fails if it cannot be read.
	searched := Searched{Modified: info.ModTime().UnixNano()}
	for _, entry := range entries {
		searched.Entries += xxh3.HashString(entry.Name())
	}
	m.Searched[inodeOf(info)] = searched
}

// markWay marks the links and directories that lead to a name.
func (m marker) markWay(name string) {
	if name == "" || m.seen[name] { // Links may form a loop. If its names grow, Lstat fails in the end.
		return
	}
	m.seen[name] = true
	parent := name[:strings.LastIndex(name, "/")+1]
	m.markWay(strings.TrimRight(parent, "/"))
	switch info, err := os.Lstat(name); {
	case err != nil: // The next listing will miss the file.
	case info.Mode()&fs.ModeSymlink != 0:
		m.addTime(name, dirstore.ChangeTime(info))
		if target, _ := os.Readlink(name); filepath.IsAbs(target) {
			m.markWay(target)
		} else {
			m.markWay(parent + target)
		}
	case info.IsDir() && !m.seen[inodeOf(info)]:
		m.seen[inodeOf(info)] = true
		// A new entry sets both of a directory's times. A move sets only its change time, as chmod does, but also changes the directory above.
		above, err := os.Stat(name + "/..")
		changed := dirstore.ChangeTime(info)
		m.Ways[inodeOf(info)] = Way{changed, changed != info.ModTime().UnixNano() && (err != nil || above.ModTime().UnixNano() >= changed-sameMove)}
	}
}

// sameMove is how far apart the times may be, in nanoseconds, that one move gives a directory and the one above it.
const sameMove = int64(time.Millisecond)

func inodeOf(info fs.FileInfo) string {
	stat := info.Sys().(*syscall.Stat_t)
	return fmt.Sprintf("\x00%x-%x", stat.Dev, stat.Ino) // No path is spelled so.
}
