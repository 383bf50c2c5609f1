package store

import (
	"errors"
	"net/http"
	"strings"
	"testing"
)

// These tests show known issues. Each is expected to fail.
func expectGap(t *testing.T, shows bool, what error) {
	if !shows {
		t.Errorf("this gap has closed, so take it off the known issues: %v", what)
	}
	t.Log("expected failure:", what)
}

// Each death makes the upload's id longer. In the end it can be neither completed nor proved unable to land.
func TestGapAnUploadDoesNotSurviveFourDeathsOfItsServer(t *testing.T) {
	c := &completions{busy: 4, of: func(id string) (*http.Response, error) {
		switch strings.Count(id, ".inprogress") {
		case 4:
			return errorOf(500, "InternalError") // file name too long
		case 3:
			return completed()
		}
		return errorOf(404, "NoSuchUpload")
	}}
	scripted(t, c.answer, func(t *testing.T, b *bucket) {
		err := b.Publish(t.Context(), stagedRows)
		expectGap(t, err != nil && !isLoss(err), err)
	})
}

// MinIO answers for damaged headers as it does when its disks are down, and breaks off a reply in which it meets damage.
func TestGapDamageToARecordsHeadersOrLateInItsDataLooksLikeAnOutage(t *testing.T) {
	for name, answer := range map[string]func(*http.Request) (*http.Response, error){
		"headers": func(*http.Request) (*http.Response, error) { return errorOf(503, "SlowDownRead") },
		"late": func(*http.Request) (*http.Response, error) {
			return replyOf(200, "half", "ETag", "v", "Content-Length", "8")
		},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, answer, func(t *testing.T, b *bucket) {
				_, err := b.Get(t.Context(), "_SUCCESS")
				expectGap(t, err != nil && !isLoss(err) && !errors.Is(err, ErrHeldBack), err)
			})
		})
	}
}
