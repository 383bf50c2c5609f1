package s3store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

func TestEmptyPagesAreFollowedOnlyForAsLongAsTheCallerHasPatience(t *testing.T) {
	for name, list := range map[string]func(context.Context, *Bucket) (any, error){
		"objects": func(ctx context.Context, b *Bucket) (any, error) { return b.List(ctx, "") },
		"uploads": func(ctx context.Context, b *Bucket) (any, error) { return b.ListStaged(ctx, "") },
		"parts": func(ctx context.Context, b *Bucket) (any, error) {
			return (&multipart{bucket: b, key: "rows", id: "1"}).listParts(ctx)
		},
	} {
		for _, c := range []struct {
			empty, patience time.Duration
			want            error
		}{{4 * time.Minute, 0, nil}, {9 * time.Minute, 0, contract.ErrUnavailable}, {9 * time.Minute, 10 * time.Minute, nil}} {
			var began time.Time
			scripted(t, func(*http.Request) (*http.Response, error) {
				return replyOf(200, fmt.Sprintf("<Page><IsTruncated>%t</IsTruncated><NextContinuationToken>%s</NextContinuationToken>"+
					"<NextKeyMarker>%[2]s</NextKeyMarker><NextPartNumberMarker>%[2]s</NextPartNumberMarker></Page>", time.Since(began) < c.empty, rand.Text()))
			}, func(t *testing.T, b *Bucket) {
				b.api = s3.New(b.api.Options(), func(o *s3.Options) {
					store := o.HTTPClient
					o.HTTPClient = doFunc(func(r *http.Request) (*http.Response, error) { return late(2*time.Second)(r, store) })
				})
				began = time.Now()
				if _, err := list(request.WithPatience(t.Context(), c.patience), b); !errors.Is(err, c.want) {
					t.Errorf("%s, empty for %s, with patience for %s: %v", name, c.empty, c.patience, err)
				}
			})
		}
	}
}

func TestAnEmptyPageDoesNotHideWhenAKeyWasWritten(t *testing.T) {
	scripted(t, func(r *http.Request) (*http.Response, error) {
		if !r.URL.Query().Has("continuation-token") {
			return replyOf(200, "<Page><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken></Page>")
		}
		return replyOf(200, "<Page><IsTruncated>false</IsTruncated><Contents><Key>"+r.URL.Query().Get("prefix")+"</Key><LastModified>2020-01-01T00:00:00Z</LastModified></Contents></Page>")
	}, func(t *testing.T, b *Bucket) {
		if from, _, err := b.WrittenBetween(t.Context(), "claim"); err != nil || from.Year() != 2020 {
			t.Errorf("it was written at %s: %v", from, err)
		}
	})
}
