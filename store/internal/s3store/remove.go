package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"

	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

// keysPerDelete is a tenth of what S3 takes in one request. A request takes longer
// with each key, and a job does not end before its checkpoints are deleted.
const keysPerDelete = 100

// remove is like bucket.change, for a request that removes objects.
func (b *Bucket) remove(ctx context.Context, k *request.Kind, keys []string, try func(context.Context, *request.Watch) error) error {
	if err := request.Await(ctx, b.lateCreates.Matching(keys...)); err != nil {
		return err
	}
	return b.change(ctx, keys, &b.lateWrites, request.WithoutValue(k, try))
}

func (b *Bucket) Delete(ctx context.Context, prefix string) error {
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

func (b *Bucket) Remove(ctx context.Context, keys []string) error {
	removing, ctx := errgroup.WithContext(ctx)
	removing.SetLimit(b.client.Budget.Load().Connections.Size())
	for batch := range slices.Chunk(keys, keysPerDelete) {
		removing.Go(func() error { return b.removeBatch(ctx, batch) })
	}
	return removing.Wait()
}

func (b *Bucket) removeBatch(ctx context.Context, keys []string) error {
	batch := types.Delete{Quiet: new(true)}
	for _, key := range keys {
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: b.object(key)})
	}
	return b.remove(ctx, b.client.Settling, keys, func(ctx context.Context, _ *request.Watch) error {
		return b.fenced(ctx, func(api *s3.Client) error {
			out, err := api.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &b.name, Delete: &batch})
			if err != nil || len(out.Errors) == 0 {
				return err
			}
			answer := &smithy.GenericAPIError{Code: aws.ToString(out.Errors[0].Code), Message: aws.ToString(out.Errors[0].Message)}
			if err = fmt.Errorf("deleting %s: %w", aws.ToString(out.Errors[0].Key), answer); answer.Code == "AccessDenied" {
				return request.Final(fmt.Errorf("%w: %w", fs.ErrPermission, err))
			}
			return err
		})
	})
}

// RemoveVersion looks first, since MinIO ignores the condition and LocalStack refuses it.
// Every try looks for itself: one that is repeated may come long after the first.
func (b *Bucket) RemoveVersion(ctx context.Context, o contract.Object) error {
	removeIf := func(condition *string) error {
		return b.remove(ctx, b.client.Writing, []string{o.Key}, func(ctx context.Context, w *request.Watch) error {
			head, err := b.tryHead(ctx, o.Key)
			if err != nil {
				return err
			}
			if !isVersion(head, o) {
				return request.Final(contract.ErrChanged)
			}
			w.Answered()
			return b.fenced(ctx, func(api *s3.Client) error {
				_, err := api.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.object(o.Key), IfMatch: condition})
				return err
			})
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

func (b *Bucket) checkVersion(ctx context.Context, o contract.Object) error {
	head, err := b.head(ctx, o.Key)
	if err == nil && !isVersion(head, o) {
		return fmt.Errorf("%s: %w", b.URL(o.Key), contract.ErrChanged)
	}
	return err
}

func isVersion(head *s3.HeadObjectOutput, o contract.Object) bool {
	return versionLike(o.Version, head.ETag, head.ContentLength, head.LastModified) == o.Version
}

func (b *Bucket) ListStaged(ctx context.Context, prefix string) ([]contract.Staged, error) {
	if err := request.Await(ctx, b.beginnings.Matching()); err != nil {
		return nil, err
	}
	var uploads []contract.Staged
	var asked markers
	var empty drought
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
		if err := empty.note(ctx, b, prefix, len(page.Uploads)); err != nil && more {
			return nil, err
		}
		for _, u := range listed {
			// Another job's uploads are at stake, so the store's filter is not relied on.
			if key := aws.ToString(u.Key); strings.HasPrefix(key, *in.Prefix) {
				uploads = append(uploads, contract.Staged{Key: key[len(b.under("")):], Handle: aws.ToString(u.UploadId)})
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

func (b *Bucket) Discard(ctx context.Context, uploads []contract.Staged) error {
	aborting, ctx := errgroup.WithContext(ctx)
	aborting.SetLimit(b.client.Budget.Load().Connections.Size())
	for _, u := range uploads {
		aborting.Go(func() error { return b.discard(ctx, u) })
	}
	return aborting.Wait()
}

func (b *Bucket) discard(ctx context.Context, s contract.Staged) error {
	m := &multipart{bucket: b, key: s.Key, id: s.ID()}
	if s.Hash != "" {
		var err error
		if m, err = b.resume(s); err != nil {
			return unlessNotFound(err)
		}
	}
	if err := b.askToAbort(ctx, s.Key, m.id); !errors.Is(err, contract.ErrNotFound) {
		return err
	}
	if s.Hash != "" && s.MayHide() {
		if err := m.discardHidden(ctx, s.Size); err != nil {
			return err
		}
	}
	return m.awaitLanding(ctx, s.Size)
}
