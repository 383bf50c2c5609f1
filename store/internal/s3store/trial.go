package s3store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

// No object has this version or this ETag.
const noVersion, noETag = "00000000-0000-4000-8000-000000000001", `"00000000000000000000000000000000"`

// A trial asks to remove what no object is. A server looks at its policy before it finds that out.
type trial struct {
	keysAtOnce int
	send       func(ctx context.Context, keys []string) error
	// refusal is how a server shows that it has not carried the trial out, if it does.
	refusal error
}

// TryRemoving implements store.Trier, which documents it.
func (b *Bucket) TryRemoving(ctx context.Context, spares string, allowed, keys []string) error {
	trials := []trial{{1, b.removeNoETag, errPrecondition}}
	// MinIO carries that one out. The other takes another permission on most servers, and no answer shows it to be harmless.
	if b.isTried.Load() {
		trials = append(trials, trial{keysPerDelete, b.removeNoVersion, nil})
	}
	for _, t := range trials {
		if spare := spares + rand.Text(); b.takes(ctx, t, spare, allowed) {
			return cmp.Or(b.denial(ctx, t, keys), b.checkKeyIsFreed(ctx, spare))
		}
	}
	return nil
}

// checkKeyIsFreed fails in a bucket with versions if the server takes a delete marker for an object, as versitygw 1.8.0 does.
func (b *Bucket) checkKeyIsFreed(ctx context.Context, spare string) error {
	probing, cancel := context.WithTimeout(request.WithPatience(ctx, 0), probeTimeout)
	defer cancel()
	head, err := b.head(probing, spare)
	isRemoved := err == nil && head.VersionId != nil && b.Remove(probing, []string{spare}) == nil
	// Create looks for the object that it was refused for.
	if isRemoved && errors.Is(b.Create(probing, spare, []byte("spare\n")), contract.ErrNotFound) {
		return errors.New("this server cannot create a deleted key again in a bucket with versions: write to a new location, or to a bucket without them")
	}
	return nil
}

// takes reports whether the server neither carries a trial out nor denies it for being one. A server that fails is not waited for.
func (b *Bucket) takes(ctx context.Context, t trial, spare string, allowed []string) bool {
	probing, cancel := context.WithTimeout(request.WithPatience(ctx, 0), probeTimeout)
	defer cancel()
	// A second try at creating it could bring it back.
	if b.Create(probing, spare, []byte("spare\n")) != nil || request.Await(probing, b.lateCreates.Matching(spare)) != nil {
		return false
	}
	if !errors.Is(t.send(probing, []string{spare}), t.refusal) {
		return false
	}
	_, err := b.head(probing, spare)
	return err == nil && b.denial(ctx, t, allowed) == nil
}

// denial returns that or an outage, and leaves any other failure to the real removal.
func (b *Bucket) denial(ctx context.Context, t trial, keys []string) error {
	trying, ctx := errgroup.WithContext(ctx)
	trying.SetLimit(b.client.Budget.Load().Connections.Size())
	for some := range slices.Chunk(keys, t.keysAtOnce) {
		trying.Go(func() error {
			if err := t.send(ctx, some); errors.Is(err, fs.ErrPermission) || request.IsUnanswered(err) {
				return err
			}
			watchdog.Feed(ctx) // A refusal is progress here.
			return nil
		})
	}
	return trying.Wait()
}

func (b *Bucket) removeNoETag(ctx context.Context, keys []string) error {
	_, err := askFor(ctx, b, keys[0], b.client.Writing, b.api.DeleteObject, s3.DeleteObjectInput{Bucket: &b.name, Key: b.object(keys[0]), IfMatch: new(noETag)})
	return err
}

func (b *Bucket) removeNoVersion(ctx context.Context, keys []string) error {
	batch := types.Delete{Quiet: new(true)}
	for _, key := range keys {
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: b.object(key), VersionId: new(noVersion)})
	}
	out, err := askFor(ctx, b, keys[0], b.client.Settling, b.api.DeleteObjects, s3.DeleteObjectsInput{Bucket: &b.name, Delete: &batch})
	if err != nil {
		return err
	}
	for _, refusal := range out.Errors {
		if aws.ToString(refusal.Code) == "AccessDenied" {
			return fmt.Errorf("deleting %s: %w", aws.ToString(refusal.Key), fs.ErrPermission)
		}
	}
	return nil
}
