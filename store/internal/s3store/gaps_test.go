package s3store

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"lockstep/store/contract"
	"lockstep/store/internal/request"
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
	scripted(t, c.answer, func(t *testing.T, b *Bucket) {
		err := b.Publish(t.Context(), stagedRows)
		expectGap(t, err != nil && !isLoss(err), err)
	})
}

// MinIO answers 500 to every request for an object whose headers are damaged, even one to replace or remove it.
func TestGapDamageToARecordsHeadersLooksLikeAnOutage(t *testing.T) {
	scripted(t, func(*http.Request) (*http.Response, error) { return errorOf(500, "InternalError") }, func(t *testing.T, b *Bucket) {
		_, err := b.Get(t.Context(), "_SUCCESS")
		expectGap(t, err != nil && !isLoss(err) && !errors.Is(err, contract.ErrHeldBack), err)
	})
}

func TestGapMinutesOfStatus500ForOneFileAreTakenForDamage(t *testing.T) {
	var ends time.Time
	scripted(t, readsOf(func(isOther bool) (*http.Response, error) {
		if isOther || time.Now().After(ends) {
			return rowsRead()
		}
		return errorOf(500, "InternalError")
	}), func(t *testing.T, b *Bucket) {
		ends = time.Now().Add(5 * time.Minute)
		err := b.Publish(request.WithPatience(t.Context(), 20*time.Minute), stagedRows)
		expectGap(t, errors.Is(err, contract.ErrUnreadable), err)
	})
}
