package s3store

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sort"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"lockstep/store/contract"
	"lockstep/store/internal/request"
)

const pageKeys, pageWait = 100, 30 * time.Millisecond

// A pagedStore lists some keys in the order in which it has them.
type pagedStore struct {
	keys []string
	// seek returns where a listing that starts after some text begins, or -1 to refuse that.
	seek  func(keys []string, after string) int
	pages atomic.Int64
	// encodes is whether it honours encoding-type.
	encodes bool
}

func (s *pagedStore) Do(r *http.Request) (*http.Response, error) {
	time.Sleep(pageWait)
	query := r.URL.Query()
	from, _ := strconv.Atoi(query.Get("continuation-token"))
	if query.Has("start-after") {
		if from = s.seek(s.keys, query.Get("start-after")); from < 0 {
			return errorOf(http.StatusNotImplemented, "NotImplemented")
		}
	}
	most, _ := strconv.Atoi(query.Get("max-keys"))
	if most == 0 {
		s.pages.Add(1)
	}
	to := min(from+cmp.Or(most, pageKeys), len(s.keys))
	page := fmt.Appendf(nil, "<Page><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", to < len(s.keys), to)
	encodes := s.encodes && query.Get("encoding-type") == "url"
	if encodes {
		page = append(page, "<EncodingType>url</EncodingType>"...)
	}
	for _, key := range s.keys[from:to] {
		if encodes {
			key = url.QueryEscape(key)
		}
		page = fmt.Appendf(page, "<Contents><Key>%s</Key><ETag>v</ETag></Contents>", key)
	}
	return replyOf(http.StatusOK, string(page)+"</Page>")
}

func seekKey(keys []string, after string) int {
	if at := slices.Index(keys, after); at >= 0 {
		return at + 1
	}
	return sort.SearchStrings(keys, after)
}

func (s *pagedStore) bucket() *Bucket {
	api := s3.New(s3.Options{Region: "here", BaseEndpoint: new("http://store"), RetryMaxAttempts: 1, Credentials: aws.AnonymousCredentials{}, HTTPClient: s})
	return newBucket(request.NewClient(contract.Limits{Connections: 512}), api, "test", "")
}

// list returns how many requests a listing made one after another.
func (s *pagedStore) list(t *testing.T) (inTurn int) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		objects, err := s.bucket().List(t.Context(), "")
		if err != nil || !slices.EqualFunc(objects, slices.Sorted(slices.Values(s.keys)), func(o contract.Object, key string) bool { return o.Key == key }) {
			t.Errorf("it has %d of %d keys: %v", len(objects), len(s.keys), err)
		}
		inTurn = int(time.Since(began) / pageWait)
	})
	return inTurn
}

var namings = map[string]func(r *rand.Rand, i int) string{
	"numbers":  func(_ *rand.Rand, i int) string { return fmt.Sprintf("part-%06d.parquet", i) },
	"unpadded": func(_ *rand.Rand, i int) string { return fmt.Sprintf("data_%d.parquet", i) },
	"hashes":   func(r *rand.Rand, _ int) string { return fmt.Sprintf("%016x.parquet", r.Uint64()) },
	"days": func(r *rand.Rand, i int) string {
		return fmt.Sprintf("tåg=%s/%x.parquet", time.Unix(int64(i/20)*86400, 0).UTC().Format(time.DateOnly), r.Uint64())
	},
	"one in each directory": func(_ *rand.Rand, i int) string { return fmt.Sprintf("sample=%d/0.parquet", i) },
}

func keysBy(name func(*rand.Rand, int) string, n int) (keys []string) {
	r := rand.New(rand.NewPCG(1, 2))
	for i := range n {
		keys = append(keys, name(r, i))
	}
	return slices.Sorted(slices.Values(keys))
}

func TestALongListingIsFollowedSideBySide(t *testing.T) {
	const pages = 200
	for naming, name := range namings {
		s := &pagedStore{keys: keysBy(name, pages*pageKeys), seek: seekKey}
		inTurn := s.list(t)
		t.Logf("%s: %d requests in turn, and %d pages", naming, inTurn, s.pages.Load())
		if inTurn > pages/4 || s.pages.Load() > 2*pages {
			t.Errorf("that is too many for %d pages", pages)
		}
	}
}

func TestNoKeyIsMissedHoweverAStoreTakesAPlaceToStart(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for _, name := range namings {
		keys := keysBy(name, 15*pageKeys)
		shuffled := slices.Clone(keys)
		r.Shuffle(len(keys), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		for _, s := range []*pagedStore{
			{keys: keys, seek: func([]string, string) int { return 0 }},
			{keys: keys, seek: func([]string, string) int { return -1 }},
			{keys: keys, seek: sort.SearchStrings},
			{keys: shuffled, seek: seekKey},
			{keys: shuffled, seek: func([]string, string) int { return 0 }},
		} {
			s.list(t)
		}
	}
}

func TestUnwantedKeysAreNotPagedThrough(t *testing.T) {
	for _, before := range []int{0, 1, 12 * pageKeys} {
		wanted := slices.Concat(keysBy(func(_ *rand.Rand, i int) string { return fmt.Sprint("A=", i) }, before), keysBy(namings["numbers"], 2*pageKeys))
		keys := slices.Sorted(slices.Values(slices.Concat(wanted, keysBy(func(_ *rand.Rand, i int) string { return fmt.Sprint("_work/", i) }, 200*pageKeys))))
		shuffled := slices.Clone(keys)
		rand.New(rand.NewPCG(5, 6)).Shuffle(len(keys), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
		for i, s := range []*pagedStore{
			{keys: keys, seek: seekKey},
			{keys: keys, seek: func([]string, string) int { return 0 }},
			{keys: keys, seek: func([]string, string) int { return -1 }},
			{keys: shuffled, seek: seekKey},
		} {
			synctest.Test(t, func(t *testing.T) {
				objects, err := ListExcept(t.Context(), s.bucket(), "_work")
				if err != nil || !slices.EqualFunc(objects, wanted, func(o contract.Object, key string) bool { return o.Key == key }) {
					t.Errorf("store %d: it has %d of %d keys: %v", i, len(objects), len(wanted), err)
				}
			})
			if most := int64(2*len(wanted)/pageKeys + 8); i == 0 && s.pages.Load() > most {
				t.Errorf("%d keys took %d pages, and should take at most %d", len(wanted), s.pages.Load(), most)
			}
		}
	}
}

func TestAKeyIsListedAsItIsWhetherOrNotAStoreEncodesIt(t *testing.T) {
	keys := []string{"a b", "a%20b", "a%zz", "a+b"}
	(&pagedStore{keys: keys}).list(t)
	(&pagedStore{keys: append(keys, "b\x1b", "b\r\n"), encodes: true}).list(t)
}
