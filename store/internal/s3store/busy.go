package s3store

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

// While versitygw completes an upload, it keeps it under a longer id that is in no listing. It then says
// "done" to another completion, and NoSuchUpload to an abort. If it is killed meanwhile, that stays so.
// The longer id can be completed in its turn, which makes it longer again.

// mostCompletions can be begun on top of each other, until the id is too long for the name of a file.
const mostCompletions = 4

// under returns the upload under the id that it has while n completions have been begun.
func (m *multipart) under(n int) *multipart {
	sum := md5.New()
	for _, p := range m.parts {
		digest, _ := hex.DecodeString(etag(p.ETag)) // Where that fails, the store is another.
		sum.Write(digest)
	}
	suffix := fmt.Sprintf(".%x-%d.inprogress", sum.Sum(nil), len(m.parts))
	return &multipart{bucket: m.bucket, key: m.key, parts: m.parts, id: m.id + strings.Repeat(suffix, n)}
}

// findBusy returns the upload under its longer id, or nil if the store is not completing it.
func (m *multipart) findBusy(ctx context.Context) (*multipart, error) {
	if !contract.IsUUID(m.id) {
		return nil, nil
	}
	// It looks from the shortest to the longest and back, since a completion that fails meanwhile shortens the id.
	for i := 1; i < 2*mostCompletions; i++ {
		busy := m.under(min(i, 2*mostCompletions-i))
		_, err := busy.listParts(ctx)
		if err == nil {
			return busy, nil
		}
		// Any refusal will do, since another server may find such an id malformed.
		if ctx.Err() != nil || request.IsUnanswered(err) {
			return nil, err
		}
	}
	return nil, nil
}

// discardHidden sees an upload to its end if the store is completing it, since no abort is sure to stop that.
func (m *multipart) discardHidden(ctx context.Context, size int64) error {
	b := m.bucket
	busy, err := m.findBusy(ctx)
	if err != nil {
		return err
	}
	if busy != nil {
		err := m.complete(ctx, size, new("*"))
		if err != nil && !errors.Is(err, contract.ErrNotFound) && !errors.Is(err, contract.ErrDamaged) && !errors.Is(err, contract.ErrExists) {
			return err
		}
		// What is left could be completed once the object has been removed.
		for n := mostCompletions; n > 0; n-- {
			if err := b.abort(ctx, m.key, m.under(n).id); err != nil {
				return err
			}
		}
	}
	return b.abort(ctx, m.key, m.id) // A completion that has failed gives the upload its own id back.
}
