package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/watchdog"
)

// keysPerDelete is a tenth of what S3 takes in one request. A request takes longer
// with each key, and a job does not end before its checkpoints are deleted.
const keysPerDelete = 100

// remove is like bucket.change, for a request that removes objects.
func (b *bucket) remove(ctx context.Context, k *kind, keys []string, try func(context.Context, *watch) error) error {
	if err := await(ctx, b.lateCreates.matching(keys...)); err != nil {
		return err
	}
	return b.change(ctx, keys, &b.lateWrites, withoutValue(k, try))
}

func (b *bucket) Delete(ctx context.Context, prefix string) error {
	objects, err := b.List(ctx, prefix)
	if err != nil {
		return err
	}
	var keys []string
	for _, o := range objects {
		keys = append(keys, o.Key)
	}
	return b.Remove(ctx, keys)
}

func (b *bucket) Remove(ctx context.Context, keys []string) error {
	removing, ctx := errgroup.WithContext(ctx)
	removing.SetLimit(b.client.budget.Load().connections.size())
	for batch := range slices.Chunk(keys, keysPerDelete) {
		removing.Go(func() error { return b.removeBatch(ctx, batch) })
	}
	return removing.Wait()
}

func (b *bucket) removeBatch(ctx context.Context, keys []string) error {
	batch := types.Delete{Quiet: new(true)}
	for _, key := range keys {
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: b.object(key)})
	}
	return b.remove(ctx, b.client.settling, keys, func(ctx context.Context, _ *watch) error {
		out, err := b.api.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &b.name, Delete: &batch})
		if err == nil && len(out.Errors) > 0 {
			return fmt.Errorf("deleting %s: %s", aws.ToString(out.Errors[0].Key), aws.ToString(out.Errors[0].Message))
		}
		return err
	})
}

// RemoveVersion looks first, since MinIO ignores the condition and LocalStack refuses it.
// Every try looks for itself: one that is repeated may come long after the first.
//
// On MinIO the removal also expires soon after the look, which OutlastRemovals relies on.
func (b *bucket) RemoveVersion(ctx context.Context, o Object) error {
	var expiries atomic.Int64 // Each doubles the time allowed, or a slow store would refuse every try.
	removeIf := func(condition *string) error {
		return b.remove(ctx, b.client.writing, []string{o.Key}, func(ctx context.Context, w *watch) error {
			head, err := b.tryHead(ctx, o.Key)
			if err != nil {
				return err
			}
			if !isVersion(head, o) {
				return final{ErrChanged}
			}
			w.answered()
			api := b.api
			if looked, ok := minIOsTime(head.ResultMetadata); ok {
				b.isMinIO.Store(true)
				if n := expiries.Load(); n < mostExpiries {
					api = b.expiringAt(looked.Add(removalLife << n))
				}
			}
			_, err = api.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.object(o.Key), IfMatch: condition})
			if answer, ok := errors.AsType[smithy.APIError](err); ok && answer.ErrorCode() == "RequestTimeTooSkewed" {
				expiries.Add(1)
			}
			return err
		})
	}
	err := removeIf(ifMatch(o.Version))
	switch {
	case errors.Is(err, errPrecondition):
		// SeaweedFS says the same of an object that is gone, as it is once another try has removed it.
		err = cmp.Or(b.checkVersion(ctx, o), err)
	case errors.Is(err, errors.ErrUnsupported):
		err = removeIf(nil)
	}
	return unlessNotFound(err)
}

// OutlastRemovals is for a caller that has listed s, and is about to write a key which has held no object since some time.
// On MinIO it returns once anybody's RemoveVersion of an earlier object has expired. Elsewhere it returns at once.
func OutlastRemovals(ctx context.Context, s Store, since time.Time) error {
	if s, ok := s.(outlaster); ok {
		return s.OutlastRemovals(ctx, since)
	}
	return nil
}

// An outlaster is a Store whose removals may ignore their condition, and expire.
type outlaster interface {
	OutlastRemovals(ctx context.Context, since time.Time) error
}

func (b *bucket) OutlastRemovals(ctx context.Context, since time.Time) (err error) {
	for err == nil && b.isMinIO.Load() && time.Since(since) < removalLife {
		watchdog.Feed(ctx) // The wait may be longer than the job's timeout.
		err = sleep(ctx, reviewInterval)
	}
	return err
}

const (
	// minIOsSkew is the age at which MinIO refuses a signature.
	minIOsSkew = 15 * time.Minute
	// After mostExpiries a removal is signed like any request, so that a store which takes others takes this one.
	mostExpiries = 3
)

