package s3store

import (
	"encoding/base64"
	"encoding/xml"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"lockstep/store/contract"
)

// A guardedStore has a policy. It may carry out a removal whose condition cannot hold, or one of a version that does not exist.
type guardedStore struct {
	denied                      []string
	ignoresETag, ignoresVersion bool
	removed                     sync.Map
}

func (s *guardedStore) answer(r *http.Request) (*http.Response, error) {
	key, body := path.Base(r.URL.Path), ""
	switch _, isGone := s.removed.Load(key); {
	case r.Method == http.MethodPut:
		s.removed.Delete(key)
	case r.Method == http.MethodPost:
		var batch struct {
			Keys []string `xml:"Object>Key"`
		}
		_ = xml.NewDecoder(r.Body).Decode(&batch)
		for _, key := range batch.Keys {
			if slices.Contains(s.denied, key) {
				body += "<Error><Key>" + key + "</Key><Code>AccessDenied</Code></Error>"
			} else if s.ignoresVersion {
				s.removed.Store(key, true)
			}
		}
		body = "<DeleteResult>" + body + "</DeleteResult>"
	case isGone:
		return errorOf(http.StatusNotFound, "NoSuchKey")
	case r.Method != http.MethodDelete:
	case slices.Contains(s.denied, key):
		return errorOf(http.StatusForbidden, "AccessDenied")
	case !s.ignoresETag:
		return errorOf(http.StatusPreconditionFailed, "PreconditionFailed")
	default:
		s.removed.Store(key, true)
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Etag": {`"1"`}}, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestATrialFindsAProtectedFileAndRemovesNone(t *testing.T) {
	for name, c := range map[string]struct {
		server  *guardedStore
		isFound bool
	}{
		"nothing is protected":          {&guardedStore{}, false},
		"one file is":                   {&guardedStore{denied: []string{"b"}, ignoresVersion: true}, true},
		"one file is, on MinIO":         {&guardedStore{denied: []string{"b"}, ignoresETag: true}, true},
		"trials are denied":             {&guardedStore{denied: []string{"decoy", "a", "b"}}, false},
		"the server would carry it out": {&guardedStore{denied: []string{"b"}, ignoresETag: true, ignoresVersion: true}, false},
	} {
		scripted(t, c.server.answer, func(t *testing.T, b *Bucket) {
			b.isTried.Store(true)
			err := b.TryRemoving(t.Context(), "spare", []string{"decoy"}, []string{"a", "b"})
			if _, isGone := c.server.removed.Load("a"); isGone || errors.Is(err, fs.ErrPermission) != c.isFound || (err != nil) != c.isFound {
				t.Errorf("%s: a file is gone: %t, and it has ended with %v", name, isGone, err)
			}
		})
	}
}

func TestMinIOIsKnownForTrialsByAnUploadThatWasChecked(t *testing.T) {
	minIOs := base64.RawURLEncoding.EncodeToString([]byte(uuid + "." + uuid + "x1700000000000000000"))
	for id, isFound := range map[string]bool{minIOs: true, uuid: false} {
		scripted(t, (&guardedStore{denied: []string{"b"}, ignoresETag: true}).answer, func(t *testing.T, b *Bucket) {
			_ = b.CheckStaged(t.Context(), contract.Staged{Key: "new", Handle: id + " mark etag sum"})
			if err := b.TryRemoving(t.Context(), "spare", []string{"decoy"}, []string{"a", "b"}); errors.Is(err, fs.ErrPermission) != isFound {
				t.Errorf("after the upload %s, it has ended with %v", id, err)
			}
		})
	}
}

func TestATrialFindsAServerThatTakesADeleteMarkerForAnObject(t *testing.T) {
	for _, countsMarkers := range []bool{false, true} {
		server := &guardedStore{ignoresVersion: true}
		scripted(t, func(r *http.Request) (*http.Response, error) {
			if _, isGone := server.removed.Load(path.Base(r.URL.Path)); isGone && countsMarkers && r.Method == http.MethodPut {
				return errorOf(http.StatusPreconditionFailed, "PreconditionFailed")
			}
			reply, err := server.answer(r)
			reply.Header.Set("X-Amz-Version-Id", "1")
			return reply, err
		}, func(t *testing.T, b *Bucket) {
			err := b.TryRemoving(t.Context(), "spare", []string{"decoy"}, []string{"a"})
			if _, isGone := server.removed.Load("a"); isGone || (err != nil) != countsMarkers {
				t.Errorf("markers count: %t, a file is gone: %t, and it has ended with %v", countsMarkers, isGone, err)
			}
		})
	}
}
