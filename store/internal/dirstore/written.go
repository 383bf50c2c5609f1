package dirstore

import (
	"context"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
)

// kernelTick is how far a file's time may lag, on a file system that keeps fractions of a second.
const kernelTick = 20 * time.Millisecond

// WrittenBetween returns the times between which a file was put in place.
func (d Directory) WrittenBetween(_ context.Context, key string) (from, to time.Time, _ error) {
	info, err := os.Lstat(d.URL(key))
	if missing(err) {
		err = fmt.Errorf("%s: %w", d.URL(key), contract.ErrNotFound)
	}
	if err != nil {
		return from, to, err
	}
	// A copy may keep the time of modification, but not this one.
	if from = time.Unix(0, ChangeTime(info)); from.Nanosecond() != 0 {
		return from, from.Add(kernelTick), nil
	}
	return from, from.Add(time.Second), nil
}

// MovedAt implements store.MovedAt, which documents it.
func MovedAt(s contract.Store, key string) time.Time {
	if !IsDirectory(s) {
		return time.Time{}
	}
	info, err := os.Stat(s.URL(key))
	if err != nil || ChangeTime(info) == info.ModTime().UnixNano() {
		return time.Time{}
	}
	return time.Unix(0, ChangeTime(info))
}

// EntriesChangedAt implements store.EntriesChangedAt, which documents it.
func EntriesChangedAt(s contract.Store) time.Time {
	info, err := os.Stat(s.URL(""))
	if err != nil || !IsDirectory(s) {
		return time.Time{}
	}
	return info.ModTime()
}

// BornBefore implements store.BornBefore, which documents it.
func BornBefore(s contract.Store, key string, t time.Time) bool {
	if !IsDirectory(s) {
		return false
	}
	born := birthTime(s.URL(key))
	return born.Unix() > 0 && born.Before(t)
}

// DirectoryID implements store.DirectoryID, which documents it.
func DirectoryID(url string) string {
	id, _ := directoryID(url)
	return id
}

func directoryID(url string) (string, error) {
	var stat syscall.Stat_t
	if info, err := os.Stat(url); err == nil {
		stat = *info.Sys().(*syscall.Stat_t)
	} else if !missing(err) && path.IsAbs(url) {
		return "", err
	}
	machine, _ := os.Hostname()
	return fmt.Sprintf("%d %d %s", stat.Ino, stat.Dev, machine) + entriesStamp(url), nil
}

// IsSameDirectory implements store.IsSameDirectory, which documents it.
func IsSameDirectory(id, url string) (bool, error) {
	const inode, device, machine = 0, 1, 2
	fields := func(id string) []string {
		id, _, _ = strings.Cut(id, "\t")
		return strings.SplitN(id, " ", 3)
	}
	current, err := directoryID(url)
	if err != nil {
		return false, err
	}
	then, now := fields(id), fields(current)
	isOurs := len(then) > machine && then[machine] == now[machine]
	return then[inode] == now[inode] && (!isOurs || then[device] == now[device]), nil
}

// entriesStamp returns when a directory last gained or lost an entry, and a sum of the names among its working files, which have the ids of its jobs.
func entriesStamp(url string) string {
	info, statErr := os.Stat(url)
	entries, err := os.ReadDir(url + "/" + path.Dir(backend.StagedDir))
	if err != nil || statErr != nil {
		return ""
	}
	var names []byte
	for _, entry := range entries {
		names = append(names, entry.Name()...)
	}
	return fmt.Sprintf("\t%d\t%d", info.ModTime().UnixNano(), crc32.ChecksumIEEE(names))
}

// HasSameEntries implements store.HasSameEntries, which documents it.
func HasSameEntries(id, url string) bool {
	stamp := entriesStamp(url)
	same, _ := IsSameDirectory(id, url) // It is then not known.
	return stamp != "" && strings.HasSuffix(id, stamp) && same
}

// ChangeTime implements store.ChangeTime, which documents it.
func ChangeTime(info fs.FileInfo) int64 { return changeTime(info.Sys().(*syscall.Stat_t)) }