// minIOsTime returns when an answer was given by the store's own clock, if the store is MinIO.
func minIOsTime(answer middleware.Metadata) (time.Time, bool) {
	reply, isHTTP := awsmiddleware.GetRawResponse(answer).(*smithyhttp.Response)
	at, dated := awsmiddleware.GetServerTime(answer)
	return at, dated && isHTTP && strings.HasPrefix(reply.Header.Get("Server"), "MinIO")
}

// expiringAt returns a client whose requests MinIO refuses after a time.
func (b *bucket) expiringAt(end time.Time) *s3.Client {
	return s3.New(b.api.Options(), func(o *s3.Options) {
		o.HTTPSignerV4, o.AuthSchemes = backdating{o.HTTPSignerV4, end.Add(-minIOsSkew)}, nil
	})
}

type backdating struct {
	signer s3.HTTPSignerV4
	to     time.Time
}

func (s backdating) SignHTTP(ctx context.Context, c aws.Credentials, r *http.Request, hash, service, region string, _ time.Time, options ...func(*v4.SignerOptions)) error {
	return s.signer.SignHTTP(ctx, c, r, hash, service, region, s.to, options...)
}

func (b *bucket) checkVersion(ctx context.Context, o Object) error {
	head, err := b.head(ctx, o.Key)
	if err == nil && !isVersion(head, o) {
		return fmt.Errorf("%s: %w", b.URL(o.Key), ErrChanged)
	}
	return err
}

func isVersion(head *s3.HeadObjectOutput, o Object) bool {
	return versionLike(o.Version, head.ETag, head.ContentLength, head.LastModified) == o.Version
}

func (b *bucket) ListStaged(ctx context.Context, prefix string) ([]Staged, error) {
	if err := await(ctx, b.beginnings.matching()); err != nil {
		return nil, err
	}
	var uploads []Staged
	var asked markers
	in := s3.ListMultipartUploadsInput{Bucket: &b.name, Prefix: new(b.under(prefix))}
	for more := true; more; {
		page, err := requestPage(ctx, b, prefix, b.api.ListMultipartUploads, in, func(page *s3.ListMultipartUploadsOutput) bool {
			_, key, id := cutPage(page)
			return asked.saysWhatFollows(page.IsTruncated, aws.ToString(key)+aws.ToString(id))
		})
		if err != nil {
			return nil, err
		}
		listed, key, id := cutPage(page)
		in.KeyMarker, in.UploadIdMarker, more = key, id, *page.IsTruncated
		asked = append(asked, aws.ToString(key)+aws.ToString(id))
		for _, u := range listed {
			// Another job's uploads are at stake, so the store's filter is not relied on.
			if key := aws.ToString(u.Key); strings.HasPrefix(key, *in.Prefix) {
				uploads = append(uploads, Staged{Key: key[len(b.under("")):], Handle: aws.ToString(u.UploadId)})
			}
		}
	}
	return uploads, nil
}

// cutPage returns the uploads to take from a page, and the markers of the next. versitygw refuses an upload's id as
// a marker. So the last key, which may have more uploads, is left to the next page, and that begins after the key before.
func cutPage(page *s3.ListMultipartUploadsOutput) (listed []types.MultipartUpload, key, id *string) {
	last := slices.IndexFunc(page.Uploads, func(u types.MultipartUpload) bool { return aws.ToString(u.Key) == aws.ToString(page.NextKeyMarker) })
	if aws.ToBool(page.IsTruncated) && last > 0 {
		return page.Uploads[:last], page.Uploads[last-1].Key, nil
	}
	return page.Uploads, page.NextKeyMarker, page.NextUploadIdMarker
}

func (b *bucket) Discard(ctx context.Context, uploads []Staged) error {
	aborting, ctx := errgroup.WithContext(ctx)
	aborting.SetLimit(b.client.budget.Load().connections.size())
	for _, u := range uploads {
		aborting.Go(func() error { return b.discard(ctx, u) })
	}
	return aborting.Wait()
}

func (b *bucket) discard(ctx context.Context, s Staged) error {
	if s.Hash == "" {
		return b.abort(ctx, s.Key, s.ID())
	}
	m, err := b.resume(s)
	if err != nil {
		return unlessNotFound(err)
	}
	if err := b.askToAbort(ctx, s.Key, m.id); !errors.Is(err, ErrNotFound) || !s.MayHide() {
		return unlessNotFound(err)
	}
	return m.discardHidden(ctx, s.Size)
}
