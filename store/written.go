package store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// kernelTick is how far a file's time may lag, on a file system that keeps fractions of a second.
const kernelTick = 20 * time.Millisecond

// WrittenBetween returns the times between which an object was put in place, by the clock of a store that [Open] returned.
// They are zero after an error. S3 may date a staged object by the start of its upload.
func WrittenBetween(ctx context.Context, s Store, key string) (from, to time.Time, _ error) {
	switch s := s.(type) {
	case directory:
		info, err := os.Lstat(s.URL(key))
		if missing(err) {
			err = fmt.Errorf("%s: %w", s.URL(key), ErrNotFound)
		}
		if err != nil {
			return from, to, err
		}
		// A copy may keep the time of modification, but not this one.
		if from = time.Unix(0, ChangeTime(info)); from.Nanosecond() != 0 {
			return from, from.Add(kernelTick), nil
		}
	case *bucket:
		// Unlike a HEAD, a listing is answered for an object that is damaged.
		page, err := s.firstEntry(ctx, key)
		if err == nil && lastKey(page) != *s.object(key) {
			err = fmt.Errorf("%s: %w", s.URL(key), ErrNotFound)
		}
		if err != nil {
			return from, to, err
		}
		from = aws.ToTime(page.Contents[0].LastModified).Truncate(time.Second)
	default:
		return from, to, errors.ErrUnsupported
	}
	return from, from.Add(time.Second), nil
}

// firstEntry returns the page with the first key that begins with prefix, or else the last page.
func (b *bucket) firstEntry(ctx context.Context, prefix string) (*s3.ListObjectsV2Output, error) {
	in := s3.ListObjectsV2Input{Bucket: &b.name, Prefix: b.object(prefix), MaxKeys: new(int32(1))}
	var empty drought
	for {
		page, err := requestPage(ctx, b, prefix, b.listPage, in, func(page *s3.ListObjectsV2Output) bool { return page.IsTruncated != nil })
		if err != nil || len(page.Contents) > 0 || !*page.IsTruncated || aws.ToString(page.NextContinuationToken) == "" {
			return page, err
		}
		if err := empty.note(ctx, b, prefix, 0); err != nil {
			return nil, err
		}
		in.ContinuationToken = page.NextContinuationToken
	}
}

// MovedAt returns when a directory was renamed or given other attributes, if its entries have not changed since. Otherwise, and in a bucket, it is zero.
func MovedAt(s Store, key string) time.Time {
	if !IsDirectory(s) {
		return time.Time{}
	}
	info, err := os.Stat(s.URL(key))
	if err != nil || ChangeTime(info) == info.ModTime().UnixNano() {
		return time.Time{}
	}
	return time.Unix(0, ChangeTime(info))
}

// EntriesChangedAt returns when a directory last gained or lost an entry. In a bucket it is zero.
func EntriesChangedAt(s Store) time.Time {
	info, err := os.Stat(s.URL(""))
	if err != nil || !IsDirectory(s) {
		return time.Time{}
	}
	return info.ModTime()
}

// BornBefore reports whether a file or folder is known to have been made before t. No bucket tells, nor does every file system.
func BornBefore(s Store, key string, t time.Time) bool {
	if !IsDirectory(s) {
		return false
	}
	born := birthTime(s.URL(key))
	return born.Unix() > 0 && born.Before(t)
}

// DirectoryID returns what tells a local directory from another that takes its place: its inode, its device and this
// machine's name. Then comes what [HasSameEntries] compares. The numbers are 0 if none is there, as for a bucket.
// It is empty if the file system does not tell.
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

// IsSameDirectory reports whether the directory with a [DirectoryID] is still at url. Each machine has its own number for a shared device.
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
	entries, err := os.ReadDir(url + "/" + path.Dir(stagedDir))
	if err != nil || statErr != nil {
		return ""
	}
	var names []byte
	for _, entry := range entries {
		names = append(names, entry.Name()...)
	}
	return fmt.Sprintf("\t%d\t%d", info.ModTime().UnixNano(), crc32.ChecksumIEEE(names))
}

// HasSameEntries reports whether a directory is known to have the entries and the jobs that it had at its [DirectoryID].
func HasSameEntries(id, url string) bool {
	stamp := entriesStamp(url)
	same, _ := IsSameDirectory(id, url) // It is then not known.
	return stamp != "" && strings.HasSuffix(id, stamp) && same
}
