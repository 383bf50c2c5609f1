//go:build linux

package lab

import (
	"bytes"
	"fmt"
	"io"
	"testing"
)

func TestNoticesWaitInOrderForACallerThatIsStopped(t *testing.T) {
	r, w := io.Pipe() // which holds nothing
	o, want := newOutbox(w), new(bytes.Buffer)
	for i := range outboxWrites {
		fmt.Fprintln(io.MultiWriter(o, want), i)
	}
	go func() {
		o.close()
		w.Close()
	}()
	if got, err := io.ReadAll(r); err != nil || !bytes.Equal(got, want.Bytes()) {
		t.Errorf("got %d bytes of %d, and %v", len(got), want.Len(), err)
	}
}
