package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	"golang.org/x/sync/errgroup"

	"lockstep/store/contract"
	"lockstep/store/internal/backend"
	"lockstep/store/internal/request"
)

// A listing follows the pages of one prefix. Each names the next, so a long listing is cut into stretches that are followed side by side.
//
// A stretch begins after a key that the store has returned, and ends only where the store's own pages reach the start of a later
// one, or their end. So whatever the store's order is, and however bad the guesses at where to cut are, no key is missed.
// Only unwanted keys are leapt over, and only in a store that sorts and has shown that it can start beyond them.
type listing struct {
	bucket    *Bucket
	prefix    string
	unwanted  string // begins keys that need not be listed, unless it is empty
	stretches *errgroup.Group

	mu      sync.Mutex
	starts  map[string]bool
	running int
	pages   [][]contract.Object
	touched map[string]time.Time
	racy    bool
}

const (
	// A stretch looks for places to cut after so many pages. Some stores take seconds to answer a guess, so a
	// listing is not cut before it has taken about as long as it may wait for those. See journal/many-files.md.
	pagesBetweenCuts, pagesBeforeCuts = 3, 9
	guessTimeout                      = time.Second
	// enoughStretches fill a link of 625 Mbit/s, if a page takes the store 150 ms.
	enoughStretches = 32
	// So many keys in order show that the store sorts them.
	showsOrder = 100
)

func (b *Bucket) List(ctx context.Context, prefix string) ([]contract.Object, error) {
	return b.ListWithTimes(ctx, prefix, nil)
}

// ListWithTimes is List, and adds each object's time to touched, unless that is nil.
func (b *Bucket) ListWithTimes(ctx context.Context, prefix string, touched map[string]time.Time) ([]contract.Object, error) {
	return (&listing{bucket: b, prefix: prefix, touched: touched}).run(ctx)
}

// ListExcept implements store.ListExcept, which documents it.
func ListExcept(ctx context.Context, s contract.Store, unwanted string) (objects []contract.Object, err error) {
	if b, ok := s.(*Bucket); ok {
		objects, err = (&listing{bucket: b, unwanted: b.under(unwanted)}).run(ctx)
	} else {
		objects, err = s.List(ctx, "")
	}
	return slices.DeleteFunc(objects, func(o contract.Object) bool { return strings.HasPrefix(o.Key, unwanted) }), err
}

