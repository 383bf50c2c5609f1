package store_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/store"
)

// checkPinned checks that a store's one object can be read as it was listed, until it is rewritten.
func checkPinned(t *testing.T, url string, rewrite func()) {
	t.Helper()
	s, err := store.Open(t.Context(), url)
	if err != nil {
		t.Fatal(err)
	}
	before, err := s.List(t.Context(), "")
	if err != nil || len(before) != 1 {
		t.Fatal(before, err)
	}
	if err := s.ReadAt(t.Context(), before[0], make([]byte, 2), 1); err != nil {
		t.Fatal(err)
	}
	rewrite()
	if after, err := s.List(t.Context(), ""); err != nil || after[0].Version == before[0].Version {
		t.Errorf("it was listed as %v, and then as %v: %v", before, after, err)
	}
	if err := s.ReadAt(t.Context(), before[0], make([]byte, 2), 1); !errors.Is(err, store.ErrChanged) {
		t.Errorf("reading the old version: %v", err)
	}
}

func TestAFileThatIsRewrittenWithItsSizeAndTimeHasChanged(t *testing.T) {
	name := filepath.Join(t.TempDir(), "input")
	write := func(text string) {
		if err := errors.Join(os.WriteFile(name, []byte(text), 0o666), os.Chtimes(name, time.Unix(1, 0), time.Unix(1, 0))); err != nil {
			t.Fatal(err)
		}
	}
	write("old")
	checkPinned(t, filepath.Dir(name), func() {
		time.Sleep(50 * time.Millisecond) // The kernel's clock for files moves in ticks of up to 10 ms.
		write("new")
	})
}

func TestAnObjectWithoutAnETagIsPinnedByItsSizeAndTime(t *testing.T) {
	old, served := servedFile{"old", time.Unix(1e9, 5e8).UTC()}, serveWithoutETag(t)
	for _, next := range []servedFile{{"longer", old.time}, {"new", old.time.Add(time.Second)}} {
		served.Store(&old)
		checkPinned(t, "s3://bucket/in", func() { served.Store(&next) })
	}
}

func TestAnObjectWithoutAnETagIsPinnedThoughItWasWrittenJustNow(t *testing.T) {
	served := serveWithoutETag(t)
	for range 2 { // One rewrite might fall into the next second by chance.
		served.Store(&servedFile{"old", time.Now().UTC()})
		checkPinned(t, "s3://bucket/in", func() { served.Store(&servedFile{"new", time.Now().UTC()}) })
	}
}

type servedFile struct {
	text string
	time time.Time
}

// serveWithoutETag serves a file as s3://bucket/in/input.
func serveWithoutETag(t *testing.T) *atomic.Pointer[servedFile] {
	served := new(atomic.Pointer[servedFile])
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f := served.Load(); r.URL.Query().Has("list-type") {
			fmt.Fprintf(w, "<ListBucketResult><IsTruncated>false</IsTruncated><KeyCount>1</KeyCount><Contents><Key>in/input</Key><Size>%d</Size>"+
				"<LastModified>%s</LastModified></Contents></ListBucketResult>", len(f.text), f.time.Format(time.RFC3339Nano))
		} else {
			http.ServeContent(w, r, "", f.time, strings.NewReader(f.text))
		}
	}))
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"ENDPOINT_URL_S3": server.URL, "REGION": "here", "ACCESS_KEY_ID": "key", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
	return served
}

// This known issue is expected to fail. Nothing but a file's bytes tells a chmod from a rewrite that restores its time.
func TestGapAFileWhoseModeChangesCountsAsChanged(t *testing.T) {
	name := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(name, []byte("old"), 0o666); err != nil {
		t.Fatal(err)
	}
	checkPinned(t, filepath.Dir(name), func() {
		time.Sleep(50 * time.Millisecond)
		if err := os.Chmod(name, 0o400); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAReadAfterAChmodNamesThatAsAPossibleCause(t *testing.T) {
	name := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(name, []byte("old"), 0o666); err != nil {
		t.Fatal(err)
	}
	s, err := store.Open(t.Context(), filepath.Dir(name))
	if err != nil {
		t.Fatal(err)
	}
	listed, err := s.List(t.Context(), "")
	for try := 0; err == nil && try < 500; try++ { // The change time moves only with the kernel's ticks.
		time.Sleep(10 * time.Millisecond)
		err = errors.Join(os.Chmod(name, 0o400), s.ReadAt(t.Context(), listed[0], make([]byte, 2), 1))
	}
	if !errors.Is(err, store.ErrChanged) || !strings.Contains(err.Error(), "a chown") {
		t.Errorf("got %v", err)
	}
}
