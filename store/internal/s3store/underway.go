package s3store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/internal/watchdog"
	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// A completion can take minutes, and goes on if its caller hangs up or dies. S3 meanwhile sends that caller 200 and white
// space, and may tell every other request that there is no such upload. So that answer is believed only if no
// completion can be under way: every try of ours has had its answer, and the store shows no sign of another's.

// completionReply follows the reply to one try at a completion.
type completionReply struct {
	s3.HTTPClient
	watch *request.Watch
	// hasBegun says that the store has sent its 200.
	hasBegun bool
}

func (c *completionReply) Do(r *http.Request) (*http.Response, error) {
	reply, err := c.HTTPClient.Do(r)
	if err == nil && reply.StatusCode == http.StatusOK {
		c.hasBegun, reply.Body = true, readCloser{io.TeeReader(reply.Body, c), reply.Body}
		c.watch.Answered()
	}
	return reply, err
}

func (c *completionReply) Write(p []byte) (int, error) {
	if len(bytes.TrimSpace(p)) == 0 {
		c.watch.KeptAlive()
	} else {
		c.watch.Answered()
	}
	return len(p), nil
}

// mayGoOn reports whether the store may still be at work on a try that has ended so. Of one that has not begun,
// versitygw tells that when it is asked: see findBusy. The SDK takes a reply that ends in white space for a success.
func (c *completionReply) mayGoOn(id string, out *s3.CompleteMultipartUploadOutput, err error) bool {
	switch {
	case err == nil:
		return out.ETag == nil
	case isStoresError(err):
		return false
	default:
		return c.hasBegun || mayHaveActed(err) && !contract.IsUUID(id)
	}
}

// isUnaccounted reports whether a try of this process may still complete the upload.
func (m *multipart) isUnaccounted() bool {
	if len(m.bucket.lateCompletions.Matching(m.id)) > 0 {
		return true
	}
	givenUp, ok := m.bucket.givenUp.Load(m.id)
	return ok && time.Since(givenUp.(time.Time)) < longestCompletion
}

// mayStillLand reports whether a completion may be under way, although the store has refused to complete or abort the upload.
func (m *multipart) mayStillLand(ctx context.Context, refusal error) (bool, error) {
	b := m.bucket
	until, hasOthers := backend.OtherPublishers(ctx)
	if !hasOthers && !m.isUnaccounted() {
		return false, nil
	}
	isListedAnyway := errors.Is(refusal, errConflict) || errors.Is(refusal, errInvalid)
	if isListedAnyway && !m.isUnaccounted() {
		switch err := b.askToAbort(ctx, m.key, m.id); {
		case err == nil, errors.Is(err, fs.ErrPermission):
			return false, nil
		case !errors.Is(err, contract.ErrNotFound):
			return false, err
		}
	}
	// No server says whether it lists an upload that it is completing. One without a mark has just been listed.
	if m.isUnaccounted() || !b.isTried.Load() && !isMinIOs(m.id) && m.mark != "" && time.Since(until) < longestCompletion {
		watchdog.Renew(ctx) // This wait has an end of its own.
		return true, nil
	}
	listed, err := b.ListStaged(ctx, m.key)
	if errors.Is(err, fs.ErrPermission) {
		return false, nil
	}
	return slices.ContainsFunc(listed, func(u contract.Staged) bool { return u.ID() == m.id }), err
}

// awaitLanding is for an upload that the store has refused to abort. It returns once that has landed, or cannot any more.
func (m *multipart) awaitLanding(ctx context.Context, size int64) error {
	for waited := time.Duration(0); ; waited += completingPause {
		if may, err := m.mayStillLand(ctx, contract.ErrNotFound); !may || err != nil {
			return err
		}
		if m.mark != "" && m.checkObject(ctx, size) == nil {
			return nil
		}
		if waited > stuckLanding {
			return m.stillCompleting(waited)
		}
		if err := request.Sleep(ctx, completingPause); err != nil {
			return err
		}
		if err := m.bucket.askToAbort(ctx, m.key, m.id); !errors.Is(err, contract.ErrNotFound) { // The completion has failed.
			return err
		}
	}
}

func (m *multipart) stillCompleting(waited time.Duration) error {
	return fmt.Errorf("%s: %w: it is still completing the upload after %s; if that never ends, choose another output location",
		m.bucket.URL(m.key), contract.ErrSilent, waited.Round(time.Second))
}
