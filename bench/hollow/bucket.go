package main

import (
	"bytes"
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// leastPart is the size that S3 demands of every part but the last.
const leastPart = 5 << 20

// An object never changes once the bucket has it.
type object struct {
	pieces   [][]byte
	size     int64
	etag     string
	modified time.Time
	metadata http.Header
}

func newObject(metadata http.Header, pieces ...[]byte) *object {
	o := &object{pieces: pieces, etag: strconv.Quote(rand.Text()), modified: time.Now(), metadata: metadata}
	for _, piece := range pieces {
		o.size += int64(len(piece))
	}
	return o
}

func (o *object) ReadAt(p []byte, offset int64) (n int, err error) {
	for _, piece := range o.pieces {
		skipped := min(offset, int64(len(piece)))
		n, offset = n+copy(p[n:], piece[skipped:]), offset-skipped
	}
	if n < len(p) {
		err = io.EOF
	}
	return n, err
}

type upload struct {
	key      string
	began    time.Time
	metadata http.Header
	parts    map[int]*object
}

type bucket struct {
	leastPart int64

	mu      sync.Mutex
	objects map[string]*object
	keys    []string // of those in order, or nil after a change
	uploads map[string]*upload
}

func newBucket(dir string, leastPart int64) (*bucket, error) {
	b := &bucket{leastPart: leastPart, objects: map[string]*object{}, uploads: map[string]*upload{}}
	return b, fs.WalkDir(os.DirFS(dir), ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := mapFile(filepath.Join(dir, key))
		b.objects[key] = newObject(nil, data)
		b.objects[key].modified = time.Now().Add(-time.Hour) // A job waits for inputs that were written in this second.
		return err
	})
}

func mapFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return nil, err
	}
	return unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
}

func readBody(body io.Reader, length int64) ([]byte, error) {
	data := make([]byte, max(length, 0))
	_, err := io.ReadFull(body, data)
	return data, err
}

func (b *bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if body, err := readBody(r.Body, r.ContentLength); err == nil {
		b.handle(r, body)(w)
	}
}

// An answer is written after the request has taken effect, and without the bucket's lock.
type answer func(http.ResponseWriter)

func reply(status int, etag, format string, values ...any) answer {
	return func(w http.ResponseWriter) {
		text := fmt.Sprintf(format, values...)
		if etag != "" {
			w.Header().Set("ETag", etag)
		}
		w.Header().Set("X-Amz-Request-Id", "1")
		w.Header().Set("Server", "AmazonS3") // which it stands for
		w.Header().Set("Content-Length", strconv.Itoa(len(text)))
		w.WriteHeader(status)
		_, _ = io.WriteString(w, text)
	}
}

func refuse(status int, code string) answer {
	return reply(status, "", "<Error><Code>%s</Code></Error>", code)
}

