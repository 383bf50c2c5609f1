package s3store

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"hash"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

// A store that copies a range of an object into an upload answers with an ETag, which on most is the MD5 of that range.
// The writer takes the MD5 of each span of its file, and never tells the store. The first span is one byte, so no
// other is a part or the whole object, whose sums the store may have on record. It can thus give a span's only by reading it.
//
// The right sums show that a file is sound, on any server. Wrong ones, or none, show nothing, and the file is read.

const (
	// A store gets firstCopies at once, and one more for each that it makes within quickCopy.
	firstCopies, mostCopies, quickCopy = 64, 512, 4 * time.Second
)

// ScratchKey is that of the uploads into which a bucket copies. None is ever completed, and anyone may discard them.
const ScratchKey = "_lockstep/scratch"

// spanSums takes the sums of a file's spans, beside the sending of its parts.
type spanSums struct {
	last chan struct{} // closed once the latest part has been summed
	span hash.Hash
	left int64 // in this span
	sums []string
}

func newSpanSums() *spanSums {
	s := &spanSums{last: make(chan struct{}), span: md5.New(), left: 1}
	close(s.last)
	return s
}

func (s *spanSums) Add(data [][]byte) <-chan struct{} {
	before, summed := s.last, make(chan struct{})
	s.last = summed
	go func() {
		defer close(summed)
		<-before
		for _, chunk := range data {
			for len(chunk) > 0 {
				if s.left == 0 {
					s.endSpan()
				}
				n, _ := s.span.Write(chunk[:min(int64(len(chunk)), s.left)]) // never fails
				chunk, s.left = chunk[n:], s.left-int64(n)
			}
		}
	}()
	return summed
}

func (s *spanSums) endSpan() {
	s.sums, s.span, s.left = append(s.sums, hex.EncodeToString(s.span.Sum(nil))), md5.New(), request.SpanSize
}

func (s *spanSums) SoFar() func() string {
	before, summed := s.last, make(chan struct{})
	s.last = summed
	var sums string
	go func() {
		defer close(summed)
		<-before
		sums = strings.Join(append(slices.Clip(s.sums), hex.EncodeToString(s.span.Sum(nil))), " ")
	}()
	return func() string {
		<-summed
		return sums
	}
}

// scratch is one upload for all the rechecks that overlap, since beginning and aborting one count as writes too.
type scratch struct {
	bucket  *Bucket
	users   int           // guarded by the bucket's scratchMu
	begun   chan struct{} // closed once id is set, or will not be
	id      string
	useless atomic.Bool     // it has given a wrong sum, or left a copy unanswered
	turns   chan struct{}   // one for each further copy that may run
	losers  request.Pending // copies that were hedged, and may still be written
}

// takeScratch does not wait for the store. The caller must call release.
func (b *Bucket) takeScratch(ctx context.Context) *scratch {
	b.scratchMu.Lock()
	defer b.scratchMu.Unlock()
	if b.scratch == nil {
		s := &scratch{bucket: b, begun: make(chan struct{}), turns: make(chan struct{}, mostCopies)}
		for range firstCopies {
			s.addTurn()
		}
		b.scratch = s
		go s.begin(context.WithoutCancel(ctx))
	}
	b.scratch.users++
	return b.scratch
}

// begin asks for no checksums, since MinIO would refuse to copy into the upload.
func (s *scratch) begin(ctx context.Context) {
	defer close(s.begun)
	b := s.bucket
	// An upload that could not be aborted would keep a copy of the output.
	if errors.Is(b.askToAbort(ctx, ScratchKey, "none"), fs.ErrPermission) {
		return
	}
	m := &multipart{bucket: b, key: ScratchKey}
	c, _ := ask(ctx, b, ScratchKey, request.Call[creation]{Kind: b.client.Writing, Follow: m.abortTwin, Try: func(ctx context.Context, _ *request.Watch) (creation, error) {
		out, err := b.api.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &b.name, Key: b.object(ScratchKey)})
		if err != nil {
			return creation{}, err
		}
		return creation{id: aws.ToString(out.UploadId)}, nil
	}})
	s.id = c.id
}

