// Package conformance holds every kind of store to the contract of store.Store.
package conformance

import (
	"bytes"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"lockstep/store"
	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

// Off, since it needs a store of yours. Set it before trusting jobs to one.
var given = flag.String("store", "", "test the store at this `URL` alone, with the AWS settings of the environment")

// A testStore is a URL with nothing at or beside it.
type testStore struct {
	*testing.T
	url    string
	shared *store.Client
	store.Store
}

var claims = map[string]func(testStore){
	"reading creates nothing":                    readingCreatesNothing,
	"objects are listed and read as written":     listedAndRead,
	"a URL may name one object":                  oneObject,
	"a changed object is noticed":                changeIsNoticed,
	"a large Put is whole":                       largePut,
	"one Create of many wins":                    oneCreateWins,
	"an upload is invisible until published":     invisibleUntilPublished,
	"Flush changes no byte of an upload":         flushedAnywhere,
	"any seal can be published":                  anySealIsPublished,
	"what follows a published seal never counts": laterPartsNeverCount,
	"a published seal ends its upload":           nothingFollowsAPublishedSeal,
	"a discarded seal cannot come back":          discardedSealStaysGone,
	"a published object is never replaced":       neverReplaced,
	"a discarded upload cannot come back":        discardedStaysGone,
	"Discard and Delete leave the siblings":      siblingsAreLeft,
	"only the uploads named are discarded":       onlyNamedAreDiscarded,
	"an upload is listed by its key or a prefix": listedByKeyOrPrefix,
	"a listed upload is published as it stands":  listedIsPublished,
	"an upload is checked without appearing":     checkedUnseen,
	"only the objects named are removed":         onlyNamedAreRemoved,
	"another version is not removed":             otherVersionStays,
	"a fence lets removals through":              fencedAreRemoved,
	"many callers may publish the same at once":  publishAtOnce,
	"more uploads than connections may progress": manyUploads,
}

func TestConformance(t *testing.T) {
	kinds := map[string]func(*testing.T) string{
		"directory": func(t *testing.T) string { return t.TempDir() },
		"s3": func(t *testing.T) string {
			s3server.Setenv(t, s3server.ForTest(t).Endpoint)
			return "s3://" + s3server.Bucket
		},
	}
	// One seed leaves some claims without a fault. They take turns, since the endpoint is in the environment.
	for _, seed := range []uint64{1, 2, 3} {
		kinds[fmt.Sprint("s3 with faults of seed ", seed)] = func(t *testing.T) string {
			_, proxy := proxied(t)
			proxy.SetRule(s3proxy.RandomByKey(seed, 0.25, s3proxy.Unavailable, s3proxy.LostReply))
			return "s3://" + s3server.Bucket
		}
	}
	if *given != "" {
		kinds = map[string]func(*testing.T) string{"given": func(*testing.T) string { return *given + "/" + rand.Text() }}
	}
	for kind, start := range kinds {
		t.Run(kind, func(t *testing.T) {
			base := start(t)
			for name, claim := range claims {
				t.Run(name, func(t *testing.T) { claim(open(t, fmt.Sprintf("%s/%x/out", base, crc32.ChecksumIEEE([]byte(name))))) })
			}
		})
	}
}

func open(t *testing.T, url string) testStore {
	shared := store.NewClient(store.Limits{})
	s, err := store.Open(store.WithClient(t.Context(), shared), url)
	if err != nil {
		t.Fatal(err)
	}
	return testStore{t, url, shared, s}
}

func (p testStore) expect(want, got error) {
	p.Helper()
	if !errors.Is(got, want) {
		p.Fatalf("got error %v, want %v", got, want)
	}
}

func (p testStore) put(key string, parts ...[]byte) {
	p.Helper()
	p.expect(nil, p.Put(p.Context(), key, parts...))
}

func (p testStore) holds(key string, want []byte) {
	p.Helper()
	got, err := p.Get(p.Context(), key)
	if err != nil || !bytes.Equal(got, want) {
		p.Fatalf("%s holds %d bytes (error %v), not the %d written", key, len(got), err, len(want))
	}
}

func (p testStore) lists(prefix string, want ...string) []store.Object {
	p.Helper()
	objects, err := p.List(p.Context(), prefix)
	p.expect(nil, err)
	if !slices.EqualFunc(objects, want, func(o store.Object, key string) bool { return o.Key == key }) {
		p.Fatalf("listing %q gave %v, want %q", prefix, objects, want)
	}
	return objects
}

func (p testStore) begin(key string) store.Upload {
	p.Helper()
	upload, err := p.Stage(p.Context(), key)
	p.expect(nil, err)
	return upload
}

func (p testStore) stage(key string, data []byte) store.Staged {
	p.Helper()
	upload := p.begin(key)
	for piece := range slices.Chunk(data, 700_001) {
		_, err := upload.Write(piece)
		p.expect(nil, err)
	}
	staged, err := upload.Finish()
	p.expect(nil, err)
	upload.Abort()
	if staged.Size != int64(len(data)) || staged.Hash != store.Hash(data) {
		p.Fatalf("%+v does not describe what was written", staged)
	}
	return staged
}

func random(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func together(n int, f func(i int) error) []error {
	errs := make([]error, n)
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { errs[i] = f(i) })
	}
	all.Wait()
	return errs
}

