package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"golang.org/x/sync/errgroup"
)

// The verdicts on a store that cannot hold a job's output. journal/stores-that-cannot-work.md says how each is reached.
var (
	ErrNoCreateOnce  = errors.New("the store does not honour create-once writes (If-None-Match: *), so a job's log would not be safe in it")
	ErrNoPublishOnce = errors.New("the store ignores If-None-Match when it completes an upload, as some releases of Ceph did, " +
		"so a job that wakes late could replace another's _SUCCESS: upgrade it, or choose another store")
	ErrOnlyFolders = errors.New("the store lists only prefixes that end in a slash, as S3 Express does, " +
		"so it can hold no output, and of inputs only whole directories: choose a general purpose bucket")
	ErrEqualParts = errors.New("the store wants all parts of an upload to be of one size, as Cloudflare R2 does, " +
		"and a worker's are not: choose another store for the output")
	ErrLocalStack = errors.New("the store is LocalStack, which can empty a committed file if a request is repeated: " +
		"choose another store, or for a test whose output may be lost, set " + LocalStackVariable + "=1")
)

// LocalStackVariable lets LocalStack hold an output, if it is 1 in the environment. It gains
// nothing but tests on that server, and is off because of journal/bugs/localstack-empties-a-committed-file.md.
const LocalStackVariable = "LOCKSTEP_TEST_ON_LOCALSTACK"

// CheckCreateOnce tries to overwrite key with Create and with Publish, and returns ErrNoCreateOnce or ErrNoPublishOnce if the
// store lets it, or else ErrLocalStack. The key stays, and any number of callers may use it again. One that dies may leave an upload there.
func CheckCreateOnce(ctx context.Context, s Store, key string) error {
	// Create succeeds if it finds the same bytes, so the second are ones that no earlier test has left.
	first, second := []byte("first\n"), []byte(rand.Text()+"\n")
	b, isBucket := s.(*bucket)
	var upload *multipart
	if isBucket && !isAmazons(b.api.Options().BaseEndpoint) { // Amazon documents the condition.
		upload = b.begin(context.WithoutCancel(WithPatience(ctx, 0)), key)
		defer upload.removeOrComplete(int64(len(first)))
	}
	if err := s.Create(ctx, key, first); err != nil && !errors.Is(err, ErrExists) {
		return err
	}
	var publishing errgroup.Group
	publishing.Go(func() error {
		if upload == nil {
			return nil
		}
		if upload.replaces(ctx, first) {
			return fmt.Errorf("%s: %w", s.URL(""), ErrNoPublishOnce)
		}
		select {
		case <-upload.begun:
			if upload.emptiesObjects && os.Getenv(LocalStackVariable) != "1" {
				return ErrLocalStack
			}
		case <-ctx.Done():
		}
		return nil
	})
	err := s.Create(ctx, key, second)
	if err == nil {
		err = fmt.Errorf("%s: %w", s.URL(""), ErrNoCreateOnce)
	} else if errors.Is(err, ErrExists) {
		err = nil
	}
	return cmp.Or(err, publishing.Wait())
}

// replaces reports whether the upload is seen to take the place of the object at its key. A store that
// fails is not blamed, and nor is one that only says "done": some do to any upload whose key exists.
func (m *multipart) replaces(ctx context.Context, data []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	size := int64(len(data))
	return m.write(ctx, part{data: [][]byte{data}}) == nil && m.askToComplete(ctx, size, new("*")) == nil && m.checkObject(ctx, size) == nil
}

// removeOrComplete ends an upload whose object does not matter, also for a job that may not abort any. It does not wait.
func (m *multipart) removeOrComplete(size int64) {
	m.bucket.beginnings.add([]string{m.key}, func() {
		if <-m.begun; m.beginErr != nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), abortTimeout)
		defer cancel()
		if errors.Is(m.bucket.abort(ctx, m.key, m.id), fs.ErrPermission) {
			_ = m.askToComplete(ctx, size, nil)
		}
	})
}

// CheckName returns the verdict on a store that its name gives away. It sends no request.
func CheckName(s Store) error {
	b, ok := s.(*bucket)
	if !ok {
		return nil
	}
	switch server, err := url.Parse(aws.ToString(b.api.Options().BaseEndpoint)); {
	case strings.HasSuffix(b.name, "--x-s3"):
		return ErrOnlyFolders
	case err == nil && strings.HasSuffix(server.Hostname(), ".r2.cloudflarestorage.com"):
		return ErrEqualParts
	}
	return nil
}

// CheckParts returns ErrEqualParts if a bucket will not join parts of several sizes. It sends 10 MiB to key, and removes them.
func CheckParts(ctx context.Context, s Store, key string) error {
	b, ok := s.(*bucket)
	if !ok {
		return nil
	}
	m, data := b.begin(ctx, key), make([]byte, smallestPart+1)
	parts := [][]byte{data, data[1:], data[:1]}
	var sending errgroup.Group
	for i := range parts {
		sending.Go(func() error { return m.write(ctx, part{index: i, data: parts[i : i+1]}) })
	}
	err := sending.Wait()
	if err == nil {
		err = m.complete(ctx, totalSize(parts), nil)
	}
	if err != nil {
		m.remove()
		awaitBriefly(b.beginnings.matching(key))
		return err
	}
	return b.Remove(ctx, []string{key})
}
