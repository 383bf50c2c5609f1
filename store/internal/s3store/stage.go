package s3store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// markName is the metadata by which an object is known to have come from one
// particular upload, once that upload has been completed and forgotten.
const markName = "lockstep-upload"

// multipart is a multipart upload under its final name. S3 has no rename, but
// shows nothing of such an upload until somebody completes it.
type multipart struct {
	bucket        *Bucket
	key, id, mark string
	begun         chan struct{} // closed once id or beginErr is set
	beginErr      error
	begunAt       time.Time // by the store's clock, if it tells that
	flaws
	// hasLatePart is whether the store got a whole part and neither took nor refused it, so that it may still store that copy.
	hasLatePart atomic.Bool
	// completions counts the tries at completing it. trustsFirstTry says that nobody has made one before, and that a listing will follow.
	completions    atomic.Int32
	trustsFirstTry bool

	mu    sync.Mutex
	parts []types.CompletedPart
}

// begin does not wait for the store, so that the first part is filled meanwhile.
func (b *Bucket) begin(ctx context.Context, key string) *multipart {
	m := &multipart{bucket: b, key: key, mark: rand.Text(), begun: make(chan struct{})}
	b.beginnings.Add([]string{key}, func() {
		defer close(m.begun)
		var c creation
		c, m.beginErr = ask(ctx, b, key, request.Call[creation]{Kind: b.client.Writing, Try: m.create, Follow: m.abortTwin})
		m.id, m.begunAt, m.flaws = c.id, c.at, c.flaws
	})
	return m
}

// creation is the store's answer to the start of an upload.
type creation struct {
	id string
	at time.Time
	flaws
}

func (m *multipart) create(ctx context.Context, _ *request.Watch) (creation, error) {
	b := m.bucket
	out, err := b.api.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: &b.name, Key: b.object(m.key),
		// The store joins the parts' checksums into one of the whole object, which a download can check.
		ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, ChecksumType: types.ChecksumTypeFullObject,
		Metadata: map[string]string{markName: m.mark},
	})
	if err != nil {
		return creation{}, err
	}
	if out.UploadId == nil {
		return creation{}, errNoAnswer
	}
	at, _ := awsmiddleware.GetServerTime(out.ResultMetadata)
	return creation{*out.UploadId, at, b.flawsOf(headerOf(out.ResultMetadata), *out.UploadId)}, nil
}

// abortTwin removes the second upload that a losing try of create makes.
func (m *multipart) abortTwin(answer <-chan request.Outcome[creation]) {
	go func() { // ends with the try's timeout, or else the abort's
		if twin := <-answer; twin.Err == nil {
			m.bucket.giveUp(m.key, twin.Value.id)
		}
	}()
}

func (b *Bucket) Stage(ctx context.Context, key string) (contract.Upload, error) {
	var sums backend.Summer
	if backend.Rechecks(ctx, b.isAmazons) {
		sums = newSpanSums()
	}
	return backend.NewUpload(ctx, b.client, key, b.begin(ctx, key), sums), nil
}

func (m *multipart) Write(ctx context.Context, p backend.Part) error {
	b, number, sum := m.bucket, new(int32(p.Index+1)), checksum(p.Data)
	select {
	case <-m.begun:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if m.beginErr != nil {
		return m.beginErr
	}
	k := b.client.WritingOf(p.Data)
	if m.keepsCopies {
		k = b.client.UploadingAlone
	}
	out, err := ask(ctx, b, m.key, request.Call[*s3.UploadPartOutput]{Kind: k, Size: request.TotalSize(p.Data), Try: func(ctx context.Context, w *request.Watch) (*s3.UploadPartOutput, error) {
		if m.keepsCopies && m.hasLatePart.Load() {
			return nil, request.Final(errPartUnanswered)
		}
		out, err := b.api.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &b.name, Key: b.object(m.key), UploadId: &m.id, PartNumber: number, Body: request.Body(w, p.Data), ChecksumCRC32: sum,
		}, unsigned)
		if m.mayKeep(err) && w.Progress().Bytes >= request.TotalSize(p.Data) {
			m.hasLatePart.Store(true)
		}
		return out, err
	}})
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for len(m.parts) <= p.Index {
		m.parts = append(m.parts, types.CompletedPart{})
	}
	m.parts[p.Index] = types.CompletedPart{PartNumber: number, ETag: out.ETag, ChecksumCRC32: sum}
	return nil
}

// mustCompleteAlone reports whether two completions that overlap could do harm. A proxy too may send a part twice.
func (m *multipart) mustCompleteAlone() bool { return m.hasLatePart.Load() || m.flaws != flaws{} }

// latePart ends the handle of an upload that must.
const latePart = " late"

