package conformance

import (
	"slices"
	"strings"

	"lockstep/store"
	"lockstep/test/s3server"
)

// sealedSpurts are one that just makes a part, one of several parts, and one that is too small to be followed by another.
var sealedSpurts = []int{5 << 20, 23<<20 + 7, 5<<20 + 1, 300}

// sealEach returns a seal after each of some spurts of data.
func (p testStore) sealEach(upload store.Upload, data []byte, spurts []int) (seals []store.Staged) {
	p.Helper()
	upload.ExpectSeals()
	var waits []func() (store.Staged, error)
	for _, size := range spurts {
		_, err := upload.Write(data[:size])
		p.expect(nil, err)
		if data = data[size:]; size >= 5<<20 && !upload.CanSeal(0) {
			p.Fatalf("a spurt of %d bytes cannot be sealed", size)
		}
		waits = append(waits, upload.Seal(false))
	}
	for _, wait := range waits {
		staged, err := wait()
		p.expect(nil, err)
		seals = append(seals, staged)
	}
	return seals
}

// twinsOf tells the other uploads that its key has now. In S3, a request to begin one leaves a second if it is sent twice, as after a lost reply.
func (p testStore) twinsOf(seal store.Staged) func(store.Staged) bool {
	p.Helper()
	listed, err := p.ListStaged(p.Context(), seal.Key)
	p.expect(nil, err)
	return func(u store.Staged) bool {
		return strings.HasPrefix(p.url, "s3://") && u.ID() != seal.ID() && slices.ContainsFunc(listed, func(l store.Staged) bool { return l.ID() == u.ID() })
	}
}

func anySealIsPublished(p testStore) {
	data, size, publishers := random(34<<20), 0, 2
	if s3server.Kind() == s3server.LocalStack { // See publishAtOnce.
		publishers = 1
	}
	for i, spurt := range sealedSpurts {
		key := string(rune('a' + i))
		upload := p.begin(key)
		seal := p.sealEach(upload, data, sealedSpurts)[i]
		upload.Abort()
		if size += spurt; seal.Size != int64(size) || seal.Hash != store.Hash(data[:size]) {
			p.Fatalf("%+v does not describe the first %d bytes", seal, size)
		}
		p.expect(nil, p.CheckStaged(p.Context(), seal))
		isTwin := p.twinsOf(seal)
		for _, err := range together(publishers, func(int) error { return p.Publish(p.Context(), seal) }) {
			p.expect(nil, err)
		}
		p.expect(nil, p.CheckStaged(p.Context(), seal))
		p.holds(key, data[:size])
		if left, err := p.ListStaged(p.Context(), key); slices.ContainsFunc(left, func(u store.Staged) bool { return !isTwin(u) }) || err != nil {
			p.Fatalf("%v is left, with the error %v", left, err)
		}
	}
	p.lists("", "a", "b", "c", "d")
}

func nothingFollowsAPublishedSeal(p testStore) {
	data, upload := random(5<<20), p.begin("k")
	p.expect(nil, p.Publish(p.Context(), p.sealEach(upload, data, []int{len(data)})[0]))
	published := p.lists("", "k")
	_, _ = upload.Write(data)
	if _, err := upload.Finish(); err == nil {
		p.Fatal("the upload was finished after a seal of it had been published")
	}
	p.isStill(published, data)
}

// A part that arrives while its upload is completed may bring that back, as it does on versitygw. So this one may be finished.
func laterPartsNeverCount(p testStore) {
	data, upload := random(5<<20), p.begin("k")
	seal := p.sealEach(upload, data, []int{len(data)})[0]
	errs := together(2, func(i int) error {
		if i == 0 {
			return p.Publish(p.Context(), seal)
		}
		for range 3 {
			_, _ = upload.Write(data) // The upload goes at some point.
			_, _ = upload.Seal(false)()
		}
		return nil
	})
	p.expect(nil, errs[0])
	published := p.lists("", "k")
	_, _ = upload.Write(data)
	if whole, err := upload.Finish(); err == nil && p.Publish(p.Context(), whole) == nil {
		p.Fatal("the whole upload was published after a seal of it")
	}
	p.isStill(published, data)
}

func (p testStore) isStill(published []store.Object, data []byte) {
	p.Helper()
	if p.holds("k", data); !slices.Equal(p.lists("", "k"), published) {
		p.Fatal("the object has changed")
	}
}

func discardedSealStaysGone(p testStore) {
	data, upload := random(5<<20), p.begin("k")
	defer upload.Abort()
	seal := p.sealEach(upload, data, []int{len(data)})[0]
	p.expect(nil, p.Discard(p.Context(), []store.Staged{seal}))
	p.expect(store.ErrNotFound, p.CheckStaged(p.Context(), seal))
	p.expect(store.ErrNotFound, p.Publish(p.Context(), seal))
	p.lists("")
}
