package s3store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// complete makes the object appear. What the store answers is not the last
// word: a refusal may mean that another try or another caller has done it or is
// doing it, and some stores answer "done" to any upload that is being completed
// or whose key exists. So complete looks at the object.
//
// Amazon's "done" to the only try ever made shows that the key was free and holds these parts. To a
// repeated try it shows neither, since the object may have been replaced since the first.
//
// A job makes an upload again, under another name, if it is gone or damaged. So complete
// says that only of one that the store has refused, and never of one that may still land: see underway.go.
func (m *multipart) complete(ctx context.Context, size int64, ifNoneMatch *string) error {
	b := m.bucket
	if err := request.Await(ctx, b.lateWrites.Matching(m.key)); err != nil {
		return err
	}
	// Only pauses count as waiting, so that a process which was frozen does not act on its first look.
	waited, hasBegunAgain := time.Duration(0), false
	for pause := request.FirstPause; ; waited, pause = waited+pause, min(2*pause, 2*completingPause) {
		refusal := m.askToComplete(ctx, size, ifNoneMatch)
		if refusal == nil && m.trustsFirstTry && m.completions.Load() == 1 && !m.isUnaccounted() {
			return nil
		}
		isRepeated, isDue := pause > completingPause, waited > stuckCompletion && !hasBegunAgain
		if refusal == nil && isDue || errors.Is(refusal, contract.ErrNotFound) && isRepeated {
			switch busy, err := m.findBusy(ctx); {
			case err != nil:
				return fmt.Errorf("publishing %w", err)
			case busy != nil && isDue:
				// A server that died while it completed the upload looks just like a slow one. Beginning
				// again is right for both: whichever request lands, it is the same object.
				_, hasBegunAgain = busy.askToComplete(ctx, size, ifNoneMatch), true
				fallthrough
			case busy != nil:
				refusal = nil
			}
		}
		mayLand := false
		if isRepeated && (errors.Is(refusal, contract.ErrNotFound) || errors.Is(refusal, errInvalid)) {
			var err error
			if mayLand, err = m.mayStillLand(ctx, refusal); err != nil {
				return fmt.Errorf("publishing %w", err)
			}
		}
		// A hedge may have been answered at once because its twin is doing the work.
		twins := b.lateCompletions.Matching(m.id)
		err := m.checkObject(ctx, size)
		if err != nil && len(twins) > 0 && request.Await(ctx, twins) == nil {
			err = m.checkObject(ctx, size)
		}
		// Without a condition, another object under the key is only the one to be replaced.
		isAbsent := errors.Is(err, contract.ErrNotFound) || ifNoneMatch == nil && errors.Is(err, contract.ErrExists)
		switch {
		case !isAbsent:
			return err
		case refusal == nil:
			if waited > request.RetryTimeout {
				return fmt.Errorf("publishing %w", m.stillCompleting(waited))
			}
		case mayLand:
			if waited > stuckLanding {
				return fmt.Errorf("publishing %w", m.stillCompleting(waited))
			}
		case errors.Is(refusal, errInternal):
			if isRepeated && waited > request.RetryTimeout && (!m.isUnaccounted() || waited > stuckLanding) {
				return m.destroyIfBroken(ctx, size, ifNoneMatch, refusal)
			}
		case errors.Is(refusal, errInvalid):
			if isRepeated {
				return fmt.Errorf("publishing %w: %w", refusal, contract.ErrDamaged)
			}
			stored, err := m.listParts(ctx)
			if unlessNotFound(err) != nil {
				return fmt.Errorf("listing the parts of %w", err)
			}
			if m.refreshETags(stored) {
				continue
			}
		case !errors.Is(refusal, contract.ErrNotFound):
			return fmt.Errorf("publishing %w", refusal)
		case isRepeated:
			return fmt.Errorf("publishing %s: %w", b.URL(m.key), backend.ErrStagedGone)
		}
		// Another caller may be in the middle of completing it, or a late try of replacing a part.
		if err := request.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// askToComplete leaves it to its caller to ask again after errInternal.
func (m *multipart) askToComplete(ctx context.Context, size int64, ifNoneMatch *string) error {
	b, parts := m.bucket, slices.Clone(m.parts) // a loser may still read them
	k := b.client.Settling
	if m.mustCompleteAlone() && !b.isAmazons {
		// SeaweedFS keeps every copy of a part, and a completion deletes all but the newest that it sees.
		// If a copy lands between two completions that overlap, the second deletes what the first publishes.
		k = b.client.SettlingAlone
	}
	c := request.WithoutValue(k, func(ctx context.Context, w *request.Watch) error {
		m.completions.Add(1)
		reply := &completionReply{watch: w}
		out, err := b.api.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &b.name, Key: b.object(m.key), UploadId: &m.id, IfNoneMatch: ifNoneMatch,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}, MpuObjectSize: &size,
		}, func(o *s3.Options) { reply.HTTPClient, o.HTTPClient = o.HTTPClient, reply })
		if reply.mayGoOn(m.id, out, err) {
			b.givenUp.Store(m.id, time.Now())
		}
		return err
	})
	c.Follow = func(answer <-chan request.Outcome[struct{}]) {
		b.lateCompletions.Add([]string{m.id}, func() { <-answer })
	}
	_, err := ask(ctx, b, m.key, c)
	return err
}