// release has the last user abort the upload. It waits for that only after a failure, as its process may be about to end.
func (s *scratch) release(failure error) {
	b := s.bucket
	b.scratchMu.Lock()
	if s.users--; s.users == 0 {
		b.scratch = nil
		b.beginnings.Add([]string{ScratchKey}, func() {
			awaitBriefly(s.losers.Matching()) // versitygw would keep a part that came after the abort.
			if <-s.begun; s.id != "" {
				b.giveUp(ScratchKey, s.id)
			}
		})
	}
	b.scratchMu.Unlock()
	if failure != nil {
		awaitBriefly(b.beginnings.Matching(ScratchKey))
	}
}

func awaitBriefly(requests []chan struct{}) {
	ctx, cancel := context.WithTimeout(context.Background(), abortTimeout)
	defer cancel()
	_ = request.Await(ctx, requests)
}

var errOtherSum = errors.New("the store has given another sum")

// showsSound reports whether the store gives the right sum for every span of a published object.
func (s *scratch) showsSound(ctx context.Context, file contract.Staged) bool {
	sums := strings.Fields(file.Sums)
	if request.Await(ctx, []chan struct{}{s.begun}) != nil || s.id == "" || int64(len(sums)-1) != (file.Size-1+request.SpanSize-1)/request.SpanSize {
		return false
	}
	var g errgroup.Group // A copy that was cancelled would go on in the store.
	g.Go(func() error {  // A store takes more reads than writes.
		var first [1]byte
		err := s.bucket.ReadAt(ctx, contract.Object{Key: file.Key}, first[:], 0)
		if sum := md5.Sum(first[:]); err == nil && hex.EncodeToString(sum[:]) != sums[0] {
			return errOtherSum
		}
		return err
	})
	for i, sum := range sums[1:] {
		offset := 1 + int64(i)*request.SpanSize
		g.Go(func() error { return s.checkSpan(ctx, file.Key, offset, min(request.SpanSize, file.Size-offset), sum) })
	}
	return g.Wait() == nil
}

func (s *scratch) checkSpan(ctx context.Context, key string, offset, size int64, want string) error {
	select {
	case <-s.turns:
		defer s.addTurn()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if s.useless.Load() {
		return errOtherSum
	}
	b, k, began := s.bucket, s.bucket.client.Copying, time.Now()
	if size < request.SpanSize {
		k = b.client.CopyingLess
	}
	follow := func(answer <-chan request.Outcome[string]) { s.losers.Add(nil, func() { <-answer }) }
	sum, err := ask(ctx, b, key, request.Call[string]{Kind: k, Follow: follow, Try: func(ctx context.Context, _ *request.Watch) (string, error) {
		sum, err := b.copyRange(ctx, key, offset, size, s.id)
		// Only a busy store is waited for. Reading will tell what any other refusal means.
		cause := classify(err)
		if _, isRefusal := errors.AsType[smithy.APIError](err); isRefusal && (!errors.Is(cause, request.ErrThrottled) || errors.Is(cause, errNoSoundCopy)) {
			return "", request.Final(errOtherSum)
		}
		return sum, err
	}})
	if err == nil && sum != want || request.IsUnanswered(err) {
		s.useless.Store(true)
	}
	if sum != want {
		return errOtherSum
	}
	watchdog.Renew(ctx)
	if time.Since(began) < quickCopy {
		s.addTurn()
	}
	return nil
}

func (s *scratch) addTurn() {
	select {
	case s.turns <- struct{}{}:
	default: // The client has no more connections anyway.
	}
}

// copyRange is one try at copying a range of an object into a scratch upload. It returns
// the ETag. All copies go to the same part, so that the store keeps only the last.
func (b *Bucket) copyRange(ctx context.Context, key string, offset, size int64, id string) (string, error) {
	out, err := b.api.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: &b.name, Key: b.object(ScratchKey), UploadId: &id, PartNumber: new(int32(1)),
		CopySource: new(httpbinding.EscapePath(b.name+"/"+*b.object(key), false)), CopySourceRange: byteRange(offset, size),
	})
	if err != nil || out.CopyPartResult == nil {
		return "", err
	}
	return etag(out.CopyPartResult.ETag), nil
}