func (b *bucket) handle(r *http.Request, body []byte) answer {
	_, key, _ := strings.Cut(r.URL.Path[1:], "/")
	query, metadata := r.URL.Query(), r.Header.Clone()
	maps.DeleteFunc(metadata, func(name string, _ []string) bool { return !strings.HasPrefix(name, "X-Amz-Meta-") })
	b.mu.Lock()
	defer b.mu.Unlock()
	id := query.Get("uploadId")
	o, u := b.objects[key], b.uploads[id]
	switch match := r.Header.Get("If-Match"); {
	case id != "" && u == nil:
		return refuse(http.StatusNotFound, "NoSuchUpload")
	case o != nil && (r.Header.Get("If-None-Match") == "*" || match != "" && strings.Trim(match, `"`) != strings.Trim(o.etag, `"`)):
		return refuse(http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Header.Get("X-Amz-Copy-Source") != "":
	case query.Has("list-type"):
		return b.list(query)
	case query.Has("delete"):
		return b.deleteAll(body)
	case query.Has("uploads") && r.Method == http.MethodGet:
		return b.listUploads(query.Get("prefix"))
	case query.Has("uploads"):
		id = rand.Text()
		b.uploads[id] = &upload{key, time.Now(), metadata, map[int]*object{}}
		return reply(http.StatusOK, "", "<InitiateMultipartUploadResult><UploadId>%s</UploadId></InitiateMultipartUploadResult>", id)
	case u != nil && r.Method == http.MethodPut:
		number, _ := strconv.Atoi(query.Get("partNumber"))
		return reply(http.StatusOK, u.add(number, body), "")
	case u != nil && r.Method == http.MethodPost:
		return b.complete(id, body)
	case u != nil && r.Method == http.MethodDelete:
		delete(b.uploads, id)
		return reply(http.StatusNoContent, "", "")
	case u != nil || key == "":
	case r.Method == http.MethodPut:
		b.objects[key], b.keys = newObject(metadata, body), nil
		return reply(http.StatusOK, b.objects[key].etag, "")
	case r.Method == http.MethodDelete:
		b.delete(key)
		return reply(http.StatusNoContent, "", "")
	case o == nil:
		return refuse(http.StatusNotFound, "NoSuchKey")
	default:
		return func(w http.ResponseWriter) {
			maps.Copy(w.Header(), o.metadata)
			w.Header().Set("ETag", o.etag)
			w.Header().Set("Content-Type", "binary/octet-stream")
			r.Header.Del("If-Match")
			http.ServeContent(w, r, "", o.modified, io.NewSectionReader(o, 0, o.size))
		}
	}
	fmt.Fprintln(os.Stderr, "hollow does not implement", r.Method, r.URL)
	return refuse(http.StatusNotImplemented, "NotImplemented")
}

// add returns the part's ETag. As on S3, that stays the same if a part is sent again.
func (u *upload) add(number int, data []byte) string {
	if old := u.parts[number]; old == nil || !bytes.Equal(old.pieces[0], data) {
		u.parts[number] = newObject(nil, data)
	}
	return u.parts[number].etag
}

func (b *bucket) complete(id string, body []byte) answer {
	var asked struct {
		Part []struct {
			PartNumber int
			ETag       string
		}
	}
	if xml.Unmarshal(body, &asked) != nil || len(asked.Part) == 0 {
		return refuse(http.StatusBadRequest, "MalformedXML")
	}
	u := b.uploads[id]
	var pieces [][]byte
	for i, p := range asked.Part {
		switch part := u.parts[p.PartNumber]; {
		case part == nil || strings.Trim(part.etag, `"`) != strings.Trim(p.ETag, `"`):
			return refuse(http.StatusBadRequest, "InvalidPart")
		case part.size < b.leastPart && i < len(asked.Part)-1:
			return refuse(http.StatusBadRequest, "EntityTooSmall")
		default:
			pieces = append(pieces, part.pieces...)
		}
	}
	b.objects[u.key], b.keys = newObject(u.metadata, pieces...), nil
	delete(b.uploads, id)
	return reply(http.StatusOK, "", "<CompleteMultipartUploadResult><ETag>%s</ETag></CompleteMultipartUploadResult>", b.objects[u.key].etag)
}

func (b *bucket) delete(key string) {
	delete(b.objects, key)
	b.keys = nil
}

func (b *bucket) deleteAll(body []byte) answer {
	var asked struct{ Object []struct{ Key string } }
	if xml.Unmarshal(body, &asked) != nil {
		return refuse(http.StatusBadRequest, "MalformedXML")
	}
	for _, o := range asked.Object {
		b.delete(o.Key)
	}
	return reply(http.StatusOK, "", "<DeleteResult></DeleteResult>")
}

func stamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

func (b *bucket) listUploads(prefix string) answer {
	var found strings.Builder
	for id, u := range b.uploads {
		if strings.HasPrefix(u.key, prefix) {
			fmt.Fprintf(&found, "<Upload><Key>%s</Key><UploadId>%s</UploadId><Initiated>%s</Initiated></Upload>", u.key, id, stamp(u.began))
		}
	}
	return reply(http.StatusOK, "", "<ListMultipartUploadsResult><IsTruncated>false</IsTruncated>%s</ListMultipartUploadsResult>", &found)
}

// list escapes nothing, since the model's keys are plain.
func (b *bucket) list(query url.Values) answer {
	if b.keys == nil {
		b.keys = slices.Sorted(maps.Keys(b.objects))
	}
	prefix, delimiter, after, room := query.Get("prefix"), query.Get("delimiter"), max(query.Get("start-after"), query.Get("continuation-token")), 1000
	if n, err := strconv.Atoi(query.Get("max-keys")); err == nil {
		room = min(n, room)
	}
	var found strings.Builder
	for ; ; room-- {
		at, _ := slices.BinarySearch(b.keys, max(prefix, after+"\x00"))
		if at == len(b.keys) || !strings.HasPrefix(b.keys[at], prefix) {
			return reply(http.StatusOK, "", "<ListBucketResult>%s<IsTruncated>false</IsTruncated></ListBucketResult>", &found)
		}
		if room == 0 {
			return reply(http.StatusOK, "", "<ListBucketResult>%s<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken></ListBucketResult>", &found, after)
		}
		after = b.keys[at]
		if folder, _, within := strings.Cut(after[len(prefix):], delimiter); within && delimiter != "" {
			fmt.Fprintf(&found, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", prefix+folder+delimiter)
			after = prefix + folder + delimiter + "\U0010fffd"
			continue
		}
		o := b.objects[after]
		fmt.Fprintf(&found, "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag><LastModified>%s</LastModified></Contents>", after, o.size, o.etag, stamp(o.modified))
	}
}