func readingCreatesNothing(p testStore) {
	p.lists("")
	_, err := p.Get(p.Context(), "a/b")
	p.expect(store.ErrNotFound, err)
	p.expect(store.ErrNotFound, p.ReadAt(p.Context(), store.Object{Key: "a"}, make([]byte, 1), 0))
	p.expect(nil, store.DiscardUnder(p.Context(), p.Store, ""))
	p.expect(nil, p.Delete(p.Context(), ""))
	if made, _ := filepath.Glob(filepath.Dir(p.url)); len(made) > 0 {
		p.Fatalf("%v was created", made)
	}
}

func listedAndRead(p testStore) {
	keys := []string{"a-b", "a/b/c", "a/d", "ab", "odd +%=é name", "z"}
	for _, key := range keys {
		p.put(key, []byte("old"))
		p.put(key, []byte("key "), nil, []byte(key))
	}
	for _, o := range p.lists("", keys...) {
		p.holds(o.Key, []byte("key "+o.Key))
		tail := make([]byte, o.Size-4)
		p.expect(nil, p.ReadAt(p.Context(), o, tail, 4))
		if string(tail) != o.Key {
			p.Fatalf("read %q from %s", tail, o.Key)
		}
		p.expect(io.ErrUnexpectedEOF, p.ReadAt(p.Context(), o, tail, 5))
		p.expect(store.ErrShort, p.ReadAt(p.Context(), o, tail, 5))
	}
	p.lists("a", keys[:4]...)
	p.lists("a/", keys[1:3]...)
	p.lists("a/b", keys[1])
	p.lists("q/")
	p.put("empty")
	p.holds("empty", nil)
	p.expect(nil, p.Delete(p.Context(), "a/"))
	p.lists("a", "a-b", "ab")
}

func oneObject(p testStore) {
	p.put("t.parquet", []byte("one"))
	p.put("t.parquet.bak", []byte("other"))
	one := open(p.T, p.url+"/t.parquet")
	one.expect(nil, one.ReadAt(p.Context(), one.lists("", "")[0], make([]byte, 3), 0))
	one.holds("", []byte("one"))
}

func changeIsNoticed(p testStore) {
	p.put("input", []byte("before"))
	pinned := p.lists("", "input")[0]
	p.put("input", []byte("after!"))
	p.expect(store.ErrChanged, p.ReadAt(p.Context(), pinned, make([]byte, 2), 1))
	p.expect(nil, p.Delete(p.Context(), "input"))
	p.expect(store.ErrChanged, p.ReadAt(p.Context(), pinned, make([]byte, 2), 1))
}

