package backlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// fill writes several times what memory holds.
func fill(w io.Writer) {
	for i := range 3 * mostInMemory / 1000 {
		fmt.Fprintf(w, "%1000d\n", i)
	}
}

func expectFilled(t *testing.T, r io.Reader) {
	t.Helper()
	var want bytes.Buffer
	fill(&want)
	got := make([]byte, want.Len())
	if _, err := io.ReadFull(r, got); err != nil || !bytes.Equal(got, want.Bytes()) {
		t.Errorf("the reader got other bytes: %v", err)
	}
}

func TestWritesWaitInOrderForAReaderThatIsStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, pipe := io.Pipe() // which holds nothing
		w := New(pipe, Patience)
		for range 2 {
			fill(w)
			expectFilled(t, r)
		}
		if err := w.Close(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

func TestWithoutADiskWritesWaitAndNoneIsLost(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir()+"/missing")
	synctest.Test(t, func(t *testing.T) {
		r, pipe := io.Pipe()
		w := New(pipe, 0)
		defer w.Close(t.Context())
		go fill(w)
		synctest.Wait()
		expectFilled(t, r)
	})
}

type slowReader struct{ bytes.Buffer }

func (s *slowReader) Write(data []byte) (int, error) {
	time.Sleep(Patience / 2)
	return s.Buffer.Write(data)
}

func TestAReaderThatRunsHasEachWriteWhenItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r slowReader
		w := New(&r, Patience)
		defer w.Close(t.Context())
		for i := range 10 {
			if fmt.Fprint(w, i); r.Len() != i+1 {
				t.Fatalf("it has %q after write %d", r.String(), i)
			}
		}
	})
}

func TestCloseSaysWhyWritesAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, pipe := io.Pipe()
		stuck := New(pipe, Patience)
		fmt.Fprintln(stuck)
		fmt.Fprintln(stuck)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := stuck.Close(ctx); err == nil || !strings.Contains(err.Error(), "last 2 lines") {
			t.Errorf("with a reader that is stuck: %v", err)
		}
		r.Close()
		gone := New(pipe, Patience)
		fill(gone)
		if err := gone.Close(t.Context()); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("with a reader that has gone: %v", err)
		}
	})
}