// destroyIfBroken ends an upload whose completion keeps failing inside the store. It is damaged only if
// the store completes another and still fails on this one, and cannot land only if the store has aborted it.
func (m *multipart) destroyIfBroken(ctx context.Context, size int64, ifNoneMatch *string, refusal error) error {
	b := m.bucket
	isBroken := b.isWorking(ctx) && errors.Is(m.askToComplete(ctx, size, ifNoneMatch), errInternal) && b.askToAbort(ctx, m.key, m.id) == nil
	switch err := m.checkObject(ctx, size); {
	case !errors.Is(err, contract.ErrNotFound):
		return err
	case isBroken:
		return fmt.Errorf("publishing %w: %w", refusal, contract.ErrDamaged)
	}
	return fmt.Errorf("publishing %w (%w)", refusal, contract.ErrUnavailable)
}

// isWorking reports whether the store completes a new upload of one byte, and returns that byte.
func (b *Bucket) isWorking(ctx context.Context) bool {
	probe := b.begin(ctx, backend.StagedDir+"/"+rand.Text())
	if probe.Write(ctx, backend.Part{Data: [][]byte{{0}}}) != nil || probe.askToComplete(ctx, 1, nil) != nil {
		probe.Remove()
		return false
	}
	return errors.Join(b.ReadAt(ctx, contract.Object{Key: probe.key}, make([]byte, 1), 0), b.Remove(ctx, []string{probe.key})) == nil
}

// checkObject returns nil if the key holds this upload.
func (m *multipart) checkObject(ctx context.Context, size int64) error {
	head, err := m.bucket.head(ctx, m.key)
	switch {
	case err != nil:
		return err
	case m.mark != "" && head.Metadata[markName] != m.mark:
		return fmt.Errorf("publishing %s: %w", m.bucket.URL(m.key), contract.ErrExists)
	}
	m.bucket.givenUp.Delete(m.id)
	if stored := aws.ToInt64(head.ContentLength); stored != size {
		return fmt.Errorf("publishing %s: %w: it has %d bytes, not %d", m.bucket.URL(m.key), contract.ErrDamaged, stored, size)
	}
	return nil
}

// refreshETags takes the ETags that the parts have now, and reports whether any
// has changed. A try that lost can still replace its part with the same bytes, and
// a store that encrypts gives those a new ETag. The checksum shows that they are the same.
func (m *multipart) refreshETags(stored []types.Part) (changed bool) {
	for _, now := range stored {
		i := int(aws.ToInt32(now.PartNumber)) - 1
		if i >= 0 && i < len(m.parts) && aws.ToString(now.ChecksumCRC32) == aws.ToString(m.parts[i].ChecksumCRC32) && etag(now.ETag) != etag(m.parts[i].ETag) {
			m.parts[i].ETag, changed = now.ETag, true
		}
	}
	return changed
}

func (m *multipart) listParts(ctx context.Context) (stored []types.Part, _ error) {
	b := m.bucket
	var asked markers
	var empty drought
	in := s3.ListPartsInput{Bucket: &b.name, Key: b.object(m.key), UploadId: &m.id}
	for more := true; more; {
		page, err := requestPage(ctx, b, m.key, b.api.ListParts, in, func(page *s3.ListPartsOutput) bool {
			return asked.saysWhatFollows(page.IsTruncated, aws.ToString(page.NextPartNumberMarker))
		})
		if err != nil {
			return nil, err
		}
		stored = append(stored, page.Parts...)
		in.PartNumberMarker, more = page.NextPartNumberMarker, aws.ToBool(page.IsTruncated)
		asked = append(asked, aws.ToString(in.PartNumberMarker))
		if err := empty.note(ctx, b, m.key, len(page.Parts)); err != nil && more {
			return nil, err
		}
	}
	return stored, nil
}

// completeAsStored completes an upload of which only the id is known.
func (m *multipart) completeAsStored(ctx context.Context) error {
	stored, err := m.listParts(ctx)
	if len(stored) == 0 {
		return cmp.Or(err, backend.ErrStagedGone)
	}
	var size int64
	for _, p := range stored {
		m.parts = append(m.parts, types.CompletedPart{PartNumber: p.PartNumber, ETag: p.ETag, ChecksumCRC32: p.ChecksumCRC32})
		size += aws.ToInt64(p.Size)
	}
	return m.complete(ctx, size, new("*"))
}