// Handle is the upload's id and mark, then each part's ETag and checksum. The
// store completes the upload only if it still holds those parts, and drops any that follow.
func (m *multipart) Handle(parts int) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	fields := []string{m.id, m.mark}
	for _, p := range m.parts[:parts] {
		fields = append(fields, etag(p.ETag), *p.ChecksumCRC32)
	}
	if m.mustCompleteAlone() {
		return strings.Join(fields, " ") + latePart
	}
	return strings.Join(fields, " ")
}

func (*multipart) LeastPart() int64 { return request.SmallestPart }

func (m *multipart) Remove() {
	m.bucket.beginnings.Add([]string{m.key}, func() {
		if <-m.begun; m.beginErr == nil {
			m.bucket.giveUp(m.key, m.id)
		}
	})
}

func (b *Bucket) giveUp(key, id string) {
	ctx, cancel := context.WithTimeout(context.Background(), abortTimeout)
	defer cancel()
	_ = b.abort(ctx, key, id)
}

func (b *Bucket) abort(ctx context.Context, key, id string) error {
	return unlessNotFound(b.askToAbort(ctx, key, id))
}

// askToAbort may return ErrNotFound for an upload that is being completed.
func (b *Bucket) askToAbort(ctx context.Context, key, id string) error {
	_, err := askFor(ctx, b, key, b.client.Settling, b.api.AbortMultipartUpload, s3.AbortMultipartUploadInput{Bucket: &b.name, Key: b.object(key), UploadId: &id})
	return err
}

func (b *Bucket) Publish(ctx context.Context, s contract.Staged) error {
	return b.client.Diagnosing(ctx, func(ctx context.Context) error { return b.publish(ctx, s) })
}

func (b *Bucket) publish(ctx context.Context, s contract.Staged) (err error) {
	if s.Hash == "" {
		m := &multipart{bucket: b, key: s.Key, id: s.ID()}
		return m.completeAsStored(ctx)
	}
	m, err := b.resume(s)
	if err != nil {
		return err
	}
	if !backend.Rechecks(ctx, b.isAmazons) {
		if b.isAmazons && backend.IsBeforeListing(ctx) {
			_, isRepeat := b.published.LoadOrStore(m.id, true)
			m.trustsFirstTry = !isRepeat
		}
		return m.complete(ctx, s.Size, new("*"))
	}
	var copies *scratch
	if s.Sums != "" {
		copies = b.takeScratch(ctx)
		defer func() { copies.release(err) }()
	}
	if err := m.complete(ctx, s.Size, new("*")); err != nil || copies != nil && copies.showsSound(ctx, s) {
		return err
	}
	if known, err := backend.AskReader(ctx, b, s); known {
		return err
	}
	return b.ReadBack(ctx, s)
}

// resume is the reverse of handle. An upload that another kind of store has staged is gone.
func (b *Bucket) resume(s contract.Staged) (*multipart, error) {
	handle, hasLatePart := strings.CutSuffix(s.Handle, latePart)
	fields := strings.Split(handle, " ")
	if len(fields) < 4 || len(fields)%2 != 0 {
		return nil, fmt.Errorf("publishing %s: %q is not an upload to S3: %w", b.URL(s.Key), s.Handle, backend.ErrStagedGone)
	}
	m := &multipart{bucket: b, key: s.Key, id: s.ID(), mark: fields[1]}
	if isMinIOs(m.id) {
		b.isTried.Store(true)
	}
	m.hasLatePart.Store(hasLatePart || s.Open)
	for i := 2; i < len(fields); i += 2 {
		m.parts = append(m.parts, types.CompletedPart{PartNumber: new(int32(i / 2)), ETag: new(`"` + fields[i] + `"`), ChecksumCRC32: &fields[i+1]})
	}
	return m, nil
}

// putInParts begins again if a part cannot be sent again, for as long as a request is tried.
func (b *Bucket) putInParts(ctx context.Context, key string, parts [][]byte) error {
	for waited := time.Duration(0); ; {
		began := time.Now()
		err := b.uploadWhole(ctx, key, parts)
		if !errors.Is(err, errPartUnanswered) || waited > b.client.Patience(ctx, err) {
			return err
		}
		if err := request.Sleep(ctx, request.LongestPause); err != nil {
			return err
		}
		waited += time.Since(began)
	}
}

// uploadWhole sends the parts of a large object side by side, straight from the caller's memory.
func (b *Bucket) uploadWhole(ctx context.Context, key string, parts [][]byte) error {
	m, size := b.begin(ctx, key), request.TotalSize(parts)
	each := b.client.Budget.Load().PartSize
	sending, sendCtx := errgroup.WithContext(ctx)
	sending.SetLimit(b.client.Budget.Load().Parts.Size())
	for offset := int64(0); offset < size; offset += each {
		sending.Go(func() error {
			return m.Write(sendCtx, backend.Part{Index: int(offset / each), Offset: offset, Data: request.Cut(parts, offset, each)})
		})
	}
	err := sending.Wait()
	if err == nil {
		err = m.complete(ctx, size, nil)
	}
	if err != nil {
		m.Remove()
	}
	return err
}