func largePut(p testStore) {
	p.put("large", []byte("old"))
	data := random(33<<20 + 3)
	p.put("large", data[:5], data[5:9<<20], data[9<<20:])
	p.holds("large", data)
}

func oneCreateWins(p testStore) {
	entry := func(i int) []byte { return fmt.Appendf(nil, "writer %d", i) }
	errs := together(8, func(i int) error { return p.Create(p.Context(), "log/1", entry(i)) })
	winner := slices.Index(errs, nil)
	for i, err := range errs {
		if i != winner {
			p.expect(store.ErrExists, err)
		}
	}
	p.holds("log/1", entry(winner))
	p.expect(nil, p.Create(p.Context(), "log/1", entry(winner)))
	for range 2 {
		p.expect(nil, store.CheckCreateOnce(p.Context(), p.Store, "probe"))
	}
}

func invisibleUntilPublished(p testStore) {
	for _, size := range []int{0, 1, 16 << 20, 33 << 20} {
		key, data := fmt.Sprintf("%d.parquet", size), random(size)
		staged := p.stage(key, data)
		p.lists("")
		for range 2 {
			p.expect(nil, open(p.T, p.url).Publish(p.Context(), staged))
			p.expect(nil, store.DiscardUnder(p.Context(), p.Store, ""))
			p.holds(key, data)
		}
		p.lists("", key)
		p.expect(nil, p.Delete(p.Context(), key))
	}
}

// The pieces end in the middle of a buffer, and are too short for a part, long enough, and more than one.
func flushedAnywhere(p testStore) {
	const mib = 1 << 20
	data, upload := random(36*mib), p.begin("k")
	rest := data
	for _, size := range []int{0, 1, 9*mib + 7, 0, mib, 26*mib - 8} {
		_, err := upload.Write(rest[:size])
		p.expect(nil, err)
		upload.Flush()
		rest = rest[size:]
	}
	staged, err := upload.Finish()
	p.expect(nil, err)
	if staged.Size != int64(len(data)) || staged.Hash != store.Hash(data) {
		p.Fatalf("%+v does not describe what was written", staged)
	}
	p.expect(nil, p.Publish(p.Context(), staged))
	p.holds("k", data)
}

func neverReplaced(p testStore) {
	winner, loser := p.stage("k", []byte("winner")), p.stage("k", []byte("loser!"))
	p.expect(nil, p.Publish(p.Context(), winner))
	p.expect(store.ErrExists, p.Publish(p.Context(), loser))
	p.expect(store.ErrExists, p.Publish(p.Context(), p.stage("k", []byte("later!"))))
	p.expect(nil, store.DiscardUnder(p.Context(), p.Store, ""))
	p.holds("k", []byte("winner"))
}

func discardedStaysGone(p testStore) {
	staged, frozen := p.stage("done", []byte("x")), p.begin("frozen")
	for _, key := range []string{"done", "frozen"} {
		p.expect(nil, store.DiscardUnder(p.Context(), p.Store, key))
	}
	p.expect(store.ErrNotFound, p.Publish(p.Context(), staged))
	_, _ = frozen.Write([]byte("woken"))
	if _, err := frozen.Finish(); err == nil {
		p.Fatal("an upload was finished after it was discarded")
	}
	p.lists("")
}

func siblingsAreLeft(p testStore) {
	sibling := open(p.T, p.url+"2")
	sibling.put("kept", []byte("x"))
	staged := sibling.stage("waiting", []byte("y"))
	p.put("mine", []byte("z"))
	p.expect(nil, store.DiscardUnder(p.Context(), p.Store, ""))
	p.expect(nil, p.Delete(p.Context(), ""))
	p.lists("")
	p.expect(nil, sibling.Publish(p.Context(), staged))
	sibling.lists("", "kept", "waiting")
}

