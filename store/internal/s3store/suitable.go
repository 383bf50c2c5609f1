package s3store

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

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// CheckCreateOnce implements store.CheckCreateOnce, which documents it.
func CheckCreateOnce(ctx context.Context, s contract.Store, key string) error {
	// Create succeeds if it finds the same bytes, so the second are ones that no earlier test has left.
	first, second := []byte("first\n"), []byte(rand.Text()+"\n")
	b, isBucket := s.(*Bucket)
	var upload *multipart
	if isBucket && !isAmazons(b.api.Options().BaseEndpoint) { // Amazon documents the condition.
		upload = b.begin(context.WithoutCancel(request.WithPatience(ctx, 0)), key)
		defer upload.removeOrComplete(int64(len(first)))
	}
	if err := s.Create(ctx, key, first); err != nil && !errors.Is(err, contract.ErrExists) {
		return err
	}
	var publishing errgroup.Group
	publishing.Go(func() error {
		if upload == nil {
			return nil
		}
		if upload.replaces(ctx, first) {
			return fmt.Errorf("%s: %w", s.URL(""), contract.ErrNoPublishOnce)
		}
		select {
		case <-upload.begun:
			if upload.emptiesObjects && os.Getenv(contract.LocalStackVariable) != "1" {
				return contract.ErrLocalStack
			}
		case <-ctx.Done():
		}
		return nil
	})
	err := s.Create(ctx, key, second)
	if err == nil {
		err = fmt.Errorf("%s: %w", s.URL(""), contract.ErrNoCreateOnce)
	} else if errors.Is(err, contract.ErrExists) {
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
	return m.Write(ctx, backend.Part{Data: [][]byte{data}}) == nil && m.askToComplete(ctx, size, new("*")) == nil && m.checkObject(ctx, size) == nil
}

// removeOrComplete ends an upload whose object does not matter, also for a job that may not abort any. It does not wait.
func (m *multipart) removeOrComplete(size int64) {
	m.bucket.beginnings.Add([]string{m.key}, func() {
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

// CheckName implements store.CheckName, which documents it.
func CheckName(s contract.Store) error {
	b, ok := s.(*Bucket)
	if !ok {
		return nil
	}
	switch server, err := url.Parse(aws.ToString(b.api.Options().BaseEndpoint)); {
	case strings.HasSuffix(b.name, "--x-s3"):
		return contract.ErrOnlyFolders
	case err == nil && strings.HasSuffix(server.Hostname(), ".r2.cloudflarestorage.com"):
		return contract.ErrEqualParts
	}
	return nil
}

// CheckParts implements store.CheckParts, which documents it.
func CheckParts(ctx context.Context, s contract.Store, key string) error {
	b, ok := s.(*Bucket)
	if !ok {
		return nil
	}
	m, data := b.begin(ctx, key), make([]byte, request.SmallestPart+1)
	parts := [][]byte{data, data[1:], data[:1]}
	var sending errgroup.Group
	for i := range parts {
		sending.Go(func() error { return m.Write(ctx, backend.Part{Index: i, Data: parts[i : i+1]}) })
	}
	err := sending.Wait()
	if err == nil {
		err = m.complete(ctx, request.TotalSize(parts), nil)
	}
	if err != nil {
		m.Remove()
		awaitBriefly(b.beginnings.Matching(key))
		return err
	}
	return b.Remove(ctx, []string{key})
}
