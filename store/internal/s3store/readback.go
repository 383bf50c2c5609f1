package s3store

import (
	"context"
	"errors"
	"fmt"
	"net/url"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/internal/lazy"
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// Other names under amazonaws.com are those of machines and load balancers, on which anyone may run a server.
var isAmazonsHost = lazy.Compile(`(^|\.)s3(-fips|-accelerate)?(\.dualstack)?([.-][a-z]{2}(-[a-z]+)+-\d+)?(\.vpce)?\.amazonaws\.com(\.cn)?$`).MatchString

// isAmazons reports whether an endpoint, which is nil unless one was set, is Amazon's own S3.
func isAmazons(endpoint *string) bool {
	if endpoint == nil {
		return true
	}
	u, err := url.Parse(*endpoint)
	return err == nil && isAmazonsHost(u.Hostname())
}

// ReadBack returns ErrDamaged unless the published object has the bytes that were written.
func (b *Bucket) ReadBack(ctx context.Context, s contract.Staged) error {
	room := min(s.Size, backend.ReadBackRange)
	if err := b.readingBack.Acquire(ctx, room); err != nil {
		return err
	}
	defer b.readingBack.Release(room)
	return backend.CompareHash(ctx, b, s, func(piece []byte, offset int64) error { return b.readBackPiece(ctx, s.Key, piece, offset) })
}

// readBackPiece allows for a server that checks its disks, and fails on a damaged file. The file is
// to blame only if the server returns another both before and after it fails on this one for as long again.
func (b *Bucket) readBackPiece(ctx context.Context, key string, piece []byte, offset int64) error {
	err := b.ReadAt(ctx, contract.Object{Key: key}, piece, offset)
	isAlone := request.IsUnanswered(err) && b.isWorking(ctx)
	if isAlone {
		err = b.ReadAt(ctx, contract.Object{Key: key}, piece, offset)
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, contract.ErrShort):
		return fmt.Errorf("publishing %s: %w: it is cut short", b.URL(key), contract.ErrDamaged)
	case !isAlone || !request.IsUnanswered(err):
		return fmt.Errorf("reading back %w", err)
	}
	// MinIO breaks its reply off, as a faulty link might. Only its answer to a copy says something about the data.
	size, isInternal := int64(len(piece)), errors.Is(err, errInternal)
	isDamaged := isInternal || b.findsNoSoundCopy(ctx, key, offset, size)
	// isWorking waits for an outage to end, so the file is asked for once more after it.
	if !b.isWorking(ctx) || isInternal && !b.failsToRead(ctx, key, offset, size) {
		return fmt.Errorf("reading back %w", err)
	}
	// The error is not wrapped, since another coordinator would do no better.
	if isDamaged {
		return fmt.Errorf("reading back %s: %w", err.Error(), contract.ErrUnreadable)
	}
	return fmt.Errorf("reading back %s, though it returns other objects: if that file is damaged, remove it and run the same command again", err.Error())
}

// ReadOwn implements store.ReadOwn, which documents it.
func ReadOwn(ctx context.Context, s contract.Store, key string, p []byte, offset int64) error {
	if r, ok := s.(ownReader); ok {
		return r.ReadOwn(ctx, key, p, offset)
	}
	return s.ReadAt(ctx, contract.Object{Key: key}, p, offset)
}

// An ownReader is a Store that may hold back damaged bytes, and can be asked whether it has.
type ownReader interface {
	ReadOwn(ctx context.Context, key string, p []byte, offset int64) error
}

func (b *Bucket) ReadOwn(ctx context.Context, key string, p []byte, offset int64) error {
	return b.client.Diagnosing(ctx, func(ctx context.Context) error { return b.readOwn(ctx, key, p, offset) })
}

func (b *Bucket) readOwn(ctx context.Context, key string, p []byte, offset int64) error {
	err := b.ReadAt(ctx, contract.Object{Key: key}, p, offset)
	if !b.isAmazons && request.IsUnanswered(err) && b.findsNoSoundCopy(ctx, key, offset, int64(len(p))) {
		return fmt.Errorf("%s: %w", err.Error(), contract.ErrUnreadable)
	}
	return err
}

// findsNoSoundCopy reports whether the store calls a range of an object damaged every time that it is asked, for a minute.
// One answer is not enough: MinIO says the same of everything while it goes down or comes up.
func (b *Bucket) findsNoSoundCopy(ctx context.Context, key string, offset, size int64) bool {
	for asked := 1; b.failsToCopy(ctx, key, offset, size); asked++ {
		if asked == probes {
			return true
		}
		if request.Sleep(ctx, request.RetryTimeout/(probes-1)) != nil {
			break
		}
	}
	return false
}

// failsToCopy has the store read a range of an object by itself, into an upload that is then aborted.
// That asks for no checksums, since MinIO would refuse to copy into it. The answer counts only if the upload can be
// begun and aborted, and the object's headers can be read: its disks may be down while those of the upload work.
func (b *Bucket) failsToCopy(ctx context.Context, key string, offset, size int64) bool {
	beginning, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, err := b.head(beginning, key); err != nil {
		return false
	}
	upload, err := askFor(beginning, b, ScratchKey, b.client.Writing, b.api.CreateMultipartUpload, s3.CreateMultipartUploadInput{Bucket: &b.name, Key: b.object(ScratchKey)})
	if err != nil {
		return false
	}
	defer b.giveUp(ScratchKey, aws.ToString(upload.UploadId))
	return b.answersWith(ctx, errNoSoundCopy, key, b.client.Settling, func(ctx context.Context) error {
		_, err := b.copyRange(ctx, key, offset, size, aws.ToString(upload.UploadId))
		return err
	}) && b.abort(ctx, ScratchKey, aws.ToString(upload.UploadId)) == nil
}

// failsToRead reports whether the store answers 500 to a read of a range.
func (b *Bucket) failsToRead(ctx context.Context, key string, offset, size int64) bool {
	return b.answersWith(ctx, errInternal, key, b.client.Reading, func(ctx context.Context) error {
		out, err := b.api.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.object(key), Range: byteRange(offset, size)})
		if err == nil {
			_ = out.Body.Close()
		}
		return err
	})
}

// answersWith reports whether a request ends with answer, which is not waited out as it otherwise would be.
func (b *Bucket) answersWith(ctx context.Context, answer error, key string, k *request.Kind, try func(context.Context) error) bool {
	_, err := ask(ctx, b, key, request.WithoutValue(k, func(ctx context.Context, _ *request.Watch) error {
		err := try(ctx)
		if errors.Is(classify(err), answer) {
			return request.Final(answer)
		}
		return err
	}))
	return errors.Is(err, answer)
}

func byteRange(offset, size int64) *string {
	return new(fmt.Sprintf("bytes=%d-%d", offset, offset+size-1))
}

// probes is how often a store must say, in the course of RetryTimeout, that an object is damaged.
const probes = 7