func (l *listing) run(ctx context.Context) ([]contract.Object, error) {
	stretches, following := errgroup.WithContext(ctx)
	l.stretches, l.starts = stretches, map[string]bool{}
	l.begin(following, "", "")
	listErr := stretches.Wait()
	b, objects := l.bucket, slices.Concat(l.pages...)
	mayBeFile := len(objects) == 0 && l.prefix == "" && b.root != ""
	if listErr != nil && (!mayBeFile || l.touched == nil || !errors.Is(listErr, fs.ErrPermission)) { // A declared file needs no right to list.
		return nil, listErr
	}
	if mayBeFile {
		head, err := b.head(ctx, "")
		if request.IsUnanswered(err) {
			return nil, err
		} else if err != nil {
			return nil, cmp.Or(listErr, unlessNotFound(err))
		}
		objects = append(objects, l.note("", head.ETag, head.ContentLength, head.LastModified, head.ResultMetadata))
	}
	if l.racy {
		if err := outwaitRace(ctx); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(objects, backend.ByKey) // stores built on directories have an order of their own
	// Pages may overlap, and a file that is listed twice would be read twice.
	return slices.CompactFunc(objects, func(a, b contract.Object) bool { return a.Key == b.Key }), nil
}

// Stat implements store.Stat, which documents it.
func Stat(ctx context.Context, s contract.Store, key string) (*contract.Object, error) {
	objects, err := s.List(ctx, key)
	if b, ok := s.(*Bucket); ok && errors.Is(err, fs.ErrPermission) && b.root+key != "" {
		head, headErr := b.head(ctx, key)
		if request.IsUnanswered(headErr) {
			return nil, headErr
		} else if headErr != nil {
			return nil, err // It may be a folder.
		}
		var l listing
		o := l.note(key, head.ETag, head.ContentLength, head.LastModified, head.ResultMetadata)
		if l.racy {
			return &o, outwaitRace(ctx)
		}
		return &o, nil
	}
	if len(objects) == 0 || objects[0].Key != key || err != nil {
		return nil, err
	}
	return &objects[0], nil
}

func (l *listing) note(key string, quotedETag *string, size *int64, modified *time.Time, answer middleware.Metadata) contract.Object {
	o := contract.Object{Key: key, Size: aws.ToInt64(size), Version: objectVersion(quotedETag, size, modified)}
	if l.touched != nil {
		l.touched[key] = aws.ToTime(modified).Truncate(time.Second)
		quotedETag = nil // The next write must change the time, whatever the ETag does.
	}
	l.racy = l.racy || isRacy(quotedETag, modified, answer)
	return o
}

// begin has a stretch followed, unless it is already. The next one starts at until, if that is not empty.
func (l *listing) begin(ctx context.Context, start, until string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.starts[start] {
		l.starts[start], l.running = true, l.running+1
		l.stretches.Go(func() error { return l.follow(ctx, start, until) })
	}
}

func (l *listing) after(key string) s3.ListObjectsV2Input {
	in := s3.ListObjectsV2Input{Bucket: &l.bucket.name, Prefix: new(l.bucket.under(l.prefix))}
	if key != "" {
		in.StartAfter = &key
	}
	return in
}

// listPage is ListObjectsV2, for keys with any characters. XML cannot carry them all, so it asks that they be encoded.
func (b *Bucket) listPage(ctx context.Context, in *s3.ListObjectsV2Input, options ...func(*s3.Options)) (*s3.ListObjectsV2Output, error) {
	encoded := *in
	encoded.EncodingType = types.EncodingTypeUrl
	page, err := b.api.ListObjectsV2(ctx, &encoded, options...)
	if err != nil || page.EncodingType != types.EncodingTypeUrl {
		return page, err
	}
	for i, o := range page.Contents {
		key, err := url.QueryUnescape(aws.ToString(o.Key))
		if err != nil {
			return nil, request.Final(fmt.Errorf("the store has listed %q as an encoded key: %w", *o.Key, err))
		}
		page.Contents[i].Key = &key
	}
	return page, nil
}

func (l *listing) follow(ctx context.Context, start, until string) error {
	var asked, lastKeys markers // A store may make up a new token for a page that it has sent before.
	var empty drought
	mayLeap := l.unwanted != ""
	for in := l.after(start); ; {
		page, err := requestPage(ctx, l.bucket, l.prefix, l.bucket.listPage, in, func(page *s3.ListObjectsV2Output) bool {
			return asked.saysWhatFollows(page.IsTruncated, aws.ToString(page.NextContinuationToken)) &&
				(len(page.Contents) == 0 || lastKeys.saysWhatFollows(page.IsTruncated, lastKey(page)))
		})
		if err != nil {
			return err
		}
		ended, running := l.take(page, start)
		if ended {
			return nil
		}
		if err := empty.note(ctx, l.bucket, l.prefix, len(page.Contents)); err != nil {
			return err
		}
		in.StartAfter, in.ContinuationToken = nil, page.NextContinuationToken
		asked, lastKeys = append(asked, aws.ToString(in.ContinuationToken)), append(lastKeys, lastKey(page))
		if beyond := l.unwanted + "~"; mayLeap && l.endsAmongUnwanted(page) {
			if mayLeap = false; len(l.keysAfter(ctx, []string{beyond}, beyond, "")) > 0 {
				in = l.after(beyond)
				continue
			}
		}
		if len(asked)%pagesBetweenCuts != 0 || start == "" && len(asked) < pagesBeforeCuts || len(page.Contents) == 0 || running >= enoughStretches {
			continue
		}
		for _, cut := range slices.Backward(l.findCuts(ctx, page.Contents, until)) {
			l.begin(ctx, cut, until)
			until = cut
		}
	}
}

// endsAmongUnwanted reports whether the pages that follow one have unwanted keys first, and then only later ones.
func (l *listing) endsAmongUnwanted(page *s3.ListObjectsV2Output) bool {
	return len(page.Contents) >= showsOrder && strings.HasPrefix(lastKey(page), l.unwanted) &&
		slices.IsSortedFunc(page.Contents, func(a, b types.Object) int { return strings.Compare(aws.ToString(a.Key), aws.ToString(b.Key)) })
}

// take adds a page of the stretch that has some start, and reports whether that has ended, and how many have not.
func (l *listing) take(page *s3.ListObjectsV2Output, start string) (ended bool, running int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	root, objects := l.bucket.under(""), make([]contract.Object, 0, len(page.Contents))
	for _, o := range page.Contents {
		key := aws.ToString(o.Key)
		// A key that ends in a slash stands for a folder.
		if own, ok := strings.CutPrefix(key, root); ok && strings.HasPrefix(own, l.prefix) && !strings.HasSuffix(key, "/") {
			objects = append(objects, l.note(own, o.ETag, o.Size, o.LastModified, page.ResultMetadata))
		}
		if ended = key > start && l.starts[key]; ended {
			break
		}
	}
	if ended = ended || !aws.ToBool(page.IsTruncated); ended {
		l.running--
	}
	l.pages = append(l.pages, objects)
	return ended, l.running
}

// findCuts returns, in order, some keys that lie between a page and until. It finds the first place in
// which any of those differs from the page's last, and asks for a key with each of the page's characters there.
func (l *listing) findCuts(ctx context.Context, page []types.Object, until string) []string {
	last := aws.ToString(page[len(page)-1].Key)
	// Keys that differ only further on are too few for a stretch.
	from, to := max(sharedStart(last, until), len(l.bucket.under(l.prefix))), sharedStart(last, aws.ToString(page[len(page)/2].Key))
	var guesses []string
	for at := from; at <= to && at < len(last); at++ {
		if last[at] < '~' {
			guesses = append(guesses, last[:at]+string(rune(last[at]+1)))
		}
	}
	cuts := l.keysAfter(ctx, guesses, last, until)
	if len(cuts) == 0 {
		return nil
	}
	furthest := cuts[len(cuts)-1]
	var used [unicode.MaxLatin1 + 1]bool
	for _, o := range page {
		key := aws.ToString(o.Key)
		for _, c := range []byte(key[sharedStart(key, last):]) {
			used[c] = true
		}
	}
	at := sharedStart(last, furthest)
	guesses = nil
	for c := rune(furthest[at]) + 1; c < unicode.MaxASCII; c++ {
		if used[c] {
			guesses = append(guesses, last[:at]+string(c))
		}
	}
	return slices.Compact(append(cuts, l.keysAfter(ctx, guesses, furthest, until)...))
}

// keysAfter returns, in order and each once, the first keys after some guesses, as far as they lie between
// from and until. A store that cannot tell has its pages followed in turn, so errors do not count.
func (l *listing) keysAfter(ctx context.Context, guesses []string, from, until string) []string {
	ctx, cancel := context.WithTimeout(ctx, guessTimeout)
	defer cancel()
	keys := make([]string, len(guesses))
	var looks errgroup.Group
	looks.SetLimit(enoughStretches)
	for i, guess := range guesses {
		looks.Go(func() error {
			in := l.after(guess)
			in.MaxKeys = new(int32(1))
			page, err := askFor(ctx, l.bucket, l.prefix, l.bucket.client.Listing, l.bucket.listPage, in)
			if err == nil {
				keys[i] = lastKey(page)
			}
			return err
		})
	}
	_ = looks.Wait()
	keys = slices.DeleteFunc(keys, func(key string) bool { return key <= from || until != "" && key >= until })
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}

// sharedStart returns how many bytes two keys begin with alike.
func sharedStart(a, b string) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func lastKey(page *s3.ListObjectsV2Output) string {
	if len(page.Contents) == 0 {
		return ""
	}
	return aws.ToString(page.Contents[len(page.Contents)-1].Key)
}

// WrittenBetween returns the second in which an object was put in place.
func (b *Bucket) WrittenBetween(ctx context.Context, key string) (from, to time.Time, _ error) {
	// Unlike a HEAD, a listing is answered for an object that is damaged.
	page, err := b.firstEntry(ctx, key)
	if err == nil && lastKey(page) != *b.object(key) {
		err = fmt.Errorf("%s: %w", b.URL(key), contract.ErrNotFound)
	}
	if err != nil {
		return from, to, err
	}
	from = aws.ToTime(page.Contents[0].LastModified).Truncate(time.Second)
	return from, from.Add(time.Second), nil
}

// firstEntry returns the page with the first key that begins with prefix, or else the last page.
func (b *Bucket) firstEntry(ctx context.Context, prefix string) (*s3.ListObjectsV2Output, error) {
	in := s3.ListObjectsV2Input{Bucket: &b.name, Prefix: b.object(prefix), MaxKeys: new(int32(1))}
	var empty drought
	for {
		page, err := requestPage(ctx, b, prefix, b.listPage, in, func(page *s3.ListObjectsV2Output) bool { return page.IsTruncated != nil })
		if err != nil || len(page.Contents) > 0 || !*page.IsTruncated || aws.ToString(page.NextContinuationToken) == "" {
			return page, err
		}
		if err := empty.note(ctx, b, prefix, 0); err != nil {
			return nil, err
		}
		in.ContinuationToken = page.NextContinuationToken
	}
}
