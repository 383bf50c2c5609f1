package table

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"lockstep/internal/data/listing"
	"lockstep/store"
)

// A meteredStore has one object. It counts how often each byte is read, and fails a read that passes its allowance.
type meteredStore struct {
	store.Store
	data      []byte
	reads     []int
	allowance int
}

func (s *meteredStore) ReadAt(_ context.Context, _ store.Object, p []byte, offset int64) error {
	if s.allowance -= len(p); s.allowance < 0 {
		return errors.New("the round has ended")
	}
	for i := range copy(p, s.data[offset:]) {
		s.reads[int(offset)+i]++
	}
	return nil
}

func TestALoadReadsOnlyWhatEarlierOnesLackHoweverTheyWereCut(t *testing.T) {
	const size = 200
	file, changed := listing.File{URL: "a", Version: "1"}, listing.File{URL: "a", Version: "2"}
	for seed := range uint64(500) {
		random, s := rand.New(rand.NewPCG(seed, 0)), &meteredStore{data: make([]byte, size), reads: make([]int, size)}
		for i := range s.data {
			s.data[i] = byte(i + 1)
		}
		load := func(had []Download, from, to int64) (got []Download, _ error) {
			var parts [][]byte
			for at := from; at < to; at += int64(len(parts[len(parts)-1])) {
				parts = append(parts, make([]byte, min(1+random.Int64N(40), to-at)))
			}
			reuse := Reuse{Had: Within(had, file, from, to), Got: func(_ int, d Download) { got = append(got, d) }}
			err := reuse.readParts(t.Context(), s, store.Object{}, file, parts, from, func(data []byte) {
				if !bytes.Equal(data, s.data[from:][:len(data)]) {
					t.Fatalf("with seed %d, the bytes at %d are %v", seed, from, data)
				}
				from += int64(len(data))
			})
			if err == nil && from != to {
				t.Fatalf("with seed %d, the bytes from %d on were not given", seed, from)
			}
			return got, err
		}
		var had []Download
		for _, edge := range []int64{0, size / 2} {
			s.allowance = random.IntN(size / 2)
			got, _ := load(nil, edge+random.Int64N(size/4), edge+size/2)
			had = append(had, got...)
		}
		s.allowance = size
		from := random.Int64N(size / 2)
		if _, err := load(had, from, size); err != nil {
			t.Fatal(err)
		}
		for at, reads := range s.reads[from:] {
			if reads != 1 {
				t.Fatalf("with seed %d, byte %d was read %d times", seed, int(from)+at, reads)
			}
		}
		if other := Within(had, changed, 0, size); other != nil {
			t.Fatalf("another version has %v", other)
		}
	}
}
