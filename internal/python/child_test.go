package python

import (
	"bufio"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"lockstep/internal/python/library"
	"lockstep/store"
)

func TestNothingIsKilledUnderTheNumberOfAPythonThatHasBeenWaitedFor(t *testing.T) {
	t.Setenv(library.Variable, "true")
	cmd := command(t.Context(), Source{Modules: map[string]Module{}})
	if err := cmd.Run(); err != nil {
		t.Fatal(err)
	}
	stranger := exec.Command("sh", "-c", "(echo started; exec cat) <&3 & wait")
	in, ours, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	stranger.ExtraFiles = []*os.File{in}
	out, err := stranger.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(stranger.Start(), in.Close()); err != nil {
		t.Fatal(err)
	}
	said := bufio.NewReader(out)
	_, _ = said.ReadString('\n')

	cmd.Process.Pid = stranger.Process.Pid // as if the number had been given out again
	if err := cmd.Cancel(); !errors.Is(err, os.ErrProcessDone) {
		t.Errorf("cancelling gave %v", err)
	}
	_, _ = ours.WriteString("alive\n")
	_ = ours.Close()
	if echo, _ := said.ReadString('\n'); echo != "alive\n" {
		t.Error("the child of the process that has the number now was killed")
	}
	_ = stranger.Wait() // Its child has been heard.
}

func TestTheStoresIdleConnectionsMakeRoomForStartingPython(t *testing.T) {
	var lastClient atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		lastClient.Store(r.RemoteAddr)
		w.Header().Set("ETag", `"1"`)
	}))
	defer server.Close()
	for name, value := range map[string]string{
		library.Variable: "true", "AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b",
	} {
		t.Setenv(name, value)
	}
	stores := store.NewClient(store.Limits{})
	ctx := store.WithClient(t.Context(), stores)
	bucket, err := store.Open(ctx, "s3://bucket")
	if err != nil {
		t.Fatal(err)
	}
	err = bucket.Put(ctx, "before")
	before, c := lastClient.Load(), new(child)
	if err := errors.Join(err, c.start(stores, Args{Source: Source{Modules: map[string]Module{}}}, orders{}, 0), bucket.Put(ctx, "after")); err != nil {
		t.Fatal(err)
	}
	if _ = c.Close(); lastClient.Load() == before {
		t.Error("the connection was kept")
	}
}
