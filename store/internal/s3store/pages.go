package s3store

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

// requestPage is request for one page of a listing. The SDK reads a reply that was cut before
// its body, or a gateway's own page, as a page with nothing in it, so isWhole must vouch for it.
func requestPage[In, Out any](ctx context.Context, b *Bucket, key string, operation func(context.Context, *In, ...func(*s3.Options)) (Out, error), in In, isWhole func(Out) bool) (Out, error) {
	return ask(ctx, b, key, request.Call[Out]{Kind: b.client.Listing, Try: func(ctx context.Context, w *request.Watch) (Out, error) {
		page, err := operation(ctx, &in, func(o *s3.Options) { o.HTTPClient = watchedPages{o.HTTPClient, w} })
		if err == nil && !isWhole(page) {
			err = errNoAnswer
		}
		return page, err
	}})
}

// watchedPages reports the progress of a listing's page, which may take long on a slow link.
type watchedPages struct {
	s3.HTTPClient
	watch *request.Watch
}

func (c watchedPages) Do(r *http.Request) (*http.Response, error) {
	reply, err := c.HTTPClient.Do(r)
	if err == nil {
		reply.Body = readCloser{io.TeeReader(reply.Body, c), reply.Body}
	}
	return reply, err
}

func (c watchedPages) Write(p []byte) (int, error) { return len(p), c.watch.Moved(len(p)) }

// markers are the places at which a listing's pages have been asked to begin.
type markers []string

// saysWhatFollows reports whether a page says that it is the last, or else where the next begins.
// That must be a new place, or the listing would repeat its keys, perhaps for ever.
func (asked markers) saysWhatFollows(isTruncated *bool, next string) bool {
	return isTruncated != nil && (!*isTruncated || next != "" && !slices.Contains(asked, next))
}

// emptyPatience is how many times longer than an outage a listing may go on without an entry.
// Amazon S3 sends empty pages for as long as it passes over deleted objects, and nothing tells those from endless ones.
const emptyPatience = 5

// A drought is a run of empty pages. Its zero value is none.
type drought struct{ began time.Time }

// note takes in a page that is not the last, and returns an error if the listing is to be given up.
func (d *drought) note(ctx context.Context, b *Bucket, key string, entries int) error {
	if entries > 0 || d.began.IsZero() {
		d.began = time.Now()
	}
	if lasted := time.Since(d.began); lasted/emptyPatience > b.client.Patience(ctx, nil) {
		return fmt.Errorf("%s: %w: its listing has had only empty pages for %s. If much has been deleted there, let the store expire its delete markers",
			b.URL(key), contract.ErrUnavailable, lasted.Round(time.Second))
	}
	return nil
}
