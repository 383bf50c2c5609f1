package library

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/internal/lazy"
	"lockstep/store"
)

const (
	// mostHashed is the largest data file that is read. A larger one, such as a model, is known by its size and time.
	mostHashed = 64 << 20
	// settled is how old a change must be for the next one to get another time, on any file system.
	settled = 3 * time.Second
	// cacheName is in the user's cache. It needs a new last number whenever the same files would give another reading.
	cacheName = "lockstep/libraries-1/%x.2"
)

// A reading is what a library's files said when they had a stamp.
type reading struct {
	Stamp, Version uint64
	Imports        map[string]bool
	isFresh        bool
	writes         uint64
}

var testFile = lazy.Compile(`/(tests?/|conftest\.py$)`)

// readAll reads the libraries at some places. Pandas and all that it may import take a second of CPU
// time, so a reading is kept in the user's cache, if there is one, for as long as its stamp holds.
func readAll(ctx context.Context, places []string, atOnce int) (map[string]*reading, error) {
	var mu sync.Mutex
	read := map[string]*reading{}
	err := eachFile(ctx, places, readAtOnce, func(place, file string, info fs.FileInfo) error {
		writes := writesOf(file, info)
		mu.Lock()
		defer mu.Unlock()
		if read[place] == nil {
			read[place] = &reading{Imports: map[string]bool{}}
		}
		read[place].Stamp += stampOf(file, info)
		read[place].writes += writes
		read[place].isFresh = read[place].isFresh || time.Since(time.Unix(0, store.ChangeTime(info))) < settled
		return nil
	})
	if err != nil {
		return nil, err
	}
	var unread []string
	for place, r := range read {
		var kept reading
		if text, _ := os.ReadFile(cacheFile(place)); json.Unmarshal(text, &kept) == nil && kept.Stamp == r.Stamp {
			r.Version, r.Imports = kept.Version, kept.Imports
		} else {
			unread = append(unread, place)
		}
	}
	err = eachFile(ctx, unread, atOnce, func(place, file string, info fs.FileInfo) error {
		// An installed library's own tests import half of what else is installed.
		hash, names, err := readLibraryFile(file, info, !IsInstalled(place) || !testFile.MatchString(file[len(place):]))
		mu.Lock()
		defer mu.Unlock()
		read[place].Version += xxh3.HashStringSeed(file[len(place):], hash) // A sum needs no order.
		for _, name := range names {
			read[place].Imports[name] = true
		}
		return err
	})
	for _, place := range unread {
		if file := cacheFile(place); err == nil && !read[place].isFresh && file != "" && os.MkdirAll(filepath.Dir(file), 0o700) == nil {
			text, _ := json.Marshal(read[place])
			_ = os.WriteFile(file, text, 0o600) // What is cut short is no JSON, and is read again.
		}
	}
	return read, err
}

// cacheFile is empty if the user has no cache.
func cacheFile(place string) string {
	cache, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(cache, fmt.Sprintf(cacheName, xxh3.HashString(place)))
}

var buffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// readLibraryFile returns a file's hash and, if it is to be searched, the names that it may import.
func readLibraryFile(name string, info fs.FileInfo, search bool) (_ uint64, names []string, _ error) {
	if info.Size() > mostHashed && !IsCode(name) && !strings.Contains(path.Base(name), ".so.") {
		return xxh3.HashString(fmt.Sprint(info.Size(), info.ModTime().Unix())), nil, nil
	}
	file, err := os.Open(name)
	if err != nil {
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
			err = nil // The step cannot read it either.
		}
		return 0, nil, err
	}
	defer file.Close()
	if search && path.Ext(name) == ".py" {
		text := bytes.NewBuffer(make([]byte, 0, info.Size()+bytes.MinRead))
		_, err := text.ReadFrom(file)
		return xxh3.Hash(text.Bytes()), mayImport(text.String()), err
	}
	if slices.Contains([]string{".zip", ".egg", ".whl", ".pyz"}, path.Ext(name)) {
		names = importsOfArchive(file, info.Size())
	}
	sum, buffer := xxh3.New(), buffers.Get().(*[256 << 10]byte)
	defer buffers.Put(buffer)
	_, err = io.CopyBuffer(sum, struct{ io.Reader }{file}, buffer[:])
	return sum.Sum64(), names, err
}

func importsOfArchive(file io.ReaderAt, size int64) (names []string) {
	archive, err := zip.NewReader(file, size)
	if err != nil {
		return nil
	}
	for _, member := range archive.File {
		if path.Ext(member.Name) == ".py" {
			text, _ := fs.ReadFile(archive, member.Name) // What cannot be read, cannot be imported.
			names = append(names, mayImport(string(text))...)
		}
	}
	return names
}
