package verify

import (
	"errors"
	"testing"

	"github.com/zeebo/xxh3"

	"lockstep/store"
)

func TestASmallWorkerReadsLessAhead(t *testing.T) {
	const memory = 64 << 20
	from, err := store.Open(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	err = from.Put(t.Context(), "file", make([]byte, readAhead))
	objects, listErr := from.List(t.Context(), "")
	if err := errors.Join(err, listErr); err != nil {
		t.Fatal(err)
	}
	s := scanner{memory: memory}
	_ = s.withFile(t.Context(), from, objects[0], nil) // It has no footer, but its bytes can be read.
	s.until, s.hash = readAhead, xxh3.New()
	if _, err := s.bytes(readAhead/2, 1); err != nil || cap(s.data) > memory/32 {
		t.Errorf("it holds %d bytes: %v", cap(s.data), err)
	}
}
