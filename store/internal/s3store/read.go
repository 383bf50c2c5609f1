package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

func (b *Bucket) Get(ctx context.Context, key string) (data []byte, err error) {
	err = b.client.Diagnosing(ctx, func(ctx context.Context) (err error) {
		data, err = b.get(ctx, key)
		return err
	})
	return data, err
}

func (b *Bucket) get(ctx context.Context, key string) ([]byte, error) {
	var isInDoubt atomic.Bool // some try has had another answer than that the object is damaged
	data, err := ask(ctx, b, key, request.Call[[]byte]{Kind: b.client.Reading, Try: func(ctx context.Context, w *request.Watch) ([]byte, error) {
		data, err := b.tryGet(ctx, key, w)
		if !isInDoubt.Load() && !b.isHeldBack(ctx, key, err) && !errors.Is(context.Cause(ctx), request.ErrLost) {
			isInDoubt.Store(true)
		}
		return data, err
	}})
	if errors.Is(err, errNoSoundCopy) && !isInDoubt.Load() {
		err = fmt.Errorf("%w: %w", err, contract.ErrHeldBack)
	}
	return data, err
}

func (b *Bucket) tryGet(ctx context.Context, key string, w *request.Watch) ([]byte, error) {
	out, err := b.api.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.object(key)})
	if err != nil {
		return nil, err
	}
	defer out.Body.Close()
	if !isObject(out) {
		return nil, errNoAnswer
	}
	if out.ContentLength == nil {
		return b.readUnsized(ctx, key, request.WatchedReader{Watch: w, Body: out.Body})
	}
	data := make([]byte, *out.ContentLength)
	n, err := io.ReadFull(request.WatchedReader{Watch: w, Body: out.Body}, data)
	// MinIO breaks a reply off at a damaged block. So might a faulty link, but that cannot tell one reply of a byte from another.
	if end := int64(n); n > 0 && isCutOff(err) && !b.isAmazons && isCutOff(b.tryByte(ctx, key, end)) && b.tryByte(ctx, key, end-1) == nil {
		return nil, fmt.Errorf("%w beyond its first %d bytes", errNoSoundCopy, n)
	}
	return data, err
}

func isCutOff(err error) bool { return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) }

// tryByte reads one byte of an object. Its error is errNoAnswer unless the store has begun to reply with that.
func (b *Bucket) tryByte(ctx context.Context, key string, offset int64) error {
	out, err := b.api.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.object(key), Range: byteRange(offset, 1)})
	if err != nil {
		return errNoAnswer
	}
	defer out.Body.Close()
	_, err = io.ReadFull(out.Body, make([]byte, 1))
	return err
}

// isHeldBack reports whether a request for a whole object has failed because MinIO finds its data
// damaged. MinIO says the same if the object's disks are down, but then does not return its headers either.
func (b *Bucket) isHeldBack(ctx context.Context, key string, err error) bool {
	if !errors.Is(classify(err), errNoSoundCopy) {
		return false
	}
	_, err = b.tryHead(ctx, key)
	return err == nil
}

// isObject tells an object's bytes from a page that a gateway has sent in their place.
func isObject(out *s3.GetObjectOutput) bool {
	return out.ETag != nil || out.LastModified != nil || out.ContentRange != nil
}

// readUnsized reads an object whose reply has no length, and so may end early without an error.
func (b *Bucket) readUnsized(ctx context.Context, key string, body io.Reader) ([]byte, error) {
	data, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}
	head, err := b.api.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: b.object(key)})
	if err == nil && head.ContentLength != nil && *head.ContentLength != int64(len(data)) {
		err = errNoAnswer
	}
	return data, err
}

// endsBefore reports whether a reply to a ranged read says that the object has fewer bytes than end.
func endsBefore(out *s3.GetObjectOutput, end int64) bool {
	if out.ContentRange == nil { // It has the whole object.
		return out.ContentLength != nil && *out.ContentLength < end
	}
	_, total, _ := strings.Cut(*out.ContentRange, "/")
	size, err := strconv.ParseInt(total, 10, 64)
	return err == nil && size < end
}

func (b *Bucket) ReadAt(ctx context.Context, o contract.Object, p []byte, offset int64) error {
	if len(p) == 0 {
		return nil
	}
	return b.readParts(ctx, o, [][]byte{p}, offset, func(data []byte) { copy(p, data) })
}

// ReadParts implements store.ReadParts, which documents it.
func ReadParts(ctx context.Context, s contract.Store, o contract.Object, parts [][]byte, offset int64, full func([]byte)) error {
	if b, ok := s.(*Bucket); ok {
		return b.readParts(ctx, o, parts, offset, full)
	}
	for i, p := range parts {
		if err := s.ReadAt(ctx, o, p, offset); err != nil {
			return err
		}
		parts[i], offset = nil, offset+int64(len(p))
		full(p)
	}
	return nil
}

func (b *Bucket) readParts(ctx context.Context, o contract.Object, parts [][]byte, offset int64, full func([]byte)) error {
	for i := range parts {
		end := offset + int64(len(parts[i]))
		data := b.takeAhead(ctx, o, offset, end)
		if data == nil {
			return b.download(ctx, o, parts[i:], offset, full)
		}
		parts[i], offset = nil, end
		full(data)
	}
	return nil
}