func onlyNamedAreDiscarded(p testStore) {
	const key = "odd/100% a.name"
	early := p.stage(key, []byte("early"))
	listed, err := p.ListStaged(p.Context(), key)
	// A request to begin an upload leaves a second one if its reply is lost.
	if err != nil || len(listed) == 0 || slices.ContainsFunc(listed, func(u store.Staged) bool { return u.Key != key }) {
		p.Fatalf("%v is staged (error %v)", listed, err)
	}
	late := p.stage(key, []byte("late"))
	for range 2 {
		p.expect(nil, p.Discard(p.Context(), listed))
	}
	p.expect(store.ErrNotFound, p.Publish(p.Context(), early))
	p.expect(nil, p.Publish(p.Context(), late))
	p.expect(nil, p.Discard(p.Context(), []store.Staged{late}))
	p.holds(key, []byte("late"))
}

// Package location takes a store that finds an upload by one prefix to find it by all.
func listedByKeyOrPrefix(p testStore) {
	staged := p.stage("a/key", []byte("x"))
	finds := func(prefix string) bool {
		listed, err := p.ListStaged(p.Context(), prefix)
		p.expect(nil, err)
		return slices.ContainsFunc(listed, func(u store.Staged) bool { return u.Key == staged.Key && u.ID() == staged.ID() })
	}
	mustFindByPrefix := *given == "" && s3server.Kind() != s3server.MinIO
	if !finds("a/key") || finds("b") || finds("a/ke") != finds("") || mustFindByPrefix && !finds("") {
		p.Fatalf("it is found by its key: %t, by a part of that: %t, by none: %t, and by another: %t", finds("a/key"), finds("a/ke"), finds(""), finds("b"))
	}
}

func listedIsPublished(p testStore) {
	data := random(9 << 20)
	staged := p.stage("k", data)
	p.expect(nil, p.Publish(p.Context(), store.Staged{Key: "k", Handle: staged.ID()}))
	p.holds("k", data)
}

func checkedUnseen(p testStore) {
	kept, gone := p.stage("kept", random(17<<20)), p.stage("gone", nil)
	p.expect(nil, errors.Join(p.CheckStaged(p.Context(), kept), p.CheckStaged(p.Context(), gone)))
	p.lists("")
	p.expect(nil, errors.Join(p.Publish(p.Context(), kept), p.Discard(p.Context(), []store.Staged{gone})))
	p.expect(nil, p.CheckStaged(p.Context(), kept))
	p.expect(store.ErrNotFound, p.CheckStaged(p.Context(), gone))
}

func onlyNamedAreRemoved(p testStore) {
	p.put("a")
	p.put("a.bak")
	p.expect(nil, p.Remove(p.Context(), []string{"a", "never"}))
	p.lists("", "a.bak")
}

func otherVersionStays(p testStore) {
	p.put("k", []byte("old"))
	old := p.lists("", "k")[0]
	p.put("k", []byte("newer"))
	p.expect(store.ErrChanged, p.RemoveVersion(p.Context(), old))
	current := p.lists("", "k")[0]
	for range 2 {
		p.expect(nil, p.RemoveVersion(p.Context(), current))
	}
	p.lists("")
}

func publishAtOnce(p testStore) {
	if s3server.Kind() == s3server.LocalStack {
		p.Skip("LocalStack takes no lock to complete an upload, and leaves an empty object if two requests do so at once")
	}
	data := random(17 << 20)
	staged := p.stage("k", data)
	p.expect(nil, errors.Join(together(6, func(int) error { return p.Publish(p.Context(), staged) })...))
	p.holds("k", data)
}

func manyUploads(p testStore) {
	p.shared.SetLimits(store.Limits{Connections: 1})
	first, second := p.begin("1"), p.begin("2")
	p.stage("3", []byte("x"))
	second.Abort()
	_, err := first.Finish()
	p.expect(nil, err)
}
