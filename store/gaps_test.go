package store

import (
	"io"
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

// MinIO breaks off every reply that reaches a flipped bit, and a broken reply is no fact about data.
func TestGapAFileThatMinIOFindsDamagedIsNotMadeAgain(t *testing.T) {
	scripted(t, readsOf(func(isOther bool) (*http.Response, error) {
		if isOther {
			return rowsRead()
		}
		return nil, io.ErrUnexpectedEOF
	}), func(t *testing.T, b *bucket) {
		err := b.Publish(t.Context(), stagedRows)
		expectGap(t, err != nil && !isLoss(err), err)
	})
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