type connectionsKey struct{}

// WithConnections implements store.WithConnections, which documents it.
func WithConnections(ctx context.Context, n int) context.Context {
	return context.WithValue(ctx, connectionsKey{}, int64(n))
}

// download takes as many requests as ctx says. Only an object that is pinned to a version can be put together from several.
func (b *Bucket) download(ctx context.Context, o contract.Object, parts [][]byte, offset int64, full func([]byte)) error {
	n, _ := ctx.Value(connectionsKey{}).(int64)
	size := request.TotalSize(parts)
	if n = min(n, size/request.SmallestPart); n < 2 || o.Version == "" {
		r := b.rangedRead(o, parts, offset, full)
		defer r.trim()
		return r.run(ctx)
	}
	reads, ctx := errgroup.WithContext(ctx)
	for from, each := int64(0), (size+n-1)/n; from < size; from += each {
		reads.Go(func() error {
			return b.rangedRead(o, request.Cut(parts, from, each), offset+from, func([]byte) {}).run(ctx)
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for i, p := range parts {
		parts[i] = nil
		full(p)
	}
	return nil
}

func (b *Bucket) rangedRead(o contract.Object, parts [][]byte, offset int64, full func([]byte)) *rangedRead {
	return &rangedRead{bucket: b, get: b.api.GetObject, object: o, offset: offset, size: request.TotalSize(parts), parts: parts, full: full, version: o.Version}
}

func (r *rangedRead) run(ctx context.Context) error {
	b, o := r.bucket, r.object
	c := request.WithoutValue(b.client.Reading, r.try)
	c.Size, c.Kept = r.size, &r.filled
	_, err := ask(ctx, b, o.Key, c)
	switch {
	case errors.Is(err, errPrecondition):
		return fmt.Errorf("%s: %w", b.URL(o.Key), contract.ErrChanged)
	case errors.Is(err, contract.ErrNotFound):
		return fmt.Errorf("%s: %w", b.URL(o.Key), backend.NotFound(o))
	}
	return err
}

// rangedRead is what the tries of one ReadAt share. Each asks for what is still
// missing, and takes the caller's buffer over when its answer begins. So a hedge
// needs no buffer of its own, and the range crosses the link about once.
type rangedRead struct {
	bucket       *Bucket
	get          func(context.Context, *s3.GetObjectInput, ...func(*s3.Options)) (*s3.GetObjectOutput, error)
	object       contract.Object
	offset, size int64
	filled       atomic.Int64                  // bytes from the start
	reader       atomic.Pointer[request.Watch] // the try that was answered last

	filling sync.Mutex
	parts   [][]byte
	done    int // bytes of the next
	next    int // the first that is not full
	full    func([]byte)
	version string // of the bytes so far
}

func (r *rangedRead) try(ctx context.Context, w *request.Watch) error {
	b, size := r.bucket, r.size
	from := min(r.filled.Load(), size-1) // a range cannot be empty
	in := s3.GetObjectInput{Bucket: &b.name, Key: b.object(r.object.Key), Range: byteRange(r.offset+from, size-from)}
	in.IfMatch = ifMatch(r.object.Version)
	out, err := r.get(ctx, &in)
	if err != nil {
		return err
	}
	defer out.Body.Close()
	isElsewhere := out.ContentRange != nil && !strings.HasPrefix(*out.ContentRange, fmt.Sprintf("bytes %d-", r.offset+from))
	if !isObject(out) || isElsewhere && !endsBefore(out, r.offset+size) {
		return errNoAnswer
	}
	if previous := r.reader.Swap(w); previous != nil {
		previous.Cancel(request.ErrLost)
	}
	r.filling.Lock()
	defer r.filling.Unlock()
	// Not every store honours If-Match, and two tries must not mix two versions.
	answered := versionLike(r.version, out.ETag, wholeSize(out), out.LastModified)
	r.version = cmp.Or(r.version, answered)
	switch {
	case r.version != answered:
		return request.Final(errPrecondition)
	case endsBefore(out, r.offset+size):
		return request.Final(contract.ErrShort)
	case r.offset+from > 0 && out.ContentRange == nil:
		return request.Final(errors.New("the store does not honour ranged reads"))
	}
	body := request.WatchedReader{Watch: w, Body: out.Body}
	if _, err := io.CopyN(io.Discard, body, r.filled.Load()-from); err != nil { // Another try has got those meanwhile.
		return err
	}
	return r.fill(body)
}

// trim leaves of the first part that is not full what it lacks.
func (r *rangedRead) trim() {
	r.filling.Lock()
	defer r.filling.Unlock()
	if r.done > 0 {
		r.parts[r.next], r.done = r.parts[r.next][r.done:], 0
	}
}

func (r *rangedRead) fill(body io.Reader) error {
	for r.next < len(r.parts) {
		n, err := body.Read(r.parts[r.next][r.done:])
		r.filled.Add(int64(n))
		if r.done += n; r.done == len(r.parts[r.next]) {
			r.full(r.parts[r.next])
			r.parts[r.next], r.next, r.done = nil, r.next+1, 0
		}
		if err != nil && r.next < len(r.parts) {
			return err
		}
	}
	return nil
}
